"""How psi gets to each mark of the adjoint sweep, with the memory that there is.

Consecutive marks form a *group*: a copy of psi at the first, and the journals of the direct passes
that follow. Its other marks are *replayed* from those, with no exchange. The forward sweep keeps
the last groups that fit. For any other group psi makes a *journey*: it is computed again from the
start, and keeps the groups before that one. See docs/internals/kept-states.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain, pairwise
from typing import NamedTuple

from msgspec.structs import replace

from qshard.arithmetic.marks import Mark
from qshard.arithmetic.plan import Plan
from qshard.placement.moves import (
    Action,
    CheckRedone,
    Keep,
    KeptItems,
    Lay,
    PassRange,
    Project,
    Recall,
    Regain,
    Remap,
    RowShuffle,
    Shuffle,
)
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import Placement
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.timing import Workload
from qshard.state.layout import Layout, conditions_at

_LONGEST_REPLAYS = 0.0, 3.0, 6.0, 12.0, math.inf
"""In nanoseconds a double. Shorter replays need more copies."""
_MARGIN = 1.02
"""The count of the amplitudes that meet a parity is an estimate."""


class _Group(NamedTuple):
    marks: list[Mark]
    """By rising position. Only the first has a copy."""
    doubles: int

    @property
    def journals(self) -> tuple[int, ...]:
        return tuple(mark.position for mark in self.marks if mark.is_direct)


def with_recalls(plan: Plan, placement: Placement, spare_bytes: int) -> Placement:
    """Spell out how psi reaches the plan's marks, with up to so many bytes for what is kept."""
    if not plan.has_marks:
        return placement
    forward, room = ForwardSweep(plan, placement), spare_bytes // 8
    adjoint = _AdjointSweep(forward, _groups_for(forward, room), room)
    phases = {
        "forward": forward.with_upkeep(adjoint.first_items),
        "backward": dict(adjoint.expansions(placement.phases["backward"].actions)),
    }
    spelt = {name: replace(placement.phases[name], expansions=own) for name, own in phases.items()}
    taken = placement.spare_bytes + 8 * adjoint.most_doubles
    return replace(placement, phases=placement.phases | spelt, spare_bytes=taken)


def _groups_for(forward: "ForwardSweep", room: int) -> list[_Group]:
    """Take the finest groups that all fit, or else the coarsest of which each fits by itself."""
    options = []
    for groups in map(forward.groups, _LONGEST_REPLAYS):
        if sum(group.doubles for group in groups) <= room:
            return groups
        options.append(groups)
    fitting = (groups for groups in options[::-1] if max(own.doubles for own in groups) <= room)
    return next(fitting, options[0])


