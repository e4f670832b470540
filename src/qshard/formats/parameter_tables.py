"""Reads parameter values from lines of text: a column, a row, or names beside values."""

import re
from typing import Any, TypeAlias

from qshard.errors import InputError
from qshard.formats.parameter_mentions import OTHER_ORDER, InputMentions
from qshard.formats.parameter_names import ParameterNames, without_repeats
from qshard.formats.tables import counted, is_index
from qshard.formats.text import located, log, parse_float
from qshard.paths import FilePath

_Lines: TypeAlias = list[tuple[int, str]]
"""Each with its number."""

_NAMED_VALUE = re.compile(r"""["']?([^\W\d][\w\[\].-]*)["']?(?:\s*[=:,;]\s*|\s+)([^\s,;]+)[,;]?""")
_SEPARATOR = re.compile(r"\s*[,;]\s*|\s+")
_DECIMAL_COMMA = re.compile(r"[-+\N{MINUS SIGN}]?\d+,\d+(?:[eEdD][-+]?\d+)?")


def table_values(text: str, path: FilePath, names: ParameterNames) -> Any:
    """A list of numbers, or a mapping by name."""
    lines = [(k, line) for k, line in enumerate(text.split("\n"), 1) if line.strip(" \t,;")]
    lines = [(k, line.strip()) for k, line in _without_labels(lines, path, names)]
    named = [_NAMED_VALUE.fullmatch(line) for _, line in lines]
    if lines and all(
        each and names.is_name(each[1]) and not names.is_name(each[2]) for each in named
    ):
        pairs = zip(lines, filter(None, named), strict=True)
        return _by_name([(each[1], numbers(each[2], k, path)[0]) for (k, _), each in pairs], path)
    return _column_or_row(lines, path, names)


def numbers(line: str, number: int, path: FilePath) -> list[float]:
    try:
        return [parse_float(word.strip("\"'")) for word in _SEPARATOR.split(line)]
    except InputError as error:
        raise located(path, number, error) from None


def _without_labels(lines: _Lines, path: FilePath, names: ParameterNames) -> _Lines:
    """Drops what pandas and R add to a table: row numbers, column numbers, a header over names."""
    cells = [
        [x.strip(" \"'") for x in re.split("[,;\t]", line.rstrip(",;\t "))] for _, line in lines
    ]
    if len(cells) < 2:
        return lines
    (header, *rows), is_name = cells, names.is_name
    if has_index := not header[0] and rows[0][0] != "":
        if short := [k for (k, _), row in zip(lines, cells, strict=True) if len(row) < len(header)]:
            raise located(path, short[0], "a value is missing beside the index column")
        if is_index([row[0] for row in rows]):
            header, rows = header[1:], [row[1:] for row in rows]
        elif not is_name(rows[0][0]):
            cause = "the index column does not count the rows, so their order is in doubt"
            raise located(path, lines[1][0], cause)
    if len(rows[0]) > 1 and all(map(is_name, header)) and any(map(is_name, rows[0])):
        if len(rows[0]) > 2 and len(header) > 2:
            raise located(path, lines[1][0], "give two columns, of names and of values")
        rows = rows if is_name(rows[0][0]) else [row[::-1] for row in rows]
    are_floats = not any(cell.lstrip("-").isdigit() for row in rows for cell in row)
    # A lone 0 above a column is a header only if there is no parameter left for it.
    is_spare = len(rows) == 1 < len(header) or len(rows) == len(names)
    is_numbered = header == counted(len(header)) and are_floats and is_spare
    if is_numbered and not has_index and len(header) == 1:
        log.warning("warning: the 0 in line %d of %s is taken for a header.", lines[0][0], path)
    if has_index and not all(map(is_name, header)):
        if len(rows) == 1 < len(header) and not is_name(rows[0][0]) and not is_index(header):
            cause = "the header neither names the parameters nor counts them in order"
            raise located(path, lines[0][0], cause)
        is_numbered = True
    is_title = len(header) == 2 and is_name(rows[0][0]) and is_name(header[1])
    if not (has_index or is_numbered or is_title):
        return lines
    kept = [(k, ", ".join(row)) for (k, _), row in zip(lines, [header, *rows], strict=True)]
    return kept[is_numbered or is_title :]


def _column_or_row(lines: _Lines, path: FilePath, names: ParameterNames) -> Any:
    """It may have a header, and its rows may then be numbered."""
    header = words_of(lines[0][1]) if len(lines) > 1 else []
    if not all(map(names.is_name, header)):
        header = []
    (first, title), lines = lines[0] if header else (0, ""), lines[bool(header) :]
    if header and all(line.startswith(f'"{k}" ') for k, (_, line) in enumerate(lines, 1)):
        lines = [(number, line.partition(" ")[2]) for number, line in lines]  # R's write.table
    rows = [_row(line, number, path) for number, line in lines]
    values = [value for row in rows for value in row]
    is_list = names.are_all(header) or "," in title.rstrip(",") or ";" in title.rstrip(";")
    is_list &= not _only_counts(header, names)
    if len(header) == len(values) > 1 and (
        len(rows) == 1 or (len(rows) == len(values) and is_list)
    ):
        return _by_name(list(zip(header, values, strict=True)), path)
    if header and not InputMentions(names).fit_title(header):
        raise located(path, first, f"the words of this header {OTHER_ORDER}")
    if header and len(rows) > 1 and all(row[:-1] == [place] for place, row in enumerate(rows)):
        return [value for _, value in rows]
    for (number, _), row in zip(lines, rows, strict=True):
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
