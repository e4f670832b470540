"""`qml.BasisRotation` as phases and rotations of neighbouring orbitals.

PennyLane's own angles branch on the matrix's values. So they lose digits and derivatives near a
zero pivot, and under `jax.jit` a real matrix gets the wrong branch.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import as_array, is_differentiated, is_known
from qshard.adapters.pennylane.slopes import steepest_slope
from qshard.adapters.pennylane.trained_matrices import eliminated, in_general_position

_SMALL_PIVOT = 1e-2
"""Rounding in a derivative of order k grows as the pivot to the power -k."""
_ROUNDING = 1e-13


def basis_rotation(op: Any) -> list[Any]:
    [matrix], wires = op.data, op.wires.labels
    if len(wires) < qml.math.shape(matrix)[0]:
        raise DeviceError(f"{op.name} needs a wire for each row of its matrix")
    if not is_differentiated(matrix):
        return _fixed(as_array(matrix), wires)
    if is_known(matrix) and _is_real_in_complex_type(values := as_array(matrix)):
        error = abs(_one_particle(_fixed(values, wires), wires, len(values)) - values.T).max()
        slope = steepest_slope(qml.math.imag(matrix))
        if error > 1e-7 or (is_known(slope) and slope < _ROUNDING):
            raise DeviceError(
                f"PennyLane's {op.name} drops the signs of a real matrix of complex type, and has "
                "no derivative there; give it the matrix's real part"
            )
    target = _as_applied(_unitary_factor(matrix), matrix)
    mixed, undoing = in_general_position(target, op.name)
    return [*_gates(mixed, wires), *_gates(undoing, wires)]


def _fixed(matrix: Any, wires: Sequence[Any]) -> list[Any]:
    """PennyLane's gates, which stored runs hold, unless they are less exact than the matrix."""
    with np.errstate(all="ignore"):
        parts = list(qml.BasisRotation.compute_decomposition(matrix, wires))
    target = _as_applied(matrix, matrix)
    defect = abs(target.conj().T @ target - np.eye(len(matrix))).max()
    error = abs(_one_particle(parts, wires, len(matrix)) - target).max()
    # Of a real matrix of complex type, PennyLane drops signs by no rule that could be compared.
    allowed = np.inf if _is_real_in_complex_type(matrix) else len(matrix) * (_ROUNDING + defect)
    return parts if error <= allowed else _gates(target, wires)


def _is_real_in_complex_type(matrix: Any) -> bool:
    return bool(np.iscomplexobj(matrix) and qml.math.is_real_obj_or_close(matrix))


def _as_applied(unitary: Any, given: Any) -> Any:
    """What `default.qubit` does to one particle: the transpose.

    If the `given` matrix is real, every other orbital changes its sign. With a negative
    determinant the first one does too, on the way in by a phase that follows the determinant.
    """
    transposed = qml.math.cast(qml.math.transpose(unitary) + 0j, complex)
    if "complex" in qml.math.get_dtype_name(given):
        return transposed
    orbitals = np.arange(qml.math.shape(given)[0])
    signs, first = (
        qml.math.convert_like(each, transposed)
        for each in ((-1.0) ** orbitals, 1.0 * (orbitals == 0))
    )
    determinant = qml.math.linalg.det(qml.math.cast(given, float))
    flipped = first * (determinant < 0)
    phases = qml.math.exp(0.5j * np.pi * (1 - determinant) * flipped)
    return (signs * (1 - 2 * flipped))[:, None] * transposed * (signs * phases)


def _unitary_factor(matrix: Any) -> Any:
    """A unitary matrix itself. Others become what PennyLane makes of them, if no pivot is small.

    That defines the gradient by single entries. Clements' scheme makes the matrix triangular, and
    only the phases of the diagonal are kept.
    """
    rest = qml.math.cast(matrix + 0j, complex)
    size = qml.math.shape(matrix)[0]
    before = after = identity = qml.math.convert_like(np.eye(size, dtype=complex), rest)
    is_regular: Any = True
    for row, column, by_columns in _clements_order(size):
        first = column if by_columns else row - 1
        kept = rest[row, column + 1] if by_columns else rest[first, column]
        pair = qml.math.stack([kept, rest[row, column]])
        square = qml.math.sum(qml.math.real(pair * qml.math.conj(pair)))
        is_large = square > _SMALL_PIVOT**2
        is_regular = is_large & is_regular
        a, b = pair / qml.math.sqrt(square + ~is_large)
        block = qml.math.stack([a, qml.math.conj(b), -b, qml.math.conj(a)])
        block = block if by_columns else qml.math.stack([block[3], block[1], block[2], block[0]])
        plane = identity[first : first + 2]
        change = qml.math.reshape(block, (2, 2)) - identity[:2, :2]
        turn = identity + is_large * (qml.math.transpose(plane) @ change @ plane)
        if by_columns:
            rest, before = rest @ turn, before @ turn
        else:
            rest, after = turn @ rest, turn @ after
    lengths = qml.math.sqrt(qml.math.real(rest * qml.math.conj(rest)) * identity + 1 - identity)
    middle = is_regular * (identity * rest / lengths) + ~is_regular * rest
    return qml.math.conj(qml.math.transpose(before @ qml.math.conj(middle).T @ after))


def _clements_order(size: int) -> Iterator[tuple[int, int, bool]]:
    """Each entry below the diagonal, and whether columns are mixed to remove it, or else rows."""
    for length in range(1, size):
        by_columns = length % 2 == 1
        for column in reversed(range(length)) if by_columns else range(length):
            yield size - length + column, column, by_columns


def _gates(unitary: Any, wires: Sequence[Any]) -> list[Any]:
    return [
        qml.PhaseShift(angle, wires[rows[0]])
        if len(rows) == 1
        else qml.SingleExcitation(-2 * angle, [wires[row] for row in rows])
        for rows, angle in eliminated(unitary, range(qml.math.shape(unitary)[0]))
    ]


def _one_particle(gates: Sequence[Any], wires: Sequence[Any], size: int) -> Any:
    """The matrix of phase shifts and excitations among the states with one wire set."""
    matrix = np.eye(size, dtype=complex)
    for gate in gates:
        rows, angle = [wires.index(wire) for wire in gate.wires], float(gate.data[0])
        cos, sin = np.cos(angle / 2), np.sin(angle / 2)
        block = [[np.exp(1j * angle)]] if len(rows) == 1 else [[cos, sin], [-sin, cos]]
        matrix[rows] = np.array(block) @ matrix[rows]
    return matrix
