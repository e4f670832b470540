"""The keys that an XYZ file's comment states. The rest of it is prose, which changes no value."""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from qshard.chemistry.xyz_names import MoleculeNames
from qshard.errors import InputError

STATE = r"([+-]?\d{1,2})(?:\.0*)?[\s,]+([1-9]\d?)(?:\.0*)?"
"""A charge and a multiplicity."""
UNIT_NAMES = {
    **dict.fromkeys(("angstrom", "angstroms", "ångström", "ang", "angs", "a", "å"), "angstrom"),
    **dict.fromkeys(("bohr", "bohrs", "b", "a0", "a_0", "a₀", "au", "a.u."), "bohr"),
    "nm": "nm",
    "pm": "pm",
}
_KEYS = {
    "unit": r"(?:(?:length|distance|pos|position|coord|coordinate)s?_)?units?",
    "charge": r"(?:(?:total|net|molecular)[ _])?charge|chrg|chg",
    "multiplicity": r"(?:(?:spin|molecular)[ _])?multiplicity|mult|2s\+1",
    "unpaired": "uhf",  # As xtb counts.
    "cell": "lattice|pbc|properties",
}
_PAIR = re.compile(
    r"""
    (?<![\w/-]) ["']? (?P<key> (?: (?:total|net|molecular|spin) \s )? [\w+]+ ) ["']?
    \s? [=:] \s?
    (?! [\w+]+ \s? (?: = | :\s ) )  # In "LiH: charge=1", the key is the second word.
    (?P<value> "[^"]*" | '[^']*' | [^\s,;|(){}]+ (?: ,\d+\b )* )
    """,
    re.IGNORECASE | re.VERBOSE,
)
_CLAUSE_END = re.compile(r"(?:[,;|]|\.\s)(?![^(]*\))")
"""Punctuation outside brackets."""
_CHARGE, _SPIN = (
    rf"(?:{keys})\s?[=:]\s?[+-]?[\d.]+"
    for keys in (_KEYS["charge"], f"{_KEYS['multiplicity']}|{_KEYS['unpaired']}")
)
_WHOLE_STATE = re.compile(rf"(?i){_CHARGE}[\s,;]+{_SPIN}|{_SPIN}[\s,;]+{_CHARGE}")


class Statements(NamedTuple):
    """Every value that a geometry states, and the comments that remain."""

    units: set[str]
    charges: set[int]
    spins: set[int]
    """Numbers of unpaired electrons."""
    prose: str


def parse_comment(comment: str, symbols: Collection[str]) -> Statements:
    """Read the pairs of extended XYZ or JSON, or the two numbers that Psi4 puts first.

    `symbols` are those of the file's atoms, since "Fe charge=2" speaks of one of them.
    """
    values: dict[str, list[str]] = defaultdict(list)
    cell, prose, position = {}, "", 0
    names = MoleculeNames(symbols)
    for pair in _PAIR.finditer(comment):
        key, value = pair["key"].lower(), pair["value"].strip("\"'")
        kind = next((kind for kind, keys in _KEYS.items() if re.fullmatch(keys, key)), None)
        if kind == "cell":
            cell[key] = value
        elif kind and _is_value(kind, value, comment) and _stands_alone(pair, names, kind):
            values[kind].append(value.lower())
        else:
            continue
        prose += comment[position : pair.start()] + " "
        position = pair.end()
    _require_plain_molecule(cell)
    prose = (prose + comment[position:]).strip()
    # Without a sign the numbers may belong to a name, as in "1 2 dichloroethane".
    state = re.fullmatch(rf"(?=[0+-]){STATE}((?: (?!\d+$)\S+)?)", prose)
    if state and re.match(r"\d+[\s,]+(?!1\.)\d+\.", prose):  # Or the number and distance of a scan.
        prose += " multiplicity"
    elif state and not values.keys() - {"unit"}:
        values["charge"], values["multiplicity"], prose = [state[1]], [state[2]], state[3]
    return Statements(
        {UNIT_NAMES[name] for name in values["unit"]},
        {int(float(charge)) for charge in values["charge"]},
        {int(float(count)) - 1 for count in values["multiplicity"]}
        | {int(float(count)) for count in values["unpaired"]},
        prose,
    )


def pairs_in(comment: str) -> dict[str, str]:
    """Return all of a comment's keys, in lower case, with their values."""
    return {pair["key"].lower(): pair["value"].strip("\"'") for pair in _PAIR.finditer(comment)}


def _stands_alone(pair: re.Match[str], names: MoleculeNames, kind: str) -> bool:
    """Tell whether a pair's clause has nothing else but pairs and the molecule's name."""
    text = _PAIR.sub(lambda other: "=" * len(other[0]), pair.string)
    ends = [end.end() for end in _CLAUSE_END.finditer(text)]
    start = max((end for end in ends if end <= pair.start()), default=0)
    stop = min((end for end in ends if end > pair.start()), default=len(text))
    states = _WHOLE_STATE.finditer(pair.string)
    has_whole_state = any(x.start() <= pair.start() < x.end() for x in states)
    charge = re.search(rf"(?i)(?:{_KEYS['charge']})\W?\s?[=:]\s?([+-]?\d+)", pair.string)
    return names.cover(
        text[start:stop], has_whole_state, int(charge[1] if charge else 0), kind == "unit"
    )


def _is_value(kind: str, value: str, comment: str) -> bool:
    if kind == "unit":
        may_be_hartree = value.lower() in ("au", "a.u.") and re.search(r"\d\.\d", comment)
        may_be_of_light = value.lower() == "nm" and re.search(r"(?i)lambda|λ|wavelen", comment)
        return value.lower() in UNIT_NAMES and not (may_be_hartree or may_be_of_light)
    least = {"charge": -999, "multiplicity": 1, "unpaired": 0}[kind]
    return bool(re.fullmatch(r"[+-]?\d{1,3}(\.0*)?", value)) and float(value) >= least


def _require_plain_molecule(keys: dict[str, str]) -> None:
    if "t" in keys.get("pbc", "T" if "lattice" in keys else "").lower():
        raise InputError("the XYZ file is periodic; give load_molecule a PySCF Cell instead")
    if not re.match(r"species:S:1:pos:R:3|$", keys.get("properties", "")):
        raise InputError("the XYZ file's Properties must begin with species:S:1:pos:R:3")
