"""What a problem says beyond its circuit if its states are eigenvectors, which no circuit makes."""

from msgspec import Struct, field

from qshard.arrays import Floats, Ints
from qshard.model.circuit import Circuit, Gate
from qshard.model.pauli import PauliSum

LANCZOS_VECTORS, CONJUGATE_VECTORS = 2, 4
"""For one state, by Lanczos's method and by conjugate gradients. More give Davidson's method."""


class Space(Struct, frozen=True, kw_only=True):
    """The storage of the vectors, in place of the one that the circuit's gates would give."""

    real: bool = field(name="real")
    vectors: int = field(name="vectors")
    reference: int = field(name="reference")
    flips: tuple[int, ...] = field(name="flips")
    """Each basis state that has an amplitude differs from `reference` by a sum of these."""
    row_axes: int = field(name="row_axes", default=0)
    counts: tuple[tuple[int, int], ...] = field(name="counts", default=())
    labels: tuple[int, ...] = field(name="labels", default=())
    irrep: int = field(name="irrep", default=0)
    """Those of a sector. Without `counts` the full vector is stored."""

    def suits(self, storage: str) -> bool:
        """Tell whether it is what this value of `--storage` asks for."""
        asked = {"full": not self.counts, "sector": self.counts, "irrep": self.labels, "half": ()}
        return bool(asked.get(storage, True))


class SparseGuess(Struct, frozen=True, eq=False):
    """An approximate eigenstate in a few basis states. A search's guesses are orthonormal."""

    states: Ints = field(name="states")
    amplitudes: Floats = field(name="amplitudes")
    energy: float = field(name="energy")
    estimate: float = field(name="estimate")
    """Of the true state's energy."""
    doubt: float = field(name="doubt")
    """How far below `energy` that may lie. It is 0 if the guess is exact."""
    gap: float = field(name="gap")
    """From the estimate to the nearest other one of the same symmetry."""


class EigenSearch(Struct, frozen=True, eq=False, kw_only=True):
    """Which eigenstates are wanted, and what the solver knows of them beforehand."""

    count: int = field(name="count")
    conserved: tuple[int, ...] = field(name="conserved")
    """The masks in which a wanted state has as many ones as the space's reference."""
    tolerances: tuple[float, float] = field(name="tolerances")
    """The residual at which a state is done: the first if its gap is tiny, the second if wide."""
    unit: float = field(name="unit")
    """A typical size of the couplings: a hartree for a molecule."""
    diagonal: PauliSum = field(name="diagonal")
    """The terms of the preconditioner, which have only Z."""
    guesses: tuple[SparseGuess, ...] = field(name="guesses", default=())
    """Where they run out, the starts are random."""
    is_warm: bool = field(name="is_warm", default=False)
    """Whether the circuit's state is the first start."""
    penalty: PauliSum | None = field(name="penalty", default=None)
    """It commutes with the Hamiltonian, is 0 on the wanted states, and at least 1 on others."""
    penalty_weight: float = field(name="penalty_weight", default=0.0)
    """At first. It is raised if an unwanted state is found."""
    spin_squared: PauliSum | None = field(name="spin_squared", default=None)


def basis_state_circuit(qubits: int, state: int) -> Circuit:
    """Make the circuit that stands in such a problem where there is none."""
    return Circuit(qubits, [], [Gate("x", (k,)) for k in range(qubits) if state >> k & 1])
