"""Spare memory: what each rank may hold beyond its need, to send less or to wait less.

A placement runs without any, and gives the same bits with any amount.
"""

from collections.abc import Callable
from typing import TypeAlias

from qshard.arithmetic.plan import Plan
from qshard.placement.keeping import with_kept_states
from qshard.placement.lending.buffers import with_larger_loan
from qshard.placement.placement import Placement

Use: TypeAlias = Callable[[Plan, Placement, int], Placement]
"""Spends up to so many bytes of each rank, and adds them to the placement's `spare_bytes`."""

_USES: tuple[Use, ...] = (with_larger_loan, with_kept_states)
"""Each is offered what the earlier ones have left."""
_AMPLE_BYTES = 1 << 62


def with_spare(plan: Plan, placement: Placement, spare_bytes: int) -> Placement:
    """Return the placement that takes up to `spare_bytes` more on each rank. It had none."""
    assert not placement.spare_bytes
    for use in _USES:
        placement = use(plan, placement, max(0, spare_bytes - placement.spare_bytes))
    return placement


def useful_spare_bytes(plan: Plan, placement: Placement) -> int:
    """Return the most spare memory that a rank of this placement would take."""
    return with_spare(plan, placement, _AMPLE_BYTES).spare_bytes
