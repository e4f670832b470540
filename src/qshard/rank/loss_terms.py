"""A loss as a request brings it, and as a run stores it: its weights, and where its states are."""

from collections.abc import Iterable

from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.model.loss import PLANNED_FIDELITIES
from qshard.storage.state import StoredState


class StoredVector(Struct, frozen=True):
    """An eigenstate that a run has saved, with that run's name and identity."""

    run: str = field(name="run")
    identity: str = field(name="identity")
    state: StoredState = field(name="state")


class TargetState(Struct, frozen=True, eq=False):
    """A state that ranks make with one of the plan's circuits, or load."""

    params: Floats = field(name="params")
    circuit: int | None = field(name="circuit", default=None)
    """Its number among the loss's circuits. None is the problem's own."""
    stored: StoredVector | None = field(name="stored", default=None)

    @property
    def key(self) -> tuple[bytes, int | None, int | None]:
        """Tell the state from others, whatever files hold it now."""
        return (
            self.params.tobytes(),
            self.circuit,
            self.stored.state.digest if self.stored else None,
        )

    @property
    def ray(self) -> tuple[object, ...]:
        """Like `key`, but with the stored state's shape. Fidelities and spectra need no more."""
        return self.key, self.stored and self.stored.state.content

    @property
    def vector(self) -> tuple[object, ...]:
        """Like `ray`, but with the stored state's phase."""
        return self.ray, self.stored and self.stored.state.phase


class LossTerms(Struct, frozen=True):
    """The weights of the energy, of the variance and of the fidelity with each target."""

    energy: float = field(name="energy", default=1.0)
    variance: float = field(name="variance", default=0.0)
    fidelities: tuple[float, ...] = field(name="fidelities", default=())
    targets: tuple[TargetState, ...] = field(name="targets", default=())

    @property
    def overweight(self) -> float:
        """The largest ratio of its weights to those that a loss is first planned for."""
        fidelities = sum(map(abs, self.fidelities)) / PLANNED_FIDELITIES
        return max(abs(self.energy), abs(self.variance), fidelities)

    @property
    def origin(self) -> StoredVector | None:
        """The vector on which the circuit acts, which is a last target without a weight."""
        return self.targets[-1].stored if len(self.targets) > len(self.fidelities) else None

    @property
    def key(self) -> tuple[object, ...]:
        return self.energy, self.variance, self.fidelities, *(each.ray for each in self.targets)


class HeldTarget(Struct, frozen=True):
    """A target that rests in one of the ranks' vectors from one request to the next."""

    key: int
    digest: int


def points_in(targets: Iterable[TargetState]) -> list[Floats]:
    """List the parameters at which the problem's own circuit makes targets."""
    return [each.params for each in targets if each.circuit is None and not each.stored]
