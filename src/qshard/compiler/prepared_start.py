"""Recognises a start of several determinants by the state that it makes, in whatever gates."""

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.starts.opening import constant_gates
from qshard.compiler.lowering.starts.pair_gates import of_operation
from qshard.compiler.lowering.starts.product_state import NEGLIGIBLE
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.lowering.symbolic import support
from qshard.model.circuit import Circuit

_CLASSICAL_GATES = "x", "cx", "ccx", "swap", "z", "cz", "p", "cp", "rz", "gphase", "id"
"""They take each basis state to a single one."""


def prepares_determinants(circuit: Circuit, without_reference: Circuit) -> bool:
    """Tell whether the gates before its parameters make a superposition of determinants.

    So does any ansatz whose parameters are bound. A circuit without parameters therefore counts
    only if each rotation adds one determinant, or if it conserves electrons only from its own
    reference. `without_reference` is the circuit without the X gates that make that one.
    """
    fixed = [circuit.gates[place] for place in sorted(constant_gates(circuit))]
    if all(gate.name in _CLASSICAL_GATES for gate in fixed):
        return False
    opening = lower(replace(circuit, gates=fixed))
    if len(fixed) < len(circuit.gates):
        # A transpiler may have merged the opening's end with the first trained block.
        return _superposes(opening) or _superposes(lower(circuit))
    if not _superposes(opening):
        return False
    return _adds_one_at_a_time(opening) or _fills_qubits(lower(without_reference))


def _superposes(lowered: LoweredCircuit) -> bool:
    """Tell whether it conserves electrons, and leaves its determinant before any parameter."""
    if lowered.counted_qubits < lowered.qubits:
        return False
    state, trained = SparseState.basis(lowered.initial), 0
    for op in lowered.operations:
        is_trained = isinstance(op, Rotation) and not isinstance(lowered.angles[op.angle], float)
        if is_trained or support(op) & trained:
            trained |= support(op)
        elif (state := _after(state, op, lowered)).size > 1:
            return True
    return False


def _adds_one_at_a_time(lowered: LoweredCircuit) -> bool:
    state = SparseState.basis(lowered.initial)
    for op in lowered.operations:
        size, state = state.size, _after(state, op, lowered)
        if isinstance(op, Rotation) and op.x and state.size != size + 1:
            return False
    return True


def _fills_qubits(lowered: LoweredCircuit) -> bool:
    return lowered.counted_qubits < lowered.qubits or lowered.initial != 0


def _after(state: SparseState, op: Operation, lowered: LoweredCircuit) -> SparseState:
    for gate in of_operation(op, lowered.angles):
        state, _ = state.after(gate, NEGLIGIBLE)
    return state
