"""Primitive gates as Pauli rotations and as matrices, and their grouping into two-qubit blocks."""

import math
from collections.abc import Iterable
from functools import reduce
from typing import TypeAlias, cast

import numpy as np

from qshard.arithmetic.operations import Flip, Sign, Unitary
from qshard.arrays import Complexes
from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.blocks.rounding import NotConservingError
from qshard.compiler.lowering.euler import as_rotations
from qshard.compiler.lowering.matrices import matrix_of
from qshard.compiler.lowering.split_circuit import (
    HADAMARD_MATRIX,
    SWAP_MATRIX,
    pauli_masks,
    qubits_of,
)
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation
from qshard.model.circuit import Gate
from qshard.model.expression import Angle, Expression, linear_form
from qshard.state.layout import mask_of

Factor: TypeAlias = tuple[int, int, Angle]
"""A rotation about the string (x, z). That about the empty string is a phase."""

_MOST_CONTROLS = 6


def grouped(gates: Iterable[Gate]) -> list[tuple[int, list[Gate]]]:
    """Runs of constant gates on one or two qubits with their masks, and other gates with 0.

    A run on two qubits begins and ends with a gate on both.
    """
    groups: list[tuple[int, list[Gate]]] = []
    latest: dict[int, int] = {}
    trailing: dict[int, list[Gate]] = {}
    for gate in gates:
        qubits = qubits_of(gate)
        is_constant = not gate.angles or isinstance(gate.angles[0], float)
        if is_constant and len(qubits) == 1:
            if (qubit := qubits.pop()) not in trailing:
                groups.append((1 << qubit, trailing.setdefault(qubit, [])))
            trailing[qubit].append(gate)
            continue
        mask = mask_of(qubits) if is_constant and len(qubits) == 2 else 0
        places = {latest.get(qubit, -1) for qubit in qubits}
        between = [trailing.pop(qubit, []) for qubit in qubits]
        if mask and len(places) == 1 and (place := places.pop()) >= 0 and groups[place][0] == mask:
            for run in *between, [gate]:
                groups[place][1].extend(run)
                run.clear()
        else:
            latest |= dict.fromkeys(qubits, len(groups))
            groups.append((mask, [gate]))
    return groups


def factors_of(gate: Gate) -> list[Factor]:
    """Rotations with the same product, the first of which acts first."""
    conditions = [(1 << qubit, value) for qubit, value in gate.controls]
    own = mask_of(gate.qubits)
    match gate.name:
        case "pauli_rotation":
            return _multiplied_out([(*pauli_masks(gate), gate.angles[0])], conditions)
        case "gphase":
            return _multiplied_out([(0, 0, -2.0 * gate.angles[0])], conditions)
        case "x" | "z":
            x, z = (own, 0) if gate.name == "x" else (0, own)
            return _multiplied_out([(x, z, math.pi), (0, 0, -math.pi)], conditions)
        case "h":
            sign = _multiplied_out([(0, own, math.pi), (0, 0, -math.pi)], conditions)
            if not conditions:
                return [*sign, (own, own, QUARTER)]
            return [(own, own, -QUARTER / 2), *sign, (own, own, QUARTER / 2)]
        case "swap":
            turns = [(x, z, QUARTER) for x, z in ((own, 0), (own, own), (0, own))]
            return _multiplied_out([*turns, (0, 0, -QUARTER)], conditions)
    assert gate.matrix is not None
    parts = as_rotations(Unitary(gate.qubits, gate.matrix.astype(complex), tuple(conditions)))
    if any(isinstance(op, Unitary) for op in parts):
        raise NotConservingError
    return [
        factor
        for op in cast(list[SymbolicRotation], parts)
        for factor in _multiplied_out([(op.x, op.z, op.scale)], list(op.conditions))
    ]


def plain_product(atom: Expression) -> tuple[float, Expression]:
    """Its numerical factor, and the others in a fixed order, so that (-a) b equals -(b a)."""
    number, factors, rest = 1.0, [], [atom]
    while rest:
        offset, atoms = linear_form(whole := rest.pop())
        if offset or len(atoms) != 1:
            factors.append(whole)
            continue
        ((factor, coefficient),) = atoms.items()
        number *= coefficient
        if factor.operator == "multiply" and all(
            isinstance(x, Expression) for x in factor.operands
        ):
            rest += cast(tuple[Expression, ...], factor.operands)
        else:
            factors.append(factor)
    ordered = sorted(factors, key=repr) if len(factors) > 1 else factors
    return number, reduce(lambda left, right: Expression("multiply", (left, right)), ordered)


def _multiplied_out(factors: list[Factor], conditions: list[tuple[int, int]]) -> list[Factor]:
    if len(conditions) > _MOST_CONTROLS:
        raise NotConservingError
    for mask, value in conditions:
        halves = [(x, z, 0.5 * angle) for x, z, angle in factors]
        factors = list(halves)
        for x, z, angle in halves:
            turned = ((x & (z ^ mask)).bit_count() - (x & z).bit_count()) >> 1 & 1
            factors.append((x, z ^ mask, -angle if value ^ turned else angle))
    return factors


def pair_matrices(gate: Gate, qubits: tuple[int, ...]) -> list[Complexes]:
    """A constant gate as matrices on these two qubits. Those of CX and CZ gates are exact."""
    return [np.array(matrix_of(op, qubits), complex) for op in _operations(gate)]


def _operations(gate: Gate) -> list[SymbolicOperation]:
    conditions = tuple((1 << qubit, value) for qubit, value in gate.controls)
    if gate.angles:
        (angle,) = gate.angles
        assert isinstance(angle, float)
        scale = -2 * angle if gate.name == "gphase" else angle
        return [SymbolicRotation(*pauli_masks(gate), conditions, scale)]
    if gate.name not in ("x", "z"):
        fixed = HADAMARD_MATRIX if gate.name == "h" else SWAP_MATRIX
        return [Unitary(gate.qubits, fixed if gate.matrix is None else gate.matrix, conditions)]
    (target,), controls = gate.qubits, sum(mask for mask, _ in conditions)
    negations: list[SymbolicOperation] = [
        Flip(qubit, 0) for qubit, value in gate.controls if not value
    ]
    plain = Flip(target, controls) if gate.name == "x" else Sign(controls | (1 << target))
    return [*negations, plain, *negations]
