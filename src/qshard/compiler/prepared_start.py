"""Recognises what may be a start of several determinants by its state, in whatever gates."""

from collections.abc import Iterable, Iterator
from itertools import takewhile

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Rotation
from qshard.arrays import Floats
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.split_circuit import primitive_gates
from qshard.compiler.lowering.starts.opening import constant_gates
from qshard.compiler.lowering.starts.pair_gates import PairGate, of_gate, of_operation
from qshard.compiler.lowering.starts.product_state import NEGLIGIBLE, NotSparseError, ProductState
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.lowering.symbolic import support
from qshard.model.circuit import Circuit, Gate

_CLASSICAL_GATES = "x", "cx", "ccx", "swap", "z", "cz", "p", "cp", "rz", "gphase", "id"
"""They take each basis state to a single one."""
_SAME_WEIGHT = 1e-6
"""An export may have rounded a start's angles."""
_BASIS_CHANGES = 32
"""How many basis states a determinant becomes within the gates of a double excitation."""


def may_prepare_determinants(circuit: Circuit) -> bool:
    """Tell whether the gates before a circuit's parameters may hold a start of determinants.

    Fixed gates that conserve nothing can hide the determinants, but not that they are entangled.
    """
    fixed = [circuit.gates[place] for place in sorted(constant_gates(circuit))]
    if all(gate.name in _CLASSICAL_GATES for gate in fixed):
        return False
    if len(fixed) < len(circuit.gates) and _superposes(lower(replace(circuit, gates=fixed))):
        return True
    # A transpiler may have merged the opening's end with the first trained block.
    whole = lower(circuit)
    if whole.counted_qubits == whole.qubits:
        return _superposes(whole)
    state = ProductState.of(whole.qubits, SparseState.basis(whole.initial))
    return _entangles(state, _untrained_gates(whole)) or _disentangles(circuit.qubits, fixed)


def is_bound_ansatz(circuit: Circuit, without_reference: Circuit, start: SparseState) -> bool:
    """Tell whether a circuit is X gates and then bound excitations, which may follow this start.

    They conserve electrons from any state, add more than one determinant at a time, and do not
    make this start on their way. `without_reference` is the circuit without those X gates.
    """
    if not all(gate.is_constant for gate in circuit.gates):
        return False
    whole, excitations = lower(circuit), lower(without_reference)
    if excitations.initial or min(whole.counted_qubits, excitations.counted_qubits) < whole.qubits:
        return False
    if _adds_one_at_a_time(whole) or _passes_through(_states(whole), start, 2):
        return False
    is_written = _passes_through(_states_as_written(circuit), start, _BASIS_CHANGES)
    return not (is_written or _may_be_fused_with(whole, start))


def _may_be_fused_with(lowered: LoweredCircuit, start: SparseState) -> bool:
    """Tell whether it would make the start, if its latest rotations of two qubits had other angles.

    A transpiler fuses such a rotation with the ansatz's next gate on the same qubits.
    """
    flips = (op.x for op in lowered.operations if isinstance(op, Rotation) and op.x)
    pairs: list[int] = []
    for flipped, state in zip(flips, _states(lowered), strict=True):
        if state.size > start.size:
            break
        pairs = [pair for pair in pairs if not pair & flipped]
        if flipped.bit_count() == 2:
            pairs.append(flipped)
        if start.size > 1 and np.isin(start.states, state.states).all():
            misses = _pooled_weights(state, pairs) - _pooled_weights(start, pairs)
            if np.abs(misses).max() < _SAME_WEIGHT:
                return True
    return False


def _pooled_weights(state: SparseState, pairs: list[int]) -> Floats:
    """Add up the weights of determinants that differ only by moves within these pairs of qubits."""
    pools = state.states
    for pair in pairs:
        pools = np.where(pools & pair == pair & -pair, pools ^ pair, pools)
    return np.asarray(np.bincount(np.unique(pools, return_inverse=True)[1], state.weights), float)


def _states(lowered: LoweredCircuit) -> Iterator[SparseState]:
    """Yield the state after each rotation that flips qubits."""
    state = SparseState.basis(lowered.initial)
    for op in lowered.operations:
        for gate in of_operation(op, lowered.angles):
            state, _ = state.after(gate, NEGLIGIBLE)
        if isinstance(op, Rotation) and op.x:
            yield state


def _states_as_written(circuit: Circuit) -> Iterator[SparseState]:
    """Yield the state after each gate, since lowering may merge a start's last with the next."""
    state = SparseState.basis(0)
    for gate in primitive_gates(circuit):
        for part in of_gate(gate):
            state, _ = state.after(part, NEGLIGIBLE)
        yield state


def _adds_one_at_a_time(lowered: LoweredCircuit) -> bool:
    return all(state.size == size for size, state in enumerate(_states(lowered), 2))


def _passes_through(states: Iterator[SparseState], start: SparseState, growth: int) -> bool:
    """Tell whether a state has the start's weights, before one is `growth` times as large."""
    for state in takewhile(lambda state: state.size <= growth * start.size, states):
        _, made, wanted = np.intersect1d(state.states, start.states, return_indices=True)
        misses = np.abs(state.weights[made] - start.weights[wanted])
        if len(made) == start.size > 1 and misses.max() < _SAME_WEIGHT:
            return True
    return False


def _superposes(lowered: LoweredCircuit) -> bool:
    """Tell whether it conserves electrons, and leaves its determinant before any parameter."""
    if lowered.counted_qubits < lowered.qubits:
        return False
    state = SparseState.basis(lowered.initial)
    for gate in _untrained_gates(lowered):
        state, _ = state.after(gate, NEGLIGIBLE)
        if state.size > 1:
            return True
    return False


def _disentangles(qubits: int, fixed: list[Gate]) -> bool:
    """Tell whether these gates entangle qubits and undo that, as an ansatz's first CX may."""
    gates = [part for gate in primitive_gates(Circuit(qubits, [], fixed)) for part in of_gate(gate)]
    if _entangles(ProductState(qubits), gates):
        return False
    state = ProductState(qubits)
    return any(_entangles(state, [gate]) for gate in gates)


def _entangles(state: ProductState, gates: Iterable[PairGate]) -> bool:
    """Apply the gates to a state, and tell whether any of its qubits are then entangled."""
    try:
        state.apply(gates)
        return any(qubits.bit_count() > 1 for qubits, _ in state.factors())
    except NotSparseError:
        return True


def _untrained_gates(lowered: LoweredCircuit) -> Iterator[PairGate]:
    trained = 0
    for op in lowered.operations:
        is_trained = isinstance(op, Rotation) and not isinstance(lowered.angles[op.angle], float)
        if is_trained or support(op) & trained:
            trained |= support(op)
        else:
            yield from of_operation(op, lowered.angles)
