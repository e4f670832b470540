"""Qiskit's observables as Pauli sums.

They are read before Qiskit's own coercion, which drops terms below about 1e-8.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit.primitives import ObservablesArray
from qiskit.quantum_info import Operator, Pauli, SparseObservable, SparsePauliOp

from qshard.adapters.operators import from_entries, hermitian_sum
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum


def to_pauli_sum(observable: Any, qubits: int | None = None) -> PauliSum:
    """From anything that an estimator takes, or an `Operator`. Checks its width if given one."""
    if isinstance(observable, Mapping):
        terms = [SparseObservable(label) * weight for label, weight in observable.items()]
        observable = SparseObservable.from_terms(term for each in terms for term in each)
    elif isinstance(observable, str | Pauli):
        observable = SparseObservable(observable)
    width = observable.num_qubits
    if width > MAX_QUBITS or qubits not in (None, width):
        allowed = f"the limit is {MAX_QUBITS}" if qubits is None else f"the circuit {qubits}"
        raise InputError(f"the observable has {width} qubits, and {allowed}")
    if isinstance(observable, Operator):
        rows, columns = np.nonzero(observable.data)
        return from_entries(rows, columns, observable.data[rows, columns], [*range(width)])
    if isinstance(observable, SparseObservable):
        observable = SparsePauliOp.from_sparse_observable(observable)
    return hermitian_sum(
        _masks(observable.paulis.x), _masks(observable.paulis.z), observable.coeffs
    )


def to_pauli_sums(observables: Any, qubits: int) -> NDArray[np.object_]:
    """An array of the shape of the nested lists in `observables`."""
    if isinstance(observables, ObservablesArray):
        observables = observables.sparse_observables_array()
    if isinstance(observables, np.ndarray):
        observables = observables.tolist()
    if isinstance(observables, list | tuple):
        return np.array([to_pauli_sums(each, qubits).tolist() for each in observables], object)
    return np.array(to_pauli_sum(observables, qubits), object)


def _masks(bits: NDArray[np.bool_]) -> NDArray[np.int64]:
    padded = np.zeros((len(bits), 64), bool)
    padded[:, : bits.shape[1]] = bits
    return np.packbits(padded, bitorder="little").view("<i8")
