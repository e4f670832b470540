"""Splits a table of numbers into its rows and its lines of text, so that no line is passed over."""

import csv
import re
from statistics import mode
from typing import NamedTuple

from qshard.formats.text import NUMPY_TYPE, without_comments
from qshard.paths import FilePath

VALUE = re.compile(r"(?i)[-+\N{MINUS SIGN}]?\.?\d[-+\d.,de]*|nan|inf|n/?a")
"""A cell that is meant as a number, whether or not it is one."""

_SCALAR = re.compile(rf"{NUMPY_TYPE}\(([^()\[\]]*)\)")
_LABEL = re.compile(r"[^\[]*?(?=(?:\w+\()?[\[(]\s*[\[(]\s*-?\d)(?:\w+\()?")
"""What `print` puts before a list of rows, as in `bonds = array(`."""
_WRAPPED_ROW = re.compile(r"\[\n(?: *[-+\d.e]+,\n){1,2} *[-+\d.e]+\n *\]")
"""As indented JSON has it."""
_BETWEEN_PRINTED = re.compile(r"(?<=[)\]])\s*,?\s*(?=[(\[]\s*-?\d)")
_PRINTED = re.compile(r"\s*[(\[]+[^()]*[\d.][\s,]+\d[^()]*[)\]]+,?\s*|[\d\s,;]+\{.*\}\s*")
_WRAPPING = re.compile(r"""['"]weight['"]:|[,;()\[\]{}]""")
_SPACED_VALUES = re.compile(r'\s*"?[\d.e+]+"?\s+"?\d')
_NUMBER = r"\d++\.?+\d*+(?>(?:e[-+]\d++)?)"
_TWO_NUMBERS = re.compile(rf'(?<![\w./:-]){_NUMBER}"?(?:[\s,;]+"?-?|-){_NUMBER}(?![\w./:-])')
_REMARK = re.compile(r"(?<=[^\W\d]) \([^()]*\)")
_WORD = re.compile(r"(?i)\b(?!nan|inf\b|none|null)[^\W\d]{3}")


class TableRow(NamedTuple):
    line: int
    cells: list[str]
    is_printed: bool
    """Whether Python, NumPy or NetworkX printed it. Its brackets show that no cell is missing."""


class Text(NamedTuple):
    line: int
    words: str
    is_comment: bool


class Table(NamedTuple):
    """A file's rows, its lines above them, and its comments that have a line of their own."""

    rows: list[TableRow]
    texts: list[Text]
    separator: str
    """A semicolon or a comma, or nothing for spaces and tabs."""


def parse_table(text: str, source: FilePath) -> Table:
    """Split a table. Its rows are the first line that cannot be a title, and all below that."""
    lines, texts = list[tuple[int, str]](), list[Text]()
    plain = _WRAPPED_ROW.sub(_on_one_line, without_comments(text, source))
    pairs = zip(plain.split("\n"), text.split("\n"), strict=True)
    for number, (line, written) in enumerate(pairs, 1):
        line = _SCALAR.sub(r"\1", line)
        if not line.strip(' \t,;"[]'):
            texts += [Text(number, written.partition("#")[2].lstrip("# \t"), True)] * (
                "#" in written
            )
        elif not lines and (label := _LABEL.match(line)) and is_title(label[0]):
            texts.append(Text(number, label[0], True))
            lines += [(number, each) for each in _BETWEEN_PRINTED.split(line[label.end() :])]
        elif not lines and is_title(line):
            texts.append(Text(number, line, False))
        else:
            lines += [(number, each) for each in _BETWEEN_PRINTED.split(line)]
    separator = mode([_separator_of(line) for _, line in lines] or [","])
    rows = [
        TableRow(k, cells_of(line, separator), bool(_PRINTED.fullmatch(line))) for k, line in lines
    ]
    return Table(rows, texts, separator)


def cells_of(line: str, separator: str) -> list[str]:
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


def counted(count: int, first: int = 0) -> list[str]:
    """Return the cells of an index."""
    return [str(first + k) for k in range(count)]


def is_index(cells: list[str]) -> bool:
    """Tell whether the cells count from 0 or from 1."""
    return cells in (counted(len(cells)), counted(len(cells), 1))


def is_title(line: str) -> bool:
    """Tell whether a line has no number, or only single ones within a phrase."""
    if _TWO_NUMBERS.search(line):
        return False
    line = _REMARK.sub("", line)
    if not any(map(VALUE.fullmatch, re.split(r'[\s,;"()\[\]]+', line))):
        return True
    has_cell = any(VALUE.fullmatch(cell.strip(' "')) for cell in re.split(r"[,;](?! )|\t", line))
    return bool(_WORD.search(line)) and not has_cell


def _separator_of(line: str) -> str:
    if _SPACED_VALUES.match(line) or _PRINTED.fullmatch(line) or re.search(r"[^,;\s]\t+\S", line):
        return ""
    return next((mark for mark in ";," if mark in line), "")


def _on_one_line(row: re.Match[str]) -> str:
    return row[0].replace("\n", "") + "\n" * row[0].count("\n")
