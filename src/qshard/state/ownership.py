"""Who owns which shards, and which parameters."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import cached_property

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Floats, Ints
from qshard.kernels.strings.tables import string_counts
from qshard.state.layout import Layout
from qshard.state.sector_format import Matrix, SectorFormat
from qshard.state.shard_format import FullFormat, Grid, ShardFormat


class Ownership(Struct, frozen=True, dict=True, omit_defaults=True):
    """The table of owners. Rank r owns `bounds[r + 1] - bounds[r]` shards, and at least one.

    The first `home * ranks` shards go to the ranks in equal groups. The others are *overflow
    shards*, and follow in order of rank. So without `home`, rank r owns those from `bounds[r]` to
    `bounds[r + 1]`. A rank's shards lie one after another in each of its vectors.
    """

    shard_bits: int = field(name="shard_bits")
    """The number of local bits in a physical index."""
    bounds: tuple[int, ...] = field(name="bounds")
    home: int = field(name="home", default=0)
    sector: SectorFormat | None = field(name="sector", default=None)
    """None if the full vector is stored."""
    cores: tuple[int, ...] = field(name="cores", default=())
    """The cores that each rank was placed for, if they differ."""

    @property
    def format(self) -> ShardFormat:
        return self.sector or FullFormat(self.shard_bits)

    @property
    def ranks(self) -> int:
        return len(self.bounds) - 1

    @property
    def shards(self) -> int:
        return self.bounds[-1]

    @property
    def global_bits(self) -> int:
        return self.sector.global_bits if self.sector else self.shards.bit_length() - 1

    @property
    def stored_doubles(self) -> int:
        """The number of doubles in one whole vector."""
        return self.format.start(self.shards)

    @cached_property
    def most_doubles(self) -> int:
        return max(map(self.doubles_of, range(self.ranks)))

    @property
    def fullest_share(self) -> float:
        """What the fullest rank holds, in units of the mean."""
        return self.most_doubles * self.ranks / self.stored_doubles

    @property
    def slowness(self) -> Floats:
        """Return each rank's time for the same work, where those with the most cores take 1."""
        cores = np.array(self.cores or (1,) * self.ranks, float)
        ratios: Floats = cores.max() / cores
        return ratios

    @property
    def of_home_groups(self) -> "Ownership":
        """Return one for the same full vector, in which each home group is a single shard."""
        inner_bits = self.home.bit_length() - 1
        return Ownership(self.shard_bits + inner_bits, tuple(range(self.shards // self.home + 1)))

    @property
    def of_overflow(self) -> "Ownership":
        """Return one for the overflow shards alone, numbered from 0. Ranks may own none of it."""
        bounds = tuple(bound - rank * self.home for rank, bound in enumerate(self.bounds))
        return Ownership(self.shard_bits, bounds)

    def doubles_of(self, rank: int) -> int:
        """The length of each of the rank's vectors."""
        start = self.format.start
        lengths = (start(each.stop) - start(each.start) for each in self.ranges_of(rank))
        return self.format.padded(sum(lengths))

    def ranges_of(self, rank: int) -> list[range]:
        """One or two ranges of shards, in the order in which they lie in the rank's vectors."""
        home = range(rank * self.home, (rank + 1) * self.home)
        overflow = range(self._first_overflow(rank), self._first_overflow(rank + 1))
        return [shards for shards in (home, overflow) if shards]

    def shards_of(self, rank: int) -> list[int]:
        return [shard for shards in self.ranges_of(rank) for shard in shards]

    def shard_offsets(self, rank: int) -> dict[int, int]:
        """Find where each of the rank's shards starts in its vectors."""
        offsets, offset, start = {}, 0, self.format.start
        for shard in self.shards_of(rank):
            offsets[shard] = offset
            offset += start(shard + 1) - start(shard)
        return offsets

    def grids_of(self, rank: int, layout: Layout) -> Iterator[tuple[int, Grid]]:
        """List a rank's grids with their shards.

        Their starts count from that of the rank's vectors.
        """
        for shard, offset in self.shard_offsets(rank).items():
            for grid in self.format.grids(shard, layout):
                yield shard, grid.shifted(offset)

    def padding_of(self, rank: int, layout: Layout) -> Ints:
        """The first double and the end of each run in the rank's shards that holds no amplitude."""
        if not (self.sector and self.sector.labels):
            return np.zeros((0, 2), np.int64)
        labelling, runs = self.sector.labelling(layout), []
        counts = string_counts(labelling.columns, labelling.order)[-1]
        for each in self.matrices_of(rank):
            lengths = np.tile(
                counts[each.column_ones, labelling.column_labels(each)], self.sector.planes
            )
            starts = each.offset + each.width * np.arange(len(lengths))
            runs.append(np.column_stack([starts + lengths, starts + each.width]))
        return np.concatenate(runs)

    def matrices_of(self, rank: int) -> list[Matrix]:
        """List a rank's matrices of a sector.

        Offsets count from the start of the rank's vectors.
        """
        assert self.sector
        return [
            matrix
            for shard, offset in self.shard_offsets(rank).items()
            for matrix in self.sector.matrices(self.sector.prefix(shard), offset)
        ]

    def owner_of(self, shard: int) -> int:
        if shard < self._first_overflow(0):
            return shard // self.home
        return bisect_right(range(self.ranks), shard, key=self._first_overflow) - 1

    def locate(self, shards: Ints) -> tuple[Ints, Ints]:
        """Find each shard's owner, and how many shards lie before it in the owner's vectors."""
        firsts = np.array(self.bounds) + self.home * np.arange(self.ranks, -1, -1)
        hosts = np.searchsorted(firsts, shards, "right") - 1
        owners, places = np.divmod(shards, max(1, self.home))
        is_overflow = hosts >= 0
        places = np.where(is_overflow, self.home + shards - firsts[hosts], places)
        return np.where(is_overflow, hosts, owners), places

    def offsets_in(self, rank: int, indices: Ints, layout: Layout) -> Ints:
        """Find where these physical indices lie in the rank's vectors, or -1."""
        own, starts = self.shard_offsets(rank), np.full(self.shards, -1)
        starts[list(own)] = list(own.values())
        return self.format.find(indices, layout, starts)

    def _first_overflow(self, rank: int) -> int:
        return self.bounds[rank] + (self.ranks - rank) * self.home


def even_bounds(items: int, ranks: int) -> tuple[int, ...]:
    """Contiguous runs whose lengths differ by at most one, the longer ones last."""
    length, longer = divmod(items, ranks)
    return tuple(rank * length + max(0, rank - (ranks - longer)) for rank in range(ranks + 1))


def even_global_bits(ranks: int) -> int:
    """The fewest global bits that give no rank over 1.15 times the average load."""
    bits = (ranks - 1).bit_length()
    while 20 * ranks * -(-(1 << bits) // ranks) > (23 << bits):
        bits += 1
    return bits
