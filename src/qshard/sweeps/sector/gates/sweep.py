"""Consecutive gate passes of a sector, as tables for one kernel call.

A sector is stored as in string-based CI: a matrix with a row for each occupation string of one spin
and a column for each of the other. A pass takes a tile of a few qubits of each side. Fixing all
other qubits (the spectators) leaves a block, which is copied to the cache, rotated and copied back.

For example, take 2+2 electrons in 4+4 orbitals, and a tile of 2+2 qubits. Spectators with 1+1 ones
leave 1+1 for the tile, so those 4 blocks are 2 by 2 matrices. Blocks of one shape form a class, and
eight of them go through the same rotations at once, one in each SIMD lane. With labels, the
spectators also leave the tile one label, which is part of the class. The other terms are defined in
`kernels/sector/gates/tables.py`.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from math import comb

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import SectorGatePass
from qshard.arrays import Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.passes import run_gate_passes
from qshard.kernels.strings.tables import COUNTS, string_table
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache, unchanged
from qshard.numerics.exact import LIMBS
from qshard.numerics.gf2 import units
from qshard.state.blocks import adjacent_columns, block_classes, largest_block
from qshard.state.layout import Layout, bits_of, members_of
from qshard.state.ownership import Ownership
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.gates.factors import PhasedFactors
from qshard.sweeps.sector.gates.pairs import PatternSide, RotationTables
from qshard.sweeps.sector.gates.windows import WindowTables
from qshard.sweeps.tables import GrowingTable
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_LANE_SPECTATORS = 9
"""With fewer local spectators, many lanes stay empty. Labels need up to two more."""
_MOST_BLOCKS, _SPARE_DOUBLES = 4, 3 << 15
"""For blocks that are copied together. They may need so much more room than the largest block."""
_TRANSPOSE_COST, _CACHED_DOUBLES = 24, 1 << 19
"""In single copies. Only a vector that stays in the cache is copied one amplitude at a time."""
_COPY_ROTATIONS = 4
"""Copying a block in and out costs as much as this many rotations."""
_STEPS_A_THREAD = 1 << 15
"""Doubles times rotations, in a pass. With fewer, a thread waits longer than it works."""


class SectorGateSweep:
    """Gate passes bound to a layout and a sector's format."""

    def __init__(self, passes: Sequence[SectorGatePass], binding: Binding) -> None:
        assert binding.shape.sector
        self._binding, self._sector, self.length = binding, binding.shape.sector, len(passes)
        self._rotations, self._label_bits = RotationTables(), self._sector.order.bit_length() - 1
        self._classes, self._counts = GrowingTable(np.int64, 4), GrowingTable(np.int64, 2)
        self._windows = WindowTables(binding, self._rotations)
        self._classes_of: dict[tuple[int, int, int], tuple[int, int]] = {}
        layouts = accumulate(
            passes, lambda now, each: each.layout_after(now), initial=binding.layout
        )
        self._passes = np.array(list(map(self._add_pass, passes, layouts)))
        self._sizes, self.scratch_doubles = self._plan_scratch(passes)
        self._most_threads = max(map(self._useful_threads, passes))
        matrix_numbers = np.zeros((33, 33), np.int64)
        matrix_numbers[tuple(np.transpose(self._sector.counts))] = range(len(self._sector.counts))
        self._tables = (
            self._classes.whole(),
            self._counts.whole(),
            *self._rotations.tables(),
            *self._windows.tables(),
            matrix_numbers,
            string_table((0,) * binding.format.row_bits, 1),
        )
        step = -1 if binding.is_adjoint else 1
        rotations = [rotation for each in passes for rotation in each.rotations[::step]]
        self._factors = PhasedFactors(rotations, binding.is_adjoint, binding.shape.imaginary_mask)
        del self._rotations, self._windows

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        scratch, rows = work.team.scratch(self.scratch_doubles), self._passes[passes]
        rotations = int(rows[-1, t.END_ROTATION] - rows[0, t.FIRST_ROTATION]) // len(rows)
        steps = (len(work.psi) >> part.bits) * (_COPY_ROTATIONS + rotations)
        threads = min(work.team.size, 1 + steps // _STEPS_A_THREAD, self._most_threads)
        with unchanged("sines and cosines", self._factors.at(work.angles)) as factors:
            work.team.run(
                run_gate_passes,
                np.zeros(len(rows), np.int64),
                threads,
                self._sizes,
                rows,
                *self._tables,
                _shards(self._binding.ownership, work.rank),
                factors,
                work.psi,
                work.psi if work.lam is None else work.lam,
                *part,
                scratch,
                scratch.view(np.int64),
                work.angle_sums,
                work.checksum,
                threads=threads,
            )

    def _useful_threads(self, each: SectorGatePass) -> int:
        """Every pass moves the state between cores, which only a full set of lanes repays.

        In place that holds only for the long passes that free qubits allow.
        """
        if each.runs_in_place(self._sector.column_axes):
            return 1 << each.free.bit_count()
        spectators = self._binding.shape.qubits - each.tile.bit_count()
        return max(LANES, (1 << spectators) // LANES)

    def _add_pass(self, each: SectorGatePass, layout: Layout) -> Ints:
        rows, columns = each.tile & self._sector.row_axes, each.tile & self._sector.column_axes
        row, column_bits = np.zeros(t.PASS_COLUMNS, np.int64), self._binding.format.column_bits
        row[t.FIRST_ROTATION] = len(self._rotations.rows)
        imaginary = self._binding.shape.imaginary_mask
        sides = PatternSide(self._sector, rows, imaginary), PatternSide(self._sector, columns)
        flips = (rotation.x for rotation in each.rotations)
        assert not any(map(self._sector.label_of, flips)), "a rotation leaves the irrep"
        if each.grouped():
            row[t.FIRST_GROUP : t.IS_COMPLEX + 1] = self._windows.add(each, *sides)
        else:
            for rotation in list(_where_reached(each))[:: -1 if self._binding.is_adjoint else 1]:
                self._rotations.add(rotation, *sides)
        row[t.END_ROTATION] = len(self._rotations.rows)
        row[t.TILE_ROWS] = bits_of(rows, layout) >> column_bits
        row[t.TILE_COLUMNS] = bits_of(columns, layout)
        row[t.FIXED] = bits_of(each.unflipped & ~each.tile, layout)
        row[t.FIXED_VALUE] = bits_of(each.initial & ~each.tile, layout)
        row[t.FREE] = bits_of(each.free, layout)
        row[t.IN_PLACE] = each.runs_in_place(self._sector.column_axes)
        sequential = self._sequential(each, layout)
        row[t.SEQUENTIAL] = sum(sequential)
        counted = rows.bit_count(), columns.bit_count() + len(sequential)
        row[t.FIRST_CLASS : t.END_CLASS + 1] = self._add_classes(each.free, *counted)
        self._describe_tile(each, layout, row)
        row[t.AXES :][: len(layout)] = layout
        return row

    def _describe_tile(self, each: SectorGatePass, layout: Layout, row: Ints) -> None:
        """Where the bits of its patterns lie, and their labels."""
        sector, after = self._sector, each.layout_after(layout)
        rows, columns = (
            members_of(each.tile & side) for side in (sector.row_axes, sector.column_axes)
        )
        before, later = ([sector.label_of(1 << axis) for axis in own] for own in (layout, after))
        run_bits = next(
            (bit for bit, axis in enumerate(layout) if axis not in columns), len(layout)
        )
        assert before[run_bits:] == later[run_bits:], "a block would be written to other places"
        for first, values in {
            t.ROW_PLACES: [layout.index(axis) - self._binding.format.column_bits for axis in rows],
            t.READ_ORDER: [columns.index(axis) for axis in layout if axis in columns],
            t.WRITE_ORDER: [columns.index(axis) for axis in after if axis in columns],
            t.ROW_LABELS: [before[layout.index(axis)] for axis in rows],
            t.COLUMN_LABELS: [before[layout.index(axis)] for axis in columns],
            t.LABEL_MASKS: [
                sum((label >> place & 1) << bit for bit, label in enumerate(before))
                for place in range(self._label_bits)
            ],
        }.items():
            row[first:][: len(values)] = values

    def _sequential(self, each: SectorGatePass, layout: Layout) -> list[int]:
        """Low column spectators whose values a thread takes in turn, not side by side in the lanes.

        Blocks that differ in them share cache lines. Enough spectators are left to fill the lanes.
        """
        stored, busy = self._binding.format, bits_of(each.tile | each.unflipped, layout)
        spare = ((stored.row_mask | stored.column_mask) & ~busy).bit_count() - _LANE_SPECTATORS
        busy |= bits_of(each.free, layout)
        if not each.tile & self._sector.column_axes:
            return []
        adjacent = stored.column_mask & ~busy & adjacent_columns(self._sector.order)
        return units(adjacent)[: max(0, spare - min(2, self._label_bits))]

    def _add_classes(self, free: int, rows: int, columns: int) -> tuple[int, int]:
        if (free, rows, columns) not in self._classes_of:
            first = self._classes.length
            for each in block_classes(self._sector.without_ones_in(free), rows, columns):
                start, middle = (
                    self._counts.add(each.spectators),
                    self._counts.add(each.submatrices),
                )
                self._classes.add([start, middle, middle, self._counts.length])
            self._classes_of[free, rows, columns] = first, self._classes.length
        return self._classes_of[free, rows, columns]

    def _plan_scratch(self, passes: Sequence[SectorGatePass]) -> tuple[Ints, int]:
        """The kernel's `sizes`, and the length of a thread's scratch."""
        stored, vectors = self._binding.format, 1 + self._binding.is_adjoint
        sector, order = self._sector, self._sector.order
        masks = {each.tile for each in passes if not each.runs_in_place(sector.column_axes)}
        sides = np.bitwise_count(self._passes[:, [t.TILE_ROWS, t.TILE_COLUMNS]])
        tiles, (rows, columns) = np.unique(sides, axis=0).tolist(), sides.max(axis=0).tolist()
        element = LANES * vectors * stored.planes
        doubles = {tile: element * largest_block(sector, tile) for tile in masks}
        of_rows = [own for tile, own in doubles.items() if not tile & sector.column_axes]
        largest = max(doubles.values(), default=0)
        block = max(of_rows, default=largest) | (LANES * vectors)
        blocks = min(_MOST_BLOCKS, (largest + _SPARE_DOUBLES) // block) if of_rows else 1
        shapes = [
            [(1, comb(down, i), comb(across, j)) for i, j in each.submatrices]
            for down, across in tiles
            for each in block_classes(sector, down, across)
        ]
        submatrices, heights, widths = np.max([np.sum(each, axis=0) for each in shapes], axis=0)
        offsets = int(order * submatrices + stored.planes * heights + widths)
        column_bits, row_bits = stored.column_bits, stored.row_bits
        free_bits = max(each.free.bit_count() for each in passes)
        lengths = (
            t.CLASS_LANES + order * max(end - first for first, end in self._classes_of.values()),
            *(
                COUNTS + order * (n + 1) ** 2
                for n in (column_bits, row_bits, column_bits, free_bits)
            ),
            (rows + 1) * order * t.MOST_ONES,
            1 << rows,
            *[1 << columns] * 3,
            t.SUBMATRIX_WORDS * order * int(submatrices),
            LANES * stored.planes * int(heights),
            t.RUN_WORDS * int(widths),
            2 * LIMBS * max(len(each.rotations) for each in passes),
            t.ROOM_DOUBLES * bool(self._passes[:, t.END_GROUP].any()),
            max(largest, blocks * block, 3 << max(rows, columns), offsets),
        )
        *starts, end = accumulate(length + -length % LANES for length in lengths)
        square = _TRANSPOSE_COST if self._binding.ownership.most_doubles < _CACHED_DOUBLES else 0
        bits = row_bits, column_bits, stored.global_column_bits
        group = self._label_bits, sector.irrep
        return np.array(
            [*bits, stored.planes, vectors, *group, block, blocks, square, *starts]
        ), end


def _where_reached(each: SectorGatePass) -> Iterator[RealRotation]:
    """Give each rotation a condition for every qubit of the tile that is still unflipped."""
    unflipped = each.unflipped & each.tile
    for rotation in each.rotations:
        if unflipped := unflipped & ~rotation.x:
            more = tuple((qubit, int(bool(each.initial & qubit))) for qubit in units(unflipped))
            yield replace(rotation, conditions=rotation.conditions + more)
        else:
            yield rotation


@checked_cache(64)
def _shards(ownership: Ownership, rank: int) -> Ints:
    """The kernel's table of this rank's shards: their global bits and where their matrices lie."""
    stored = ownership.sector
    assert stored
    rows = {stored.prefix(shard): row for row, shard in enumerate(ownership.shards_of(rank))}
    table = np.zeros((len(rows), t.MATRICES + t.MATRIX_WORDS * len(stored.counts)), np.int64)
    table[:, t.PREFIX] = list(rows)
    for each in ownership.matrices_of(rank):
        global_rows = (each.prefix >> stored.global_column_bits).bit_count()
        ones = each.row_ones + global_rows, each.column_ones + each.prefix.bit_count() - global_rows
        own = table[rows[each.prefix], t.MATRICES + t.MATRIX_WORDS * stored.counts.index(ones) :]
        own[: t.MATRIX_WORDS] = each.offset, each.width, each.height * each.width
    return table
