"""What a problem says beyond its state and Hamiltonian if spectra are wanted."""

from msgspec import Struct, field

from qshard.model.pauli import PauliSum
from qshard.model.search import Space


class ResponsePart(Struct, frozen=True, eq=False):
    """One of a run's plans. It applies operators to the state, or H to their images, or both."""

    space: Space = field(name="space")
    """The storage. Its `reference` and `flips` are those of the images."""
    operators: tuple[PauliSum, ...] = field(name="operators")
    has_hamiltonian: bool = field(name="has_hamiltonian")
