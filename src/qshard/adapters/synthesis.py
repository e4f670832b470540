"""Gates for what the gate table lacks: a given state, a wide matrix, and an exact time evolution.

The hosts' own syntheses round small numbers to zero or lose half their digits. These are exact to
rounding, global phase included. In all of them `qubits[k]` is bit k of an index.
"""

import warnings
from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike
from scipy.linalg import cossin, polar
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from qshard.arrays import Complexes, Ints
from qshard.errors import InputError
from qshard.model.circuit import Gate
from qshard.model.expression import Angle
from qshard.model.gates import MAX_UNITARY_QUBITS, modified
from qshard.model.superposition import superposition_gates

ROUNDING_TOLERANCE = 1e-5
"""How far from unitary or normalised an input may be. Single precision is well within it."""
MAX_DIAGONALISED_QUBITS = 8

_EXACT, _NOTICEABLE = 1e-13, 1e-11
_DENSE_FRACTION = 1 / 8
_MOST_FLIPS, _MOST_FREE_STATES = 16, 64
"""Beyond these the angles stay constants, so that the plan can load the state."""


def check_unitary(matrix: Complexes, name: str) -> float:
    """The distance from unitary of a matrix, or of the worst in a stack of them."""
    excess = matrix.conj().swapaxes(-1, -2) @ matrix - np.eye(matrix.shape[-1])
    error = float(np.abs(excess).max())
    if not error <= ROUNDING_TOLERANCE:
        raise InputError(
            f"the matrix of {name} is {error:.1e} from unitary, and {ROUNDING_TOLERANCE:.0e} is "
            "allowed; only unitary gates can be simulated"
        )
    if error > _NOTICEABLE:
        _warn_of_rounding("a matrix", "unitary")
    return error


def _warn_of_rounding(what: str, wanted: str) -> None:
    """Python shows it once, and not at each step of a training."""
    warnings.warn(
        f"{what} is not quite {wanted}, and the nearest one that is takes its place; give it in "
        "double precision",
        stacklevel=1,
    )


def unitary_gates(matrix: ArrayLike, qubits: Sequence[int], name: str) -> list[Gate]:
    """A matrix that was rounded, as in single precision, becomes the nearest unitary one."""
    unitary = np.array(matrix, complex)
    if check_unitary(unitary, name) > _EXACT:
        unitary = polar(unitary)[0]
    return _cosine_sine_gates(unitary, tuple(qubits))


def _cosine_sine_gates(matrix: Complexes, qubits: tuple[int, ...]) -> list[Gate]:
    """The cosine-sine decomposition takes off the highest qubit, until the rest is narrow."""
    if not qubits:
        return [Gate("gphase", (), (float(np.angle(matrix[0, 0])),))]
    if len(qubits) <= MAX_UNITARY_QUBITS:
        return [Gate("unitary", qubits, matrix=np.ascontiguousarray(matrix))]
    rest, top, half = qubits[:-1], qubits[-1], len(matrix) // 2

    def selected_by_top(blocks: Sequence[Complexes]) -> list[Gate]:
        return [
            modified(gate, ((top, value),), invert=False)
            for value, block in enumerate(blocks)
            for gate in _cosine_sine_gates(block, rest)
        ]

    after, angles, before = cossin(matrix, half, half, separate=True)
    rotations = [
        Gate("ry", (top,), (2 * angle,), _controls(rest, index))
        for index, angle in enumerate(angles.tolist())
    ]
    return [*selected_by_top(before), *rotations, *selected_by_top(after)]


