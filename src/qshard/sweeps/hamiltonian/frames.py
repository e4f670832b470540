"""Runs a change of frame, as a tile pass without gates."""

from dataclasses import replace

from qshard.arithmetic.gate_passes import TilePass
from qshard.arithmetic.operator_passes import FramePass
from qshard.arithmetic.slicing import touched_bits
from qshard.numerics.gf2 import restrict, units
from qshard.state.layout import bits_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.gates.tiled import TiledSweep
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class FrameSweep:
    """One frame pass, bound to a layout. Nothing is rounded, so its tile may follow the layout."""

    length = 1

    def __init__(self, each: FramePass, binding: Binding) -> None:
        layout = binding.layout
        tile = touched_bits(each, layout, binding.shard_bits)
        source = units(tile) + units(((1 << len(layout)) - 1) & ~tile)
        rows = [bits_of(each.parities[axis], layout) for axis in each.layout_after(layout)]
        copy = TilePass(
            tile=tile,
            steps=(),
            tile_bits=tile.bit_count(),
            source=tuple(source),
            target=tuple(restrict(bit, rows) for bit in source),
        )
        self._sweep = TiledSweep([copy], binding._replace(layout=tuple(range(len(layout)))))
        self._moves_lam = each.moves_lam
        self.scratch_doubles = self._sweep.scratch_doubles

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        self._sweep.run(work, part=part)
        if self._moves_lam and work.lam is not None:
            self._sweep.run(replace(work, psi=work.lam), part=part)
