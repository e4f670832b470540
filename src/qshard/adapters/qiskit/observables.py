"""Qiskit's observables as Pauli sums.

They are read before Qiskit's own coercion, which drops terms below about 1e-8.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit.primitives import ObservablesArray
from qiskit.quantum_info import Operator, Pauli, PauliList, SparseObservable, SparsePauliOp

from qshard.adapters.operators import from_entries, hermitian_sum
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum


def to_pauli_sum(observable: Any, qubits: int | None = None) -> PauliSum:
    """A Qiskit observable as a `PauliSum`.

    From anything that an estimator takes, or an `Operator`. Checks its width if given one.
    """
    terms = as_terms(observable, qubits)
    if terms.num_qubits > MAX_QUBITS:
        raise InputError(
            f"the observable has {terms.num_qubits} qubits, and the limit is {MAX_QUBITS}"
        )
    return restricted(terms, range(terms.num_qubits))


def as_terms(observable: Any, qubits: int | None = None) -> Any:
    """The observable as a new `SparsePauliOp`, with every term kept."""
    if isinstance(observable, SparsePauliOp):
        observable = observable.copy()
    elif isinstance(observable, Mapping):
        terms = [
            term for key, weight in observable.items() for term in SparseObservable(key) * weight
        ]
        observable = SparseObservable.from_terms(terms, None if terms else qubits)
    elif isinstance(observable, str | Pauli):
        observable = SparseObservable(observable)
    elif isinstance(observable, Operator):
        observable = _from_matrix(observable)
    if isinstance(observable, SparseObservable):
        observable = SparsePauliOp.from_sparse_observable(observable)
    if not isinstance(observable, SparsePauliOp):
        raise InputError(f"a {type(observable).__name__} is not an observable of Qiskit's")
    if qubits not in (None, observable.num_qubits):
        raise InputError(
            f"the observable has {observable.num_qubits} qubits, and the circuit {qubits}"
        )
    return observable


def restricted(terms: Any, qubits: Sequence[int]) -> PauliSum:
    """The sum on the rising `qubits`, when all others are 0: there Z is 1, and X and Y are 0."""
    x, z, coefficients = terms.paulis.x, terms.paulis.z, terms.coeffs
    kept = [qubit for qubit in qubits if qubit < terms.num_qubits]
    if len(kept) < terms.num_qubits:
        rows = ~np.delete(x, kept, axis=1).any(axis=1)
        x, z, coefficients = x[rows][:, kept], z[rows][:, kept], coefficients[rows]
    return hermitian_sum(_masks(x), _masks(z), coefficients)


def flattened(observables: Any) -> tuple[tuple[int, ...], list[Any]]:
    """The shape of nested lists or arrays of observables, and the observables in order."""
    if isinstance(observables, ObservablesArray):
        observables = observables.sparse_observables_array()
    if isinstance(observables, np.ndarray):
        return observables.shape, observables.ravel().tolist()
    if not isinstance(observables, list | tuple | PauliList):
        return (), [observables]
    parts = [flattened(each) for each in observables]
    if len(shapes := {shape for shape, _ in parts} or {()}) > 1:
        raise InputError("the nested lists of observables differ in length")
    return (len(parts), *shapes.pop()), [each for _, members in parts for each in members]


def _from_matrix(operator: Any) -> Any:
    rows, columns = np.nonzero(operator.data)
    qubits = np.arange(operator.num_qubits)
    total = from_entries(rows, columns, operator.data[rows, columns], qubits.tolist())
    z, x = ((np.append(masks, 0)[:, None] >> qubits) & 1 for masks in (total.z, total.x))
    coefficients = np.append(total.coefficients, total.constant)
    return SparsePauliOp(PauliList.from_symplectic(z, x), coefficients)


def _masks(bits: NDArray[np.bool_]) -> NDArray[np.int64]:
    padded = np.zeros((len(bits), 64), bool)
    padded[:, : bits.shape[1]] = bits
    return np.packbits(padded, bitorder="little").view("<i8")
