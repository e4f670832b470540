"""Refuses parameter values that their file gives in degrees or in multiples of pi."""

import re

from qshard.formats.parameter_names import ParameterNames
from qshard.formats.text import located
from qshard.paths import FilePath

_DEGREES = r"(?:deg(?:rees?)?\b|°)"
_UNIT = rf"(?:in )?(?:{_DEGREES}|(?:(?:units|multiples) of )?(?:2 ?)?(?:pi|π)\b)"
_STATED = re.compile(
    rf"(?i)(?:[(\[]{_UNIT}[)\]]|(?:/ ?|_|\b(?=in )|\bunits? ?[:=] ?){_UNIT}"
    r"|(?<![^#\n]) ?deg(?:rees)?$)"
    r"(?! ?[=:~] ?[-+.\d]|[/*]|.{0,40}\bto rad)",
    re.MULTILINE,
)
"""With a number behind it, it is a remark on that number."""
_SUBJECT = re.compile(r"(?i)([^\s#,;]*?)[ \t,]*(?:(?:is|are|given) )*\Z")
_ALL_VALUES = re.compile(r"(?i)|all|angles|param(?:eter)?s?|values?")
_LONGEST_SUBJECT = 100


def refuse_other_units(text: str, path: FilePath, names: ParameterNames) -> None:
    """They are not converted, since the circuit may do that itself."""
    if any("deg" in name.lower() for name in names.declared or ()):
        return
    for unit in _STATED.finditer(text):
        before = text[max(0, unit.start() - _LONGEST_SUBJECT) : unit.start()].rpartition("\n")[2]
        subject = _SUBJECT.search(before)
        assert subject
        is_title = before.strip("# \t") == subject[1] and names.is_name(subject[1])
        is_title &= not text[unit.end() : unit.end() + _LONGEST_SUBJECT].partition("\n")[0].strip()
        is_of_values = is_title or _ALL_VALUES.fullmatch(subject[1])
        if is_of_values or names.mentioned_by(subject[1]):
            raise located(
                path,
                1 + text.count("\n", 0, unit.start()),
                f"{unit[0].strip()!r} states a unit, but values are not converted, and gates take "
                "radians. Give them as the circuit takes them, without that unit",
            )
