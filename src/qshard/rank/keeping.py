"""Keeps states of the forward sweep, by which later exchanges send only the low bits of psi.

See docs/internals/kept-states.md.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from qshard.arrays import Floats
from qshard.faults import memory_fault_point
from qshard.kernels.state.residues import KEEP, REDUCE, RESTORE
from qshard.numerics.checksums import checked_cache
from qshard.placement.keeping import least_modulus
from qshard.placement.moves import Keep, KeptName, PassRange, Reduce, Restore, Upkeep
from qshard.rank.health import MissedError
from qshard.state.layout import Layout, Parities
from qshard.state.ownership import Ownership
from qshard.state.shard_format import Grid
from qshard.state.slices import Slice
from qshard.sweeps.kept import Journal, KeptRows, KeptValues, Places
from qshard.sweeps.regions import slice_of
from qshard.sweeps.workspace import Workspace

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

_FIRST_EXPONENT, _LAST_EXPONENT, _LEAST_EXPONENT = -46, -32, -100
"""Of a modulus: until distances have been measured, and beyond which it saves too little."""
_MARGIN_BITS = 3
"""A modulus is so far above the largest distance of the last evaluation."""
_FALLING_BITS, _WIDENING_BITS = 1, 5
_MODES = {Keep: KEEP, Reduce: REDUCE, Restore: RESTORE}
_LARGEST_VALUES = 256
"""Times the root mean square. At most one value in its square is larger."""


class Keeper:
    """A rank's copies and journals. None of them goes with a handover or into a checkpoint."""

    def __init__(self, state: "LocalState") -> None:
        self._state, (plan, placement) = state, (state.program.plan, state.program.placement)
        largest = _LARGEST_VALUES / math.sqrt(plan.shape.stored_doubles)
        self._kept = {
            name: KeptValues(np.zeros(1, np.int64), largest, 2.0**_FIRST_EXPONENT)
            for name in placement.kept
        }
        self._exponents = np.full(len(self._kept), _FIRST_EXPONENT, np.int8)
        """Of the least moduli that this rank has seen to be enough."""
        self._visits = checked_cache()(_visits)
        """Building them again would hold up all threads. The spare memory has room for them."""
        self._measured = set[KeptName]()
        self._angles: Floats | None = None
        """Those at which the values were kept, unless some rank lacks its own."""
        self._has_moved = self._is_repeating = False
        """Whether the others have yet to hear of its move, and whether a miss is unexplained."""

    def lose(self) -> None:
        """Note that this rank goes on with another's request."""
        self._angles, self._has_moved = None, True

    def begin(self, phase: str, is_whole: bool) -> None:
        """Prepare for a phase, or a part of it. All ranks must call this."""
        work = self._state.work
        if phase == "forward":
            has_use = is_whole and work.lam is not None
            self._angles = work.angles if has_use else None
        elif names := [name for name in self._kept if name.phase == phase]:
            self.agree()
            for name, exponent in zip(self._kept, self._exponents.tolist(), strict=True):
                if name in names:
                    least = least_modulus(self._state.program.plan, name, work.steps)
                    self._kept[name].modulus = max(least, math.ldexp(1.0, exponent))

    def agree(self) -> None:
        """Take the largest moduli of all ranks, and use nothing if one lacks what it kept."""
        if not self._kept:
            return
        own = np.append(self._exponents, not self._is_in_use).astype(np.int8).tobytes()
        every = np.frombuffer(b"".join(self._state.mesh.all_gather(own)), np.int8)
        agreed = every.reshape(-1, len(own)).max(axis=0)
        self._exponents = agreed[:-1].copy()
        if agreed[-1] or self._exponents.max() > _LAST_EXPONENT:
            self._angles = None

    def end(self, phase: str) -> None:
        """Raise `MissedError` if a value was restored wrongly. All ranks must call this.

        So does an evaluation that was to explain a miss, and cannot since a rank has moved.
        """
        if not any(name.phase == phase for name in self._kept):
            return
        state = self._state
        own = np.append(state.work.restored, [self._has_moved, self._is_repeating])
        hashes, moved, repeating = state.mesh.all_reduce(own).tolist()
        missed, self._has_moved = hashes or (moved and repeating), False
        for number, (name, kept) in enumerate(self._kept.items()):
            if kept.farthest and not missed:
                self._exponents[number] = self._next_exponent(number, name)
            kept.farthest = 0.0
        if missed:
            state.forget_copies()
            self._is_repeating = True
            raise MissedError(hashes, bool(moved), self._widen)

    def carry_out(self, upkeep: Upkeep, part: Slice) -> None:
        """Do a slice of one action."""
        if not self._is_in_use:
            return
        state, kept = self._state, self._values(upkeep.name)
        mode = _MODES[type(upkeep)]
        for values in filter(len, kept.arrays.values()) if mode == RESTORE else ():
            memory_fault_point("memory.kept", values)
        arguments = state.ownership, state.mesh.rank, upkeep.layout, upkeep.reached, upkeep.order
        for grid, whole in self._visits(*arguments):
            kept.visit(state.team, state.work.psi, _sliced(grid, whole, part), mode)

    def workspace(self, run: PassRange, index: int) -> Workspace:
        """Return the workspace for one of the run's passes, with its journal if it has one."""
        work, name = self._state.work, dict(run.journals).get(index)
        if not (name and self._is_in_use):
            return work
        reached = self._state.program.plan.phases[name.phase].passes[name.before].reached
        return replace(work, journal=Journal(self._values(name), reached))

    def stretches(self, run: PassRange) -> Iterator[tuple[int, int, Workspace]]:
        """Yield the run in parts whose passes share a workspace, each with its bounds."""
        ends = {end for index, _ in run.journals for end in (index, index + 1)}
        start = run.start
        for stop in sorted({end for end in ends if start < end < run.stop} | {run.stop}):
            yield start, stop, self.workspace(run, start)
            start = stop

    @property
    def _is_in_use(self) -> bool:
        return self._angles is self._state.work.angles

    def _values(self, name: KeptName) -> KeptValues:
        self._kept[name].hashes = self._state.work.restored
        return self._kept[name]

    def _next_exponent(self, number: int, name: KeptName) -> int:
        """Follow the distances at once if they rise, and slowly if they fall."""
        state, farthest = self._state, self._kept[name].farthest
        is_usual = 2.5 * farthest < least_modulus(state.program.plan, name, state.work.steps)
        wanted = _LEAST_EXPONENT if is_usual else math.frexp(farthest)[1] + _MARGIN_BITS
        slowly = self._exponents[number] - _FALLING_BITS if name in self._measured else wanted
        self._measured.add(name)
        return max(wanted, int(slowly), _LEAST_EXPONENT)

    def _widen(self) -> None:
        self._is_repeating = False
        used = np.array([math.frexp(kept.modulus)[1] - 1 for kept in self._kept.values()])
        self._exponents = (np.maximum(used, _FIRST_EXPONENT) + _WIDENING_BITS).astype(np.int8)


