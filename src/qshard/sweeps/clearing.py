"""Zeroes lam, on either storage."""

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.operator_passes import ClearPass
from qshard.kernels.state.sums import clear
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace


class ClearSweep:
    """The sweep of a `ClearPass`. Among gates it only asks for a layout, and does nothing."""

    scratch_doubles = 0
    length = 1

    def __init__(self, each: ClearPass, binding: Binding) -> None:
        self._clears = binding.is_operator

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE
        if work.lam is not None and self._clears:
            work.team.run(clear, work.lam, threads=1 + (len(work.lam) >> 19))

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        return self
