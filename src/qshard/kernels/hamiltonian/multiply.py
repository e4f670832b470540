"""The innermost loop of the molecular kernel, written out for every number of sources.

A row is two vectors. Several source rows wait in registers, while each of their targets is
loaded, takes one multiply-add from each source in turn, and is stored. How many sources fit the
registers differs between processors, but the order in which a target gets its terms does not.
"""

from collections.abc import Callable
from itertools import product
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels import vector
from qshard.kernels.registers import WIDE
from qshard.kernels.vector import ARRAY, DOUBLES, LANES, call_llvm, prefetch_address, vector_pointer

ROW = 2 * LANES
MAX_SOURCES = 14
PANEL_STRIDE = 1592
"""Doubles between the weights of two sources. It spreads them over the cache's sets."""

_MOST_SOURCES_FOR_TWO = 10
_ROWS_AHEAD = 2
_I32, _I64 = ir.IntType(32), ir.IntType(64)


class _MultiplyEmitter:
    """Writes the LLVM instructions of `multiply_rows` and `multiply_visits`."""

    def __init__(self, builder: Any, x: Any, y: Any, panel: Any, entries: Any) -> None:
        self._builder = builder
        self._x, self._y, self._panel, self._entries = x, y, panel, entries

    def read(self, array: Any, index: Any, offset: int = 0) -> Any:
        value = self._builder.load(
            self._builder.gep(self._builder.gep(array, [index]), [_I64(offset)])
        )
        return value if value.type == _I64 else self._builder.zext(value, _I64)

    def visits(
        self,
        count: Any,
        starts: Any,
        visit: Callable[[Any], list[Any]],
        length: Any,
        wanted: Any,
        wanted_rows: Any,
        is_far: Any,
    ) -> None:
        """A visit gives a row's number and the bounds of its entries."""
        builder = self._builder
        done = builder.append_basic_block("done")
        switch = builder.switch(count, done)
        for sources in range(1, MAX_SOURCES + 1):
            case = builder.append_basic_block(f"sources_{sources}")
            switch.add_case(_I64(sources), case)
            builder.position_at_end(case)
            with cgutils.for_range(builder, length) as loop:
                with builder.if_then(builder.icmp_signed("<", loop.index, wanted_rows)):
                    row = builder.inttoptr(self.read(wanted, loop.index), self._x.type)
                    for half in 0, LANES:
                        prefetch_address(builder, builder.gep(row, [_I64(half)]), 2)
                number, first, end = visit(loop.index)
                with builder.if_then(builder.icmp_signed("<", first, end), likely=True):
                    self._column(sources, starts, number, first, end, is_far)
            builder.branch(done)
        builder.position_at_end(done)

    def _column(
        self, count: int, starts: Any, number: Any, first: Any, end: Any, is_far: Any
    ) -> None:
        """Send row `number` of each source to the targets in entries `first` to `end`."""
        builder = self._builder
        row = builder.gep(self._x, [builder.mul(number, _I64(ROW))])
        rows = [builder.gep(row, [self.read(starts, _I64(source))]) for source in range(count)]
        with builder.if_then(is_far):
            for source, half in product(rows, (0, LANES)):
                prefetch_address(builder, builder.gep(source, [_I64(ROW * _ROWS_AHEAD + half)]), 3)
        if WIDE:
            self._send(dict(enumerate(rows)), (0, LANES), first, end)
            return
        parts = -(-count // 5)
        for part in range(parts):
            some = range(part * count // parts, (part + 1) * count // parts)
            for halves in [(0, LANES)] if len(some) <= 2 else [(0,), (LANES,)]:
                self._send({source: rows[source] for source in some}, halves, first, end)

    def _send(self, rows: dict[int, Any], halves: tuple[int, ...], first: Any, end: Any) -> None:
        builder = self._builder
        held = {
            source: [builder.load(vector_pointer(builder, row, _I64(h)), align=8) for h in halves]
            for source, row in rows.items()
        }
        together = 2 if len(rows) <= _MOST_SOURCES_FOR_TWO else 1
        odd = builder.urem(builder.sub(end, first), _I64(together))
        rest = builder.sub(end, odd)
        with cgutils.for_range_slice(builder, first, rest, _I64(together)) as (entry, _):
            self._update(held, halves, entry, together)
        with builder.if_then(builder.trunc(odd, ir.IntType(1))):
            self._update(held, halves, rest, 1)

    def _update(
        self, held: dict[int, list[Any]], halves: tuple[int, ...], entry: Any, count: int
    ) -> None:
        """`count` targets side by side, so that their chains of multiply-adds overlap."""
        builder = self._builder
        at = builder.shl(entry, _I64(1))
        targets, weights = (
            [builder.gep(base, [self.read(self._entries, at, 2 * k + side)]) for k in range(count)]
            for side, base in enumerate((self._y, self._panel))
        )
        places = [[vector_pointer(builder, target, _I64(h)) for h in halves] for target in targets]
        sums = [[builder.load(place, align=8) for place in row] for row in places]
        for source, values in held.items():
            for row, column in zip(sums, weights, strict=True):
                weight = builder.load(builder.gep(column, [_I64(source * PANEL_STRIDE)]))
                factor = vector.broadcast(builder, weight)
                for half, value in enumerate(values):
                    terms = factor, value, row[half]
                    row[half] = call_llvm(builder, "llvm.fma.v8f64", DOUBLES, *terms)
        for row, addresses in zip(sums, places, strict=True):
            for value, place in zip(row, addresses, strict=True):
                builder.store(value, place, align=8)


_PARAMETERS = (
    types.void,
    types.int64,
    *[ARRAY] * 5,
    types.int64,
    ARRAY,
    ARRAY,
    types.int64,
    types.bool_,
)


@vector.instruction(*_PARAMETERS)
def multiply_rows(
    builder: Any,
    count: Any,
    x: Any,
    starts: Any,
    y: Any,
    panel: Any,
    pointers: Any,
    rows: Any,
    entries: Any,
    wanted: Any,
    wanted_rows: Any,
    is_far: Any,
) -> None:
    """y[target] += panel[source, column] * x[starts[source] + row], for `count` sources.

    `pointers[row]` bound the row's `entries`, each a target's offset and a column. Meanwhile it
    prefetches the rows whose addresses are in `wanted`, one for each row, up to `wanted_rows`.
    If x `is_far`, which means beyond the second-level cache, it also prefetches the sources.
    """
    emitter = _MultiplyEmitter(builder, x, y, panel, entries)

    def visit(row: Any) -> list[Any]:
        return [row, *(emitter.read(pointers, row, offset) for offset in (0, 1))]

    emitter.visits(count, starts, visit, rows, wanted, wanted_rows, is_far)


@vector.instruction(*_PARAMETERS)
def multiply_visits(
    builder: Any,
    count: Any,
    x: Any,
    starts: Any,
    y: Any,
    panel: Any,
    visits: Any,
    length: Any,
    entries: Any,
    wanted: Any,
    wanted_rows: Any,
    is_far: Any,
) -> None:
    """The same for rows in any order. Each of the `visits` has a row and its first entry."""
    emitter = _MultiplyEmitter(builder, x, y, panel, entries)

    def visit(index: Any) -> list[Any]:
        return [emitter.read(visits, builder.shl(index, _I64(1)), offset) for offset in (0, 1, 3)]

    emitter.visits(count, starts, visit, length, wanted, wanted_rows, is_far)
