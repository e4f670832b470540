"""Bind an operator's passes to a layout."""

from collections.abc import Sequence

from qshard.planning.hamiltonian.passes import HamiltonianPass
from qshard.planning.layout import Layout, Shape
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from qshard.sweeps.workspace import Sweep


def bind_hamiltonian(
    passes: Sequence[HamiltonianPass], layout: Layout, shape: Shape, shard_bits: int
) -> Sweep:
    """The sweep adds to `energy_sum` and, if there is a lam, to it and `lam_sum`."""
    return PauliSweep(passes, layout, shard_bits)
