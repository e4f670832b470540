"""The smaller transforms that a tape passes on its way to the device."""

from collections.abc import Sequence
from typing import Any

import pennylane as qml
from pennylane import measurements as kinds
from pennylane.devices import preprocess
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import is_trained
from qshard.adapters.pennylane.observables import FixedHamiltonian, Moment, constant_of
from qshard.adapters.pennylane.packing import has_fixed_terms


@qml.transform  # type: ignore[untyped-decorator]
def check_wires(tape: Any, wires: Any = None) -> Any:
    """Gives wires to those that are allocated, and "all wires" to measurements that name none."""
    [tape], _ = allocate_wires(tape, wires)
    return preprocess.validate_device_wires(tape, wires, name="qshard.qubit")


@qml.transform  # type: ignore[untyped-decorator]
def allocate_wires(tape: Any, wires: Any = None) -> Any:
    if any(op.name == "Allocate" for op in tape.operations):
        return preprocess.device_resolve_dynamic_wires(tape, wires, allow_resets=False)
    return (tape,), null_postprocessing


@qml.transform  # type: ignore[untyped-decorator]
def defer_measurements(tape: Any) -> Any:
    """The wires that this adds need not be among the device's."""
    return qml.defer_measurements(tape, allow_postselect=False)


@qml.transform  # type: ignore[untyped-decorator]
def scale_by_norm(tape: Any) -> Any:
    """Gates prepare a trained state normalised. This restores the derivative along its norm."""
    first = tape.operations[0] if tape.operations else None
    if tape.shots or not isinstance(first, qml.StatePrep) or not is_trained(first):
        return (tape,), null_postprocessing
    [state] = first.data
    squared_norm = qml.math.sum(qml.math.real(state * qml.math.conj(state)), axis=-1)

    def scaled(measurement: Any, value: Any) -> Any:
        if isinstance(measurement, kinds.ProbabilityMP):
            return value * qml.math.expand_dims(squared_norm, -1)
        return value * squared_norm if isinstance(measurement, kinds.ExpectationMP) else value

    def postprocessing(results: Sequence[Any]) -> Any:
        if len(tape.measurements) == 1:
            return scaled(tape.measurements[0], results[0])
        return tuple(map(scaled, tape.measurements, results[0]))

    return (tape,), postprocessing


@qml.transform  # type: ignore[untyped-decorator]
def split_sampled_sums(tape: Any) -> Any:
    """A sum's mean is sampled term by term. PennyLane splits only those that are no Pauli sums."""
    if not tape.shots or not any(isinstance(m, kinds.ExpectationMP) for m in tape.measurements):
        return (tape,), null_postprocessing
    with qml.QueuingManager.stop_recording():
        wanted = list(map(_kept_whole, tape.measurements))
    whole = qml.tape.QuantumScript(tape.operations, wanted, tape.shots)
    return qml.transforms.split_to_single_terms(whole)


def _kept_whole(measurement: Any) -> Any:
    observable = measurement.obs
    if isinstance(measurement, kinds.VarianceMP) and observable is not None:
        return qml.var(Moment(observable, constant_of(observable), 1))
    is_sum = isinstance(observable, qml.ops.Sum) and observable.wires
    if is_sum and isinstance(measurement, kinds.ExpectationMP) and has_fixed_terms(measurement):
        return qml.expval(FixedHamiltonian(observable))
    return measurement


@qml.transform  # type: ignore[untyped-decorator]
def refuse_torch_second_derivatives(tape: Any) -> Any:
    """PyTorch would take them to be zero. It shows that it wants them only in the backward pass."""

    def check(_: Any) -> None:
        import torch

        if torch.is_grad_enabled():
            raise DeviceError("create_graph=True needs a QNode with max_diff=2 on qshard.qubit")

    def postprocessing(results: Sequence[Any]) -> Any:
        for value in qml.pytrees.flatten(results[0])[0]:
            if getattr(value, "grad_fn", None) is not None:
                value.register_hook(check)
        return results[0]

    return (tape,), postprocessing
