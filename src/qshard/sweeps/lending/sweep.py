"""Runs a `LentPass`, one stage of one round at a time.

Only taking a round back changes the rank's vectors and sums. So rounds that are under way can be
dropped at any pause point, and a rank that finds one missing lends it again.

All copies of psi together must end with its checksum and its projection, once for each stop.
If the buffers displace psi, it is lent from lam, and each piece there gives way to its last result.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from qshard.arithmetic.lent import LentPass, LentStop
from qshard.arrays import Floats, Ints
from qshard.faults import memory_fault_point
from qshard.kernels.hamiltonian.pieces import ADD, CORNER, GATHER, PUT, TAKE, move_pieces
from qshard.kernels.state.copying import copy_values
from qshard.kernels.state.digest import KEY_MULTIPLIER, digest_grid
from qshard.kernels.state.projection import project_grid
from qshard.kernels.state.sums import TICKET_DOUBLES, clear
from qshard.numerics.bit_tables import deposit_bits, extract_bits
from qshard.numerics.checksums import checked_cache
from qshard.placement.lending.blocks import BlockList, StopBlocks
from qshard.placement.lending.rounds import DealtRound, class_doubles, deal
from qshard.placement.moves import RoundStage, stages_of
from qshard.state.layout import Layout, bits_of, members_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.lending.empty_blocks import fill_with_zeros, has_nonzero
from qshard.sweeps.lending.pieces import RoundTables, round_tables
from qshard.sweeps.rotated.borrowed import ShardedMatrix
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix, sign_masks
from qshard.sweeps.rounding import round_buffer
from qshard.sweeps.workspace import ALL_PASSES, OpenRound, Workspace

_SUMS = "energy_sum", "lam_sum", "copies", "projections"


class _Block(NamedTuple):
    """One entry of a `BlockList`."""

    fixed: int
    row_group: int
    column_group: int
    top: int
    bottom: int


def _listed(blocks: BlockList) -> list[_Block]:
    return [_Block(*words) for words in np.column_stack(blocks).tolist()]


class _BoundStop:
    """A stop's tables. The strings of its sides are listed by group, as logical indices."""

    def __init__(self, stop: LentStop, blocks: StopBlocks, layout: Layout) -> None:
        self._layout, sides = layout, (blocks.rows, blocks.columns)
        self.offsets = [side.offsets() for side in sides]
        self._rows, self._columns = (
            [deposit_bits(side.indices(group, offsets), layout) for group in range(len(side.sizes))]
            for side, offsets in zip(sides, self.offsets, strict=True)
        )
        self._modes = rows, columns = members_of(stop.row_spin), members_of(stop.columns.modes)
        self._kernels = [
            RotatedStop(stop.terms, len(rows), len(columns), extract_bits(strings, columns))
            for strings in self._columns
        ]
        self._matrix = checked_cache()(self._make_matrix)
        self.scratch_doubles = max(kernel.scratch_doubles for kernel in self._kernels)

    def compute(self, work: Workspace, start: int, block: _Block) -> None:
        """Apply the terms to one block of the copy in `work.psi`, and then project that."""
        matrix, row_keys = self._matrix(start, block)
        own = slice(start, start + len(row_keys) * len(self._columns[block.column_group]))
        if work.psi[start] or has_nonzero(work.team, work.psi[own]):
            self._kernels[block.column_group].run(work, [matrix], overwrites=True)
            self._project(work, start, block)
        elif work.lam is not None:
            fill_with_zeros(work.team, work.lam[own])

    def compute_spread(self, work: Workspace, dealt: DealtRound) -> None:
        """Do the same for this rank's rows of a spread block. All ranks must call it."""
        end = bisect_right(dealt.teams, work.rank)
        first, has_lam = dealt.teams[end - 1], work.lam is not None
        parts = _listed(dealt.blocks.taken(slice(first, dealt.teams[end])))
        by_rank = [[self._make_matrix(0, own)[0]] * (own.top < own.bottom) for own in parts]
        kernel, rounds = self._kernels[parts[0].column_group], dealt.column_rounds
        ShardedMatrix(kernel, by_rank, work.rank, has_lam, True, first, rounds).run(work)
        if by_rank[work.rank - first]:
            self._project(work, 0, parts[work.rank - first])

    def _project(self, work: Workspace, start: int, block: _Block) -> None:
        row_keys, columns = self._matrix(start, block)[1], self._columns[block.column_group]
        starts = start + len(columns) * np.arange(len(row_keys))
        _scan(work, project_grid, starts, row_keys, columns * KEY_MULTIPLIER, work.projections)

    def _make_matrix(self, start: int, block: _Block) -> tuple[StringMatrix, Ints]:
        rows = self._rows[block.row_group][block.top : block.bottom]
        indices = deposit_bits(np.array([block.fixed]), self._layout) | rows
        strings = extract_bits(indices, self._modes[0])
        matrix = StringMatrix(start, strings, sign_masks(strings, *self._modes))
        return matrix, indices * KEY_MULTIPLIER


