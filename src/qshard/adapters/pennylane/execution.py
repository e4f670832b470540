"""One preprocessed tape on the ranks: its measurements, and their derivatives."""

from collections.abc import Iterator, Sequence
from itertools import groupby, product
from typing import Any, cast

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds
from pennylane.exceptions import DeviceError

from qshard.adapters.backend import AdapterBackend
from qshard.adapters.pennylane.decomposition import native_operations
from qshard.adapters.pennylane.gates import TapeTranslation
from qshard.adapters.pennylane.observables import (
    FixedHamiltonian,
    Moment,
    refuse_batch,
    shared_pauli_sum,
    sorted_if_numbers,
)
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.reduced_states import OF_REDUCED_STATE, from_state
from qshard.adapters.pennylane.sampled_sums import TermGroup, term_groups, weighted_terms
from qshard.adapters.pennylane.sampling import (
    BasisGroup,
    Sampled,
    WireRotation,
    as_tally,
    follows_from_tally,
    group_by_basis,
    results_of,
    rotations_for,
)
from qshard.arrays import Complexes, Floats, Ints
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.rank.queries import MAX_MARGINAL_QUBITS, Tally
from qshard.rank.requests import Evaluate

_MOST_SQUARED_TERMS = 4096
_LOST_WEIGHT = 1e-12


