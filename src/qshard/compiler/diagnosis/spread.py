"""How far the number of ones in some qubits varies in a circuit's final state, and where from."""

import math
from typing import NamedTuple

import numpy as np

from qshard.compiler.diagnosis.propagation import (
    AGE,
    ORIGIN,
    Propagated,
    X,
    Z,
    at_the_end,
    propagate,
)
from qshard.compiler.diagnosis.rotations import PauliRotations
from qshard.numerics.gf2 import union
from qshard.state.layout import members_of

ROUNDING = 1e-12
"""A smaller deviation is no leak."""
_LEAST_STRAY, MOST_STRAY = 1e-10, 1.5
"""The deviations that may be put down to one gate on one or two qubits."""
_LOWEST_FLOOR, _HIGHEST_FLOOR = 1e-13, 0.05
_TRACING_FLOOR = 1e-4
"""In units of the spread. It hides the errors that are far smaller than the one to be found."""
_LEAST_TRACED = 10
"""In units of the floor. Smaller terms may come from dropping others."""
SMALL = 0.01
"""The terms of a smaller leak can be told from a block's own by their size."""
_ROUNDS = (4, False), (32, False), (8, True), (256, False), (64, True)
"""How many gates on a qubit are suspected to either side of a block, and whether on all qubits."""
_MOST_WORK = 10**9
"""For the suspects together. It takes a few seconds."""
_TERMS_A_QUBIT = 48
"""With more, leaving a gate out is taken to have been of no use."""


class Spread(NamedTuple):
    """Of the number of ones in `qubits`. It is close if it is small, and else a rough estimate."""

    qubits: int
    mean: float
    deviation: float

    @staticmethod
    def of(qubits: int, start: Propagated) -> "Spread":
        return Spread(qubits, (qubits.bit_count() - start.mean()) / 2, start.variance() ** 0.5 / 2)

    def is_mended_by(self, other: "Spread") -> bool:
        """Whether that is far narrower, around a count that this one may have been meant as."""
        is_near = abs(other.mean - self.mean) < 0.1 + 4 * self.deviation
        return is_near and other.deviation < max(ROUNDING, self.deviation / 30)


def spread_of(rotations: PauliRotations, qubits: int) -> Spread:
    return Spread.of(qubits, _through(rotations, _count(rotations, qubits)))


def arbitrary_deviation(rotations: PauliRotations, qubits: int) -> float:
    """That of a count with unequal weights, which changes whenever a one moves."""
    weights = np.random.default_rng(0).permutation(np.linspace(-1, 1, qubits.bit_count()))
    weights *= (len(weights) / np.square(weights).sum()) ** 0.5
    operator = at_the_end(rotations, dict(zip(members_of(qubits), weights.tolist(), strict=True)))
    return Spread.of(qubits, _through(rotations, operator)).deviation


def _count(rotations: PauliRotations, qubits: int) -> Propagated:
    return at_the_end(rotations, dict.fromkeys(members_of(qubits), 1.0))


def _through(rotations: PauliRotations, operator: Propagated) -> Propagated:
    """To the start, with about the lowest floor under which the terms stay few enough."""
    floor = _LOWEST_FLOOR
    while (found := propagate(rotations, operator, floor)).position:
        if floor == _HIGHEST_FLOOR:
            return found._replace(dropped=math.inf)
        large = float(np.quantile(np.abs(found.coefficients), 0.9))
        floor = min(_HIGHEST_FLOOR, max(10 * floor, large))
    return found


class LeakSearch:
    """Looks for what causes a `spread`. Of several such places it finds the last."""

    def __init__(self, rotations: PauliRotations, spread: Spread) -> None:
        self._rotations, self._spread = rotations, spread
        self._floor = max(_LOWEST_FLOOR, _TRACING_FLOOR * min(spread.deviation, SMALL))
        self._end = _count(rotations, spread.qubits)
        self.gate, self._qubits = self._origin()
        """A gate in or next to the block at fault."""

    def stray_gate(self) -> int | None:
        """One near that block without which the count no longer varies."""
        rotations, spread, work, tried = self._rotations, self._spread, 0, set[int]()
        if not _LEAST_STRAY < spread.deviation < MOST_STRAY:
            return None
        most_terms = _TERMS_A_QUBIT * max(16, spread.qubits.bit_count())
        for reach, is_wide in _ROUNDS:
            near = self._neighbours(spread.qubits if is_wide else self._qubits, reach)
            suspects = [each for each in near if each not in tried]
            tried.update(suspects)
            later = propagate(rotations, self._end, self._floor, max(suspects, default=0) + 1)
            for gate in suspects:
                found = propagate(rotations, later, self._floor, 0, gate, most_terms)
                if not found.position and spread.is_mended_by(Spread.of(spread.qubits, found)):
                    return gate
                if (work := work + found.work) > _MOST_WORK:
                    return None
        return None

    def _origin(self) -> tuple[int, int]:
        deviation = self._spread.deviation
        traced = _LEAST_TRACED * self._floor, 10 * deviation if deviation < SMALL else math.inf
        found = propagate(self._rotations, self._end, self._floor, traced=traced)
        terms = found.terms
        if not found.position:  # A start may leave terms too, but they cancel on |0...0>.
            states, moduli = found.amplitudes()
            moduli[states == 0] = 0
            terms = terms[np.isin(terms[:, X], states[moduli >= moduli.max() / 4])]
        oldest = terms[terms[:, AGE].argmax()].tolist()
        if (gate := oldest[ORIGIN]) < 0:
            qubits = oldest[X] or oldest[Z]
            return int((self._rotations.supports & qubits != 0).argmax()), qubits
        terms = propagate(self._rotations, self._end, self._floor, gate, traced=traced).terms
        block = terms[terms[:, ORIGIN] == gate]
        return gate, union(
            [int(self._rotations.supports[gate]), *(block[:, X] | block[:, Z]).tolist()]
        )

    def _neighbours(self, qubits: int, reach: int) -> list[int]:
        """The gates on these qubits, those nearest to the block first."""
        distances: dict[int, int] = {}
        for qubit in members_of(qubits):
            gates = np.flatnonzero(self._rotations.supports >> qubit & 1)
            here = int(np.searchsorted(gates, self.gate))
            for k in range(max(0, here - reach), min(len(gates), here + reach)):
                gate = int(gates[k])
                distances[gate] = min(abs(k - here), distances.get(gate, reach))
        return sorted(distances, key=lambda gate: (gate != self.gate, distances[gate]))
