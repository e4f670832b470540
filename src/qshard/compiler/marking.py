"""Marks where the adjoint sweep takes psi from the forward sweep, for machines of a known size.

A mark saves what psi would send there. It costs memory, or else a journey of psi from the start,
which is cheap only early in the circuit. See journal/kept-states.md.
"""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cache, partial
from typing import cast

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import GatePass
from qshard.arithmetic.marks import Mark, counterparts
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.gates.ordering import ordered_for_remaps
from qshard.compiler.gates.stages import stage_starts
from qshard.compiler.gates.tile_search import tile_sizes
from qshard.compiler.gates.tile_steps import regrouped
from qshard.placement.costs import PLANNED, PLANNED_BYTES_PER_S, Costs
from qshard.placement.moves import PassRange, Remap
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import Placement, place, placements, quickest
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.recalls import ForwardSweep
from qshard.placement.schedule.prices import step_nanoseconds
from qshard.placement.spare import with_spare
from qshard.placement.traffic import Traffic
from qshard.state.layout import Parities

_SUSTAINED = Costs.of_machine(cores=16, bytes_per_s=PLANNED_BYTES_PER_S / 2)
"""Marks are chosen for the link that a cloud sustains, and may not slow a step on a planned one."""
_LEAST_SAVED_AT_A_REMAP, _LEAST_SAVED_AT_DIRECT_PASSES = 0.04, 0.08
"""In vectors. Less does not repay the trips through memory that a mark takes."""
_MOST_SHARE = 0.99
"""Marks must shorten a step to this share of its time."""


def with_marks(
    plan: Plan, unmarked: Placement, spare_bytes: int, ranks_per_machine: int = 1
) -> Plan:
    """Return the plan that is quickest on these ranks, if each has so much spare memory."""
    ranks = unmarked.ownership.ranks
    if plan.screening:
        plan = replace(plan, spare_bytes=spare_bytes)
    if not (ranks > ranks_per_machine and (mirrored := with_mirrored_sweeps(plan))):
        return plan
    placement = unmarked
    if mirrored is not plan:
        placement = place(mirrored, ranks, ranks_per_machine=ranks_per_machine, rates=PLANNED_RATES)
    search = _MarkSearch(mirrored, placement, spare_bytes, ranks_per_machine)
    if not search.choices:
        return plan
    slow, planned = search.price(plan, unmarked)
    found = [(_MOST_SHARE * slow, 0)]
    for count, (own_slow, own_planned) in search.promising():
        found += [(own_slow, count)] if own_planned <= planned else []
    count = min(found)[1]
    return replace(search.marked(count), spare_bytes=spare_bytes) if count else plan


def with_mirrored_sweeps(plan: Plan) -> Plan | None:
    """Return a plan whose two sweeps pass through the same states, or None if there is none.

    A full vector's passes change what its axes mean. So it takes the adjoint's passes both ways.
    """
    if "backward" not in plan.phases or plan.space or plan.loss or not plan.shape.global_bits:
        return None
    if plan.shape.sector:
        return plan
    if plan.phases["basis"].passes:
        return None
    adjoint, passes = plan.phases["backward"], list[GatePass]()
    reached: Parities = ()
    regroup = partial(regrouped, register_bits=tile_sizes(plan.shape, False, ()).register_bits)
    for undoing in (cast(GatePass, own) for own in reversed(adjoint.passes) if own.gates):
        # What the adjoint's vectors have reached after this pass includes what psi has before it.
        passes.append(replace(undoing.with_steps(regroup).reversed(), reached=reached))
        reached = undoing.reached
    stops = stage_starts(passes, plan.shape)
    forward = Phase("gates", tuple(passes), stops=stops, basis_state=adjoint.basis_state)
    return ordered_for_remaps(replace(plan, phases=plan.phases | {"forward": forward}))


def marked_at(plan: Plan, chosen: set[int]) -> Plan:
    """Mark these passes of the adjoint: direct ones, and others that follow a remap."""
    forward, adjoint = plan.phases["forward"], plan.phases["backward"]
    marks = list[Mark]()
    for index, own in enumerate(counterparts(forward.passes, adjoint.passes)):
        if own is None:
            continue
        if ~index in chosen:
            marks.append(Mark(index, own, is_direct=True))
        elif index in chosen or (marks and marks[-1].is_direct):
            marks.append(Mark(index, own + 1))
    return replace(plan, phases=plan.phases | {"backward": replace(adjoint, marks=tuple(marks))})


