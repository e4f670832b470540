"""Reads an operator saved as a Python or JSON dictionary, or list of pairs, with numbered qubits.

`{"X0 Y1": 0.5}`, `[(0.5, "X0 Y1")]` and OpenFermion's `{((0, "X"), (1, "Y")): 0.5}` are one term.
"""

import ast
import re
from collections.abc import Iterator
from typing import Any

from qshard.errors import InputError
from qshard.formats.openfermion import from_term_pairs
from qshard.formats.text import NUMPY_TYPE, located
from qshard.model.pauli import PauliSum

_START = re.compile(r"""\{\s*\(|[{\[][^{}]*?["'][IXYZ]\d+["' ]""")
_NUMPY_SCALAR = re.compile(NUMPY_TYPE)
_MARK = re.compile(r"""[][(){},]|"[^"]*"|'[^']*'""")
_PIECE_BYTES = 1 << 16


def is_term_literal(start: str) -> bool:
    return _START.match(start) is not None


def parse_term_literal(text: str, source: str) -> PauliSum:
    """A string that a dictionary holds twice is counted twice, where Python would drop one."""
    pairs, lines = list[tuple[Any, Any]](), 0
    try:
        for piece in _pieces(_NUMPY_SCALAR.sub("", text).strip(" ")):
            pairs += _pairs(piece)
            lines += piece.count("\n")
        if all(isinstance(string, str) for _, string in pairs):
            return PauliSum.from_terms(pairs)
        return from_term_pairs(pairs)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None
    except SyntaxError as error:
        raise located(source, lines + (error.lineno or 1), error.msg) from None
    except (TypeError, ValueError, RecursionError, MemoryError):
        raise InputError(
            f'{source} holds a dictionary or list, but not of terms such as "X0 Y1": 0.5'
        ) from None


def _pieces(text: str) -> Iterator[str]:
    """Shorter literals with the same entries. A syntax tree is far larger than its text."""
    start, depth, opening = 0, 0, ""
    for mark in _MARK.finditer(text) if len(text) > _PIECE_BYTES else ():
        depth += (mark[0] in "([{") - (mark[0] in ")]}")
        if depth == 0:
            break
        if mark[0] == "," and depth == 1 and mark.start() - start > _PIECE_BYTES:
            first = text.lstrip()[0]
            yield opening + text[start : mark.end()] + ("}" if first == "{" else "]")
            start, opening = mark.end(), first
    yield opening + text[start:]


def _pairs(text: str) -> list[tuple[Any, Any]]:
    tree = ast.parse(text, mode="eval").body
    if call := next((each for each in ast.walk(tree) if isinstance(each, ast.Call)), None):
        name = ast.unparse(call.func)[:40]
        raise InputError(f"it is not of terms alone, but calls {name}; write the values")
    if isinstance(tree, ast.Dict):
        entries = zip(tree.keys, tree.values, strict=True)
        tree = ast.List([ast.Tuple([key or tree, value]) for key, value in entries])
    return [_coefficient_first(*pair) for pair in ast.literal_eval(tree)]


def _coefficient_first(first: Any, second: Any) -> tuple[Any, Any]:
    return (second, first) if isinstance(first, str | tuple | list) else (first, second)
