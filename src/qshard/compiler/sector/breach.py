"""Finds the first gate that keeps a nearly conserving circuit from a smaller sector.

Lowering forgets where its operations came from. So an operation that breaks conservation is traced
back to the user's gates by what it flips, and a guess about a Clifford gate is tested by lowering
the circuit without it. Nothing here affects a plan.
"""

import math
from itertools import groupby
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import conserved_sets, conserves
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.symbolic import is_real
from qshard.compiler.lowering.tracing import GateTrace
from qshard.compiler.parities import circuit_parities, keeps_parities
from qshard.compiler.sector.subgroups import sums_of
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import linear_form
from qshard.model.problem import Problem
from qshard.model.symmetry import NEGLIGIBLE, kept_parities
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import Basis
from qshard.state.layout import mask_of

_EIGHTH_TURN = math.pi / 4
_LEAST_ERROR, _MOST_ERROR = 1e-15, 1e-4
"""Between them, a constant is taken for a multiple of pi/4 that lost digits."""
_MOST_BREAKING_SHARE = 0.3
"""Of the operations that flip qubits. With more, a circuit was not meant to conserve."""
_LEAST_CONSERVING_SHARE = 0.25
"""With fewer, no search for a stray Clifford gate is worth its time."""
_MOST_GUESSES = 3


class Breach(NamedTuple):
    """Why a circuit conserves less than it could."""

    gate: int | None
    """The position of the first gate at fault, if it could be traced."""
    qubits: int
    """The mask of the qubits that the first breaking operation flips."""
    total: int
    """Of the inexact gates, or else of the breaking operations."""
    is_inexact: bool
    """Whether multiples of pi/4 with too few digits are the only cause."""
    repaired: LoweredCircuit
    """With those angles made exact, or without the breaking operations."""


def find_breach(problem: Problem, lowered: LoweredCircuit) -> Breach | None:
    """None if the circuit conserves each spin's count already, or is nowhere near conserving."""
    if _is_conserving(lowered) and len(lowered.conserved) > 1:
        return None
    return _inexact_angles(problem.circuit, lowered) or _stray_gate(problem, lowered)


def find_symmetry_breach(problem: Problem, lowered: LoweredCircuit) -> Breach | None:
    """Of the Hamiltonian's parities that all but a few operations keep. None if there are none."""
    if problem.hamiltonian is None:
        return None
    sizes = abs(problem.hamiltonian.coefficients) * (problem.hamiltonian.x != 0)
    flips = problem.hamiltonian.x[sizes > NEGLIGIBLE * sizes.max(initial=0)].astype(np.int64)
    lost = kept_parities(flips, (1 << lowered.qubits) - 1, circuit_parities(lowered))
    flipping = list(filter(flipped_qubits, lowered.operations))
    intended = Basis(
        parity
        for parity in sums_of(lost)
        if _are_few(
            [each for each in flipping if not keeps_parities(each, [parity])], len(flipping)
        )
    ).vectors
    if not (breaking := [each for each in flipping if not keeps_parities(each, intended)]):
        return None
    circuit, flipped = problem.circuit, flipped_qubits(breaking[0])
    gates = _gates_that_flip(circuit, GateTrace(circuit), flipped)
    gate = next((k for k in gates if _made(circuit.gates[k], breaking[0], lowered)), None)
    kept = tuple(each for each in lowered.operations if keeps_parities(each, intended))
    return Breach(gate, flipped, len(breaking), False, replace(lowered, operations=kept))


def _is_conserving(lowered: LoweredCircuit) -> bool:
    return sum(lowered.conserved).bit_count() == lowered.qubits


def _inexact_angles(circuit: Circuit, lowered: LoweredCircuit) -> Breach | None:
    exact = {angle: rounded for angle in _constants(circuit) if (rounded := _rounded(angle))}
    if not exact or _is_conserving(lowered):
        return None
    gates, changed = list(circuit.gates), []
    for position, gate in enumerate(gates):
        angles = tuple(exact.get(a, a) if isinstance(a, float) else a for a in gate.angles)
        if angles != gate.angles:
            gates[position] = replace(gate, angles=angles)
            changed.append(position)
    rounded_circuit = replace(circuit, gates=gates)
    repaired = lower(rounded_circuit)
    if not _is_conserving(repaired):
        return None
    first = GateTrace(rounded_circuit).first_that_flips(changed)
    return Breach(changed[0] if first is None else first, 0, len(changed), True, repaired)


def _constants(circuit: Circuit) -> set[float]:
    return {angle for gate in circuit.gates for angle in gate.angles if isinstance(angle, float)}


def _rounded(angle: float) -> float:
    """0 unless the angle is a little off a multiple of pi/4."""
    multiple = round(angle / _EIGHTH_TURN) * _EIGHTH_TURN
    return multiple if _LEAST_ERROR < abs(angle - multiple) < _MOST_ERROR else 0.0


