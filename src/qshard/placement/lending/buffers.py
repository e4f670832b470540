"""Spends spare memory on the rounds of a pass that lends psi. See journal/lent-psi.md."""

from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.placement.lending.rounds import deal, least_loan
from qshard.placement.moves import Loan, PassRange
from qshard.placement.placement import Placement

_MOST_PAIRS = 3
"""One round then arrives and one leaves while a third is computed."""
_BEST_SHARE, _BEST_BLOCKS = 0.27, 1.25
"""A buffer is of use up to this share of a rank's vector, or else up to so many largest blocks.
Smaller rounds are dealt less evenly. Of larger ones, the first and the last are hidden less."""


def with_larger_loan(plan: Plan, placement: Placement, spare_bytes: int) -> Placement:
    """Take more pairs of buffers first, and then larger ones."""
    phase, ownership = plan.phases.get("hamiltonian"), placement.ownership
    if not (phase and phase.lent_stops):
        return placement
    placed, stops = placement.phases["hamiltonian"], phase.lent_stops
    *moves, run = placed.actions
    assert isinstance(run, PassRange)
    least = least_loan(stops, ownership)
    if not any(own.travels for own in deal(stops, run.layout, ownership, least).rounds):
        return placement
    room = (least.bytes + spare_bytes) // Loan(1, 1).bytes
    pairs = min(room // least.doubles, _MOST_PAIRS)
    best = int(max(_BEST_SHARE * ownership.most_doubles, _BEST_BLOCKS * least.doubles))
    loan = Loan(max(least.doubles, min(best, room // pairs) // 8 * 8), pairs)
    placed = replace(placed, actions=(*moves, replace(run, loan=loan)))
    return replace(
        placement,
        phases=placement.phases | {"hamiltonian": placed},
        spare_bytes=placement.spare_bytes + loan.bytes - least.bytes,
    )
