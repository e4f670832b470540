"""Projects a CI vector on the spin and symmetry of a molecule's target."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.axial import AxialMomentum, MomentumMeter, axial_momentum
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.point_groups import momentum_of
from qshard.chemistry.symmetry import is_of_target


class Projector:
    """For vectors over [alpha string, beta string]. The target's spin must be |Sz|."""

    def __init__(self, molecule: Molecule, alpha: Ints, beta: Ints) -> None:
        count, (up, down) = molecule.orbitals, molecule.electrons
        self._alpha, self._beta, self._orbitals = alpha, beta, count
        self._is_alpha_fuller = up >= down
        self.allowed = is_of_target(molecule, alpha[:, None], beta << count).ravel()
        """The determinants of the target's Abelian symmetry."""
        self._factors: list[tuple[Callable[[Numbers], Numbers], float, float]] = []
        """Each has an operator, an eigenvalue to remove and the one to keep."""
        if molecule.target.multiplicity:
            highest = min(up + down, 2 * count - up - down) - abs(up - down)
            values = (k * (k + abs(up - down) + 1) for k in range(highest // 2, 0, -1))
            self._factors += [(self._spin_excess, value, 0) for value in values]
        if (axial := axial_momentum(molecule)) and molecule.point_group:
            highest = sum(map(momentum_of, molecule.point_group.orbitals))
            others = {*range(axial.wanted % 2, highest + 1, 2)} - {axial.wanted}
            squared = partial(self._momentum_squared, axial)
            self._factors += [(squared, k * k, axial.wanted**2) for k in sorted(others)[::-1]]

    def __call__(self, vector: Numbers) -> Numbers:
        matrix = (vector * self.allowed).reshape(len(self._alpha), -1)
        for apply, removed, kept in self._factors:
            matrix = (apply(matrix) - removed * matrix) / (kept - removed)
        return matrix.ravel()

    def mean_momentum_squared(self, state: Numbers, meter: MomentumMeter) -> float:
        matrix = state.reshape(len(self._alpha), -1)
        image = self._momentum_squared(meter.axial, matrix) + meter.constant * matrix
        hops = [
            (p, q, meter.outside[p, q]) for p, q in np.argwhere(np.triu(meter.outside, 1)).tolist()
        ]
        image += _hopped(hops, 1, self._alpha, matrix) + _hopped(hops, 1, self._beta, matrix.T).T
        for p, (each, single) in enumerate(
            zip(meter.outside.diagonal(), meter.unpaired, strict=True)
        ):
            if each or single:
                up, down = self._alpha[:, None] >> p & 1, self._beta >> p & 1
                image += (each * (up + down) + single * (up ^ down)) * matrix
        return float(np.vdot(matrix, image).real)

    def _spin_excess(self, matrix: Numbers) -> Numbers:
        """S^2 above its least value: one spin is flipped towards the fuller side, and one back."""
        fuller, emptier = (self._alpha, self._beta)[:: 1 if self._is_alpha_fuller else -1]
        matrix = matrix if self._is_alpha_fuller else matrix.T
        moves = [
            (*_flips(fuller, p, False), *_flips(emptier, p, True)) for p in range(self._orbitals)
        ]
        more, fewer = (np.unique(np.concatenate([each[k] for each in moves])) for k in (1, 4))
        raised, image = np.zeros((len(more), len(fewer)), matrix.dtype), np.zeros_like(matrix)

        def blocks() -> Iterator[tuple[tuple[Ints, ...], tuple[Ints, ...], Floats]]:
            for rows, filled, row_signs, columns, emptied, column_signs in moves:
                there = np.ix_(more.searchsorted(filled), fewer.searchsorted(emptied))
                yield np.ix_(rows, columns), there, np.outer(row_signs, column_signs)

        for here, there, signs in blocks():
            raised[there] += signs * matrix[here]
        for here, there, signs in blocks():
            image[here] += signs * raised[there]
        return image if self._is_alpha_fuller else image.T

    def _momentum_squared(self, axial: AxialMomentum, matrix: Numbers) -> Numbers:
        for _ in range(2):
            turned = partial(_hopped, axial.elements, -1)
            matrix = turned(self._alpha, matrix) + turned(self._beta, matrix.T).T
        return -matrix


def _flips(strings: Ints, orbital: int, is_filled: bool) -> tuple[Ints, Ints, Floats]:
    """The places of the strings with that filling, the strings with it reversed, and the signs."""
    (places,) = np.nonzero((strings >> orbital & 1) == is_filled)
    return places, strings[places] ^ 1 << orbital, _signs(strings[places], (1 << orbital) - 1)


def _hopped(
    hops: Sequence[tuple[int, int, float]], sign: int, strings: Ints, matrix: Numbers
) -> Numbers:
    """Apply along the rows the sum over these (p, q, k) of k (p†q + sign q†p), for one spin."""
    image = np.zeros_like(matrix)
    for p, q, size in hops:
        both, between = 1 << p | 1 << q, (1 << max(p, q)) - (2 << min(p, q))
        (old,) = np.nonzero(strings & both == 1 << q)
        new, factors = strings.searchsorted(strings[old] ^ both), _signs(strings[old], between)
        image[new] += size * factors[:, None] * matrix[old]
        image[old] += sign * size * factors[:, None] * matrix[new]
    return image


def _signs(strings: Ints, passed: int) -> Floats:
    return np.where(np.bitwise_count(strings & passed) & 1, -1.0, 1.0)
