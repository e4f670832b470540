"""The tables by which a hop finds the members of each core. They hold no weights."""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.seals import sealed_cache
from qshard.state.strings import strings
from qshard.sweeps.rotated.orders import Entries, highest_bits


class Cores(NamedTuple):
    """The cores of the strings that have one number of electrons."""

    members: int
    chunks: Ints
    lower: Ints
    upper: Ints
    opened: Entries

    @property
    def anchors(self) -> Ints:
        """For each core, the offset in the panel from which its members' offsets count."""
        firsts = self.chunks[:, at.ANCHOR] - LINE * self.chunks[:, at.FIRST_CORE]
        repeated = np.repeat(firsts, self.chunks[:, at.CORES])
        return repeated + LINE * np.arange(len(repeated))


@sealed_cache(256)
def cores_of(orbitals: int, electrons: int, start: int, lanes: int) -> Cores:
    """Return the tables for strings that lie in a panel from number `start` on.

    Each weight has so many `lanes`. The first chunk is the longest, and every other one's lower
    members are as those at its end.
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
    needed = np.searchsorted(cores, every - highest_bits(every))
    opened = np.argsort(needed, kind="stable")

    chunks = np.empty((len(lasts), at.CHUNK_WORDS), np.int64)
    chunks[:, at.CORES], chunks[:, at.FIRST_CORE] = counts, lasts + 1 - counts
    chunks[:, at.ANCHOR] = LINE * (start + last_anchors + 1 - counts)
    chunks[:, at.FIRST_LOWER] = at.MEMBER_BYTES * lower * (counts[0] - counts)
    chunks[:, at.FIRST_UPPER] = at.MEMBER_BYTES * (members - lower) * np.arange(len(lasts))
    chunks[:, at.END_OPENED] = np.searchsorted(needed[opened], lasts, "right")
    following = np.append(cores, 1 << orbitals)[lasts + 1]
    chunks[:, at.END_CLOSED] = start + np.searchsorted(every, following)
    return Cores(
        members,
        chunks,
        _records(low_numbers, low_orbitals, lanes)[:, :lower].ravel(),
        _records(numbers - last_anchors[:, None], high_orbitals, lanes)[:, lower:].ravel(),
        (LINE * (start + opened)).astype(np.uint32),
    )


def _records(distances: Ints, orbitals: Ints, lanes: int) -> Ints:
    """Pack the members that lie so many strings from their anchors, and add these orbitals."""
    columns, rows = 8 * lanes * orbitals, 4 * lanes * orbitals * (orbitals + 1)
    return LINE * distances & 0xFFFFFFFF | columns << 8 * at.COLUMN | rows << 8 * at.ROW
