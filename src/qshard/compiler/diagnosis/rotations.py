"""A circuit at sample values of its parameters, as nothing but rotations about Pauli strings."""

import math
from collections.abc import Iterator, Sequence
from itertools import accumulate, chain
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.lowering.split_circuit import expansions, pauli_masks
from qshard.model.circuit import Circuit, Gate
from qshard.model.reference import angle_value
from qshard.model.two_level import two_level_factors

_MOST_CONTROLS = 10
"""Each doubles the rotations of its gate."""
_SAMPLE_RANGE = 0.6, 1.0
"""Large enough to show what a gate does, and within the domains of roots and inverse sines."""

_Rotation = tuple[int, int, float]


class PauliRotations(NamedTuple):
    """They give the circuit's operator, but for a global phase."""

    strings: Ints
    """Rows of the masks x and z."""
    factors: Floats
    """Rows of the cosine and the sine of each angle."""
    starts: Ints
    """The first row of each gate, and then the number of rows."""
    supports: Ints
    """The mask of the qubits that each gate acts on or reads."""


def as_rotations(circuit: Circuit) -> PauliRotations | None:
    """None if a gate has too many controls, or an angle has no value at the sample."""
    values = np.random.default_rng(0).uniform(*_SAMPLE_RANGE, len(circuit.parameters)).tolist()
    known: dict[Gate, list[_Rotation]] = {}
    gates = []
    try:
        for gate, parts in zip(circuit.gates, expansions(circuit), strict=True):
            if gate.matrix is not None or (rows := known.get(gate)) is None:
                rows = [
                    row for part in parts for row in _rotations(part, values) if row[0] | row[1]
                ]
                if gate.matrix is None:
                    known[gate] = rows
            gates.append(rows)
    except (ArithmeticError, ValueError):
        return None
    flat = list(chain.from_iterable(gates))
    strings = np.array([row[:2] for row in flat], np.int64).reshape(-1, 2)
    angles = np.array([row[2] for row in flat])
    if not np.isfinite(angles).all():
        return None
    starts = np.array([0, *accumulate(map(len, gates))])
    supports = np.zeros(len(gates), np.int64)
    owners = np.repeat(np.arange(len(gates)), np.diff(starts))
    np.bitwise_or.at(supports, owners, strings[:, 0] | strings[:, 1])
    return PauliRotations(
        strings, np.column_stack([np.cos(angles), np.sin(angles)]), starts, supports
    )


def _rotations(gate: Gate, values: Sequence[float]) -> Iterator[_Rotation]:
    bits, controls = [1 << qubit for qubit in gate.qubits], gate.controls
    match gate.name:
        case "pauli_rotation":
            yield from _controlled(
                *pauli_masks(gate), angle_value(gate.angles[0], values), controls
            )
        case "gphase":
            yield from _controlled(0, 0, -2 * angle_value(gate.angles[0], values), controls)
        case "x":
            yield from _pauli(bits[0], 0, controls)
        case "z":
            yield from _pauli(0, bits[0], controls)
        case "h":
            yield from _pauli(0, bits[0], controls)
            yield from _controlled(bits[0], bits[0], math.pi / 2, controls)
        case "swap":
            both = sum(bits)
            for x, z in (both, 0), (both, both), (0, both), (0, 0):
                yield from _controlled(x, z, math.pi / 2 if x | z else -math.pi / 2, controls)
        case _:
            assert gate.matrix is not None
            if len(bits) == 1 and not (gate.matrix[0, 1] or gate.matrix[1, 0]):
                for value, phase in enumerate(np.angle(gate.matrix.diagonal()).tolist()):
                    yield from _controlled(0, 0, -2 * phase, (*controls, (gate.qubits[0], value)))
            else:
                for factor in two_level_factors(gate):
                    yield from _rotations(factor, values)


def _pauli(x: int, z: int, controls: Sequence[tuple[int, int]]) -> list[_Rotation]:
    return _controlled(x, z, math.pi, controls) + _controlled(0, 0, -math.pi, controls)


def _controlled(
    x: int, z: int, angle: float, controls: Sequence[tuple[int, int]]
) -> list[_Rotation]:
    """A control is the projector (1 ± Z) / 2, which is multiplied out."""
    if len(controls) > _MOST_CONTROLS:
        raise OverflowError("too many controls")
    rows = [(x, z, angle)]
    for qubit, value in controls:
        rows = [
            row
            for x, z, whole in rows
            for row in ((x, z, whole / 2), (x, z | 1 << qubit, whole * (0.5 - value)))
        ]
    return rows
