"""Checksums on whole values: records, numbers and all that they hold, so that no field is left out.

The maker of a value takes its checksum. Whoever derives another value takes the new checksum first,
and then verifies the old. So there is no moment at which a value rests without one.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any, TypeVar

import msgspec
import numpy as np
import xxhash

from qshard.errors import CorruptionError
from qshard.numerics.checksums import Checksum, TablesWithAddresses, hash_of

T = TypeVar("T")


def hash_of_value(value: object) -> int:
    """Hash anything that can be encoded, without copying its arrays."""
    return xxhash.xxh3_64_intdigest(_outline(value))


def hash_on_arrival(message: msgspec.Struct) -> int:
    """Return the hash that a message has once it is decoded, which may turn a 1 into 1.0."""
    arrived = _outline_decoder(type(message)).decode(_outline(message))
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(arrived, enc_hook=np.ndarray.tolist))


def numbers_in(*roots: object, skipped: type = int) -> list[object]:
    """List the arrays and floats that containers and qshard's objects hold, outside records."""
    seen: dict[int, object] = {}
    waiting = list(roots)
    while waiting:
        each = waiting.pop()
        if isinstance(each, (int, msgspec.Struct, skipped)) or id(each) in seen:
            continue
        seen[id(each)] = each
        if isinstance(each, tuple | list | dict):
            waiting += each.values() if isinstance(each, dict) else each
        elif type(each).__module__.startswith("qshard."):
            waiting += getattr(each, "__dict__", {}).values()
    return [each for each in seen.values() if isinstance(each, np.ndarray | float)]


class ValueChecksum(Checksum):
    """A value that nothing may change any more. `what` names it, in the plural.

    A `checksum` is the hash that its maker took, in another process.
    """

    def __init__(self, what: str, value: object, checksum: int | None = None) -> None:
        super().__init__(what, ())
        self._value = value
        self._hash = hash_of_value(value) if checksum is None else checksum

    @property
    def is_intact(self) -> bool:
        return hash_of_value(self._value) == self._hash


class Custody:
    """The checksums of all values that rest in a rank during one request."""

    def __init__(self) -> None:
        self._checksums: list[Checksum] = []
        self._changing: list[object] = []

    def add(self, checksum: Checksum) -> None:
        self._checksums.append(checksum)

    def keep(self, what: str, value: T) -> T:
        """Checksum a value until the request ends, and return it."""
        self.add(ValueChecksum(what, value))
        return value

    def build_twice(self, what: str, build: Callable[[], T]) -> T:
        """Checksum the tables that `build` returns. A second build shows earlier damage."""

        def hashes_of(tables: T) -> set[int]:  # A cache may make two equal tables one.
            return set(map(hash_of_value, numbers_in(tables, skipped=TablesWithAddresses)))

        wanted = hashes_of(build())
        self.keep(what, numbers_in(built := build()))
        if hashes_of(built) != wanted:
            raise CorruptionError(f"the {what} are damaged in memory")
        return built

    def watch(self, value: object) -> None:
        """Have `resting` checksum a value that the request changes in place between its sweeps."""
        self._changing.append(value)

    @contextmanager
    def resting(self) -> Iterator[None]:
        """Enclose a sweep or a wait, during which no watched value may change."""
        place = len(self._checksums)
        self.add(checksum := ValueChecksum("eigensolver's numbers", self._changing))
        yield
        checksum.check()
        del self._checksums[place]

    def check(self) -> None:
        for checksum in self._checksums:
            checksum.check()

    def pass_on(self, what: str, lasting: object) -> None:
        """End a request. Only the `lasting` values stay, under a new checksum."""
        checksum = ValueChecksum(what, lasting)
        self.check()
        self._checksums, self._changing = [checksum], []


def _outline(value: object) -> bytes:
    """Encode a value with the hash of each array in the array's place."""
    return msgspec.msgpack.encode(value, enc_hook=_stand_in)


def _stand_in(value: Any) -> object:
    return hash_of([value]) if isinstance(value, np.ndarray) else value.item()


@cache
def _outline_decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind, dec_hook=lambda _, found: np.array(found, np.uint64))
