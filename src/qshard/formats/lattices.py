"""Reads a lattice model from a line of text, and its bonds from a file."""

import re
import shlex
from typing import Any

from qshard.chemistry.bonds import BondStrengths, add_bond
from qshard.chemistry.lattices import SpinLattice, heisenberg, hubbard
from qshard.chemistry.molecule import Molecule
from qshard.errors import InputError
from qshard.formats.text import located, parse_float, read_text, without_comments
from qshard.paths import FilePath

_MOST_BYTES = 1 << 20
_SIZE = re.compile(r"\d+(x\d+)*")
_INLINE_BOND = r"(\d+)-(\d+)(?::([^,]+))?"
_WRAPPING = re.compile(r"""'weight':|["()\[\]{}]""")
"""Quotes around a CSV file's cells, and what Python and NetworkX print around a bond."""
_SEPARATOR = re.compile(r"\s*[,;]\s*|\s+")
_DECIMAL_COMMA = re.compile(r'\d"?[\s;][^,]*\d,\d')
"""A comma between digits, in a line that has another separator."""
_BRACKETED_NUMBER = re.compile(r"\(\s*[\d.][\d.eE+-]*\s*\)")
"""How a spreadsheet may show a negative number."""
_ERROR_CELL = re.compile(r"(?<=[,;\t\"])#(?=N/A|[A-Z/0]+[!?])")
"""The start of a spreadsheet's error, such as #DIV/0!, which is no comment."""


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


def read_bonds(path: FilePath) -> dict[tuple[int, int], float]:
    """Read the `bonds` of `hubbard` or `heisenberg` from a text or CSV file.

    Each line has two sites, counted from 0, and perhaps a strength. The first line may name the
    columns. If the first column has no name, it is pandas' index, and is skipped.
    """
    lines = without_comments(_ERROR_CELL.sub("", read_text(path, _MOST_BYTES))).split("\n")
    rows = [(number, _cells(line)) for number, line in enumerate(lines, 1)]
    rows = [(number, cells) for number, cells in rows if any(cells)]
    header = rows[0][1] if rows else [""]
    has_index = not header[0]
    has_header = has_index or (
        header[0][0].isalpha() and sum(cell[:1].isalpha() for cell in header) > 1
    )
    strengths: BondStrengths = {}
    for number, cells in rows[has_header:]:
        try:
            if _DECIMAL_COMMA.search(lines[number - 1]):
                raise InputError("write decimals with a point")
            if _BRACKETED_NUMBER.search(lines[number - 1]):
                raise InputError("write a negative strength with a minus sign, not in brackets")
            add_bond(strengths, [parse_float(cell) for cell in cells[has_index:]])
        except InputError as error:
            raise located(path, number, error) from None
    if not strengths:
        raise InputError(f"{path} has no bonds. Write one on each line, like '0 1' or '0 1 0.5'")
    return strengths


def _cells(line: str) -> list[str]:
    """Split a line. One that has a tab before a name begins with an empty cell."""
    cells = _SEPARATOR.split(_WRAPPING.sub(" ", line).strip().rstrip(",; \t"))
    is_unnamed_first = line.startswith("\t") and cells[0][:1].isalpha()
    return ["", *cells] if is_unnamed_first else cells
