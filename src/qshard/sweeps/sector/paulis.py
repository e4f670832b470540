"""The kernel calls that apply Pauli terms to a sector."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.kernels.sector import paulis as kernel
from qshard.kernels.state.sums import clear
from qshard.kernels.strings.tables import string_counts, string_table
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache
from qshard.placement.streaming import PAULI_ROUND_DOUBLES
from qshard.state.ownership import Ownership
from qshard.state.sector import Sector
from qshard.state.sector_format import Labelling, Matrix, SectorFormat
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings, strings_by_label
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.borrowing import RoundMemory, borrow
from qshard.sweeps.sector.pauli_rounds import Fetch, Rounds, all_rounds
from qshard.sweeps.sector.pauli_tables import PauliTables
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_TICKETS = 48
"""A call is cut into about so many, whatever the number of threads."""
_FEWEST_ROWS = 32
_PRODUCTS_A_THREAD = 1 << 17
_LEAST_IMAGE_DOUBLES = PAULI_ROUND_DOUBLES


class MatrixRows(NamedTuple):
    """Consecutive rows of a matrix, and where they lie."""

    matrix: Matrix
    rows: range
    offset: int
    """Of the first of them."""
    plane: int
    """The distance from real to imaginary parts."""
    high: int = 0
    """The row bits that name its round, as a physical mask."""

    @classmethod
    def stored(cls, matrix: Matrix, rows: range, high: int = 0) -> "MatrixRows":
        offset = matrix.offset + rows.start * matrix.width
        return cls(matrix, rows, offset, matrix.height * matrix.width, high)


class SectorPauliSweep:
    """Consecutive sets of Pauli terms, bound to a layout.

    Their flips must all have one label, and for `run` that must be 0.
    """

    scratch_doubles = kernel.SCRATCH_DOUBLES

    def __init__(self, sets: Sequence[Terms], binding: Binding) -> None:
        assert binding.shape.sector
        self.length, self._is_in_even_tour = len(sets), binding.shape.is_even
        self._ownership, self._format = binding.ownership, binding.format
        self._labelling = labelling = binding.format.labelling(binding.layout)
        unlabelled = string_table((0,) * len(labelling.rows), 1)
        self._string_tables = labelling.column_table, labelling.row_table, unlabelled
        self._tables = PauliTables(sets, binding.shape.sector, binding.layout)
        flips = self._tables.factors[:, kernel.FLIP]
        self._flips = [flips[first:end] for first, end, _ in self._tables.batches.tolist()]
        costs = (
            self._tables.factors[:, kernel.END_TERM] - self._tables.factors[:, kernel.FIRST_TERM]
        )
        costs = 1 + (costs + (4 << self._tables.factors[:, kernel.PARITIES])) // _FEWEST_ROWS
        self._costs = [
            int(costs[first:end].sum()) for first, end, _ in self._tables.batches.tolist()
        ]
        self._is_remote = [
            binding.ownership.ranks > 1 and bool((each >> self._format.shard_bits).any())
            for each in self._flips
        ]
        self._schedule = checked_cache()(self._make_schedule)

    @classmethod
    def of(cls, passes: Sequence[SectorPauliPass], binding: Binding) -> "SectorPauliSweep":
        return cls([each.terms for each in passes], binding)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        before = work.energy_sum.copy()
        self._add_terms(work, passes, part)
        if self._is_in_even_tour:  # Its density matrices lack these terms.
            work.density_sums[-1] += work.energy_sum - before

    def _add_terms(self, work: Workspace, passes: slice, part: Slice) -> None:
        start, stop, _ = passes.indices(self.length)
        first, end = self._tables.starts[start], self._tables.starts[stop]
        lam = work.psi[:0] if work.lam is None else work.lam
        sums = work.energy_sum, work.lam_sum
        if not any(self._is_remote[first:end]):
            targets, sources = _own_tables(self._ownership, self._labelling, work.rank)
            scratches, bits = work.team.scratch(self.scratch_doubles), self._bits(0, part)
            self._apply(work, scratches, slice(first, end), targets, sources, bits, lam, sums)
            return
        assert part == WHOLE
        matrices = self._ownership.matrices_of(work.rank)
        for rounds, fetches in self._schedule(first, end, self._format, work.rank):
            blocks = {
                high: [MatrixRows.stored(each, rounds.rows(each, high)) for each in matrices]
                for high in rounds.highs
            }
            self._run_rounds(work, rounds, fetches, blocks, self._labelling, lam, sums)

    def images(self, work: Workspace, sector: Sector) -> Iterator[Floats]:
        """Bounded pieces of the terms times psi, on the states of any sector, in no stated order.

        Every rank must take them all. They overwrite lam, unless that is too short, and
        add to `lam_sum`.
        """
        targets = replace(self._format, counts=sector.counts, irrep=sector.irrep)
        labelling = self._labelling._replace(irrep=sector.irrep)
        schedule = self._schedule(0, len(self._flips), targets, work.rank)
        sums = work.energy_sum[:0], work.lam_sum
        shortest = min(map(self._ownership.doubles_of, range(self._ownership.ranks)))
        widest = max(map(targets.width, range(targets.column_bits + 1)))
        spare = targets.padded(targets.planes * widest) + LANES  # A piece ends with a whole row.
        room = max(shortest - spare, _LEAST_IMAGE_DOUBLES)
        memory = work.psi[:0] if work.lam is None else work.lam
        for rounds, fetches, high in ((*each, high) for each in schedule for high in each[0].highs):
            matrices = rounds.targets_of(work.rank)
            whole = self._packed([(each, rounds.rows(each, high), 0) for each in matrices], 0)[0]
            for start in range(0, rounds.target_doubles(high), room):
                blocks, end = self._packed(self._starting_in(whole, start, start + room), 0)
                if len(memory) < (doubles := self._format.padded(end)):
                    memory = np.empty(room + spare)
                image = memory[:doubles]
                work.team.run(clear, image, threads=1 + doubles // _PRODUCTS_A_THREAD)
                self._run_rounds(work, rounds, fetches, {high: blocks}, labelling, image, sums)
                yield image

    def _starting_in(
        self, blocks: Iterable[MatrixRows], start: int, stop: int
    ) -> Iterator[tuple[Matrix, range, int]]:
        """The rows that would start between these offsets, if each had its planes together."""
        for matrix, rows, offset, *_ in blocks:
            row = self._format.planes * matrix.width
            first, end = (max(0, -((offset - each) // row)) for each in (start, stop))
            yield matrix, rows[first:end], 0

    def _make_schedule(
        self, first: int, end: int, targets: SectorFormat, rank: int
    ) -> list[tuple[Rounds, list[Fetch]]]:
        def shifted(fetch: Fetch) -> Fetch:
            start, stop = first + fetch.batches.start, first + fetch.batches.stop
            return fetch._replace(batches=slice(start, stop))

        every = all_rounds(self._ownership, targets, self._flips[first:end])
        return [(rounds, [*map(shifted, rounds.fetches(rank))]) for rounds in every]

    def _run_rounds(
        self,
        work: Workspace,
        rounds: Rounds,
        fetches: Sequence[Fetch],
        blocks: Mapping[int, Sequence[MatrixRows]],
        labelling: Labelling,
        lam: Floats,
        sums: tuple[Ints, Ints],
    ) -> None:
        """Each fetch in turn, for the target `blocks` of each value of the round's row bits."""
        steps = list(product(blocks, fetches))
        transfers = [rounds.transfer(fetch, high, work.rank) for high, fetch in steps]
        bits = self._bits(((1 << rounds.bits) - 1) << rounds.high_shift, WHOLE)

        def lend(each: RoundMemory) -> None:
            high, fetch = steps[each.number]
            for peer, part in transfers[each.number].lent.items():
                runs = [
                    work.psi[block.offset + plane * block.plane :][: len(rows) * matrix.width]
                    for matrix, rows, _ in rounds.listed(fetch.sends[peer], high)
                    for block in [MatrixRows.stored(matrix, rows)]
                    for plane in range(self._format.planes)
                ]
                np.concatenate(runs, out=each.buffer[part])
                for run in runs:
                    work.note_copy(run, 1)

        def compute(each: RoundMemory) -> None:
            """The kernel finds all sources by their offsets from psi."""
            high, fetch = steps[each.number]
            distance = (each.buffer.ctypes.data - work.psi.ctypes.data) // work.psi.itemsize
            own = rounds.listed(fetch.receives.get(work.rank, ()), high)
            held = [MatrixRows.stored(*block) for block in own]
            for peer, part in transfers[each.number].borrowed.items():
                listed = rounds.listed(fetch.receives[peer], high)
                held += self._packed(listed, distance + part.start)[0]
            targets = _target_table(blocks[high], labelling, self._format.shard_bits)
            sources = _source_table(held, self._ownership)
            self._apply(work, each.scratches, fetch.batches, targets, sources, bits, lam, sums)
            for part in transfers[each.number].borrowed.values():
                work.note_copy(each.buffer[part], -1)

        borrow(work, transfers, self.scratch_doubles, lend, compute)

    def _packed(
        self, blocks: Iterable[tuple[Matrix, range, int]], offset: int
    ) -> tuple[list[MatrixRows], int]:
        """One after another from `offset`, and where they end."""
        packed = []
        for matrix, rows, high in blocks:
            packed.append(MatrixRows(matrix, rows, offset, len(rows) * matrix.width, high))
            offset += self._format.planes * packed[-1].plane
        return packed, offset

    def _bits(self, round_mask: int, part: Slice) -> Ints:
        each = self._format
        global_columns = ((1 << each.global_column_bits) - 1) << each.shard_bits
        keys = (((1 << each.global_bits) - 1) << each.shard_bits) | round_mask
        masks = each.column_mask, each.row_mask, global_columns, keys
        return np.array([each.column_bits, each.planes, *masks, *part], np.int64)

    def _apply(
        self,
        work: Workspace,
        scratches: Floats,
        batches: slice,
        targets: Ints,
        sources: Ints,
        bits: Ints,
        lam: Floats,
        sums: tuple[Ints, Ints],
    ) -> None:
        if not len(targets):
            return
        tables = self._tables
        products = len(lam if len(lam) else work.psi) * sum(self._costs[batches])
        work.team.run(
            kernel.apply_sector_paulis,
            scratches,
            tables.batches[batches],
            tables.factors,
            tables.terms,
            tables.coefficients,
            targets,
            sources,
            bits,
            self._string_tables,
            work.psi,
            lam,
            *sums,
            threads=1 + products // _PRODUCTS_A_THREAD,
        )


