"""Finds a net charge or spin in the values that an XYZ file gives to each atom."""

import re
from collections.abc import Iterator
from contextlib import suppress

import numpy as np

from qshard.chemistry.xyz_comment import pairs_in

_NAMES = {
    "magmom": r"magmom|magnet|spin|(?<![a-z])(?:mag|moments?)(?![a-z])",
    "charge": r"charge|chr?g|oxidation|mulliken|l(?:o|oe|ö)wdin|hirshfeld|bader|chelp|ddec|mbis"
    r"|gasteiger|(?<![a-z])(?:q|npa|nbo|cm5|r?esp|apt|eeq|qeq)(?![a-z])",
}
_OTHER_QUANTITY = re.compile("pol|vol|ratio|width|energ|force|shield|popul|radi|c6|inertia|origin$")
"""As in `hirshfeld_volumes` or `dipole_moment`."""
_ROUNDED_SUM = 0.1
_WHOLE_CHARGE, _LARGEST_CHARGE = 2e-3, 4


def net_quantities(comment: str, rows: list[list[str]]) -> Iterator[str]:
    """Yield "charge" and "magmom" if such columns, or lists in the comment, do not add up to 0.

    `rows` has each atom's cells after its position. Programs differ on whether the sums count.
    """
    pairs = pairs_in(comment)
    tables = [(key, [[cell] for cell in value.split()]) for key, value in pairs.items()]
    tables = [(key, cells) for key, cells in tables if len(cells) == len(rows) > 1]
    start = 0
    for name, width in re.findall(r"([^:]+):\w:(\d{1,4})", pairs.get("properties", ""))[2:]:
        tables.append((name.lower(), [row[start : start + int(width)] for row in rows]))
        start += int(width)
    tables += [("", [row[k : k + 1] for row in rows]) for k in _spare_columns(rows, start)]
    for name, cells in tables:
        with suppress(ValueError):  # A column of text has no sum.
            if np.linalg.norm(np.array(cells, float).sum(axis=0)) > _ROUNDED_SUM:
                yield from _kinds(name, cells)


def _kinds(name: str, cells: list[list[str]]) -> list[str]:
    """List what a column may hold, by its name or else by its values."""
    if name.startswith("nuclear_"):
        return []
    if _OTHER_QUANTITY.search(name) and not re.search("charge|magmom|spin", name):
        return []
    named = [kind for kind, names in _NAMES.items() if re.search(names, name)]
    return named[:1] or ["charge"] * _are_charges_of_an_ion(cells)


def _spare_columns(rows: list[list[str]], start: int) -> range:
    """Return the unnamed columns, unless they are the three of a force or a velocity."""
    columns = range(start, max(map(len, rows), default=0))
    return columns if len(columns) % 3 else range(0)


def _are_charges_of_an_ion(rows: list[list[str]]) -> bool:
    """Tell whether one column holds fractions that add up to a small whole number."""
    with suppress(ValueError):
        values = np.array([float(cell) for (cell,) in rows])
        total = abs(values.sum())
        if 0.5 < total < _LARGEST_CHARGE + 0.5 and (values % 1).any():
            return bool(abs(total - total.round()) < _WHOLE_CHARGE)
    return False
