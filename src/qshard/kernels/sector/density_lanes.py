"""The density kernel's loops that copy amplitudes. Each has a case for every width up to 8."""

from collections.abc import Iterator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.sector.outer_products import CHUNK_BITS
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    entry_of,
    instruction,
    transposed_rows,
    vector_pointer,
)

_I32, _I64 = ir.IntType(32), ir.IntType(64)


def _widths(builder: Any, width: Any) -> Iterator[int]:
    """Yield each width, while the builder stands in the case for it."""
    done = builder.append_basic_block("done")
    switch = builder.switch(width, done)
    for count in range(1, LANES + 1):
        case = builder.append_basic_block(f"width_{count}")
        switch.add_case(_I64(count), case)
        builder.position_at_end(case)
        yield count
        builder.branch(done)
    builder.position_at_end(done)


def _narrow_pointer(builder: Any, data: Any, row: Any, stride: Any, count: int) -> Any:
    address = builder.gep(data, [builder.mul(row, stride)])
    return builder.bitcast(address, ir.VectorType(DOUBLES.element, count).as_pointer())


def _amplitudes(builder: Any, data: Any, offsets: list[Any]) -> Any:
    """Load eight doubles: those at eight offsets, or those that follow a single one."""
    if len(offsets) == 1:
        return builder.load(vector_pointer(builder, data, offsets[0]), align=8)
    values = DOUBLES(None)
    for lane, offset in enumerate(offsets):
        values = builder.insert_element(
            values, builder.load(builder.gep(data, [offset])), _I32(lane)
        )
    return values


def _as_factors(builder: Any, values: Any, scale: Any, strings: Any, crossings: Any) -> Any:
    """Scale the values, give them their signs, and set the last bit of all that are not zero."""
    values = builder.fmul(values, broadcast(builder, scale))
    is_nonzero = builder.zext(builder.fcmp_ordered("!=", values, DOUBLES(None)), WORDS)
    crossed = builder.and_(strings, broadcast(builder, crossings))
    signs = builder.shl(call_llvm(builder, "llvm.ctpop.v8i64", WORDS, crossed), WORDS([63] * LANES))
    words = builder.xor(builder.or_(builder.bitcast(values, WORDS), is_nonzero), signs)
    return builder.bitcast(words, DOUBLES)


@instruction(types.void, types.intp, types.boolean, *[ARRAY] * 6, types.intp, ARRAY, types.intp)
def copy_members(
    builder: Any,
    width: Any,
    lines_adjoin: Any,
    values: Any,
    offsets: Any,
    scales: Any,
    crossings: Any,
    line_strings: Any,
    line_offsets: Any,
    lines: Any,
    target: Any,
    stride: Any,
) -> None:
    """Write a row of `width` members' factors for each line. It takes the lines eight at a time."""
    with builder.if_else(lines_adjoin) as branches:
        for branch, listed in zip(branches, (1, LANES), strict=True):
            with branch:
                for count in _widths(builder, width):
                    with cgutils.for_range_slice(builder, _I64(0), lines, _I64(LANES)) as (line, _):
                        first = builder.gep(line_offsets, [line])
                        places = [entry_of(builder, first, lane) for lane in range(listed)]
                        strings = builder.load(vector_pointer(builder, line_strings, line), align=8)
                        square = [DOUBLES(ir.Undefined)] * LANES
                        for member in range(count):
                            offset, scale, mask = (
                                entry_of(builder, table, member)
                                for table in (offsets, scales, crossings)
                            )
                            own = _amplitudes(builder, builder.gep(values, [offset]), places)
                            words = builder.bitcast(strings, WORDS)
                            square[member] = _as_factors(builder, own, scale, words, mask)
                        _store_rows(builder, square, count, target, line, stride)


def _store_rows(
    builder: Any, columns: list[Any], count: int, target: Any, first: Any, stride: Any
) -> None:
    kept = ir.VectorType(_I32, count)(list(range(count)))
    for number, row in enumerate(transposed_rows(builder, columns)):
        pointer = _narrow_pointer(builder, target, builder.add(first, _I64(number)), stride, count)
        builder.store(builder.shuffle_vector(row, row, kept), pointer, align=8)


@instruction(types.void, types.intp, types.float64, *[ARRAY, types.intp] * 3)
def copy_entries(
    builder: Any,
    width: Any,
    sign: Any,
    panel: Any,
    panel_stride: Any,
    chunk: Any,
    stride: Any,
    entries: Any,
    length: Any,
) -> None:
    """Copy `width` doubles, times the sign, from each entry's line to its row."""
    for count in _widths(builder, width):
        signs = broadcast(builder, sign)
        signs = builder.shuffle_vector(signs, signs, ir.VectorType(_I32, count)(None))
        with cgutils.for_range(builder, length) as loop:
            entry = builder.zext(builder.load(builder.gep(entries, [loop.index])), _I64)
            line = builder.lshr(entry, _I64(CHUNK_BITS))
            row = builder.and_(entry, _I64((1 << CHUNK_BITS) - 1))
            source = _narrow_pointer(builder, panel, line, panel_stride, count)
            values = builder.fmul(builder.load(source, align=8), signs)
            builder.store(values, _narrow_pointer(builder, chunk, row, stride, count), align=8)
