"""The unrolled products of a hop: one small symmetric matrix for each core of a chunk.

A *core* is a string less one electron, and its *members* are the strings that have one more.
Member j gets the sum of (-1)^(i + j) weight[i, j] x[i], added to y[j] in ascending order of i.
That order fixes the bits, however the products are tiled.

Loads bound the speed, the scalar ones too. The cores of a *chunk* share their upper empty orbitals,
so those members advance with one pointer, and their weights lie at fixed places or in registers.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from functools import partial
from itertools import combinations_with_replacement, pairwise, product
from math import comb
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
_TABLE_AHEAD = 32 * LINE

_Fields = dict[tuple[int, int], Any]


class _ChunkLoop(ABC):
    """Emits the loop over a chunk's cores. Subclasses say where the weights come from."""

    def __init__(self, builder: Any, members: int, upper: Any, weights: Any) -> None:
        self._builder, self._members, self._weights = builder, members, weights
        self._lower = at.lower_members(members)
        self._spare_registers = max(0, _REGISTERS - 2 * members - 2) if WIDE else 0
        self._upper = {
            (member, field): self._read(upper, member - self._lower, field)
            for member in range(self._lower, members)
            for field in (at.OFFSET, at.COLUMN, at.ROW)
        }

    @abstractmethod
    def _weight(self, i: int, j: int, part: int, known: _Fields) -> Any:
        """Return the weight of the members i <= j."""

    @abstractmethod
    def _advance(self) -> None:
        """Get ready for the next core."""

    def _prefetches(self) -> list[Callable[[], None]]:
        """List the emitters of a core's prefetches. In one burst they would hold up its loads."""
        return [partial(self._fetch_strings, entry) for entry in (at.FETCH, at.SECOND_FETCH)]

    def emit(self, x: Any, y: Any, lower: Any, schedule: Any, cores: Any) -> None:
        builder = self._builder
        strides = LINE, LINE, at.MEMBER_BYTES * self._lower, 4 * at.SCHEDULE_ENTRIES
        cursors = [cgutils.alloca_once_value(builder, start) for start in (x, y, lower, schedule)]
        end = builder.add(schedule, builder.mul(cores, I64(strides[-1])))
        body, after = builder.append_basic_block("core"), builder.append_basic_block("chunk.end")
        builder.branch(body)
        builder.position_at_end(body)
        self._x, self._y, self._listed, self._scheduled = places = list(map(builder.load, cursors))
        self._multiply_core()
        self._advance()
        for cursor, place, stride in zip(cursors, places, strides, strict=True):
            builder.store(emit_opaque(builder, builder.add(place, I64(stride))), cursor)
        builder.cbranch(builder.icmp_unsigned("!=", builder.load(cursors[-1]), end), body, after)
        builder.position_at_end(after)

    def _multiply_core(self) -> None:
        """Emit the tiles, with the prefetches evenly between their pairs."""
        tiles = -(-self._members // _MOST_HELD)
        edges = [-(-tile * self._members // tiles) for tile in range(tiles + 1)]
        pairs = (
            pair
            for part, (first, last) in product(PART_OFFSETS, pairwise(edges))
            for pair in self._multiply_tile(part, range(first, last))
        )
        count, prefetches = len(PART_OFFSETS) * comb(self._members + 1, 2), self._prefetches()
        for number, _ in enumerate(pairs):
            first, end = (round(done * len(prefetches) / count) for done in (number, number + 1))
            for prefetch in prefetches[first:end]:
                prefetch()

    def _fetch_strings(self, entry: int) -> None:
        builder = self._builder
        offset = builder.sext(
            builder.load(pointer_to(builder, I32, self._scheduled, 4 * entry)), I64
        )
        with builder.if_then(cgutils.is_not_null(builder, offset)):
            for panel, string in product((self._x, self._y), range(at.STRINGS_A_FETCH)):
                prefetch_address(builder, pointer_to(builder, F64, panel, offset, LINE * string), 2)

    def _multiply_tile(self, part: int, held: range) -> Iterator[tuple[int, int]]:
        """Multiply some members with each other and all later ones, and yield each finished pair.

        Each weight serves twice. The held members' pairs go by ascending i + j, so that neighbours
        add to different sums and need not wait for each other.
        """
        builder, sources, sums, known = self._builder, {}, {}, _Fields()
        pairs = sorted(combinations_with_replacement(held, 2), key=sum)
        pairs += [(i, j) for j in range(held.stop, self._members) for i in held]
        last_pairs = {member: pair for pair in pairs for member in pair}
        for i, j in pairs:
            if j not in sums:
                offset = self._field(j, at.OFFSET, {})
                sources[j] = emit_load(builder, PART, self._x, offset, part)
                sums[j] = emit_load(builder, PART, self._y, offset, part)
            weight = self._weight(i, j, part, known)
            for target, source in {j: i, i: j}.items():
                signed = builder.fneg(sources[source]) if (i + j) % 2 else sources[source]
                sums[target] = emit_in_order(
                    builder, emit_fma(builder, signed, weight, sums[target])
                )
                if last_pairs[target] == (i, j):
                    offset = self._field(target, at.OFFSET, {})
                    emit_store(builder, sums[target], self._y, offset, part)
            yield i, j

    def _read(self, table: Any, number: int, field: int) -> Any:
        builder, place = self._builder, at.MEMBER_BYTES * number + field
        if field == at.OFFSET:
            return builder.sext(builder.load(pointer_to(builder, I32, table, place)), I64)
        value = emit_load(builder, I16, table, place)
        return emit_opaque(builder, builder.add(self._weights, value)) if field == at.ROW else value

    def _field(self, member: int, field: int, known: _Fields) -> Any:
        """Return a member's offset, row or column. It is loaded only if it is not `known`."""
        if member >= self._lower:
            return self._upper[member, field]
        if (member, field) not in known:
            known[member, field] = self._read(self._listed, member, field)
        return known[member, field]


class _LaneLoop(_ChunkLoop):
    """Emits the loop for weights that differ from lane to lane, and that all cores share."""

    def __init__(self, builder: Any, members: int, upper: Any, weights: Any) -> None:
        super().__init__(builder, members, upper, weights)
        self._upper_weights = emit_opaque(builder, builder.add(weights, I64(at.UPPER_WEIGHTS)))
        pairs = list(combinations_with_replacement(range(self._lower, members), 2))
        self._kept = {
            pair: self._load(*pair, 0, {}) for pair in pairs[::-1][: self._spare_registers]
        }

    def _weight(self, i: int, j: int, part: int, known: _Fields) -> Any:
        return self._kept.get((i, j)) or self._load(i, j, part, known)

    def _load(self, i: int, j: int, part: int, known: _Fields) -> Any:
        builder, column = self._builder, self._field(i, at.COLUMN, known)
        if j < self._lower:
            return emit_load(builder, PART, self._field(j, at.ROW, known), column, part)
        places, own = builder.mul(column, I64(at.UPPER_PLACES)), LINE * (j - self._lower)
        return emit_load(builder, PART, self._upper_weights, places, own + part)

    def _advance(self) -> None:
        """The weights stay as they are."""


class _TableLoop(_ChunkLoop):
    """Emits the loop for weights that all lanes share, from a table with each core's triangle."""

    def __init__(self, builder: Any, members: int, upper: Any, weights: Any) -> None:
        super().__init__(builder, members, upper, weights)
        self._cursor = cgutils.alloca_once_value(builder, weights)
        self._size = 8 * comb(members + 1, 2)

    def _prefetches(self) -> list[Callable[[], None]]:
        places = range(_TABLE_AHEAD, _TABLE_AHEAD + self._size, LINE)
        lines: list[Callable[[], None]] = [partial(self._fetch_weights, place) for place in places]
        for number, strings in enumerate(super()._prefetches()):
            lines.insert(number * len(lines) // 2, strings)
        return lines

    def _fetch_weights(self, place: int) -> None:
        builder = self._builder
        prefetch_address(builder, pointer_to(builder, F64, builder.load(self._cursor), place), 3)

    def _weight(self, i: int, j: int, part: int, known: _Fields) -> Any:
        builder, place = self._builder, 8 * (comb(j + 1, 2) + i)
        return emit_spread(builder, emit_load(builder, F64, builder.load(self._cursor), place))

    def _advance(self) -> None:
        builder = self._builder
        following = builder.add(builder.load(self._cursor), I64(self._size))
        builder.store(emit_opaque(builder, following), self._cursor)


class _SteppingLoop(_ChunkLoop):
    """Emits the loop for the same weights without a table. It changes them from core to core."""

    def __init__(self, builder: Any, members: int, upper: Any, weights: Any) -> None:
        super().__init__(builder, members, upper, weights)
        self._copies = [
            cgutils.alloca_once_value(builder, emit_load(builder, DOUBLES, weights, LINE * k))
            for k in range(min(self._spare_registers, at.unrolled_vectors(members)))
        ]

    def _weight(self, i: int, j: int, part: int, known: _Fields) -> Any:
        row, column = self._field(j, at.ROW, known), self._field(i, at.COLUMN, known)
        return emit_spread(self._builder, emit_load(self._builder, F64, row, column))

    def _advance(self) -> None:
        """Add the step to the next core's weights."""
        builder, weights = self._builder, self._weights
        steps, size = (emit_load(builder, I64, weights, place) for place in (-16, -8))
        step = builder.add(steps, emit_load(builder, I32, self._scheduled, 4 * at.STEP))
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


def _multiplier(loop: type[_ChunkLoop], sizes: range) -> Any:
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
        for size in cases(builder, members, sizes):
            loop(builder, size, upper, weights).emit(x, y, lower, schedule, cores)

    return instruction(types.void, *[types.int64] * 8)(multiply)


multiply_by_lane = _multiplier(_LaneLoop, range(1, at.MOST_UNROLLED + 1))
multiply_by_core = _multiplier(_SteppingLoop, range(1, at.MOST_UNROLLED + 1))
multiply_by_table = _multiplier(_TableLoop, at.TABLED_MEMBERS)
