"""Gradients by PennyLane's transforms, such as parameter shifts, with their faults avoided."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import pennylane as qml
from pennylane import measurements as kinds
from pennylane.devices import ExecutionConfig
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import has_trained_gates
from qshard.adapters.pennylane.decomposition import decompose
from qshard.adapters.pennylane.gates import GATE_TYPES, is_native
from qshard.adapters.pennylane.higher_orders import ShiftRule, keep_derivatives
from qshard.adapters.pennylane.linear_measurements import linearise_measurements
from qshard.adapters.pennylane.observables import Moment, constant_of
from qshard.adapters.pennylane.preprocessing import copy_numbers, scale_by_norm
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.snapshots import take_snapshots
from qshard.adapters.pennylane.wires import settle_wires


class _PreparedTape(qml.tape.QuantumScript):  # type: ignore[misc]
    """A tape that has passed the first stages. PennyLane hands it to them again for each order."""


class _ShiftedGate(qml.operation.Operation):  # type: ignore[misc]
    """A native gate with a shift rule that holds under controls, where PennyLane's often fail."""

    grad_method = "A"

    def __init__(self, *numbers: Any, gate: Any) -> None:
        super().__init__(*numbers, wires=gate.wires)
        self.hyperparameters["gate"] = gate

    @property
    def parameter_frequencies(self) -> list[tuple[float, ...]]:
        """A generator's eigenvalues are among 0 and ±1/2, or 0 and 1, with one exception."""
        is_wider = "OrbitalRotation" in self.hyperparameters["gate"].name
        return [(0.5, 1.0, 1.5, 2.0) if is_wider else (0.5, 1.0)] * len(self.data)


@qml.ops.functions.bind_new_parameters.register(_ShiftedGate)  # type: ignore[untyped-decorator]
def _plain_gate(op: _ShiftedGate, numbers: Any) -> Any:
    return qml.ops.functions.bind_new_parameters(op.hyperparameters["gate"], numbers)


def _shift(tape: Any, *args: Any, **options: Any) -> Any:
    """PennyLane's parameter shifts of a tape without variances."""

    def lacks_rule(op: Any) -> bool:
        if isinstance(op, qml.ops.Adjoint):
            return lacks_rule(op.base)
        is_modified = isinstance(op, qml.ops.Controlled) and type(op) not in GATE_TYPES
        is_scalar = bool(op.data) and not any(op.ndim_params)
        return (is_modified or type(op) is qml.GlobalPhase) and is_scalar and is_native(op)

    def with_gates(source: Any, operations: list[Any]) -> Any:
        """`copy` would also copy each term of each observable."""
        wanted, trainable = source.measurements, tape.trainable_params
        return type(source)(operations, wanted, source.shots, trainable)

    shift = qml.gradients.param_shift.tape_transform
    with unrecorded():
        gates = [
            _ShiftedGate(*op.data, gate=op) if lacks_rule(op) else op for op in tape.operations
        ]
        shifted, postprocessing = shift(with_gates(tape, gates), *args, **options)
    plain = [
        [op.hyperparameters["gate"] if type(op) is _ShiftedGate else op for op in each.operations]
        for each in shifted
    ]
    return list(map(with_gates, shifted, plain)), postprocessing


def _shift_moments(tape: Any, *args: Any, **options: Any) -> Any:
    """`qml.gradients.param_shift`, but right for every variance.

    PennyLane takes the square of most observables to be constant. Here d var(A) is always
    d<A^2> - 2 <A> d<A>, with the constant taken off A first, which would only cost digits.
    """
    wanted = tape.measurements
    for each in wanted:
        if isinstance(each, kinds.PurityMP):
            raise DeviceError(f"parameter shifts cannot differentiate {each} on so many wires")
    variances = [k for k, each in enumerate(wanted) if isinstance(each, kinds.VarianceMP)]
    if not variances or not tape.trainable_params:
        return _shift(tape, *args, **options)
    in_gates = sum(len(op.data) for op in tape.operations)
    if max(tape.trainable_params) >= in_gates:
        raise DeviceError(
            "parameter shifts cannot differentiate by an observable's numbers beside a variance; "
            "differentiate the QNode instead"
        )
    with unrecorded():
        means = [_moment(each, 1) if k in variances else each for k, each in enumerate(wanted)]
        squares = [_moment(wanted[k], 2) for k in variances]
    moments = qml.tape.QuantumScript(
        tape.operations, means + squares, tape.shots, tape.trainable_params
    )
    shifted, jacobian_of = _shift(moments, *args, **{**options, "f0": None})

    def combined(values: Sequence[Any], jacobian: Sequence[Any]) -> Any:
        rows = list(jacobian[: len(wanted)])
        for k, of_square in zip(variances, jacobian[len(wanted) :], strict=True):
            if isinstance(of_square, tuple):
                pairs = zip(of_square, rows[k], strict=True)
                rows[k] = tuple(_variance_slope(values[k], *pair) for pair in pairs)
            else:
                rows[k] = _variance_slope(values[k], of_square, rows[k])
        return rows[0] if len(rows) == 1 else tuple(rows)

    def postprocessing(results: Sequence[Any]) -> Any:
        values, jacobian = results[0], jacobian_of(results[1:])
        if tape.shots.has_partitioned_shots:
            return tuple(map(combined, values, jacobian))
        return combined(values, jacobian)

    return [moments, *shifted], postprocessing


