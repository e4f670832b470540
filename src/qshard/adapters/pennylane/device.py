"""The device: which tapes it accepts, and how PennyLane is to differentiate them."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Unpack

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds
from pennylane.devices import Device, ExecutionConfig, preprocess
from pennylane.devices.modifiers import simulator_tracking, single_tape_support
from pennylane.exceptions import DeviceError

from qshard.adapters.backend import AdapterBackend
from qshard.adapters.pennylane import preprocessing
from qshard.adapters.pennylane.autodiff import (
    derivative_order,
    enclosing_derivatives,
    has_trained_gates,
    interface_of,
    is_trained,
    require_supported_jax,
    trained_numbers,
)
from qshard.adapters.pennylane.decomposition import decompose
from qshard.adapters.pennylane.execution import TapeExecution
from qshard.adapters.pennylane.gradients import DeviceGradient, for_device, param_shift
from qshard.adapters.pennylane.higher_orders import ShiftRule, keep_derivatives
from qshard.adapters.pennylane.linear_measurements import linearise_measurements
from qshard.adapters.pennylane.packing import hide_terms, pack_gates
from qshard.adapters.pennylane.snapshots import take_snapshots
from qshard.adapters.pennylane.wires import allocate_wires, settle_wires
from qshard.api.connection import Resources

_ADJOINT_METHODS = ("adjoint", "device", "best")
_BACKWARDS_ONLY = ("autograd", "torch")
"""JAX may ask for forward derivatives, which a device's own products rule out."""
_MOST_SEPARATE_SWEEPS = 4
_DIFFERENTIABLE = (kinds.ExpectationMP, kinds.VarianceMP)


@simulator_tracking
@single_tape_support
class QshardDevice(Device):  # type: ignore[misc]
    """The device "qshard.qubit". It takes the resource keywords of `qshard.evaluate`."""

    name = "qshard.qubit"

    def __init__(
        self, wires: Any = None, shots: Any = None, seed: Any = None, **resources: Unpack[Resources]
    ) -> None:
        super().__init__(wires=wires, shots=shots)
        # PennyLane's chain rule adds up derivatives, which a grid's bound does not cover.
        self._backend = AdapterBackend(
            {**resources, "rounding": resources.get("rounding") or "none"}
        )
        self._rng = _generator(seed)
        self._debugger: Any = None  # PennyLane sets it during `qml.snapshots`.

    def setup_execution_config(self, config: Any = None, circuit: Any = None) -> Any:
        """Fill in the device's choices, such as the gradient method. PennyLane calls this."""
        method = config and config.gradient_method  # The base class renames "best".
        config = super().setup_execution_config(config or ExecutionConfig(), circuit)
        require_supported_jax(config.interface)
        if preprocessing.is_transformed(self):  # `preprocess_transforms` sees only the original.
            config = replace(config, device_options={**config.device_options, "transformed": True})
        if method is None or config.use_device_gradient or isinstance(method, DeviceGradient):
            return config
        trained = trained_numbers(circuit)
        if trained and config.interface not in (interface_of(trained), qml.math.Interface.JAX_JIT):
            # PennyLane overlooks a generator's coefficients, and that `vmap` hides the values.
            config = replace(config, interface=interface_of(trained), grad_on_execution=False)
        order = 1  # Under autograd and PyTorch, `keep_derivatives` provides the higher ones.
        if config.interface.value.startswith("jax"):
            # PennyLane would give zeros beyond `max_diff`. It shows only a batch's first tape.
            may_shift = (
                method not in ("adjoint", "device") and not config.use_device_jacobian_product
            )
            found = (
                enclosing_derivatives() if may_shift and not trained else derivative_order(trained)
            )
            order = max(config.derivative_order, found, 1)
        if order > 1 and method in _ADJOINT_METHODS:
            if method != "best" or config.use_device_jacobian_product:
                raise DeviceError(
                    "the adjoint method gives first derivatives only; "
                    'use diff_method="parameter-shift" with max_diff=2'
                )
            method = qml.gradients.param_shift
        if isinstance(method, qml.transforms.core.Transform):
            method = for_device(method, self, config.interface, order)
            return replace(config, gradient_method=method, derivative_order=order)
        if method not in _ADJOINT_METHODS:
            return config
        eager = config.grad_on_execution
        if eager is None and _has_many_means(circuit) and config.interface.value in _BACKWARDS_ONLY:
            config = replace(config, use_device_jacobian_product=True)
        if eager is None:  # The Jacobian then comes with the results, which saves a forward pass.
            eager = not config.use_device_jacobian_product and bool(trained)
        return replace(
            config, gradient_method="adjoint", use_device_gradient=True, grad_on_execution=eager
        )

    def preprocess_transforms(self, execution_config: Any = None) -> Any:
        """The transforms that turn a tape into gates and measurements that qshard has."""
        method = execution_config and execution_config.gradient_method
        # Without a method the tape may yet be shifted. A tracker counts the user's gates, and a
        # transform of the device acts on them.
        packs = method is not None and not self.tracker.active
        packs = packs and not execution_config.device_options.get("transformed")
        program = qml.CompilePipeline()
        if self._debugger is not None:
            program.add_transform(take_snapshots, self)
        if method == "adjoint":
            program.add_transform(preprocessing.scale_by_norm)
        if packs:
            program.add_transform(pack_gates)
            program.add_transform(hide_terms)
        if not isinstance(method, DeviceGradient):  # Otherwise its own first stages have.
            program.add_transform(settle_wires, self.wires)
        program.add_transform(decompose)
        program.add_transform(allocate_wires)
        program.add_transform(preprocess.validate_measurements, name=self.name)
        if packs:
            program.add_transform(pack_gates)
        if method == "adjoint":
            program.add_transform(linearise_measurements)
            program.add_transform(_refuse_unsuited)
        program.add_transform(qml.transforms.broadcast_expand)
        if method == "adjoint" and execution_config.interface != qml.math.Interface.NUMPY:
            program.add_transform(preprocessing.copy_numbers)
        if method == "adjoint":
            rule = ShiftRule(self, param_shift, {})
            program.add_transform(keep_derivatives, execution_config, rule)
        program.add_transform(preprocessing.keep_apart)
        return program

    def execute(self, circuits: Sequence[Any], execution_config: Any = None) -> tuple[Any, ...]:
        """Compute each tape's measurements."""
        return tuple(self._execution(tape).results(self._rng) for tape in circuits)

    def supports_derivatives(self, execution_config: Any = None, circuit: Any = None) -> bool:
        """First derivatives of exact means and variances. PennyLane shifts parameters otherwise."""
        config = execution_config or ExecutionConfig(gradient_method="adjoint")
        if config.gradient_method not in _ADJOINT_METHODS or config.derivative_order > 1:
            return False
        return circuit is None or _suits_adjoint(circuit)

    def supports_vjp(self, execution_config: Any = None, circuit: Any = None) -> bool:
        """Whether the adjoint method can give a vector-Jacobian product."""
        return self.supports_derivatives(execution_config, circuit)

    def compute_derivatives(self, circuits: Sequence[Any], execution_config: Any = None) -> Any:
        """Compute each tape's Jacobian, by the adjoint method."""
        return tuple(self._execution(tape).results_and_jacobian()[1] for tape in circuits)

    def execute_and_compute_derivatives(
        self, circuits: Sequence[Any], execution_config: Any = None
    ) -> Any:
        """Compute each tape's measurements, and its Jacobian."""
        pairs = [self._execution(tape).results_and_jacobian() for tape in circuits]
        return tuple(pair[0] for pair in pairs), tuple(pair[1] for pair in pairs)

    def compute_vjp(
        self, circuits: Sequence[Any], cotangents: Sequence[Any], execution_config: Any = None
    ) -> Any:
        """Compute each tape's Jacobian, weighted by its cotangents."""
        pairs = zip(circuits, cotangents, strict=True)
        return tuple(self._execution(tape).vector_jacobian_product(dy) for tape, dy in pairs)

    def _execution(self, tape: Any) -> TapeExecution:
        return TapeExecution(self._backend, tape, self.wires)


