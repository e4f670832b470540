"""One preprocessed tape on the ranks: its measurements, and their derivatives."""

from collections.abc import Hashable, Iterable, Sequence
from typing import Any

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds

from qshard.adapters.backend import Backend
from qshard.adapters.pennylane.gates import Translation, is_native
from qshard.adapters.pennylane.observables import Moment, to_pauli_sum
from qshard.arrays import Floats, Ints
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.rank.requests import Evaluate

_MOST_SQUARED_TERMS = 4096


class Execution:
    """Only the wires that the tape uses become qubits, in the order of the device's wires."""

    def __init__(self, backend: Backend, tape: Any, device_wires: Any) -> None:
        if device_wires is None and not all(each.wires for each in tape.measurements):
            tape = tape.map_to_standard_wires()  # This decides the order of "all wires".
        self._backend, self._tape = backend, tape
        used = tape.wires.labels
        if device_wires is not None:
            used = sorted(used, key=device_wires.index)
        elif all(isinstance(wire, int | np.integer) for wire in used):
            used = sorted(used)
        self._wires = qml.wires.Wires(used)
        self._qubit_of = {wire: qubit for qubit, wire in enumerate(used)}

    def results(self, rng: np.random.Generator) -> Any:
        if not self._tape.shots:
            return _unwrapped(self._exact())
        sampled, bins = self._sampled(rng), range(self._tape.shots.num_copies)
        by_shot_bin = [_unwrapped([results[k] for results in sampled]) for k in bins]
        return tuple(by_shot_bin) if self._tape.shots.has_partitioned_shots else by_shot_bin[0]

    def results_and_jacobian(self) -> tuple[Any, Any]:
        pairs = [self._value_and_gradient(each) for each in self._tape.measurements]
        rows = [_unwrapped([np.asarray(slope) for slope in gradient]) for _, gradient in pairs]
        return _unwrapped([np.float64(value) for value, _ in pairs]), _unwrapped(rows)

    def vector_jacobian_product(self, cotangents: Any) -> tuple[Any, ...]:
        """One adjoint sweep. A lone observable is scaled afterwards, so that its plan is kept."""
        wanted, weights = self._tape.measurements, np.array(cotangents, float)
        is_batch = weights.size > len(wanted)
        if is_batch or len(wanted) == 1 or any(isinstance(m, kinds.VarianceMP) for m in wanted):
            jacobian = np.array([self._value_and_gradient(each)[1] for each in wanted])
            return tuple(jacobian.T @ weights.reshape((len(wanted), -1) if is_batch else -1))
        operators = map(self._operator, wanted)
        first, *rest = (each * weight for each, weight in zip(operators, weights, strict=True))
        return tuple(self._differentiate(sum(rest, first))[1])

    def _value_and_gradient(self, measurement: Any) -> tuple[float, Floats]:
        operator = self._operator(measurement)
        if not isinstance(measurement, kinds.VarianceMP):
            return self._differentiate(operator)
        if (terms := len(operator.coefficients)) > _MOST_SQUARED_TERMS:
            raise InputError(
                "a variance's gradient needs the observable's square, which is formed for up to "
                f"{_MOST_SQUARED_TERMS:,} terms, not {terms:,}"
            )
        varying = PauliSum.from_masks(operator.x, operator.z, operator.coefficients)
        mean, slopes = self._differentiate(varying)
        square, square_slopes = self._differentiate(varying.squared())
        return square - mean * mean, square_slopes - 2 * mean * slopes

    def _differentiate(self, operator: PauliSum) -> tuple[float, Floats]:
        """Matrices and coefficients that are marked trainable, but not traced, get NaN."""
        translated = self._translate()
        request = Evaluate(np.array(translated.values, float), gradient=True)
        outcome = self._backend.evaluate(translated.circuit, operator, request)
        assert outcome.energy is not None
        trainable = list(self._tape.trainable_params)
        by_slot = np.full(max([translated.numbers_seen, *trainable]) + 1, np.nan)
        by_slot[translated.slots] = outcome.gradient
        return outcome.energy, by_slot[trainable]

    def _exact(self) -> list[Any]:
        wanted = self._tape.measurements
        means = [self._operator(each) for each in wanted if _is_plain_mean(each)]
        values = iter(self._backend.expectations(*self._prepared(), means) if means else ())
        return [next(values) if _is_plain_mean(each) else self._measure(each) for each in wanted]

    def _measure(self, measurement: Any) -> Any:
        if isinstance(measurement, kinds.VarianceMP | kinds.ExpectationMP):
            circuit, params = self._prepared()
            request = Evaluate(params, variance=True)
            outcome = self._backend.evaluate(circuit, self._operator(measurement), request)
            assert outcome.energy is not None
            is_square = isinstance(measurement, kinds.ExpectationMP)
            return np.float64(outcome.variance) + is_square * outcome.energy * outcome.energy
        if isinstance(measurement, kinds.ProbabilityMP):
            qubits = [self._qubit_of[wire] for wire in measurement.wires or self._wires]
            prepared = self._prepared(measurement.diagonalizing_gates())
            return self._backend.probabilities(*prepared, qubits[::-1])
        state = self._backend.state(*self._prepared())
        first_wire_highest = state.reshape((2,) * (len(self._wires) or 1)).T.ravel()
        return measurement.process_state(first_wire_highest, self._wires)

    def _sampled(self, rng: np.random.Generator) -> list[list[Any]]:
        """For each measurement, its result in each shot bin. Those in one basis share samples."""
        shots, wanted = self._tape.shots, self._tape.measurements
        results: list[list[Any]] = [[] for _ in wanted]
        for gates, members in _group_by_basis(wanted):
            seed = int(rng.integers(1 << 63))
            samples: Ints = self._backend.samples(*self._prepared(gates), shots.total_shots, seed)
            for member in members:
                process = wanted[member].process_samples
                results[member] = [process(samples[a:b], self._wires) for a, b in shots.bins()]
        return results

    def _operator(self, measurement: Any) -> PauliSum:
        observable = measurement.obs
        if observable is None:
            observable = qml.Hermitian(np.diag(measurement.eigvals()), measurement.wires)
        return to_pauli_sum(observable, self._qubit_of)

    def _prepared(self, basis_change: Sequence[Any] = ()) -> tuple[Circuit, Floats]:
        translated = self._translate(basis_change)
        return translated.circuit, np.array(translated.values, float)

    def _translate(self, basis_change: Sequence[Any] = ()) -> Translation:
        translated = Translation(self._qubit_of, set(self._tape.trainable_params))
        translated.extend(self._tape.operations)
        translated.extend(_decomposed(basis_change))
        return translated


