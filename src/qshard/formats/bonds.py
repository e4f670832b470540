"""Reads a lattice's bonds from a table, and refuses one that has two readings."""

import math
import re
from contextlib import suppress

from qshard.chemistry.bonds import BondStrengths, add_bond
from qshard.errors import InputError
from qshard.formats.bond_columns import (
    ADVICE,
    Columns,
    begins_with_sites,
    mentioned_columns,
    stated_columns,
)
from qshard.formats.table_labels import counted, is_index
from qshard.formats.tables import VALUE, Grammar, TableRow, parse_table
from qshard.formats.text import located, parse_float, read_text
from qshard.paths import FilePath

_MOST_BYTES = 1 << 20
_DECIMAL_COMMA = re.compile(r"(?!\W?[1-9]\d{0,2},\d{3}$)\W?\d+,\d+([eE][-+]?\d+)?")
"""Not one that may separate thousands."""
_NUMBER = r"\d++\.?+\d*+(?>(?:e[-+]\d++)?)"
_TWO_NUMBERS = re.compile(rf'(?<![\w./:-]){_NUMBER}"?(?:[\s,;]+"?-?|-){_NUMBER}(?![\w./:-])')
_NAME_WITH_SIZES = re.compile(r"\b[A-Z]\w+\(\d+, ?\d+\)(?= *[^\W\d]|$)")
"""As in `CAS(4,4)` or `Grid(3, 2)`."""
_BONDS = Grammar(
    lambda line: _TWO_NUMBERS.search(_NAME_WITH_SIZES.sub("", line)),
    re.compile(r"(?<=[)\]])\s*,?\s*(?=[(\[]\s*-?\d)"),
)
_NAME_THEM = "Name the columns in a line of their own, like 'i j strength' or 'index i j'"


def read_bonds(path: FilePath) -> dict[tuple[int, int], float]:
    """Read the `bonds` of `hubbard` or `heisenberg` from a text or CSV file.

    Each line has two sites, counted from 0, and then a strength, unless no line has one. A header
    may give the columns another order, by names such as `i`, `j` and `strength`.
    """
    return _BondFile(path).read()


