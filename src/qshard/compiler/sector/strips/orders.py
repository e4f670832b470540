"""Chooses the inner axes of strips, and their order in each pass.

An axis that a rotation tests cuts a strip into runs, and the lower its bit, the fewer lanes of a
window are filled. So the axes that a pass flips least belong at the lowest bits.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import SectorSweepPass
from qshard.placement.passes.sector_strips import window_turns
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import mask_of, members_of

_FLIPS_A_SHUFFLE = 32
"""So many more flips of outer columns cost as much as a shuffle to other inner axes."""
_FORESIGHT = 1.0, 0.5, 0.25
"""The weights of a pass and of the next ones, which may choose other orders."""


def _flips_by_axis(rotations: Iterable[RealRotation], axes: int) -> Counter[int]:
    counts: Counter[int] = Counter()
    for flip, count in Counter(rotation.x & axes for rotation in rotations).items():
        while flip:
            counts[(flip & -flip).bit_length() - 1] += count
            flip &= flip - 1
    return counts


def inner_axes(
    rotations: Iterable[RealRotation], columns: int, count: int, previous: tuple[int, ...]
) -> tuple[int, ...]:
    """Return those of the `columns` that are flipped most, since their flips cost no dimension."""
    flips = _flips_by_axis(rotations, columns)
    best = tuple(sorted(members_of(columns), key=flips.__getitem__)[-count:])
    gain = sum(flips[axis] for axis in best) - sum(flips[axis] for axis in previous)
    can_stay = previous and not mask_of(previous) & ~columns
    return previous if can_stay and gain < _FLIPS_A_SHUFFLE else best


def with_orders(passes: Sequence[SectorSweepPass]) -> Iterator[SectorSweepPass]:
    """Let passes with the same inner axes reorder them wherever fuller windows repay that."""
    order = passes[0].lowest
    flips = [_flips_by_axis(member.rotations, member.tile) for member in passes]
    for number, member in enumerate(passes):
        coming = range(number, min(len(passes), number + len(_FORESIGHT)))
        weighted = list(zip(_FORESIGHT, coming, strict=False))
        uses = {axis: sum(weight * flips[k][axis] for weight, k in weighted) for axis in order}
        better = tuple(sorted(order, key=uses.__getitem__))
        now, then = (
            sum(weight * window_turns(passes[k].rotations, own) for weight, k in weighted)
            for own in (order, better)
        )
        saving = (now - then) * PLANNED_RATES["sector strip turns"]
        pays = saving > PLANNED_RATES["sector strip permutations"]
        yield replace(member, lowest=order, order_after=better if pays else ())
        order = better if pays else order
