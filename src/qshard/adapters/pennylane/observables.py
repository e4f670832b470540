"""PennyLane's observables as Pauli sums."""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np
import pennylane as qml
from scipy.sparse import coo_array

from qshard.adapters.operators import from_entries, hermitian_sum
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum


def to_pauli_sum(observable: Any, qubit_of: Mapping[Hashable, int] | None = None) -> PauliSum:
    """Wire k is qubit k, unless `qubit_of` maps each wire to one."""
    if qubit_of is None:
        qubit_of = {qubit: qubit for qubit in range(MAX_QUBITS)}
        if strange := [wire for wire in observable.wires if wire not in qubit_of]:
            raise InputError(f"the wire {strange[0]!r} is not a qubit's number; give `qubit_of`")
    if (sentence := observable.pauli_rep) is not None:
        return _from_sentence(sentence, qubit_of)
    if isinstance(observable, qml.ops.Sum):
        first, *rest = (to_pauli_sum(part, qubit_of) for part in observable.operands)
        return sum(rest, first)
    if isinstance(observable, qml.ops.SProd) and np.isreal(observable.scalar):
        return to_pauli_sum(observable.base, qubit_of) * float(np.real(observable.scalar))
    dense = not isinstance(observable, qml.SparseHamiltonian)
    matrix = coo_array(qml.matrix(observable) if dense else observable.sparse_matrix())
    qubits = [qubit_of[wire] for wire in reversed(observable.wires.labels)]
    return from_entries(matrix.row, matrix.col, matrix.data, qubits)


def _from_sentence(sentence: Any, qubit_of: Mapping[Hashable, int]) -> PauliSum:
    """A word's two masks are summed as one integer, with z above x."""
    letters = {"X": 1, "Y": 1 | 1 << 64, "Z": 1 << 64}
    bits = {(wire, p): letters[p] << qubit for wire, qubit in qubit_of.items() for p in letters}
    masks = b"".join(
        [sum(map(bits.__getitem__, w.items())).to_bytes(16, "little") for w in sentence]
    )
    x, z = np.frombuffer(masks, "<i8").reshape(-1, 2).T
    return hermitian_sum(x, z, qml.math.unwrap([*sentence.values()]))
