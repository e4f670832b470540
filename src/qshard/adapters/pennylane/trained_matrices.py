"""A state or a matrix that is being differentiated, as gates whose angles are smooth in it.

Angles are singular wherever an amplitude or an entry is zero, as polar coordinates are at the
origin, and users' states and matrices are full of zeros. So the input is first multiplied by a
fixed unitary in general position, which a constant gate undoes. The product has no zeros, so its
angles are smooth, and autodiff carries derivatives of any order through them.
"""

from collections.abc import Sequence
from functools import cache
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.exceptions import DeviceError
from pennylane.ops.qubit.special_unitary import pauli_basis_matrices
from pennylane.wires import Wires
from scipy.stats import unitary_group

from qshard.adapters.pennylane.autodiff import is_differentiated, is_known
from qshard.adapters.pennylane.constants import with_constants_on_wires
from qshard.adapters.pennylane.idle_phases import if_zeros_are_idle
from qshard.adapters.pennylane.unitarity import if_constant, if_stays_unitary, if_unitary
from qshard.adapters.synthesis import ROUNDING_TOLERANCE

MAX_TRAINED_WIRES = 5

_JUMP = (
    "a state that is prepared on used wires, or inverted, is a unitary that jumps as these "
    "amplitudes leave zero, so it has no derivative here. Start from amplitudes above 1e-6, "
    "or build it from gates"
)
_NEARLY_ZERO = 1e-6
_STEEP = ROUNDING_TOLERANCE * _NEARLY_ZERO
"""Makes an angle a jump if it turns so fast that it would magnify rounding beyond 1e-10."""
_LEAST_SQUARE, _ROOT_STEPS = 1e-6, 25
"""So many steps give the root of an eigenvalue down to that size."""
_SQUARINGS, _TAYLOR_TERMS = 20, 7
"""Exact to rounding for exponents of norm up to 10,000."""


def trained_state(state: Any, wires: Sequence[Any]) -> list[Any]:
    """Takes |0...0> to the normalised `state`."""
    vector = qml.math.cast(state, complex)
    undone = []
    for place, wire in enumerate(wires):
        mixer = _general_unitary(2, place)
        halves = qml.math.reshape(vector, (1 << place, 2, -1))
        vector = _times(mixer, halves)
        undone.append(qml.QubitUnitary(mixer.conj().T, wire))
    vector = qml.math.reshape(vector, (-1,))
    return [*qml.MottonenStatePreparation.compute_decomposition(vector, Wires(wires)), *undone]


def trained_preparation(state: Any, wires: Sequence[Any]) -> list[Any]:
    """Mottonen's unitary: rotations that share out the sizes, and then the phases.

    The unitary jumps where an amplitude changes sign, so a zero is differentiated on the side of
    its own sign. A zero that leaves in a way that has no such side is refused.
    """
    vector = qml.math.cast(state + 0j, complex)
    is_zero = vector == 0
    is_small = qml.math.abs(qml.math.detach(vector)) < _NEARLY_ZERO
    may_jump = not is_known(is_small) or qml.math.any(is_small)
    signed = qml.math.angle(qml.math.detach(state))  # That of -0.0 is half a turn.
    phases = _phase(vector + is_zero) * ~is_zero + signed * is_zero
    sizes = qml.math.real(vector * qml.math.exp(-1j * phases))
    jumps, rotations = [qml.math.imag(vector) * is_zero, phases * is_small * _STEEP], []
    for place in reversed(range(len(wires))):
        first, second, is_zero = sizes[::2], sizes[1::2], is_zero[::2] & is_zero[1::2]
        angles = 2 * qml.math.arctan2(second, first + is_zero)
        sizes = qml.math.sqrt(first * first + second * second + is_zero)
        sizes = sizes * ~is_zero + first * is_zero
        jumps += [second * is_zero, angles * (sizes < _NEARLY_ZERO) * _STEEP]
        rotations += [
            _where(qml.RY(angles[index], wires[place]), wires[:place], index)
            for index in range(1 << place)
        ]
    if may_jump:
        phases = if_constant(phases, state, qml.math.concatenate(jumps), _JUMP)
        phases = if_zeros_are_idle(phases, state)
    return [*rotations[::-1], *phase_gates(phases, wires)]


def trained_unitary(matrix: Any, wires: Sequence[Any], name: str) -> list[Any]:
    """Mixes only rows that are neighbours in the Gray code."""
    count, gates = len(wires), []
    mixed, undoing = in_general_position(matrix, name)
    for rows, angle in eliminated(mixed, [index ^ (index >> 1) for index in range(1 << count)]):
        if len(rows) == 1:
            gates.append(_where(qml.GlobalPhase(-angle), wires, rows[0]))
            continue
        upper, lower = rows
        target = count - (upper ^ lower).bit_length()
        others = [place for place in range(count) if place != target]
        rotation = qml.RY((2 if upper < lower else -2) * angle, wires[target])
        values = [(upper >> (count - 1 - place)) & 1 for place in others]
        gates.append(controlled(rotation, [wires[place] for place in others], values))
    return [*gates, qml.QubitUnitary(undoing, wires)]


def in_general_position(matrix: Any, name: str) -> tuple[Any, Any]:
    """A unitary without zeros, and the fixed one that must follow it to give `matrix`."""
    size = qml.math.shape(matrix)[-1]
    mixer = _general_unitary(size, 0)
    mixed = _times(mixer, qml.math.cast(matrix, complex))
    squares = qml.math.conj(qml.math.swapaxes(mixed, -1, -2)) @ mixed
    mixed = if_unitary(mixed, matrix, name)
    return if_stays_unitary(mixed, matrix, squares, name), mixer.conj().T