def worthwhile_choices(
    plan: Plan, placement: Placement, ranks_per_machine: int = 1, least: float = 1.0
) -> tuple[list[set[int]], list[set[int]]]:
    """List what `marked_at` may be given: each remap, and each stage's direct passes, in the
    circuit's order. Each saves `least` times the usual minimum."""
    adjoint, traffic = plan.phases["backward"], Traffic(placement.ownership, ranks_per_machine)
    alike, remaps, stages = _alike_before(plan), list[set[int]](), [dict[int, float]()]
    moved = 0.0
    for action in placement.phases["backward"].actions:
        if isinstance(action, Remap):
            moved += float(traffic.sent(action, adjoint).max()) / 2
            stages.append({})
        for one in single_passes(action, adjoint) if isinstance(action, PassRange) else ():
            if moved > least * _LEAST_SAVED_AT_A_REMAP and one.start in alike:
                remaps.append({one.start})
            if adjoint.passes[one.start].exchanged_axes:
                stages[-1][one.start] = float(traffic.sent(one, adjoint).max()) / 2
            moved = 0.0
    directs = [
        {~index for index in sent}
        for sent in stages
        if sent and all({index, index + 1} <= alike for index in sent)
        for runs in [sum(index - 1 not in sent for index in sent)]
        if math.fsum(sent.values()) > least * _LEAST_SAVED_AT_DIRECT_PASSES * runs
    ]
    return remaps[::-1], directs[::-1]


def _alike_before(plan: Plan) -> set[int]:
    """Find the adjoint's passes before which psi is a state that the forward sweep had."""
    forward, adjoint = plan.phases["forward"].passes, plan.phases["backward"].passes
    found, unmatched, position = set[int](), Counter[object](), 0
    for index, own in reversed(list(enumerate(counterparts(forward, adjoint)))):
        if own is None:
            found |= {index} if adjoint[index].only_drops and index + 1 in found else set()
            continue
        undoing, doing = adjoint[index], forward[own]
        unmatched.update(undoing.gates)
        for applied in forward[position : own + 1]:
            unmatched.subtract(applied.gates)
        unmatched, position = Counter({gate: n for gate, n in unmatched.items() if n}), own + 1
        is_turned = undoing.transposed != doing.transposed
        is_other = undoing.exchanged_axes and undoing != replace(
            doing, reached=undoing.reached, global_axes=undoing.global_axes
        )
        found |= set() if unmatched or is_turned or is_other else {index}
    return found


class _MarkSearch:
    """Compares plans that take the first so many of the `choices`."""

    def __init__(self, plan: Plan, placement: Placement, spare_bytes: int, together: int) -> None:
        self._plan, self._spare_bytes, self._together = plan, spare_bytes, together
        self._placement = placement
        remaps, directs = worthwhile_choices(plan, self._placement, together)
        self.choices, self._remaps = remaps + directs, len(remaps)
        self._taken = with_spare(plan, placement, spare_bytes).spare_bytes
        self.marked = cache(self._marked)

    def promising(self) -> Iterator[tuple[int, Sequence[float]]]:
        """Yield counts with their prices: the most that memory holds, and more while that pays."""
        counts = range(1, len(self.choices) + 1)
        held = bisect_left(counts, True, key=lambda count: not self._fits(count))
        if held > self._remaps > 0:
            yield self._remaps, self._price_of(self._remaps)
        best, worse = math.inf, 0
        for count in counts[max(0, held - 1) :]:
            yield count, (price := self._price_of(count))
            best, worse = min(best, price[0]), worse + 1 if price[0] >= best else 0
            if worse > 1:
                return

    def price(self, plan: Plan, placement: Placement) -> Sequence[float]:
        """Return a step's nanoseconds on a sustained link, and on the planned one."""
        spent = with_spare(plan, replace(placement, costs=_SUSTAINED), self._spare_bytes)
        return step_nanoseconds(plan, spent, self._together, (_SUSTAINED, PLANNED), PLANNED_RATES)

    def _marked(self, count: int) -> Plan:
        return marked_at(self._plan, set().union(*self.choices[:count]))

    def _price_of(self, count: int) -> Sequence[float]:
        plan, owned = self.marked(count), replace(self._placement.ownership, home=0)
        options = [(plan, placed) for placed in placements(plan, [owned], self._together)]
        return self.price(*options[quickest(options, self._together, PLANNED_RATES)])

    def _fits(self, count: int) -> bool:
        groups = ForwardSweep(self.marked(count), self._placement).groups(math.inf)
        return self._taken + 8 * sum(group.doubles for group in groups) <= self._spare_bytes
