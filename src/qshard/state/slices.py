"""Slices: parts of every shard that can be worked on apart."""

from typing import NamedTuple


class Slice(NamedTuple):
    """The doubles whose index has `value` in the local bits `fixed`."""

    fixed: int = 0
    value: int = 0

    @property
    def bits(self) -> int:
        return self.fixed.bit_count()


WHOLE = Slice()


class Piece(NamedTuple):
    """Slices that a remap sends together. It moves no double into them or out of them."""

    fixed: int = 0
    values: tuple[int, ...] = (0,)

    @property
    def share(self) -> float:
        return len(self.values) / (1 << self.fixed.bit_count())


EVERYTHING = Piece()
