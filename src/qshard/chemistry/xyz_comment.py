"""The keys that an XYZ file's comment states. The rest of it is prose, which changes no value."""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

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
    r"(?i)(?<![\w/-])[\"']?(?P<key>(?:(?:total|net|molecular|spin) )?[\w+]+)[\"']?"
    r"(?P<sign> ?[=:] ?)(?![\w+]+ ?(?:=|: ))(?P<value>\"[^\"]*\"|'[^']*'|[^\s,;|(){}]+)"
)
_QUALIFIER = re.compile(
    r"(?i)\b(?:formal|partial|atom\w*|nuclear|effective|point|local|metal|ligand|fragment|mulliken"
    r"|l[oö]e?wdin|hirshfeld|bader|natural|nbo|r?esp|energy|gradients?|forces?|dipole|box|cell"
    r"|grid|from|not|was|had|original\w*)\W*$"
)
"""A word that makes the key after it one of something else than the molecule."""
_OWNER = re.compile(r" \(?(?:(?i:on|per|each)\b|(?:at|of|for) (?:the |atom|[A-Z][a-z]?\d*\b))")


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
    cell, prose, position, previous_end = {}, "", 0, 0
    for pair in _PAIR.finditer(comment):
        key, value = pair["key"].lower(), pair["value"].strip("\"'")
        kind = next((kind for kind, keys in _KEYS.items() if re.fullmatch(keys, key)), None)
        before, previous_end = comment[previous_end : pair.start()], pair.end()
        if kind == "cell":
            cell[key] = value
        elif kind and _is_field(before, pair, symbols) and _is_value(kind, value, comment):
            values[kind].append(value.lower())
        else:
            continue
        prose, position = f"{prose}{comment[position : pair.start()]} ", pair.end()
    _require_plain_molecule(cell)
    prose = (prose + comment[position:]).strip()
    # Without a sign the numbers may belong to a name, as in "1 2 dichloroethane".
    state = re.fullmatch(rf"(?=[0+-]){STATE}((?: (?!\d+$)\S+)?)", prose)
    if state and not values.keys() - {"unit"}:
        values["charge"], values["multiplicity"], prose = [state[1]], [state[2]], state[3]
    return Statements(
        {UNIT_NAMES[name] for name in values["unit"]},
        {int(float(charge)) for charge in values["charge"]},
        {int(float(count)) - 1 for count in values["multiplicity"]}
        | {int(float(count)) for count in values["unpaired"]},
        prose,
    )


def _is_field(before: str, pair: re.Match[str], symbols: Collection[str]) -> bool:
    """Tell a pair that stands by itself from a part of a sentence."""
    last_word = "".join(re.findall(r"\w+", before)[-1:])
    is_of_atom = len(symbols) > 1 and last_word in symbols
    if is_of_atom or _QUALIFIER.search(before) or _OWNER.match(pair.string, pair.end()):
        return False
    return pair["sign"] == "=" or before.strip()[-1:] in ",;:|({#"


def _is_value(kind: str, value: str, comment: str) -> bool:
    if kind == "unit":
        may_be_hartree = value.lower() in ("au", "a.u.") and re.search(r"\d\.\d", comment)
        return value.lower() in UNIT_NAMES and not may_be_hartree
    least = {"charge": -999, "multiplicity": 1, "unpaired": 0}[kind]
    return bool(re.fullmatch(r"[+-]?\d{1,3}(\.0*)?", value)) and float(value) >= least


def _require_plain_molecule(keys: dict[str, str]) -> None:
    if "t" in keys.get("pbc", "T" if "lattice" in keys else "").lower():
        raise InputError("the XYZ file is periodic; give load_molecule a PySCF Cell instead")
    if not re.match(r"species:S:1:pos:R:3|$", keys.get("properties", "")):
        raise InputError("the XYZ file's Properties must begin with species:S:1:pos:R:3")
