"""Consecutive tile passes, as tables for one kernel call."""

from array import array
from collections.abc import Iterator, Sequence

import numpy as np

from qshard.arithmetic import gate_passes as stored
from qshard.arithmetic.gate_passes import RealRotation, RegisterGroup, TilePass
from qshard.arrays import Floats, Ints
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.groups import parts
from qshard.kernels.gates.merged import TABLE_DOUBLES
from qshard.kernels.gates.passes import run_passes
from qshard.kernels.vector import LANE_BITS, LANES
from qshard.numerics import gf2
from qshard.numerics.gf2 import Basis, combine, dot, restrict, units
from qshard.state.layout import Layout
from qshard.sweeps.binding import Binding
from qshard.sweeps.gates.copies import copy_table, strides
from qshard.sweeps.gates.factors import RotationFactors
from qshard.sweeps.gates.launch import GateSweep
from qshard.sweeps.tables import aligned
from qshard.sweeps.workspace import Workspace

_LANE_MASK = LANES - 1
_MOST_REGISTER_BITS = _BLOCK_BITS_AT_A_TIME = 4
_DENSE_SUBTILE_RANK = 7


class TiledSweep(GateSweep):
    """Consecutive tile passes, bound to a layout."""

    def __init__(self, passes: Sequence[TilePass], binding: Binding) -> None:
        shard_bits, adjoint = binding.shard_bits, binding.is_adjoint
        vectors = 1 + adjoint
        builder = _TileTables(binding.layout, shard_bits, vectors)
        rows = np.array([builder.add_pass(each) for each in passes])
        tables = (
            rows,
            _table(builder.steps, t.STEP_COLUMNS),
            _table(builder.rotation_rows, t.ROTATION_COLUMNS),
            _table(builder.conditions, 3),
            aligned(np.array(builder.copies)),
            aligned(np.array(builder.entries)),
        )
        factors, tile_bits = (
            RotationFactors(builder.rotations, adjoint),
            int(rows[:, t.TILE_BITS].max()),
        )
        super().__init__(run_passes, tables, factors, tile_bits, shard_bits, vectors)
        self._slots = vectors << max(tile_bits, LANE_BITS + _MOST_REGISTER_BITS)
        most_rotations = int((rows[:, t.END_ROTATION] - rows[:, t.FIRST_ROTATION]).max())
        self.scratch_doubles = self._slots + t.SLOT * most_rotations + TABLE_DOUBLES

    def _last_arguments(self, work: Workspace) -> tuple[int, Ints, Ints]:
        return self._slots, work.angle_sums, work.checksum