def state_gates(
    indices: Ints, amplitudes: ArrayLike, qubits: Sequence[int], angle: Callable[[float], Angle]
) -> list[Gate]:
    """Takes |0...0> to the state with `amplitudes` at the rising `indices`.

    This is Grover and Rudolph's tree: each qubit is rotated once for each value of the higher ones.
    For 0.6|00> + 0.8|11>, the high qubit is rotated by 2 atan(0.8 / 0.6), and the low one by pi
    where the high one is 1. A sparse state takes at most a gate for each amplitude and qubit. A
    dense one keeps its zeros, so that its gates differ from another's only in the numbers that
    are passed through `angle`.

    Basis states with equally many ones get `superposition_gates`, which keep their sector.
    """
    values = np.asarray(amplitudes, complex)
    if not abs((norm := np.linalg.norm(values)) - 1) <= ROUNDING_TOLERANCE:
        raise InputError(f"a prepared state has the norm {norm:.6g}; normalise it")
    if abs(norm - 1) > _NOTICEABLE:
        _warn_of_rounding("a prepared state", "normalised")
    states, sizes = indices[values != 0], values[values != 0]
    if not np.ptp(np.bitwise_count(states)):
        is_plain = len(qubits) <= _MOST_FLIPS and len(states) <= _MOST_FREE_STATES
        return superposition_gates(states, sizes, qubits, angle if is_plain else float)
    sparse = np.count_nonzero(values) < _DENSE_FRACTION * 2 ** len(qubits)
    if sparse:
        indices, values = states, sizes
    gates = []
    weights = values.real
    if values.imag.any():
        weights = np.abs(values)
        phases = zip(_telling_apart(indices, qubits), np.angle(values).tolist(), strict=True)
        gates += [Gate("gphase", (), (angle(phase),), controls) for controls, phase in phases]
    for level, target in enumerate(qubits):  # From the leaves to the root, so in reverse.
        parents, parent_of = np.unique(indices >> 1, return_inverse=True)
        children = np.zeros((len(parents), 2))
        children[parent_of, indices & 1] = weights
        angles = (2 * np.arctan2(children[:, 1], children[:, 0])).tolist()
        gates += [
            Gate("ry", (target,), (angle(value),), controls)
            for controls, value in zip(
                _telling_apart(parents, qubits[level + 1 :]), angles, strict=True
            )
            if value or not sparse
        ]
        indices, weights = parents, np.hypot(children[:, 0], children[:, 1])
    return gates[::-1]


def _telling_apart(indices: Ints, qubits: Sequence[int]) -> list[tuple[tuple[int, int], ...]]:
    """For each of the rising `indices`, controls that no other meets: the forks on its path."""
    numbers = indices.tolist()
    forks = {
        (bit := (low ^ high).bit_length() - 1, low >> (bit + 1)) for low, high in pairwise(numbers)
    }
    return [
        tuple(
            (qubit, (index >> bit) & 1)
            for bit, qubit in enumerate(qubits)
            if (bit, index >> (bit + 1)) in forks
        )
        for index in numbers
    ]


def _controls(qubits: Sequence[int], index: int) -> tuple[tuple[int, int], ...]:
    return tuple((qubit, (index >> bit) & 1) for bit, qubit in enumerate(qubits))


def commuting_blocks(x: ArrayLike, z: ArrayLike) -> list[Ints]:
    """Splits Pauli strings, given as rows of bits, into the smallest blocks that commute.

    The exponential of the sum is then the product of the blocks' exponentials.
    """
    overlaps = coo_array(np.asarray(x, np.int32)) @ coo_array(np.asarray(z, np.int32)).T
    anticommuting = (overlaps + overlaps.T).tocsr()
    anticommuting.data %= 2
    anticommuting.eliminate_zeros()
    _, labels = connected_components(anticommuting, directed=False)
    order = np.argsort(labels, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(labels[order])) + 1) if len(order) else []


def check_diagonalisable(name: str, width: int, way_round: str) -> None:
    if width > MAX_DIAGONALISED_QUBITS:
        raise InputError(
            f"{name} has terms that do not commute on {width} qubits, and its exact exponential is "
            f"formed for up to {MAX_DIAGONALISED_QUBITS}; for a Trotter product, {way_round}"
        )


def evolution_gates(hermitian: ArrayLike, time: Angle, qubits: Sequence[int]) -> list[Gate]:
    """exp(-i time H), as a phase for each eigenvector, so that the time may be a parameter."""
    energies, vectors = np.linalg.eigh(np.asarray(hermitian))
    from_eigenbasis = unitary_gates(vectors, qubits, "an eigenbasis")
    to_eigenbasis = [modified(gate, (), invert=True) for gate in reversed(from_eigenbasis)]
    phases = [
        Gate("gphase", (), (-energy * time,), _controls(qubits, index))
        for index, energy in enumerate(energies.tolist())
    ]
    return [*to_eigenbasis, *phases, *from_eigenbasis]