def _variance_slope(mean: Any, of_square: Any, of_mean: Any) -> Any:
    if qml.math.get_interface(mean) == "torch":  # Slopes that are known to be 0 come as NumPy's.
        of_square, of_mean = (qml.math.convert_like(each, mean) for each in (of_square, of_mean))
    return of_square - 2 * mean * of_mean


def _moment(variance: Any, power: int) -> Any:
    observable = variance.obs
    if observable is None:
        return qml.measurements.ExpectationMP(
            eigvals=variance.eigvals() ** power, wires=variance.wires
        )
    return qml.expval(Moment(observable, constant_of(observable), power))


param_shift = qml.transform(
    _shift_moments,
    expand_transform=qml.gradients.param_shift.expand_transform,
    classical_cotransform=qml.gradients.param_shift.classical_cotransform,
    final_transform=True,
)
"""`qml.gradients.param_shift`, but also right for the variance of a sum."""


class DeviceGradient(qml.transforms.core.Transform):  # type: ignore[misc]
    """A gradient transform that the device has already prepared."""


@lru_cache(maxsize=16)
def for_device(method: Any, device: Any, interface: Any, order: int) -> Any:
    """`method`, applied only to native gates and to fixed observables.

    It is kept, since making a transform takes PennyLane longer than a small circuit does.
    """
    if method is qml.gradients.param_shift:
        method = param_shift
    stages = [
        take_snapshots(device=device),
        settle_wires(wires=device.wires),
        scale_by_norm,
        decompose,
    ]
    stages += [linearise_measurements, _split_batches, copy_numbers]
    stages += [_split_shot_vector] if interface == qml.math.Interface.JAX_JIT else []
    config = ExecutionConfig(interface=interface, derivative_order=order)
    own_stage = method.expand_transform and qml.transform(method.expand_transform)

    def expand(tape: Any, *args: Any, **options: Any) -> Any:
        if isinstance(tape, _PreparedTape):
            if method is param_shift or method.expand_transform is None:
                return (tape,), null_postprocessing
            return method.expand_transform(tape, *args, **options)
        pipeline = qml.CompilePipeline(*stages)
        if own_stage is not None:
            pipeline.add_transform(own_stage, *args, **options)
        rule = ShiftRule(device, method, options)
        pipeline.add_transform(keep_derivatives, config, rule)
        tapes, postprocessing = pipeline([tape])
        prepared = [_prepared(each, _trained_slots(each)) for each in tapes]
        return prepared, lambda results: postprocessing(results)[0]

    def differentiate(tape: Any, *args: Any, **options: Any) -> Any:
        tapes, postprocessing = method.tape_transform(tape, *args, **options)
        if order > 1:
            tapes = [_prepared(each, each.trainable_params) for each in tapes]
        return tapes, postprocessing

    return DeviceGradient(differentiate, expand_transform=expand)


def _prepared(tape: Any, trainable: Any) -> Any:
    return _PreparedTape(tape.operations, tape.measurements, tape.shots, trainable)


def _trained_slots(tape: Any) -> list[int]:
    return sorted(qml.math.get_trainable_indices(tape.get_parameters(trainable_only=False)))


@qml.transform  # type: ignore[untyped-decorator]
def _split_shot_vector(tape: Any) -> Any:
    """Under `jax.jit`, PennyLane expects a Jacobian in a shape that has no room for shot bins."""
    if not tape.shots.has_partitioned_shots:
        return (tape,), null_postprocessing
    return [type(tape)(tape.operations, tape.measurements, each) for each in tape.shots], tuple


@qml.transform  # type: ignore[untyped-decorator]
def _split_batches(tape: Any) -> Any:
    """Give each member of a batch its own tape, where PennyLane's gradient stages need that.

    They cannot shift a number that is part of a batch, and take a controlled gate's batch of one
    for its matrix.
    """
    if tape.batch_size == 1 or (tape.batch_size is not None and has_trained_gates(tape)):
        with unrecorded():
            return qml.transforms.broadcast_expand(tape)
    return (tape,), null_postprocessing