class ForwardSweep:
    """The placed forward sweep, from which journeys and replays are cut."""

    def __init__(self, plan: Plan, placement: Placement) -> None:
        self._plan, self._placement, self._phase = plan, placement, plan.phases["forward"]
        self._actions, self.ownership = placement.phases["forward"].actions, placement.ownership
        runs = (action for action in self._actions if isinstance(action, PassRange))
        self._passes = [one for run in runs for one in single_passes(run, self._phase)]

    def layout_at(self, position: int) -> Layout:
        """Return the layout in which the pass before this position leaves psi."""
        return self._phase.passes[position - 1].layout_after(self._passes[position - 1].layout)

    def layout_of(self, mark: Mark) -> Layout:
        """Return the layout in which the forward sweep has the mark's psi."""
        position = mark.position
        return self._passes[position].layout if mark.is_direct else self.layout_at(position)

    def groups(self, longest_replay: float) -> list[_Group]:
        """Divide the marks, by rising position, so that no replay takes longer than this."""
        found = list[list[Mark]]()
        for mark in reversed(self._plan.phases["backward"].marks or ()):
            if mark.is_direct or (found and self._may_replay(found[-1], mark, longest_replay)):
                found[-1].append(mark)
            else:
                found.append([mark])
        return [_Group(marks, self._doubles_of(marks)) for marks in found]

    def with_upkeep(self, items: KeptItems) -> dict[int, tuple[Action, ...]]:
        """Return the `expansions` of the sweep itself, which keeps these items."""
        parting = self._placement.phases["backward"].actions
        checked = {action.position for action in parting if isinstance(action, Project)}
        extras = self._keeps(items)
        for position in checked:
            extras.setdefault(position, []).append(Project(position, self.layout_at(position), 1))
        found = {at: tuple(self._cut(action, extras)) for at, action in enumerate(self._actions)}
        return found | {0: (Lay(items), *found[0])}

    def journey(self, items: KeptItems, last: Mark | None = None) -> list[Action]:
        """Compute psi again from the start as far as the `last` mark, or as the items need."""
        stop = max([*items.copies, *(position + 1 for position in items.journals)], default=0)
        actions = self._between(0, last.position if last else stop, bool(last and last.is_direct))
        extras = self._keeps(items)
        cut = chain.from_iterable(self._cut(action, extras) for action in actions)
        redone = (replace(own, role="redone") if type(own) is PassRange else own for own in cut)
        return [Lay(items, restarts=True), *redone]

    def replay(self, start: int, stop: int) -> Iterator[Action]:
        """Take the copy at one position, and compute from it to another with no exchange."""
        yield Recall(start, self.layout_at(start), self._keep(start).reached)
        for action in self._between(start, stop):
            yield replace(action, role="replayed") if type(action) is PassRange else action

    def _keeps(self, items: KeptItems) -> dict[int, list[Action]]:
        return {position: [self._keep(position)] for position in items.copies}

    def _keep(self, position: int) -> Keep:
        coming = self._phase.passes[position : position + 1]
        layout = self.layout_at(position)
        return Keep(position, layout, conditions_at(coming[0].reached if coming else (), layout))

    def _between(self, start: int, stop: int, with_moves: bool = False) -> Iterator[Action]:
        """Yield the actions from one position to another, or up to the very pass at that."""
        done = 0
        for action in self._actions:
            if isinstance(action, PassRange):
                first, done = max(action.start, start), action.stop
                if first < min(done, stop):
                    yield replace(self._passes[first], stop=min(done, stop))
            elif start <= done < stop + with_moves:
                yield action

    def _cut(self, action: Action, extras: dict[int, list[Action]]) -> Iterator[Action]:
        """Yield the action, with the `extras` of each position after the pass that ends there."""
        if not isinstance(action, PassRange):
            yield action
            return
        inside = (at for at in range(action.start + 1, action.stop) if at in extras)
        for start, stop in pairwise([action.start, *inside, action.stop]):
            yield replace(self._passes[start], stop=stop)
            yield from extras.get(stop, ())

    def _may_replay(self, group: list[Mark], mark: Mark, longest: float) -> bool:
        start, stop = group[0].position, mark.position
        journals = {own.position for own in group if own.is_direct}
        passes = enumerate(self._phase.passes[start:stop], start)
        direct = {at for at, stored in passes if stored.exchanged_axes or stored.partner}
        actions = list(self._between(start, stop))
        if not journals >= direct or any(isinstance(action, Remap) for action in actions):
            return False
        return math.fsum(self._workload.nanoseconds(own, self._phase) for own in actions) <= longest

    def _doubles_of(self, marks: Sequence[Mark]) -> int:
        """Count what the fullest rank keeps for a group."""
        holdings = self._workload.holdings
        doubles = holdings.reached(self._keep(marks[0].position).reached)
        for mark in (mark for mark in marks if mark.is_direct):
            stored, layout = self._phase.passes[mark.position], self.layout_of(mark)
            for half in stored.halves:
                doubles += holdings.reached(conditions_at(half + stored.reached, layout))
        is_rough = self.ownership.sector and self.ownership.sector.labels and marks[1:]
        return math.ceil((1.5 if is_rough else _MARGIN) * float(doubles.max()))

    @cached_property
    def _workload(self) -> Workload:
        return Workload(self._plan, self.ownership, PLANNED_RATES)


