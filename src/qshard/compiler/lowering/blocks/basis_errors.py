"""Measures how far the rotations and bases of an `AxisFollower` are from the gates that it read.

In doubles, a tiny error of the circuit looks like the arithmetic's own rounding. So each step is
multiplied out again with twice the digits, in which exact gates have no error at all.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np

from qshard.arrays import Complexes, Floats
from qshard.compiler.lowering.angles import is_large, wrapped
from qshard.compiler.lowering.blocks.factors import factors_of, pair_matrices
from qshard.compiler.lowering.blocks.rounding import EXACT_STEPS, NEGLIGIBLE, STEP
from qshard.compiler.lowering.quaternions import UNITS, Quaternion, inverse
from qshard.compiler.lowering.split_circuit import SWAP_MATRIX
from qshard.model.circuit import Gate
from qshard.numerics.double_double import add, cos_and_sin, matrix_product, multiply
from qshard.numerics.gf2 import restrict
from qshard.numerics.jit import compiled

_STEP_SHORTFALL = 1.2246467991473532e-16 / 32
_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[1, 0], [0, -1]], [[0, -1j], [1j, 0]]])
_SQUARINGS = 4
_UNIT = 2.0**-50


class Rewriting(NamedTuple):
    """What stands for the inverse of gates on one or two qubits, which are numbered from 0 here.

    It is the `rotations` (x, z, angle), a swap if `swaps`, the `bases`, and the rotation `last`.
    """

    rotations: tuple[tuple[int, int, float], ...]
    swaps: bool
    bases: tuple[Quaternion, ...]
    last: tuple[int, int, float]


class BasisErrors:
    """Keeps each qubit's basis as it was last measured, and the one-qubit gates read since."""

    def __init__(self, qubits: int) -> None:
        self.unmeasured: list[list[Gate]] = [[] for _ in range(qubits)]
        """Their phases are not measured."""
        self._bases = [UNITS[0]] * qubits
        self._known: dict[object, float] = {}
        self._gate_factors: dict[object, list[Floats]] = {}

    def measure(self, qubits: tuple[int, ...], gates: Sequence[Gate], found: Rewriting) -> float:
        """Return the norm of the error in `found`, for the unmeasured gates and then `gates`."""
        singles = [gate for qubit in qubits for gate in self.unmeasured[qubit]]
        before = tuple(self._bases[qubit] for qubit in qubits)
        for qubit, basis in zip(qubits, found.bases, strict=True):
            self._bases[qubit], self.unmeasured[qubit] = basis, []
        key = before, found, *map(id, singles), *map(id, gates)  # Equal gates are one object.
        if (error := self._known.get(key)) is None:
            factors = [_basis(place, basis) for place, basis in enumerate(before)]
            for group, has_phase in (singles, False), (gates, True):
                for gate in group:
                    if (own := (id(gate), qubits, has_phase)) not in self._gate_factors:
                        self._gate_factors[own] = list(_undoing(gate, qubits, has_phase))
                    factors += self._gate_factors[own]
            factors.append(_undone_rotation(*found.last))
            factors += [_basis(place, inverse(basis)) for place, basis in enumerate(found.bases)]
            factors += [_widened(SWAP_MATRIX)] if found.swaps else []
            factors += [_undone_rotation(*rotation) for rotation in reversed(found.rotations)]
            error = self._known[key] = _distance_from_identity(np.array(factors))
        return error


def _undoing(gate: Gate, qubits: tuple[int, ...], has_phase: bool) -> Iterator[Floats]:
    if gate.matrix is not None and has_phase:
        yield from (_widened(matrix.conj().T) for matrix in pair_matrices(gate, qubits))
        return
    masks = [1 << qubit for qubit in qubits]
    for x, z, angle in reversed(factors_of(gate)):
        if x | z or has_phase:
            yield _undone_rotation(restrict(x, masks), restrict(z, masks), angle)


def _widened(matrix: Complexes) -> Floats:
    """Write a complex 4 x 4 matrix as a real 8 x 8 one, with two doubles for each entry."""
    real = np.block([[matrix.real, -matrix.imag], [matrix.imag, matrix.real]])
    return np.stack([real, np.zeros_like(real)], axis=-1)


@cache
def _generator(x: int, z: int) -> Floats:
    low, high = (_PAULIS[(x >> place & 1) + 2 * (z >> place & 1)] for place in range(2))
    return _widened(-1j * np.kron(high, low))


@lru_cache(4096)
def _basis(place: int, basis: Quaternion) -> Floats:
    """No two of the four terms share an entry, so their sum is exact."""
    (w, x, y, z), bit = basis, 1 << place
    matrix = x * _generator(bit, 0) + y * _generator(bit, bit) + z * _generator(0, bit)
    np.fill_diagonal(matrix[..., 0], w)
    return matrix


@lru_cache(4096)
def _undone_rotation(x: int, z: int, angle: float) -> Floats:
    return _rotation(_generator(x, z), -float(wrapped(angle) if is_large(angle) else angle))


@compiled
def _rotation(generator: Floats, angle: float) -> Floats:
    steps, half = np.rint(angle / STEP), (angle / 2, 0.0)
    if abs(steps) <= EXACT_STEPS and abs(angle - steps * STEP) <= NEGLIGIBLE:
        whole = multiply((steps / 2, 0.0), (STEP, _STEP_SHORTFALL))
        half = add(whole, ((angle - steps * STEP) / 2, 0.0))
    cosine, sine = cos_and_sin(half)
    matrix = np.zeros_like(generator)
    for row, column, part in np.ndindex(8, 8, 2):
        off_diagonal = sine[part] * generator[row, column, 0]
        matrix[row, column, part] = cosine[part] if row == column else off_diagonal
    return matrix


@compiled
def _distance_from_identity(factors: Floats) -> float:
    """Bound it for their normalised product, by a Schatten norm within 7% of the spectral one."""
    product = factors[0].copy()
    for factor in range(1, len(factors)):
        product = matrix_product(factors[factor], product)
    if not product[0, 0, 0] > 0.5:
        return math.inf
    error, transposed = np.zeros_like(product), np.zeros_like(product)
    for row, column in np.ndindex(8, 8):
        entry = product[row, column, 0], product[row, column, 1]
        if row == column:
            entry = add(entry, (-product[0, 0, 0], -product[0, 0, 1]))
        error[row, column, 0] = transposed[column, row, 0] = entry[0] / _UNIT
    power, norm = matrix_product(transposed, error), 0.0
    for _ in range(_SQUARINGS):
        power = matrix_product(power, power)
    for row in range(8):
        norm += power[row, row, 0]
    for _ in range(_SQUARINGS + 1):
        norm = math.sqrt(abs(norm))
    return norm * _UNIT
