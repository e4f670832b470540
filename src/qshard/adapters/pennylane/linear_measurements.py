"""Measurements as functions of the means of fixed Pauli strings, for autodiff to differentiate.

Parameter shifts are exact only for such means. They are not for a purity or an entropy, nor by a
number inside an observable.
"""

import itertools
from collections.abc import Callable, Sequence
from functools import cache, reduce
from operator import add, matmul
from typing import Any, TypeAlias

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError
from pennylane.pauli import PauliSentence, PauliWord
from scipy.sparse import issparse

from qshard.adapters.pennylane.autodiff import (
    as_array,
    has_trained_gates,
    is_differentiated,
    is_trained,
)
from qshard.adapters.pennylane.observables import Moment, pauli_terms
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.reduced_states import OF_REDUCED_STATE, from_density_matrix
from qshard.adapters.pennylane.trained_matrices import MAX_TRAINED_WIRES, matrix_of

_Recipe: TypeAlias = tuple[list[Any], Callable[[Sequence[Any]], Any]]
"""Measurements, and the function that makes the wanted result of theirs."""


@qml.transform  # type: ignore[untyped-decorator]
def linearise_measurements(tape: Any) -> Any:
    with unrecorded():
        recipes = [_recipe(each, tape) for each in tape.measurements]
    measurements = [each for parts, _ in recipes for each in parts]
    if list(map(id, measurements)) == list(map(id, tape.measurements)):
        return (tape,), null_postprocessing

    def recombined(values: Any) -> Any:
        remaining = iter([values] if len(measurements) == 1 else values)
        results = [combine([next(remaining) for _ in parts]) for parts, combine in recipes]
        return results[0] if len(results) == 1 else tuple(results)

    def postprocessing(results: Sequence[Any]) -> Any:
        if tape.shots.has_partitioned_shots:
            return tuple(map(recombined, results[0]))
        return recombined(results[0])

    return (tape.copy(measurements=measurements),), postprocessing


def _recipe(measurement: Any, tape: Any) -> _Recipe:
    observable = measurement.obs
    if observable is None:
        if any(map(is_differentiated, _given_eigenvalues(measurement))):
            raise DeviceError(
                "the values of a measurement's outcomes cannot be differentiated; "
                "multiply its result instead, or measure an observable"
            )
        is_small = isinstance(measurement, OF_REDUCED_STATE) and (
            0 < len(measurement.wires) <= MAX_TRAINED_WIRES
        )
        if is_small and not tape.shots and has_trained_gates(tape):
            return _by_tomography(measurement)
    elif is_trained(observable):
        if isinstance(measurement, kinds.ExpectationMP | kinds.VarianceMP):
            return _by_terms(measurement)
        if isinstance(measurement, kinds.ProbabilityMP):
            raise DeviceError(f"{measurement} cannot be differentiated by its observable's numbers")
    elif any(map(issparse, observable.data)):  # JAX takes no sparse matrix as a parameter.
        measurement = type(measurement)(Moment(observable, 0.0, 1))
    elif any(map(qml.math.requires_grad, observable.data)):  # Only marked so, by autograd.
        plain = [as_array(each)[()] for each in observable.data]
        measurement = type(measurement)(qml.ops.functions.bind_new_parameters(observable, plain))
    return [measurement], lambda values: values[0]


def _given_eigenvalues(measurement: Any) -> list[Any]:
    if isinstance(measurement.mv, qml.ops.MeasurementValue):
        return [value for _, value in measurement.mv.items()]
    return [] if (values := measurement.eigvals()) is None else [values]


def _by_terms(measurement: Any) -> _Recipe:
    sentence, wires = _sentence(measurement.obs), measurement.wires
    is_variance = isinstance(measurement, kinds.VarianceMP)
    square = sentence @ sentence if is_variance else {}
    words = list(dict.fromkeys([*sentence, *square]))

    def combine(values: Sequence[Any]) -> Any:
        mean_of = dict(zip(words, values, strict=True))
        mean, mean_square = (
            sum(qml.math.real(weight) * mean_of[word] for word, weight in each.items())
            for each in (sentence, square)
        )
        return mean_square - mean * mean if is_variance else mean

    return _means(words, wires), combine


def _sentence(observable: Any) -> Any:
    """The observable as Pauli strings, whose coefficients keep their derivatives."""
    if (sentence := pauli_terms(observable)) is not None:
        return sentence
    if isinstance(observable, qml.ops.Sum):
        return reduce(add, map(_sentence, observable.operands))
    if isinstance(observable, qml.ops.Prod):
        return reduce(matmul, map(_sentence, observable.operands))
    if isinstance(observable, qml.ops.SProd):
        return _sentence(observable.base) * observable.scalar
    wires = observable.wires
    if len(wires) > MAX_TRAINED_WIRES:
        raise DeviceError(
            f"{observable.name} is a matrix on {len(wires)} wires in an observable that is "
            f"differentiated or traced, and the limit is {MAX_TRAINED_WIRES}; use a Pauli sum"
        )
    entries = qml.math.cast(qml.math.reshape(matrix_of(observable), (-1,)), complex)
    basis = qml.math.convert_like(_pauli_basis(len(wires)).conj(), entries)
    weights = qml.math.matmul(basis, entries) / (1 << len(wires))
    return PauliSentence({word: weights[k] for k, word in enumerate(_all_words(wires))})


def _by_tomography(measurement: Any) -> _Recipe:
    wires = measurement.wires
    size = 1 << len(wires)

    def combine(values: Sequence[Any]) -> Any:
        means = qml.math.cast(qml.math.stack(values, axis=-1), complex)
        basis = qml.math.convert_like(_pauli_basis(len(wires)) / size, means)
        shape = (*qml.math.shape(means)[:-1], size, size)
        matrix = qml.math.reshape(qml.math.matmul(means, basis), shape)
        return from_density_matrix(measurement, matrix)

    return _means(_all_words(wires), wires), combine


def _means(words: Sequence[Any], wires: Any) -> list[Any]:
    return [qml.expval(word.operation(wire_order=wires)) for word in words]


def _all_words(wires: Any) -> list[Any]:
    spellings = itertools.product("IXYZ", repeat=len(wires))
    return [PauliWord(dict(zip(wires, letters, strict=True))) for letters in spellings]


@cache
def _pauli_basis(count: int) -> Any:
    """Row k is the matrix of `_all_words(wires)[k]`, flattened."""
    return np.array(
        [word.to_mat(range(count)).ravel() for word in _all_words(range(count))], complex
    )