class _AdjointSweep:
    """Goes through the marks in the adjoint's order, and knows what is kept at each."""

    def __init__(self, forward: ForwardSweep, groups: list[_Group], room: int) -> None:
        self._forward, self._room = forward, room
        self._left = list(groups)
        """The last is the group at which the sweep stands."""
        self._marks = [mark for group in groups for mark in group.marks]
        """Those still to come, likewise."""
        self.most_doubles = 0
        self._held = self._last_that_fit(groups)
        self.first_items = _items_of(self._held)

    def expansions(self, actions: Iterable[Action]) -> Iterator[tuple[int, tuple[Action, ...]]]:
        """Yield, with its index, what stands for each action that needs the forward sweep."""
        for at, action in enumerate(actions):
            if isinstance(action, Recall):
                yield at, tuple(self._recall(action.layout))
            elif isinstance(action, PassRange) and action.role == "journalled":
                yield at, tuple(self._undo_directly(action))

    def _recall(self, layout: Layout) -> Iterator[Action]:
        group, mark = self._left[-1], self._marks[-1]
        if len(group.marks) == 1 and not self._held:
            self._held = self._last_that_fit(self._left[:-1])
            yield from self._forward.journey(_items_of(self._held), mark)
            self._marks.pop(), self._left.pop()
        else:
            yield from self._opening()
            start = group.marks[0].position
            held = self._forward.replay(start, mark.position) if self._held else None
            yield from held or self._forward.journey(KeptItems(), mark)
            self._pass(1)
        yield from self._joining(mark, layout)

    def _undo_directly(self, run: PassRange) -> Iterator[Action]:
        yield from self._opening()
        if self._held:
            self._pass(run.stop - run.start)
            yield run
            return
        for index in range(run.start, run.stop):
            yield from self._forward.journey(KeptItems(), mark := self._marks[-1])
            yield from self._joining(mark, run.layout)
            yield from (PassRange(index, index + 1, run.layout), CheckRedone())
            self._pass(1)

    def _opening(self) -> Iterator[Action]:
        """At a group's first use, see to it that the group is kept, if it can be."""
        if self._marks[-1] != self._left[-1].marks[-1]:
            return
        if not self._held:
            self._held = self._last_that_fit(self._left)
            if self._held:
                yield from (*self._forward.journey(_items_of(self._held)), CheckRedone())
        if self._held:
            yield Regain(_items_of(self._held))

    def _pass(self, count: int) -> None:
        """Leave so many marks of the present group behind."""
        if self._marks[-count] == self._left[-1].marks[0]:
            self._left.pop()
            del self._held[-1:]
        del self._marks[-count:]

    def _joining(self, mark: Mark, layout: Layout) -> Iterator[Action]:
        """Take psi from the forward sweep's layout to lam's, which has the same global axes."""
        own, stored = self._forward.layout_of(mark), self._forward.ownership.sector
        shuffled = (*layout[: stored.column_bits], *own[stored.column_bits :]) if stored else layout
        if shuffled != own:
            yield Shuffle(own, shuffled, 1)
        if shuffled != layout:
            yield RowShuffle(shuffled, layout)

    def _last_that_fit(self, groups: list[_Group]) -> list[_Group]:
        count = doubles = 0
        while count < len(groups) and doubles + groups[-1 - count].doubles <= self._room:
            doubles, count = doubles + groups[-1 - count].doubles, count + 1
        self.most_doubles = max(self.most_doubles, doubles)
        return groups[len(groups) - count :]


def _items_of(groups: Sequence[_Group]) -> KeptItems:
    return KeptItems(
        tuple(group.marks[0].position for group in groups),
        tuple(chain.from_iterable(group.journals for group in groups)),
        sum(group.doubles for group in groups),
    )
