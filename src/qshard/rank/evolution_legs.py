"""What ranks are told of an evolution, and tell of it. Ranks keep only vectors in between."""

from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.rank.loss_terms import TargetState


class Reached(Struct, frozen=True):
    """An evolution at one time. The ranks' psi is its state, of length 1."""

    time: float = field(name="time")
    digest: int = field(name="digest")
    start_digest: int = field(name="start_digest")
    start_phase: float = field(name="start_phase")
    log_norm: float = field(name="log_norm")
    """In imaginary time, the logarithm of the length that the state would have."""
    floor: float = field(name="floor", default=0.0)
    horizon: float = field(name="horizon", default=0.0)
    """Up to this imaginary time, `floor` stands for the storage's lowest energy."""


class Leg(Struct, frozen=True, eq=False):
    """The data of a request: to make a start, to go on to a time, or else to make the proof."""

    start: TargetState | None = None
    origin: Reached | None = None
    until: float = 0.0
    observes: bool = False


class Arrival(Struct, frozen=True, eq=False):
    """The data of an answer."""

    reached: Reached
    row: Floats | None = None
    """Both parts of the overlap with the start, `log_norm`, and then each observable."""
