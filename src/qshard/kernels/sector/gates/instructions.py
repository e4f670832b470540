"""Vector instructions for moving amplitudes into lanes, and for the lanes' parities."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.vector import (
    ARRAY,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    lane_flags,
    vector,
    vector_pointer,
)

Square = types.UniTuple(vector, LANES)
_I32 = ir.IntType(32)


@instruction(Square, Square)
def transposed(builder: Any, square: Any) -> Any:
    """Lane j of vector i becomes lane i of vector j."""
    rows = [builder.extract_value(square, index) for index in range(LANES)]
    for step in 1, 2, 4:
        for index in (each for each in range(LANES) if not each & step):
            pair = rows[index], rows[index + step]
            for half in 0, step:
                order = [(j & ~step) + half + (LANES if j & step else 0) for j in range(LANES)]
                rows[index + half] = builder.shuffle_vector(
                    *pair, ir.VectorType(_I32, LANES)(order)
                )
    for index, row in enumerate(rows):
        square = builder.insert_value(square, row, index)
    return square


@instruction(types.void, ARRAY, types.intp, vector, types.int64)
def store_lanes(builder: Any, data: Any, index: Any, value: Any, mask: Any) -> None:
    """Store only the lanes in the mask."""
    operands = value, vector_pointer(builder, data, index), _I32(8), lane_flags(builder, mask)
    call_llvm(builder, "llvm.masked.store.v8f64.p0", ir.VoidType(), *operands)


@instruction(vector, ARRAY, types.intp)
def load_one(builder: Any, data: Any, index: Any) -> Any:
    """One double, in every lane."""
    return broadcast(builder, builder.load(builder.gep(data, [index])))


@instruction(types.void, ARRAY, types.intp, vector)
def store_one(builder: Any, data: Any, index: Any, value: Any) -> None:
    """The first lane. Adding zero clears a zero's sign, as the copy out of a block does."""
    first = builder.extract_element(value, _I32(0))
    builder.store(builder.fadd(first, first.type(0.0)), builder.gep(data, [index]))


@instruction(types.int64, ARRAY, types.intp, types.int64)
def odd_lanes(builder: Any, data: Any, index: Any, mask: Any) -> Any:
    """The lane mask of those of 8 words that have an odd number of the bits in `mask`."""
    words = builder.load(builder.bitcast(builder.gep(data, [index]), WORDS.as_pointer()), align=8)
    chosen = builder.and_(words, broadcast(builder, mask))
    counts = call_llvm(builder, "llvm.ctpop.v8i64", WORDS, chosen)
    flags = builder.trunc(counts, ir.VectorType(ir.IntType(1), LANES))
    return builder.zext(builder.bitcast(flags, ir.IntType(LANES)), ir.IntType(64))


@instruction(types.int64, ARRAY, types.intp)
def entry_at(builder: Any, data: Any, index: Any) -> Any:
    """An entry of an array, without the test for a negative index. A narrow one is unsigned."""
    value = builder.load(builder.gep(data, [index]))
    return value if value.type.width == 64 else builder.zext(value, ir.IntType(64))


@instruction(types.void, ARRAY, types.intp, types.int64)
def set_entry(builder: Any, data: Any, index: Any, value: Any) -> None:
    """Of an array of words, without the test for a negative index."""
    builder.store(value, builder.gep(data, [index]))


@instruction(types.void, ARRAY, types.intp)
def prefetch_to_write(builder: Any, data: Any, index: Any) -> None:
    """Ask for the cache line in L1, and for the right to change it."""
    address = builder.bitcast(builder.gep(data, [index]), cgutils.voidptr_t)
    call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), address, _I32(1), _I32(3), _I32(1))
