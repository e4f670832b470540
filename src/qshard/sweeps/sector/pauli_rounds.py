"""Which rows a rank reads from which others when Pauli terms flip global axes.

The highest few local row bits cut every matrix into *blocks* of consecutive rows. In each round
all ranks work on the blocks with one value of those bits. A flip takes a block to one other block,
so both ends know what to send, and a round's buffers are bounded.

A dilute side has a few huge blocks among countless tiny or empty ones. So only the rounds that
would read too much are cut by a further bit, and empty ones are left out.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from math import comb
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.numerics.bit_tables import bit_counts
from qshard.placement.streaming import PAULI_ROUND_DOUBLES
from qshard.state.ownership import Ownership
from qshard.state.sector_format import Matrix, SectorFormat
from qshard.state.strings import connects, strings
from qshard.sweeps.sector.borrowing import Transfer


class Need(NamedTuple):
    """In round r, the block `r ^ high_flip` of a matrix."""

    matrix: Matrix
    high_flip: int


class Fetch(NamedTuple):
    """Batches that share an exchange, and one rank's part in it. Each list is by peer."""

    batches: slice
    sends: dict[int, list[Need]]
    receives: dict[int, list[Need]]
    """Its own blocks too."""


def all_rounds(
    ownership: Ownership, targets: SectorFormat, flips: Sequence[Ints]
) -> Iterator["Rounds"]:
    """Yield the rounds of each number of bits that has any. They cover each target row once."""
    waiting, bits = [0], 0
    while waiting:
        rounds = Rounds(ownership, targets, flips, bits, waiting)
        if rounds.highs:
            yield rounds
        waiting, bits = [2 * high + bit for high in rounds.too_large for bit in (0, 1)], bits + 1


