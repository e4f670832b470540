"""Vector instructions for moving amplitudes into lanes, and for the lanes' parities."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.vector import (
    ARRAY,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    prefetch_address,
    transposed_rows,
    vector,
)

Square = types.UniTuple(vector, LANES)
_I32 = ir.IntType(32)


@instruction(Square, Square)
def transposed(builder: Any, square: Any) -> Any:
    """Lane j of vector i becomes lane i of vector j."""
    rows = [builder.extract_value(square, index) for index in range(LANES)]
    for index, row in enumerate(transposed_rows(builder, rows)):
        square = builder.insert_value(square, row, index)
    return square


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


@instruction(types.void, ARRAY, types.intp, types.int64)
def set_entry(builder: Any, data: Any, index: Any, value: Any) -> None:
    """Of an array of words, without the test for a negative index."""
    builder.store(value, builder.gep(data, [index]))


@instruction(types.void, ARRAY, types.intp)
def prefetch_to_write(builder: Any, data: Any, index: Any) -> None:
    """Ask for the cache line in L1, and for the right to change it."""
    prefetch_address(builder, builder.gep(data, [index]), 3, to_write=True)
