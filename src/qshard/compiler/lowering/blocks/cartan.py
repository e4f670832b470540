"""The Cartan (KAK) decomposition of a two-qubit gate, by Jacobi's method in the magic basis.

There, one-qubit gates a and b act on a quaternion v as a v b*, which is a real matrix. Rotations
about XX, YY and ZZ are diagonal. LAPACK is not used, since its last digits depend on the CPU.
"""

import math
from itertools import product
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Complexes, Floats
from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.blocks.rounding import (
    NEGLIGIBLE,
    STEP,
    NotConservingError,
    noise,
    tidied,
)
from qshard.compiler.lowering.quaternions import UNITS, Quaternion, inverse, normalised, times
from qshard.numerics import softmath
from qshard.numerics.jit import compiled

Pair: TypeAlias = tuple[Quaternion, Quaternion]

_MAGIC = np.array([[0, 1, -1, 0], [1j, 0, 0, -1j], [1, 0, 0, 1], [0, -1j, -1j, 0]]).T.copy()
"""The columns, times the square root of 2. The gate a acts on the higher bit."""
_PRODUCTS = np.array(
    [[times(times(a, v), inverse(b)) for v in UNITS] for a, b in product(UNITS, UNITS)]
).transpose(0, 2, 1)
"""The matrix of v -> a v b*, for each two units a and b."""
_CYCLE = 0.5, 0.5, 0.5, 0.5
"""Takes X to Y, Y to Z and Z to X."""
_MOST_SWEEPS = 20
_OWN_STEPS = 2
"""The decomposition rounds about as much as so many gates."""


class Cartan(NamedTuple):
    """`before`, rotations about XX, YY and ZZ, a swap if `swaps`, `after`, and exp(i `phase`).

    Each pair has the gate on the higher bit first. The `angles` have one sign and are at most pi/2
    in size, and the first two are the closest.
    """

    before: Pair
    angles: tuple[float, float, float]
    swaps: bool
    after: Pair
    phase: float


def cartan(factors: Complexes) -> Cartan:
    """Of the product of these 4 x 4 matrices, of which the first acts first."""
    tolerance = noise(len(factors) + _OWN_STEPS)
    quaternions, phases, residue = _decompose(factors, _MAGIC, _PRODUCTS, tolerance)
    if not residue <= 8 * tolerance:
        raise NotConservingError
    high, low, last_high, last_low = (normalised(tuple(each)) for each in quaternions.tolist())
    first, *others = phases.tolist()
    phase = (first + sum(others)) / 4
    whole = [first + each - 2 * phase for each in others]
    swaps = _complexity([each - QUARTER for each in whole]) < _complexity(whole)
    phase -= swaps * QUARTER / 2
    angles = []
    for unit, angle in zip(UNITS[1:], whole, strict=True):
        halves = round((angle - swaps * QUARTER) / math.pi)
        angle -= (swaps + 2 * halves) * QUARTER
        exact = round(angle / STEP) * STEP
        angles.append(exact if abs(angle - exact) <= 2 * tolerance else angle)
        phase += halves * QUARTER  # A rotation by pi about XX is i times two about X.
        if halves % 2:
            high, low = times(unit, high), times(unit, low)
    gaps = [abs(abs(angles[k - 1]) - abs(angles[k - 2])) for k in range(3)]
    turn = UNITS[0]
    for _ in range(2 - gaps.index(min(gaps))):
        turn, angles = times(_CYCLE, turn), [angles[2], angles[0], angles[1]]
    sign = math.prod(math.copysign(1, each) for each in angles)
    kept = [k for k, each in enumerate(angles) if math.copysign(1, each) == sign]
    high_turn = times(UNITS[1 + kept[0]], turn) if len(kept) == 1 else turn
    undone = inverse(high_turn), inverse(turn)
    x, y, z = (sign * abs(each) for each in angles)
    a, b, c, d = (
        tidied(times(*pair), tolerance)
        for pair in (
            (high_turn, high),
            (turn, low),
            (last_high, undone[swaps]),
            (last_low, undone[not swaps]),
        )
    )
    return Cartan((a, b), (x, y, z), swaps, (c, d), phase)


