"""What ranks are started for: one circuit, and the operator to measure on its state."""

from msgspec import Struct

from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum


class Problem(Struct, frozen=True, eq=False):
    circuit: Circuit
    hamiltonian: PauliSum | None = None
