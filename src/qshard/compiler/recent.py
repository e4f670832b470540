"""Remembers searches. An operator often meets many circuits, and a circuit many rank counts."""

from collections.abc import Callable
from functools import lru_cache, wraps
from typing import Any, ParamSpec, TypeVar

from qshard import codec

_MOST_SMALL_BYTES, _MOST_LARGE_BYTES = 1 << 20, 1 << 24
"""Of the arguments, at 24 a term. Results are about as large, so these bound the memory."""

P = ParamSpec("P")
R = TypeVar("R")


def remembered(function: Callable[P, R]) -> Callable[P, R]:
    """Cache a pure function whose arguments can be encoded. No caller may change its result."""

    @wraps(function)
    def recalled(*args: P.args, **kwargs: P.kwargs) -> R:
        encoded = codec.encode((args, kwargs))
        if len(encoded) > _MOST_LARGE_BYTES:
            return function(*args, **kwargs)
        results = recent_results if len(encoded) <= _MOST_SMALL_BYTES else _large_results
        found: list[R] = results(function, codec.content_hash(encoded))
        if not found:
            found.append(function(*args, **kwargs))
        return found[0]

    return recalled


@lru_cache(maxsize=64)
def recent_results(function: object, arguments_hash: str) -> list[Any]:
    """Empty until the call has been made."""
    return []


_large_results = lru_cache(maxsize=2)(recent_results.__wrapped__)
