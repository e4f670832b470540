"""Exact expectation values, and their adjoint gradients."""

from collections.abc import Iterable, Sequence
from typing import Any, Unpack

import numpy as np
from qiskit import QuantumCircuit
from qiskit.primitives import BaseEstimatorV2, DataBin, PrimitiveJob, PrimitiveResult, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit_algorithms.gradients import BaseEstimatorGradient, EstimatorGradientResult

from qshard.adapters.backend import Backend
from qshard.adapters.qiskit.circuits import Conversion
from qshard.adapters.qiskit.observables import to_pauli_sum, to_pauli_sums
from qshard.api.connection import Resources
from qshard.errors import InputError
from qshard.rank.requests import Evaluate


class Estimator(BaseEstimatorV2):  # type: ignore[misc]
    """Takes the resource keywords of `qshard.evaluate`. Results are exact at any `precision`."""

    def __init__(self, **resources: Unpack[Resources]) -> None:
        self.backend = Backend(resources)

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> Any:
        job = PrimitiveJob(self._run, [_coerced(pub, precision or 0.0) for pub in pubs])
        job._submit()
        return job

    def _run(self, pubs: list[tuple[Any, Any]]) -> Any:
        return PrimitiveResult([self._run_pub(*pub) for pub in pubs], metadata={"version": 2})

    def _run_pub(self, pub: Any, observables: Any) -> Any:
        """One forward pass for each set of values, whatever observables it is paired with."""
        circuit, bindings = Conversion(pub.circuit).circuit, pub.parameter_values
        points = bindings.as_array(pub.circuit.parameters).reshape(bindings.size, -1)
        which, paired = np.broadcast_arrays(
            np.arange(len(points)).reshape(bindings.shape), observables
        )
        values = np.zeros(paired.shape)
        for number in np.unique(which):
            here = which == number
            values[here] = self.backend.expectations(circuit, points[number], [*paired[here]])
        data = DataBin(evs=values, stds=np.zeros_like(values), shape=values.shape)
        metadata = {"target_precision": pub.precision, "circuit_metadata": pub.circuit.metadata}
        return PubResult(data, metadata=metadata)


class EstimatorGradient(BaseEstimatorGradient):  # type: ignore[misc]
    """Each result's metadata also has the "energy", which the gradient gives for nothing."""

    def __init__(self, estimator: Estimator | None = None, **resources: Unpack[Resources]) -> None:
        if estimator is not None and resources:
            raise InputError("give an estimator or resource keywords, not both")
        super().__init__(estimator or Estimator(**resources))

    def _run(
        self,
        circuits: Sequence[Any],
        observables: Sequence[Any],
        parameter_values: Sequence[Sequence[float]],
        parameters: Sequence[Sequence[Any]],
        *,
        precision: Any,
    ) -> Any:
        gradients, metadata = [], []
        jobs = zip(circuits, observables, parameter_values, parameters, strict=True)
        for source, observable, values, chosen in jobs:
            circuit = Conversion(source).circuit
            request = Evaluate(np.array(values, float), gradient=True)
            outcome = self._estimator.backend.evaluate(circuit, to_pauli_sum(observable), request)
            place = {name: index for index, name in enumerate(circuit.parameters)}
            gradients.append(outcome.gradient[[place[each.name] for each in chosen]])
            metadata.append({"parameters": chosen, "energy": outcome.energy})
        return EstimatorGradientResult(gradients, metadata, precision=0.0)


def _coerced(pub: Any, precision: float) -> tuple[Any, Any]:
    """Qiskit checks the pub with an identity in place of the observables, which we convert."""
    if isinstance(pub, EstimatorPub | QuantumCircuit) or len(pub) < 2:
        pub = EstimatorPub.coerce(pub, precision)
        return pub, to_pauli_sums(pub.observables, pub.circuit.num_qubits)
    circuit, observables, *rest = pub
    converted = to_pauli_sums(observables, circuit.num_qubits)
    identities = np.full(converted.shape, "I" * circuit.num_qubits).tolist()
    return EstimatorPub.coerce((circuit, identities, *rest), precision), converted