class Rounds:
    """Those of the `candidates`, which are values of so many `bits`, that fit the buffers.

    They are for batches of flips, as physical masks, which lead to the states of `targets`.
    """

    def __init__(
        self,
        ownership: Ownership,
        targets: SectorFormat,
        flips: Sequence[Ints],
        bits: int,
        candidates: Iterable[int],
    ) -> None:
        assert ownership.sector
        self._ownership, self._format, self._flips = ownership, ownership.sector, flips
        self._targets, self.bits = targets, bits
        self._prefixes = np.arange(1 << self._format.global_bits)
        shards = self._format.shard_of_prefix
        stored = ownership.locate(np.maximum(shards, 0))[0]
        self._owners = np.where(shards < 0, self._prefixes % ownership.ranks, stored)
        self._reached = cache(self._find_reached)
        prefixes = np.unique(np.concatenate(flips) >> self._format.shard_bits)[:, None]
        counts = range(bits + 1)
        self._sizes = np.array([self._most_doubles(self._format, prefixes, k) for k in counts])
        """The most doubles that a rank reads for one key, by the ones in a block's highest bits."""
        has_targets = [self.target_doubles((1 << ones) - 1) > 0 for ones in counts]
        highs = np.array([high for high in candidates if has_targets[high.bit_count()]], np.int64)
        fits = np.ones(len(highs), bool)
        for keys in {frozenset(self._keys(x)) for x in flips if bits < self._format.row_bits}:
            fits[fits] = self._fits(keys, highs[fits])
        self.highs: list[int] = highs[fits].tolist()
        self.too_large: list[int] = highs[~fits].tolist()

    @property
    def high_shift(self) -> int:
        """The lowest physical bit of those that name a round."""
        return self._format.column_bits + self._format.row_bits - self.bits

    def targets_of(self, rank: int) -> list[Matrix]:
        """Their offsets mean nothing."""
        prefixes = np.flatnonzero(self._owners == rank).tolist()
        return [matrix for prefix in prefixes for matrix in self._targets.matrices(prefix)]

    def target_doubles(self, high: int) -> int:
        """In a round, on the rank that has the most."""
        return self._most_doubles(self._targets, 0, high.bit_count())

    def rows(self, matrix: Matrix, high: int) -> range:
        """Those of the matrix's block."""
        low_bits = self._format.row_bits - self.bits
        ends = [high << low_bits, (high + 1) << low_bits]
        return range(*strings(self._format.row_bits, matrix.row_ones).searchsorted(ends).tolist())

    def listed(self, needs: Iterable[Need], high: int) -> list[tuple[Matrix, range, int]]:
        """The blocks that are needed in a round: each with its rows, and their highest bits."""
        low_bits = self._format.row_bits - self.bits
        return [
            (matrix, self.rows(matrix, high ^ flip), (high ^ flip) << self.high_shift)
            for matrix, flip in needs
            if 0 <= matrix.row_ones - (high ^ flip).bit_count() <= low_bits
        ]

    def transfer(self, fetch: Fetch, high: int, rank: int) -> Transfer:
        """A rank reads its own blocks where they are stored."""

        def doubles(needs: list[Need]) -> int:
            blocks = self.listed(needs, high)
            return self._format.planes * sum(len(rows) * each.width for each, rows, _ in blocks)

        lent, borrowed = (
            {peer: size for peer in by_peer if peer != rank and (size := doubles(by_peer[peer]))}
            for by_peer in (fetch.sends, fetch.receives)
        )
        return Transfer.of(lent, borrowed)

    def fetches(self, rank: int) -> list[Fetch]:
        """The same number on every rank."""
        own = {each[:1] + each[2:]: each for each in self._ownership.matrices_of(rank)}
        prefixes, found = np.flatnonzero(self._owners == rank).tolist(), []
        for batches in self._groups():
            sends, receives = defaultdict(set), defaultdict(set)
            for (flip, high), widths in self._widths(np.concatenate(self._flips[batches])).items():
                for prefix in prefixes:
                    peer = int(self._owners[prefix ^ flip])
                    for each in self._sources(prefix, prefix ^ flip, widths):
                        receives[peer].add(Need(own.get(each[:1] + each[2:], each), high))
                    for each in (
                        self._sources(prefix ^ flip, prefix, widths) if peer != rank else ()
                    ):
                        sends[peer].add(Need(own[each[:1] + each[2:]], high))
            found.append(Fetch(batches, _ordered(sends), _ordered(receives)))
        return found

    def _groups(self) -> Iterator[slice]:
        first, keys = 0, set[int]()
        for number, flips in enumerate(self._flips):
            more = keys | self._keys(flips)
            if keys and more != keys and not self._fits(more, np.array(self.highs)).all():
                yield slice(first, number)
                first, keys = number, set()
            keys |= self._keys(flips)
        yield slice(first, len(self._flips))

    def _keys(self, flips: Ints) -> set[int]:
        """One for each block that a target block may read from another rank."""
        remote = flips[flips >> self._format.shard_bits != 0] & ~self._format.imaginary_mask
        return set((remote >> self.high_shift).tolist()) if self._ownership.ranks > 1 else set()

    def _widths(self, flips: Ints) -> dict[tuple[int, int], frozenset[tuple[int, int]]]:
        """By flip of the prefix and of the round: how many local rows and columns are flipped."""
        shard_format, widths = self._format, defaultdict(set)
        rows, columns = flips & shard_format.row_mask, flips & shard_format.column_mask
        fields = flips >> shard_format.shard_bits, rows >> self.high_shift
        table = np.stack([*fields, bit_counts(rows), bit_counts(columns)], axis=1)
        for flip, high, row_count, column_count in table.tolist():
            widths[flip, high].add((row_count, column_count))
        return {key: frozenset(value) for key, value in widths.items()}

    def _sources(
        self, target: int, source: int, widths: frozenset[tuple[int, int]]
    ) -> list[Matrix]:
        """The matrices with the prefix `source` that such flips take to the prefix `target`."""
        reached = self._reached(self._first_alike(target), self._first_alike(source), widths)
        return [each._replace(prefix=source) for each in reached]

    def _find_reached(
        self, target: int, source: int, widths: frozenset[tuple[int, int]]
    ) -> list[Matrix]:
        shard_format, (row_flips, column_flips) = self._format, np.array(list(widths)).T
        ones = [(each.row_ones, each.column_ones) for each in self._targets.matrices(target)]
        k, m = np.array(ones, np.int64).reshape(-1, 2).T[..., None]
        return [
            each
            for each in shard_format.matrices(source)
            if np.any(
                connects(shard_format.row_bits, k, each.row_ones, row_flips)
                & connects(shard_format.column_bits, m, each.column_ones, column_flips)
            )
        ]

    def _first_alike(self, prefix: int) -> int:
        """The least prefix with as many ones on each side."""
        column_bits = self._format.global_column_bits
        row_ones = (prefix >> column_bits).bit_count()
        column_ones = prefix.bit_count() - row_ones
        return (((1 << row_ones) - 1) << column_bits) | ((1 << column_ones) - 1)

    def _fits(self, keys: Iterable[int], highs: Ints) -> NDArray[np.bool_]:
        """Tell for each round whether the blocks of these keys fit its buffer."""
        sources = highs[:, None] ^ np.array([*keys], np.int64) % (1 << self.bits)
        return np.asarray(self._sizes[bit_counts(sources)].sum(axis=1) <= PAULI_ROUND_DOUBLES)

    def _most_doubles(self, shard_format: SectorFormat, flips: Ints | int, ones: int) -> int:
        """In one block of each prefix that differs by one of the flips from those of a rank.

        The highest bits of the blocks have so many `ones`.
        """
        low_bits = shard_format.row_bits - self.bits

        @cache
        def largest_block(prefix: int) -> int:
            return shard_format.planes * sum(
                each.width * comb(low_bits, each.row_ones - ones)
                for each in shard_format.matrices(prefix)
                if each.row_ones >= ones
            )

        sizes = np.array([largest_block(self._first_alike(p)) for p in self._prefixes.tolist()])
        partners = np.atleast_2d(self._prefixes ^ flips)
        return int(max(np.bincount(self._owners, sizes[each]).max() for each in partners))


def _ordered(needs: dict[int, set[Need]]) -> dict[int, list[Need]]:
    """In an order that both ends know. Only one of them knows the offsets."""
    return {
        peer: sorted(each, key=lambda need: (need.matrix._replace(offset=0), need.high_flip))
        for peer, each in needs.items()
    }
