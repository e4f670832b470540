"""What Pauli and density sweeps share: tiles gathered as rows, perhaps from another rank."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import partial
from itertools import groupby

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.rows import MAX_ROW_BITS, PARTNER, TILE
from qshard.kernels.vector import LANE_BITS, LANES
from qshard.state.layout import Layout, Pass, bits_of, mask_of, members_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.workspace import ALL_PASSES, Workspace

ODD_LANES = [
    sum(((lane & z).bit_count() & 1) << lane for lane in range(LANES)) for z in range(LANES)
]
"""For each mask of lane bits, the lanes that have an odd number of them."""


class RowSweep(ABC):
    """A sweep with one kernel call for each run of passes that read the same remote partner."""

    def __init__(self, passes: list[list[int]], shard_bits: int) -> None:
        self._passes = np.array(passes, np.int64)
        self._remotes = [row[PARTNER] >> shard_bits and row[PARTNER] for row in passes]
        self._passes[:, PARTNER] ^= self._remotes
        self.length = len(passes)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        rest = self._passes[passes]
        for remote, group in groupby(self._remotes[passes]):
            count = len(list(group))
            table, rest = rest[:count], rest[count:]
            if remote:
                assert part == WHOLE
                consume = partial(self._consume, work, table, part)
                work.stream([work.psi], remote, int(table[:, TILE].max()).bit_length(), consume)
            else:
                for view in work.ranges():
                    self._apply(view, table, part, view.psi, slice(0, len(view.psi)))

    def _consume(
        self, work: Workspace, passes: Ints, part: Slice, offset: int, copy: Sequence[Floats]
    ) -> None:
        """Each block is copied once, so the copies add up to the blocks."""
        block = slice(offset, offset + len(copy[0]))
        work.note_copy(work.psi[block], 1)
        self._apply(work, passes, part, copy[0], block)
        work.note_copy(copy[0], -1)

    @abstractmethod
    def _apply(
        self, work: Workspace, passes: Ints, part: Slice, source: Floats, block: slice
    ) -> None:
        """Run the passes on one block of the rank's vectors, whose partner is in `source`."""


def lanes_and_rows(each: Pass) -> tuple[Layout, Layout]:
    higher = members_of(each.tile & ~mask_of(each.lowest))
    return each.lowest[:LANE_BITS], (*each.lowest[LANE_BITS:], *higher)


def describe(each: Pass, layout: Layout, work: range, overwrites: bool = False) -> list[int]:
    """The pass's row of the kernel's table."""
    offsets = [bits_of(1 << axis, layout) for axis in lanes_and_rows(each)[1]]
    masks = bits_of(each.tile, layout), bits_of(each.partner, layout)
    padding = [0] * (MAX_ROW_BITS - len(offsets))
    return [work.start, work.stop, len(offsets), *masks, overwrites, *offsets, *padding]
