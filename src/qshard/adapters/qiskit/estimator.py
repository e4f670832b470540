"""Qiskit's estimator primitive: exact expectation values."""

from collections.abc import Iterable
from typing import Any, NamedTuple, Unpack

import numpy as np
from qiskit import QuantumCircuit
from qiskit.primitives import BaseEstimatorV2, DataBin, PrimitiveResult, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub

from qshard.adapters.qiskit.jobs import started_job
from qshard.adapters.qiskit.observables import as_terms, flattened, restricted
from qshard.adapters.qiskit.simulation import ConvertedPub, PrimitiveBackend
from qshard.api.connection import Resources
from qshard.model.pauli import PauliSum


class _CheckedPub(NamedTuple):
    """A pub that Qiskit has checked, and its observables in order, with no term dropped."""

    pub: ConvertedPub
    observables: list[Any]
    observables_shape: tuple[int, ...]
    precision: float


class Estimator(BaseEstimatorV2):  # type: ignore[misc]
    """An `EstimatorV2` that takes the resource keywords of `qshard.evaluate`.

    Results are exact at any precision, so `seed` is there only to match `StatevectorEstimator`.
    With `product_formulas`, a `PauliEvolutionGate` is its synthesis, and not the exact exponential.
    """

    def __init__(
        self,
        *,
        default_precision: float = 0.0,
        seed: Any = None,
        product_formulas: bool = False,
        **resources: Unpack[Resources],
    ) -> None:
        self.default_precision, self.seed = default_precision, seed
        self.backend = PrimitiveBackend(resources, product_formulas)

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> Any:
        """Compute each pub's expectation values, as `BaseEstimatorV2.run` does."""
        precision = self.default_precision if precision is None else precision
        return started_job(self._run, [_checked(pub, precision, self.backend) for pub in pubs])

    def _run(self, pubs: list[_CheckedPub]) -> Any:
        return PrimitiveResult([self._run_pub(pub) for pub in pubs], metadata={"version": 2})

    def _run_pub(self, checked: _CheckedPub) -> Any:
        """One forward pass for each set of values, whatever observables it is paired with."""
        pub, observables, shape, precision = checked
        point_numbers, observable_numbers = np.broadcast_arrays(
            np.arange(pub.size).reshape(pub.shape),
            np.arange(len(observables)).reshape(shape),
        )
        values = np.zeros(point_numbers.shape)
        operators: dict[tuple[int, ...], list[PauliSum]] = {}
        for compact, points in pub.parts:
            if (qubits := tuple(compact.qubits)) not in operators:
                operators[qubits] = [restricted(each, qubits) for each in observables]
            alike: dict[tuple[int, ...], list[int]] = {}
            for number in points:
                alike.setdefault(tuple(observable_numbers[point_numbers == number]), []).append(
                    number
                )
            for chosen, numbers in alike.items():
                if paired := [operators[qubits][k] for k in chosen]:
                    own = [points[number] for number in numbers]
                    rows = self.backend.expectations(compact.circuit, own, paired)
                    for number, row in zip(numbers, rows, strict=True):
                        values[point_numbers == number] = row
        data = DataBin(evs=values, stds=np.zeros_like(values), shape=values.shape)
        metadata = {"target_precision": precision, "circuit_metadata": pub.metadata}
        return PubResult(data, metadata=metadata)


def _checked(pub: Any, precision: float, backend: PrimitiveBackend) -> _CheckedPub:
    """Qiskit checks the pub with identities in place of the observables."""
    if isinstance(pub, EstimatorPub | QuantumCircuit) or len(pub) < 2:
        pub = EstimatorPub.coerce(pub, precision)
        _, observables = flattened(pub.observables)
    else:
        circuit, nested, *rest = pub
        shape, observables = flattened(nested)
        identities = np.full(shape, "I" * circuit.num_qubits, object)
        pub = EstimatorPub.coerce((circuit, identities, *rest), precision)
    terms = [as_terms(each, pub.circuit.num_qubits) for each in observables]
    return _CheckedPub(ConvertedPub(pub, backend), terms, pub.observables.shape, pub.precision)
