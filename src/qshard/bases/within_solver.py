"""Solves for the weights of the two-electron terms within one spin.

The sum of w[i, r, s] r+ n_i s has the integrals X + X^T in chemists' order, where X[pq, rs] is the
sum of n_i[p, q] w[i, r, s]. Fermions of one spin do not feel the part of those that is symmetric in
all four indices. That leaves so much freedom that a few bases do. Conjugate gradients find the
shortest X that has the wanted part, and a pseudoinverse gives its weights.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.bases.algebra import (
    TILE_COLUMNS,
    TILE_ROWS,
    leading_inner,
    multiply_padded,
    product,
    pseudoinverse,
)
from qshard.bases.layers import number_operators, pair_lengths, pair_numbers, pairs_within
from qshard.numerics.jit import kernel

_REDUCTIONS = 1e-13, 1e-3
"""Of the residual, by a first solution and by its refinement."""
MOST_ROUNDS = 2000


class WithinSolver:
    """The equations for some bases, each with the mask of the orbitals that its hop may move.

    Pairs r >= s that the same bases may move form a class, and share a projector. Matrices over
    pairs are padded to whole tiles, with each class's rows together.
    """

    def __init__(self, orbitals: list[Floats], moved: list[int]) -> None:
        self._size = size = len(orbitals[0])
        self._lengths, self.rounds = pair_lengths(size), 0
        self._operators = number_operators(np.vstack(orbitals)).T
        allowed = np.array([pairs_within(mask, size) for mask in moved]).T
        patterns, classes = np.unique(allowed, axis=0, return_inverse=True)
        count = len(allowed)
        width = count + -count % TILE_COLUMNS
        self._rows, self._bounds = np.zeros(count, np.int64), np.zeros(len(patterns) + 1, np.int64)
        self._projectors, self._inverses = np.zeros((len(patterns), width, width)), []
        for number, pattern in enumerate(patterns):
            pairs, own = np.flatnonzero(classes == number), np.flatnonzero(pattern.repeat(size))
            operators = self._operators[:, own] * self._lengths[:, None]
            self._inverses.append((own, pairs, inverse := pseudoinverse(operators)))
            self._projectors[number, :count, :count] = product(operators, inverse)
            self._rows[pairs] = self._bounds[number] + np.arange(len(pairs))
            self._bounds[number + 1] = self._bounds[number] + len(pairs) + -len(pairs) % TILE_ROWS
        first, second = _pairings(size)
        places = self._rows[first] * width + second, self._rows[second] * width + first
        self._pairings = np.hstack(places), self._lengths[first] * self._lengths[second]

    def solve(self, two_body: Floats, most_rounds: int = MOST_ROUNDS) -> tuple[Floats, Floats]:
        """Return the weights over plain orbitals r >= s, and what they miss of `two_body`."""
        weights, missed = np.zeros(self._operators.shape[::-1]), two_body
        for reduction in _REDUCTIONS:
            vectors = np.zeros((5, self._bounds[-1], self._projectors.shape[1]))
            vectors[-1, self._rows, : len(self._rows)] = self._half_integrals(missed)
            equations = self._projectors, self._bounds, self._pairings
            flat = vectors.reshape(len(vectors), -1)
            rounds = _conjugate_gradients(vectors, flat, *equations, reduction, most_rounds)
            for own, pairs, inverse in self._inverses:
                solution = vectors[0, self._rows[pairs], : len(self._rows)].T
                weights[np.ix_(own, pairs)] += product(inverse, solution) / self._lengths[pairs]
            missed, self.rounds = two_body - self._two_body(weights), self.rounds + rounds
            if rounds == most_rounds:
                break
        return weights, missed

    def _two_body(self, weights: Floats) -> Floats:
        half, numbers = product(self._operators, weights), pair_numbers(self._size)
        direct: Floats = (half + half.T)[numbers][:, :, numbers].transpose(0, 2, 1, 3)
        return direct - direct.swapaxes(2, 3)

    def _half_integrals(self, two_body: Floats) -> Floats:
        p, r = np.tril_indices(self._size)
        both = two_body[p[:, None], p, r[:, None], r] + two_body[p[:, None], r, r[:, None], p]
        return both * (self._lengths[:, None] * self._lengths / 6)


def _pairings(size: int) -> tuple[Ints, Ints]:
    """List the three ways to split each p >= q >= r >= s into a first pair and a second."""
    p, q = np.tril_indices(size)
    upper, lower = np.nonzero(q[:, None] >= p)
    p, q, r, s, numbers = p[upper], q[upper], p[lower], q[lower], pair_numbers(size)
    first = np.stack([upper, numbers[p, r], numbers[p, s]], axis=1)
    return first, np.stack([lower, numbers[q, s], numbers[q, r]], axis=1)


@kernel
def _conjugate_gradients(
    matrices: Floats,
    flat: Floats,
    projectors: Floats,
    bounds: Ints,
    pairings: tuple[Ints, Floats],
    reduction: float,
    most_rounds: int,
) -> int:
    """Solve for the first of five `matrices` from the last, and return the rounds that it took."""
    solution, residual, direction, image, half = flat[0], flat[1], flat[2], flat[3], flat[4]
    _write_felt_part(half, *pairings, residual)
    count = len(residual)
    first = before = square = leading_inner(residual, residual, count)
    for rounds in range(most_rounds):
        if square <= first * reduction * reduction:
            return rounds
        for k in range(count):
            direction[k] = residual[k] + square / before * direction[k]
        for number in range(len(projectors)):
            start, stop = bounds[number], bounds[number + 1]
            multiply_padded(matrices[2][start:stop], projectors[number], matrices[4][start:stop])
        _write_felt_part(half, *pairings, image)
        curvature = leading_inner(direction, image, count)
        if curvature <= 1e-9 * square or square > 1e4 * first:  # The bases miss a direction.
            break
        for k in range(count):
            solution[k] += square / curvature * direction[k]
            residual[k] -= square / curvature * image[k]
        before, square = square, leading_inner(residual, residual, count)
    return most_rounds


@kernel
def _write_felt_part(half: Floats, places: Ints, lengths: Floats, felt: Floats) -> None:
    """Write half + half^T, less its part that is symmetric in all four orbitals."""
    for four in range(len(places)):
        at, mean = places[four], 0.0
        sums = half[at[0]] + half[at[3]], half[at[1]] + half[at[4]], half[at[2]] + half[at[5]]
        for way in range(3):
            mean += sums[way] / (3 * lengths[four, way])
        for way in range(3):
            felt[at[way]] = felt[at[way + 3]] = sums[way] - mean * lengths[four, way]
