"""Splits any table of bonds, parameters or determinants into its rows, labels and lines of text.

No line is passed over: each is a row, which its reader must understand, or a text, which its reader
must show to be idle.
"""

import csv
import re
from collections.abc import Callable, Iterator
from statistics import mode
from typing import NamedTuple

from qshard.errors import InputError
from qshard.formats.table_labels import is_index, names_beside_labels, numbers_columns, split_label
from qshard.formats.table_literals import literal_lines
from qshard.formats.text import NUMPY_TYPE, without_comments
from qshard.paths import FilePath

VALUE = re.compile(r"(?i)[-+\N{MINUS SIGN}]?\.?\d[-+\d.,de]*|nan|inf|n/?a")
"""A cell that is meant as a number, whether or not it is one."""

NOTES = "(?:note|comment|remark)s?"
"""The names of a column that holds no data."""

_SCALAR = re.compile(rf"{NUMPY_TYPE}\(([^()\[\]j]*)\)")
_LABEL = re.compile(r"[^\[]*?(?=(?:\w+\()?[\[(]\s*[\[(]\s*(?:-?\d|'))(?:\w+\()?")
"""What `print` puts before a list of rows, as in `bonds = array(`."""
_WRAPPED_ROW = re.compile(r"\[\n(?: *[-+\d.e]+,\n){1,2} *[-+\d.e]+\n *\]")
"""As indented JSON has it."""
_LITERAL = re.compile(r"""(?m)^ *(?:\[\s*)?\{|^ *\[\s*\[\s*(?:[-+\d.e]+,\s*)?['"]""")
"""The start of dictionaries, or of rows that hold strings."""
_FRAME = re.compile(r"(?:Name: .*, )?dtype: \w+|sep=[,;\t]")
"""The line below a printed Series, or that which tells a spreadsheet the separator."""
_PRINTED = re.compile(r"\s*[(\[]+[^()]*[\d.][\s,]+\d[^()]*[)\]]+,?\s*|[\d\s,;]+\{.*\}\s*")
_WRAPPING = re.compile(r"""['"]weight['"]:|[,;()\[\]{}]""")
_SPACED_VALUES = re.compile(r'\s*"?[\d.e+]+"?\s+"?\d')
_REMARK = re.compile(r"(?<=[^\W\d]) \([^()]*\)")
_WORD = re.compile(r"(?i)\b(?!nan|inf\b|none|null)[^\W\d]{3}")


class Grammar(NamedTuple):
    """What differs between kinds of tables."""

    may_be_row: Callable[[str], object]
    """Whether a line may hold data although it has words, and so is no title."""
    between_rows: re.Pattern[str] | None = None
    """What separates the rows of a list that is printed on one line."""
    is_header: Callable[[str], object] | None = None
    """Whether a line is known to hold only names, even if one looks like a number."""


class TableRow(NamedTuple):
    line: int
    text: str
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
    labels: list[str] | None = None
    """A first column that has been taken off the rows, such as pandas' index."""
    is_numbered: bool = False
    """Whether a header that only numbers the columns has been taken off."""

    def header(self) -> Text | None:
        """Return the last line of text that is no comment."""
        return next((text for text in reversed(self.texts) if not text.is_comment), None)

    def with_header(self, words: str) -> "Table":
        old = self.header()
        return self._replace(texts=[x._replace(words=words) if x is old else x for x in self.texts])

    def first_column(self) -> list[str]:
        return [split_label(row.text)[0] for row in self.rows]

    def labelled(self) -> "Table":
        """Return the table with its first column as labels."""
        rows = [_row(row.line, split_label(row.text)[1], self.separator) for row in self.rows]
        return self._replace(rows=rows, labels=self.first_column())

    def numbered(self) -> "Table | None":
        """Return the table without its first row, if that may number the columns."""
        if len(self.rows) < 2 or self.is_numbered or not numbers_columns(self.rows[0].text):
            return None
        return self._replace(rows=self.rows[1:], is_numbered=True)


def parse_table(text: str, source: FilePath, grammar: Grammar) -> Table:
    """Split a table. Its rows are the first line that cannot be a title, and all below that."""
    lines, texts = list[tuple[int, str]](), list[Text]()
    for number, line, comment in _lines(text, source):
        if not line.strip(' \t,;"[]') or _FRAME.fullmatch(line):
            texts += [Text(number, comment.lstrip("# \t"), True)] * bool(comment)
            continue
        if not lines and (label := _LABEL.match(line)) and is_title(label[0], grammar):
            texts.append(Text(number, label[0], True))
            line = line[label.end() :]
        elif not lines and is_title(line, grammar):
            texts.append(Text(number, line, False))
            continue
        parts = grammar.between_rows.split(line) if grammar.between_rows else [line]
        lines += [(number, part) for part in parts]
    separator = mode([_separator_of(line) for _, line in lines] or [","])
    try:
        rows = [_row(*each, separator) for each in lines]
        return _without_labels(_without_notes(Table(rows, texts, separator)))
    except csv.Error as error:
        raise InputError(f"cannot split {source} into cells: {error}") from None


def _lines(text: str, source: FilePath) -> Iterator[tuple[int, str, str]]:
    """Yield each line's number, content and comment. A literal's rows have its first number."""
    plain = _SCALAR.sub(r"\1", without_comments(text, source))
    start = found.start() if (found := _LITERAL.search(plain)) else len(plain)
    rows = literal_lines(plain[start:]) or []
    lines = _WRAPPED_ROW.sub(_on_one_line, plain[:start] if rows else plain).split("\n")
    for number, (line, written) in enumerate(zip(lines, text.split("\n"), strict=False), 1):
        yield number, line, "".join(written.partition("#")[1:])
    for row in rows:
        yield (len(lines), "", row) if row.startswith("#") else (len(lines), row, "")


def _without_labels(table: Table) -> Table:
    """Take off a first column that the header above it leaves without a name."""
    lines = [row.text for row in table.rows]
    names = names_beside_labels(lines[0], lines[1:]) if lines[1:] else None
    if names and (numbers_columns(names) or names.strip().isdigit()):  # A Series has any number.
        return table._replace(rows=table.rows[1:], is_numbered=True).labelled()
    header = table.header()
    if lines and header and (names := names_beside_labels(header.words, lines)):
        return table.with_header(names).labelled()
    return table


def _without_notes(table: Table) -> Table:
    """Take off a last column that the header calls notes, unless it holds a number.

    Beside a single other column it stays, since it may say what each value belongs to.
    """
    header, mark = table.header(), table.separator or "\t"
    *names, last = (cells_of(header.words, mark) if header else []) or [""]
    if not re.fullmatch(NOTES, last.lower()):
        return table
    if len(names) - (not all(names) or is_index(table.first_column())) < 2:
        return table
    rows = []
    for row in table.rows:
        cells = cells_of(row.text, mark)
        kept, rest = cells[: len(names)], cells[len(names) :]
        if rest[1:] or any(map(VALUE.fullmatch, rest)) or any(mark in cell for cell in kept):
            return table
        rows.append(_row(row.line, mark.join(kept), table.separator))
    return table._replace(rows=rows).with_header(mark.join(names))


def _row(number: int, line: str, separator: str) -> TableRow:
    return TableRow(number, line, cells_of(line, separator), bool(_PRINTED.fullmatch(line)))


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


def is_title(line: str, grammar: Grammar) -> bool:
    """Tell whether a line can be no row, and has no number but within a phrase."""
    if grammar.is_header and grammar.is_header(line):
        return True
    if grammar.may_be_row(line):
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
