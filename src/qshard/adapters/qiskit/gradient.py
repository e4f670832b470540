"""Adjoint gradients for `qiskit_algorithms`."""

from collections.abc import Sequence
from copy import copy
from typing import Any, NamedTuple, Unpack

import numpy as np
from msgspec.structs import replace
from qiskit_algorithms.gradients import (
    BaseEstimatorGradient,
    DerivativeType,
    EstimatorGradientResult,
)

from qshard.adapters.qiskit.estimator import Estimator
from qshard.adapters.qiskit.jobs import started_job
from qshard.adapters.qiskit.observables import as_terms, restricted
from qshard.adapters.qiskit.simulation import CompactCircuit
from qshard.api.connection import Resources
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Expression, parameter, substitute
from qshard.model.gates import modified
from qshard.model.pauli import PauliSum
from qshard.rank.requests import Evaluate


class _Conversion(NamedTuple):
    """A circuit with its observable, and the values of its parameters in order."""

    circuit: Circuit
    operator: PauliSum
    values: dict[Any, float]


class _GradientTask(NamedTuple):
    """The conversions of one circuit, best first, and the parameters to differentiate by."""

    conversions: list[_Conversion]
    chosen: Any


class EstimatorGradient(BaseEstimatorGradient):  # type: ignore[misc]
    """Adjoint gradients for `qiskit_algorithms`.

    The real or imaginary part of 2 <psi|H|d psi>, or both, as `derivative_type` says.

    The real part is the energy's gradient. With it, each result's metadata has the "energy".
    """

    def __init__(
        self,
        estimator: Estimator | None = None,
        *,
        derivative_type: Any = DerivativeType.REAL,
        **resources: Unpack[Resources],
    ) -> None:
        if estimator is not None and resources:
            raise InputError("give an estimator or resource keywords, not both")
        if not isinstance(estimator, Estimator | None):
            raise InputError(f"expected qshard's Estimator, not a {type(estimator).__name__}")
        estimator = estimator or Estimator(**resources)
        super().__init__(estimator, derivative_type=derivative_type)
        self._backend = estimator.backend

    def run(
        self,
        circuits: Any,
        observables: Any,
        parameter_values: Any,
        parameters: Any = None,
        **options: Any,
    ) -> Any:
        """Start a job as `BaseEstimatorGradient.run` does, once its inputs are converted."""
        tasks = super().run(circuits, observables, parameter_values, parameters, **options).result()
        return started_job(copy(self)._differentiate, tasks)

    def _run(
        self,
        circuits: Sequence[Any],
        observables: Sequence[Any],
        parameter_values: Sequence[Sequence[float]],
        parameters: Sequence[Sequence[Any]],
        *,
        precision: Any,
    ) -> list[_GradientTask]:
        """Convert the arguments that the base class has checked and completed."""
        jobs = zip(circuits, observables, parameter_values, parameters, strict=True)
        return [self._task(*job) for job in jobs]

    def _task(
        self, source: Any, observable: Any, values: Sequence[float], chosen: Any
    ) -> _GradientTask:
        point = dict(zip(source.parameters, map(float, values), strict=True))

        def converted(circuit: Any) -> _Conversion:
            compact = CompactCircuit(circuit, self._backend)
            operator = restricted(as_terms(observable), compact.qubits)
            return _Conversion(compact.circuit, operator, {p: point[p] for p in circuit.parameters})

        # Binding costs a new plan for each value, so it is the second choice.
        others = {each: point[each] for each in point.keys() - set(chosen)}
        bound = [converted(source.assign_parameters(others))] if others else []
        try:
            return _GradientTask([converted(source), *bound], copy(chosen))
        except InputError:
            if not bound:
                raise
            return _GradientTask(bound, copy(chosen))

    def _differentiate(self, tasks: list[_GradientTask]) -> Any:
        gradients: list[Any] = []
        metadata: list[dict[str, Any]] = []
        for (best, *others), chosen in tasks:
            try:
                slopes, found = self._slopes(best)
            except InputError:
                if not others:
                    raise
                slopes, found = self._slopes(others[0])
            # A parameter is gone from the bound circuit if its factor was 0.
            gradients.append(np.array([slopes.get(each, 0.0) for each in chosen]))
            metadata.append({"parameters": chosen, **found})
        return EstimatorGradientResult(gradients, metadata, precision=0.0)

    def _slopes(self, conversion: _Conversion) -> tuple[dict[Any, complex], dict[str, Any]]:
        """The derivative by each of the circuit's parameters, and the metadata."""
        circuit, operator, values = conversion
        point, metadata = np.array([*values.values()], float), {}
        if self.derivative_type == DerivativeType.IMAG:
            gradient = self._imaginary_part(circuit, operator, point)
        else:
            outcome = self._backend.evaluate(circuit, operator, Evaluate(point, gradient=True))
            gradient, metadata["energy"] = outcome.gradient, outcome.energy
        if self.derivative_type == DerivativeType.COMPLEX:
            gradient = gradient + 1j * self._imaginary_part(circuit, operator, point)
        return dict(zip(values, gradient, strict=True)), metadata

    def _imaginary_part(self, circuit: Circuit, operator: PauliSum, point: Floats) -> Any:
        """One adjoint sweep of a Hadamard test, whose mean is 2 Im <psi(b)|H|psi(a)>.

        A further qubit, in |+>, chooses between the parameters a and their copy b.
        """
        ancilla, count = circuit.qubits, len(point)
        copies = tuple(parameter(count + k) for k in range(count))
        gates = [Gate("h", (ancilla,))]
        for gate in circuit.gates:
            if any(isinstance(angle, Expression) for angle in gate.angles):
                twin = replace(gate, angles=tuple(substitute(a, copies) for a in gate.angles))
                gates.append(modified(twin, ((ancilla, 0),), invert=False))
                gates.append(modified(gate, ((ancilla, 1),), invert=False))
            else:
                gates.append(gate)
        test = Circuit(ancilla + 1, [f"number_{k}" for k in range(2 * count)], gates)
        x, z = (np.append(masks, 0) | (1 << ancilla) for masks in (operator.x, operator.z))
        times_y = PauliSum.from_masks(x, z, 2 * np.append(operator.coefficients, operator.constant))
        request = Evaluate(np.tile(point, 2), gradient=True)
        gradient = self._backend.evaluate(test, times_y, request).gradient
        assert gradient is not None
        return gradient[:count]