def _stray_gate(problem: Problem, lowered: LoweredCircuit) -> Breach | None:
    """A stray Clifford gate is commuted through others, so it seems to break all of those."""
    circuit, groups = problem.circuit, _intended_groups(problem, lowered)
    breaking, flipping = _breaking(lowered, groups)
    if not breaking or flipping - len(breaking) < _LEAST_CONSERVING_SHARE * flipping:
        return None
    trace, first = GateTrace(circuit), breaking[0]
    flipped, is_near = flipped_qubits(first), _are_few(breaking, flipping)
    rotations = _gates_that_flip(circuit, trace, flipped) if is_near else []
    matching = [each for each in rotations if _made(circuit.gates[each], first, lowered)]
    cliffords = trace.lasting_changes(range(circuit.qubits))[:_MOST_GUESSES]
    for position in dict.fromkeys([*(matching or rotations)[:1], *cliffords]):
        gates = [*circuit.gates[:position], *circuit.gates[position + 1 :]]
        without = lower(replace(circuit, gates=gates))
        rest, _ = _breaking(without, groups)
        if not rest or (position in rotations and len(rest) < len(breaking)):
            return _breach(position, flipped, 1 + len(rest), lowered, _without(without, groups))
    if not is_near:
        return None
    # Deleting one Pauli string does not mend its excitation, so that cannot be tested.
    gate = matching[0] if matching and not cliffords else None
    return _breach(gate, flipped, len(breaking), lowered, _without(lowered, groups))


def _gates_that_flip(circuit: Circuit, trace: GateTrace, flipped: int) -> list[int]:
    gates = enumerate(circuit.gates)
    named = [k for k, each in gates if each.angles and mask_of(each.qubits) == flipped]
    return trace.rotations_that_flip(flipped) + named


def _breach(
    gate: int | None, qubits: int, count: int, lowered: LoweredCircuit, repaired: LoweredCircuit
) -> Breach | None:
    """An ancilla, which shares its count with no other qubit, need not keep it."""
    is_lost = any(
        mask.bit_count() > 1 and mask not in lowered.conserved for mask in repaired.conserved
    )
    return Breach(gate, qubits, count, False, repaired) if is_lost else None


def _intended_groups(problem: Problem, lowered: LoweredCircuit) -> tuple[int, ...]:
    """The spins in either order, unless many operations keep only the total count.

    Few bonds of a lattice join its halves too. But its operators have them, and a chain has one
    between its middle qubits.
    """
    every = (1 << lowered.qubits) - 1
    in_total, flipping = _breaking(lowered, (every,))
    for up in () if lowered.qubits % 2 else (every // 3, every >> (lowered.qubits // 2)):
        is_chain = up & 2 and 3 << (up.bit_length() - 1) in map(flipped_qubits, lowered.operations)
        joins = (parities(each.x & up) > parities(each.x) for each in problem.operators)
        if is_chain or any(each.any() for each in joins):
            continue
        by_spin, _ = _breaking(lowered, (up, every ^ up))
        if _are_few(by_spin[len(in_total) :], flipping):
            return up, every ^ up
    return (every,)


def _breaking(lowered: LoweredCircuit, groups: tuple[int, ...]) -> tuple[list[Operation], int]:
    """The operations that change a group's count, and the number of all that flip qubits.

    Neighbours that flip the same qubits count once, as the strings of one excitation should.
    """
    breaking, flipping = [], 0
    for _, alike in groupby(filter(flipped_qubits, lowered.operations), flipped_qubits):
        breaking += [each for each in alike if not conserves(each, groups)][:1]
        flipping += 1
    return breaking, flipping


def _are_few(breaking: list[Operation], flipping: int) -> bool:
    return len(breaking) <= _MOST_BREAKING_SHARE * flipping


def _without(lowered: LoweredCircuit, groups: tuple[int, ...]) -> LoweredCircuit:
    """Without the operations that change a group's count."""
    kept = tuple(each for each in lowered.operations if conserves(each, groups))
    conserved = conserved_sets(kept, lowered.qubits)
    return replace(lowered, operations=kept, conserved=conserved, real=all(map(is_real, kept)))


def _made(gate: Gate, operation: Operation, lowered: LoweredCircuit) -> bool:
    """Whether they share a parameter, or a constant angle up to its sign."""
    if not isinstance(operation, Rotation):
        return False
    constant, atoms = linear_form(lowered.angles[operation.angle])
    for own_constant, own_atoms in map(linear_form, gate.angles):
        if atoms.keys() & own_atoms.keys():
            return True
        if not atoms and not own_atoms and math.isclose(abs(constant), abs(own_constant)):
            return True
    return False
