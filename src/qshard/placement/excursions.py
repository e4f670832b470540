"""Lets the overflow shards of a full vector go their own way between two remaps.

A home group holds all values of the inner bits, so it can run the passes as one large shard. Only
overflow shards must trade inner bits for local ones. They do so on an *excursion*, which begins and
ends in the home groups' layout, and whose remaps travel while the home groups compute. Here the
home groups lead, which hides most. In `detours.py` the overflow shards do, which sends least.
See journal/excursions.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

from msgspec.structs import replace

from qshard.arithmetic.plan import Phase
from qshard.placement.global_sets import Top, keep_longest
from qshard.placement.moves import Action, PassRange, Remap, Shuffle, moves_between, remaps_to
from qshard.placement.passes.row import single_passes
from qshard.placement.walk import PlacedPhase
from qshard.state.layout import Layout, Shape, Side, bring_lowest, conditions_at, mask_of
from qshard.state.ownership import Ownership


def allows_excursions(phase: Phase) -> bool:
    """Tell whether each pass works on every shard by itself."""
    return phase.kind != "density" and not any(stored.partner for stored in phase.passes)


def with_excursions(
    phase: Phase, placed: PlacedPhase, shape: Shape, ownership: Ownership
) -> PlacedPhase:
    """Add excursions to a phase that was placed for shards as large as the home groups."""
    actions = [
        replace(action, scope="home") if isinstance(action, Shuffle) else action
        for action in placed.actions
    ]
    excursions = {}
    for is_remap, group in groupby(range(len(actions)), lambda at: isinstance(actions[at], Remap)):
        indices = [] if is_remap else list(group)
        # A state may be saved or loaded between any two actions of a phase with stops.
        for stretch in [[at] for at in indices] if phase.stops else filter(None, [indices]):
            own = [actions[at] for at in stretch]
            excursions[stretch[0]] = _Excursion(phase, own, shape, ownership).cheapest()
    return replace(placed, actions=tuple(actions), excursions=excursions)


class _Excursion:
    """The overflow shards' ways through a `stretch` of the home groups' passes and shuffles."""

    def __init__(
        self, phase: Phase, stretch: Sequence[Action], shape: Shape, ownership: Ownership
    ) -> None:
        self._phase, self._shape = phase, shape
        self._inner = slice(ownership.shard_bits, ownership.of_home_groups.shard_bits)
        self._indices: list[int] = []
        layouts: list[Layout] = []
        for action in stretch:
            if isinstance(action, Shuffle):
                layouts += action.before, action.after
                self._last_vectors = action.vectors
            elif isinstance(action, PassRange):
                for one in single_passes(action, phase):
                    layouts += one.layout, phase.passes[one.start].layout_after(one.layout)
                    self._indices.append(one.start)
                self._last_vectors = phase.vectors_before(action.stop)
        coming = phase.passes[self._indices[-1] + 1 :][:1] if self._indices else ()
        self._last_reached = coming[0].reached if coming else ()
        self._start, self._end = layouts[0], layouts[-1]

    def cheapest(self) -> tuple[Action, ...]:
        """Compare last inner axes that are the end's own with ones that are one remap from it."""
        needs = [self._phase.passes[index].needed_axes(self._shape) for index in self._indices]
        goal, inner = self._end[self._inner], self._inner
        local = Side(mask_of(self._start[: inner.stop]), len(goal))
        suited = len(needs)
        while suited and not needs[suited - 1] & mask_of(goal):
            suited -= 1
        options = []
        for count, avoided in {
            (n, axes) for n in (suited, len(needs)) for axes in (0, mask_of(goal))
        }:
            if tops := keep_longest([*needs[:count], avoided], [local], self._start[inner]):
                options.append(tops[:count] + [goal] * (len(needs) - count))
        return min((tuple(self._actions(tops)) for tops in sorted(options)), key=_sent_vectors)

    def _actions(self, tops: Sequence[Top]) -> Iterator[Action]:
        layout, outer = self._start, self._start[self._inner.stop :]
        for index, top in zip(self._indices, tops, strict=True):
            stored, vectors = self._phase.passes[index], self._phase.vectors_before(index)
            for remap in list(remaps_to(layout, top + outer)):
                yield Remap(remap.swaps, vectors, conditions_at(stored.reached, layout), "overflow")
                layout = remap.layout_after(layout)
            if (shuffled := bring_lowest(layout, stored.lowest)) != layout:
                yield Shuffle(layout, shuffled, vectors, scope="overflow")
            yield PassRange(index, index + 1, shuffled)
            layout = stored.layout_after(shuffled)
        for move in moves_between(layout, self._end, self._inner.start):
            if isinstance(move, Remap):
                reached = conditions_at(self._last_reached, layout)
                layout, move = move.layout_after(layout), replace(move, reached=reached)
            yield replace(move, vectors=self._last_vectors, scope="overflow")


def _sent_vectors(actions: Iterable[Action]) -> float:
    remaps = (action for action in actions if isinstance(action, Remap))
    return sum(remap.vectors * (1 - 1 / (1 << len(remap.swaps))) for remap in remaps)
