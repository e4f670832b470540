"""Hashes of what a rank computes from. Wrong angles or weights break no invariant of the state.

A checksum is made as soon as its values exist, and is checked after their last use in a request.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial, wraps
from typing import Any, Generic, ParamSpec, TypeVar

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from qshard.errors import CorruptionError

P = ParamSpec("P")
T = TypeVar("T")


def hash_of(arrays: Iterable[NDArray[Any]]) -> int:
    hasher = xxhash.xxh3_64()
    for each in arrays:
        hasher.update(each.ravel().data)
    return hasher.intdigest()


class Checksum:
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


class TablesWithAddresses(dict[int, NDArray[Any]]):
    """Tables that point to others, and so differ between two builds."""


def arrays_in(*roots: object, skipped: type = int) -> list[NDArray[Any]]:
    """Those that containers and qshard's objects hold, each once, but for parts of a plan."""
    seen: dict[int, object] = {}
    waiting = list(roots)
    while waiting:
        each = waiting.pop()
        if isinstance(each, (int, float, Struct, skipped)) or id(each) in seen:
            continue
        seen[id(each)] = each
        if isinstance(each, tuple | list | dict):
            waiting += each.values() if isinstance(each, dict) else each
        elif type(each).__module__.startswith("qshard."):
            waiting += getattr(each, "__dict__", {}).values()
    return [each for each in seen.values() if isinstance(each, np.ndarray)]


def made_twice(what: str, make: Callable[[], T]) -> tuple[T, Checksum]:
    """Return what `make` gives, checksummed. A second call vouches for the values in between."""
    made = make()
    checksum = Checksum(what, arrays := arrays_in(made))
    if hash_of(arrays_in(make())) != hash_of(arrays):
        raise CorruptionError(f"the {what} are damaged in memory")
    return made, checksum


@contextmanager
def unchanged(what: str, values: NDArray[Any]) -> Iterator[NDArray[Any]]:
    checksum = Checksum(what, [values])
    yield values
    checksum.check()


_used: dict[weakref.ref[Any], Checksum] = {}
"""Of the cached tables that this process has used since `check_used_tables`."""
_evicted: list[weakref.ref[Any]] = []


class CachedTables(Generic[T]):
    """What a cache holds. Each use notes it for the next check.

    It is built twice, since a checksum would vouch for any damage from before it was taken.
    """

    def __init__(self, build: Callable[[], T]) -> None:
        wanted = _hashes_in(build())
        self._tables = tables = build()
        self._checksum = Checksum("cached tables", arrays_in(tables))
        if _hashes_in(tables) != wanted:
            raise CorruptionError("the cached tables are damaged in memory")
        _free_evicted()

    def use(self) -> T:
        _used[weakref.ref(self, _evicted.append)] = self._checksum
        return self._tables


def _hashes_in(tables: object) -> set[int]:
    """Hash each array. Other caches may make two equal ones the same."""
    return {hash_of([each]) for each in arrays_in(tables, skipped=TablesWithAddresses)}


def _free_evicted() -> None:
    """Damaged tables stay for the check, since others may have been built from them."""
    with suppress(IndexError):
        while True:
            if (checksum := _used.get(key := _evicted.pop())) and checksum.is_intact:
                _used.pop(key, None)


def checked_cache(size: int | None = None) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """`lru_cache` for a function that builds tables, which nothing may change."""

    def decorate(build: Callable[P, T]) -> Callable[P, T]:
        @lru_cache(size)
        def cached(*arguments: Any, **options: Any) -> CachedTables[T]:
            return CachedTables(partial(build, *arguments, **options))

        @wraps(build)
        def use(*arguments: P.args, **options: P.kwargs) -> T:
            return cached(*arguments, **options).use()  # type: ignore[arg-type]

        return use

    return decorate


def used_tables_are_intact() -> bool:
    return all(checksum.is_intact for checksum in [*_used.values()])


def check_used_tables() -> None:
    for checksum in [*_used.values()]:
        checksum.check()
    _used.clear()
