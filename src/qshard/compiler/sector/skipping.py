"""Marks what a sector's gates have reached, so that neither sweep sends the rest.

The state starts at `initial`, and at what differs from it by sums of the masks in `spread`.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.reach import reached_by, reached_share
from qshard.arithmetic.sector_gates import SectorSweepPass
from qshard.numerics.gf2 import Basis
from qshard.placement.costs import PLANNED
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Parities, Shape


def with_reach(
    passes: Sequence[SectorSweepPass], initial: int, spread: Sequence[int], shape: Shape
) -> list[SectorSweepPass]:
    """For a forward sweep, which makes its zeros by itself."""
    reached = _reached(passes, initial, spread, shape)
    return [replace(each, reached=own) for each, own in zip(passes, reached, strict=False)]


def with_drops(
    passes: Sequence[SectorSweepPass], initial: int, spread: Sequence[int], shape: Shape
) -> Iterator[SectorSweepPass | DropPass]:
    """For an adjoint sweep. Before an exchange it drops what it can, if that pays for the trip."""
    reached: Parities = ()
    share, top = 1.0, passes[0].global_axes if passes else 0
    transposed = False
    forwards = _reached(passes[::-1], initial, spread, shape)
    for each, kept in zip(passes, reversed(forwards), strict=False):
        if each.exchanged_axes or each.global_axes != top:
            sent = 1.0 if each.global_axes != top else 2 / (1 << each.exchanged_axes.bit_count())
            left = reached_share(shape, kept)
            if (share - left) * sent * PLANNED.sent_nanoseconds > share * PLANNED_RATES["moves"]:
                yield DropPass(
                    tile=0, global_axes=top, transposed=transposed, reached=reached, kept=kept
                )
                reached, share = kept, left
        yield replace(each, reached=reached)
        top, transposed = each.global_axes, each.transposed


def _reached(
    passes: Sequence[SectorSweepPass], initial: int, spread: Sequence[int], shape: Shape
) -> list[Parities]:
    """Before each pass of a forward sweep, and after the last."""
    spanned = Basis([shape.imaginary_mask, *spread])
    found = [reached_by(spanned.vectors, initial, shape)]
    for each in passes:
        has_grown = found[-1] and spanned.extend({rotation.x: 0 for rotation in each.rotations})
        found.append(reached_by(spanned.vectors, initial, shape) if has_grown else found[-1])
    return found
