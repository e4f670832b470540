"""Following the layout through a plan's passes, and inserting the moves that they need."""

import copy
from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.plan import Phase, Plan
from qshard.numerics.gf2 import union
from qshard.placement.global_sets import Top, choose_global_sets
from qshard.placement.moves import (
    Action,
    PassRange,
    Remap,
    Shuffle,
    moves_between,
    remaps_to,
)
from qshard.state.layout import (
    Layout,
    Parities,
    Pass,
    Shape,
    bring_lowest,
    conditions_at,
    mask_of,
    members_of,
)
from qshard.state.ownership import Ownership


class PlacedPhase(Struct, frozen=True):
    """The passes of one phase, with the moves between them."""

    actions: tuple[Action, ...]
    layout_after: Layout
    excursions: dict[int, tuple[Action, ...]] = {}
    """If there are any, home groups take the `actions` as whole shards. Overflow shards take only
    the remaps, and for the other actions from each of these indices on they have their own."""
    expansions: dict[int, tuple[Action, ...]] = {}
    """What runs in place of the actions at these indices. See `with_kept_states`."""

    @property
    def counted_actions(self) -> tuple[Action, ...]:
        """List every move, and every pass once, for adding up work or bytes."""
        own = (action for excursion in self.excursions.values() for action in excursion)
        return *self._expanded(), *(action for action in own if not isinstance(action, PassRange))

    @property
    def displaces_psi(self) -> bool:
        """Whether psi is lost in this phase, if lam is in use. See `Loan`."""
        loans = (action.loan for action in self.actions if isinstance(action, PassRange))
        return any(loan.displaces_psi for loan in loans if loan)

    def in_order(self, part: slice = slice(None)) -> Iterator[Action]:
        """Yield `part` of the actions with their excursions, each with the scope that it has."""
        if self.expansions:
            yield from self._expanded(part)
            return
        for index in range(len(self.actions))[part]:
            yield from (replace(own, scope="overflow") for own in self.excursions.get(index, ()))
            action = self.actions[index]
            is_at_home = self.excursions and isinstance(action, PassRange)
            yield replace(action, scope="home") if is_at_home else action

    def _expanded(self, part: slice = slice(None)) -> Iterator[Action]:
        for index in range(len(self.actions))[part]:
            yield from self.expansions.get(index, self.actions[index : index + 1])


def runs_in_a_step(plan: Plan, phases: Mapping[str, PlacedPhase], name: str) -> int:
    """Count how often a step runs a phase. A displaced psi is computed again."""
    is_repeated = name in ("forward", "basis") and any(own.displaces_psi for own in phases.values())
    return plan.runs_of(name) + is_repeated


def local_afterwards(plan: Plan, name: str) -> int:
    """Return the axes that ranks need inside each shard once a phase has ended.

    A pass needs its tile only while it runs, and a home group of shards will do for that. What
    reads a state between phases takes it shard by shard.
    """
    passes = plan.phases[name].passes
    if name in plan.analysis and all(own.only_clears_lam for own in passes):
        return union(own.tile for own in passes)  # It is there only to bring them in.
    is_read = name == "forward" or (plan.rests and name == "basis")
    return plan.shape.imaginary_mask if is_read else 0


