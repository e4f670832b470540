"""Refuses parameter values that their file gives in degrees or in multiples of pi."""

import re

from qshard.formats.parameter_names import ParameterNames
from qshard.formats.text import located
from qshard.paths import FilePath

_DEGREES = r"(?:deg(?:rees?)?\b|°)"
_UNIT = rf"(?:in )?(?:{_DEGREES}|(?:(?:units|multiples) of )?(?:2 ?)?(?:pi|π)\b)"
_STATED = re.compile(
    rf"(?i)(?:[(\[]{_UNIT}[)\]]|(?:/ ?|_|\b(?=in )|\bunits? ?[:=] ?){_UNIT}"
    r"|(?:(?<![^#\n]) ?|(?<=[,;\t]))deg(?:rees)?$)"
    r"(?! ?[=:~] ?[-+.\d]|[/*]|.{0,40}\bto rad)",
    re.MULTILINE,
)
"""With a number behind it, it is a remark on that number."""
_SUBJECT = re.compile(r"(?i)([^\s#,;]*?)[ \t,]*(?:(?:is|are|given) )*\Z")
_ALL_VALUES = re.compile(r"(?i)|all|angles|param(?:eter)?s?|values?")
_WORD_FOR_VALUES = re.compile(r"(?i)\b(?:angle|value|param|weight|theta|guess|initial|start)")
_REMARK = re.compile(r"(?i)geometr|[aå]ngstr|bohr|\bbond|dihedral|^\s*-?3\.14.*#")
"""The line speaks of a molecule's angles, or says that its own value is pi."""
_REACH = 100


def refuse_other_units(text: str, path: FilePath, names: ParameterNames) -> None:
    """They are not converted, since the circuit may do that itself."""
    if any("deg" in name.lower() for name in names.declared or ()):
        return
    for unit in _STATED.finditer(text):
        before = text[max(0, unit.start() - _REACH) : unit.start()].rpartition("\n")[2]
        after = text[unit.end() : unit.end() + _REACH].partition("\n")[0]
        if _is_of_values(before, unit[0], after, names):
            raise located(
                path,
                1 + text.count("\n", 0, unit.start()),
                f"{unit[0].strip()!r} states a unit, but values are not converted, and gates take "
                "radians. Give them as the circuit takes them, without that unit",
            )


def _is_of_values(before: str, unit: str, after: str, names: ParameterNames) -> bool:
    """Whether it follows an input or a word for all values, or ends a title of the values."""
    subject = _SUBJECT.findall(before)[0]
    if unit[0] == "_" and names.place(subject + unit) is not None:
        return False
    if names.mentioned_by(subject):
        return not (unit.lower() in ("(pi)", "(π)") and _REMARK.search(before))
    is_title = not after.strip() and not re.search(r"(?<![^\W_])\d", before)
    is_title &= unit.lower() not in ("_pi", "in pi", "in 2pi") and subject.lower() != "not"
    is_alone = before.strip("#,; \t") == subject
    is_title &= is_alone or bool(_WORD_FOR_VALUES.search(before)) or " of " in unit
    return bool(is_title or _ALL_VALUES.fullmatch(subject)) and not _REMARK.search(before + after)
