"""What ranks are told of a spectrum's recurrences, and tell of them. They keep only vectors."""

from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.rank.loss_terms import TargetState

FIRST_HELD = 2
"""From this vector on, ranks hold the images that a recurrence's vectors are compared with."""


class ChainLink(Struct, frozen=True):
    """A recurrence after so many applications of H. lam is beta times the vector after psi."""

    length: int = field(name="length")
    beta: float = field(name="beta")
    digests: tuple[int, ...] = field(name="digests")
    """Of psi and lam. The start has only the first."""

    @property
    def is_last(self) -> bool:
        """Whether its vectors span a space that H keeps, so that the poles are exact."""
        return self.length > 0 and not self.beta


class Image(Struct, frozen=True):
    """An operator times the state, as its length and the digest of the unit vector."""

    norm: float = field(name="norm")
    digest: int = field(name="digest")

    @property
    def link(self) -> ChainLink:
        return ChainLink(0, 0.0, (self.digest,))


class MakeImage(Struct, frozen=True, eq=False, tag=True):
    """Make psi an image, with the plan's operators of these numbers. A second counts i times."""

    state: TargetState
    operators: tuple[int, ...]


class HoldImage(Struct, frozen=True, tag=True):
    """Copy psi, which has this digest, to a further vector."""

    digest: int
    slot: int


class Extend(Struct, frozen=True, tag=True):
    """Apply H up to `count` times more. The outcome has the state's `energy`."""

    origin: ChainLink
    count: int
    held: dict[int, int]
    """The digests of the held images, by the numbers of their vectors."""
    energy: float


class Prove(Struct, frozen=True, tag=True):
    """Apply the plan's first operator to a fixed random vector, as a machine's test."""


class Extension(Struct, frozen=True, eq=False):
    """The data of the answer to `Extend`."""

    reached: ChainLink
    rows: Floats
    """For each application: alpha, beta, and both parts of the overlap with each held image."""
