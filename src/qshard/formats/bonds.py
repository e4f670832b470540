"""Reads a lattice's bonds from a table."""

import csv
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import combinations
from statistics import mode
from typing import NamedTuple

from qshard.chemistry.bonds import BondStrengths, add_bond
from qshard.errors import InputError
from qshard.formats.text import located, parse_float, read_text
from qshard.paths import FilePath

_MOST_BYTES = 1 << 20
_COMMENT = re.compile(r'#(?!(?:N/A|[A-Z/0]+[!?])(?:[\s,;"]|$))')
"""Its start. A spreadsheet's error, such as #DIV/0!, is a cell."""
_VALUE = re.compile(r"(?i)[-+\N{MINUS SIGN}]?\.?\d[-+\d.,de]*|nan|inf|n/?a|#.*")
_PRINTED = re.compile(r"\s*[(\[]+[^()]*[\d.][\s,]+\d[^()]*[)\]]+,?\s*|[\d\s,;]+\{.*\}\s*")
"""A bond as Python, NumPy or NetworkX prints it. Its brackets show that no strength is missing."""
_WRAPPING = re.compile(r"'weight':|[,;()\[\]{}]")
_SPACED_VALUES = re.compile(r'\s*"?[\d.e+]+"?\s+"?\d')
_DECIMAL_COMMA = re.compile(r"(?!\W?[1-9]\d{0,2},\d{3}$)\W?\d+,\d+([eE][-+]?\d+)?")
"""Not one that may separate thousands."""
_UNIT = re.compile(r" *(\(.*?\)|\[.*?\])")
_SPACED_NAME = re.compile(r"(?i)\b(site|node|spin|atom) (?=\w\b)")
_SITE_NAMES = re.compile("i j|p q|u v|a b|m n|col row|from to|source target|dst src|0 1")
"""Pairs, each in alphabetical order."""
_STRENGTH_NAME = re.compile(
    r"(?i)2|[jtw]_?(ij|\d)?|.*(strength|weight|coupling|hopping|exchange|amplitude|value)s?"
    r"([ _/]*(constant|integral|parameter|energy|interaction|term|[jtw]|ij|\d"
    r"|in|m?ev|[mgt]?hz|k|cm-1|hartree|ha|au))*"
)
"""A symbol or a unit may follow the word. With anything else, as in coupling_type, it is none."""
_IDLE_NAME = re.compile(r"(?i)|id|index|bond|edge|unnamed.*|(note|comment|remark)s?|label|name")
_HEADER_LABEL = re.compile(r"(?i)\W*(columns?|fields|format|header)?\s*")
_ADVICE = "Name the columns like 'i j strength', and begin any other text with #"


class _Columns(NamedTuple):
    width: int
    used: list[int]
    """Those of the two sites, and of any strength."""

    @property
    def has_sites_first(self) -> bool:
        return self.used[:2] == [0, 1]


def read_bonds(path: FilePath) -> dict[tuple[int, int], float]:
    """Read the `bonds` of `hubbard` or `heisenberg` from a text or CSV file.

    Each line has two sites, counted from 0, and then a strength, unless no line has one. A header
    may give the columns another order, by names such as `i`, `j` and `strength`.
    """
    written = read_text(path, _MOST_BYTES).split("\n")
    lines = {k: _COMMENT.split(line)[0] for k, line in enumerate(written, 1)}
    lines = {k: line for k, line in lines.items() if line.strip(' \t,;"[]')}
    separator = mode([_separator_of(x) for x in lines.values() if re.match(r"\W*\d", x)] or [","])
    rows = {k: _cells(line, separator) for k, line in lines.items()}
    first = next((k for k in rows if _is_bond(lines[k], separator, k == min(rows))), None)
    if first is None:
        raise InputError(f"{path} has no bonds. Write one on each line, like '0 1' or '0 1 0.5'")

    def read(columns: _Columns) -> BondStrengths:
        strengths: BondStrengths = {}
        for k in (k for k in rows if k >= first):
            is_whole = columns.has_sites_first and _PRINTED.fullmatch(lines[k])
            try:
                values = rows[k] if is_whole else _chosen(rows[k], columns, separator)
                add_bond(strengths, [*map(_number, values)])
            except InputError as error:
                raise located(path, k, error) from None
        return strengths

    def fits(columns: _Columns) -> bool:
        with suppress(InputError):
            return bool(read(columns))
        return False

    comments, width = written[: first - 1], max(2, *map(len, rows.values()))
    if number := max((k for k in rows if k < first), default=0):
        names = _names(lines[number], separator)
    else:
        number, names = _commented_header(comments, separator, width)
    if number:
        try:
            columns = _named_columns(names)
        except InputError as error:
            raise located(path, number, error) from None
        return read(columns)
    in_order = _Columns(min(width, 3), [0, 1, 2][:width])
    for number, comment in enumerate(comments, 1):
        hints = [*_mentioned_columns(comment, width)]
        if in_order not in hints and any(map(fits, hints)):
            doubt = (
                "this comment may give the columns another order. Name them in a line of their "
                "own, like 'i j strength'"
            )
            raise located(path, number, InputError(doubt))
    return read(in_order)


