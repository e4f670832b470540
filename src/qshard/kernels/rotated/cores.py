"""The unrolled products of a hop: one small symmetric matrix for each core of a chunk.

A *core* is a string less one electron, and its *members* are the strings that have one more.
Member j gets the sum of (-1)^(i + j) weight[i, j] x[i], added to y[j] in ascending order of i.
That order fixes the bits, however the products are tiled.

A core's *list* has its members' offsets, then their columns and then their rows in the triangle of
weights. It is the sum of a chunk's part and a low core's, and is made while the core before it is
multiplied. So are the weights within a spin, which differ from core to core by a tabled step.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import ir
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
    emit_in_order,
    emit_load,
    emit_opaque,
    emit_store,
    pointer_to,
)
from qshard.kernels.rotated.cases import cases
from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    broadcast,
    call_llvm,
    instruction,
    prefetch_address,
)

_OFFSETS = ir.VectorType(I32, at.SHORT_LIST)
_LOW_OFFSETS = ir.VectorType(I16, at.SHORT_LIST)
_PLACES = ir.VectorType(I16, 2 * at.SHORT_LIST)
_COLUMNS_AT, _ROWS_AT = 4 * at.SHORT_LIST, 6 * at.SHORT_LIST
_LOW_BYTES = 6 * at.SHORT_LIST
_NARROW_TARGETS = 6
"""With 16 registers of 4 doubles, so many sums leave room for a source and a weight."""


class _Core(NamedTuple):
    """Emits the product of one core."""

    builder: Any
    members: int
    listed: Any
    x: Any
    y: Any
    lane_weights: Any
    """None if all lanes share the weights that follow the list."""

    def multiply(self) -> None:
        if WIDE:
            self._multiply_triangle()
            return
        tiles = -(-self.members // _NARROW_TARGETS)
        for tile in range(tiles):
            first, end = (edge * self.members // tiles for edge in (tile, tile + 1))
            self._multiply_tile(range(first, end))

    def _multiply_triangle(self) -> None:
        """Hold all members in registers, so that each weight is loaded once and used twice."""
        sources, sums, columns = [], {}, []
        for j in range(self.members):
            offset, row = self._offset(j), self._row(j)
            sources.append(emit_load(self.builder, DOUBLES, self.x, offset))
            sums[j] = emit_load(self.builder, DOUBLES, self.y, offset)
            columns.append(self._column(j))
            for i in range(j + 1):
                weight = self._weight(row, columns[i])
                sums[j] = self._add(sums[j], weight, sources[i], i + j)
                if i < j:
                    sums[i] = self._add(sums[i], weight, sources[j], i + j)
        self._store(sums)

    def _multiply_tile(self, targets: range) -> None:
        sums = {j: emit_load(self.builder, DOUBLES, self.y, self._offset(j)) for j in targets}
        for i in range(self.members):
            core = self._replace(listed=emit_opaque(self.builder, self.listed))
            source = emit_load(self.builder, DOUBLES, self.x, core._offset(i))
            row, column = core._row(i), core._column(i)
            for j in targets:
                place = (row, core._column(j)) if j <= i else (core._row(j), column)
                sums[j] = self._add(sums[j], self._weight(*place), source, i + j)
        self._store(sums)

    def _offset(self, member: int) -> Any:
        return emit_load(self.builder, I32, self.listed, 4 * member)

    def _column(self, member: int) -> Any:
        return emit_load(self.builder, I16, self.listed, _COLUMNS_AT + 2 * member)

    def _row(self, member: int) -> Any:
        builder = self.builder
        row = emit_load(builder, I16, self.listed, _ROWS_AT + 2 * member)
        if self.lane_weights is None:
            return emit_opaque(builder, builder.add(self.listed, row))
        return emit_opaque(builder, builder.add(self.lane_weights, row))

    def _weight(self, row: Any, column: Any) -> Any:
        builder = self.builder
        if self.lane_weights is None:
            return broadcast(builder, emit_load(builder, F64, row, column, at.LIST_BYTES))
        return emit_load(builder, DOUBLES, row, column)

    def _add(self, total: Any, weight: Any, source: Any, swaps: int) -> Any:
        signed = self.builder.fneg(source) if swaps % 2 else source
        added = call_llvm(self.builder, "llvm.fma.v8f64", DOUBLES, signed, weight, total)
        return emit_in_order(self.builder, added)

    def _store(self, sums: dict[int, Any]) -> None:
        for member, total in sums.items():
            emit_store(self.builder, total, self.y, self._offset(member))


def _emit_chunk(
    builder: Any,
    group: Any,
    number: Any,
    panels: tuple[Any, Any],
    spare: Any,
    lanes: int,
    emit_core: Callable[..., None],
) -> None:
    """Call `emit_core(members, low core, list, next list)` in a loop for each size.

    Each weight has so many `lanes`.
    """

    def row_of(table: int, size: int, index: Any) -> Any:
        return builder.add(emit_load(builder, I64, group, 8 * table), builder.mul(index, I64(size)))

    def make_list(low: Any, listed: Any) -> None:
        low_offsets = builder.zext(emit_load(builder, _LOW_OFFSETS, low), _OFFSETS)
        low_places = emit_load(builder, _PLACES, low, 2 * at.SHORT_LIST)
        emit_store(builder, builder.add(offsets, low_offsets), listed)
        scaled = builder.mul(builder.add(places, low_places), _PLACES([lanes] * _PLACES.count))
        emit_store(builder, scaled, listed, _COLUMNS_AT)

    chunk = row_of(at.CHUNKS, 8 * at.CHUNK_WORDS, number)
    offsets = emit_load(builder, _OFFSETS, row_of(at.OFFSETS, LINE, number))
    places = emit_load(builder, _PLACES, row_of(at.PLACES, LINE, number))
    first_low = row_of(at.LOW_CORES, _LOW_BYTES, emit_load(builder, I64, chunk, 8 * at.FIRST_LOW))
    fetches = row_of(at.FETCHED, 4 * at.FETCHES, emit_load(builder, I64, chunk, 8 * at.FIRST_CORE))
    cores = emit_load(builder, I64, chunk, 8 * at.CORES)
    size = emit_load(builder, I64, group, 8 * at.MEMBERS)
    both = builder.xor(spare, builder.add(spare, I64(at.CORE_BYTES)))
    current = cgutils.alloca_once_value(builder, spare)
    make_list(first_low, spare)
    for members in cases(builder, size, range(1, at.MOST_UNROLLED + 1)):
        with cgutils.for_range(builder, cores) as core:
            low = builder.add(first_low, builder.mul(core.index, I64(_LOW_BYTES)))
            listed = builder.load(current)
            coming = builder.xor(listed, both)
            make_list(builder.add(low, I64(_LOW_BYTES)), coming)
            own = builder.mul(core.index, I64(4 * at.FETCHES))
            for fetch in range(at.FETCHES):
                offset = emit_load(builder, I32, fetches, own, 4 * fetch)
                for panel in panels:
                    prefetch_address(builder, pointer_to(builder, F64, panel, offset), 2)
            emit_core(members, low, listed, coming)
            builder.store(coming, current)


@instruction(types.void, *[types.int64] * 6)
def multiply_by_lane(
    builder: Any, group: Any, chunk: Any, x: Any, y: Any, spare: Any, weights: Any
) -> None:
    """Multiply a chunk's cores by weights that differ from lane to lane."""

    def emit_core(members: int, low: Any, listed: Any, coming: Any) -> None:
        _Core(builder, members, listed, x, y, weights).multiply()

    _emit_chunk(builder, group, chunk, (x, y), spare, LANES, emit_core)


@instruction(types.void, *[types.int64] * 6)
def multiply_by_core(
    builder: Any, group: Any, chunk: Any, x: Any, y: Any, spare: Any, steps: Any
) -> None:
    """Multiply a chunk's cores by their own weights. Those of the first must follow its list."""
    size = emit_load(builder, I64, group, 8 * at.PAIR_BYTES)

    def emit_core(members: int, low: Any, listed: Any, coming: Any) -> None:
        step = builder.add(steps, builder.mul(emit_load(builder, I16, low, _LOW_BYTES - 2), size))
        with cgutils.for_range_slice(builder, I64(0), size, I64(3 * LINE)) as (start, _):
            place = emit_opaque(builder, start)
            for part in range(0, 3 * LINE, LINE):
                weights = emit_load(builder, DOUBLES, listed, place, at.LIST_BYTES + part)
                moved = builder.fadd(weights, emit_load(builder, DOUBLES, step, place, part))
                emit_store(builder, moved, coming, place, at.LIST_BYTES + part)
        _Core(builder, members, listed, x, y, None).multiply()

    _emit_chunk(builder, group, chunk, (x, y), spare, 1, emit_core)
