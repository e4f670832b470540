"""The tables by which a hop finds the members of each core. They hold no weights."""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.checksums import checked_cache
from qshard.state.strings import strings
from qshard.sweeps.rotated.core_order import core_order, use_times
from qshard.sweeps.rotated.orders import Entries

_MOST_CORES = 48
"""The strings that a longer chunk opens would leave L1 before its cores come to them."""


class Cores(NamedTuple):
    """The cores of the strings that have one number of electrons."""

    members: int
    chunks: Ints
    lower: Ints
    upper: Ints
    opened: Entries
    closed: Entries

    @property
    def anchors(self) -> Ints:
        """The offset in the panel from which each core's members' offsets count."""
        firsts = self.chunks[:, at.ANCHOR] - LINE * self.chunks[:, at.FIRST_CORE]
        repeated = np.repeat(firsts, self.chunks[:, at.CORES])
        return repeated + LINE * np.arange(len(repeated))


@checked_cache(256)
def cores_of(orbitals: int, electrons: int, start: int, lanes: int) -> Cores:
    """Return the tables for strings that lie in a panel from number `start` on.

    Each weight has so many `lanes`. Consecutive cores with the same upper members form a *run*.
    The first run is the longest, and every other one's lower members are as those at its end.
    A chunk is as much of a run as the hop takes without a jump, up to a limit.
    """
    members = orbitals - electrons + 1
    lower = at.lower_members(members)
    cores, every = strings(orbitals, electrons - 1), strings(orbitals, electrons)
    lasts = np.flatnonzero(cores & (1 << lower) - 1 == 0)
    counts = np.diff(lasts, prepend=-1)

    def find_members(some: Ints) -> tuple[Ints, Ints]:
        added = np.nonzero(~some[:, None] >> np.arange(orbitals) & 1)[1].reshape(-1, members)
        return np.searchsorted(every, some[:, None] | 1 << added), added

    low_numbers, low_orbitals = find_members(cores[: counts[0]])
    low_numbers -= np.arange(counts[0])[:, None]
    numbers, high_orbitals = find_members(cores[lasts])
    last_anchors = numbers[:, 0] - low_numbers[-1, 0]

    order = core_order(orbitals, electrons, is_between=lanes > 1)
    all_runs = np.searchsorted(lasts, order)
    begins = np.append(True, (np.diff(order) != 1) | (np.diff(all_runs) != 0))
    since = np.arange(len(order)) - np.flatnonzero(begins)[begins.cumsum() - 1]
    firsts = np.flatnonzero(since % _MOST_CORES == 0)
    ends, runs = np.append(firsts[1:], len(order)), all_runs[firsts]
    until_last = lasts[runs] - order[firsts]
    times = use_times(orbitals, electrons, order)
    opened, closed = (np.argsort(times[:, use], kind="stable") for use in (0, -1))

    chunks = np.empty((len(firsts), at.CHUNK_WORDS), np.int64)
    chunks[:, at.CORES], chunks[:, at.FIRST_CORE] = ends - firsts, firsts
    chunks[:, at.ANCHOR] = LINE * (start + last_anchors[runs] - until_last)
    chunks[:, at.FIRST_LOWER] = at.MEMBER_BYTES * lower * (counts[0] - 1 - until_last)
    chunks[:, at.FIRST_UPPER] = at.MEMBER_BYTES * (members - lower) * runs
    chunks[:, at.END_OPENED] = np.searchsorted(times[opened, 0], ends)
    chunks[:, at.END_CLOSED] = np.searchsorted(times[closed, -1], ends)
    return Cores(
        members,
        chunks,
        _records(low_numbers, low_orbitals, lanes)[:, :lower].ravel(),
        _records(numbers - last_anchors[:, None], high_orbitals, lanes)[:, lower:].ravel(),
        (LINE * (start + opened)).astype(np.uint32),
        (LINE * (start + closed)).astype(np.uint32),
    )


def _records(distances: Ints, orbitals: Ints, lanes: int) -> Ints:
    """Pack the members that lie so many strings from their anchors, and add these orbitals."""
    columns, rows = 8 * lanes * orbitals, 4 * lanes * orbitals * (orbitals + 1)
    return LINE * distances & 0xFFFFFFFF | columns << 8 * at.COLUMN | rows << 8 * at.ROW
