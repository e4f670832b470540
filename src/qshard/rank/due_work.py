"""What a rank has spent on its passes, beside what its own part of them was forecast to take."""

from collections.abc import Mapping
from functools import cache, cached_property

import numpy as np

from qshard.placement.moves import Action
from qshard.placement.rates import NANOSECONDS
from qshard.placement.timing import Workload
from qshard.rank.program import Program

_FAIR_PART = 0.1
"""Of the busiest rank's work. With less, a rank's time is mostly fixed costs."""


class DueWork:
    """Ranks can be compared by these figures, however unevenly a step loads them."""

    def __init__(self, program: Program, rank: int) -> None:
        self._program, self._rank = program, rank
        self._slowness = program.placement.ownership.slowness
        self._due_s = cache(self._forecast_s)

    def spent_and_due_s(
        self, passes: Mapping[tuple[str, Action], tuple[float, float]]
    ) -> tuple[float, float]:
        """`passes` is a copy of `Timeline.passes`."""
        spent_s = due_s = 0.0
        for key, (times, seconds) in passes.items():
            if once_s := self._due_s(*key):
                spent_s, due_s = spent_s + seconds, due_s + times * once_s
        return spent_s, due_s

    @cached_property
    def _workload(self) -> Workload:
        return Workload(self._program.plan, self._program.placement.ownership)

    def _forecast_s(self, phase: str, run: Action) -> float:
        """0 unless this rank and most others have a fair part, so that forecast errors cancel.

        A rank with fewer cores may take longer, as far as it was given less to do.
        """
        work = self._workload.of_action(run, self._program.plan.phases[phase])
        nothing = np.zeros(len(self._slowness))
        by_rank = sum((NANOSECONDS[kind] * counts for kind, counts in work), nothing)
        by_rank = np.minimum(by_rank * self._slowness, by_rank.max())
        own, middle = float(by_rank[self._rank]), np.sort(by_rank)[(len(by_rank) - 1) // 2]
        return 1e-9 * own if min(own, middle) >= _FAIR_PART * by_rank.max() else 0.0
