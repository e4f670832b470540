"""Scalar work for the sector kernel. In the adjoint, psi and lam lie side by side in scratch."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.vector import ARRAY, call_llvm, instruction

_DOUBLE = ir.DoubleType()
_BOTH = ir.VectorType(_DOUBLE, 2)
_SWAP = ir.VectorType(ir.IntType(32), 2)([1, 0])
_PAIR = ARRAY, types.int64, types.int64, types.float64, types.float64, types.float64
_SUMS = types.UniTuple(types.float64, 2)


def _turn(builder: Any, name: str, here: Any, there: Any, *factors: Any) -> tuple[Any, Any]:
    cos, sin, mirrored = factors
    a, b = builder.load(here, align=8), builder.load(there, align=8)
    for pointer, own, other, factor in (here, a, b, sin), (there, b, a, mirrored):
        value = call_llvm(builder, name, a.type, factor, other, builder.fmul(cos, own))
        builder.store(value, pointer, align=8)
    return a, b


def _both(builder: Any, first: Any, second: Any) -> Any:
    half = builder.insert_element(_BOTH(None), first, ir.IntType(32)(0))
    return builder.insert_element(half, second, ir.IntType(32)(1))


@instruction(types.void, *_PAIR)
def turn_pair(
    builder: Any, data: Any, here: Any, there: Any, cos: Any, sin: Any, mirrored: Any
) -> None:
    """(a, b) <- (cos a + sin b, cos b + mirrored a)"""
    here, there = builder.gep(data, [here]), builder.gep(data, [there])
    _turn(builder, "llvm.fma.f64", here, there, cos, sin, mirrored)


@instruction(_SUMS, _SUMS, *_PAIR)
def turn_both(
    builder: Any, sums: Any, data: Any, here: Any, there: Any, cos: Any, sin: Any, mirrored: Any
) -> Any:
    """The same for psi and lam. Adds to `sums` (psi[here] lam[there], lam[here] psi[there])."""
    data = builder.bitcast(data, _BOTH.as_pointer())
    a, b = _turn(
        builder,
        "llvm.fma.v2f64",
        builder.gep(data, [here]),
        builder.gep(data, [there]),
        *(_both(builder, factor, factor) for factor in (cos, sin, mirrored)),
    )
    products = builder.fmul(a, builder.shuffle_vector(b, b, _SWAP))
    total = builder.fadd(_both(builder, *cgutils.unpack_tuple(builder, sums, 2)), products)
    parts = [builder.extract_element(total, ir.IntType(32)(lane)) for lane in range(2)]
    return cgutils.pack_array(builder, parts)


@instruction(types.int64, ARRAY, types.int64)
def word(builder: Any, data: Any, index: Any) -> Any:
    """`data.flat[index]`, without Numba's test for negative indices."""
    value = builder.load(builder.gep(data, [index]))
    return value if value.type == index.type else builder.zext(value, index.type)
