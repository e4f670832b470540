"""A matrix as rotations of two basis states and phases of one, by Givens elimination.

Only states that the matrix connects are mixed, so the factors conserve whatever it conserves. A
matrix on three qubits that moves one electron among them mixes 001 with 010 and 010 with 100, and
never passes through 011. Where it can, it mixes neighbours in the Gray code, which need no CX.
"""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from qshard.arrays import Complexes
from qshard.model.definitions import cx
from qshard.model.gate import Gate
from qshard.numerics.components import connected_classes


def two_level_factors(gate: Gate) -> list[Gate]:
    """Primitive gates for a "unitary", with its controls, and inverted if it is."""
    assert gate.matrix is not None
    matrix = gate.matrix.astype(complex)
    rows: list[list[complex]] = (matrix.conj().T if gate.inverse else matrix).tolist()
    backwards: list[Gate] = []
    for states in _connected_states(matrix):
        for done, column in enumerate(states):
            for lower, upper in pairwise(states[done:][::-1]):
                backwards += _eliminate(gate, rows, upper, lower, column)
    for state, row in enumerate(rows):
        backwards += _phase(gate, state, row[state])
    return backwards[::-1]


def _connected_states(matrix: Complexes) -> list[list[int]]:
    """Each group is in Gray-code order."""
    classes, _ = connected_classes((matrix != 0) | np.eye(len(matrix), dtype=bool))
    groups: dict[int, list[int]] = {}
    for state in (index ^ (index >> 1) for index in range(len(matrix))):
        groups.setdefault(int(classes[state]), []).append(state)
    return list(groups.values())


def _eliminate(
    gate: Gate, rows: list[list[complex]], upper: int, lower: int, column: int
) -> Iterator[Gate]:
    """Clears the lower row's entry, and gives the gates that undo that, last first."""
    a, b = rows[upper][column], rows[lower][column]
    cos, sin, turn = _modulus(a), _modulus(b), 1 + 0j
    if not sin:
        return
    if cos:
        turn = b / sin * (a / cos).conjugate()
    if not turn.imag:
        sin, turn = math.copysign(sin, turn.real), 1 + 0j
    angle, length = 2 * _argument(complex(cos, sin)), _modulus(complex(cos, sin))
    cos, sin = cos / length, sin / length
    both = [(u, v * turn.conjugate()) for u, v in zip(rows[upper], rows[lower], strict=True)]
    rows[upper] = [cos * u + sin * v for u, v in both]
    rows[lower] = [cos * v - sin * u for u, v in both]
    yield from _phase(gate, lower, turn)
    low, high = sorted((upper, lower))
    yield from _rotation(gate, low, high, angle if upper < lower else -angle)


def _rotation(gate: Gate, low: int, high: int, angle: float) -> list[Gate]:
    """CX gates make the two states differ in one qubit only, where Y rotates them."""
    *others, target = (qubit for qubit, bit in _pattern(gate, low ^ high) if bit)
    frame = [cx(target, other) for other in others]
    controls = gate.controls + tuple(each for each in _pattern(gate, low) if each[0] != target)
    return [*frame, Gate("pauli_rotation", (target,), (angle,), controls, paulis="Y"), *frame[::-1]]


def _phase(gate: Gate, state: int, factor: complex) -> list[Gate]:
    """A sign is a real matrix, so that a real gate has real factors."""
    controls = gate.controls + _pattern(gate, state)
    if factor.imag:
        return [Gate("gphase", (), (_argument(factor),), controls)]
    if factor.real > 0:
        return []
    qubit, bit = controls[-1]
    signs = np.diag([1, -1] if bit else [-1, 1]).astype(complex)
    return [Gate("unitary", (qubit,), (), controls[:-1], matrix=signs)]


def _pattern(gate: Gate, state: int) -> tuple[tuple[int, int], ...]:
    return tuple((qubit, (state >> bit) & 1) for bit, qubit in enumerate(gate.qubits))


def _modulus(entry: complex) -> float:
    """Zero for one so small that its square would lose digits."""
    square = entry.real * entry.real + entry.imag * entry.imag
    return math.sqrt(square) if square > 1e-200 else 0.0


def _argument(entry: complex) -> float:
    from qshard.numerics.softmath import atan2

    return float(atan2(entry.imag, entry.real))
