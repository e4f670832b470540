"""The actions of a placement: runs of passes, and the moves of data between them."""

from collections.abc import Iterator
from typing import ClassVar, Literal, NamedTuple, TypeAlias

from msgspec import Struct

from qshard.placement.costs import UNROUNDED_SHARE
from qshard.state.layout import Layout, Parities

Scope: TypeAlias = Literal["all", "home", "overflow"]
"""The shards that an action is made in. Only phases with excursions tell the last two apart."""


class Remap(Struct, frozen=True, tag=True):
    """Exchange local with global bits, all at once, in so many `vectors` of psi and lam."""

    swaps: tuple[tuple[int, int], ...]
    """(local bit, global bit). With excursions, the first may be any bit of a home group."""
    vectors: int
    reached: Parities = ()
    """On the bits before the remap. The vectors are zero elsewhere."""
    scope: Scope = "all"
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


class KeptName(NamedTuple):
    """A copy or a journal, by the pass before which or in which psi is restored from it."""

    phase: str
    before: int
    is_journal: bool = False


class PassRange(Struct, frozen=True, tag=True):
    """The phase's passes from `start` up to `stop`, beginning in `layout`."""

    start: int
    stop: int
    layout: Layout
    scope: Scope = "all"
    loan: Loan | None = None
    """For a pass that lends psi."""
    journals: tuple[tuple[int, KeptName], ...] = ()
    """The phase's direct passes that write or read one, each with its name."""


class Upkeep(Struct, frozen=True, tag=True):
    """A trip through psi for one of the copies that a rank keeps."""

    name: KeptName
    layout: Layout
    reached: Parities
    """On the axes. psi is zero elsewhere."""
    order: Layout
    """The layout in which the copy is made."""
    scope: ClassVar[Scope] = "all"


class Keep(Upkeep, frozen=True):
    """Make the copy."""


class Reduce(Upkeep, frozen=True):
    """Leave only the low bits of psi, for the moves that follow."""


class Restore(Upkeep, frozen=True):
    """Give psi its high bits again, from the copy."""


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


Action: TypeAlias = Remap | SpinSwap | Shuffle | PassRange | LentRound | Keep | Reduce | Restore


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
