"""Finds the first gate that keeps a circuit from one irrep of its Hamiltonian's symmetry.

Lowering forgets where its operations came from. So an operation that changes a parity is traced
back to the user's gates by what it flips.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.compiler.diagnosis.tracing import GateTrace
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.parities import circuit_parities, keeps_parities
from qshard.compiler.sector.subgroups import sums_of
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import linear_form
from qshard.model.problem import Problem
from qshard.model.symmetry import NEGLIGIBLE, kept_parities
from qshard.numerics.gf2 import Basis
from qshard.state.layout import mask_of

_MOST_BREAKING_SHARE = 0.3
"""Of the operations that flip qubits. With more, a circuit was not meant to keep a parity."""


class Breach(NamedTuple):
    """Why a circuit keeps fewer parities than it could."""

    gate: int | None
    """The position of the first gate at fault, if it could be traced."""
    qubits: int
    """The mask of the qubits that the first breaking operation flips."""
    total: int
    """Of the breaking operations."""
    repaired: LoweredCircuit
    """Without them."""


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
    return Breach(gate, flipped, len(breaking), replace(lowered, operations=kept))


def _gates_that_flip(circuit: Circuit, trace: GateTrace, flipped: int) -> list[int]:
    gates = enumerate(circuit.gates)
    named = [k for k, each in gates if each.angles and mask_of(each.qubits) == flipped]
    return trace.rotations_that_flip(flipped) + named


def _are_few(breaking: list[Operation], flipping: int) -> bool:
    return len(breaking) <= _MOST_BREAKING_SHARE * flipping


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
