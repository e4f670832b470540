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
    is_phrase,
    mentioned_columns,
    stated_columns,
)
from qshard.formats.bond_first_row import other_meaning
from qshard.formats.table_labels import is_index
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
_SETTLE_IT = "Remove it, or put a header like 'i j' or 'i j J' above"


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
        header = self._numbered_header() or self._header()
        if self._table.labels and not header:
            raise located(self._path, self._rows[0].line, f"the first column has no name. {ADVICE}")
        columns = header or Columns(min(self._width, 3), [0, 1, 2][: self._width])
        self._refuse_other_orders(columns, has_header=bool(header))
        bonds = self._bonds(columns, self._rows)
        if header:
            self._require_idle_rest(header)
        else:
            self._refuse_other_sites()
            if meaning := other_meaning(self._table, [*bonds]):
                cause = f"this may be a bond, or {meaning}. {_SETTLE_IT}"
                raise located(self._path, self._rows[0].line, cause)
        return bonds

    def _numbered_header(self) -> Columns | None:
        """Return columns that pandas has numbered. Its row is no bond if that bond comes again."""
        columns, rest = Columns(self._width, [*range(self._width)]), self._table.numbered()
        has_text = any(not (text.is_comment or is_phrase(text)) for text in self._texts)
        if rest and rest.rows[1:] and self._separator and not (has_text or self._header()):
            with suppress(InputError):
                is_whole = len(self._rows[0].cells) == self._width
                if is_whole and (0, 1) in self._bonds(columns, rest.rows):
                    self._table, self._rows = rest, rest.rows
        return columns if self._table.is_numbered else None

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
            if any(self._fitting(hint, text.line) for hint in hints):
                cause = f"this text may give the columns another order. {_NAME_THEM}"
                raise located(self._path, text.line, cause)
            if is_above and self._width > 2 and begins_with_sites(text):
                cause = f"it is not clear what the third column is. {_NAME_THEM}"
                raise located(self._path, text.line, cause)

    def _refuse_other_sites(self) -> None:
        """Refuse unnamed columns of which two others are a lattice, if anything points to those."""
        has_names = any(
            len(re.findall(r"\w+", text.words)) > 2 and not is_phrase(text) for text in self._texts
        )
        for sites in [1, 2], [0, 2]:
            used = {site for bond in self._fitting(Columns(3, sites)) for site in bond}
            is_lattice = len(self._rows) > 1 and used and max(used) < len(used)
            if is_lattice and (has_names or (sites == [1, 2] and self._counts_rows(0))):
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

    def _fitting(self, columns: Columns, first_line: int = 0) -> BondStrengths:
        """Return the bonds that these columns hold, or none if they cannot be read so.

        After a line between the bonds, only those up to the next text count.
        """
        later = [text.line for text in self._texts if text.line > first_line > self._rows[0].line]
        rows = [row for row in self._rows if row.line >= first_line]
        end = next((line for line in later if rows and line > rows[0].line), math.inf)
        with suppress(InputError):
            return self._bonds(columns, [row for row in rows if row.line < end])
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
