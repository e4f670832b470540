"""A hop's schedule: what it prefetches at each core, and how the weights change after it.

A hop needs most strings early. Asked for only then, they would arrive late, and the memory would
idle for the rest of the hop. So they are asked for at an even pace, each as late as that allows.
"""

from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache
from qshard.state.strings import strings
from qshard.sweeps.rotated.core_order import core_order, use_times
from qshard.sweeps.rotated.cores import cores_of
from qshard.sweeps.rotated.orders import Entries
from qshard.sweeps.rotated.weights import steps_after

_CORES_AHEAD = 48
_CORES_IN_CACHE = 3000
"""A string stays in the cache while a hop takes so many cores."""
_MOST_UNFETCHED_CORES = 12_000
"""The panels of a shorter hop within a spin are still in L2 from their turn."""
_HASTE = 1.1
"""The fastest pace, over the mean one."""


@checked_cache(256)
def fetches_of(
    orbitals: int, groups: Sequence[tuple[int, int]], width: int | None
) -> list[Entries]:
    """Return a schedule for each group of a panel, which is given by its electrons and its start.

    With a `width`, the hop is between the spins, and the next band follows so many strings on.
    """
    wanted, needed, anchors, steps, ends = [], [], [], [], [0]
    for electrons, start in groups:
        numbers, cores = _misses(orbitals, electrons, is_between=bool(width))
        wanted.append(start + numbers)
        needed.append(ends[-1] + cores - _CORES_AHEAD)
        anchors.append(cores_of(orbitals, electrons, start, LANES if width else 1).anchors)
        steps.append(steps_after(strings(orbitals, electrons - 1), orbitals))
        ends.append(ends[-1] + len(steps[-1]))
    pace = _HASTE * sum(map(len, wanted)) / ends[-1]
    slots = 1 if pace <= 1 else 2
    if width:
        wanted += [numbers + width for numbers in wanted]
        needed += [cores + ends[-1] for cores in needed]
    order = np.argsort(latest := slots * np.concatenate(needed), kind="stable")
    paced = np.arange(len(order)) * (max(1, slots / pace) if width else 1)
    times = np.floor(paced + np.minimum.accumulate((latest[order] - paced)[::-1])[::-1])
    taken = np.searchsorted(times, np.arange(slots * ends[-1]), "right") - 1  # Idle slots repeat.
    offsets = LINE * np.concatenate(wanted)[order[taken.clip(0)]].reshape(-1, slots)
    table = np.zeros((ends[-1], at.SCHEDULE_ENTRIES), np.uint32)
    if width or ends[-1] > _MOST_UNFETCHED_CORES:
        table[:, :slots] = offsets - np.concatenate(anchors)[:, None]
    table[:, at.STEP] = np.concatenate(steps)
    return np.split(table, ends[1:-1])


def _misses(orbitals: int, electrons: int, is_between: bool) -> tuple[Ints, Ints]:
    """Return the numbers of the strings to fetch, and after how many cores each is needed."""
    order = core_order(orbitals, electrons, is_between)
    times = use_times(orbitals, electrons, order)[:: at.STRINGS_A_FETCH]
    chosen, uses = np.nonzero(np.diff(times, prepend=-_CORES_IN_CACHE) >= _CORES_IN_CACHE)
    return at.STRINGS_A_FETCH * chosen, times[chosen, uses]
