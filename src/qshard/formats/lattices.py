"""Reads a lattice model from a line of text."""

import re
import shlex
from typing import Any

from qshard.chemistry.lattices import SpinLattice, heisenberg, hubbard
from qshard.chemistry.molecule import Molecule
from qshard.errors import InputError
from qshard.formats.bonds import read_bonds
from qshard.formats.text import parse_float

_SIZE = re.compile(r"\d+(x\d+)*")
_INLINE_BOND = r"(\d+)-(\d+)(?::([^,]+))?"


def is_lattice(text: str) -> bool:
    return text.lower().split()[:1] in (["hubbard"], ["heisenberg"])


def parse_lattice(text: str) -> Molecule | SpinLattice:
    """Build the model of a text like "hubbard 3x2 u=4 t2=-0.25" or "heisenberg bonds=FILE"."""
    try:
        model, *words = shlex.split(text)
        is_hubbard = model.lower() == "hubbard"
        options = dict(_option(word, is_hubbard) for word in words)
        if len(options) < len(words) or not options.keys() & {"shape", "bonds"}:
            raise ValueError
    except ValueError:
        raise InputError(
            f"{text[:80]!r} is no lattice. Write it like 'hubbard 3x2 u=4 t=1 t2=0 electrons=3,3 "
            "periodic' or 'heisenberg 12 j=1 j2=0 delta=1 down=6'. Only the size is needed, or "
            "instead bonds=FILE or bonds=0-1,1-2:0.5"
        ) from None
    if listed := options.get("bonds"):
        options["bonds"] = _inline_bonds(listed) or read_bonds(listed)
    return hubbard(**options) if is_hubbard else heisenberg(**options)


def _option(word: str, is_hubbard: bool) -> tuple[str, Any]:
    """Turn one word into a keyword of the model and its value, or raise `ValueError`."""
    key, _, value = word.partition("=")
    match key.lower(), is_hubbard:
        case ("u" | "t" | "t2" as name, True) | ("j" | "j2" | "delta" as name, False):
            return name, float(value)
        case "electrons", True:
            up, down = map(int, value.split(","))
            return "electrons", (up, down)
        case "down", False:
            return "down", int(value)
        case "bonds", _ if value:
            return "bonds", value
    if word.lower() == "periodic":
        return "periodic", True
    if _SIZE.fullmatch(word.lower()):
        sides = [int(side) for side in word.lower().split("x")]
        return "shape", sides if sides[1:] else sides[0]
    raise ValueError


def _inline_bonds(text: str) -> list[list[float]]:
    """Read bonds such as "0-1,1-2:0.5". Any other text has none."""
    if not re.fullmatch(f"{_INLINE_BOND}(?:,{_INLINE_BOND})*", text):
        return []
    return [[parse_float(word) for word in bond if word] for bond in re.findall(_INLINE_BOND, text)]