class LayoutWalk:
    """Goes once through a chain of phases, from `layout`.

    `targets` lists for each pass the global axes to go through before it, one remap apart.
    """

    def __init__(self, layout: Layout, shard_bits: int, targets: list[list[Top]]) -> None:
        self.layout = layout
        self._shard_bits = shard_bits
        self._targets = targets
        self._passes_done = 0
        self._guide: Layout | None = None
        """The layout in which the forward sweep applied the gates that are undone next."""
        self._is_following = False
        """Whether it takes the guide's global axes, so that ranks get back what they have kept."""

    def through(self, phase: Phase, guides: Sequence[Layout | None] = ()) -> PlacedPhase:
        """Place a phase. It follows any `guides`, one for each pass, from where that is free."""
        actions: list[Action] = []
        stops, first_layout = set(phase.stops), self.layout
        for index, each in enumerate(phase.passes):
            self._guide = guides[index] if guides else None
            actions += self._early_shuffle(phase, index)
            actions += self._moves_before(each, phase.vectors_before(index))
            last = actions[-1] if actions and index not in stops else None
            if isinstance(last, PassRange):
                actions[-1] = replace(last, stop=index + 1)
            else:
                actions.append(PassRange(index, index + 1, self.layout))
            self.layout = each.layout_after(self.layout)
            self._passes_done += 1
        if phase.repeats:
            actions += self._moves_back(first_layout, phase.vectors)
            self.layout = first_layout
        return PlacedPhase(tuple(actions), self.layout)

    def _tops_before(self, each: Pass) -> list[Top]:
        """List the global axes to go through. Begin to follow the guide where that is free."""
        own, now = self._targets[self._passes_done], self.layout[self._shard_bits :]
        wanted = self._guide[self._shard_bits :] if self._guide else now
        if self._guide and own[-1] != now and not each.tile & mask_of(wanted):
            self._is_following |= len(self._way_to(wanted)) <= 1
        if not self._is_following:
            return own
        if each.tile & mask_of(wanted):  # Only with more global bits than were planned.
            wanted = self._outside(each.tile, wanted, own[-1])
        return self._way_to(wanted) or [now]

    def _outside(self, tile: int, top: Top, others: Top) -> Top:
        """Replace the axes of `top` that are in the tile by some of the `others`."""
        found = list(top)
        for bit in (bit for bit, axis in enumerate(top) if tile >> axis & 1):
            free = (axis for axis in others if axis not in found)
            found[bit] = next(axis for axis in free if self._may_swap(axis, top[bit]))
        return tuple(found)

    def _may_swap(self, one: int, other: int) -> bool:
        return True

    def _way_to(self, top: Top) -> list[Top]:
        """List the global axes to go through. A side with no local axis keeps their order."""
        trial, tops = copy.copy(self), list[Top]()
        while (now := trial.layout[self._shard_bits :]) != top:
            if (detour := trial._detour(top)) == now:
                break
            assert detour not in tops, "the remaps go round in a circle"
            tops.append(detour)
            list(trial._remap(detour, 1, ()))
        return tops

    def _detour(self, top: Top) -> Top:
        """Find the next global axes on the way to these. An axis moves by way of a local bit."""
        return next(remaps_to(self.layout, top)).layout_after(self.layout)[self._shard_bits :]

    def _moves_back(self, layout: Layout, vectors: int) -> Iterator[Remap | Shuffle]:
        for move in moves_between(self.layout, layout, self._shard_bits):
            yield replace(move, vectors=vectors)

    def _early_shuffle(self, phase: Phase, index: int) -> Iterator[Shuffle]:
        """Make before a remap the shuffle that would be the first after it, if a pass asks so."""
        coming = next((later for later in phase.passes[index : index + 2] if later.lowest), None)
        if not (coming and coming.is_shuffled_early):
            return
        trial = LayoutWalk(self.layout, self._shard_bits, [])
        tops = self._targets[self._passes_done]
        remaps = [remap for top in tops for remap in trial._remap(top, 1, ())]
        if remaps and not mask_of(tops[-1]) & coming.tile:
            sources = map(trial.layout.index, bring_lowest(trial.layout, coming.lowest))
            early = tuple(self.layout[bit] for bit in sources)
            yield from self._shuffle(early, phase.vectors_before(index))

    def _moves_before(self, each: Pass, vectors: int) -> Iterator[Remap | Shuffle]:
        tops = self._tops_before(each)
        if self._is_shuffled_first(each, tops):
            yield from self._shuffle(bring_lowest(self.layout, each.lowest), vectors)
        for top in tops:
            yield from self._remap(top, vectors, each.reached)
        yield from self._shuffle(bring_lowest(self.layout, each.lowest), vectors)

    def _is_shuffled_first(self, each: Pass, tops: list[Top]) -> bool:
        """A remap of the lowest bits is slow, and a shuffle that is due anyway can clear them."""
        coming = mask_of(axis for top in tops for axis in top)
        away = coming | mask_of(self.layout[self._shard_bits :])
        in_the_way = coming & mask_of(self.layout[: len(each.lowest)])
        return bool(in_the_way) and not away & mask_of(each.lowest)

    def _remap(self, top: Top, vectors: int, reached: Parities) -> Iterator[Remap]:
        swaps = tuple(
            (self.layout.index(axis), bit)
            for bit, axis in enumerate(top, self._shard_bits)
            if self.layout[bit] != axis
        )
        if swaps:
            remap = Remap(swaps, vectors, conditions_at(reached, self.layout))
            self.layout = remap.layout_after(self.layout)
            yield remap

    def _shuffle(self, layout: Layout, vectors: int, reached: Parities = ()) -> Iterator[Shuffle]:
        before, self.layout = self.layout, layout
        if layout != before:
            yield Shuffle(before, layout, vectors, conditions_at(reached, before))


def full_walk(
    shape: Shape,
    ownership: Ownership,
    inner_bits: int,
    passes: Sequence[Pass],
    layout: Layout | None,
) -> LayoutWalk | None:
    """Begin a walk on the full vector, from `layout` or the best one.

    None if the inner bits find no room.
    """
    needs = [member.needed_axes(shape) for member in passes] or [shape.imaginary_mask]
    start = None if layout is None else layout[ownership.shard_bits :]
    stored = [each.global_axes for each in passes]
    bits = ownership.global_bits
    targets = choose_global_sets(needs, shape.axes, bits, inner_bits, start, stored)
    if targets is None:
        return None
    if layout is None:
        top = targets[0][-1]
        lowest = passes[0].lowest if passes else ()
        middle = members_of(((1 << shape.axes) - 1) & ~mask_of(top + lowest))
        layout = lowest + middle + top
    return LayoutWalk(layout, ownership.shard_bits, targets)
