"""From a simulated opening to gates that prepare its state and conserve its counts."""

import numpy as np

from qshard.compiler.lowering.starts.product_state import ProductState
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.model.circuit import Gate
from qshard.model.superposition import superposition_gates
from qshard.numerics.bit_tables import extract_bits
from qshard.state.layout import members_of

_ZERO = 1e-7


def conserving_gates(state: ProductState) -> list[Gate] | None:
    """None if the state has no counts to conserve. It may raise `NotSparseError`."""
    factors = state.factors()
    if not all(_may_have_counts(factor) for _, factor in factors):
        return None
    return [gate for each in factors for gate in _gates(*each)]


def _may_have_counts(state: SparseState) -> bool:
    """Whether some weighted count of ones is the same in all its states, with no weight of 0.

    The weights may be negative, since later gates may flip some qubits. A single qubit in a
    superposition passes too: it is an ancilla. Lowering the gates gives the proof.
    """
    qubits = members_of(state.varying)
    if len(qubits) < 2:
        return True
    bits = (state.states[:, None] >> np.array(qubits)) & 1
    changes = (bits - bits[0]).astype(float)
    values, vectors = np.linalg.eigh(changes.T @ changes)
    return bool(np.square(vectors[:, values < _ZERO]).sum(axis=1).min() > _ZERO)


def _gates(mask: int, state: SparseState) -> list[Gate]:
    """From the heaviest basis state, which the others usually lie around."""
    order, qubits = np.lexsort((state.states, -state.weights.round(12))), members_of(mask)
    states = extract_bits(state.states[order], qubits)
    return superposition_gates(states, state.amplitudes[order], qubits)
