"""Bind an operator's passes to a layout."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Any, cast

from qshard.arithmetic.operator_passes import (
    ClearPass,
    ElectronPass,
    FramePass,
    HamiltonianPass,
    PauliPass,
)
from qshard.kernels.state.sums import clear
from qshard.state.layout import Layout, Shape
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.chain import Chain
from qshard.sweeps.hamiltonian.electrons import ElectronSweep
from qshard.sweeps.hamiltonian.frames import FrameSweep
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace


class ClearSweep:
    """The sweep of a `ClearPass`."""

    scratch_doubles = 0
    length = 1

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        """Until now lam was not in use, so the first slice can clear it for all."""
        if work.lam is not None and part.value == 0:
            work.team.run(clear, work.lam, threads=1 + (len(work.lam) >> 19))


_SWEEPS: dict[type, Any] = {
    ClearPass: lambda *_: ClearSweep(),
    PauliPass: PauliSweep,
    ElectronPass: ElectronSweep,
}


def bind_hamiltonian(
    passes: Sequence[HamiltonianPass], layout: Layout, shape: Shape, shard_bits: int
) -> Sweep:
    """The sweep adds to `energy_sum` and, if there is a lam, to it and `lam_sum`."""
    sweeps: list[Sweep] = []
    for kind, run in groupby(passes, type):
        if kind is not FramePass:
            sweeps.append(_SWEEPS[kind](list(run), layout, shard_bits))
            continue
        for each in cast(Iterator[FramePass], run):
            sweeps.append(FrameSweep(each, layout, shard_bits))
            layout = each.layout_after(layout)
    return Chain(sweeps)