class _TileTables:
    """Builds the tables of `kernels.gates.tables`, pass after pass."""

    def __init__(self, layout: Layout, shard_bits: int, vectors: int) -> None:
        self._layout = layout
        self._shard_bits = shard_bits
        self._vectors = vectors
        self.steps: list[list[int]] = []
        self.copies: list[Ints] = []
        self.entries = array("d")
        self.rotations: list[RealRotation] = []
        self.rotation_rows: list[list[int]] = []
        self.conditions: list[list[int]] = []

    def add_pass(self, each: TilePass) -> Ints:
        row = np.zeros(t.PASS_COLUMNS, np.int64)
        row[t.TILE_BITS], row[t.SIGN] = each.tile_bits, each.sign
        self._place(each, row)
        row[t.FIRST_LIVE] = len(self.conditions)
        self.conditions += [[mask, value, 0] for mask, value in each.live]
        row[t.END_LIVE] = len(self.conditions)
        row[t.FIRST_STEP], row[t.FIRST_ROTATION] = len(self.steps), len(self.rotations)
        whole = tuple(units((1 << each.tile_bits) - LANES))
        for step in _with_dense_runs(each.steps):
            match step:
                case RegisterGroup():
                    self._add_subtiles(_subtile_of(step, whole), [step], whole)
                case stored.SubtileGroups():
                    self._add_subtiles(step.dimensions, step.groups, whole)
                case list():
                    span = Basis(stored.flips_of(step))
                    span.extend(whole, _DENSE_SUBTILE_RANK)
                    self._add_subtiles(span.vectors, step, whole)
                case stored.ChangeCoordinates():
                    self._add_coordinate_change(step)
                case stored.MergedRotations():
                    self._add_merged(step.rotations, whole)
                case RealRotation():
                    self._add_pairs(step, each.tile_bits)
        row[t.END_STEP], row[t.END_ROTATION] = len(self.steps), len(self.rotations)
        return row

    def _place(self, each: TilePass, row: Ints) -> None:
        """Where each tile lies. It is copied in the order of memory."""
        bits, tile_mask = _bits_by_axis(self._layout), (1 << each.tile_bits) - 1
        self._layout = each.layout_after(self._layout)
        tile = gf2.echelon_form(combine(bits, axes) for axes in each.source[: each.tile_bits])
        outer = ((1 << len(bits)) - 1) & ~Basis(tile).pivots
        row[t.OUTER_MASK] = outer & ((1 << self._shard_bits) - 1)
        inside = []
        for shifts, places, axis_bits in (
            (t.READ_SHIFTS, each.source, bits),
            (t.WRITE_SHIFTS, each.target, _bits_by_axis(self._layout)),
        ):
            index_of = Basis(combine(axis_bits, axes) for axes in places).coordinates
            inside.append([self._in_scratch(index_of(vector)) for vector in tile])
            for unit in units(outer):
                index, bit = index_of(unit), unit.bit_length() - 1
                row[t.LABELS + bit] = index & ~tile_mask
                row[shifts + bit] = self._in_scratch(index & tile_mask)
        row[t.GATHER], row[t.SCATTER] = len(self.copies), len(self.copies) + 1
        self.copies += [copy_table(tile, inside[0]), copy_table(inside[1], tile)]

    def _add_coordinate_change(self, change: stored.ChangeCoordinates) -> None:
        self.steps.append([t.CHANGE_COORDINATES, 0, 0, 0, 0, len(self.copies)])
        sides = change.places, units((1 << len(change.places)) - 1)
        self.copies.append(copy_table(*([*map(self._in_scratch, side)] for side in sides)))

    def _in_scratch(self, index: int) -> int:
        return ((index & ~_LANE_MASK) * self._vectors) | (index & _LANE_MASK)

    def _add_rotation(self, rotation: RealRotation, code: int = 0, leads: bool = True) -> None:
        self.rotations.append(rotation)
        self.rotation_rows.append([rotation.x, rotation.z, code, rotation.angle, leads])

    def _add_subtiles(
        self,
        dimensions: Sequence[int],
        members: Sequence[RegisterGroup | stored.DenseBlock],
        whole: Sequence[int],
    ) -> None:
        inner, first = gf2.echelon_form(dimensions), len(self.steps)
        outer = Basis(inner).extend(whole)
        for member in members:
            if isinstance(member, RegisterGroup):
                self._add_group(member, inner)
            else:
                self._add_dense_block(member, inner)
        counts = len(outer), len(inner), len(self.steps) - first
        self.steps.insert(
            first, [t.SUBTILES, 0, 0, 0, 0, *counts, *strides(inner), *strides(outer)]
        )

    def _add_group(self, group: RegisterGroup, subtile: list[int]) -> None:
        basis, left = Basis(group.registers), iter(group.rotations)
        masks = [(basis.coordinates(r.x), restrict(r.z, group.registers)) for r in group.rotations]
        start = len(self.rotations)
        for registers, codes in parts(group.registers, masks, self._vectors == 2):
            first = len(self.rotations)
            for code in codes:
                self._add_rotation(next(left), code, leads=len(self.rotations) == start)
            blocks = gf2.null_space(subtile, units(Basis(registers).pivots))
            row = [t.GROUP, first, len(self.rotations), 0, 0, 0, len(blocks), 0, *strides(blocks)]
            offsets = [self._vectors * register for register in registers]
            self.steps.append([*_padded(row, t.REGISTERS), *offsets, LANES])

    def _add_dense_block(self, dense: stored.DenseBlock, subtile: list[int]) -> None:
        first = len(self.conditions)
        self.conditions += [
            [*zero, flip] for zero, flip in zip(dense.zeros, dense.flips, strict=True)
        ]
        blocks = gf2.null_space(subtile, (mask for mask, _ in dense.zeros))
        # In the adjoint the second block is lam's. A tile of one block multiplies it twice over.
        other = blocks.pop(0) if blocks and self._vectors == 1 else 0
        ranges = [0, 0, first, len(self.conditions)]
        row = [t.DENSE_BLOCK, *ranges, len(self.entries), len(blocks), other, *strides(blocks)]
        row = _padded(row, t.FLIPS) + [self._vectors * flip for flip in dense.flips]
        self.steps.append(_padded(row, t.SIGNS) + [z for _, _, z in dense.strings])
        entries = _by_lane(dense)
        # The kernel goes column by column, and the adjoint wants the transpose.
        self.entries.frombytes(entries.transpose(2 - self._vectors, self._vectors - 1, 2).tobytes())

    def _add_merged(self, rotations: Sequence[RealRotation], whole: Sequence[int]) -> None:
        signs, first = [rotation.z for rotation in rotations], len(self.rotations)
        pairs = gf2.null_space(whole, [1 << rotations[0].x.bit_length() - 1])
        inner = gf2.null_space(pairs, signs)
        classes = [
            each | sum(dot(each, z) << bit for bit, z in enumerate(signs)) << t.MOST_TILE_BITS
            for each in Basis(inner).extend(pairs)
        ]
        for rotation in rotations:
            self._add_rotation(rotation, leads=False)
        row = [t.MERGED, first, len(self.rotations), 0, 0, len(classes), len(inner), 0]
        self.steps.append(row + strides(inner) + strides(classes))

    def _add_pairs(self, rotation: RealRotation, tile_bits: int) -> None:
        vector_mask, first = (1 << tile_bits) - LANES, len(self.conditions)
        by_lane, rest = gf2.eliminate(rotation.conditions, _LANE_MASK)
        by_vector, by_tile = gf2.eliminate(rest, vector_mask)
        self.conditions += [[*each, 0] for each in by_tile] + [[*each] for each in by_vector]
        self.conditions += [[mask, value, t.BY_LANE] for mask, value, _ in by_lane]
        half = (1 << rotation.x.bit_length()) >> 1
        pairs = gf2.null_space(units(vector_mask), [*(each[0] for each in by_vector), half])
        inner = gf2.null_space(pairs, [*(each[0] for each in by_lane), rotation.z])
        classes = Basis(inner).extend(pairs)
        ranges = [len(self.rotations), len(self.rotations) + 1, first, len(self.conditions)]
        walks = strides(inner) + strides(classes)
        self.steps.append([t.PAIRS, *ranges, len(classes), len(inner), 0, *walks])
        self._add_rotation(rotation)


