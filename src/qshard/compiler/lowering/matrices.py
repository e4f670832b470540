"""The matrix of a run of constant operations on one or two qubits."""

from typing import NamedTuple

import numpy as np

from qshard.arithmetic.operations import Flip, Sign, Unitary
from qshard.arrays import Complexes
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation, phase_rotation
from qshard.numerics import softmath
from qshard.numerics.gf2 import combine, restrict
from qshard.numerics.jit import compiled
from qshard.state.layout import members_of

_POWERS_OF_I = (1, 1j, -1, -1j)
_RESIDUE = 2e-15


class FusedMatrix(NamedTuple):
    """A product of constant operations, with its global phase kept apart."""

    unitary: Unitary
    phase: SymbolicRotation
    residue: float
    """The norm of what was removed from the matrix."""


def product_of(run: list[SymbolicOperation], mask: int) -> FusedMatrix:
    """A matrix on the qubits in `mask`, real if it can be, and a global phase."""
    qubits = members_of(mask)
    matrix, phase, residue = _product(np.array([matrix_of(op, qubits) for op in run], complex))
    return FusedMatrix(Unitary(qubits, matrix), phase_rotation(phase), residue)


def matrix_of(op: SymbolicOperation, qubits: tuple[int, ...]) -> list[list[complex]]:
    states = [combine([1 << qubit for qubit in qubits], k) for k in range(2 * len(qubits))]
    matrix = [[0j] * len(states) for _ in states]
    for column, state in enumerate(states):
        for target, amplitude in _image(op, state):
            matrix[states.index(target)][column] += amplitude
    return matrix


def _image(op: SymbolicOperation, state: int) -> list[tuple[int, complex]]:
    """What `op` makes of a basis state."""
    if isinstance(op, Flip):
        return [(state ^ ((state & op.controls == op.controls) << op.target), 1)]
    if isinstance(op, Sign):
        return [(state, -1 if state & op.qubits == op.qubits else 1)]
    if any((state & mask).bit_count() & 1 != value for mask, value in op.conditions):
        return [(state, 1)]
    if isinstance(op, SymbolicRotation):
        power = 3 + (op.x & op.z).bit_count() + 2 * (state & op.z).bit_count()
        sine, cosine = softmath.sin(op.scale / 2), softmath.cos(op.scale / 2)
        return [(state, cosine), (state ^ op.x, sine * _POWERS_OF_I[power % 4])]
    masks = [1 << qubit for qubit in op.qubits]
    column, rest = op.matrix[:, restrict(state, masks)].tolist(), state & ~sum(masks)
    return [(rest | combine(masks, row), amplitude) for row, amplitude in enumerate(column)]


@compiled
def _product(factors: Complexes) -> tuple[Complexes, float, float]:
    """The product, made real and sparse if rounding allows; the phase and the norm taken out."""
    size = factors.shape[1]
    product = factors[0].copy()
    for factor in range(1, len(factors)):
        earlier, product = product, np.zeros_like(product)
        for row, column, inner in np.ndindex(size, size, size):
            product[row, column] += factors[factor, row, inner] * earlier[inner, column]
    largest, weight = 0j, 0.0
    for entry in product.flat:
        if entry.real * entry.real + entry.imag * entry.imag > weight:
            largest, weight = entry, entry.real * entry.real + entry.imag * entry.imag
    unit = complex(largest.real / np.sqrt(weight), largest.imag / np.sqrt(weight))
    real = True
    for entry in product.flat:
        real = real and abs((entry * unit.conjugate()).imag) <= _RESIDUE
    squares = 0.0
    for row, column in np.ndindex(size, size):
        whole = product[row, column] * unit.conjugate() if real else product[row, column]
        entry = complex(whole.real, 0.0) if real else whole
        product[row, column] = 0 if abs(entry.real) + abs(entry.imag) <= _RESIDUE else entry
        removed = whole - product[row, column]
        squares += removed.real * removed.real + removed.imag * removed.imag
    return product, softmath.atan2(unit.imag, unit.real) if real else 0.0, np.sqrt(squares)
