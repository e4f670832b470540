"""Instructions on eight neighbouring columns of a row, and on the strings that name them."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.registers import WIDE
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    vector,
    vector_pointer,
)

WINDOW = 2 * LANES
"""`load_permuted` chooses among so many consecutive doubles."""

_int = types.int64


def _words(builder: Any, data: Any, index: Any) -> Any:
    return builder.load(builder.bitcast(builder.gep(data, [index]), WORDS.as_pointer()), align=8)


def _bit_counts(builder: Any, words: Any) -> Any:
    return call_llvm(builder, "llvm.ctpop.v8i64", WORDS, words)


@instruction(vector, types.float64, ARRAY, types.intp, _int)
def signed_by_parity(builder: Any, value: Any, strings: Any, index: Any, mask: Any) -> Any:
    """The value, negated in each lane whose string has an odd number of ones in the mask."""
    ones = builder.and_(_words(builder, strings, index), broadcast(builder, mask))
    signs = builder.shl(_bit_counts(builder, ones), WORDS([63] * LANES))
    bits = builder.bitcast(broadcast(builder, value), WORDS)
    return builder.bitcast(builder.xor(bits, signs), DOUBLES)


@instruction(_int, ARRAY, types.intp, _int, _int)
def lanes_with_count(builder: Any, strings: Any, index: Any, flip: Any, count: Any) -> Any:
    """The mask of the lanes whose strings have so many ones after the flip."""
    flipped = builder.xor(_words(builder, strings, index), broadcast(builder, flip))
    flags = builder.icmp_unsigned("==", _bit_counts(builder, flipped), broadcast(builder, count))
    return builder.zext(builder.bitcast(flags, ir.IntType(LANES)), ir.IntType(64))


@instruction(vector, ARRAY, types.intp, ARRAY, types.intp)
def load_permuted(builder: Any, data: Any, index: Any, choices: Any, at: Any) -> Any:
    """Lane k is `data[index + c]`, where c is byte k of the word `choices[at]`."""
    kind = ir.VectorType(ir.IntType(8), LANES)
    pointer = builder.bitcast(builder.gep(choices, [at]), kind.as_pointer())
    order, window = builder.zext(builder.load(pointer), WORDS), builder.gep(data, [index])
    if WIDE:
        halves = [vector_pointer(builder, window, index.type(first)) for first in (0, LANES)]
        low, high = (builder.load(half, align=8) for half in halves)
        return call_llvm(builder, "llvm.x86.avx512.vpermi2var.pd.512", DOUBLES, low, order, high)
    value = DOUBLES(None)
    for lane in map(ir.IntType(32), range(LANES)):
        chosen = builder.gep(window, [builder.extract_element(order, lane)])
        value = builder.insert_element(value, builder.load(chosen), lane)
    return value