def _complexity(angles: list[float]) -> tuple[int, float]:
    sizes = [abs(math.remainder(each, math.pi)) for each in angles]
    return sum(size > NEGLIGIBLE for size in sizes), sum(sizes)


@compiled
def _times(left: Complexes, right: Complexes) -> Complexes:
    result = np.zeros((4, 4), np.complex128)
    for row in range(4):
        for column in range(4):
            for inner in range(4):
                result[row, column] += left[row, inner] * right[inner, column]
    return result


@compiled
def _turn_columns(matrix: Complexes, p: int, q: int, cosine: float, sine: float) -> None:
    for row in range(4):
        first, second = matrix[row, p], matrix[row, q]
        matrix[row, p] = cosine * first + sine * second
        matrix[row, q] = cosine * second - sine * first


@compiled
def _decompose(
    factors: Complexes, magic: Complexes, products: Floats, tolerance: float
) -> tuple[Floats, Floats, float]:
    """The quaternions before and after, the phases between them, and the largest entry left."""
    matrix, back = magic.copy(), magic.copy()
    for factor in range(len(factors)):
        matrix = _times(factors[factor], matrix)
    turns = np.zeros((4, 4), np.complex128)
    for row in range(4):
        turns[row, row] = 1
        for column in range(4):
            back[row, column] = 0.5 * magic[column, row].conjugate()
    matrix = _times(back, matrix)
    # Real rotations of the columns, until each column is a phase times a real vector.
    for _ in range(_MOST_SWEEPS):
        settled = True
        for p in range(3):
            for q in range(p + 1, 4):
                u = v = 0j
                for row in range(4):
                    u += matrix[row, p] * matrix[row, p] - matrix[row, q] * matrix[row, q]
                    v += 2 * matrix[row, p] * matrix[row, q]
                if abs(v.real) + abs(v.imag) > 2 * tolerance:
                    settled = False
                    along = (u * u.conjugate() - v * v.conjugate()).real
                    angle = softmath.atan2(2 * (u * v.conjugate()).real, along) / 4
                    _turn_columns(matrix, p, q, softmath.cos(angle), softmath.sin(angle))
                    _turn_columns(turns, p, q, softmath.cos(angle), softmath.sin(angle))
        if settled:
            break
    phases, real, residue = np.empty(4), np.empty((2, 4, 4)), 0.0
    for column in range(4):
        square = 0j
        for row in range(4):
            square += matrix[row, column] * matrix[row, column]
        phases[column] = softmath.atan2(square.imag, square.real) / 2
        unit = complex(softmath.cos(phases[column]), -softmath.sin(phases[column]))
        for row in range(4):
            real[0, column, row] = turns[row, column].real
            real[1, row, column] = (matrix[row, column] * unit).real
            residue = max(residue, abs((matrix[row, column] * unit).imag))
    quaternions = np.empty((4, 4))
    _factor(real[0], products, quaternions[0], quaternions[1])
    if not _factor(real[1], products, quaternions[2], quaternions[3]):
        phases[0] += math.pi
        for row in range(4):
            real[1, row, 0] = -real[1, row, 0]
        _factor(real[1], products, quaternions[2], quaternions[3])
    return quaternions, phases, residue


@compiled
def _factor(matrix: Floats, products: Floats, a: Floats, b: Floats) -> bool:
    """Multiples of the a and b for which it takes v to a v b*. False if it is a reflection."""
    outer, largest = np.zeros(16), 0
    for pair in range(16):
        for row in range(4):
            for column in range(4):
                outer[pair] += products[pair, row, column] * matrix[row, column] / 4
        if abs(outer[pair]) > abs(outer[largest]):
            largest = pair
    for k in range(4):
        a[k] = outer[4 * k + largest % 4] / outer[largest]
        b[k] = outer[largest // 4 * 4 + k]
    misfit = 0.0
    for pair in range(16):
        misfit += abs(outer[pair] - a[pair // 4] * b[pair % 4])
    return misfit < 0.1
