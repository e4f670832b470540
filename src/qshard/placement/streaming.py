"""How much of the state a sector's passes hold, and borrow from other ranks, at a time.

Both the sweeps and the table of costs read their sizes here.
"""

from collections import Counter
from enum import Enum, auto
from functools import lru_cache
from math import comb
from typing import NamedTuple

from qshard.arithmetic.pair_cores import CoreClass
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.placement.loads import in_turns
from qshard.placement.routes import Routes, Transmission
from qshard.state.ownership import Ownership
from qshard.state.strings import order_of

_MOST_PRIVATE_DOUBLES = 1 << 21
"""In a local panel that one thread takes alone. That is quicker, but sharing saves memory."""
_SHARED_DOUBLES_A_THREAD = 1 << 20
"""About so much of larger local panels keeps one thread busy."""
ROUND_DOUBLES = 9 << 20
"""In the panels or pair rows that a rank borrows in one round. It keeps 16 threads busy."""
PAULI_ROUND_DOUBLES = 1 << 21
"""About the most that a Pauli pass borrows at once, unless single rows are longer."""
_MOST_ROUNDS = 48
"""A large rank takes more at a time."""
_OVERLAPPED_ROUNDS = 12
"""The first round's way out and the last one's way back are not hidden, so rounds must be many."""
LEAST_MESSAGE_DOUBLES = 1 << 13
"""Rounds are not made smaller for that if each rank would then be sent less."""


class Results(Enum):
    """What a pass leaves in its buffer for the owners of the amplitudes that it borrowed."""

    NONE = auto()
    IN_PLACE = auto()
    APART = auto()
    """Beside the amplitudes, in as much memory again."""

    @property
    def parts(self) -> int:
        """How often a buffer holds the doubles of one round."""
        return 2 if self is Results.APART else 1

    def buffers(self, rounds: int, overlaps: bool) -> int:
        """Count the buffers that so many rounds need.

        While one round is computed, the next one arrives and the last one's results leave.
        """
        return min(rounds, 1 if not overlaps else 3 if self is Results.IN_PLACE else 2)


class Borrowing(NamedTuple):
    """Equal items, such as panels, that are dealt to all ranks in turn."""

    ownership: Ownership
    items: int
    item_doubles: int
    overlaps: bool
    """Whether exchanges run beside the arithmetic, as they do between machines."""
    batch: int = 1
    """So many items keep a rank's threads busy. A full round takes a multiple of them."""
    is_halved: bool = False
    """Whether batches and rounds are half as large, to leave room for a pass's other needs."""

    @property
    def items_a_round(self) -> int:
        """The mean for a rank. All ranks must agree on it."""
        return -(-self.items // (self.ownership.ranks * self.rounds))

    @property
    def rounds(self) -> int:
        ranks = self.ownership.ranks
        mean = self.ownership.stored_doubles // ranks
        doubles = max(min(ROUND_DOUBLES, 2 * mean), mean // _MOST_ROUNDS)
        if self.overlaps:
            share = self.items * self.item_doubles // (ranks * _OVERLAPPED_ROUNDS)
            doubles = min(doubles, max(share, ranks * LEAST_MESSAGE_DOUBLES))
        batch = -(-self.batch >> self.is_halved)
        batches = max(1, (doubles >> self.is_halved) // (batch * self.item_doubles))
        return max(1, -(-self.items // (ranks * batches * batch)))

    def buffer_doubles(self, results: Results) -> int:
        """Size the buffers, with overlap or without.

        They suit the fullest rank, which lends more than it borrows.
        """
        ownership = self.ownership
        fullest = ownership.most_doubles * ownership.ranks / ownership.stored_doubles
        items = max(
            results.buffers(each.rounds, each.overlaps) * most_turns(ownership, each.items_a_round)
            for each in (self._replace(overlaps=False), self._replace(overlaps=True))
        )
        return round(results.parts * fullest * items * self.item_doubles)

    def transmission(self, routes: Routes, vectors: int) -> Transmission:
        """Describe what is sent. With two vectors, as many results come back."""
        times = self.items * self.item_doubles / self.ownership.stored_doubles
        return Transmission(times * routes.lent(vectors), routes.others, vectors * self.rounds)


@lru_cache(64)
def borrowers(ownership: Ownership, items_a_round: int) -> tuple[int, ...]:
    """Return the rank that takes each item of a round. Those with more cores take more."""
    weights = ownership.cores or (1,) * ownership.ranks
    return tuple(in_turns(ownership.ranks * items_a_round, weights))


def most_turns(ownership: Ownership, items_a_round: int) -> int:
    """Return the most items that one rank takes in a round."""
    if not ownership.cores:
        return items_a_round
    return max(Counter(borrowers(ownership, items_a_round)).values(), default=0)


def borrowed_panels(
    ownership: Ownership, on_rows: bool, electrons: int, overlaps: bool = True
) -> Borrowing:
    """Describe the panels of the matrices with so many electrons on the rows, or else the columns.

    Each label is taken to have as many strings.
    """
    stored = ownership.sector
    assert stored
    sides = (
        (stored.column_bits, stored.global_column_bits),
        (stored.row_bits, stored.global_row_bits),
    )
    (local, top), lanes = sides[not on_rows], PANEL_ROW // stored.planes
    order = order_of(stored.labels)
    panels = order * sum(
        comb(top, ones) * -(-comb(local, counts[on_rows] - ones) // (order * lanes))
        for counts in stored.counts
        if counts[not on_rows] == electrons
        for ones in range(min(top, counts[on_rows]) + 1)
    )
    strings = -(-comb(sum(sides[on_rows]), electrons) // order)
    return Borrowing(ownership, panels, PANEL_ROW * strings, overlaps)


def borrowed_rows(ownership: Ownership, cores: CoreClass, overlaps: bool = True) -> Borrowing:
    """Describe what a pair pass borrows. An item is all the rows that hold one row core."""
    return Borrowing(ownership, cores.row_cores, cores.doubles, overlaps)


def is_shared_panel(panel_doubles: int) -> bool:
    """Whether a local panel is too large for each thread to have its own."""
    return panel_doubles > _MOST_PRIVATE_DOUBLES


def local_panels(threads: int, panel_doubles: int) -> int:
    """Count the panels that are in memory at a time, if the side has no global bits.

    That is one for each thread at most.
    """
    if not is_shared_panel(panel_doubles):
        return threads
    return -(-threads * _SHARED_DOUBLES_A_THREAD // panel_doubles)