def _separator_of(line: str) -> str:
    """Return the semicolon or comma between a bond's values, or nothing for spaces and tabs."""
    if _SPACED_VALUES.match(line) or _PRINTED.fullmatch(line):
        return ""
    return next((mark for mark in ";," if mark in line), "")


def _cells(line: str, separator: str) -> list[str]:
    """Split a line, and drop the empty cells at its end."""
    if _PRINTED.fullmatch(line):
        return _WRAPPING.sub(" ", line).split()
    line = line.rstrip(",; \t")
    if not separator:
        return [cell.strip('"') for cell in line.split()]
    cells = [cell.strip() for cell in next(csv.reader([line], delimiter=separator))]
    while cells and not cells[-1]:
        cells.pop()
    return cells


def _names(line: str, separator: str) -> list[str]:
    """Split a header. pandas' index has no name, and units are dropped."""
    line = _SPACED_NAME.sub(r"\1", _UNIT.sub("", line))
    return _cells(line, separator or "\t" * ("\t" in line.strip()))


def _is_bond(line: str, separator: str, is_first: bool) -> bool:
    """Tell a bond from a title or a header, which may be the numbers of pandas' columns."""
    if is_first and separator and _cells(line, separator) in (["", "0", "1"], ["", "0", "1", "2"]):
        return False
    if _PRINTED.fullmatch(line) or _SPACED_VALUES.match(line):
        return True
    return any(map(_VALUE.fullmatch, _names(line, separator)))


def _site_columns(names: list[str]) -> list[int]:
    """Find two names such as `i` and `j`, or `site1` and `site2`. In "i j J", J is no site."""
    coupling = ("j" if "I" in names else "J") if {"j", "J"} <= {*names} else None
    plain = ["" if name == coupling else name.lower() for name in names]
    for (p, one), (q, other) in combinations(enumerate(plain), 2):
        are_numbered = one != other and one[:-1] == other[:-1] != ""
        are_known = _SITE_NAMES.fullmatch(" ".join(sorted((one, other))))
        if are_known or (are_numbered and not _STRENGTH_NAME.fullmatch(one)):
            return [p, q]
    return []


def _named_columns(names: list[str]) -> _Columns:
    """Refuse a column that may be a strength, or may change one, unless its name says which."""
    named = [k for k, name in enumerate(names) if not _IDLE_NAME.fullmatch(name)]
    sites = _site_columns(names) or named[:2]
    rest = [k for k in named if k not in sites]
    if len(sites) < 2:
        raise InputError(f"the header does not name two sites. {_ADVICE}")
    if odd := [k for k in rest if not _STRENGTH_NAME.fullmatch(names[k])] or rest[1:]:
        raise InputError(f"it is not clear what the column {names[odd[0]][:40]!r} is. {_ADVICE}")
    return _Columns(len(names), sites + rest)


def _commented_header(comments: list[str], separator: str, width: int) -> tuple[int, list[str]]:
    """Find the last comment that names the columns, as `numpy.savetxt` writes it, and its line.

    After another label than "columns:", as in "Hubbard model: t U V", names do not move the sites.
    """
    for number in range(len(comments), 0, -1):
        label, _, text = comments[number - 1].rstrip(": \t").rpartition(":")
        for mark in ",", separator, "":
            names = _names(text.lstrip("# \t"), mark)
            if len(names) != width or any(map(_VALUE.fullmatch, names)):
                continue
            sites = _site_columns(names)
            if sites == [0, 1] or (sites and _HEADER_LABEL.fullmatch(label)):
                return number, names
    return 0, []


def _mentioned_columns(comment: str, width: int) -> Iterator[_Columns]:
    """Yield the columns of each run of words in a comment that would pass for a header."""
    for text in comment, _UNIT.sub("", comment):
        words = re.findall(r"\w+", _SPACED_NAME.sub(r"\1", text))
        for names in (words[k : k + width] for k in range(len(words) - width + 1)):
            if not any(map(_VALUE.fullmatch, names)) and _site_columns(names):
                with suppress(InputError):
                    yield _named_columns(names)


def _chosen(cells: list[str], columns: _Columns, separator: str) -> list[str]:
    """Pick a row's two sites and any strength."""
    if len(cells) > columns.width:
        raise InputError(f"there are {len(cells)} values, for {columns.width} columns. {_ADVICE}")
    is_shifted = not separator and len(cells) < columns.width  # Spaces hide which cell is empty.
    if is_shifted or not all(k < len(cells) and cells[k] for k in columns.used):
        wanted = "two sites and a strength" if columns.used[2:] else "two sites"
        raise InputError(f"a value is missing: every bond of this file needs {wanted}")
    return [cells[k] for k in columns.used]


def _number(cell: str) -> float:
    if re.fullmatch(r"\([\d.,]+\)", cell):
        raise InputError("write a negative strength with a minus sign, not in brackets")
    return parse_float(cell.replace(",", ".") if _DECIMAL_COMMA.fullmatch(cell) else cell)
