"""When a stop in rotated bases must borrow, and how much at a time. Sweep and forecast read it."""

from qshard.arithmetic.rotated import RotatedTerms
from qshard.kernels.vector import LANES
from qshard.numerics.gf2 import restrict, units
from qshard.placement.streaming import ROUND_DOUBLES
from qshard.state.layout import Layout, mask_of
from qshard.state.sector_format import SectorFormat


def must_borrow(terms: RotatedTerms, stored: SectorFormat, layout: Layout) -> bool:
    """Say whether a row orbital that the stop moves electrons to is global."""
    rows = units(stored.shape_in(layout).sides[1].axes)
    return bool(terms.moved_rows & restrict(mask_of(layout[stored.shard_bits :]), rows))


def columns_a_round(height: int, width: int, ranks: int) -> int:
    """Return how many whole columns of a matrix each rank borrows at a time, in both vectors."""
    return LANES * max(1, min(ROUND_DOUBLES // (2 * LANES * height), -(-width // (LANES * ranks))))
