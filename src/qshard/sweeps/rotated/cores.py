"""The tables by which a hop finds the members of each core. They hold no weights."""

from math import comb
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.seals import sealed_cache
from qshard.state.strings import numbers_of, strings
from qshard.sweeps.rotated.orders import Entries


class Visits(NamedTuple):
    """The runs of strings that the chunks touch, in the order of the chunks."""

    first_core: Ints
    cores: Ints
    start: Ints
    length: Ints
    pause: Ints
    """The cores since the run's last visit, or -1 for its first."""

    def strings(self, chosen: NDArray[np.bool_]) -> tuple[Ints, Ints]:
        """Return the strings of some visits, and the first core of the chunk that needs each."""
        lengths = self.length[chosen]
        within = np.arange(lengths.sum()) - np.repeat(lengths.cumsum() - lengths, lengths)
        starts, cores = (np.repeat(own[chosen], lengths) for own in (self.start, self.first_core))
        return starts + within, cores


class Cores(NamedTuple):
    """The cores of the strings that have one number of electrons."""

    members: int
    total: int
    chunks: Ints
    offsets: Entries
    places: NDArray[np.uint16]
    low_cores: NDArray[np.uint16]
    opened: Entries
    visits: Visits


@sealed_cache(256)
def cores_of(orbitals: int, electrons: int, start: int) -> Cores:
    """Return the tables for strings that lie in a panel from number `start` on."""
    low_bits, members = min(orbitals, at.LOW_ORBITALS), orbitals - electrons + 1
    length = at.SHORT_LIST if members <= at.MOST_UNROLLED else at.LONG_LIST
    cores, highs = strings(orbitals, electrons - 1), strings(orbitals, electrons) >> low_bits
    _, firsts, counts = np.unique(cores >> low_bits, return_index=True, return_counts=True)
    leaders = cores[firsts]
    added = np.nonzero(~leaders[:, None] >> np.arange(orbitals) & 1)[1].reshape(-1, members)
    reached = (leaders[:, None] | 1 << added) >> low_bits
    starts, ends = np.searchsorted(highs, reached), np.searchsorted(highs, reached, "right")
    visits = _visits(firsts, counts, starts, ends)
    opened, needed = visits.strings(visits.pause < 0)
    low_numbers, low_cores = _low_cores(low_bits, length)

    chunks = np.empty((len(firsts), at.CHUNK_WORDS), np.int64)
    chunks[:, at.HIGH], chunks[:, at.FIRST_CORE], chunks[:, at.CORES] = leaders, firsts, counts
    chunks[:, at.FIRST_LOW] = low_numbers[leaders & (1 << low_bits) - 1]
    chunks[:, at.END_OPENED] = np.searchsorted(needed, firsts, "right")
    chunks[:, at.END_CLOSED] = start + np.searchsorted(highs, leaders >> low_bits, "right")
    chunks[-1, at.END_CLOSED] = start + len(highs)
    offsets = np.zeros((len(firsts), length), np.uint32)
    offsets[:, :members] = LINE * (start + starts)
    places = np.zeros((len(firsts), 2, length), np.uint16)
    places[..., :members] = _places(added * (added >= low_bits))
    entries = (LINE * (start + opened)).astype(np.uint32)
    total = comb(orbitals, electrons - 1)
    return Cores(members, total, chunks, offsets, places, low_cores, entries, visits)


def _places(orbitals: Ints) -> Ints:
    """Return the bytes to each orbital's column, and to its row, in a triangle of doubles."""
    return np.stack([8 * orbitals, 4 * orbitals * (orbitals + 1)], axis=1)


def _visits(firsts: Ints, counts: Ints, starts: Ints, ends: Ints) -> Visits:
    """List the members' runs. Those that add a low orbital share one."""
    is_new = np.diff(starts, axis=1, prepend=-1) != 0
    chunks, own = np.nonzero(is_new)[0], starts[is_new]
    order = np.argsort(own, kind="stable")
    is_again = np.diff(own[order], prepend=-1) == 0
    pauses = np.empty_like(own)
    pauses[order] = np.where(is_again, np.diff(firsts[chunks][order], prepend=0), -1)
    return Visits(firsts[chunks], counts[chunks], own, ends[is_new] - own, pauses)


@sealed_cache()
def _low_cores(bits: int, length: int) -> tuple[Ints, NDArray[np.uint16]]:
    """Return each low pattern's row, and the rows: its part of a list, and last its step.

    A member that adds a high orbital has the same low pattern as its core.
    """
    every = np.arange(1 << bits)
    patterns, numbers = np.argsort(bit_counts(every), kind="stable"), numbers_of(every, (0,) * bits)
    is_empty = ~patterns[:, None] >> np.arange(bits + length) & 1
    added = np.argsort(-is_empty, axis=1, kind="stable")[:, :length]
    table = np.zeros((len(patterns) + 1, 3, length), np.uint16)
    table[:-1, 0] = LINE * numbers[(patterns[:, None] | 1 << added) & every[-1]]
    table[:-1, 1:] = _places(added * (added < bits))
    table[:-1, 2, -1] = [_step_after(pattern, bits) for pattern in patterns.tolist()]
    return np.argsort(patterns), table


def _step_after(pattern: int, bits: int) -> int:
    """Return the number of the step to the next pattern with as many ones, or 0 if there is none.

    The top electron of the lowest run moves up to an orbital t, and the d others of that run drop
    to the lowest orbitals. That is step t (t - 1) / 2 + d.
    """
    carried = pattern + (pattern & -pattern)
    target = (carried & -carried).bit_length() - 1
    if not 0 < target < bits:
        return 0
    return target * (target - 1) // 2 + (pattern & ~carried).bit_count() - 1
