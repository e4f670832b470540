"""What ranks are started for: one circuit, and what to measure on its state."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.model.adaptation import Adaptation, Layers
from qshard.model.circuit import Circuit
from qshard.model.evolution import EvolutionForm
from qshard.model.loss import LossForm, Origin
from qshard.model.pauli import PauliSum
from qshard.model.relaxation import OrbitalSpace, Relaxation, RelaxedOrbitals
from qshard.model.response import ResponsePart
from qshard.model.search import EigenSearch, Space
from qshard.model.starts import Starts

_LARGEST_WEIGHT = 1e10
"""Its square bounds the squared length of H psi, which must fit an exact sum."""


class Problem(Struct, frozen=True, eq=False, omit_defaults=True):
    """A circuit with the operators to measure. The hash of its bytes identifies a stored run."""

    circuit: Circuit = field(name="circuit")
    hamiltonian: PauliSum | None = field(name="hamiltonian", default=None)
    observables: tuple[PauliSum, ...] = field(name="observables", default=())
    """Measured without gradients, on one vector."""
    density_matrices: Literal["interleaved", "blocked"] | None = field(
        name="density_matrices", default=None
    )
    """The spin order, if the one- and two-particle density matrices are wanted."""
    notes: dict[str, str] = field(name="notes", default_factory=dict)
    """Kept with a run for the front ends. The engine ignores them."""
    adaptation: Adaptation | None = field(name="adaptation", default=None)
    """If the circuit is to grow while it is trained."""
    bra: Circuit | None = field(name="bra", default=None)
    """With the same qubits and parameters. Amplitude 0 is then the overlap with its state, and
    nothing else may be asked for."""
    is_transition: bool = field(name="is_transition", default=False)
    """Whether observables or density matrices are measured between two states. If there is a `bra`,
    the last parameter then chooses its state at 1, and the circuit's at 0."""
    starts: Starts = field(name="starts", default=())
    """If the circuit is trained on several states at once, for their mean energy."""
    orbital_space: OrbitalSpace | None = field(name="orbital_space", default=None)
    """If the orbitals are to relax. The Hamiltonian is then that of the orbitals at the start."""
    orbitals: RelaxedOrbitals | None = field(name="orbitals", default=None)
    """In the result of such a run: those that the Hamiltonian is in."""

    @property
    def relaxation(self) -> Relaxation | None:
        return self.orbital_space.relaxation if self.orbital_space else None

    space: Space | None = field(name="space", default=None)
    search: EigenSearch | None = field(name="search", default=None)
    """If the states are eigenvectors: their storage, and which of them are to be found."""
    has_variance: bool = field(name="has_variance", default=False)
    """Whether the Hamiltonian's variance is to be measured, which needs all of H psi."""
    loss: LossForm | None = field(name="loss", default=None)
    """If lam is not simply H psi: for fidelities, the variance, or products with the metric."""
    evolution: EvolutionForm | None = field(name="evolution", default=None)
    response: tuple[ResponsePart, ...] = field(name="response", default=())
    """If spectra of the state are computed: what each of the run's plans is for."""
    origin: Origin | None = field(name="origin", default=None)
    reduced: tuple[int, ...] = field(name="reduced", default=())
    """Masks of qubits whose reduced density matrices are measured, if nothing else is."""

    def grown(self, generators: Iterable[int], layers: Layers | None = None) -> "Problem":
        """Return the problem with these generators of the pool after its circuit."""
        assert self.adaptation
        return replace(self, circuit=self.adaptation.grown(self.circuit, generators, layers))

    @property
    def is_analysed(self) -> bool:
        """Whether more is measured than an energy and its gradient."""
        return bool(self.observables or self.density_matrices or self.has_variance)

    @property
    def repeats_operators(self) -> bool:
        """Whether they meet other vectors than the circuit's state, and add to what lam holds."""
        return bool(self.search or self.loss or self.evolution or self.response)

    @property
    def operators(self) -> list[PauliSum]:
        return [*self.observables, *filter(None, [self.hamiltonian])]

    def __post_init__(self) -> None:
        for operator in self.operators:
            if (weight := abs(operator.coefficients).sum()) > _LARGEST_WEIGHT:
                raise InputError(
                    f"the sizes of the operator's coefficients add up to {weight:.3g}, and the "
                    f"limit is {_LARGEST_WEIGHT:.0e}. Give it in a larger unit"
                )
