"""Derivatives of the classical code before a gate, taken during the forward pass."""

from typing import Any

import numpy as np
import pennylane as qml
from autograd.core import VJPNode, backward_pass
from autograd.misc import flatten
from autograd.tracer import isbox

from qshard.adapters.pennylane.autodiff import as_array, is_known


def steepest_slope(numbers: Any) -> float:
    """The largest derivative of a generic sum of the numbers, by whatever is differentiated.

    It is 0 where that cannot be known yet, as while JAX compiles or batches.
    """
    weights = np.random.default_rng(0).normal(size=(2, *qml.math.shape(numbers)))
    weights = qml.math.convert_like(weights[0] + 1j * weights[1], numbers)
    total = qml.math.real(qml.math.sum(numbers * weights))
    if isbox(total):
        if not isinstance(total._node, VJPNode):
            return 0.0
        slopes = flatten(backward_pass(np.ones(()), total._node))[0]
        inner = max(steepest_slope(slopes), steepest_slope(total._value))
        return max(inner, float(np.abs(as_array(slopes)).max(initial=0)))
    if getattr(total, "grad_fn", None) is not None:
        import torch

        found = torch.autograd.grad(total, _leaves(total), retain_graph=True, allow_unused=True)
        return max((float(each.abs().max()) for each in found if each is not None), default=0.0)
    if (
        hasattr(total, "tangent")
        and is_known(total)
        and is_known(slope := _replayed(total.tangent))
    ):
        return max(abs(float(as_array(slope))), steepest_slope(total.primal))
    return 0.0


def _leaves(tensor: Any) -> list[Any]:
    """The tensors of PyTorch that it was computed from, and that get a gradient."""
    seen, waiting = set(), [tensor.grad_fn]
    while waiting:
        if (node := waiting.pop()) is not None and node not in seen:
            seen.add(node)
            waiting += [parent for parent, _ in node.next_functions]
    return [node.variable for node in seen if hasattr(node, "variable")]


def _replayed(tangent: Any) -> Any:
    """JAX's backward mode only records how it follows from the inputs', which get values here."""
    rng, values, waiting = np.random.default_rng(0), dict[int, Any](), [tangent]
    while waiting:
        step = getattr(tracer := waiting[-1], "parent", None)
        if id(tracer) in values:
            waiting.pop()
        elif not hasattr(tracer, "parent"):
            values[id(tracer)] = tracer
        elif step is None:
            known = tracer.get_const()
            is_input = known is None
            values[id(tracer)] = (
                rng.normal(size=tracer.shape).astype(tracer.dtype) if is_input else known
            )
        elif missing := [each for each in step.in_tracers if id(each) not in values]:
            waiting += missing
        elif step.primitive.name == "custom_lin":  # A `custom_vjp` has no forward rule.
            return tangent
        else:
            found = step.primitive.bind(
                *(values[id(each)] for each in step.in_tracers), **step.params
            )
            outputs = found if step.primitive.multiple_results else [found]
            values[id(tracer)] = outputs[step.outvars.index(tracer.val)]
    return values[id(tangent)]
