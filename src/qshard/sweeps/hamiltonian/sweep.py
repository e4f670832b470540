"""Bind an operator's passes to a layout."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any

from qshard.kernels.state.sums import clear
from qshard.planning.hamiltonian.passes import ClearPass, ElectronPass, HamiltonianPass, PauliPass
from qshard.planning.layout import Layout, Shape
from qshard.sweeps.hamiltonian.electrons import ElectronSweep
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from qshard.sweeps.workspace import Sweep, Workspace


class _ClearSweep:
    scratch_doubles = 0

    def run(self, work: Workspace) -> None:
        if work.lam is not None:
            work.team.run(clear, work.lam, threads=1 + (len(work.lam) >> 19))


_SWEEPS: dict[type, Any] = {
    ClearPass: lambda *_: _ClearSweep(),
    PauliPass: PauliSweep,
    ElectronPass: ElectronSweep,
}


class _Chain:
    def __init__(self, sweeps: list[Sweep]) -> None:
        self._sweeps = sweeps
        self.scratch_doubles = max(sweep.scratch_doubles for sweep in sweeps)

    def run(self, work: Workspace) -> None:
        for sweep in self._sweeps:
            sweep.run(work)


def bind_hamiltonian(
    passes: Sequence[HamiltonianPass], layout: Layout, shape: Shape, shard_bits: int
) -> Sweep:
    """The sweep adds to `energy_sum` and, if there is a lam, to it and `lam_sum`."""
    runs = groupby(passes, type)
    return _Chain([_SWEEPS[kind](list(run), layout, shard_bits) for kind, run in runs])
