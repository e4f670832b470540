"""The little linear algebra that the weights need, with the same bits on every processor."""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.kernels.vector import LANES, fma, lane_sum, load, splat, store
from qshard.numerics.jit import kernel

TILE_ROWS = 4
TILE_COLUMNS = 2 * LANES
_SHORTEST_PIVOT = 1e-6


def product(left: Floats, right: Floats) -> Floats:
    """Multiply two matrices. Each entry is one chain of fused multiply-adds, in ascending order."""
    rows, columns = len(left), right.shape[1]
    left, right = _padded(left, TILE_ROWS, 1), _padded(right, 1, TILE_COLUMNS)
    result = np.empty((len(left), right.shape[1]))
    multiply_padded(left, right, result)
    return result[:rows, :columns]


def inner(left: Floats, right: Floats) -> float:
    """Add up the products of all corresponding entries."""
    return leading_inner(left.ravel(), right.ravel(), left.size)


def orthonormalised(rows: Floats, width: int | None = None) -> tuple[Floats, float]:
    """Return an orthonormal basis of the rows' span, and the volume of the rows that gave it.

    This is Gram-Schmidt, longest row first, for rows of length about 1. Only the first `width`
    columns count in lengths and angles. The others are carried along.
    """
    rows = np.array(rows, order="C")
    rank, volume = _orthonormalise(rows, rows.shape[1] if width is None else width)
    return rows[:rank], volume


def pseudoinverse(matrix: Floats) -> Floats:
    """Return the matrix that gives the shortest least-squares solution of `matrix` x = y."""
    span, unknowns = orthonormalised(matrix.T)[0], matrix.shape[1]
    both = orthonormalised(np.hstack([product(span, matrix), span]), unknowns)[0]
    return product(both[:, :unknowns].T, both[:, unknowns:])


def norm_bound(matrix: Floats) -> float:
    """Bound the largest singular value by the eighth root of the sum of all eighth powers."""
    if not (largest := float(np.abs(matrix).max(initial=0.0))):
        return 0.0
    square = product(matrix.T / largest, matrix / largest)
    fourth = product(square, square)
    return largest * math.sqrt(math.sqrt(math.sqrt(inner(fourth, fourth))))


def _padded(matrix: Floats, rows: int, columns: int) -> Floats:
    height, width = matrix.shape
    if not (height % rows or width % columns):
        return np.require(matrix, np.float64, ["C", "W"])
    padded = np.zeros((height + -height % rows, width + -width % columns))
    padded[:height, :width] = matrix
    return padded


@kernel
def multiply_padded(left: Floats, right: Floats, result: Floats) -> None:
    """Write the `product` of two matrices whose result consists of whole tiles."""
    width = right.shape[1]
    for column in range(0, width, TILE_COLUMNS):
        for row in range(0, len(left), TILE_ROWS):
            a0 = a1 = b0 = b1 = c0 = c1 = d0 = d1 = splat(0.0)
            for k in range(len(right)):
                low, high = load(right, k * width + column), load(right, k * width + column + LANES)
                a, b = splat(left[row, k]), splat(left[row + 1, k])
                c, d = splat(left[row + 2, k]), splat(left[row + 3, k])
                a0, a1 = fma(a, low, a0), fma(a, high, a1)
                b0, b1 = fma(b, low, b0), fma(b, high, b1)
                c0, c1 = fma(c, low, c0), fma(c, high, c1)
                d0, d1 = fma(d, low, d0), fma(d, high, d1)
            at = row * width + column
            for low, high in (a0, a1), (b0, b1), (c0, c1), (d0, d1):
                store(result, at, low)
                store(result, at + LANES, high)
                at += width


@kernel
def leading_inner(left: Floats, right: Floats, count: int) -> float:
    """Add up the products of the first `count` entries of two vectors."""
    sums, whole = splat(0.0), count - count % LANES
    for index in range(0, whole, LANES):
        sums = fma(load(left, index), load(right, index), sums)
    total: float = lane_sum(sums)
    for index in range(whole, count):
        total += left[index] * right[index]
    return total


@kernel
def _orthonormalise(rows: Floats, width: int) -> tuple[int, float]:
    volume = 1.0
    for rank in range(len(rows)):
        longest, length = rank, 0.0
        for row in range(rank, len(rows)):
            own = math.sqrt(leading_inner(rows[row], rows[row], width))
            if own > length:
                longest, length = row, own
        if length < _SHORTEST_PIVOT:
            return rank, volume
        volume *= length
        pivot, replaced = rows[rank], rows[longest]
        for k in range(len(pivot)):
            replaced[k], pivot[k] = pivot[k], replaced[k] / length
        for row in range(rank + 1, len(rows)):
            other = rows[row]
            share = leading_inner(pivot, other, width)
            for k in range(len(pivot)):
                other[k] -= share * pivot[k]
    return len(rows), volume
