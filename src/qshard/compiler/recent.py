"""Remembers how operators were planned, since one often meets many circuits in turn."""

from collections.abc import Callable
from functools import lru_cache, wraps
from typing import Any, ParamSpec, TypeVar

from qshard import codec

_MOST_ARGUMENT_BYTES = 1 << 20
"""About 40,000 terms. Results are as large as their arguments, so this bounds the memory."""

P = ParamSpec("P")
R = TypeVar("R")


def remembered(function: Callable[P, R]) -> Callable[P, R]:
    """For a pure function whose arguments can be encoded. No caller may change its result."""

    @wraps(function)
    def recalled(*args: P.args, **kwargs: P.kwargs) -> R:
        encoded = codec.encode((args, kwargs))
        if len(encoded) > _MOST_ARGUMENT_BYTES:
            return function(*args, **kwargs)
        found: list[R] = recent_results(function, codec.content_hash(encoded))
        if not found:
            found.append(function(*args, **kwargs))
        return found[0]

    return recalled


@lru_cache(maxsize=64)
def recent_results(function: object, arguments_hash: str) -> list[Any]:
    """Empty until the call has been made."""
    return []
