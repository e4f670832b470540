"""The actions of a placement: runs of passes, and the moves of data between them."""

from collections.abc import Iterator
from typing import ClassVar, Literal, NamedTuple, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.plan import Phase, Plan
from qshard.placement.costs import UNROUNDED_SHARE
from qshard.state.layout import Layout, Parities

Scope: TypeAlias = Literal["all", "home", "overflow"]
"""The shards that an action is made in. Only phases with excursions tell the last two apart."""
Role: TypeAlias = Literal["own", "redone", "replayed", "journalled", "lam"]
"""How passes run in an adjoint sweep with marks. The forward sweep's are *redone* on psi, or
*replayed* with no exchange. Its own may leave psi alone: direct ones with journals, and others."""


class Remap(Struct, frozen=True, tag=True):
    """Exchange local with global bits, all at once, in so many `vectors` of psi and lam."""

    swaps: tuple[tuple[int, int], ...]
    """(local bit, global bit). With excursions, the first may be any bit of a home group."""
    vectors: int
    reached: Parities = ()
    """On the bits before the remap. The vectors are zero elsewhere."""
    scope: Scope = "all"
    first: int = 0
    """The vectors begin with this one: 0 is psi, and 1 is lam."""
    share: float = UNROUNDED_SHARE
    """What TCP is forecast to carry of their bytes."""

    def layout_after(self, layout: Layout) -> Layout:
        axes = list(layout)
        for low, high in self.swaps:
            axes[low], axes[high] = axes[high], axes[low]
        return tuple(axes)


class SpinSwap(Remap, frozen=True, tag=True):
    """Transpose a square sector. Its `swaps` pair every column bit with a row bit."""


class Shuffle(Struct, frozen=True, tag=True):
    """Permute local bits."""

    before: Layout
    after: Layout
    vectors: int
    reached: Parities = ()
    """On the bits before the shuffle. The vectors are zero elsewhere."""
    is_spread_before: bool = False
    is_spread_after: bool = False
    """Labelled rows are spread for a remap of columns. See `SectorFormat`."""
    scope: Scope = "all"
    first: int = 0


class Loan(NamedTuple):
    """A rank's buffers for a pass that lends psi. Each round that is under way takes one pair."""

    doubles: int
    """Of each buffer."""
    pairs: int
    displaces_psi: bool = False
    """If so they lie in psi's memory. lam takes psi's values, and gives them up for the results
    class by class. The forward sweep must then run again."""

    @property
    def bytes(self) -> int:
        """What they take beside the vectors."""
        return 0 if self.displaces_psi else 16 * self.doubles * self.pairs


class PassRange(Struct, frozen=True, tag=True):
    """The phase's passes from `start` up to `stop`, beginning in `layout`."""

    start: int
    stop: int
    layout: Layout
    scope: Scope = "all"
    loan: Loan | None = None
    """For a pass that lends psi."""
    role: Role = "own"

    @property
    def is_forward(self) -> bool:
        """Whether its passes are the forward sweep's, though it stands in the adjoint."""
        return self.role in ("redone", "replayed")


class KeptItems(Struct, frozen=True):
    """What a rank keeps of the forward sweep at one time, by positions in that sweep."""

    copies: tuple[int, ...] = ()
    journals: tuple[int, ...] = ()
    doubles: int = 0
    """About so many on the fullest rank."""


class Upkeep(Struct, frozen=True, tag=True):
    """What a rank does to psi by itself, for the marks of an adjoint sweep."""

    scope: ClassVar[Scope] = "all"


class Lay(Upkeep, frozen=True):
    """Begin to keep these items in place of any others. A journey also `restarts` psi."""

    items: KeptItems
    restarts: bool = False


class Keep(Upkeep, frozen=True):
    """Copy psi, which is zero outside `reached`."""

    position: int
    layout: Layout
    reached: Parities = ()


class Recall(Upkeep, frozen=True):
    """Make psi what it was at this position. In `expansions`, that has a copy."""

    position: int
    layout: Layout
    reached: Parities = ()


class Project(Upkeep, frozen=True):
    """Add psi's projections to the position's sums: forwards, and negated where it is discarded."""

    position: int
    layout: Layout
    sign: int


class Regain(Upkeep, frozen=True):
    """If a rank has moved since the items were kept, make a journey that keeps them again."""

    items: KeptItems


class CheckRedone(Upkeep, frozen=True):
    """Compare the checksum of a psi that was computed again, and will not be undone."""


class RowShuffle(Upkeep, frozen=True):
    """Permute the local rows of a sector's psi."""

    before: Layout
    after: Layout


RoundStage: TypeAlias = Literal["open", "lend", "send", "compute", "return", "take back"]
"""The first is done once for a pass that lends psi, and belongs to no round."""


def stages_of(travels: bool) -> tuple[RoundStage, ...]:
    """List the stages of a round, which sends nothing unless it `travels`."""
    if travels:
        return "lend", "send", "compute", "return", "take back"
    return "lend", "compute", "take back"


class LentRound(Struct, frozen=True, tag=True):
    """One stage of one round of the pass `run`, which lends psi. Only schedules have these."""

    run: PassRange
    number: int
    stage: RoundStage
    scope: Scope = "all"


AnyUpkeep: TypeAlias = Lay | Keep | Recall | Project | Regain | CheckRedone | RowShuffle
Action: TypeAlias = Remap | SpinSwap | Shuffle | PassRange | LentRound | AnyUpkeep


def phase_of(action: Action, plan: Plan, phase: Phase) -> Phase:
    """Return the phase as an action of it sees it: whose passes it runs, on how many vectors."""
    if not isinstance(action, PassRange) or action.role == "own":
        return phase
    return plan.phases["forward"] if action.is_forward else replace(phase, vectors=1)


def moves_between(layout: Layout, target: Layout, shard_bits: int) -> Iterator[Remap | Shuffle]:
    """Take psi from any layout to any other."""
    for remap in list(remaps_to(layout, target[shard_bits:])):
        layout = remap.layout_after(layout)
        yield remap
    if layout != target:
        yield Shuffle(layout, target, 1)


def remaps_to(layout: Layout, top: tuple[int, ...]) -> Iterator[Remap]:
    """Bring these axes of psi to the global bits, in this order."""
    shard_bits = len(layout) - len(top)
    wanted = dict(enumerate(top, shard_bits))
    while wrong := [bit for bit, axis in wanted.items() if layout[bit] != axis]:
        sources = [(layout.index(wanted[bit]), bit) for bit in wrong]
        swaps = [(source, bit) for source, bit in sources if source < shard_bits]
        # Axes that only change places among the global bits must pass through local ones.
        remap = Remap(tuple(swaps or zip(reversed(range(shard_bits)), wrong, strict=False)), 1)
        layout = remap.layout_after(layout)
        yield remap
