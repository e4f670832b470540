"""The longer definitions of the gate table. Each is exact, global phase included."""

import math
from collections.abc import Sequence
from itertools import combinations

import numpy as np

from qshard.arrays import Complexes
from qshard.model.expression import Angle
from qshard.model.gate import Gate


def cx(control: int, target: int) -> Gate:
    return Gate("x", (target,), (), ((control, 1),))


def phase(angle: Angle, *qubits: int) -> Gate:
    """exp(i angle) where all `qubits` are 1."""
    return Gate("gphase", (), (angle,), tuple((qubit, 1) for qubit in qubits))


def rotation(paulis: str, angle: Angle, *qubits: int) -> Gate:
    return Gate("pauli_rotation", qubits, (angle,), paulis=paulis)


def euler(theta: Angle, phi: Angle, lam: Angle, qubit: int) -> list[Gate]:
    return [phase(lam, qubit), rotation("Y", theta, qubit), phase(phi, qubit)]


def excitation(
    angle: Angle, qubits: tuple[int, ...], string: tuple[int, ...] = (), axis: str = "Y"
) -> list[Gate]:
    """CX gates make the two mixed states differ in the first qubit only, which is then rotated."""
    controls: tuple[tuple[int, int], ...]
    if len(qubits) == 2:
        a, b = qubits
        frame, controls = [cx(a, b)], ((b, 1),)
    else:
        a, b, c, d = qubits
        frame, controls = [cx(a, b), cx(c, d), cx(a, c)], ((b, 0), (c, 1), (d, 0))
    turn = Gate("pauli_rotation", (a, *string), (angle,), controls, paulis=axis + "Z" * len(string))
    return [*frame, turn, *reversed(frame)]


def fermionic_excitation(angle: Angle, *modes: int, imaginary: bool = False) -> list[Gate]:
    half = len(modes) // 2
    pairs = [*combinations(modes[:half], 2), *combinations(modes[half:], 2)]
    sign = math.prod(1.0 if first < second else -1.0 for first, second in pairs)
    sign, axis = (-sign, "X") if imaginary else (sign, "Y")
    return excitation(sign * angle, modes, jordan_wigner_string(modes), axis)


def jordan_wigner_string(modes: tuple[int, ...]) -> tuple[int, ...]:
    """The other qubits whose parity signs a product of an even number of ladder operators."""
    ends = sorted(modes)
    spans = zip(ends[::2], ends[1::2], strict=True)
    return tuple(qubit for low, high in spans for qubit in range(low + 1, high))


def xx_plus_yy(theta: Angle, beta: Angle, a: int, b: int) -> list[Gate]:
    if beta in (math.pi / 2, -math.pi / 2):
        return excitation(theta if beta == -math.pi / 2 else -theta, (a, b))
    turn = Gate("pauli_rotation", (a,), (theta,), ((b, 1),), paulis="X")
    return [phase(beta, a), cx(a, b), turn, cx(a, b), phase(-beta, a)]


def nearest_unitary(matrix: Complexes) -> Complexes:
    """One Newton-Schulz step, so that a user's rounding does not add up to a drift of the norm."""
    rows: list[list[complex]] = matrix.astype(complex).tolist()
    columns = list(zip(*rows, strict=True))
    excess = [
        [_inner(left, right) - (i == j) for i, left in enumerate(columns)]
        for j, right in enumerate(columns)
    ]
    if all(max(abs(z.real), abs(z.imag)) < 1e-15 for column in excess for z in column):
        return np.array(rows)
    conjugates = [[z.conjugate() for z in row] for row in rows]
    correction: Complexes = np.array([[_inner(row, by) / 2 for by in excess] for row in conjugates])
    return np.subtract(rows, correction, out=correction)


def _inner(left: Sequence[complex], right: Sequence[complex]) -> complex:
    pairs = list(zip(left, right, strict=True))
    real = math.fsum(x for a, b in pairs for x in (a.real * b.real, a.imag * b.imag))
    imaginary = math.fsum(x for a, b in pairs for x in (a.real * b.imag, -a.imag * b.real))
    return complex(real, imaginary)
