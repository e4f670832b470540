"""Atoms and their positions, as an XYZ file, a Z-matrix or a program's input holds them."""

import math
import re
from itertools import combinations
from typing import TypeAlias

import numpy as np
from msgspec import Struct

from qshard.chemistry.molecule import log
from qshard.errors import InputError

Atom: TypeAlias = tuple[str, tuple[float, ...]]
"""A symbol as PySCF spells it, and a position in ångström."""

_CLOSEST_ANGSTROM, _ROUNDED_BOHR = 1e-3, 5e-3
_SYMBOL = re.compile(r"(?:(?:ghost|x)[-_:])?[a-z]+\d*|\d{1,3}", re.IGNORECASE)
_GHOST = re.compile(r"^(?:@(\w+)|gh\((\w+)\)|(\w+)(?::|-bq))$", re.IGNORECASE)
_FRAGMENT = re.compile(r"\((?:fragment=)?\d+\)", re.IGNORECASE)
_NUMBER = re.compile(r"([+-]?(?:\d+\.?\d*|\.\d+))(?:(?:[ed]|\*\^)([+-]?\d{1,2}))?", re.IGNORECASE)
_COMMENT_KEY = re.compile(r'(\w+)(?:["\']?\s*[=:]\s*|\s+(?=[+-]?\d))(?:"([^"]*)"|([^\s,;(){}]+))')
_CHARGE_KEYS = ("charge", "chrg", "chg", "total_charge", "net_charge", "molecular_charge")
_MULTIPLICITY_KEYS = ("multiplicity", "mult", "spin_multiplicity", "molecular_multiplicity")
_STATE = r"([+-]?\d{1,2})(?:\.0*)?[\s,]+([1-9]\d?)(?:\.0*)?"
"""A charge and a multiplicity."""
_STATE_WORD = re.compile(r"\b(?:(?:doubl|tripl|quart|quint|sext|sept)et|(?:di)?(?:cat|an)ion)\b")
_BOHR = r"(?:bohrs?|au|a\.u\.)"
_LENGTHS = r"\b(?:coord(?:inate)?s?|geometry|positions?|lengths?|distances?)"
_ATOMIC_UNITS = r"(?:au\b|a\.u\b|atomic units)(?![*^/])"
_ANGSTROM = r"(?:\b[aå]ng(?:s|str[oö]e?ms?)?\b(?!\s*=\s*\d)|\bå\b|\bin (?-i:A)\b(?!\.u))"
_UNIT = rf"(?:bohrs?\b|{_ANGSTROM})"
_UNIT_OF_SOMETHING_ELSE = re.compile(
    r"(?i)(?:(?<![\w.])\d[\d.]*(?![\d.]*\s+in )|/|(?<!and )\b(?:from|originally|not|per|for"
    r"|box|cell|grid|radi(?:us|i)|cut-? ?off|forces?|gradients?|dipoles?)\b)"
    rf"\s*(?:in )?[(\[]?{_UNIT}|{_UNIT}(?=\s*(?:to |-+>)\s*{_UNIT})"
)
_NO_LENGTH = re.compile(
    r"(?i)(?:(?<![\w.])-\d[\d.]*|\b(?:e|energy|t|time|frame|step|i|charge|mult\w*)\W+\d[\d.]*"
    r"|(?<![\w.=])(?<!= )\d+)(?=\s*[(\[])"
)
"""An energy, a time or a count. A unit of length in brackets behind it cannot be its own."""
_MAY_BE_BOHR = re.compile(
    rf"(?i)(?:^|>|\b(?:to|into|in|as|now|or))\W*bohr|\bbohrs?\W*(?:$|units|{_LENGTHS})(?<!e.bohr)"
)
_A0 = r"(?-i:a_?[0\N{SUBSCRIPT ZERO}])"
_BOHR_SYMBOL = re.compile(rf"(?i)((?:\bin |[(\[]|\d |(?:\bunits?|{_LENGTHS})\W+)){_A0}\b(?!\s*=)")
_LENGTH_IN_BOHR = re.compile(r"(?i)(?<![\w.-])(\d{1,3}(?:\.\d*)?)\s*[(\[]?bohr")
_AU = r"(?:(?-i:au|(?<=in )AU)\b|a\.u\b\.?|atomic units)"
_FORMULA_AND_UNIT = re.compile(
    rf"(?i)(?:(?P<formula>(?-i:(?:[A-Z][a-z]?\d*+)++))[+-]?[\s,;:(\[-]+)?"
    rf"(?:(?:in |units?\W+)?(?:bohrs?|{_AU})|units?\W+b)[\"')\].\s]*"
)
_BOND_IN_ATOMIC_UNITS = re.compile(
    r"(?i)(\b(?:[rd](?:\([a-z-]{2,5}\))?|r_?[a-z]{1,4}(?= *=)|at|bond|length|distance)"
    rf"\W+\d[\d.]*\s*[(\[]?)(?:(?:in )?{_AU}|, (?:in )?{_AU}$)"
)
_LOOSE_ATOMIC_UNITS = re.compile(
    rf"(?i)(?:\bin |[(\[]|\bunits?\W+){_AU}|(?<!from )atomic units|\bbohr\W*$"
)
_QUANTITY = re.compile(
    r"(?i)\d\.\d|(?<!\w)-\d|/\s*(?:a[.u0]|bohr|atomic)|(?:\bau|\.u\.?|bohr)\s*/|\b(?:e|t|gap|niels)\b"
    r"|\b(?:energ|grad|forc|dipol|charg|field|time|veloc|mass|moment|hess|freq|polari|eigen)"
)
"""What a unit may belong to, other than the positions."""
_WITHOUT_UNIT = re.compile(
    rf"(?i)^{_STATE}(?=\s)|\b(?:mult\w*|spin)[\s=:]+\d\b(?!\.)"
    rf"|\b(?:charge|chrg)[\s=:]+[+-]?\d\b(?!\.|\s*[(\[]?{_AU})"
    r"|\b(?P<basis>sto-\dg|[36]-[23]11?\+*g|(?:aug-)?cc-p\w+|def2-\w+)\**(?:\([dpf\d,]+\))?"
)
"""A charge, a multiplicity or a basis set."""
_STATE_BY_NAMES = re.compile(
    rf"(?i)\bcharge(?:\W+|\W+and\W+)(?:spin.)?mult\w*[^\w+-]+{_STATE}(?![\w.])"
)
_OTHER_UNIT = re.compile(
    rf"(?i)(?:\bunits?|{_LENGTHS}|^\s*(?=in ))\W*(?:in )?(nm|pm|(?:nano|pico)met\w+)\b"
)
_BOHR_ANGSTROM = 0.52917721092
"""As in PySCF."""
_SETTING = re.compile(
    rf"units?[\s=]+(?:({_BOHR})|ang\w*)|symmetry\s+\w+|no_?com|no_?reorient|\*|variables:?"
    r"|([a-z]\w*)\s*=\s*(\S+)",
    re.IGNORECASE,
)
"""What stands among the atoms in an input of Psi4, Gaussian or ORCA."""


