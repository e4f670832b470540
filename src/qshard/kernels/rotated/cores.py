"""The unrolled products of a hop: one small symmetric matrix for each core of a chunk.

A *core* is a string less one electron, and its *members* are the strings that have one more.
Member j gets the sum of (-1)^(i + j) weight[i, j] x[i], added to y[j] in ascending order of i.
That order fixes the bits, however the products are tiled.

Loads bound the speed. The cores of a *chunk* share their upper empty orbitals, so those members
advance with one pointer, and the weights among them can stay in registers.
"""

from itertools import pairwise, product
from typing import Any

from numba import types
from numba.core import cgutils

from qshard.kernels.registers import WIDE
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    F64,
    I16,
    I32,
    I64,
    LINE,
    emit_load,
    emit_opaque,
    emit_store,
    pointer_to,
)
from qshard.kernels.rotated.cases import cases
from qshard.kernels.rotated.parts import PART, PART_OFFSETS, emit_fma, emit_in_order, emit_spread
from qshard.kernels.vector import DOUBLES, instruction, prefetch_address

_REGISTERS = 32 if WIDE else 16
_MOST_HELD = 15 if WIDE else 6
"""So many members fit the registers, each with its source and its sum."""


class _ChunkLoop:
    """Emits the loop over a chunk's cores, for weights that differ from lane to lane."""

    def __init__(self, builder: Any, members: int, upper: Any, weights: Any) -> None:
        self._builder, self._members, self._weights = builder, members, weights
        self._lower = at.lower_members(members)
        self._spare_registers = max(0, _REGISTERS - 2 * members - 2) if WIDE else 0
        self._upper = {
            (member, field): self._read(upper, member - self._lower, field)
            for member in range(self._lower, members)
            for field in (at.OFFSET, at.COLUMN, at.ROW)
        }
        self._kept: dict[tuple[int, int], Any] = {}
        self._fill_registers()

    def _fill_registers(self) -> None:
        pairs = [(i, j) for i in range(self._lower, self._members) for j in range(i, self._members)]
        self._kept = {
            pair: self._weight(*pair, 0, {}) for pair in pairs[::-1][: self._spare_registers]
        }

    def _advance(self, scheduled: Any) -> None:
        """Get ready for the next core."""

    def emit(self, x: Any, y: Any, lower: Any, schedule: Any, cores: Any) -> None:
        builder = self._builder
        strides = LINE, LINE, at.MEMBER_BYTES * self._lower, 4 * at.SCHEDULE_ENTRIES
        cursors = [cgutils.alloca_once_value(builder, start) for start in (x, y, lower, schedule)]
        end = builder.add(schedule, builder.mul(cores, I64(strides[-1])))
        body, after = builder.append_basic_block("core"), builder.append_basic_block("chunk.end")
        builder.branch(body)
        builder.position_at_end(body)
        self._x, self._y, self._listed, scheduled = places = list(map(builder.load, cursors))
        self._prefetch(emit_load(builder, I32, scheduled, 4 * at.FETCH))
        second = emit_load(builder, I32, scheduled, 4 * at.SECOND_FETCH)
        with builder.if_then(builder.icmp_unsigned("!=", second, I64(0))):
            self._prefetch(second)
        tiles = -(-self._members // _MOST_HELD)
        edges = [-(-tile * self._members // tiles) for tile in range(tiles + 1)]
        for part, (first, last) in product(PART_OFFSETS, pairwise(edges)):
            self._multiply_tile(part, range(first, last))
        self._advance(scheduled)
        for cursor, place, stride in zip(cursors, places, strides, strict=True):
            builder.store(emit_opaque(builder, builder.add(place, I64(stride))), cursor)
        builder.cbranch(builder.icmp_unsigned("!=", builder.load(cursors[-1]), end), body, after)
        builder.position_at_end(after)

    def _prefetch(self, offset: Any) -> None:
        for panel, string in product((self._x, self._y), range(at.STRINGS_A_FETCH)):
            signed = self._builder.sext(self._builder.trunc(offset, I32), I64)
            place = pointer_to(self._builder, F64, panel, signed, LINE * string)
            prefetch_address(self._builder, place, 2)

    def _multiply_tile(self, part: int, held: range) -> None:
        """Multiply some members with each other and all later ones. Each weight serves twice.

        The lower members' columns go first, which frees their registers for the upper ones.
        """
        builder, sources, sums = self._builder, {}, {}
        cut = self._lower if len(held) == self._members else held.stop
        for some in range(held.start, cut), range(cut, held.stop):
            known: dict[tuple[int, int], Any] = {}
            for j in range(some.start, self._members) if some else ():
                if j not in sums:
                    offset = self._field(j, at.OFFSET, {})
                    sources[j] = emit_load(builder, PART, self._x, offset, part)
                    sums[j] = emit_load(builder, PART, self._y, offset, part)
                for i in range(some.start, min(some.stop, j + 1)):
                    weight = self._kept.get((i, j)) or self._weight(i, j, part, known)
                    sums[j] = self._add(sums[j], weight, sources[i], i + j)
                    if i < j:
                        sums[i] = self._add(sums[i], weight, sources[j], i + j)
                if j not in held:
                    emit_store(builder, sums[j], self._y, offset, part)
            for j in some:
                emit_store(builder, sums[j], self._y, self._field(j, at.OFFSET, {}), part)

    def _read(self, table: Any, number: int, field: int) -> Any:
        builder, place = self._builder, at.MEMBER_BYTES * number + field
        if field == at.OFFSET:
            return builder.sext(builder.load(pointer_to(builder, I32, table, place)), I64)
        value = emit_load(builder, I16, table, place)
        return emit_opaque(builder, builder.add(self._weights, value)) if field == at.ROW else value

    def _field(self, member: int, field: int, known: dict[tuple[int, int], Any]) -> Any:
        """Return a member's offset, row or column. It is loaded only if it is not `known`."""
        if member >= self._lower:
            return self._upper[member, field]
        if (member, field) not in known:
            known[member, field] = self._read(self._listed, member, field)
        return known[member, field]

    def _weight(self, i: int, j: int, part: int, known: dict[tuple[int, int], Any]) -> Any:
        row, column = self._field(j, at.ROW, known), self._field(i, at.COLUMN, known)
        return self._load_weight(row, column, part)

    def _load_weight(self, row: Any, column: Any, part: int) -> Any:
        return emit_load(self._builder, PART, row, column, part)

    def _add(self, total: Any, weight: Any, source: Any, swaps: int) -> Any:
        signed = self._builder.fneg(source) if swaps % 2 else source
        return emit_in_order(self._builder, emit_fma(self._builder, signed, weight, total))


class _SteppingLoop(_ChunkLoop):
    """Emits the loop for weights that all lanes share, and that change from core to core."""

    def _fill_registers(self) -> None:
        builder = self._builder
        self._copies = [
            cgutils.alloca_once_value(builder, emit_load(builder, DOUBLES, self._weights, LINE * k))
            for k in range(min(self._spare_registers, at.unrolled_vectors(self._members)))
        ]

    def _load_weight(self, row: Any, column: Any, part: int) -> Any:
        return emit_spread(self._builder, emit_load(self._builder, F64, row, column))

    def _advance(self, scheduled: Any) -> None:
        """Add the step to the next core's weights."""
        builder, weights = self._builder, self._weights
        steps, size = (emit_load(builder, I64, weights, place) for place in (-16, -8))
        step = builder.add(steps, emit_load(builder, I32, scheduled, 4 * at.STEP))
        unrolled = at.unrolled_vectors(self._members)

        def add_step(before: Any, place: Any) -> Any:
            after = builder.fadd(before, emit_load(builder, DOUBLES, step, place))
            emit_store(builder, after, weights, place)
            return after

        for number, copy in enumerate(self._copies):
            builder.store(add_step(builder.load(copy), LINE * number), copy)
        for place in range(LINE * len(self._copies), LINE * unrolled, LINE):
            add_step(emit_load(builder, DOUBLES, weights, place), place)
        with cgutils.for_range_slice(builder, I64(LINE * unrolled), size, I64(LINE)) as (index, _):
            place = emit_opaque(builder, index)
            add_step(emit_load(builder, DOUBLES, weights, place), place)


def _multiplier(loop: type[_ChunkLoop]) -> Any:
    def multiply(
        builder: Any,
        members: Any,
        upper: Any,
        weights: Any,
        x: Any,
        y: Any,
        lower: Any,
        schedule: Any,
        cores: Any,
    ) -> None:
        for size in cases(builder, members, range(1, at.MOST_UNROLLED + 1)):
            loop(builder, size, upper, weights).emit(x, y, lower, schedule, cores)

    return instruction(types.void, *[types.int64] * 8)(multiply)


multiply_by_lane = _multiplier(_ChunkLoop)
multiply_by_core = _multiplier(_SteppingLoop)
