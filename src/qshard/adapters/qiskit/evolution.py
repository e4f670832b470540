"""A `PauliEvolutionGate` as the exact exponential, which is what Qiskit's simulator applies."""

from typing import Any

import numpy as np
from msgspec.structs import replace
from qiskit.quantum_info import PauliList, SparseObservable, SparsePauliOp

from qshard.adapters.product_formula import converged_rotations
from qshard.adapters.qiskit.angles import UnboundParameterError
from qshard.adapters.synthesis import MAX_DIAGONALISED_QUBITS, commuting_blocks, evolution_gates
from qshard.errors import InputError
from qshard.model.circuit import Gate
from qshard.model.expression import Angle

MAX_EXACT_QUBITS = 14
"""Qiskit's simulator forms the exponential as a dense matrix, which beyond this is 16 GiB."""
_WAY_ROUND = "For its product formula, decompose() it, or give the primitive product_formulas=True"


def terms_commute(operator: Any) -> bool:
    paulis = _as_one_sum(operator).paulis
    return len(commuting_blocks(paulis.x, paulis.z)) == len(paulis)


def exact_evolution(operator: Any, time: Angle, qubits: tuple[int, ...]) -> list[Gate]:
    """A term that commutes with all others is one rotation. The rest are evolved in blocks."""
    total = _as_one_sum(operator)
    x, z, coefficients = total.paulis.x, total.paulis.z, total.coeffs.astype(complex).real
    gates = []
    for block in commuting_blocks(x, z):
        support = np.flatnonzero((x[block] | z[block]).any(axis=0))
        targets = tuple(qubits[k] for k in support)
        own_x, own_z = x[block][:, support], z[block][:, support]
        if len(block) > 1:
            terms = SparsePauliOp(PauliList.from_symplectic(own_z, own_x), coefficients[block])
            gates += _block_evolution(terms, time, targets)
            continue
        angle = float(coefficients[block[0]]) * time
        letters = "".join("IXZY"[code] for code in own_x[0] + 2 * own_z[0])
        rotation = Gate("pauli_rotation", targets, (2.0 * angle,), paulis=letters)
        gates.append(rotation if targets else Gate("gphase", (), (-angle,)))
    return gates


def _block_evolution(terms: Any, time: Angle, qubits: tuple[int, ...]) -> list[Gate]:
    if len(qubits) <= MAX_DIAGONALISED_QUBITS:
        return evolution_gates(terms.to_matrix(), time, qubits)
    cause = f"a PauliEvolutionGate has terms that do not commute on {len(qubits)} qubits"
    if len(qubits) > MAX_EXACT_QUBITS:
        raise InputError(
            f"{cause}, and its exact exponential is formed for up to {MAX_EXACT_QUBITS}. "
            f"{_WAY_ROUND}"
        )
    if not isinstance(time, float):
        raise UnboundParameterError(f"{cause}, so its time must be a number. {_WAY_ROUND}")
    strings = [(weight.real, label[::-1]) for label, weight in terms.to_list()]
    gates = converged_rotations(strings, terms.to_matrix(sparse=True), time)
    return [replace(gate, qubits=tuple(qubits[k] for k in gate.qubits)) for gate in gates]


def _as_one_sum(operator: Any) -> Any:
    parts = [
        SparsePauliOp.from_sparse_observable(part) if isinstance(part, SparseObservable) else part
        for part in (operator if isinstance(operator, list) else [operator])
    ]
    total = parts[0] if len(parts) == 1 else SparsePauliOp.sum(parts)
    return total if total.coeffs.all() or not total.coeffs.any() else total[total.coeffs != 0]
