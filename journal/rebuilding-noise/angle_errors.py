"""Adds up the errors in a circuit's own constant angles, which rebuilding may drop uncounted.

Rebuilding multiplies gates in doubles, and cannot tell so small an error from its own rounding.
Before anything is multiplied, the errors are still plain to see.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import groupby
from typing import NamedTuple

import numpy as np

from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.blocks.factors import factors_of, grouped
from qshard.compiler.lowering.blocks.rounding import STEP, NotConservingError, noise
from qshard.compiler.lowering.matrices import matrix_of
from qshard.compiler.lowering.symbolic import SymbolicRotation
from qshard.model.circuit import Gate
from qshard.model.expression import linear_form
from qshard.numerics import softmath
from qshard.state.layout import members_of

_ANGLE_PER_ENTRY = 4
"""An error in an angle may change the entries of its rotation by only a quarter as much."""


class _GateRun(NamedTuple):
    """Gates that rebuilding multiplies in one go, and how often the circuit has them."""

    qubits: tuple[int, ...]
    """Empty unless `rotations` are the whole run."""
    rotations: list[SymbolicRotation]
    """With the constant part of each angle."""
    largest_error: float
    """Rebuilding keeps a larger one, or charges it to the budget."""
    matrix_error: float
    repeats: int


def angle_errors_fit(gates: list[Gate], allowance: float) -> bool:
    """Tell whether the tiny errors of these primitive gates move the state by at most `allowance`.

    An error is an angle's distance from a multiple of pi/32, or from a more frequent angle that it
    equals but for rounding, a sign and such a multiple.
    """
    runs = list(_gate_runs(gates))
    finder = _ErrorFinder(runs)
    found = [(run, list(finder.errors(run))) for run in runs]
    for bound in _plain_bound, _bound_after_cancelling:
        moves = (run.repeats * (run.matrix_error + bound(run, errors)) for run, errors in found)
        if math.fsum(moves) <= allowance:
            return True
    return False


def _plain_bound(run: _GateRun, errors: list[float]) -> float:
    return math.fsum(map(abs, errors)) / 2


def _bound_after_cancelling(run: _GateRun, errors: list[float]) -> float:
    """Return the norm of the first-order change of the run's matrix. It is slower, and tighter."""
    if not run.qubits or np.count_nonzero(errors) < 2:
        return _plain_bound(run, errors)

    @cache
    def matrix(x: int, z: int, angle: float) -> np.ndarray:
        return np.array(matrix_of(SymbolicRotation(x, z, (), angle), run.qubits), complex)

    change = np.zeros((1 << len(run.qubits),) * 2, complex)
    for rotation, error in zip(run.rotations, errors, strict=True):
        gate = matrix(rotation.x, rotation.z, rotation.scale)
        change = gate @ change @ gate.conj().T + error / 2 * matrix(rotation.x, rotation.z, math.pi)
    return float(np.linalg.norm(change, 2))


def _gate_runs(gates: list[Gate]) -> Iterator[_GateRun]:
    """List each distinct run once. Equal gates are one object, unless they hold a matrix."""
    distinct, repeats = {}, Counter[tuple[int, ...]]()
    for mask, group in grouped(gate for gate in reversed(gates) if gate.qubits or gate.controls):
        key = tuple(map(id, group))
        distinct[key] = mask, group
        repeats[key] += 1
    for key, (mask, group) in distinct.items():
        qubits, rotations, matrix_error = members_of(mask), [], 0.0
        largest = _ANGLE_PER_ENTRY * noise(len(group) + 2 if len(qubits) == 2 else 1)
        for gate in reversed(group):
            try:
                for x, z, angle in factors_of(gate):
                    rotations.append(SymbolicRotation(x, z, (), linear_form(angle)[0]))
            except NotConservingError:  # This matrix has no angles, so its tiny entries count.
                entries = np.asarray(gate.matrix)
                matrix_error += float(np.linalg.norm(entries * (abs(entries) <= largest), 2))
                qubits = ()
        yield _GateRun(qubits, rotations, largest, matrix_error, repeats[key])


class _ErrorFinder:
    """Compares each angle with the circuit's other angles."""

    def __init__(self, runs: list[_GateRun]) -> None:
        self._counts = Counter[float]()
        for run in runs:
            for rotation in run.rotations:
                self._counts[abs(_remainder(rotation.scale))] += run.repeats
        self._sizes = sorted(self._counts)

    def errors(self, run: _GateRun) -> Iterator[float]:
        """Give each rotation's error, with that of its sum with the last ones about its axis."""
        for _, rotations in groupby(run.rotations, lambda rotation: (rotation.x, rotation.z)):
            total = 0.0
            for rotation in rotations:
                remainder = _remainder(rotation.scale)
                meant = self._most_frequent_near(remainder, run.largest_error)
                total = _remainder(total + meant)
                residue = total if abs(total) <= run.largest_error else 0.0
                total -= residue
                yield remainder - meant + residue

    def _most_frequent_near(self, remainder: float, distance: float) -> float:
        if abs(remainder) <= distance:
            return 0.0
        first = bisect_left(self._sizes, abs(remainder) - distance)
        last = bisect_right(self._sizes, abs(remainder) + distance)
        return math.copysign(max(self._sizes[first:last], key=self._counts.__getitem__), remainder)


def _remainder(angle: float) -> float:
    """Subtract the nearest multiple of pi/32. Up to 4 pi, the nearest double counts as exact."""
    multiple = round(angle / STEP) * STEP
    if abs(multiple) <= 8 * QUARTER:
        return angle - multiple
    return angle - multiple - multiple / QUARTER * softmath.cos(QUARTER)