class _BondFile:
    """A file's rows and text. Text that does not name the columns must leave them in no doubt."""

    def __init__(self, path: FilePath) -> None:
        self._path = path
        self._table = table = parse_table(read_text(path, _MOST_BYTES), path, _BONDS)
        self._rows, self._texts, self._separator = table.rows, table.texts, table.separator
        if not self._rows:
            raise InputError(
                f"{path} has no bonds. Write one on each line, like '0 1' or '0 1 0.5'"
            )
        self._width = max(2, *(len(row.cells) for row in self._rows))

    def read(self) -> BondStrengths:
        numbered = Columns(self._width, [*range(self._width)])
        header = numbered if self._table.is_numbered else self._header()
        if self._table.labels and not header:
            raise located(self._path, self._rows[0].line, f"the first column has no name. {ADVICE}")
        if not header:
            self._refuse_other_first_row()
        columns = header or Columns(min(self._width, 3), [0, 1, 2][: self._width])
        self._refuse_other_orders(columns, has_header=bool(header))
        bonds = self._bonds(columns, self._rows)
        if header:
            self._require_idle_rest(header)
        else:
            self._refuse_other_sites()
        return bonds

    def _refuse_other_first_row(self) -> None:
        """Refuse a first row that may number the columns, or count the sites and bonds."""
        first, *rest = self._rows
        if first.is_printed:
            return
        header = (self._separator or " ").join(["i", "j", "strength"][: self._width])
        is_edge_list = len(first.cells) == 2 and not (self._separator or "\t" in first.text.strip())
        others = self._fitting(Columns(self._width, [0, 1]), rest)
        sites = [site for bond in others for site in bond]
        counts = [str(max(sites, default=0) + 1), str(len(rest))]
        if first.cells in (counted(2), counted(3)) and not is_edge_list:
            meaning = "the numbers of the columns, as pandas writes them"
        elif sites and first.cells[:2] in (counts, counts[::-1]) and first.cells[-1].isdigit():
            meaning = "the numbers of sites and bonds"
        else:
            return
        cause = f"this may be a bond, or {meaning}. Put the line '{header}' above it if it is a "
        raise located(self._path, first.line, cause + "bond, and otherwise in its place")

    def _header(self) -> Columns | None:
        """Find the last line above the bonds that names the columns, or else the last comment."""
        above = [text for text in self._texts if text.line <= self._rows[0].line]
        for text in sorted(above, key=lambda text: (text.is_comment, -text.line)):
            try:
                columns = stated_columns(text, self._separator, self._width)
            except InputError as error:
                raise located(self._path, text.line, error) from None
            if columns is None:
                continue
            for line, words, is_comment in above[above.index(text) + 1 :]:
                if not (is_comment or text.is_comment) and re.search(r"\d", words):
                    raise located(self._path, line, f"this line is no bond. {ADVICE}")
            if columns.used[2:] and columns.width == self._width - 1 and self._counts_rows(0):
                return Columns(self._width, [k + 1 for k in columns.used])
            return columns
        return None

    def _refuse_other_orders(self, columns: Columns, has_header: bool) -> None:
        """Refuse a title that mentions other columns, unless a header below it settles them."""
        for text in self._texts:
            is_above = text.line <= self._rows[0].line
            hints = [*mentioned_columns(text, self._width)]
            if columns in hints or (has_header and is_above):
                continue
            if any(self._fitting(hint, self._rows_below(text.line)) for hint in hints):
                cause = f"this text may give the columns another order. {_NAME_THEM}"
                raise located(self._path, text.line, cause)
            if is_above and self._width > 2 and begins_with_sites(text):
                cause = f"it is not clear what the third column is. {_NAME_THEM}"
                raise located(self._path, text.line, cause)

    def _refuse_other_sites(self) -> None:
        """Refuse unnamed columns of which two others are a lattice, beside an index or any text."""
        for sites in [1, 2], [0, 2]:
            used = {site for bond in self._fitting(Columns(3, sites), self._rows) for site in bond}
            is_lattice = len(self._rows) > 1 and used and max(used) < len(used)
            if is_lattice and (self._texts or (sites == [1, 2] and self._counts_rows(0))):
                cause = f"the sites may also be in columns {sites[0] + 1} and 3. {_NAME_THEM}"
                raise located(self._path, self._rows[0].line, cause)

    def _require_idle_rest(self, columns: Columns) -> None:
        """Refuse a skipped column of numbers that may be the strengths, since no other is."""
        if columns.used[2:]:
            return
        for k in sorted({*range(columns.width)} - {*columns.used}):
            cells = self._column(k)
            are_labels = all(map(str.isdigit, cells)) and len({*cells}) == len(cells)
            is_idle = is_index(cells) or (are_labels and k < min(columns.used))
            if any(map(VALUE.fullmatch, cells)) and not is_idle:
                cause = f"column {k + 1} may hold strengths. Name it 'strength', or remove it"
                raise located(self._path, self._rows[0].line, cause)

    def _column(self, place: int) -> list[str]:
        """Return a column's cells, with whole numbers spelled as such."""
        cells = ["".join(row.cells[place : place + 1]) for row in self._rows]
        with suppress(InputError):
            return [repr(_number(cell)).removesuffix(".0") for cell in cells]
        return cells

    def _counts_rows(self, place: int) -> bool:
        return is_index(self._column(place))

    def _rows_below(self, line: int) -> list[TableRow]:
        """Take the rows below a line.

        After a line between the bonds, only those up to the next text count.
        """
        later = [text.line for text in self._texts if text.line > line > self._rows[0].line]
        rows = [row for row in self._rows if row.line >= line]
        end = next((each for each in later if rows and each > rows[0].line), math.inf)
        return [row for row in rows if row.line < end]

    def _fitting(self, columns: Columns, rows: list[TableRow]) -> BondStrengths:
        """Return the bonds that these columns hold, or none if they cannot be read so."""
        with suppress(InputError):
            return self._bonds(columns, rows)
        return {}

    def _bonds(self, columns: Columns, rows: list[TableRow]) -> BondStrengths:
        strengths: BondStrengths = {}
        for row in rows:
            try:
                add_bond(strengths, [*map(_number, self._chosen(row, columns))])
            except InputError as error:
                raise located(self._path, row.line, error) from None
        return strengths

    def _chosen(self, row: TableRow, columns: Columns) -> list[str]:
        """Pick a row's two sites and any strength."""
        cells = row.cells
        if row.is_printed and columns.has_sites_first:
            return cells
        if len(cells) > columns.width:
            raise InputError(
                f"there are {len(cells)} values, for {columns.width} columns. {ADVICE}"
            )
        is_shifted = not self._separator and len(cells) < columns.width  # Spaces hide empty cells.
        if is_shifted or not all(k < len(cells) and cells[k] for k in columns.used):
            wanted = "two sites and a strength" if columns.used[2:] else "two sites"
            raise InputError(f"a value is missing: every bond of this file needs {wanted}")
        return [cells[k] for k in columns.used]


def _number(cell: str) -> float:
    if re.fullmatch(r"\([\d.,]+\)", cell):
        raise InputError("write a negative strength with a minus sign, not in brackets")
    return parse_float(cell.replace(",", ".") if _DECIMAL_COMMA.fullmatch(cell) else cell)