@checked_cache(64)
def _own_tables(ownership: Ownership, labelling: Labelling, rank: int) -> tuple[Ints, Ints]:
    blocks = [MatrixRows.stored(each, range(each.height)) for each in ownership.matrices_of(rank)]
    return _target_table(blocks, labelling, ownership.shard_bits), _source_table(blocks, ownership)


def _place(block: MatrixRows) -> tuple[int, int, int]:
    """The kernel's OFFSET, WIDTH and PLANE."""
    return block.offset - block.rows.start * block.matrix.width, block.matrix.width, block.plane


def _source_table(blocks: Iterable[MatrixRows], ownership: Ownership) -> Ints:
    assert ownership.sector
    rows = []
    for block in blocks:
        key = (block.matrix.prefix << ownership.shard_bits) | block.high
        key >>= ownership.sector.column_bits
        for ones in block.matrix.row_ones, block.matrix.column_ones:
            key = (key << kernel.COUNT_BITS) | ones
        rows.append((key, *_place(block)))
    return np.array(sorted(rows), np.int64).reshape(-1, 4)


def _target_table(blocks: Sequence[MatrixRows], labelling: Labelling, shard_bits: int) -> Ints:
    area = sum(len(each.rows) * each.matrix.width for each in blocks) // _TICKETS
    column_counts = string_counts(labelling.columns, labelling.order)[-1].tolist()
    rows, tickets = [], 0
    for block in (each for each in blocks if each.rows):
        matrix, local_label = block.matrix, labelling.local_label(block.matrix.prefix)
        start = matrix.prefix << shard_bits, *_place(block), matrix.row_ones, matrix.column_ones
        by_label = _rows_by_label(labelling, matrix.row_ones, block.rows)
        for label, (first, end) in enumerate(by_label):
            column_label = label ^ local_label
            if first == end or not (held := column_counts[matrix.column_ones][column_label]):
                continue
            width = LANES * _even_part(-(-held // LANES), kernel.MOST_COLUMNS // LANES)
            tall = _even_part(end - first, min(max(area // width, _FEWEST_ROWS), kernel.MOST_ROWS))
            tickets += -(-(end - first) // tall) * -(-held // width)
            rows.append((*start, label, column_label, first, end, tall, width, tickets))
    return np.array(rows, np.int64).reshape(-1, kernel.END_TICKET + 1)


@lru_cache(1024)
def _rows_by_label(labelling: Labelling, ones: int, rows: range) -> list[list[int]]:
    """Find for each label where these rows start and end among those that have it."""
    every = strings(len(labelling.rows), ones)
    ends = every[rows[0]], every[rows[-1]] + 1
    by_label = strings_by_label(labelling.rows, labelling.order, ones)
    return [each.searchsorted(ends).tolist() for each in by_label]


def _even_part(whole: int, most: int) -> int:
    """The size of the fewest equal parts that are at most `most`, rounded up."""
    return -(-whole // -(-whole // most))