def _generator(seed: Any) -> np.random.Generator:
    """Make a generator from any seed that `default.qubit` takes."""
    if isinstance(seed, str) and seed == "global":
        seed = np.random.randint(1 << 31)
    elif qml.math.get_interface(seed) == "jax":
        from jax.random import key_data

        seed = np.asarray(key_data(seed))
    return np.random.default_rng(seed)


def _has_many_means(tape: Any) -> bool:
    """Whether one sweep for the means' weighted sum is cheaper than one for each, with planning."""
    wanted = () if tape is None else tape.measurements
    means = all(isinstance(each, kinds.ExpectationMP) for each in wanted)
    return means and len(wanted) > _MOST_SEPARATE_SWEEPS and _suits_adjoint(tape)


def _suits_adjoint(tape: Any) -> bool:
    return (
        not tape.shots
        and all(isinstance(each, _DIFFERENTIABLE) for each in tape.measurements)
        and not _trains_an_observable(tape)
    )


def _trains_an_observable(tape: Any) -> bool:
    trainable = tape.trainable_params
    if not trainable or tape.par_info[max(trainable)]["op_idx"] < len(tape.operations):
        return False
    return any(each.obs is not None and is_trained(each.obs) for each in tape.measurements)


@qml.transform  # type: ignore[untyped-decorator]
def _refuse_unsuited(tape: Any) -> Any:
    """PennyLane chooses the method by a batch's first tape alone."""
    if _trains_an_observable(tape) or (not _suits_adjoint(tape) and has_trained_gates(tape)):
        raise DeviceError(
            "the adjoint method takes only exact means and variances of fixed observables; "
            'use diff_method="parameter-shift"'
        )
    return (tape,), preprocess.null_postprocessing
