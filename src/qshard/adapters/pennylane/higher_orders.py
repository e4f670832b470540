"""Derivatives of any order under autograd and PyTorch, and those by small tangents under JAX.

Neither of the first two tells the forward pass that a derivative will itself be differentiated, and
PennyLane then gives zeros. So each tape's results pass through a node of the device's own. Its
backward pass hands plain cotangents on to PennyLane. Traced ones it multiplies by a Jacobian from
shifted circuits, which pass through such nodes in turn.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache, partial
from operator import mul
from typing import Any, NamedTuple

import numpy as np
import pennylane as qml
from autograd.extend import defvjp_argnums, primitive, vspace
from autograd.tracer import isbox
from pennylane import measurements as kinds
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import (
    as_array,
    derivative_order,
    is_differentiated,
    is_known,
)
from qshard.adapters.pennylane.packing import unpacked
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.wires import SettledTape

_SMALL_TANGENT = 1e-6


class ShiftRule(NamedTuple):
    """How a device differentiates a tape by running others."""

    device: Any
    transform: Any
    options: Mapping[str, Any]


@qml.transform  # type: ignore[untyped-decorator]
def keep_derivatives(tape: Any, config: Any, rule: ShiftRule) -> Any:
    """The traced numbers of a tape of native gates keep their derivatives, or it is refused."""
    numbers = tape.get_parameters(trainable_only=False)
    traced = {slot: each for slot, each in enumerate(numbers) if is_differentiated(each)}
    if not traced:
        return (tape,), null_postprocessing
    interface = qml.math.get_interface(*traced.values())
    if not config.interface.value.startswith(interface):
        raise DeviceError(
            f"PennyLane did not notice that {interface} traces a circuit of this batch; "
            f'give interface="{interface}"'
        )
    if interface == "jax":
        if (order := derivative_order(traced.values())) > config.derivative_order:
            raise DeviceError(
                f"JAX takes derivatives of order {order} of a circuit that is not the first of its "
                f"batch; give max_diff={order}"
            )
        is_shifted = order > 1 or not config.use_device_gradient
        if not (is_shifted and _has_small_tangents(traced.values(), order)):
            return (tape,), null_postprocessing
    node, own = _Node(tape, list(traced), rule), tape
    if interface == "jax":
        through, own = _through_jax, _detached(tape, traced)
    elif interface == "torch":
        # PennyLane's product with shifts takes PyTorch's cotangents below 1e-8 for zero.
        through = partial(_through_torch, hands_on=bool(config.use_device_gradient))
    else:
        through = _through_autograd

    def postprocessing(results: Sequence[Any]) -> Any:
        bins = _by_bin_and_measurement(results[0], tape)
        values = [each[k] for each in bins for k in node.smooth]
        joined = iter(through(node, values, list(traced.values())) if values else ())
        for each in bins:
            for k in node.smooth:
                each[k] = next(joined)
        by_bin = tuple(each[0] if len(each) == 1 else tuple(each) for each in bins)
        return by_bin if tape.shots.has_partitioned_shots else by_bin[0]

    return (own,), postprocessing


def _has_small_tangents(numbers: Iterable[Any], order: int) -> bool:
    """PennyLane's product with shifts takes those of a `jax.jvp` for zero if all are small.

    Within another derivative, even tangents that are zero have slopes.
    """
    import jax

    by_trace, arrays = defaultdict[int, list[Any]](list), (jax.Array, np.ndarray, float)
    for number in numbers:
        while hasattr(number, "primal"):
            by_trace[id(number._trace)].append(number.tangent)
            number = number.primal
    sizes = (
        max(float(abs(as_array(each)).max()) for each in tangents)
        for tangents in by_trace.values()
        if all(isinstance(each, arrays) and is_known(each) for each in tangents)
    )
    return any(size < _SMALL_TANGENT and (size > 0 or order > 1) for size in sizes)


def _detached(tape: Any, traced: Mapping[int, Any]) -> Any:
    import jax

    with unrecorded():
        numbers = [jax.lax.stop_gradient(each) for each in traced.values()]
        return tape.bind_new_parameters(numbers, list(traced))


class _Node:
    """One tape as a function of its numbers at `slots`. `smooth` are its results but samples."""

    def __init__(self, tape: Any, slots: list[int], rule: ShiftRule) -> None:
        self._tape, self._slots, self._rule = tape, slots, rule
        discrete = (kinds.SampleMP, kinds.CountsMP)
        self.smooth = [k for k, m in enumerate(tape.measurements) if not isinstance(m, discrete)]

    def jacobian(self, numbers: Sequence[Any], chosen: Sequence[int]) -> list[Sequence[Any]]:
        """A row for each result, with a column for each of the chosen numbers."""
        device, transform, options = self._rule
        with unrecorded():
            bound = self._tape.bind_new_parameters(numbers, self._slots)
            wanted = [bound.measurements[k] for k in self.smooth]
            trainable = [self._slots[k] for k in chosen]
            tape = SettledTape(unpacked(bound.operations), wanted, bound.shots, trainable)
            shifted, jacobian_of = transform.tape_transform(tape, **options)
        # The adjoint method would multiply out a variance's square.
        has_variance = any(isinstance(each, kinds.VarianceMP) for each in wanted)
        settled = [SettledTape(each.operations, each.measurements, each.shots) for each in shifted]
        results = qml.execute(settled, device, "parameter-shift" if has_variance else "best")
        bins = _by_bin_and_measurement(jacobian_of(results), tape)
        return [row if len(chosen) > 1 else [row] for each in bins for row in each]


def _by_bin_and_measurement(result: Any, tape: Any) -> list[list[Any]]:
    bins = result if tape.shots.has_partitioned_shots else [result]
    return [[each] if len(tape.measurements) == 1 else list(each) for each in bins]


def _product(cotangents: Sequence[Any], jacobian: Sequence[Sequence[Any]]) -> list[Any]:
    def weighted(weight: Any, slope: Any) -> Any:
        if qml.math.get_interface(weight) == "torch":
            slope = qml.math.convert_like(slope, weight)
        return qml.math.real(qml.math.sum(weight * slope))

    return [sum(map(weighted, cotangents, column)) for column in zip(*jacobian, strict=True)]


def _through_autograd(node: _Node, values: list[Any], numbers: list[Any]) -> Any:
    return _joined(*values, *numbers, node=node, count=len(values))


@primitive  # type: ignore[untyped-decorator]
def _joined(*inputs: Any, node: _Node, count: int) -> tuple[Any, ...]:
    return inputs[:count]


def _joined_vjp(
    places: Sequence[int], _: Any, inputs: Sequence[Any], keywords: Mapping[str, Any]
) -> Callable[[Any], list[Any]]:
    """Autograd has taken its innermost trace off `inputs`. Any box that is left is of another."""
    node, count = keywords["node"], keywords["count"]
    numbers, chosen = inputs[count:], [k - count for k in places if k >= count]
    is_nested = any(map(isbox, numbers))
    jacobian = cache(lambda: node.jacobian(numbers, chosen))

    def backward(weights: Any) -> list[Any]:
        cotangents = list(weights)
        found = {k: vspace(inputs[k]).zeros() for k in places}
        if chosen and (is_nested or any(map(isbox, cotangents))):
            for k, slope in zip(chosen, _product(cotangents, jacobian()), strict=True):
                found[count + k] = found[count + k] + slope
        else:
            found.update(enumerate(cotangents))
        return [found[k] for k in places]

    return backward


defvjp_argnums(_joined, _joined_vjp)


def _through_jax(node: _Node, values: list[Any], numbers: list[Any]) -> Any:
    import jax

    joined = jax.custom_jvp(lambda *_: values)

    def rule(primals: Sequence[Any], tangents: Sequence[Any]) -> Any:
        jacobian = node.jacobian(primals, range(len(primals)))
        slopes = (sum(map(mul, row, tangents)) for row in jacobian)
        typed = [jax.numpy.asarray(a, b.dtype) for a, b in zip(slopes, values, strict=True)]
        return joined(*primals), typed

    joined.defjvp(rule)
    return joined(*numbers)


def _through_torch(node: _Node, values: list[Any], numbers: list[Any], hands_on: bool) -> Any:
    values = values if hands_on else [each.detach() for each in values]
    return _torch_function().apply(node, len(values), hands_on, *values, *numbers)


@cache
def _torch_function() -> Any:
    import torch

    class Joined(torch.autograd.Function):  # type: ignore[misc]
        @staticmethod
        def forward(context: Any, node: _Node, count: int, hands_on: bool, *inputs: Any) -> Any:
            context.node, context.hands_on, context.numbers = node, hands_on, inputs[count:]
            context.jacobian = None
            return tuple(each.clone() for each in inputs[:count])

        @staticmethod
        def backward(context: Any, *cotangents: Any) -> Any:
            node, numbers = context.node, context.numbers
            chosen = range(len(numbers))
            if torch.is_grad_enabled():  # As under `create_graph=True`.
                jacobian = node.jacobian(numbers, chosen)
            elif context.hands_on:
                return None, None, None, *cotangents, *[None] * len(numbers)
            else:
                plain = [as_array(each)[()] for each in numbers]
                jacobian = context.jacobian = context.jacobian or node.jacobian(plain, chosen)
            slopes = _product([each.conj() for each in cotangents], jacobian)
            typed = (slope.to(each.dtype) for slope, each in zip(slopes, numbers, strict=True))
            return *[None] * (3 + len(cotangents)), *typed

    return Joined
