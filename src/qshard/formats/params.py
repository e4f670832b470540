"""Reads parameter values from text, JSON or NumPy files, and writes them one a line."""

import io
import json
import re
import zipfile
import zlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.formats.signatures import JSON, NUMPY_ARRAY, ZIP_ARCHIVE, describe_bytes, describe_text
from qshard.formats.text import (
    decode_text,
    located,
    parse_float,
    read_bytes,
    without_comments,
)
from qshard.model.numbers import number_array
from qshard.paths import FilePath

_PRINTED_LIST = re.compile(
    r"\s*+(?:(?:np\.)?array\(|[Tt]ensor\(|Array\()?(?P<list>\[.*\]|\(.*\))"
    r"(?:,\s*\w+=[\w.]+)*\)?\s*",
    re.DOTALL,
)
_NUMPY_SCALAR = re.compile(r"np\.\w+\(([^()]*)\)")
_PRINTED_DICTIONARY = re.compile(r"\s*+\{(.*)\}\s*", re.DOTALL)
_QISKIT_PARAMETER = re.compile(r"Parameter(?:VectorElement)?\(([^()]*)\)")
_NAME = re.compile(r"[^\W\d][\w\[\]]*")
_NOT_NAMES = ("nan", "inf", "infinity", "none", "null", "na", "pi", "π", "tau", "true", "false")
_NAMED_VALUE = re.compile(r"""["']?([^\W\d][\w\[\]]*)["']?(?:\s*[=:,;]\s*|\s+)([^\s,;]+)[,;]?""")
_SEPARATOR = re.compile(r"\s*[,;]\s*|\s+")
_DECIMAL_COMMA = re.compile(r"[-+\N{MINUS SIGN}]?\d+,\d+(?:[eEdD][-+]?\d+)?")


def read_params(path: FilePath, names: Sequence[str] | None = None) -> Floats:
    """Read parameter values: a column or row of numbers, a list, JSON, or a NumPy file.

    A file that gives its values by name needs `names`, the circuit's parameters in order.
    """
    data = read_bytes(path)
    is_numpy = describe_bytes(data) in (NUMPY_ARRAY, ZIP_ARCHIVE)
    if is_numpy:
        values = _numpy_values(data, path)
    else:
        values = _text_values(decode_text(data, path), path, names)
    try:
        return parameter_values(values, names)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def write_params(params: Floats) -> str:
    """One number a line, each of which reads back exactly."""
    return "".join(f"{float(value)!r}\n" for value in params)


def parameter_values(source: Any, names: Sequence[str] | None) -> Floats:
    """Finite real numbers, from a flat list or from a mapping by name."""
    if isinstance(source, Mapping):
        source = _in_order(source, names)
    values = number_array(source, "the parameters")
    if np.iscomplexobj(values):
        raise InputError(
            f"parameters must be real numbers, but one is {values[values.imag != 0][0]}"
        )
    if values.ndim != 1:
        raise InputError(f"parameters must be a flat list, not of shape {values.shape}")
    if not np.isfinite(values).all():
        raise InputError(f"parameter {np.argmin(np.isfinite(values))} is not a finite number")
    return np.array(values.real, np.float64)


def _in_order(values: Mapping[Any, Any], names: Sequence[str] | None) -> list[Any]:
    if names is None:
        raise InputError("the values are given by name, so the circuit's parameters are needed")
    by_name = _without_repeats(
        [pair for key in values for pair in _elements(str(key), values[key])]
    )
    for wrong, what in (
        (set(by_name) - set(names), "no such input"),
        (set(names) - set(by_name), "no value"),
    ):
        if wrong:
            raise InputError(f"there is {what} for the parameter {min(wrong)!r}")
    return [by_name[name] for name in names]


