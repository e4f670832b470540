"""Atoms and their positions, as people type them or as an XYZ file holds them."""

import re
from typing import TypeAlias

from qshard.errors import InputError

Atom: TypeAlias = tuple[str, tuple[float, ...]]

_NUMBER = r"[\s,]+([+-]?(?:\d+\.?\d*|\.\d+)(?:e[+-]?\d{1,2})?)"
_ATOM = re.compile(rf"([a-z]+\d*|\d+){_NUMBER * 3}", re.IGNORECASE)


def parse_geometry(text: str) -> list[Atom]:
    """From "Li 0 0 0; H 0 0 1.6", with semicolons or line ends between atoms, or XYZ text."""
    lines = text.removeprefix("\N{BYTE ORDER MARK}").strip().splitlines()
    declared = int(lines[0]) if lines and re.fullmatch(r"\d{1,9}\s*", lines[0]) else None
    atoms = []
    for entry in ";".join(lines if declared is None else lines[2:]).split(";"):
        if atom := _ATOM.fullmatch(entry.strip()):
            atoms.append((atom[1], tuple(map(float, atom.groups()[1:]))))
        elif entry.strip():
            raise InputError(f"{entry.strip()[:60]!r} is not an atom such as 'H 0 0 0.74'")
    if not atoms or declared not in (None, len(atoms)):
        raise InputError(
            f"the geometry should have {declared or 'some'} atoms, but has {len(atoms)}"
        )
    return atoms
