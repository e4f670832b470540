"""A state as a short list of basis states and amplitudes, and gates on it.

Plans depend on these numbers, so they have the same bits on every machine: sines are qshard's own,
and no product is left for NumPy to fuse with a sum.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from qshard.arithmetic.operations import Condition
from qshard.arithmetic.reach import fixed_by
from qshard.arrays import Complexes, Floats, Ints
from qshard.compiler.lowering.starts.pair_gates import PairGate, PairMatrix


class SparseState(NamedTuple):
    """Distinct basis states in any order, with their amplitudes."""

    states: Ints
    amplitudes: Complexes

    @classmethod
    def basis(cls, state: int) -> Self:
        return cls(np.array([state], np.int64), np.ones(1, complex))

    @property
    def size(self) -> int:
        return len(self.states)

    @property
    def weights(self) -> Floats:
        return np.square(self.amplitudes.real) + np.square(self.amplitudes.imag)

    @property
    def varying(self) -> int:
        """The mask of the qubits that differ between its states."""
        return int(np.bitwise_or.reduce(self.states ^ self.states[0]))

    def times(self, other: "SparseState") -> "SparseState":
        """The product with a state of other qubits."""
        amplitudes = scaled(self.amplitudes[:, None], other.amplitudes)
        return SparseState((self.states[:, None] | other.states).ravel(), amplitudes.ravel())

    def after(self, gate: PairGate, negligible: float = 0.0) -> tuple["SparseState", float]:
        """Also the length of what is left out: the new amplitudes that are at most `negligible`."""
        x, z, conditions, (a, b, c, d) = gate
        if not len(places := self._where(conditions)):
            return self, 0.0
        own, values = self.states[places], self.amplitudes[places]
        if not x or not (b or c):
            amplitudes = self.amplitudes.copy()
            amplitudes[places] = scaled(values, np.where(_is_odd(own, x & -x or z), d, a))
            return SparseState(self.states, amplitudes), 0.0
        if (z, a, b, c, d) == (0, 0, 1, 1, 0):
            states = self.states.copy()
            states[places] ^= x
            return SparseState(states, self.amplitudes), 0.0
        firsts, pairs = _paired(own, values, x)
        signs = 1.0 - 2.0 * _is_odd(firsts, z)
        new = scaled(pairs, np.array([[a], [d]]))
        new += signs * scaled(pairs[::-1], np.array([[b], [c]]))
        squares = np.square(new.real) + np.square(new.imag)
        kept, others = squares > negligible * negligible, np.ones(self.size, bool)
        others[places] = False
        result = SparseState(
            np.concatenate([self.states[others], firsts[kept[0]], firsts[kept[1]] ^ x]),
            np.concatenate([self.amplitudes[others], new[kept]]),
        )
        return result, math.sqrt(math.fsum(squares[~kept].tolist()))

    def aligning(self, x: int) -> PairMatrix | None:
        """The matrix that empties one state of the heaviest pair. None if there is no pair."""
        firsts, pairs = _paired(self.states, self.amplitudes, x)
        if len(firsts) == self.size:
            return None
        squares = (np.square(pairs.real) + np.square(pairs.imag)).sum(axis=0)
        low, high = (complex(each) for each in pairs[:, squares.argmax()])
        low, high = (each / math.sqrt(squares.max()) for each in (low, high))
        return low.conjugate(), high.conjugate(), -high, low

    def _where(self, conditions: tuple[Condition, ...]) -> Ints:
        fixed, ones, _ = fixed_by(conditions)
        places = np.flatnonzero(self.states & fixed == ones)
        for mask, value in conditions:
            if mask & ~fixed or mask & (mask - 1):
                places = places[_is_odd(self.states[places], mask) == value]
        return places


def scaled(values: Complexes, factors: Complexes | complex) -> Complexes:
    """Their product. Each half has one term that is not zero, so fusing it changes no bit."""
    product: Complexes = values * factors.real + values * (1j * np.asarray(factors.imag))
    return product


def _is_odd(states: Ints, mask: int) -> Ints:
    odd: Ints = np.bitwise_count(states & mask) & 1
    return odd


def _paired(states: Ints, amplitudes: Complexes, x: int) -> tuple[Ints, Complexes]:
    """The first state of each pair, and two rows of amplitudes."""
    is_second = (states & x & -x != 0).astype(np.int64)
    firsts, columns = np.unique(states ^ is_second * x, return_inverse=True)
    pairs = np.zeros((2, len(firsts)), complex)
    pairs[is_second, columns] = amplitudes
    return firsts, pairs