class Geometry(Struct, frozen=True):
    """Atoms, with the charge and the number of unpaired electrons if their file states them."""

    atoms: list[Atom]
    charge: int | None = None
    spin: int | None = None


def parse_geometry(text: str) -> Geometry:
    """From "Li 0 0 0; H 0 0 1.6", with semicolons or line ends between atoms, or XYZ text."""
    lines = text.removeprefix("\N{BYTE ORDER MARK}").strip().splitlines()
    if lines and (
        start := re.fullmatch(rf"(?i)(\d{{1,9}})[\s,]*(?:({_BOHR})|(ang\w*))?\s*", lines[0])
    ):
        after_count = bool(start[2]) if start[2] or start[3] else None
        comment = " ".join("".join(lines[1:2]).split())
        comment = _with_atomic_units_as_bohr(comment, lines[2:], after_count is not None)
        comment = _with_a0_as_bohr(comment)
        geometry = _parse_xyz(int(start[1]), comment, _entries(lines[2:]))
        if _is_xyz_in_bohr(comment, after_count, geometry.atoms):
            geometry = _from_bohr(geometry)
    else:
        geometry = _parse_block(_entries([line.partition("#")[0] for line in lines]))
    if not geometry.atoms:
        raise InputError("the geometry has no atoms")
    nuclei = [
        (number, position)
        for number, (symbol, position) in enumerate(geometry.atoms, 1)
        if not re.match(r"ghost|x(?!e)", symbol, re.IGNORECASE)
    ]
    for (first, here), (second, there) in combinations(nuclei, 2):
        if math.dist(here, there) < _CLOSEST_ANGSTROM:
            raise InputError(f"atoms {first} and {second} are in the same place, {here}")
    return geometry


def _entries(lines: list[str]) -> list[str]:
    return [entry.strip() for entry in ";".join(lines).split(";") if entry.strip()]


def _from_bohr(geometry: Geometry) -> Geometry:
    log.info("The positions are in bohr.")
    atoms = [(name, tuple(x * _BOHR_ANGSTROM for x in place)) for name, place in geometry.atoms]
    return Geometry(atoms, geometry.charge, geometry.spin)