def _visits(
    ownership: Ownership, rank: int, layout: Layout, reached: Parities, order: Layout
) -> list[tuple[Grid, KeptRows]]:
    """List each grid of a rank with its tables. Rows that must be zero are left out."""
    found = []
    for shard, grid in ownership.grids_of(rank, layout):
        logical, width = grid.relabelled(layout), len(grid.columns)
        if ownership.sector:
            places = Places.in_sector(grid, layout, reached, np.zeros(width, np.int64))
        else:
            places = Places.in_shard(grid, layout, reached, order)
        bounds = np.broadcast_to([0, width], places.rows.shape)
        rows = np.column_stack([grid.starts, bounds, places.rows, logical.rows])
        used = np.isin(places.rows[:, 1], places.columns[1])
        key = shard, int(logical.rows.min() + logical.columns.min())
        columns = np.vstack([places.columns, logical.columns])
        whole = KeptRows(rows[used], np.array([[0, width]]), columns, key, places.doubles)
        found.append((Grid(grid.starts[used], grid.rows[used], grid.columns), whole))
    return found


def _sliced(grid: Grid, whole: KeptRows, part: Slice) -> KeptRows:
    is_row, runs = slice_of(grid, part)
    return whole._replace(rows=whole.rows.compress(is_row, axis=0), runs=runs)
