"""Instructions that pair the lanes of a window, and others for one pair of amplitudes.

A *control* is a vector whose lanes hold integers: a window's bytes, extended with their signs.
A *sign* is an integer with no bit but perhaps the highest.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import models, register_model

from qshard.kernels.sector.strips.tables import NEGATIVE
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    prefetch_address,
    vector,
    vector_pointer,
)

_I32 = ir.IntType(32)
_TWO = ir.VectorType(ir.DoubleType(), 2)


class _PairType(types.Type):  # type: ignore[misc]
    """Two doubles in one register."""


@register_model(_PairType)
class _PairModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, _TWO)


_pair = _PairType("Pair")


def _active(builder: Any, control: Any) -> Any:
    return builder.icmp_signed("<", builder.bitcast(control, WORDS), WORDS(None))


def _both(builder: Any, first: Any, second: Any) -> Any:
    lower = builder.insert_element(ir.VectorType(first.type, 2)(None), first, _I32(0))
    return builder.insert_element(lower, second, _I32(1))


def _negated(builder: Any, value: Any, signs: Any, more_signs: Any) -> Any:
    bits = builder.xor(builder.bitcast(value, signs.type), builder.xor(signs, more_signs))
    return builder.bitcast(bits, value.type)


@instruction(types.void, ARRAY, types.intp)
def prefetch_to_l1(builder: Any, data: Any, index: Any) -> None:
    prefetch_address(builder, builder.gep(data, [index]), 3)


@instruction(vector, ARRAY, types.intp)
def load_control(builder: Any, data: Any, index: Any) -> Any:
    kind = ir.VectorType(ir.IntType(8), LANES)
    lanes = builder.load(builder.bitcast(builder.gep(data, [index]), kind.as_pointer()), align=8)
    return builder.bitcast(builder.sext(lanes, WORDS), DOUBLES)


@instruction(vector, ARRAY, types.intp, vector)
def load_active(builder: Any, data: Any, index: Any, control: Any) -> Any:
    """Load the active lanes, with zeros in the others."""
    value = builder.load(vector_pointer(builder, data, index), align=8)
    return builder.select(_active(builder, control), value, DOUBLES(None))


@instruction(types.void, ARRAY, types.intp, vector, vector)
def store_active(builder: Any, data: Any, index: Any, value: Any, control: Any) -> None:
    operands = value, vector_pointer(builder, data, index), _I32(8), _active(builder, control)
    call_llvm(builder, "llvm.masked.store.v8f64.p0", ir.VoidType(), *operands)


@instruction(vector, vector, vector)
def partners(builder: Any, value: Any, control: Any) -> Any:
    """Give each lane the value of the lane that its control names. This needs AVX-512."""
    sources = builder.bitcast(control, WORDS)
    return call_llvm(builder, "llvm.x86.avx512.permvar.df.512", DOUBLES, value, sources)


@instruction(vector, vector)
def lane_signs(builder: Any, control: Any) -> Any:
    flags = builder.and_(builder.bitcast(control, WORDS), WORDS([NEGATIVE] * LANES))
    return builder.bitcast(builder.shl(flags, WORDS([64 - NEGATIVE.bit_length()] * LANES)), DOUBLES)


@instruction(vector, vector, vector, types.int64)
def with_signs(builder: Any, value: Any, signs: Any, sign: Any) -> Any:
    """Apply the sign of each lane, and one more to all."""
    return _negated(builder, value, builder.bitcast(signs, WORDS), broadcast(builder, sign))


@instruction(_pair, ARRAY, types.intp, types.intp)
def load_pair(builder: Any, data: Any, first: Any, second: Any) -> Any:
    return _both(builder, *(builder.load(builder.gep(data, [index])) for index in (first, second)))


@instruction(types.void, ARRAY, types.intp, types.intp, _pair)
def store_pair(builder: Any, data: Any, first: Any, second: Any, values: Any) -> None:
    for lane, index in enumerate((first, second)):
        builder.store(builder.extract_element(values, _I32(lane)), builder.gep(data, [index]))


@instruction(_pair, _pair, types.int64, types.int64)
def crossed(builder: Any, values: Any, sign: Any, entry: Any) -> Any:
    """Exchange the two values, and give both this sign and that of the `entry`."""
    exchanged = builder.shuffle_vector(values, values, ir.VectorType(_I32, 2)([1, 0]))
    own = builder.and_(entry, entry.type(1 << 63))
    return _negated(builder, exchanged, _both(builder, sign, sign), _both(builder, own, own))


@instruction(_pair, _pair, _pair, types.float64, types.float64, types.float64)
def rotated(builder: Any, values: Any, others: Any, cos: Any, there: Any, back: Any) -> Any:
    kept = builder.fmul(_both(builder, cos, cos), values)
    return call_llvm(builder, "llvm.fma.v2f64", _TWO, _both(builder, there, back), others, kept)


@instruction(_pair, _pair, _pair, _pair)
def add_products(builder: Any, values: Any, others: Any, sums: Any) -> Any:
    return call_llvm(builder, "llvm.fma.v2f64", _TWO, values, others, sums)
