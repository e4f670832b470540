"""Spends spare memory on the rounds of a pass that lends psi. See journal/lent-psi.md."""

from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.placement.lending.rounds import loan_within
from qshard.placement.moves import PassRange
from qshard.placement.placement import Placement
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.schedule.prices import step_nanoseconds


def with_larger_loan(plan: Plan, placement: Placement, spare_bytes: int) -> Placement:
    """Take buffers beside the vectors, unless psi's memory holds more pairs and that is quicker."""
    phase, ownership = plan.phases.get("hamiltonian"), placement.ownership
    if not (phase and phase.lent_stops):
        return placement
    placed = placement.phases["hamiltonian"]
    *moves, run = placed.actions
    assert isinstance(run, PassRange)
    least = run.loan
    assert least
    if not (loan := loan_within(phase.lent_stops, ownership, (least.bytes + spare_bytes) // 8)):
        return placement
    placed = replace(placed, actions=(*moves, replace(run, loan=loan)))
    roomy = replace(
        placement,
        phases=placement.phases | {"hamiltonian": placed},
        spare_bytes=placement.spare_bytes + loan.bytes - least.bytes,
    )
    if loan.pairs >= least.pairs:
        return roomy
    links = [placement.costs]
    return min(
        roomy,
        placement,
        key=lambda own: step_nanoseconds(plan, own, own.ranks_per_machine, links, PLANNED_RATES),
    )
