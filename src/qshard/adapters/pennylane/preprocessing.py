"""The smaller transforms that a tape passes on its way to the device."""

import os
from collections.abc import Sequence
from copy import copy
from functools import cached_property
from typing import Any
from uuid import uuid4

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds
from pennylane.devices.preprocess import null_postprocessing
from scipy.sparse import issparse

from qshard.adapters.pennylane.autodiff import is_trained
from qshard.adapters.pennylane.observables import Moment
from qshard.adapters.pennylane.recording import unrecorded


class _UnsharedTape(qml.tape.QuantumScript):  # type: ignore[misc]
    @cached_property
    def hash(self) -> int:
        return uuid4().int


def _renew_locks() -> None:
    """Another thread may have held one of PennyLane's when the process forked.

    Recording has a lock, and in Python 3.11 all tapes share one for each cached property.
    """
    members = (each for kind in _UnsharedTape.__mro__ for each in vars(kind).values())
    shared = [getattr(each, "lock", None) for each in members if isinstance(each, cached_property)]
    for lock in qml.queuing.AnnotatedQueue._lock, qml.tape.QuantumTape._lock, *shared:
        if lock is not None and not lock._is_owned():
            lock._at_fork_reinit()


os.register_at_fork(after_in_child=_renew_locks)


@qml.transform  # type: ignore[untyped-decorator]
def keep_apart(tape: Any) -> Any:
    """PennyLane's cache takes tapes of equal hash to be equal, and many that differ have one.

    It wraps angles, abridges matrices, and ignores what is computed from a mid-circuit value.
    """
    own = _UnsharedTape(tape.operations, tape.measurements, tape.shots, tape.trainable_params)
    return (own,), null_postprocessing


@qml.transform  # type: ignore[untyped-decorator]
def copy_numbers(tape: Any) -> Any:
    """The backward pass reads the tape again, when the caller's arrays may hold other numbers."""
    operations, wanted = list(tape.operations), list(tape.measurements)
    for k, op in enumerate(operations):
        if (numbers := _copies(op.data)) is not None:
            operations[k] = copy(op)
            operations[k].data = numbers
    with unrecorded():
        for k, each in enumerate(wanted):
            if each.obs is not None and (own := _copied(each.obs)) is not each.obs:
                wanted[k] = copy(each)
                wanted[k].obs = own
    return (type(tape)(operations, wanted, tape.shots, tape.trainable_params),), null_postprocessing


def _copied(observable: Any) -> Any:
    if isinstance(observable, Moment):
        base, centre, power = observable.hyperparameters.values()
        return Moment(_copied(base), centre, power)
    if (numbers := _copies(observable.data)) is None:
        return observable
    return qml.ops.functions.bind_new_parameters(observable, numbers)


def _copies(numbers: Sequence[Any]) -> tuple[Any, ...] | None:
    """None if no number can be changed in place."""
    copies = tuple(map(_copy, numbers))
    return None if all(a is b for a, b in zip(copies, numbers, strict=True)) else copies


def _copy(number: Any) -> Any:
    if isinstance(number, float):
        return number
    if isinstance(number, np.ndarray) or issparse(number):
        return number.copy()
    return number.clone() if qml.math.get_interface(number) == "torch" else number


@qml.transform  # type: ignore[untyped-decorator]
def scale_by_norm(tape: Any) -> Any:
    """Gates prepare a trained state normalised. This restores the derivative along its norm."""
    first = tape.operations[0] if tape.operations else None
    if tape.shots or not isinstance(first, qml.StatePrep) or not is_trained(first):
        return (tape,), null_postprocessing
    [state], wanted = first.data, tape.measurements
    weight = qml.math.sum(qml.math.real(state * qml.math.conj(state)), axis=-1)
    with unrecorded():
        means = [_mean(each) for each in wanted if isinstance(each, kinds.VarianceMP)]

    def postprocessing(results: Sequence[Any]) -> Any:
        values = list(results[0]) if len(wanted) + len(means) > 1 else [results[0]]
        later = iter(values[len(wanted) :])
        scaled = [
            weight * (value + (1 - weight) * next(later) ** 2)
            if isinstance(each, kinds.VarianceMP)
            else _scaled(each, value, weight)
            for each, value in zip(wanted, values, strict=False)
        ]
        return scaled[0] if len(scaled) == 1 else tuple(scaled)

    return (type(tape)(tape.operations, wanted + means),), postprocessing


def _mean(variance: Any) -> Any:
    if (observable := variance.obs or variance.mv) is not None:
        return kinds.ExpectationMP(observable)
    return kinds.ExpectationMP(eigvals=variance.eigvals(), wires=variance.wires)


def _scaled(measurement: Any, value: Any, weight: Any) -> Any:
    """The result for a state whose squared norm is `weight`, from that for the normalised one."""
    if isinstance(measurement, kinds.VnEntropyMP | kinds.MutualInfoMP):
        return weight * (value - qml.math.log(weight) / np.log(measurement.log_base or np.e))
    if isinstance(measurement, kinds.PurityMP):
        weight = weight**2
    elif type(measurement) is kinds.StateMP:
        weight = qml.math.sqrt(weight)
    axes = qml.math.ndim(value) - qml.math.ndim(weight)
    return value * qml.math.reshape(weight, (*qml.math.shape(weight), *[1] * axes))


def is_transformed(device: Any) -> bool:
    """Tell whether the user gave the device a transform, which acts after its own preprocessing."""
    return hasattr(device, "original_device")