def eliminated(unitary: Any, order: Sequence[int]) -> list[tuple[tuple[int, ...], Any]]:
    """Factor a unitary, first to last, into rows' phases and rotations of neighbours in `order`."""
    rows = {index: unitary[..., index, :] for index in order}
    factors: list[tuple[tuple[int, ...], Any]] = []
    for done, column in enumerate(order):
        for index in order[done:]:
            phase = _phase(rows[index][..., column])
            rows[index] = rows[index] * qml.math.exp(-1j * phase)[..., None]
            factors.append(((index,), phase))
        for step in range(len(order) - 1, done, -1):
            upper, lower = order[step - 1], order[step]
            kept, removed = (qml.math.real(rows[k][..., column]) for k in (upper, lower))
            angle = qml.math.arctan2(removed, kept)
            cos, sin = qml.math.cos(angle)[..., None], qml.math.sin(angle)[..., None]
            first, second = rows[upper], rows[lower]
            rows[upper], rows[lower] = cos * first + sin * second, cos * second - sin * first
            factors.append(((upper, lower), angle))
    return factors[::-1]


def check_trainable_width(name: str, wires: Sequence[Any]) -> None:
    if len(wires) > MAX_TRAINED_WIRES:
        raise DeviceError(
            f"the matrix of {name} is differentiated or traced on {len(wires)} wires, and the "
            f"limit is {MAX_TRAINED_WIRES}; build it from gates, or as a TrotterProduct"
        )


def matrix_of(op: Any) -> Any:
    """PennyLane's matrix of an exponential goes through eigenvectors, and loses derivatives."""
    if isinstance(op, qml.SpecialUnitary):
        angles = qml.math.cast(op.data[0], complex)
        paulis = qml.math.convert_like(pauli_basis_matrices(len(op.wires)), angles)
        return exponential(1j, qml.math.tensordot(angles, paulis, axes=[[-1], [0]]))
    if isinstance(op, qml.BlockEncode) and is_differentiated(op.data[0]):
        return _block_encoding(op)
    if not isinstance(op, qml.ops.Exp):
        return qml.matrix(with_constants_on_wires(op))
    return exponential(op.coeff, matrix_of(op.base))


def _block_encoding(op: Any) -> Any:
    """PennyLane's roots have no derivative at equal singular values. Those near 1 keep them."""
    [block] = op.data
    largest = qml.math.linalg.norm(qml.math.detach(block), 2)
    is_inside = 1 - largest**2 > _LEAST_SQUARE
    if is_known(is_inside):
        return _dilated(block, len(op.wires)) if is_inside else qml.matrix(op)
    inner, outer = (qml.math.where(each, block, 0) for each in (is_inside, ~is_inside))
    theirs = op.compute_matrix(outer, **op.hyperparameters)
    return qml.math.where(is_inside, _dilated(inner, len(op.wires)), theirs)


def _dilated(block: Any, count: int) -> Any:
    """[[A, sqrt(1 - A A†)], [sqrt(1 - A† A), -A†]], and then ones, by Newton-Schulz iteration."""
    (rows, columns), identity = qml.math.shape(block), np.eye(1 << count, dtype=complex)
    upper = identity[:, :rows] @ block @ identity[rows : rows + columns]
    lower = qml.math.conj(upper).T
    root, inverse = identity - upper @ lower - lower @ upper, identity
    for _ in range(_ROOT_STEPS):
        step = (3 * identity - inverse @ root) / 2
        root, inverse = root @ step, step @ inverse
    order = [*range(rows, rows + columns), *range(rows), *range(rows + columns, 1 << count)]
    return (root + upper - lower) @ identity[:, order]


def exponential(factor: Any, matrix: Any) -> Any:
    """exp(factor * matrix) by scaling and squaring, with the identity left out to keep digits."""
    like = qml.math.get_interface(factor, matrix)
    factor, matrix = (
        qml.math.cast(qml.math.asarray(a, like=like), complex) for a in (factor, matrix)
    )
    term = total = scaled = factor[..., None, None] * matrix / (1 << _SQUARINGS)
    for power in range(2, _TAYLOR_TERMS + 1):
        term = term @ scaled / power
        total = total + term
    for _ in range(_SQUARINGS):
        total = 2 * total + total @ total
    return total + qml.math.convert_like(np.eye(qml.math.shape(matrix)[-1]), total)


def phase_gates(phases: Any, wires: Sequence[Any]) -> list[Any]:
    """Multiplies basis state k by exp(i phases[k])."""
    negated = -phases
    return [
        _where(qml.GlobalPhase(negated[..., index]), wires, index)
        for index in range(1 << len(wires))
    ]


def controlled(op: Any, wires: Sequence[Any], values: Sequence[Any]) -> Any:
    return qml.ops.ControlledOp(op, wires, values) if len(wires) else op


def _where(op: Any, wires: Sequence[Any], index: int) -> Any:
    """`op` where the wires, with the first as the highest bit, spell `index`."""
    return controlled(op, wires, [(index >> bit) & 1 for bit in reversed(range(len(wires)))])


def _phase(number: Any) -> Any:
    return qml.math.arctan2(qml.math.imag(number), qml.math.real(number))


def _times(fixed: Any, matrices: Any) -> Any:
    return qml.math.einsum("ij,...jk->...ik", qml.math.convert_like(fixed, matrices), matrices)


@cache
def _general_unitary(size: int, seed: int) -> Any:
    return unitary_group.rvs(size, random_state=20_011 + seed)
