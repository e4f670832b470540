"""When a hop prefetches each string of its panel, and of the next band.

A hop needs most strings early. Asked for only then, they would arrive late, and the memory would
idle for the rest of the hop. So they are asked for at an even pace, each as late as that allows.
"""

from collections.abc import Sequence

import numpy as np

from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.seals import sealed_cache
from qshard.sweeps.rotated.cores import cores_of
from qshard.sweeps.rotated.orders import Entries

_CORES_AHEAD = 16
_CACHED_CORES = 6000
"""A string that was not used for so many cores has probably left L2."""
_HASTE = 1.1
"""The fastest pace, over the mean one."""


@sealed_cache(16)
def fetches_of(
    orbitals: int, groups: Sequence[tuple[int, int]], width: int | None
) -> list[Entries]:
    """Return a table for each group of a panel, which is given by its electrons and its start.

    With a `width`, the next panel follows so many strings on.
    """
    wanted, needed, ends = [], [], [0]
    for electrons, start in groups:
        cores = cores_of(orbitals, electrons, start)
        pauses = cores.visits.pause
        strings, first_cores = cores.visits.strings((pauses < 0) | (pauses > _CACHED_CORES))
        wanted.append(start + strings)
        needed.append(ends[-1] + first_cores - _CORES_AHEAD)
        ends.append(ends[-1] + cores.total)
    table = np.zeros(at.FETCHES * ends[-1], np.uint32)
    spacing = max(1, len(table) / (_HASTE * sum(map(len, wanted))))
    if width:
        wanted += [own + width for own in wanted]
        needed += [own + ends[-1] for own in needed]
    strings, latest = np.concatenate(wanted), at.FETCHES * np.concatenate(needed)
    paced = np.arange(len(strings)) * (spacing if width else 1)
    slots = np.floor(paced + np.minimum.accumulate((latest - paced)[::-1])[::-1])
    # An idle slot repeats the string before it.
    taken = np.searchsorted(slots, np.arange(len(table)), "right") - 1
    table[:] = LINE * strings[taken.clip(0)]
    return np.split(table, at.FETCHES * np.array(ends[1:-1], np.int64))
