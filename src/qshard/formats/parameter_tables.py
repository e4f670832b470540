"""Reads parameter values from lines of text: a column, a row, or names beside values."""

import re
from typing import Any

from qshard.errors import InputError
from qshard.formats.parameter_mentions import OTHER_ORDER, InputMentions
from qshard.formats.parameter_names import ParameterNames, without_repeats
from qshard.formats.table_labels import is_index, plain_cells
from qshard.formats.tables import VALUE, Grammar, Table, parse_table
from qshard.formats.text import located, log, parse_float
from qshard.paths import FilePath

_TWO_COLUMNS = "give two columns, of names and of values"
_NO_HEADER = "the header neither names the parameters nor counts them in order"
_NAMED_VALUE = re.compile(r"""["']?([^\W\d][\w\[\].-]*)["']?(?:\s*[=:,;]\s*|\s+)([^\s,;]+)[,;]?""")
_SEPARATOR = re.compile(r"\s*[,;]\s*|\s+")
_DECIMAL_COMMA = re.compile(r"[-+\N{MINUS SIGN}]?\d+,\d+(?:[eEdD][-+]?\d+)?")


def table_values(text: str, path: FilePath, names: ParameterNames) -> Any:
    """Read a list of numbers, or a mapping by name."""
    grammar = Grammar(bool, is_header=lambda line: _may_be_header(line, names))
    table = _without_numbering(parse_table(text, path, grammar), path, names)
    if table.texts[1:] or (table.texts and not table.rows):
        number, words, _ = table.texts[-1]
        raise located(path, number, f"{words.strip()[:40]!r} is not a number")
    if pairs := _named_rows(table, path, names):
        rows = zip(table.rows, pairs, strict=True)
        return _by_name([(name, _value(x, row.line, path)) for row, (name, x) in rows], path)
    if table.labels and table.labels[1:] and not is_index(table.labels):
        cause = "the index column does not count the rows, so their order is in doubt"
        raise located(path, table.rows[0].line, cause)
    return _column_or_row(table, path, names)


def numbers(line: str, number: int, path: FilePath) -> list[float]:
    try:
        return [parse_float(word.strip("\"'")) for word in _SEPARATOR.split(line)]
    except InputError as error:
        raise located(path, number, error) from None


def _value(cell: str, number: int, path: FilePath) -> float:
    value, *others = _row(cell.strip(), number, path)
    if others:
        raise located(path, number, _TWO_COLUMNS)
    return value


def _may_be_header(line: str, names: ParameterNames) -> bool:
    """Tell whether a line has only names, or any words after an empty first cell."""
    words = [*filter(None, words_of(line))]
    has_corner = plain_cells(line)[:1] == [""] and not any(map(VALUE.fullmatch, words))
    return has_corner or all(map(names.is_name, words))


def _without_numbering(table: Table, path: FilePath, names: ParameterNames) -> Table:
    """Take off numbers of the columns or rows, where no parameter is left for them."""
    if table.labels:
        if empty := [row.line for row in table.rows if not row.cells]:
            raise located(path, empty[0], "a value is missing beside the index column")
        return table
    if not table.texts and (rest := table.numbered()):
        first, count = table.rows[0], len(rest.rows)
        are_floats = not any(x.lstrip("-").isdigit() for row in rest.rows for x in row.cells)
        if are_floats and (count == len(names) or (count == 1 and first.cells[1:])):
            if len(first.cells) == 1:
                log.warning(
                    "warning: the 0 in line %d of %s is taken for a header.", first.line, path
                )
            return rest
    index = table.first_column()
    if not is_index(index) or not (index[1:] or table.texts):
        return table
    if table.separator == "," and not all("." in row.text for row in table.rows):
        return table  # `0,5` may be one number.
    rest = table.labelled()
    cells = [cell for row in rest.rows for cell in row.cells if not names.is_name(cell)]
    is_headed_column = table.texts and index[1:] and index[0] == "0" and len(cells) == len(index)
    is_headed_row = table.texts and names.are_all(words_of(table.texts[0].words)) and cells[1:]
    if is_headed_row and index[1:]:
        return table
    is_spare = len(cells) == len(names) and (index[1:] or is_headed_row)
    return rest if is_spare or is_headed_column else table


