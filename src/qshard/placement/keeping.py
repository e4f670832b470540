"""Spends spare memory on states of the forward sweep, so that later exchanges send less of psi.

A rank that has kept what it is about to receive needs only the low bits in which the two differ.
That changes no bit of a result. See docs/internals/kept-states.md.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.grid_steps import GridSteps
from qshard.arithmetic.mirror import may_keep_states, positions_undone
from qshard.arithmetic.plan import Phase, Plan
from qshard.arrays import Floats
from qshard.placement.grid_shares import with_psi_reduced
from qshard.placement.moves import (
    Action,
    Keep,
    KeptName,
    PassRange,
    Reduce,
    Remap,
    Restore,
    Shuffle,
)
from qshard.placement.passes.row import Holdings, single_passes
from qshard.placement.placement import Placement
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.timing import MOVES_TO_KEEP
from qshard.placement.traffic import Traffic
from qshard.placement.walk import PlacedPhase
from qshard.state.layout import Layout, conditions_at

_SAVED_SHARE = 0.5
"""Of psi's doubles, about what the link no longer carries."""
_LEAST_SAVED = 1 / 256
"""Of a vector. Less does not repay building the tables."""
_MARGIN, _MARGIN_WITH_LABELS = 1.02, 1.5
"""The count of the amplitudes that meet a parity is an estimate. A journal's rows are padded."""
_TABLE_WORDS = np.array([[30, 12], [6, 10]])
"""Of a copy's tables and of a journal's, at most, for each row and each column of a rank."""
_DEVIATIONS = 20
"""In a modulus. Half as many are exceeded by one Gaussian value in 10^22."""


class _Leg(NamedTuple):
    """Consecutive moves of a phase, with the layout before them and the passes after them."""

    moves: range
    layout: Layout
    run: PassRange


class _Keepable(NamedTuple):
    """A copy or a journal that could be kept."""

    name: KeptName
    doubles: Floats
    """By rank."""
    sent: float
    """The vectors of psi that the busiest link carries without it."""
    source: tuple[str, int]
    """The phase that keeps it, and how many of its passes come first."""
    moves: range = range(0)
    """For a copy, the actions of its own phase during which psi is reduced."""
    upkeep: tuple[Action, ...] = ()
    """Its `Keep`, `Reduce` and `Restore`."""


def with_kept_states(plan: Plan, placement: Placement, spare_bytes: int) -> Placement:
    """Keep what saves most for its size, in up to so many bytes of each rank."""
    if not (spare_bytes and may_keep_states(plan)):
        return placement
    chosen, held = list[_Keepable](), np.zeros(placement.ownership.ranks)
    options = _Finder(plan.on(placement.ownership), placement).worthwhile()
    for option in sorted(options, key=lambda own: float(own.doubles.max()) / own.sent):
        if 8 * math.ceil((held + option.doubles).max()) <= spare_bytes:
            chosen.append(option)
            held += option.doubles
    if not chosen:
        return placement
    phases = {name: _with_upkeep(plan, name, own, chosen) for name, own in placement.phases.items()}
    taken = placement.spare_bytes + 8 * math.ceil(held.max())
    kept = tuple(sorted(option.name for option in chosen))
    return replace(placement, phases=phases, spare_bytes=taken, kept=kept)


def least_modulus(plan: Plan, name: KeptName, steps: GridSteps) -> float:
    """Return a power of two that covers what the grids add to a value, if they err at random."""

    def count(phase: str, end: float = math.inf) -> float:
        """A direct pass rounds only some values, and then multiplies them by a sine."""
        own = (own for own in plan.phases[phase].roundings or () if own.index < end)
        return sum(0.25 if rounding.is_inside else 1.0 for rounding in own if 0 in rounding.vectors)

    squares = (count("forward") + count("hamiltonian")) * steps.psi**2
    if name.phase == "backward":
        squares += (count("backward", name.before) + name.is_journal) * steps.undone**2
    return math.ldexp(1.0, math.frexp(_DEVIATIONS * math.sqrt(squares / 12))[1]) * bool(squares)


