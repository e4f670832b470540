"""Atoms and their positions, as an XYZ file, a Z-matrix or a program's input holds them."""

import math
import re
from itertools import combinations
from typing import TypeAlias, TypeVar

import numpy as np
from msgspec import Struct

from qshard.chemistry.molecule import log
from qshard.chemistry.remarks import (
    require_no_word_of_charge,
    require_no_word_of_spin,
    require_no_word_of_unit,
)
from qshard.chemistry.xyz_columns import net_quantities
from qshard.chemistry.xyz_comment import STATE, UNIT_NAMES, Statements, parse_comment
from qshard.errors import InputError

Atom: TypeAlias = tuple[str, tuple[float, ...]]
"""A symbol as PySCF spells it, and a position in ångström."""

_Value = TypeVar("_Value")

_CLOSEST_ANGSTROM = 1e-3
_SYMBOL = re.compile(r"(?:(?:ghost|x)[-_:])?[a-z]+\d*|\d{1,3}", re.IGNORECASE)
_GHOST = re.compile(r"^(?:@(\w+)|gh\((\w+)\)|(\w+)(?::|-bq))$", re.IGNORECASE)
_FRAGMENT = re.compile(r"\((?:fragment=)?\d+\)", re.IGNORECASE)
_NUMBER = re.compile(
    r"(?i)(?!\W?\d+-)([+-]?(?:\d+\.?\d*|\.\d+))"
    r"(?:(?:[ed]|\*\^|(?<=\d\d)(?=-[1-3]\d\d))(-\d{1,3}|\+?0?\d{1,2}))?"
)
"""Fortran leaves out the E of an exponent with three digits."""
_BOHR = r"(?:bohrs?|au|a\.u\.)"
_ANGSTROMS = {"angstrom": 1.0, "bohr": 0.52917721092, "nm": 10.0, "pm": 0.01}
"""In each unit. The bohr is PySCF's."""
_SETTING = re.compile(
    rf"units?[\s=]+(?:({_BOHR})|ang\w*)|symmetry\s+\w+|no_?com|no_?reorient|\*|variables:?"
    r"|([a-z]\w*)\s*=\s*(\S+)",
    re.IGNORECASE,
)
"""What stands among the atoms in an input of Psi4, Gaussian or ORCA."""


class Geometry(Struct, frozen=True):
    """Atoms, with the charge and the number of unpaired electrons if those are stated."""

    atoms: list[Atom]
    charge: int | None = None
    spin: int | None = None


def parse_geometry(
    text: str, charge: int | None = None, spin: int | None = None, unit: str | None = None
) -> Geometry:
    """Read "Li 0 0 0; H 0 0 1.6", with semicolons or line ends between atoms, or XYZ text.

    `charge` and `spin` override those of the text, and `unit` must not contradict it. A comment
    that speaks of one of the three is refused unless a key or an argument states it.
    """
    lines = text.removeprefix("\N{BYTE ORDER MARK}").strip().splitlines()
    start = re.fullmatch(rf"(?i)(\d{{1,9}})[\s,]*(?:({_BOHR})|(ang\w*))?\s*", "".join(lines[:1]))
    if start:
        atoms, stated = _parse_xyz(int(start[1]), "".join(lines[1:2]), lines[2:])
        if start[2] or start[3]:
            stated.units.add("bohr" if start[2] else "angstrom")
    else:
        atoms, stated = _parse_block(lines)
    if (unit := _settled_unit(unit, stated)) != "angstrom":
        log.info("The positions are in %s.", unit)
        atoms = [(name, tuple(x * _ANGSTROMS[unit] for x in place)) for name, place in atoms]
    _check_atoms(atoms)
    if charge is None and (charge := _only(stated.charges, "charge")) is None:
        require_no_word_of_charge(stated.prose)
    if spin is None and (spin := _only(stated.spins, "spin")) is None:
        require_no_word_of_spin(stated.prose)
    return Geometry(atoms, charge, spin)


def _only(values: set[_Value], option: str) -> _Value | None:
    if len(values) > 1:
        both = " and as ".join(sorted(map(str, values)))
        raise InputError(f"the geometry's {option} is stated both as {both}; give --{option}")
    return next(iter(values), None)


