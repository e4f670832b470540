"""Bind an operator's passes to a layout."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any

from qshard.planning.hamiltonian.passes import ElectronPass, HamiltonianPass, PauliPass
from qshard.planning.layout import Layout, Shape
from qshard.sweeps.hamiltonian.electrons import ElectronSweep
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from qshard.sweeps.workspace import Sweep, Workspace

_SWEEPS: dict[type, Any] = {PauliPass: PauliSweep, ElectronPass: ElectronSweep}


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
