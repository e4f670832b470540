"""Runs several sweeps as one."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import accumulate
from typing import cast

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.workspace import ALL_PASSES, Refillable, Sweep, Workspace


class Chain:
    """A sweep made of consecutive sweeps, whose passes are numbered from first to last."""

    def __init__(self, sweeps: Iterable[Sweep]) -> None:
        self._sweeps = list(sweeps)
        self._starts = list(accumulate((sweep.length for sweep in self._sweeps), initial=0))
        self.length = self._starts[-1]
        self.scratch_doubles = max((sweep.scratch_doubles for sweep in self._sweeps), default=0)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        start, stop, _ = passes.indices(self.length)
        for index in range(bisect_right(self._starts, start) - 1, bisect_left(self._starts, stop)):
            first = self._starts[index]
            self._sweeps[index].run(work, slice(max(start - first, 0), stop - first), part)

    @property
    def only(self) -> Sweep:
        """Return the one sweep that it consists of."""
        (sweep,) = self._sweeps
        return sweep.only if isinstance(sweep, Chain) else sweep

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        return Chain(cast(Refillable, sweep).refilled(integrals) for sweep in self._sweeps)