def _bits_by_axis(layout: Layout) -> list[int]:
    return [1 << layout.index(axis) for axis in range(len(layout))]


def _with_dense_runs(
    steps: Sequence[stored.TileStep],
) -> Iterator[stored.TileStep | list[stored.DenseBlock]]:
    """Consecutive dense blocks that fit one subtile come as a list. That changes no rounding."""
    run: list[stored.DenseBlock] = []
    for step in steps:
        if not isinstance(step, stored.DenseBlock):
            yield from [run, step] if run else [step]
            run = []
        elif len(Basis(stored.flips_of([*run, step]))) > _DENSE_SUBTILE_RANK:
            yield run
            run = [step]
        else:
            run.append(step)
    if run:
        yield run


def _subtile_of(group: RegisterGroup, whole: Sequence[int]) -> list[int]:
    """The same blocks in the same order, some at a time, for a CPU that cuts the group in parts."""
    span = Basis(register for register in group.registers if register <= sum(whole))
    span.extend(whole, len(span) + _BLOCK_BITS_AT_A_TIME)
    return span.vectors


def _by_lane(dense: stored.DenseBlock) -> Floats:
    """The matrix as each lane sees it, in a block whose first lane has all the bits zero."""
    size = len(dense.matrix)
    strings = [stored.pauli_image(dense.strings, state) for state in range(size)]
    matrices = []
    for lane in range(LANES):
        own = restrict(lane, [mask for mask, _ in dense.zeros])
        signs = np.array([1 - 2 * (s ^ dot(z, lane ^ strings[own][1])) for s, _, z in strings])
        states = np.arange(size) ^ own
        matrices.append((signs[:, None] * dense.matrix * signs)[np.ix_(states, states)])
    return np.stack(matrices, axis=2)


def _table(rows: list[list[int]], columns: int) -> Ints:
    return np.array([_padded(row, columns) for row in rows], np.int64).reshape(-1, columns)


def _padded(row: list[int], columns: int) -> list[int]:
    return row + [0] * (columns - len(row))
