"""Where a rank stands inside a request. With its vectors, that is all that a successor needs."""

from typing import Any

from msgspec import Struct
from numpy.typing import NDArray

from qshard.arrays import Floats
from qshard.exchange.exchanger import JointChoices
from qshard.exchange.replay import RecordedEffect
from qshard.model.relaxation import OrbitalStart
from qshard.optimizers.state import OptimizerState
from qshard.rank.loss_terms import HeldTarget
from qshard.rank.progress import Usage
from qshard.rank.state import Digest
from qshard.state.layout import Layout


class CarriedOver(Struct, frozen=True):
    """What a request finds left by the earlier ones, apart from the vectors and their sums."""

    optimizer: OptimizerState | None
    point: Floats
    prepared: Digest
    operands: list[Digest]
    layout: Layout
    angles: Floats
    phase: Floats
    has_lam: bool
    orbitals: OrbitalStart | None = None
    targets: tuple[HeldTarget, ...] = ()


class RankCheckpoint(Struct, frozen=True):
    """A rank at a pause point."""

    carried: CarriedOver
    effects: list[RecordedEffect]
    sums: list[NDArray[Any]]
    """All arrays of the workspace but the vectors."""
    vectors: int
    """How many of them hold anything that is needed."""
    choices: JointChoices
    seconds: dict[str, float]
    sent: tuple[int, int]
    """The request's `bytes_sent` and `wire_bytes` so far."""
    phase_ages: list[tuple[str, Usage]]
    """What has been spent since each phase began, for the estimate of the time left."""
    checksum: int = 0