def _parse_block(entries: list[str]) -> Geometry:
    """Positions or a Z-matrix, which a charge and a multiplicity may precede."""
    if "--" in entries:
        raise InputError("join the fragments between '--', under one charge and multiplicity")
    settings = [match for entry in entries if (match := _SETTING.fullmatch(entry))]
    variables = {match[2]: match[3] for match in settings if match[2]}
    if twice := [m[2] for m in settings if m[2] and _value(variables[m[2]]) != _value(m[3])]:
        raise InputError(f"the geometry gives {twice[0]!r} two values")
    if len({bool(m[1]) for m in settings if m[0].lower().startswith("unit") and not m[2]}) > 1:
        raise InputError("the geometry's units are given both as bohr and as ångström")
    entries = [entry for entry in entries if not _SETTING.fullmatch(entry)]
    state = re.fullmatch(rf"(?i)(?:\*\s*xyz\s+)?{_STATE}", "".join(entries[:1]))
    entries = entries[bool(state) :]
    rows, used = [entry.replace(",", " ").split() or [""] for entry in entries], set()
    for row in rows:
        for place, word in enumerate(row[1:], 1):
            if (name := word.removeprefix("-")) in variables:
                row[place] = (word.removesuffix(name) + variables[name]).removeprefix("--")
                used.add(name)
    if unused := sorted(variables.keys() - used):
        raise InputError(f"the geometry sets {unused[0]!r}, which no atom uses")
    if rows and len(rows[0]) == 1 and _parse_atom(f"{rows[0][0]} 0 0 0"):
        atoms = _z_matrix(entries, rows)
    else:
        atoms = [_atom(entry, " ".join(row)) for entry, row in zip(entries, rows, strict=True)]
    geometry = Geometry(atoms, int(state[1]), int(state[2]) - 1) if state else Geometry(atoms)
    return _from_bohr(geometry) if any(match[1] for match in settings) else geometry


def _value(word: str) -> float | str:
    number = _NUMBER.fullmatch(word)
    return float(f"{number[1]}e{number[2] or 0}") if number else word


def _z_matrix(entries: list[str], rows: list[list[str]]) -> list[Atom]:
    """Each atom has a distance, an angle and a dihedral angle, in degrees, to earlier ones."""
    atoms: list[Atom] = []
    for entry, (symbol, *words) in zip(entries, rows, strict=True):
        numbers = {name: k for k, (name, _) in enumerate(atoms)}
        numbers |= {str(k + 1): k for k in range(len(atoms))}
        anchors = [atoms[numbers[word]][1] for word in words[::2] if word in numbers]
        values = _parse_atom(" ".join([symbol, *words[1::2], "0", "0", "0"][:4]))
        if not values or not len(words) == 2 * len(set(anchors)) == 2 * min(len(atoms), 3):
            raise InputError(f"{entry[:60]!r} is not a line of a Z-matrix such as 'H 1 0.96 2 105'")
        distance, (angle, dihedral) = values[1][0], np.radians(values[1][1:])
        # The first three atoms lie in the xz plane, with the first bond along z.
        a, b, c = np.array([*anchors, *[(0, 0, 0), (0, 0, 1), (1, 0, 0)][len(anchors) :]], float)
        axis = (b - a) / np.linalg.norm(b - a)
        side = c - b - axis * (axis @ (c - b))
        if (width := np.linalg.norm(side)) < 1e-6 and abs(np.sin(angle)) > 1e-9:
            raise InputError(f"the Z-matrix measures {entry[:60]!r} from three atoms in a line")
        across = (np.cos(dihedral) * side - np.sin(dihedral) * np.cross(axis, side)) / (width or 1)
        place = a + distance * (np.cos(angle) * axis + np.sin(angle) * across)
        atoms.append((values[0], tuple(place.round(14).tolist())))
    return [atom for atom in atoms if not re.fullmatch(r"[xX]\d*", atom[0])]  # Dummy atoms.


