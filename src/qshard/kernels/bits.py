"""Bit arithmetic on 64-bit indices, for compiled code."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.vector import instruction
from qshard.numerics.jit import inlined


@instruction(types.int64, types.int64)
def bit_count(builder: Any, value: Any) -> Any:
    return builder.ctpop(value)


@instruction(types.int64, types.int64)
def trailing_zeros(builder: Any, value: Any) -> Any:
    return builder.cttz(value, ir.IntType(1)(0))


@inlined
def parity(value: int) -> int:
    count: int = bit_count(value)
    return count & 1


@inlined
def deposit(value: int, mask: int) -> int:
    """Spread the low bits of `value` over the set bits of `mask`."""
    result = 0
    while mask and value:
        result |= mask & -mask & -(value & 1)
        mask &= mask - 1
        value >>= 1
    return result


@inlined
def next_within(value: int, mask: int) -> int:
    """The next larger number that has bits only in `mask`; zero after the last."""
    return (value - mask) & mask
