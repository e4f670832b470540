"""A cache for the tables of moves, which every step needs again in the same order."""

from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

from qshard.numerics.checksums import CachedTables

T = TypeVar("T")


class TableCache(Generic[T]):
    """Keeps the first tables that fit. Evicting the least recent would never give a hit."""

    def __init__(self, most_bytes: int, bytes_of: Callable[[T], int]) -> None:
        self._most_bytes, self._room, self._bytes_of = most_bytes, most_bytes, bytes_of
        self._tables: dict[Hashable, CachedTables[T]] = {}

    def clear(self) -> None:
        self._tables, self._room = {}, self._most_bytes

    def get(self, key: Hashable, make: Callable[[], T]) -> T:
        if (cached := self._tables.get(key)) is None:
            cached = CachedTables(make)
            if (size := self._bytes_of(cached.use()) + 1024) <= self._room:
                self._tables[key], self._room = cached, self._room - size
        return cached.use()
