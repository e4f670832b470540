"""What a problem says of a loss that is more than the energy. Requests bring the weights."""

from msgspec import Struct, field

from qshard.model.circuit import Circuit

PLANNED_FIDELITIES = 100.0
"""The sum of their weights that a loss is first planned for. Its other weights are taken as 1."""


class StoredSpan(Struct, frozen=True):
    """The basis states in which a stored vector can have amplitudes."""

    real: bool = field(name="real")
    reference: int = field(name="reference")
    conserved: tuple[int, ...] = field(name="conserved")
    """In each of these masks they have as many ones as the reference."""
    flips: tuple[int, ...] = field(name="flips")
    """They differ from it by sums of these."""


class Origin(Struct, frozen=True):
    """A stored vector on which a circuit acts, in place of the state of all zeros."""

    span: StoredSpan = field(name="span")
    phase: float = field(name="phase")
    digest: int = field(name="digest")


class LossForm(Struct, frozen=True, eq=False):
    """All of a loss that its plan depends on. The default is the energy, in such a plan."""

    targets: int = field(name="targets", default=0)
    """How many states it has fidelities with, and last an `Origin`. Each takes a vector."""
    circuits: tuple[Circuit, ...] = field(name="circuits", default=())
    """Those that make targets, apart from the problem's own."""
    spans: tuple[StoredSpan, ...] = field(name="spans", default=())
    """Of the targets that runs have stored."""
    has_variance: bool = field(name="has_variance", default=False)
    products: int = field(name="products", default=0)
    """The most products with the metric that a step takes."""
