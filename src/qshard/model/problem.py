"""What ranks are started for: one circuit, and what to measure on its state."""

from typing import Literal

from msgspec import Struct

from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum


class Problem(Struct, frozen=True, eq=False, omit_defaults=True):
    circuit: Circuit
    hamiltonian: PauliSum | None = None
    observables: tuple[PauliSum, ...] = ()
    """Measured without gradients, on one vector."""
    density_matrices: Literal["interleaved", "blocked"] | None = None
    """The spin order, if the one- and two-particle density matrices are wanted."""
    notes: dict[str, str] = {}
    """Kept with a run for the front ends. The engine ignores them."""
