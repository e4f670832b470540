"""Instructions on the lanes of one vector."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.vector import DOUBLES, LANES, Vector, instruction, vector
from qshard.numerics.jit import inlined


@instruction(types.int64, vector)
def nonzero_lanes(builder: Any, value: Any) -> Any:
    """A lane mask. NaN counts as not zero."""
    flags = builder.fcmp_unordered("!=", value, DOUBLES([0.0] * LANES))
    return builder.zext(builder.bitcast(flags, ir.IntType(LANES)), ir.IntType(64))


def _lane_swap(flip: int) -> Any:
    order = ir.VectorType(ir.IntType(32), LANES)([lane ^ flip for lane in range(LANES)])
    return instruction(vector, vector)(lambda builder, a: builder.shuffle_vector(a, a, order))


_swap_neighbours, _swap_pairs, _swap_halves = map(_lane_swap, (1, 2, 4))


@inlined
def flip_lanes(flip: int, value: Vector) -> Vector:
    """Lane k of the result is lane k ^ flip of the value."""
    if flip & 1:
        value = _swap_neighbours(value)
    if flip & 2:
        value = _swap_pairs(value)
    if flip & 4:
        value = _swap_halves(value)
    return value