class TapeExecution:
    """Computes the results or the derivatives of one tape.

    Qubits are in the order of the device's wires. Idle wires get none, unless there is a layout.
    """

    def __init__(self, backend: AdapterBackend, tape: Any, device_wires: Any) -> None:
        if device_wires is None and not all(each.wires for each in tape.measurements):
            tape = tape.map_to_standard_wires()  # This decides the order of "all wires".
        for each in tape.measurements:
            refuse_batch(each.obs)
        self._backend, self._tape = backend, tape
        used = tape.wires.labels
        if device_wires is None:
            used = sorted_if_numbers(used)
        else:
            on_device = [wire for wire in device_wires if backend.has_layout or wire in used]
            used = on_device + [wire for wire in used if wire not in on_device]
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
        if is_batch or len(wanted) == 1 or not all(map(_is_plain_mean, wanted)):
            jacobian = np.array([self._value_and_gradient(each)[1] for each in wanted])
            return tuple(jacobian.T @ weights.reshape((len(wanted), -1) if is_batch else -1))
        scale = np.abs(weights).max() or 1.0
        pairs = zip(map(self._operator, wanted), weights / scale, strict=True)
        first, *rest = (each * weight for each, weight in pairs)
        return tuple(scale * self._differentiate(sum(rest, first))[1])

    def _value_and_gradient(self, measurement: Any) -> tuple[float, Floats]:
        operator = self._operator(measurement)
        if _is_plain_mean(measurement):
            return self._differentiate(operator)
        if (terms := len(operator.coefficients)) > _MOST_SQUARED_TERMS:
            raise InputError(
                "a variance's gradient needs the observable's square, which is formed for up to "
                f"{_MOST_SQUARED_TERMS:,} terms, not {terms:,}; "
                'use diff_method="parameter-shift"'
            )
        if isinstance(measurement, kinds.ExpectationMP):
            return self._differentiate(operator.squared())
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
        by_slot = np.full(max([translated.numbers_seen, *trainable]) + 2, np.nan)
        by_slot[translated.slots] = outcome.gradient
        return outcome.energy, by_slot[trainable]

    def _exact(self) -> list[Any]:
        wanted = self._tape.measurements
        means = [self._operator(each) for each in wanted if _is_plain_mean(each)]
        values: Iterator[float] = iter(())
        if means:
            circuit, point = self._prepared()
            values = iter(self._backend.expectations(circuit, [point], means)[0])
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
            with unrecorded():
                prepared = self._prepared(measurement.diagonalizing_gates())
            if 0 < len(qubits) <= MAX_MARGINAL_QUBITS:
                return self._backend.probabilities(*prepared, qubits[::-1])
            weights = np.moveaxis(np.abs(self._state(*prepared)) ** 2, qubits, range(len(qubits)))
            return weights.reshape(1 << len(qubits), -1).sum(axis=1)
        state = self._state(*self._prepared())
        if isinstance(measurement, OF_REDUCED_STATE):
            return from_state(measurement, state, self._wires)
        kept = qml.wires.Wires([w for w in self._wires if w in (measurement.wires or self._wires)])
        part = state[tuple(slice(None) if wire in kept else 0 for wire in self._wires)].ravel()
        if len(kept) < len(self._wires) and abs(np.vdot(part, part) - 1) > _LOST_WEIGHT:
            raise DeviceError(
                f"the state of the wires {kept.tolist()} is not pure, or a work wire does not "
                "return to 0; measure a density_matrix"
            )
        return measurement.process_state(part, kept)

    def _state(self, circuit: Circuit, params: Floats) -> Complexes:
        """With axis k for qubit k."""
        count = len(self._wires)  # A circuit has a qubit even if the tape has no wire.
        return self._backend.state(circuit, params)[: 1 << count].reshape((2,) * count).T

    def _sampled(self, rng: np.random.Generator) -> list[list[Any]]:
        """For each measurement, its result in each shot bin. Those in one basis share samples."""
        shots, wanted = self._tape.shots, self._tape.measurements
        with unrecorded():
            sums = {k: self._operator(each) for k, each in enumerate(wanted) if _is_fixed_sum(each)}
            terms = [(k, group) for k, operator in sums.items() for group in term_groups(operator)]
            parts = [
                (k, weight, Sampled.of(part))
                for k, each in enumerate(wanted)
                if k not in sums
                for weight, part in _sampled_parts(each)
            ]
            groups = group_by_basis([part for _, _, part in parts])
            in_order = shots.num_copies > 1 or not all(
                follows_from_tally(part.measurement) for _, _, part in parts
            )
        drawn = self._drawn([*groups, *(group for _, group in terms)], rng, in_order)
        results: dict[int, Any] = {
            k: np.full(shots.num_copies, each.constant) for k, each in sums.items()
        }
        for group, bins in zip(groups, drawn, strict=False):
            members = [parts[number] for number in group.members]
            with unrecorded():
                by_bin = [
                    results_of([part for _, _, part in members], b, self._wires) for b in bins
                ]
            for (k, weight, _), values in zip(members, zip(*by_bin, strict=True), strict=True):
                is_term = weight is not None
                results[k] = (
                    results.get(k, 0) + (weight * np.array(values)).real if is_term else values
                )
        for (number, own), bins in zip(terms, drawn, strict=True):
            results[number] += [own.mean(as_tally(each)) for each in bins]
        return [results[number] for number in range(len(wanted))]

    def _drawn(
        self, bases: list[BasisGroup | TermGroup], rng: np.random.Generator, in_order: bool
    ) -> Iterator[list[Ints] | list[Tally]]:
        """For each basis, the samples of each shot bin."""
        shots = self._tape.shots
        with unrecorded():
            circuits = [*self._in_bases(bases)]
        for circuit, points in circuits:
            draws = [(point, int(rng.integers(1 << 63))) for point in points]
            if in_order:
                for states in self._backend.samples(circuit, draws, shots.total_shots):
                    yield [states[start:stop] for start, stop in shots.bins()]
            else:
                for tally in self._backend.tallies(circuit, draws, shots.total_shots):
                    yield [tally]

    def _in_bases(
        self, bases: list[BasisGroup | TermGroup]
    ) -> Iterator[tuple[Circuit, list[Floats]]]:
        """Changes among X, Y and Z become parameters, so that one plan serves a run of them."""
        angles = [rotations_for(each, self._wires) for each in bases]
        pairs = zip(bases, angles, strict=True)
        for is_pauli, run in groupby(pairs, lambda pair: pair[1] is not None):
            if is_pauli:
                yield self._rotated([own for _, own in run if own is not None])
                continue
            for basis, _ in run:
                circuit, point = self._prepared(cast(BasisGroup, basis).gates)
                yield circuit, [point]

    def _rotated(self, angles: list[dict[WireRotation, float]]) -> tuple[Circuit, list[Floats]]:
        # RZ comes before RY, and only where some basis needs it, so real circuits can stay real.
        used = set[WireRotation]().union(*angles)
        needed = [each for each in product(("rz", "ry"), self._wires) if each in used]
        translated = self._translate()
        for name, wire in needed:
            translated.add_rotation(name, wire)
        rows = ([each.get(rotation, 0.0) for rotation in needed] for each in angles)
        return translated.circuit, [np.array(translated.values + own, float) for own in rows]

    def _operator(self, measurement: Any) -> PauliSum:
        observable = measurement.obs
        if observable is None:
            with unrecorded():
                observable = qml.Hermitian(np.diag(measurement.eigvals()), measurement.wires)
        return shared_pauli_sum(observable, self._qubit_of)

    def _prepared(self, basis_change: Sequence[Any] = ()) -> tuple[Circuit, Floats]:
        translated = self._translate(basis_change)
        return translated.circuit, np.array(translated.values, float)

    def _translate(self, basis_change: Sequence[Any] = ()) -> TapeTranslation:
        translated = TapeTranslation(self._qubit_of, set(self._tape.trainable_params))
        translated.extend(self._tape.operations)
        translated.fix_opening()
        translated.extend(native_operations(basis_change))
        return translated


def _is_fixed_sum(measurement: Any) -> bool:
    observable = measurement.obs
    is_pauli_sum = isinstance(observable, qml.ops.Sum) and observable.pauli_rep is not None
    is_mean = isinstance(measurement, kinds.ExpectationMP)
    return is_mean and (is_pauli_sum or isinstance(observable, FixedHamiltonian))


def _sampled_parts(measurement: Any) -> list[tuple[Any, Any]]:
    """A mean is a weighted sum of its terms' means. Other results are taken as they are."""
    if not isinstance(measurement, kinds.ExpectationMP) or measurement.obs is None:
        return [(None, measurement)]
    return [(weight, kinds.ExpectationMP(op)) for weight, op in weighted_terms(measurement.obs)]


def _is_plain_mean(measurement: Any) -> bool:
    """The mean of a square comes from the variance instead."""
    observable = measurement.obs
    is_square = isinstance(observable, Moment) and observable.hyperparameters["power"] == 2
    return isinstance(measurement, kinds.ExpectationMP) and not is_square


def _unwrapped(values: Sequence[Any]) -> Any:
    return values[0] if len(values) == 1 else tuple(values)