def _parse_xyz(count: int, comment: str, entries: list[str]) -> Geometry:
    """Columns after the position and lines after the atoms hold properties, such as forces."""
    found = count + sum(_parse_atom(_xyz_columns(entry)) is not None for entry in entries[count:])
    if min(found, len(entries)) != count:
        several = entries[count : count + 1] == [str(count)]
        raise InputError(
            "the XYZ file holds several geometries; give one of them"
            if several
            else f"the geometry should have {count} atoms, but has {min(found, len(entries))}"
        )
    if unit := _OTHER_UNIT.search(comment):
        raise InputError(f"the XYZ file's positions are in {unit[1]}; give ångström or bohr")
    charge, spin = _charge_and_spin(comment)
    atoms = [_atom(entry, _xyz_columns(entry)) for entry in entries[:count]]
    charges = {symbol: x for symbol, (x, _, _) in atoms}
    if all(len(entry.split()) not in (1, 2, 3, 4, 7) for entry in entries[:count]) and all(
        charges[symbol] == x >= 1
        and x.is_integer()
        and (x == 1) == bool(re.fullmatch(r"(?i)h\d*|1", symbol))
        for symbol, (x, _, _) in atoms
    ):
        raise InputError("the second column seems to hold nuclear charges; give 'H x y z'")
    if all(re.fullmatch(r"\S+\s+(?:0|-1)(?:\s+\S*\.\S*){3}", entry) for entry in entries[:count]):
        raise InputError("the second column seems to mark frozen atoms; give 'H x y z'")
    return Geometry(atoms, charge, spin)


def _with_atomic_units_as_bohr(comment: str, atom_lines: list[str], is_stated: bool) -> str:
    """They are bohr behind a bond length, or if the comment has nothing else that needs them.

    `is_stated` says whether the first line has a unit.
    """
    rest = _WITHOUT_UNIT.sub("", comment).strip(" ,;")
    if not (match := _FORMULA_AND_UNIT.fullmatch(rest)) or _QUANTITY.search(rest):
        return _BOND_IN_ATOMIC_UNITS.sub(r"\1bohr", comment)
    if formula := match["formula"]:
        symbols = re.findall(r"(?m)^\s*([A-Za-z]{1,2})\d*[\s,]", "\n".join(atom_lines))
        is_of_atoms = {*re.findall("[A-Z][a-z]?", formula)} == {*map(str.capitalize, symbols)}
    else:
        is_of_atoms = not any(each["basis"] for each in _WITHOUT_UNIT.finditer(comment))
    if is_of_atoms or "bohr" in rest.lower():
        return f"{comment} units=bohr"
    if is_stated:
        return comment
    raise _unit_in_doubt(comment)  # As in "SCF (a.u.)", which may speak of energies.


def _unit_in_doubt(comment: str) -> InputError:
    return InputError(
        f"the XYZ file's comment {comment.strip()[:80]!r} leaves open whether the positions "
        "are in bohr or in ångström; let it say only units=bohr or units=angstrom"
    )


def _with_a0_as_bohr(comment: str) -> str:
    """Beside a number, `(a0)` and `in a0` may be said of that, so they stay as they are."""
    has_number = re.search(r"(?<![\w.])\d", comment)
    return _BOHR_SYMBOL.sub(
        lambda m: m[0] if has_number and m[1].lower() in ("in ", "(", "[") else f"{m[1]}bohr",
        comment,
    )


def _is_xyz_in_bohr(comment: str, after_count: bool | None, atoms: list[Atom]) -> bool:
    """`after_count` says whether a unit in the first line is bohr. None is no unit."""
    plain = _UNIT_OF_SOMETHING_ELSE.sub(" ", _NO_LENGTH.sub("n", comment))
    stated = {True} if _in_bohr(plain) else set()
    if re.search(rf"(?i){_ANGSTROM}", plain):
        stated |= {False, *[True] * bool(_MAY_BE_BOHR.search(plain))}
    if after_count is not None:
        stated = {after_count} if len(stated) > 1 else {after_count, *stated}
    elif not stated:
        is_symbol = bool(re.fullmatch(_A0, comment.strip()) or _BOHR_SYMBOL.search(comment))
        has_quantity = _QUANTITY.search(_WITHOUT_UNIT.sub("", comment))
        is_symbol |= bool(_LOOSE_ATOMIC_UNITS.search(plain)) and not has_quantity
        shown = _units_of_distances(comment, atoms)
        if shown == {True} and len(atoms) > 2:  # It may be chance, as in a chain with a box.
            stated = {False, not re.search(rf"(?i){_ANGSTROM}", comment)}
        else:
            stated = shown if len(shown) == 1 else {False, _in_bohr(comment) or is_symbol}
    if len(stated) > 1:
        raise _unit_in_doubt(comment)
    return True in stated


def _units_of_distances(comment: str, atoms: list[Atom]) -> set[bool]:
    """Whether each distance of two atoms that the comment gives in bohr is so in the positions."""
    return {
        is_bohr
        for length in _LENGTH_IN_BOHR.findall(comment)
        for (_, here), (_, there) in combinations(atoms, 2)
        for is_bohr, unit in ((True, 1.0), (False, _BOHR_ANGSTROM))
        if abs(math.dist(here, there) / unit - float(length)) < _ROUNDED_BOHR
    }