def _named_rows(table: Table, path: FilePath, names: ParameterNames) -> list[tuple[str, str]]:
    """List each row's name and value, if all rows have them."""
    is_name, texts = names.is_name, [row.text.strip() for row in table.rows]
    if table.labels and all(map(is_name, table.labels)) and not table.rows[0].cells[1:]:
        return [*zip(table.labels, texts, strict=True)]
    if table.texts and texts and any(map(is_name, first := plain_cells(texts[0]))):
        if first[2:] and "=" not in first:
            raise located(path, table.rows[0].line, _TWO_COLUMNS)
        if not is_name(first[0]):
            texts = [",".join(plain_cells(text)[::-1]) for text in texts]
    found = [_NAMED_VALUE.fullmatch(text.rstrip(",; \t")) for text in texts]
    pairs = [(x[1], x[2]) for x in found if x and is_name(x[1]) and not is_name(x[2])]
    return pairs if len(pairs) == len(texts) else []


def _column_or_row(table: Table, path: FilePath, names: ParameterNames) -> Any:
    """Read one column or one row of values, by name if its header lists the parameters."""
    first, title, _ = table.texts[0] if table.texts else (0, "", False)
    header, title = words_of(title), title.strip()
    if table.labels and table.rows[1:]:
        header, title = [*filter(names.is_name, header)], ""  # It names the column.
    if not all(map(names.is_name, header)):
        raise located(path, first, _NO_HEADER)
    if table.rows[1:] and table.rows[0].text.startswith((",", ";")):
        raise located(path, table.rows[0].line, _NO_HEADER)
    # Commas that separate the labels, or the names of all parameters, are no decimal ones.
    has_cells = table.labels or (names.are_all(header) and header[1:] and not table.rows[1:])
    if has_cells and table.separator == ",":
        rows = [[_value(cell, row.line, path) for cell in row.cells] for row in table.rows]
    else:
        rows = [_row(row.text.strip(), row.line, path) for row in table.rows]
    values = [value for row in rows for value in row]
    is_list = (
        (names.are_all(header) and not table.labels)
        or "," in title.rstrip(",")
        or ";" in title.rstrip(";")
    )
    is_list &= not _only_counts(header, names)
    if len(header) == len(values) > 1 and (
        len(rows) == 1 or (len(rows) == len(values) and is_list)
    ):
        return _by_name(list(zip(header, values, strict=True)), path)
    if header and not InputMentions(names).fit_title(header):
        raise located(path, first, f"the words of this header {OTHER_ORDER}")
    for (number, *_), row in zip(table.rows, rows, strict=True):
        if len(row) > 1 and len(rows) > 1:
            cause = f"this row has {len(row)} values, and a table has no one order"
            raise located(path, number, f"{cause}; give one column or one row")
    return values


def _only_counts(header: list[str], names: ParameterNames) -> bool:
    """Whether it is like `p1, p2`, and none of its words is a parameter."""
    stem = "".join(header[:1])[:-1]
    is_foreign = all(word.startswith(stem) and names.place(word) is None for word in header)
    return is_foreign and is_index([word.removeprefix(stem) for word in header])


def words_of(line: str) -> list[str]:
    return [word.strip("\"'") for word in _SEPARATOR.split(line) if word]


def _by_name(pairs: list[tuple[str, float]], path: FilePath) -> dict[str, float]:
    try:
        return without_repeats(pairs)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def _row(line: str, number: int, path: FilePath) -> list[float]:
    """`0,5` may be one number or two, so it is refused."""
    line = line.rstrip(",; \t")
    fields = re.split(r"\s*;\s*|(?<!,)\s+", line)
    if doubtful := [field for field in fields if _DECIMAL_COMMA.fullmatch(field.strip('"'))]:
        cause = f"{doubtful[0][:40]!r} may be one number or two; write decimals with a point"
        raise located(path, number, cause)
    return numbers(line, number, path)
