"""Hashes of what a rank computes from. Wrong angles or weights break no invariant of the state.

A seal is made as soon as its values exist, and is checked after their last use in a request.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from qshard.errors import CorruptionError


def hash_of(arrays: Iterable[NDArray[Any]]) -> int:
    hasher = xxhash.xxh3_64()
    for each in arrays:
        hasher.update(each.ravel().data)
    return hasher.intdigest()


class Seal:
    """Arrays that nothing may change any more. `what` names them, in the plural."""

    def __init__(self, what: str, arrays: Iterable[NDArray[Any]]) -> None:
        self._what, self._arrays = what, list(arrays)
        self._hash = hash_of(self._arrays)

    @property
    def is_intact(self) -> bool:
        return hash_of(self._arrays) == self._hash

    def check(self) -> None:
        if not self.is_intact:
            raise CorruptionError(f"the {self._what} are damaged in memory")


def arrays_in(*roots: object) -> list[NDArray[Any]]:
    """Those that containers and qshard's objects hold, each once, but for parts of a plan."""
    seen: dict[int, object] = {}
    waiting = list(roots)
    while waiting:
        each = waiting.pop()
        if isinstance(each, int | float | Struct) or id(each) in seen:
            continue
        seen[id(each)] = each
        if isinstance(each, tuple | list | dict):
            waiting += each.values() if isinstance(each, dict) else each
        elif type(each).__module__.startswith("qshard."):
            waiting += getattr(each, "__dict__", {}).values()
    return [each for each in seen.values() if isinstance(each, np.ndarray)]