def _is_plain_mean(measurement: Any) -> bool:
    """The mean of a square comes from the variance instead."""
    observable = measurement.obs
    is_square = isinstance(observable, Moment) and observable.hyperparameters["power"] == 2
    return isinstance(measurement, kinds.ExpectationMP) and not is_square


def _decomposed(operations: Iterable[Any]) -> Iterable[Any]:
    for op in operations:
        yield from [op] if is_native(op) else _decomposed(op.decomposition())


def _group_by_basis(wanted: Sequence[Any]) -> list[tuple[list[Any], list[int]]]:
    """Measurements that need the same gates on the wires they share, with those gates."""
    groups: list[tuple[dict[Hashable, tuple[int, ...]], list[Any], list[int]]] = []
    everywhere = {wire for each in wanted for wire in each.wires}
    for number, measurement in enumerate(wanted):
        gates = measurement.diagonalizing_gates()
        basis = {
            wire: tuple(hash(gate) for gate in gates if wire in gate.wires)
            for wire in measurement.wires or everywhere
        }
        fitting = (g for g in groups if all(g[0].get(w, b) == b for w, b in basis.items()))
        if (group := next(fitting, None)) is None:
            groups.append(group := ({}, [], []))
        group[1].extend(gate for gate in gates if gate.wires[0] not in group[0])
        group[0].update(basis)
        group[2].append(number)
    return [(gates, members) for _, gates, members in groups]


def _unwrapped(values: Sequence[Any]) -> Any:
    return values[0] if len(values) == 1 else tuple(values)
