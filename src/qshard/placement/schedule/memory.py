"""The kinds of memory that tasks use, and which of them overlap."""

from typing import ClassVar, Literal

from msgspec import Struct

from qshard.placement.moves import RoundStage, Scope
from qshard.state.layout import Layout


class TaskMemory(Struct, frozen=True):
    """Anything that two tasks must not use at once if one of them writes it."""

    is_sliced: ClassVar[bool] = False
    """Whether a slice of a task uses only that slice of it."""

    @property
    def lies_in(self) -> tuple["Shards", ...]:
        """Return the shards whose memory it takes. Different things in them do not overlap."""
        return ()


class Shards(TaskMemory, frozen=True):
    """A rank's home group or its overflow shards, of one vector."""

    vector: Literal["psi", "lam"]
    scope: Literal["home", "overflow"]
    is_sliced: ClassVar[bool] = True


class RoundBuffers(TaskMemory, frozen=True):
    """What a round is lent into, or computes its results in. Rounds use the numbers in turn."""

    number: int
    holds: Literal["amplitudes", "results", "both"] = "both"
    displaces_psi: bool = False

    @property
    def lies_in(self) -> tuple[Shards, ...]:
        return psi() if self.displaces_psi else ()


class ClassSums(TaskMemory, frozen=True):
    """Where the results of a displaced psi are added up."""

    @property
    def lies_in(self) -> tuple[Shards, ...]:
        return psi()


class LinkAccess(TaskMemory, frozen=True):
    """The right to start exchanges. Ranks number them as they start, so only one thread may.

    Those of the main thread read this. Direct passes write it, since they have another thread.
    """


class WholePsi(TaskMemory, frozen=True):
    """Makes psi whole again before it is next reduced, so that ranks can pause in between."""


class StageOrder(TaskMemory, frozen=True):
    """Makes a stage take the rounds in order."""

    stage: RoundStage


class Footprint(Struct, frozen=True):
    """All memory that a task touches, and what it needs of the layout and does to it."""

    writes: tuple[TaskMemory, ...] = ()
    """It may read them too. The work that is cut for an exchange is that on its first."""
    reads: tuple[TaskMemory, ...] = ()
    meets: tuple[Shards, ...] = ()
    """The shards whose amplitudes it uses. Any others that it writes held nothing before."""
    layout: Layout | None = None
    """The one that its tables are bound to, if it needs any."""
    layout_after: Layout | None = None
    """In which it leaves the shards that it writes. Zeros have none."""
    swaps: tuple[tuple[int, int], ...] = ()
    """The pairs of bits that a remap swaps, in any layout. If one of a pair cuts it, both do."""


def psi(scope: Scope = "all") -> tuple[Shards, ...]:
    return _SHARDS["psi", scope]


def lam(scope: Scope = "all") -> tuple[Shards, ...]:
    return _SHARDS["lam", scope]


def vectors(count: int, scope: Scope = "all") -> tuple[Shards, ...]:
    """Return the shards of psi, and with a `count` of 2 those of lam too."""
    return psi(scope) + lam(scope) if count > 1 else psi(scope)


def overlap(one: TaskMemory, other: TaskMemory) -> bool:
    return one == other or one in other.lies_in or other in one.lies_in


_SHARDS = {
    (vector, scope): tuple(
        Shards(vector, own) for own in ("home", "overflow") if scope in ("all", own)
    )
    for vector in ("psi", "lam")
    for scope in ("all", "home", "overflow")
}