def _settled_unit(option: str | None, stated: Statements) -> str:
    if option is None:
        if not stated.units:
            require_no_word_of_unit(stated.prose)
        return _only(stated.units, "unit") or "angstrom"
    if (unit := UNIT_NAMES.get(str(option).lower())) is None:
        raise InputError(f"the unit is one of {', '.join(_ANGSTROMS)}, not {option!r}")
    if stated.units and unit not in stated.units:
        raise InputError(
            f"the geometry states that it is in {min(stated.units)}, not in {unit}; correct it, "
            "or leave out --unit"
        )
    return unit


def _check_atoms(atoms: list[Atom]) -> None:
    if not atoms:
        raise InputError("the geometry has no atoms")
    nuclei = [
        (number, position)
        for number, (symbol, position) in enumerate(atoms, 1)
        if not re.match(r"ghost|x(?!e)", symbol, re.IGNORECASE)
    ]
    for (first, here), (second, there) in combinations(nuclei, 2):
        if math.dist(here, there) < _CLOSEST_ANGSTROM:
            raise InputError(f"atoms {first} and {second} are in the same place, {here}")


def _entries(lines: list[str]) -> list[str]:
    text = ";".join(line.partition("#")[0] for line in lines)
    return [entry.strip() for entry in text.split(";") if entry.strip()]


def _remarks(lines: list[str]) -> list[str]:
    """Return what follows `#` in each line that has it."""
    return [" ".join(line.partition("#")[2].split()) for line in lines if "#" in line]


def _parse_block(lines: list[str]) -> tuple[list[Atom], Statements]:
    """Read positions or a Z-matrix, which a charge and a multiplicity may precede."""
    entries = _entries(lines)
    if "--" in entries:
        raise InputError("join the fragments between '--', under one charge and multiplicity")
    settings = [match for entry in entries if (match := _SETTING.fullmatch(entry))]
    variables = {match[2]: match[3] for match in settings if match[2]}
    if twice := [m[2] for m in settings if m[2] and _value(variables[m[2]]) != _value(m[3])]:
        raise InputError(f"the geometry gives {twice[0]!r} two values")
    units = {
        "bohr" if match[1] else "angstrom"
        for match in settings
        if match[0].lower().startswith("unit") and not match[2]
    }
    entries = [entry for entry in entries if not _SETTING.fullmatch(entry)]
    state = re.fullmatch(rf"(?i)(?:\*\s*xyz\s+)?{STATE}", "".join(entries[:1]))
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
    charges, spins = ({int(state[1])}, {int(state[2]) - 1}) if state else (set(), set())
    return atoms, Statements(units, charges, spins, "\n".join(_remarks(lines)))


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


def _parse_xyz(count: int, comment: str, lines: list[str]) -> tuple[list[Atom], Statements]:
    """Read XYZ. Columns after the position and lines after the atoms hold properties."""
    entries = _entries(lines)
    found = count + sum(_parse_atom(_xyz_columns(entry)) is not None for entry in entries[count:])
    if min(found, len(entries)) != count:
        several = entries[count : count + 1] == [str(count)]
        raise InputError(
            "the XYZ file holds several geometries; give one of them"
            if several
            else f"the geometry should have {count} atoms, but has {min(found, len(entries))}"
        )
    atoms = [_atom(entry, _xyz_columns(entry)) for entry in entries[:count]]
    stated = parse_comment(" ".join(comment.split()), [symbol for symbol, _ in atoms])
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
    sums = net_quantities(comment, [entry.split()[4:] for entry in entries[:count]])
    prose = "\n".join([stated.prose, *_remarks(lines), *entries[count:], *sums])
    return atoms, stated._replace(prose=prose)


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


def spelled_for_pyscf(symbol: str) -> str:
    """Write another program's name of a ghost atom as PySCF does."""
    return _GHOST.sub(r"ghost-\1\2\3", symbol)


def _parse_atom(columns: str) -> Atom | None:
    symbol, *rest = columns.split() or [""]
    symbol = spelled_for_pyscf(_FRAGMENT.sub("", symbol))
    numbers = [number for column in rest if isinstance(number := _value(column), float)]
    if not _SYMBOL.fullmatch(symbol) or not len(numbers) == len(rest) == 3:
        return None
    return symbol, tuple(numbers)