def _elements(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """The values of an array `t` belong to the parameters `t[0]`, `t[1]` and so on."""
    if isinstance(value, list | tuple) or getattr(value, "shape", ()) != ():
        for index, element in enumerate(value):
            yield from _elements(f"{name}[{index}]", element)
    else:
        yield name, value


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    values: dict[str, Any] = {}
    for name, value in pairs:
        if name in values:
            raise InputError(f"the parameter {name!r} is given twice")
        values[name] = value
    return values


def _numpy_values(data: bytes, path: FilePath) -> Any:
    try:
        content = np.load(io.BytesIO(data), allow_pickle=False)
        if not isinstance(content, np.ndarray):
            if not all(name.endswith(".npy") for name in content.zip.namelist()):
                raise ValueError(f"it is {ZIP_ARCHIVE}, with other things than arrays in it")
            content = dict(content) if len(content) != 1 else content[content.files[0]]
    except (ValueError, EOFError, OSError, MemoryError, zipfile.BadZipFile, zlib.error) as error:
        raise InputError(f"cannot read {path} as a NumPy file: {error}") from None
    return content.get("params", content) if isinstance(content, dict) else _flat(content)


def _flat(values: Any) -> Any:
    """One row or one column of a table has only one order."""
    return values.ravel() if values.size == max(values.shape, default=1) else values


def _text_values(text: str, path: FilePath, names: Sequence[str] | None) -> Any:
    if (content := describe_text(text)) == JSON:
        return _json_values(text, path)
    if content is not None:
        raise InputError(f"{path} holds {content}, but parameter values are needed")
    text = _NUMPY_SCALAR.sub(r"\1", without_comments(_with_header_uncommented(text, names)))
    if printed := _PRINTED_LIST.fullmatch(text):
        return _listed_values(printed["list"], 1 + text.count("\n", 0, printed.start("list")), path)
    if printed := _PRINTED_DICTIONARY.fullmatch(text):
        text = _QISKIT_PARAMETER.sub(r"\1", printed[1]).replace(",", "\n")
    if text.lstrip().startswith("["):
        raise InputError(f"{path}: the list has no closing ']', so it seems to be cut short")
    lines = [(k, line) for k, line in enumerate(text.split("\n"), 1) if line.strip(" \t,;")]
    lines = [(k, line.strip()) for k, line in _without_labels(lines, path, names)]
    named = [_NAMED_VALUE.fullmatch(line) for _, line in lines]
    if lines and all(match and _is_name(match[1]) and not _is_name(match[2]) for match in named):
        pairs = zip(lines, filter(None, named), strict=True)
        return _by_name(
            [(match[1], _numbers(match[2], k, path)[0]) for (k, _), match in pairs], path
        )
    return _table_values(lines, path, names)


def _with_header_uncommented(text: str, names: Sequence[str] | None) -> str:
    """NumPy's `savetxt` writes the names of the values as a comment above them."""
    lines = text.split("\n")
    for place, line in enumerate(lines):
        if without_comments(line).strip():
            break
        words = [word.strip("\"'") for word in _SEPARATOR.split(line.strip("#,; \t\r"))]
        if names and words != [*names] and sorted(words) == sorted(names):
            lines[place] = " ".join(words)
    return "\n".join(lines)


def _without_labels(
    lines: list[tuple[int, str]], path: FilePath, names: Sequence[str] | None
) -> list[tuple[int, str]]:
    """Drops what pandas and R add to a table: row numbers, column numbers, a header over names."""
    cells = [
        [x.strip(" \"'") for x in re.split("[,;\t]", line.rstrip(",;\t "))] for _, line in lines
    ]
    if len(cells) < 2:
        return lines
    header, *rows = cells
    if has_index := not header[0] and rows[0][0] != "":
        if short := [k for (k, _), row in zip(lines, cells, strict=True) if len(row) < len(header)]:
            raise located(path, short[0], "a value is missing beside the index column")
        if any([row[0] for row in rows] == _counted(len(rows), first) for first in (0, 1)):
            header, rows = header[1:], [row[1:] for row in rows]
        elif not _is_name(rows[0][0]):
            cause = "the index column does not count the rows, so their order is in doubt"
            raise located(path, lines[1][0], cause)
    if len(rows[0]) > 1 and all(map(_is_name, header)) and any(map(_is_name, rows[0])):
        if len(rows[0]) > 2 and len(header) > 2:
            raise located(path, lines[1][0], "give two columns, of names and of values")
        rows = rows if _is_name(rows[0][0]) else [row[::-1] for row in rows]
    are_floats = not any(cell.lstrip("-").isdigit() for row in rows for cell in row)
    # A lone 0 above a column is a header only if there is no parameter left for it.
    is_spare = len(rows) == 1 < len(header) or len(rows) == len(names or ())
    is_numbered = header == _counted(len(header)) and are_floats and is_spare
    is_numbered |= has_index and not all(map(_is_name, header))
    is_title = len(header) == 2 and _is_name(rows[0][0]) and _is_name(header[1])
    if not (has_index or is_numbered or is_title):
        return lines
    kept = [(k, ", ".join(row)) for (k, _), row in zip(lines, [header, *rows], strict=True)]
    return kept[is_numbered or is_title :]


def _counted(count: int, first: int = 0) -> list[str]:
    return [str(first + k) for k in range(count)]


def _table_values(lines: list[tuple[int, str]], path: FilePath, names: Sequence[str] | None) -> Any:
    """One column or one row. It may have a header, and a column may have its rows numbered."""
    header = [word.strip("\"'") for word in _SEPARATOR.split(lines[0][1]) if word] if lines else []
    has_header = len(lines) > 1 and all(map(_is_name, header))
    lines = lines[has_header:]
    rows = [_row(line, number, path) for number, line in lines]
    values = [value for row in rows for value in row]
    is_column = len(rows) == len(values) and sorted(header) == sorted(names or ())
    if has_header and (len(rows) == 1 or is_column) and len(header) == len(values) > 1:
        return _by_name(list(zip(header, values, strict=True)), path)
    if len(rows) > 1 and all(row[:-1] == [place] for place, row in enumerate(rows)) and has_header:
        return [value for _, value in rows]
    for (number, _), row in zip(lines, rows, strict=True):
        if len(row) > 1 and len(rows) > 1:
            cause = f"this row has {len(row)} values, and a table has no one order"
            raise located(path, number, f"{cause}; give one column or one row")
    return values


def _is_name(word: str) -> bool:
    """A word that stands for a number is no name, so it is never skipped as a header."""
    return _NAME.fullmatch(word) is not None and word.lower() not in _NOT_NAMES


def _by_name(pairs: list[tuple[str, float]], path: FilePath) -> dict[str, float]:
    try:
        return _without_repeats(pairs)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def _json_values(text: str, path: FilePath) -> Any:
    """An object of names and values, or what `qshard status --json` prints."""
    try:
        content = json.loads(text, object_pairs_hook=_without_repeats)
    except (ValueError, RecursionError) as error:
        raise InputError(f"cannot read {path} as JSON: {error}") from None
    if isinstance(content, dict) and list(content) == _counted(len(content)):
        return list(content.values())  # A Series of pandas.
    return content.get("params", content) if isinstance(content, dict) else content


def _listed_values(text: str, first_line: int, path: FilePath) -> Floats:
    """A list as Python, NumPy or JSON prints it, on any number of lines."""
    if "..." in text:
        raise InputError(f"{path}: '...' stands for values that were left out in printing")
    if text.count("[") != text.count("]"):
        raise InputError(f"{path}: a '[' or ']' is missing, so the list seems to be cut short")
    values = []
    for number, line in enumerate(re.sub(r"[][()]", " ", text).split("\n"), first_line):
        if line := line.strip(" \t,"):
            values += _numbers(line, number, path)
    rows = len(re.findall(r"[\[(][^][()]*[\])]", text))
    if rows not in (1, len(values)):
        raise InputError(f"{path} holds a table, which has no one order; give a flat list")
    return np.array(values, np.float64)


def _row(line: str, number: int, path: FilePath) -> list[float]:
    """`0,5` may be one number or two, so it is refused."""
    line = line.rstrip(",; \t")
    fields = re.split(r"\s*;\s*|(?<!,)\s+", line)
    if doubtful := [field for field in fields if _DECIMAL_COMMA.fullmatch(field.strip('"'))]:
        cause = f"{doubtful[0][:40]!r} may be one number or two; write decimals with a point"
        raise located(path, number, cause)
    return _numbers(line, number, path)


def _numbers(line: str, number: int, path: FilePath) -> list[float]:
    try:
        return [parse_float(word.strip("\"'")) for word in _SEPARATOR.split(line)]
    except InputError as error:
        raise located(path, number, error) from None
