"""The time that a rank computes: counts of work, times measured rates.

All ranks order their work by these times, so only correctly rounded operations go into them.
"""

import math
from collections.abc import Iterator, Mapping

import numpy as np

from qshard.arithmetic.plan import Phase, Plan
from qshard.arrays import Floats
from qshard.placement.costs import Rates, WorkCounts
from qshard.placement.moves import (
    Action,
    LentRound,
    PassRange,
    Remap,
    Scope,
    SpinSwap,
    Upkeep,
)
from qshard.placement.passes.lent import stage_work
from qshard.placement.passes.row import Holdings, single_passes, sites_of
from qshard.placement.passes.table import row_of
from qshard.placement.rates import NANOSECONDS
from qshard.placement.walk import PlacedPhase, runs_in_a_step
from qshard.state.layout import Parities, conditions_at
from qshard.state.ownership import Ownership

MOVES_TO_KEEP = 4.0
"""For a double of psi: to keep it, to reduce it and to restore it."""
_PLAIN_TRIPS = {1: 4, 2: 5}
"""To clear, digest and check one or two vectors."""
_SEARCH_TRIPS = 5
"""For each vector of a search for eigenstates."""


class Workload:
    """The work that the actions of a plan give each rank, as counts of each kind."""

    def __init__(self, plan: Plan, ownership: Ownership, rates: Rates = NANOSECONDS) -> None:
        self.plan, self._rates = plan, rates
        self._doubles = np.array(list(map(ownership.doubles_of, range(ownership.ranks))), float)
        self.holdings, self._sector = Holdings(ownership), ownership.sector
        home = np.full(ownership.ranks, float(ownership.home << ownership.shard_bits))
        self._doubles_in = {"all": self._doubles, "home": home, "overflow": self._doubles - home}
        self._slowness = ownership.slowness

    def nanoseconds_of(self, phases: Mapping[str, PlacedPhase]) -> float:
        """Price these phases, on one core for each rank."""
        return math.fsum(
            self._longest(self.of_action(action, self.plan.phases[name]))
            for name, placed in phases.items()
            for action in placed.counted_actions
        )

    def step_nanoseconds(self, phases: Mapping[str, PlacedPhase]) -> float:
        """Price a step, on one core for each rank. All wait for the busiest after each action."""
        return math.fsum(self._longest(work) for _, work in self.of_step(phases))

    def of_step(self, phases: Mapping[str, PlacedPhase]) -> Iterator[tuple[str, WorkCounts]]:
        """Count each action's work, with the part of a step to which ranks charge its time."""
        vectors = self.plan.vectors
        trips = _SEARCH_TRIPS * vectors if self.plan.space else _PLAIN_TRIPS[vectors]
        yield "other", [("plain trips", trips * self._doubles)]
        if self.plan.product:
            yield "forward", [("sector product trips", self._doubles)]
        if self.plan.product and "backward" in self.plan.phases:
            yield "backward", [("sector product trips", 2 * self._doubles)]
        for name in self.plan.chains[0]:
            part = "hamiltonian" if name in ("basis", "singles") else name
            runs = runs_in_a_step(self.plan, phases, name)
            for action in phases[name].counted_actions:
                once = self.of_action(action, self.plan.phases[name])
                work = [(kind, runs * counts) for kind, counts in once]
                yield "exchange" if isinstance(action, Remap) else part, work

    def nanoseconds(self, action: Action, phase: Phase) -> float:
        """Price an action for one double of the fullest rank's vector, on one core."""
        longest = self._longest(self.of_action(action, phase))
        return longest / float(self._doubles.max())

    def of_action(self, action: Action, phase: Phase) -> WorkCounts:
        if isinstance(action, LentRound):
            return list(stage_work(action, phase, self.holdings))
        if isinstance(action, Upkeep):
            reached = conditions_at(action.reached, action.layout)
            return [("moves", MOVES_TO_KEEP / 3 * self.doubles_in("all", reached))]
        if isinstance(action, SpinSwap):
            doubles = action.vectors * self._doubles
            return [("sector shuffles", doubles), ("sector remaps", doubles)]
        if not isinstance(action, PassRange):
            sector_kind = "sector remaps" if isinstance(action, Remap) else "sector shuffles"
            doubles = action.vectors * self._doubles_in[action.scope]
            return [(sector_kind if self._sector else "moves", doubles)]
        sites = sites_of(action, phase, self.holdings)
        work = [counts for each, site in sites for counts in row_of(each).work(each, site)]
        work += *self._of_roundings(action, phase), *self._of_journals(action, phase)
        if action.scope == "all":
            return work
        shares = self._doubles_in[action.scope] / self._doubles
        return [(kind, shares * counts) for kind, counts in work]

    def _of_roundings(self, run: PassRange, phase: Phase) -> WorkCounts:
        for own in phase.roundings or ():
            if run.start <= own.index < run.stop:
                share = min(own.doubles / self.plan.shape.stored_doubles, 1.0)
                yield "moves", len(own.vectors) * share * self._doubles

    def _of_journals(self, run: PassRange, phase: Phase) -> WorkCounts:
        for one in single_passes(run, phase) if run.journals else ():
            for half in phase.passes[one.start].halves * (one.start in dict(run.journals)):
                doubles = self.holdings.reached(conditions_at(half, one.layout))
                yield "moves", MOVES_TO_KEEP / 2 * doubles

    def doubles_in(self, scope: Scope, reached: Parities) -> Floats:
        """Count each rank's doubles of one vector that are in the scope and may not be zero."""
        doubles = self.holdings.reached(reached) if reached else self._doubles
        counts: Floats = doubles * (self._doubles_in[scope] / self._doubles)
        return counts

    def _longest(self, work: WorkCounts) -> float:
        """Return the last rank's nanoseconds, times the cores of the rank that has most."""
        by_rank = sum(self._rates[kind] * counts for kind, counts in work)
        return float(np.max(by_rank * self._slowness))
