"""How long electron passes take, in cycles for every sixteen doubles of the state."""

from dataclasses import dataclass
from math import comb

from qshard.arithmetic.operator_passes import ROW_BITS
from qshard.compiler.operators.products import product_cycles
from qshard.compiler.operators.tile_order import SidedTile
from qshard.placement.costs import PLANNED
from qshard.state.layout import Shape

SHUFFLE_CYCLES = 100

_CYCLES_A_NANOSECOND = 3
_TRIP_CYCLES = 80
_PACKING_CYCLES = 80
_LINE_CYCLES = 800
_MAX_BLOCK_ROWS = 1 << 16
_CACHED_BLOCK_ROWS = 6000
_CACHED_LINE_ROWS = 256
_PARTS_FOR_THREADS = 32


@dataclass(frozen=True)
class CostModel:
    """Predicts the time of an electron pass from the sizes of its sides."""

    shape: Shape
    packed: bool
    """Whether lanes are gathered one by one, instead of lying on the lowest bits."""
    widest_tile: int = 64
    """In axes, if the plan needs more headroom than usual."""

    def cycles(self, tile: SidedTile, pairs_on_a: int, pairs_on_b: int) -> float:
        """For a pass that moves one electron within each side."""
        line = _widest_sector(tile.side_b)
        rows = _widest_sector(tile.side_a) * line
        if rows > _MAX_BLOCK_ROWS:
            return float("inf")
        cycles = product_cycles(pairs_on_a / 2, pairs_on_b / 2)
        cycles += 4 * pairs_on_a * max(0.0, 1 - _CACHED_BLOCK_ROWS / rows)
        if line > _CACHED_LINE_ROWS:
            cycles *= 1.15
        # Threads that share a block each gather all of it, which is a third of a trip.
        parts = _PARTS_FOR_THREADS * rows / (1 << (self.shape.shard_bits - ROW_BITS))
        trips = 1 + max(0.0, parts - 1) / 3
        cycles += (_TRIP_CYCLES + self.packed * _PACKING_CYCLES) * trips + _LINE_CYCLES / line
        return cycles


def remap_cycles(global_bits: int) -> float:
    """To send psi and lam to a layout with other global axes."""
    return (_CYCLES_A_NANOSECOND << ROW_BITS) * PLANNED.remap_nanoseconds(2, global_bits)


def _widest_sector(side: int) -> int:
    return comb(side.bit_count(), side.bit_count() // 2)
