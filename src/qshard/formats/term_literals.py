"""Reads an operator saved as a Python or JSON dictionary, or list of pairs, with numbered qubits.

`{"X0 Y1": 0.5}`, `[(0.5, "X0 Y1")]` and OpenFermion's `{((0, "X"), (1, "Y")): 0.5}` are one term.
"""

import ast
import re
from typing import Any

from qshard.errors import InputError
from qshard.formats.openfermion import from_term_pairs
from qshard.formats.text import NUMPY_TYPE, located
from qshard.model.pauli import PauliSum

_START = re.compile(r"""\{\s*\(|[{\[][^{}]*?["'][IXYZ]\d+["' ]""")
_NUMPY_SCALAR = re.compile(NUMPY_TYPE)


def is_term_literal(start: str) -> bool:
    return _START.match(start) is not None


def parse_term_literal(text: str, source: str) -> PauliSum:
    """A string that a dictionary holds twice is counted twice, where Python would drop one."""
    try:
        tree = ast.parse(_NUMPY_SCALAR.sub("", text).strip(" "), mode="eval").body
        if call := next((each for each in ast.walk(tree) if isinstance(each, ast.Call)), None):
            name = ast.unparse(call.func)[:40]
            raise InputError(f"it is not of terms alone, but calls {name}; write the values")
        if isinstance(tree, ast.Dict):
            entries = zip(tree.keys, tree.values, strict=True)
            tree = ast.List([ast.Tuple([key or tree, value]) for key, value in entries])
        pairs = [_coefficient_first(*pair) for pair in ast.literal_eval(tree)]
        if all(isinstance(string, str) for _, string in pairs):
            return PauliSum.from_terms(pairs)
        return from_term_pairs(pairs)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None
    except SyntaxError as error:
        raise located(source, error.lineno or 1, error.msg) from None
    except (TypeError, ValueError, RecursionError, MemoryError):
        raise InputError(
            f'{source} holds a dictionary or list, but not of terms such as "X0 Y1": 0.5'
        ) from None


def _coefficient_first(first: Any, second: Any) -> tuple[Any, Any]:
    return (second, first) if isinstance(first, str | tuple | list) else (first, second)