def _in_bohr(comment: str) -> bool:
    """Not where the unit may be that of an energy or a gradient."""
    spellings = (
        r"\bunits?[\s=:\"']+bohr|^\s*bohrs?[\s,;]*(?:$|not\b)|(?:\bin |[(\[])bohrs?\b(?![*^/])",
        rf"{_LENGTHS}\W+(?:are )?(?:in )?(?:bohrs?\b|{_ATOMIC_UNITS})",
        rf"^\W*(?:units?\W+|in )?{_ATOMIC_UNITS}\W*$",
    )
    return any(re.search(each, comment, re.IGNORECASE) for each in spellings)


def _xyz_columns(entry: str) -> str:
    """The symbol and the position. A comma inside a column may be a decimal one, so it stays."""
    if len(entry.replace(",", " ").split()) == 4:
        return entry.replace(",", " ")
    return " ".join(column.rstrip(",") for column in entry.split()[:4])


def _atom(entry: str, columns: str) -> Atom:
    if (atom := _parse_atom(columns)) is None:
        is_record = [bool(_NUMBER.fullmatch(word)) for word in entry.split()] == [True] * 5
        raise InputError(
            f"{entry[:60]!r} is not an atom such as 'H 0 0 0.74'"
            + ". If this is an FCIDUMP, it lacks its header from '&FCI' to '&END'" * is_record
        )
    return atom


def _parse_atom(columns: str) -> Atom | None:
    symbol, *rest = columns.split() or [""]
    symbol = _GHOST.sub(r"ghost-\1\2\3", _FRAGMENT.sub("", symbol))
    numbers = [number for column in rest if isinstance(number := _value(column), float)]
    if not _SYMBOL.fullmatch(symbol) or not len(numbers) == len(rest) == 3:
        return None
    return symbol, tuple(numbers)


def _charge_and_spin(comment: str) -> tuple[int | None, int | None]:
    """From the `key=value` pairs of extended XYZ, or the two numbers that Psi4 puts first."""
    comment = _STATE_BY_NAMES.sub(
        r"charge=\1 mult=\2", re.sub(r"(?i)\b2S ?\+ ?1\b", "mult", comment)
    )
    keys = {key.lower(): quoted or bare for key, quoted, bare in _COMMENT_KEY.findall(comment)}
    if "t" in keys.get("pbc", "T" * ("lattice" in keys)).lower():
        raise InputError("the XYZ file is periodic; give load_molecule a PySCF Cell instead")
    if not re.match(r"species:S:1:pos:R:3|$", keys.get("properties", "")):
        raise InputError("the XYZ file's Properties must begin with species:S:1:pos:R:3")
    charge, multiplicity = (
        next((_whole_number(keys[key]) for key in names if key in keys), None)
        for names in (_CHARGE_KEYS, _MULTIPLICITY_KEYS)
    )
    if multiplicity is None and (unpaired := _whole_number(keys.get("uhf", ""))) is not None:
        multiplicity = unpaired + 1  # As xtb counts.
    text, quoted = comment.strip().lower(), repr(comment.strip()[:80])
    state = re.match(rf"{_STATE}(?:$|\s+(?![\d\s]*$))", text)
    if state and charge is None and multiplicity is None:
        charge, multiplicity = int(state[1]), int(state[2])
        told = f"XYZ file's comment {quoted} gives charge {charge} and multiplicity {multiplicity}"
        if text[0] not in "0+-":  # As in "1 2 dichloroethane".
            log.warning("warning: it is assumed that the %s, unless options give them.", told)
        elif (charge, multiplicity) != (0, 1):
            log.info("The %s.", told)
    elif (
        (multiplicity is None and (keys.keys() & {"spin", "s", "2s", *_MULTIPLICITY_KEYS}))
        or (charge is None and keys.keys() & {"q", *_CHARGE_KEYS})
        or any((charge if "ion" in x else multiplicity) is None for x in _STATE_WORD.findall(text))
        or (charge is None and re.search(r"(?:^|\s)(?!0,?\s+1$)[+-]?\d,?\s+[1-9]$", text))
        or (re.search(rf"(?<!/)\bbohr|\bunits?\W+{_ATOMIC_UNITS}", text) and not _in_bohr(text))
    ):
        log.warning(
            "warning: of the XYZ file's comment %s only charge=, multiplicity= and units=bohr are "
            "read; give the charge and spin as options.",
            quoted,
        )
    return charge, multiplicity - 1 if multiplicity else None


def _whole_number(text: str) -> int | None:
    return int(float(text)) if re.fullmatch(r"[+-]?\d{1,3}(\.0*)?", text) else None
