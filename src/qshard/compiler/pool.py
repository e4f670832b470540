"""The gates of a pool as rotations, and lowered circuits that are followed by them."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Rotation
from qshard.arrays import Floats, Ints
from qshard.compiler.lowering.conservation import conserved_sets
from qshard.compiler.tapering.circuits import tapered_in_order
from qshard.kernels.state.pool_estimates import EVERYWHERE
from qshard.model.adaptation import EXCITATIONS
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES, IMAGINARY
from qshard.model.pauli import string_masks
from qshard.state.tapering import Tapering


def pool_rotations(pool: Circuit) -> list[Rotation]:
    """Rotation k at the angle a is gate k at the angle a times `rotation_sign`."""
    return [_rotation(number, gate) for number, gate in enumerate(pool.gates)]


def rotation_sign(gate: Gate) -> float:
    """Return the sign of the gate's rotation, which only the order of its qubits can change."""
    places = tuple(map(sorted(gate.qubits).index, gate.qubits))
    (sign,) = _middle_rotation(gate.name, places, gate.paulis).angles
    assert isinstance(sign, float)
    return -sign if gate.inverse else sign


def excitation_table(gates: Sequence[Gate]) -> tuple[Ints, Floats]:
    """For each gate of a pool, its rotation's x and z and the qubits that it empties; its sign."""
    rows = list(map(_masks, gates))
    return np.array(rows, np.int64).reshape(-1, 3), np.array([*map(rotation_sign, gates)], float)


def with_pool(circuit: LoweredCircuit, rotations: list[Rotation]) -> LoweredCircuit:
    """What storage is chosen by: it must hold the state whichever gates are added."""
    both = _joined(circuit, rotations)
    return replace(both, conserved=conserved_sets(both.operations, circuit.qubits))


def _joined(circuit: LoweredCircuit, rotations: list[Rotation]) -> LoweredCircuit:
    is_real = circuit.real and all((each.x & each.z).bit_count() % 2 for each in rotations)
    return replace(circuit, operations=(*circuit.operations, *rotations), real=is_real)


def followed_by(circuit: LoweredCircuit, gates: Sequence[Gate]) -> LoweredCircuit:
    """With these gates of a pool at its end, each as the rotation that `with_pool` allowed for.

    The caller sets which counts are conserved.
    """
    rotations = [_rotation(number, gate) for number, gate in enumerate(gates, len(circuit.angles))]
    angles = (rotation_sign(gate) * gate.angles[0] for gate in gates)
    return replace(_joined(circuit, rotations), angles=(*circuit.angles, *angles))


def with_open_pool(circuit: LoweredCircuit, rotations: list[Rotation]) -> LoweredCircuit:
    """Each rotation gets an angle of 1, which keeps no more parities than any other angle."""
    added = (replace(each, angle=len(circuit.angles) + each.angle) for each in rotations)
    angles = circuit.angles + (1.0,) * len(rotations)
    return replace(circuit, operations=(*circuit.operations, *added), angles=angles)


def tapered_pool(
    circuit: LoweredCircuit, rotations: list[Rotation], tapering: Tapering
) -> tuple[list[Rotation], tuple[int, ...]]:
    """The rotations on the stored qubits, and the numbers of those that turn the other way."""
    both = tapered_in_order(with_open_pool(circuit, rotations), tapering)
    first = len(circuit.angles)
    own = (each for each in both.operations if isinstance(each, Rotation) and each.angle >= first)
    negated = (number for number, angle in enumerate(both.angles[first:]) if angle != 1.0)
    return [replace(each, angle=each.angle - first) for each in own], tuple(negated)


def _rotation(number: int, gate: Gate) -> Rotation:
    x, z, source = _masks(gate)
    if source == EVERYWHERE:
        return Rotation(x, z, (), number)
    # An excitation acts where the first half of its qubits are alike, and the others differ.
    first, *others = gate.qubits
    conditions = [(1 << first | 1 << qubit, source >> qubit & 1) for qubit in others]
    return Rotation(x, z, tuple(conditions), number)


def _masks(gate: Gate) -> tuple[int, int, int]:
    """Return the x and z of the rotation in a gate's definition, and the qubits that it empties."""
    name, qubits = gate.name, gate.qubits
    if name not in EXCITATIONS:
        return *_pauli_masks(name, qubits, gate.paulis), EVERYWHERE
    x = below = source = 0
    for place, qubit in enumerate(qubits):
        x, below = x | 1 << qubit, below ^ (1 << qubit) - 1
        source |= (2 * place >= len(qubits)) << qubit
    string = below & ~x if GATES[name].fermionic else 0
    return x, string if name.endswith(IMAGINARY) else string | 1 << qubits[0], source


@lru_cache(1 << 16)
def _pauli_masks(name: str, qubits: tuple[int, ...], paulis: str) -> tuple[int, int]:
    turn = _middle_rotation(name, qubits, paulis)
    letters = zip(turn.paulis, turn.qubits, strict=True)
    return string_masks(" ".join(f"{axis}{qubit}" for axis, qubit in letters if axis != "I"))


@lru_cache(1024)
def _middle_rotation(name: str, qubits: tuple[int, ...], paulis: str) -> Gate:
    """Return the Pauli rotation in the middle of a gate's definition, for the angle 1."""
    definition = GATES[name].definition
    parts = definition(1.0, *qubits) if definition else [Gate(name, qubits, (1.0,), paulis=paulis)]
    return parts[len(parts) // 2]
