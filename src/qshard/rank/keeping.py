"""Keeps states of the forward sweep for the adjoint's marks, and carries out their `Upkeep`."""

from collections.abc import Iterator
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from qshard.arrays import Ints
from qshard.faults import fault_point, memory_fault_point
from qshard.kernels.sector.direct.halves import add_atomically
from qshard.kernels.state.projection import PROJECTION_UNIT, PROJECTIONS, project_grid
from qshard.kernels.state.sums import clear
from qshard.numerics.seals import sealed_cache
from qshard.placement.moves import (
    CheckRedone,
    Keep,
    KeptItems,
    Lay,
    PassRange,
    Project,
    Recall,
    Regain,
    RowShuffle,
    Upkeep,
)
from qshard.placement.recalls import ForwardSweep
from qshard.rank.health import Discrepancy, expect, tolerance_of
from qshard.rank.row_order import reorder_rows
from qshard.state.layout import Layout, Parities
from qshard.state.ownership import Ownership
from qshard.state.slices import Slice
from qshard.sweeps.kept import JournalMode, JournalUse, KeptValues, RowTable
from qshard.sweeps.regions import condition_keys
from qshard.sweeps.workspace import Workspace

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

_STRICTNESS = 0.05


class Keeper:
    """A rank's copies and journals. None of them goes with a handover or into a saved position."""

    def __init__(self, state: "LocalState") -> None:
        self.is_lost = False
        """Whether some rank lacks its own. All ranks agree on that after each pause."""
        self._state, self._items = state, KeptItems()
        self._kept: dict[tuple[str, int], KeptValues] = {}
        """By kind and position. Those of earlier items stay, for their pages, while they fit."""

    def carry_out(self, upkeep: Upkeep, part: Slice) -> None:
        """Do a slice of one action. All ranks must do so alike."""
        state, work, layout = self._state, self._state.work, self._state.layout
        match upkeep:
            case _ if work.lam is None:  # No adjoint sweep will follow.
                self._items = KeptItems()
            case Lay(items, restarts):
                self._lay(items)
                if restarts:
                    state.reset()
                else:
                    work.partings[:] = 0
            case Keep() if not self.is_lost:
                copy = self._kept["copy", upkeep.position]
                self._move(upkeep, part, True, copy.checksum)
            case Recall():
                self._recall(upkeep, part)
            case Project():
                self._project(upkeep, part)
            case RowShuffle(before, after):
                reorder_rows(state, [work.psi], before, after)
            case CheckRedone():
                work.note_copy(work.psi, 1)
                add_atomically(work.copies, -work.checksum)
            case Regain(items) if self.is_lost:
                fault_point("keeper.regain")
                journey = ForwardSweep(state.program.plan, state.program.placement).journey(items)
                state.executor.interject([*journey, CheckRedone()], "backward")
        state.layout = layout  # It is that of the phase's start, as a successor will have it.

    def workspace(self, run: PassRange, phase: str, index: int) -> Workspace:
        """Return the workspace for one of the run's passes, which says what it may use."""
        work, plan = self._state.work, self._state.program.plan
        if phase == "forward" or run.is_forward:
            if self.is_lost or index not in self._items.journals:
                return replace(work, lam=None) if run.is_forward else work
            mode: JournalMode = "replay" if run.role == "replayed" else "record"
            position = index
        elif (position := plan.phases[phase].direct_marks.get(index, -1)) >= 0:
            mode = "undo"
        else:
            return replace(work, has_psi=False) if run.role == "lam" else work
        has_journal = mode != "undo" or run.role == "journalled"
        journal = self._kept["journal", position] if has_journal else None
        reached = plan.phases["forward"].passes[position].reached
        return replace(work, journal=JournalUse(mode, journal, reached))

    def stretches(self, run: PassRange, phase: str) -> Iterator[tuple[int, int, Workspace]]:
        """Yield the run in parts whose passes share a workspace, each with its bounds."""
        plan, start = self._state.program.plan, run.start
        passes = plan.phases["forward" if run.is_forward else phase].passes
        for stop in range(start + 1, run.stop + 1) if plan.has_marks else [run.stop]:
            if stop == run.stop or passes[stop].exchanged_axes or passes[stop - 1].exchanged_axes:
                yield start, stop, self.workspace(run, phase, start)
                start = stop

    def check_discarded(self) -> tuple[Discrepancy, ...]:
        """Compare each psi that the adjoint has discarded with the forward sweep's, by projections.

        Undone gates spread damage, and a projection then sees only a random part of it. So what
        exceeds a twentieth of the usual tolerance must come again in a second evaluation.
        """
        state, plan = self._state, self._state.program.plan
        if not plan.has_marks:
            return ()
        change = PROJECTION_UNIT * np.abs(state.mesh.all_reduce(state.work.partings) * 1.0).max()
        what = "the projection of psi, less that of the forward sweep,"
        return expect(plan, what, float(change), 0.0, _STRICTNESS, tolerance_of(plan))

    def _lay(self, items: KeptItems) -> None:
        self._items, self.is_lost = items, False
        wanted = [("copy", at) for at in items.copies] + [("journal", at) for at in items.journals]
        room = self._state.program.placement.spare_bytes - 8 * items.doubles
        for key in [key for key in self._kept if key not in wanted]:
            size = sum(array.nbytes for array in self._kept[key].arrays.values())
            if size > room:
                del self._kept[key]
            else:
                room -= size
        for key in wanted:
            self._kept.setdefault(key, KeptValues()).checksum[:] = 0

    def _recall(self, recall: Recall, part: Slice) -> None:
        work, copy = self._state.work, self._kept["copy", recall.position]
        for values in filter(len, copy.arrays.values()):
            memory_fault_point("memory.kept", values)
        if recall.reached or self._state.ownership.sector:
            self._state.scan(clear, work.psi)
        copy.note_reading(work.copies)
        self._move(recall, part, False, work.copies)
        work.checksum[:] = copy.checksum

    def _move(self, action: Keep | Recall, part: Slice, keeps: bool, checksum: Ints) -> None:
        state, copy = self._state, self._kept["copy", action.position]
        tables = _copy_tables(state.ownership, state.mesh.rank, action.layout, action.reached)
        for number, (table, indices, doubles) in enumerate(tables):
            own = table._replace(rows=table.rows[indices & part.fixed == part.value])
            packed = copy.array(number, doubles)
            own.move(state.team, state.work.psi, packed, keeps, 1 if keeps else -1, checksum)

    def _project(self, project: Project, part: Slice) -> None:
        state, total = self._state, np.zeros(PROJECTIONS, np.int64)
        keyed = state.digest_keys(project.layout)
        for (_, keys), rows in zip(keyed, _row_indices(state, project.layout), strict=True):
            own = rows & part.fixed == part.value
            state.scan(
                project_grid, state.work.psi, keys.starts[own], keys.rows[own], keys[2], total
            )
        state.work.partings[project.position] += project.sign * total


def _row_indices(state: "LocalState", layout: Layout) -> Iterator[Ints]:
    return (grid.rows for _, grid in state.ownership.grids_of(state.mesh.rank, layout))


@sealed_cache(4)
def _copy_tables(
    ownership: Ownership, rank: int, layout: Layout, reached: Parities
) -> list[tuple[RowTable, Ints, int]]:
    """List for each grid the doubles that may not be zero, its rows' indices, and their number."""
    tables = []
    for _, grid in ownership.grids_of(rank, layout):
        row_keys, column_keys = condition_keys(grid, reached)
        columns = np.argsort(column_keys, kind="stable")
        first, end = (column_keys[columns].searchsorted(row_keys, at) for at in ("left", "right"))
        widths = end - first
        rows = np.column_stack([grid.starts, first, end, widths.cumsum() - widths])[widths > 0]
        table = RowTable(rows, columns.astype(np.uint32))
        tables.append((table, grid.rows[widths > 0], int(widths.sum())))
    return tables
