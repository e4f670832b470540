"""Refuses a geometry whose comments speak of a unit, a charge or a spin that nothing states.

No pattern here yields a value. A needless match costs the user one option.
"""

import re

from qshard.errors import InputError

_START, _END = r"(?<![^\W\d_])", r"(?![^\W\d_])"
"""Of a word, which a digit or an underscore may touch."""
_ATOMIC_UNITS = r"(?:(?-i:au|AU)|a\. ?u|atomic[ _-]units?)"
_QUANTITY = r"(?:e|e_?tot|\w*energ\w*|dipoles?(?: moment)?|gradients?|forces?|gap|time)"
_LENGTHS = r"(?:coord\w*|geometry|positions?|lengths?|distances?|xyz)"

_UNIT = re.compile(
    rf"(?i){_START}(?:\w*bohr\w*|{_ATOMIC_UNITS}|(?-i:(?<!\d)a_?[0₀](?!\d| ?=)|nm|pm)"
    rf"|(?:nano|pico)met\w+|(?:in |units?\W+)[np]m|units?[\"']? ?[=:] ?\S+){_END}(?!\d)"
)
_UNIT_OF_NO_POSITION = re.compile(
    r"(?i)(?:\b(?:eh|ha|hartrees?|ev|e) ?(?:[/*]|per )) ?(?:bohr|a_?[0₀])|bohr ?(?:\^|\*\*)?-\d"
    r"|(?<![\d.])\d{3,4}(?:\.\d+)? ?nm\b|(?:\bat \d\d?|\d:\d\d) ?pm\b"
    r"|units?\W+(?:[aå]ng\w*|å|ev|eh|ha|hartrees?|kcal|kj|debye)\b"
)
_ATOMIC_UNITS_OF_QUANTITY = re.compile(
    rf"(?i)(?:\b{_QUANTITY}(?:\([\w()/-]+\))?(?:[ _]units?)?(?:[ =:]+-?[\d.]+(?:e[+-]?\d+)?)?"
    rf"|(?<![\w.])-\d+\.\d+)[ =:(\[/]*(?:in )?{_ATOMIC_UNITS}"
)
_SHARED_UNIT = re.compile(
    rf"(?i)(?:\band|&) (?:the )?{_QUANTITY}\b|\b{_LENGTHS}\W+{_QUANTITY} (?:in |[(\[])"
    rf"|{_ATOMIC_UNITS}\b.*\b{_LENGTHS}|\b(?:all|both|everything|too|also)\b"
    r"|\b[rd]\S{0,6} ?= ?[\d.]++(?! ?[aå](?:ng|\b(?!\.u)))"
)
"""Signs that an energy's unit may be that of the positions too."""

_CHARGE = re.compile(
    rf"(?i){_START}(?:\w*charged?(?![ -](?:transfer|density))|chr?g|q(?:_?tot)? ?[=:]"
    rf"|(?:mono|di|tri|tetra|poly|carbo?|oxy)?(?:cat|an)ion(?:s|ic)?|ions?|ioni[sz]ed"
    rf"|(?:de)?protonated|n_?elec\w*){_END}"
    r"|\bcharges\W+\d+\b(?!\.\d)|\b\d+[ -]electrons?\b"
    r"|(?<![^\s(=\"])(?-i:[\[(]?[A-Z][A-Za-z\d()\[\]₀-₉]*)"
    r"(?:[ ^({]{0,2}[\d²³]?[+⁺⁻]+|[\^({]{0,2}\d?[-\N{MINUS SIGN}]+| \d-|[ ^({]{0,2}\+\d|[ ^({]-\d)"
    r"[)}]?(?![^\s,;\"])"
)
_NO_CHARGE = re.compile(r"(?i)(?:charge|chr?g|\bq)[\"' =:]+[+-]?0(?:\.0*)?(?![\d.])|\buncharged\b")
_SPIN = re.compile(
    rf"(?i){_START}(?:\w*spin(?![ -](?:orbit|free|density))|\w*mult|\w*multiplicity|multip?"
    r"|(?:doubl|tripl|quart|quadrupl|quint|quintupl|sext|sept|oct)ets?|\w*radicals?|\w*unpaired"
    rf"|open[ -]shell|magmom|(?:2?s|s_?z|m_?s2?|uhf|nopen) ?[=:]|2s ?\+ ?1){_END}"
    r"|(?<![\w.-])(?-i:[Xa]? ?\^?[2-7²³⁴⁵](?:[AB][12₁₂gu'\"][gu]?|Sigma|Pi|Delta|[ΣΠΔ]g?))"
    r"(?![a-z\d=])"
)
_NO_SPIN = re.compile(
    r"(?i)(?:(?:spin|\b2?s|uhf|unpaired|magmom)[\"' =:]+0|(?:spin.)?mult\w*[\"' =:]+1)"
    r"(?:\.0*)?(?![\d./])"
)
_TWO_NUMBERS = re.compile(
    r"^(?!0[ ,]+1\b)[+-]?\d[ ,]+[1-9](?=$|[ ,;]+(?![\d ]*$))"
    r"|(?<!\d) (?!0,? 1$)[+-]?\d,? [1-9]$",
    re.MULTILINE,
)
"""They may be a charge and a multiplicity."""


def require_no_word_of_unit(prose: str) -> None:
    """Refuse prose that names a unit which the positions may have, other than ångström."""
    rest = _UNIT_OF_NO_POSITION.sub(" ", prose)
    if not _SHARED_UNIT.search(rest):
        rest = _ATOMIC_UNITS_OF_QUANTITY.sub(" ", rest)
    if word := _UNIT.search(rest):
        raise _refusal(word, "unit of the positions", "--unit angstrom, bohr, nm or pm (unit=)")


def require_no_word_of_charge(prose: str) -> None:
    """Refuse prose that speaks of a charge other than 0."""
    if word := _CHARGE.search(_NO_CHARGE.sub(" ", prose)) or _TWO_NUMBERS.search(prose):
        raise _refusal(word, "molecule's charge", "--charge, also if it is 0 (charge=)")


def require_no_word_of_spin(prose: str) -> None:
    """Refuse prose that speaks of a spin other than 0. Programs differ on what `spin=` counts."""
    if word := _SPIN.search(_NO_SPIN.sub(" ", prose)) or _TWO_NUMBERS.search(prose):
        options = "--multiplicity, or the unpaired electrons as --spin (multiplicity= or spin=)"
        raise _refusal(word, "molecule's spin beyond doubt", options)


def _refusal(word: re.Match[str], subject: str, options: str) -> InputError:
    return InputError(
        f"the geometry's comment has {word[0].strip()[:40]!r}, and nothing states the {subject}; "
        f"give {options}"
    )
