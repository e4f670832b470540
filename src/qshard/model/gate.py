"""One gate of a circuit, as it is stored."""

from msgspec import Struct

from qshard.arrays import Complexes
from qshard.model.expression import Angle


class Gate(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One gate of the table, with its qubits, angles and modifiers."""

    name: str
    qubits: tuple[int, ...]
    angles: tuple[Angle, ...] = ()
    controls: tuple[tuple[int, int], ...] = ()
    """Extra controls, each a qubit and the value that it must have."""
    inverse: bool = False
    paulis: str = ""
    """For "pauli_rotation": one letter for each qubit."""
    matrix: Complexes | None = None
    """For "unitary": `qubits[k]` is bit k of a row or column number."""

    @property
    def is_constant(self) -> bool:
        """Say whether none of its angles depends on a parameter."""
        return all(isinstance(angle, float) for angle in self.angles)
