"""Blocks of orbitals that hold every excitation of one side, and their pairs at each stop."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.operators.covering import covering_design
from qshard.kernels.sector.molecular.opposite_tables import MAX_SIDE
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.gf2 import union
from qshard.state.layout import Side, mask_of, members_of

MOST_ORBITALS = 12
"""In a block. The kernel's buffers hold a line of C(12, 6) strings, and labels shorten lines."""
_FEWEST_ORBITALS = 2
_MOST_STOPS_TO_COMBINE = 9
_MOST_AVOIDED_STOPS = 3


BlockSizes: TypeAlias = tuple[int, int, bool]
"""A block's orbitals, its hops, and whether it has number operators."""


class ExcitationBlock(NamedTuple):
    """Some axes of one side, and the excitations among them that it applies."""

    axes: int
    orbitals: Ints
    """Of each excitation, as a mask of one or two axes."""
    pairs: int
    """So many of those have two."""
    classes: float = 1.0
    """Each is multiplied with one in so many excitations of the other side."""

    @property
    def sizes(self) -> BlockSizes:
        return self.axes.bit_count(), 2 * self.pairs, self.pairs < len(self.orbitals)

    @classmethod
    def of(cls, orbitals: Ints, classes: float = 1.0) -> "ExcitationBlock":
        pairs = int(np.count_nonzero(bit_counts(orbitals) == 2))
        return cls(int(np.bitwise_or.reduce(orbitals)), orbitals, pairs, classes)

    def split(self, axes: int) -> tuple["ExcitationBlock", "ExcitationBlock"]:
        """The excitations that avoid these axes, and the others."""
        avoids = self.orbitals & axes == 0
        return self.of(self.orbitals[avoids], self.classes), self.of(
            self.orbitals[~avoids], self.classes
        )


Covering: TypeAlias = list[ExcitationBlock]
BlockPair: TypeAlias = tuple[ExcitationBlock, ExcitationBlock]
"""Of the columns, and of the rows. It makes one pass."""


def coverings(orbitals: Ints, side: Side, stops: Sequence[int], order: int) -> Iterator[Covering]:
    """Candidates with blocks of each useful size. `orbitals` are distinct masks.

    In some, every block avoids one of the `stops`, or two or three, so that few need to be cut.
    """
    own = list(dict.fromkeys(stop & side.axes for stop in stops))
    most = min(_MOST_AVOIDED_STOPS, len(own) - 2) if len(own) <= _MOST_STOPS_TO_COMBINE else 1
    seen = set()
    for avoided in range(max(0, most) + 1):
        shares = list(_shares(orbitals, own, avoided))
        for size in useful_sizes(orbitals, side, order):
            blocks = tuple(block for share in shares for block in design(share, size))
            if blocks not in seen:
                seen.add(blocks)
                yield [each for each in shared_out(orbitals, blocks) if each.axes]


def most_orbitals(side: Side, order: int) -> int:
    return min(side.local_bits, MOST_ORBITALS + order.bit_length() - 1, MAX_SIDE)


def useful_sizes(orbitals: Ints, side: Side, order: int = 1) -> list[int]:
    """List the sizes of blocks worth trying.

    Those above two thirds of the orbitals, but short of all, need three blocks anyway.
    """
    count = int(np.bitwise_or.reduce(orbitals)).bit_count()
    largest = min(count, most_orbitals(side, order))
    smallest = min(largest, max(_FEWEST_ORBITALS, (count + 2) // 3))
    return [k for k in range(smallest, largest + 1) if not 2 * count + 2 < 3 * k < 3 * count]


def _shares(orbitals: Ints, stops: list[int], avoided: int) -> Iterator[Ints]:
    """Few sets of the excitations, each of which avoids so many stops, or as many as it can."""
    for count in range(avoided, -1, -1):
        options = np.array([union(chosen) for chosen in combinations(stops, count)])
        while (avoids := orbitals & options[:, None] == 0).any():
            best = avoids[avoids.sum(axis=1).argmax()]
            yield orbitals[best]
            orbitals = orbitals[~best]


def design(orbitals: Ints, size: int) -> list[int]:
    """Orbitals that are in no pair get blocks of their own."""
    pairs = orbitals[bit_counts(orbitals) == 2]
    alone = members_of(int(np.bitwise_or.reduce(orbitals) & ~np.bitwise_or.reduce(pairs)))
    blocks = covering_design(pairs, size) if len(pairs) else []
    return blocks + [mask_of(alone[first : first + size]) for first in range(0, len(alone), size)]


def shared_out(orbitals: Ints, blocks: Sequence[int]) -> Covering:
    """A block may get nothing. Its number operators cost one excitation, so few get them all."""
    holds = np.array([orbitals & ~block == 0 for block in blocks])
    holders, waiting = holds.argmax(axis=0), bit_counts(orbitals) == 1
    while waiting.any():
        fullest = (holds & waiting).sum(axis=1).argmax()
        holders[holds[fullest] & waiting] = fullest
        waiting &= ~holds[fullest]
    return [ExcitationBlock.of(orbitals[holders == number]) for number in range(len(blocks))]


def avoided_stops(axes: int, stops: Sequence[int]) -> int:
    """Find the stops that avoid these axes, as a mask of their numbers."""
    return sum(1 << number for number, stop in enumerate(stops) if not axes & stop)


def pairs_by_stop(pairs: Iterable[BlockPair], stops: Sequence[int]) -> list[list[BlockPair]]:
    """Deal the pairs to the stops, in the order of their passes.

    Each block of columns costs a shuffle, so it gets few stops.
    """
    by_columns = defaultdict(list)
    for whole in pairs:
        for pair in _cut(*whole, stops):
            by_columns[pair[0].axes].append(pair)
    found: list[dict[int, list[BlockPair]]] = [{} for _ in stops]
    for axes, left in by_columns.items():
        while left:
            held = [[k for k in left if not (axes | k[1].axes) & stop] for stop in stops]
            loads = [sum(map(len, each.values())) for each in found]
            best = max(range(len(stops)), key=lambda stop: (len(held[stop]), -loads[stop]))
            found[best][axes] = held[best]
            left = [each for each in left if (axes | each[1].axes) & stops[best]]
    return list(_in_order(found))


def _cut(
    column: ExcitationBlock, row: ExcitationBlock, stops: Sequence[int]
) -> Iterator[BlockPair]:
    """Parts that each avoid a stop. Products that avoid none have no weight, and are left out."""
    if not (column.axes and row.axes):
        return
    if avoided_stops(column.axes, stops) & avoided_stops(row.axes, stops):
        yield column, row
        return
    counts = [(each.orbitals & np.array(stops)[:, None] == 0).sum(axis=1) for each in (column, row)]
    held = counts[0] * counts[1] * np.where(counts[0] == len(column.orbitals), 2, 1)
    if held.any():
        stop = stops[held.argmax()]
        (column, other_columns), (own_rows, other_rows) = column.split(stop), row.split(stop)
        yield column, own_rows
        yield from _cut(column, other_rows, stops)
        yield from _cut(other_columns, row, stops)


def _in_order(by_stop: list[dict[int, list[BlockPair]]]) -> Iterator[list[BlockPair]]:
    """Each block of columns is followed by the one that it has most in common with.

    That saves a shuffle at a remap, and leaves the same columns free for slices.
    """
    last = 0
    for left in by_stop:
        pairs = []
        while left:
            last = min(left, key=lambda axes: (axes ^ last).bit_count() if last else 0)
            pairs += left.pop(last)
        yield pairs