class _Finder:
    """Finds the exchanges after which each rank holds amplitudes that it has held before."""

    def __init__(self, plan: Plan, placement: Placement) -> None:
        self._plan, self._placement, self._ownership = plan, placement, placement.ownership
        self._holdings = Holdings(placement.ownership)
        self._traffic = Traffic(placement.ownership, placement.ranks_per_machine)

    def worthwhile(self) -> Iterator[_Keepable]:
        """Yield those that save more time on the link than their trips through memory take."""
        most, costs = self._ownership.most_doubles, self._placement.costs
        for option in *self._in_adjoint(), *self._on_the_way_home():
            trips = MOVES_TO_KEEP * PLANNED_RATES["moves"] * float(option.doubles.max()) / most
            if _SAVED_SHARE * option.sent * costs.sent_nanoseconds > trips:
                yield from [option] * (option.sent >= _LEAST_SAVED)

    def _in_adjoint(self) -> Iterator[_Keepable]:
        forward, adjoint = (self._placement.phases[name] for name in ("forward", "backward"))
        if forward.excursions or adjoint.excursions:
            return
        phase, positions = self._plan.phases["backward"], positions_undone(self._plan)
        before = [one.layout for one in _passes(forward, self._plan.phases["forward"])]
        passes = self._plan.phases["forward"].passes
        after = [own.layout_after(layout) for own, layout in zip(passes, before, strict=True)]
        for leg in self._legs("backward"):
            position = positions.get(leg.run.start)
            if position and self._are_alike(leg.run.layout, order := after[position - 1]):
                yield self._copy("backward", leg, ("forward", position), order)
        for one in _passes(adjoint, phase):
            own, position = phase.passes[one.start], positions.get(one.start)
            if own.halves and position and self._are_alike(one.layout, before[position - 1]):
                done = passes[position - 1]
                if own == replace(done, reached=own.reached, global_axes=own.global_axes):
                    yield self._journal(one, position)

    def _on_the_way_home(self) -> Iterator[_Keepable]:
        """A sector's psi returns from H's tour as it left. A full vector's frames may differ."""
        if not self._ownership.sector:
            return
        singles = self._placement.phases.get("singles")
        home = singles.layout_after if singles else self._placement.resting_layout
        for leg in self._legs("hamiltonian"):
            if leg.run.start and self._are_alike(leg.run.layout, home):
                yield self._copy("hamiltonian", leg, ("hamiltonian", 0), home)
                return

    def _legs(self, name: str) -> Iterator[_Leg]:
        actions, first = self._placement.in_a_step(self._plan)[name].actions, 0
        for at, run in enumerate(actions):
            if not isinstance(run, PassRange):
                continue
            layout = run.layout
            for move in reversed(actions[first:at]):
                assert isinstance(move, Remap | Shuffle)
                layout = move.layout_after(layout) if isinstance(move, Remap) else move.before
            yield from [_Leg(range(first, at), layout, run)] * (first < at)
            first = at + 1

    def _are_alike(self, one: Layout, other: Layout) -> bool:
        """Tell whether each rank has the same amplitudes in both, and a sector the same columns."""
        bits, stored = self._ownership.shard_bits, self._ownership.sector
        columns = stored.column_bits if stored else 0
        return one[bits:] == other[bits:] and set(one[:columns]) == set(other[:columns])

    def _copy(self, name: str, leg: _Leg, source: tuple[str, int], order: Layout) -> _Keepable:
        moves, earlier, run = leg
        phase, kept = self._plan.phases[name], KeptName(name, run.start)
        actions, reached = self._placement.phases[name].actions, phase.passes[run.start].reached
        remaps = [own for own in actions[moves.start : moves.stop] if isinstance(own, Remap)]
        sent = math.fsum(self._traffic.sent(own, phase).max() / own.vectors for own in remaps)
        doubles = _MARGIN * self._holdings.reached(conditions_at(reached, order))
        doubles += self._holdings.sides @ _TABLE_WORDS[0]
        layouts = (Keep, order), (Reduce, earlier), (Restore, run.layout)
        upkeep = tuple(kind(kept, layout, reached, order) for kind, layout in layouts)
        return _Keepable(kept, doubles, sent, source, moves, upkeep)

    def _journal(self, one: PassRange, position: int) -> _Keepable:
        phase, stored = self._plan.phases["backward"], self._ownership.sector
        own, name = phase.passes[one.start], KeptName("backward", one.start, is_journal=True)
        margin = _MARGIN_WITH_LABELS if stored and stored.labels else _MARGIN
        halves = (conditions_at(half + own.reached, one.layout) for half in own.halves)
        doubles = margin * np.sum([*map(self._holdings.reached, halves)], axis=0)
        doubles += self._holdings.sides @ _TABLE_WORDS[1]
        sent = float(self._traffic.sent(one, phase).max()) / phase.vectors
        return _Keepable(name, doubles, sent, ("forward", position))


def _passes(placed: PlacedPhase, phase: Phase) -> list[PassRange]:
    runs = (action for action in placed.actions if isinstance(action, PassRange))
    return [one for run in runs for one in single_passes(run, phase)]


def _with_upkeep(
    plan: Plan, name: str, placed: PlacedPhase, chosen: list[_Keepable]
) -> PlacedPhase:
    """Give the phase the `expansions` that keep and use the chosen copies and journals."""
    keeps, journals = dict[int, list[Action]](), list[tuple[int, KeptName]]()
    for option in chosen:
        if option.source[0] == name and option.upkeep:
            keeps.setdefault(option.source[1], []).append(option.upkeep[0])
        elif option.name.is_journal and name in (option.source[0], option.name.phase):
            index = option.name.before if name == option.name.phase else option.source[1] - 1
            journals.append((index, option.name))
    using = [option for option in chosen if option.name.phase == name and option.upkeep]
    if not (keeps or journals or using):
        return placed
    found = [list(keeps.get(0, ()))] + [[] for _ in placed.actions[1:]]
    for at, action in enumerate(placed.actions):
        if isinstance(action, PassRange):
            ones = {one.start: one for one in single_passes(action, plan.phases[name])}
            bounds = {action.start, *(ones.keys() & keeps), action.stop}
            for start, stop in pairwise(sorted(bounds)):
                found[at].append(replace(ones[start], stop=stop, journals=tuple(sorted(journals))))
                found[at] += keeps.get(stop, ())
            continue
        if not (leg := next((own for own in using if at in own.moves), None)):
            found[at].append(action)
            continue
        if isinstance(action, Remap):
            action = replace(action, share=with_psi_reduced(action.share, action.vectors))
        _, reduce, restore = leg.upkeep
        found[at] += *[reduce] * (at == leg.moves[0]), action, *[restore] * (at == leg.moves[-1])
    return replace(placed, expansions=dict(enumerate(map(tuple, found))))
