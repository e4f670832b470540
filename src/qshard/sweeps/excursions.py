"""Runs a phase's passes in one layout on home groups, and in another on overflow shards."""

from typing import cast

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.workspace import ALL_PASSES, Refillable, Sweep, Workspace


class SweepWithExcursions:
    """Two sweeps of the same passes. `first_overflow` is a physical index."""

    def __init__(self, home: Sweep, overflow: Sweep, first_overflow: int) -> None:
        self._home, self._overflow, self._first_overflow = home, overflow, first_overflow
        self.length = home.length
        self.scratch_doubles = max(home.scratch_doubles, overflow.scratch_doubles)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        """Run the passes on the first range of the workspace only."""
        sweep = self._home if work.first_index < self._first_overflow else self._overflow
        sweep.run(next(work.ranges()), passes, part)

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        home, overflow = (cast(Refillable, own) for own in (self._home, self._overflow))
        return SweepWithExcursions(
            home.refilled(integrals), overflow.refilled(integrals), self._first_overflow
        )
