"""Who owns which shards, and which parameters."""

from bisect import bisect_right

from msgspec import Struct


class Ownership(Struct, frozen=True):
    """Rank r owns the shards from `bounds[r]` up to `bounds[r + 1]`, and at least one."""

    shard_bits: int
    """A shard is 2^shard_bits doubles."""
    bounds: tuple[int, ...]

    @property
    def ranks(self) -> int:
        return len(self.bounds) - 1

    @property
    def global_bits(self) -> int:
        return self.bounds[-1].bit_length() - 1

    @property
    def most_doubles(self) -> int:
        return max(map(self.doubles_of, range(self.ranks)))

    def shards_of(self, rank: int) -> range:
        return range(self.bounds[rank], self.bounds[rank + 1])

    def owner_of(self, shard: int) -> int:
        return bisect_right(self.bounds, shard) - 1

    def first_index(self, rank: int) -> int:
        return self.bounds[rank] << self.shard_bits

    def doubles_of(self, rank: int) -> int:
        return len(self.shards_of(rank)) << self.shard_bits


def even_bounds(items: int, ranks: int) -> tuple[int, ...]:
    """Contiguous runs whose lengths differ by at most one, the longer ones last."""
    length, longer = divmod(items, ranks)
    return tuple(rank * length + max(0, rank - (ranks - longer)) for rank in range(ranks + 1))


def even_global_bits(ranks: int) -> int:
    """The fewest global bits that give no rank over 1.15 times the average load."""
    bits = (ranks - 1).bit_length()
    while 20 * ranks * -(-(1 << bits) // ranks) > 23 << bits:
        bits += 1
    return bits
