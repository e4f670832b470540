"""Rewrites a table that JSON or Python holds in dictionaries as lines of comma-separated cells."""

import ast
import json
import re
from contextlib import suppress
from functools import partial
from typing import Any

from qshard.formats.parameter_names import without_repeats


def literal_lines(text: str) -> list[str] | None:
    """Return the table's lines with any header, or None unless they hold all keys and values."""
    for parse in partial(json.loads, object_pairs_hook=without_repeats), _python_literal:
        with suppress(SyntaxError, ValueError, TypeError, LookupError, RecursionError, MemoryError):
            return [",".join(map(_cell, row)) for row in _rows(parse(text.strip()))]
    return None


def _python_literal(text: str) -> Any:
    """Evaluate it, unless that would drop a repeated key, or join strings that NumPy printed."""
    if re.search(r"'\s+'", text):
        raise ValueError
    tree = ast.parse(text, mode="eval")
    for node in ast.walk(tree):
        if isinstance(node, ast.Dict):
            without_repeats((ast.literal_eval(key), None) for key in node.keys if key)
    return ast.literal_eval(tree)


def _rows(content: Any) -> list[list[Any]]:
    """Follow pandas' layouts. Labels of rows come first, under an empty name."""
    match content:
        case [dict(), *_]:
            return _labelled(range(len(content)), _records(content))
        case [list() | tuple(), *_]:
            return [[*row] for row in content]
        case {"data": data, **rest} if rest and rest.keys() <= {"columns", "index", "name"}:
            if "columns" not in rest:
                rest["columns"], data = [rest.get("name") or 0], [[value] for value in data]
            return _labelled(rest.get("index", range(len(data))), [rest["columns"], *data])
        case dict():
            return _rows_of_mapping(content)
    raise ValueError


def _rows_of_mapping(content: dict[Any, Any]) -> list[list[Any]]:
    values = [*content.values()]
    match values:
        case [dict() as first, *_] if _are_numbers(content) and (
            len(first) == 1 or not _are_numbers(first)
        ):
            return _labelled(content, _records(values))
        case [dict(), *_] if len(values) == 1 or not _are_numbers(content):
            labels, *columns = _records(values)
            return _labelled(labels, [[*content], *zip(*columns, strict=True)])
        case [[list() | tuple() | dict(), *_] as rows]:
            return [[f"# {name}" for name in content], *_rows(rows)]
        case [list(), *_] if not _are_numbers(content):
            return [[*content], *map(list, zip(*values, strict=True))]
    if any(isinstance(key, int) for key in content):
        raise ValueError
    return [[*key, x] if isinstance(key, tuple) else [key, x] for key, x in content.items()]


def _records(rows: list[Any]) -> list[list[Any]]:
    """Return the keys that all rows must share, and then each row's values."""
    if any({*row} != {*rows[0]} for row in rows):
        raise ValueError
    return [[*rows[0]], *([row[name] for name in rows[0]] for row in rows)]


def _labelled(labels: Any, rows: list[Any]) -> list[list[Any]]:
    return [[label, *row] for label, row in zip(["", *labels], rows, strict=True)]


def _are_numbers(keys: dict[Any, Any]) -> bool:
    return all(str(key).isdigit() for key in keys)


def _cell(value: Any) -> str:
    if not isinstance(value, str | int | float | complex) or {*str(value)} & {*',"\n'}:
        raise ValueError
    return str(value)
