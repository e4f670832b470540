"""Copies between a matrix and rows of lanes, and the signs and sums that go with them."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.vector import (
    ARRAY,
    LANES,
    instruction,
    lane_flags,
    masked_store,
    transposed_rows,
    vector_pointer,
)
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import inlined, kernel

_I64 = ir.IntType(64)


def _runs(builder: Any, data: Any, starts: Any, column: Any) -> list[Any]:
    first = builder.gep(data, [column])
    return [
        vector_pointer(builder, first, builder.load(builder.gep(starts, [_I64(lane)])))
        for lane in range(LANES)
    ]


def _rows(builder: Any, data: Any, first: Any, stride: Any) -> list[Any]:
    first = builder.gep(data, [first])
    return [vector_pointer(builder, first, builder.mul(stride, _I64(k))) for k in range(LANES)]


@instruction(types.void, ARRAY, ARRAY, types.intp, ARRAY, types.intp, types.intp)
def gather_square(
    builder: Any, source: Any, starts: Any, column: Any, rows: Any, first: Any, stride: Any
) -> None:
    """rows[first + k * stride + lane] = source[starts[lane] + column + k], for 8 by 8."""
    values = [builder.load(run, align=8) for run in _runs(builder, source, starts, column)]
    places = _rows(builder, rows, first, stride)
    for value, place in zip(transposed_rows(builder, values), places, strict=True):
        builder.store(value, place, align=8)


@instruction(
    types.void, ARRAY, ARRAY, types.intp, ARRAY, *[types.intp] * 2, *[types.int64] * 2, types.bool_
)
def _scatter_square(
    builder: Any,
    target: Any,
    starts: Any,
    column: Any,
    rows: Any,
    first: Any,
    stride: Any,
    lanes: Any,
    columns: Any,
    adds: Any,
) -> None:
    """The reverse of `gather_square`, for the first `lanes` and the mask `columns`."""
    values = [builder.load(place, align=8) for place in _rows(builder, rows, first, stride)]
    values, runs = transposed_rows(builder, values), _runs(builder, target, starts, column)
    for lane, (value, run) in enumerate(zip(values, runs, strict=True)):
        with builder.if_then(builder.icmp_signed("<", _I64(lane), lanes), likely=True):
            total = builder.fadd(builder.load(run, align=8), value)
            masked_store(builder, run, columns, builder.select(adds, total, value))


def _signed(builder: Any, values: list[Any], odd: Any, also: Any, shift: Any) -> list[Any]:
    masks = (builder.load(builder.gep(odd, [_I64(k)])) for k in range(LANES))
    flags = (lane_flags(builder, builder.lshr(builder.xor(mask, also), shift)) for mask in masks)
    return [
        builder.select(flag, builder.fneg(value), value)
        for flag, value in zip(flags, values, strict=True)
    ]


_SIGNED_SQUARE = ARRAY, ARRAY, types.intp, ARRAY, types.intp, types.intp, ARRAY, *[types.int64] * 2


@instruction(types.void, *_SIGNED_SQUARE)
def gather_signed(
    builder: Any,
    source: Any,
    starts: Any,
    column: Any,
    rows: Any,
    first: Any,
    stride: Any,
    odd: Any,
    also: Any,
    shift: Any,
) -> None:
    """As `gather_square`, but row k is negated in the lanes (odd[k] ^ also) >> shift."""
    values = [builder.load(run, align=8) for run in _runs(builder, source, starts, column)]
    values = _signed(builder, transposed_rows(builder, values), odd, also, shift)
    for value, place in zip(values, _rows(builder, rows, first, stride), strict=True):
        builder.store(value, place, align=8)


@instruction(types.void, *_SIGNED_SQUARE)
def add_signed(
    builder: Any,
    target: Any,
    starts: Any,
    column: Any,
    rows: Any,
    first: Any,
    stride: Any,
    odd: Any,
    also: Any,
    shift: Any,
) -> None:
    """The reverse of `gather_signed`. It adds to the target."""
    values = [builder.load(place, align=8) for place in _rows(builder, rows, first, stride)]
    values = transposed_rows(builder, _signed(builder, values, odd, also, shift))
    for value, run in zip(values, _runs(builder, target, starts, column), strict=True):
        builder.store(builder.fadd(builder.load(run, align=8), value), run, align=8)


@kernel
def scatter_runs(
    target: Floats, starts: Ints, length: int, rows: Floats, stride: int, lanes: int, adds: bool
) -> None:
    """target[starts[lane] + k] takes rows[k * stride + lane], for up to 8 `lanes`."""
    whole = length & -LANES
    if lanes >= LANES and adds:
        for k in range(0, whole, LANES):
            _scatter_square(target, starts, k, rows, k * stride, stride, LANES, 0xFF, True)
    else:
        for k in range(0, whole, LANES):
            _scatter_square(target, starts, k, rows, k * stride, stride, lanes, 0xFF, adds)
    if whole < length:
        tail = (1 << (length - whole)) - 1
        _scatter_square(target, starts, whole, rows, whole * stride, stride, lanes, tail, adds)


@inlined
def combine(images: Ints, string: int) -> int:
    """The exclusive or of `images[bit]` over the bits of the string."""
    result = 0
    while string:
        result ^= images[np.uint64(trailing_zeros(string))]
        string &= string - 1
    return result


@inlined
def note_signs(odd_lanes: Ints, axes: Ints, occupied: int, lanes: int) -> None:
    """Sets `lanes` in odd_lanes[k], if an odd number of `occupied` axes lie below axes[k]."""
    for shift in 1, 2, 4, 8, 16, 32:
        occupied ^= occupied << shift
    for k in range(len(axes)):
        odd_lanes[k] |= lanes & -((occupied >> axes[k]) & 1)


@kernel
def add_lanes(total: Ints, sums: Floats, planes: int, lanes: int) -> None:
    """Each of the first `lanes` of each plane enters the exact sum by itself. Clears `sums`."""
    for plane in range(planes):
        for lane in range(lanes):
            accumulate(total, sums[np.uint64(plane * (len(sums) >> 1) + lane)])
    sums[:] = 0.0