class LentSweep:
    """A `LentPass`, bound to a layout and to the size of its buffers."""

    length = 1

    def __init__(self, stored: LentPass, binding: Binding) -> None:
        self._layout, self._ownership = binding.layout, binding.ownership
        assert binding.loan
        self._loan, self._stored = binding.loan, stored.stops
        self._deal = deal(stored.stops, binding.layout, binding.ownership, self._loan)
        stops = zip(stored.stops, self._deal.stops, strict=True)
        self._stops = [_BoundStop(stop, blocks, binding.layout) for stop, blocks in stops]
        self._rounds_results = binding.rounds_inside
        self._tables = checked_cache()(self._make_tables)
        self.scratch_doubles = max(stop.scratch_doubles for stop in self._stops)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        self._open(work)
        for number in range(len(self._deal.rounds)):
            self.start(work, number, "take back")()

    def start(self, work: Workspace, number: int, stage: RoundStage) -> Callable[[], None]:
        """Start a stage, after any earlier ones that its round lacks. Return what finishes it."""
        if stage == "open":
            self._open(work)
            return lambda: None
        stages = stages_of(self._deal.rounds[number].travels)
        if number not in work.loans.rounds:
            work.loans.rounds[number] = OpenRound(self._borrowing(work, number))
        begun = work.loans.rounds[number]
        for missing in stages[begun.stages : stages.index(stage)]:
            self._start(work, number, missing)()
        begun.stages = stages.index(stage) + 1
        return self._start(work, number, stage)

    def _make_tables(self, rank: int, number: int) -> RoundTables:
        dealt = self._deal.rounds[number]
        stop = self._deal.stops[dealt.stop]
        return round_tables(stop, dealt, self._ownership, rank, self._loan.doubles)

    def _buffers(self, work: Workspace, number: int) -> Floats:
        doubles, pairs, displaces_psi = self._loan
        if displaces_psi:
            vector = work.loans.second_vector if work.lam is None else work.psi
            assert vector is not None
            memory = vector[class_doubles(self._stored, self._ownership, len(vector)) :]
        else:
            memory = work.loans.memory(2 * doubles * pairs)
        return memory[2 * doubles * self._deal.pair_of(number, pairs) :][: 2 * doubles].reshape(
            2, -1
        )

    def _borrowing(self, work: Workspace, number: int) -> Workspace:
        """Return a workspace with a round's buffers for vectors, and with sums of its own."""
        copy, result = self._buffers(work, number)
        sums = {name: np.zeros_like(getattr(work, name)) for name in _SUMS}
        own = replace(work, psi=copy, lam=None if work.lam is None else result, overflow=None)
        vars(own).update(sums, checksum=sums["copies"])
        return own

    def _start(self, work: Workspace, number: int, stage: RoundStage) -> Callable[[], None]:
        tables = self._tables(work.rank, number)
        match stage:
            case "lend":
                source = work.lam if self._loan.displaces_psi else None
                self._move(work, number, work.psi if source is None else source, GATHER)
            case "send":
                return self._exchange(work, number, tables.lent, tables.borrowed)
            case "compute" if len(tables.starts) > 1:
                self._compute(work.loans.rounds[number].work, number, tables)
            case "return" if work.lam is not None:
                return self._exchange(work, number, tables.borrowed, tables.lent)
            case "take back":
                self._take_back(work, number)
        return lambda: None

    def _compute(self, borrowing: Workspace, number: int, tables: RoundTables) -> None:
        dealt, used = self._deal.rounds[number], slice(tables.starts[-1])
        memory_fault_point("memory.lent", borrowing.psi[used], vector="psi")
        if dealt.teams:
            self._stops[dealt.stop].compute_spread(borrowing, dealt)
        else:
            for start, block in zip(tables.starts.tolist(), _listed(tables.blocks), strict=False):
                self._stops[dealt.stop].compute(borrowing, start, block)
        borrowing.note_copy(borrowing.psi[used], -1)
        if borrowing.lam is not None:
            step = borrowing.steps.lam * self._rounds_results
            borrowing.lam_sum += round_buffer(borrowing, borrowing.lam[used], step)
            memory_fault_point("memory.lent", borrowing.lam[used], vector="lam")

    def _exchange(
        self, work: Workspace, number: int, sent: Ints, received: Ints
    ) -> Callable[[], None]:
        """Start to send rectangles of a round's second buffer, and to receive into its first."""
        assert work.exchange_rectangles
        first, second = (
            np.array([0, buffer.ctypes.data >> 3, 0, 0, 0])
            for buffer in self._buffers(work, number)
        )
        volume = int(self._deal.rounds[number].lent.mean())
        return work.exchange_rectangles(sent + second, received + first, volume)

    def _take_back(self, work: Workspace, number: int) -> None:
        if work.lam is not None and self._loan.displaces_psi:
            self._add_in_place_of_psi(work, number, work.lam)
        elif work.lam is not None:
            self._move(work, number, work.lam, ADD)
        borrowing = work.loans.rounds.pop(number).work
        for name in _SUMS:
            getattr(work, name)[:] += getattr(borrowing, name)

    def _add_in_place_of_psi(self, work: Workspace, number: int, lam: Floats) -> None:
        """Add up a class's results at the start of psi's memory, and put the last sums into lam."""
        dealt = self._deal.rounds[number]
        sums = work.psi[: class_doubles(self._stored, self._ownership, len(work.psi))]
        if dealt.opens_a_class:
            work.team.run(clear, sums)
        is_last = dealt.stop == len(self._stops) - 1
        for mode in (ADD, TAKE)[: 1 + is_last] if len(sums) else ():
            self._move(work, number, sums, mode, self._bits_in_a_class(len(lam)))
        if is_last:
            self._move(work, number, lam, PUT)

    def _bits_in_a_class(self, doubles: int) -> tuple[int, ...]:
        """List the bits of a vector's offsets, but one of each spin: the class fixes its value."""
        spins = self._stored[-1].row_spin, self._stored[-1].columns.modes
        local = (bits_of(spin, self._layout) % (1 << self._ownership.shard_bits) for spin in spins)
        return members_of((1 << doubles.bit_length()) - 1 - sum(bits & -bits for bits in local))

    def _open(self, work: Workspace) -> None:
        """Enter psi's checksum and projection, which each stop's copies will take out again.

        So will a displaced psi, once it has been computed again. Any difference from the digest
        that psi should have is entered too. Nothing takes that out, so a wrong layout is found.
        """
        is_displaced = work.lam is not None and self._loan.displaces_psi
        if is_displaced:
            work.team.run(copy_values, work.psi, work.lam)
        elif work.lam is not None:
            work.team.run(clear, work.lam)
        own, sums = np.zeros_like(work.projections), np.zeros(5, np.int64)
        for _, grid in self._ownership.grids_of(work.rank, self._layout):
            starts, rows, columns = grid.relabelled(self._layout)
            keys = starts, rows * KEY_MULTIPLIER, columns * KEY_MULTIPLIER
            _scan(work, digest_grid, *keys, sums)
            _scan(work, project_grid, *keys, own)
        work.projections -= len(self._stops) * own
        work.copies += (len(self._stops) + is_displaced) * sums[-1:]
        if work.loans.digest is not None:
            work.copies += sums[:1] - np.array([work.loans.digest], np.uint64).view(np.int64)

    def _move(
        self, work: Workspace, number: int, vector: Floats, mode: int, bits: tuple[int, ...] = ()
    ) -> None:
        """Move a round's pieces. With `bits`, the vector has only these bits of their offsets."""
        dealt, tables = self._deal.rounds[number], self._tables(work.rank, number)
        buffers, by_rows = self._buffers(work, number), self._deal.stops[dealt.stop].is_cut_by_rows
        pieces, offsets = tables.pieces, self._stops[dealt.stop].offsets
        if bits:
            pieces, offsets = pieces.copy(), [extract_bits(own, bits) for own in offsets]
            pieces[:, CORNER] = extract_bits(pieces[:, CORNER], bits)
        arguments = pieces, tables.groups, *offsets, by_rows, mode
        threads = 1 + int(dealt.lent[work.rank]) // TICKET_DOUBLES
        work.team.run(move_pieces, vector, buffers.reshape(-1), *arguments, threads=threads)


def _scan(work: Workspace, run: Any, starts: Ints, rows: Ints, columns: Ints, total: Ints) -> None:
    """Run a kernel that takes the digest's keys on a grid of psi."""
    threads = 1 + len(rows) * len(columns) // (2 * TICKET_DOUBLES)
    work.team.run(run, work.psi, starts, rows, columns + KEY_MULTIPLIER, total, threads=threads)
