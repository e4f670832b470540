"""Derivatives of the classical code before a gate, taken during the forward pass."""

from collections.abc import Iterator
from graphlib import TopologicalSorter
from typing import Any

import numpy as np
import pennylane as qml
from autograd.core import VJPNode, backward_pass
from autograd.misc import flatten
from autograd.tracer import isbox

from qshard.adapters.pennylane.autodiff import as_array


def steepest_slope(numbers: Any, seed: int = 0, twice: bool = False) -> Any:
    """The largest derivative of a generic sum of the numbers, by whatever is differentiated.

    While JAX compiles it has no value yet. It is 0 where no derivative can be seen, as in a
    function that is compiled first and differentiated afterwards. PyTorch does not show whether a
    second derivative will be taken, so `twice` says that.
    """
    if qml.math.get_interface(numbers) == "jax":
        sizes = [abs(each).max() for each in _jax_slopes(numbers)]
        return qml.math.max(qml.math.stack(sizes)) if sizes else 0.0
    weights = np.random.default_rng(seed).normal(size=(2, *qml.math.shape(numbers)))
    weights = qml.math.convert_like(weights[0] + 1j * weights[1], numbers)
    total = qml.math.real(qml.math.sum(numbers * weights))
    if isbox(total):
        if not isinstance(total._node, VJPNode):
            return 0.0
        slopes = flatten(backward_pass(np.ones(()), total._node))[0]
        inner = max(steepest_slope(slopes, seed), steepest_slope(total._value, seed))
        return max(inner, float(np.abs(as_array(slopes)).max(initial=0)))
    if getattr(total, "grad_fn", None) is not None:
        try:
            return _torch_slope(total, twice)
        except RuntimeError:  # A backward pass has freed the graph, so no other can follow.
            return 0.0
    return 0.0


def _torch_slope(total: Any, twice: bool) -> float:
    """Calls the graph's nodes one by one. PyTorch's engine would also fire the user's hooks."""
    import torch

    sources, waiting = dict[Any, list[Any]](), [total.grad_fn]
    while waiting:
        if (node := waiting.pop()) not in sources:
            sources[node] = [each for each, _ in node.next_functions if each is not None]
            waiting += sources[node]
    if any(isinstance(node, torch.autograd.function.BackwardCFunction) for node in sources):
        return 0.0  # A user's own backward function may have effects.
    slopes, steepest = {(total.grad_fn, 0): torch.ones_like(total)}, 0.0
    with torch.set_grad_enabled(twice):
        for node in reversed([*TopologicalSorter(sources).static_order()]):
            given = [slopes.pop((node, k), None) for k in range(len(node._input_metadata))]
            if all(each is None for each in given):
                continue
            if hasattr(node, "variable"):
                steepest = max(steepest, float(given[0].detach().abs().sum()))
                steepest = max(steepest, steepest_slope(given[0], 1)) if twice else steepest
                continue
            found = node(*given)
            parts = found if isinstance(found, tuple) else (found,)
            for (source, k), part in zip(node.next_functions, parts, strict=True):
                if source is not None and part is not None:
                    like = source._input_metadata[k]
                    own = (part if like.dtype.is_complex else part.real).sum_to_size(like.shape)
                    slopes[source, k] = slopes.get((source, k), 0) + own.to(like.dtype)
    return steepest


def _jax_slopes(numbers: Any, is_slope: bool = False) -> Iterator[Any]:
    """Their derivatives of each order that is being taken, along some direction, out of batches."""
    import jax

    if hasattr(numbers, "batch_dim"):
        yield from _jax_slopes(numbers.val, is_slope)
    elif hasattr(numbers, "tangent"):
        yield from _jax_slopes(numbers.primal, is_slope)
        tangent, recording = numbers.tangent, getattr(numbers._trace, "tangent_trace", None)
        yield from _jax_slopes(_replayed(tangent, recording) if recording else tangent, True)
    elif is_slope and isinstance(numbers, jax.Array | np.ndarray):
        yield numbers


def _replayed(tangent: Any, recording: Any) -> Any:
    """JAX's backward mode only records how it follows from the inputs', which get values here."""
    rng, values, waiting = np.random.default_rng(0), dict[int, Any](), [tangent]
    while waiting:
        step = getattr(tracer := waiting[-1], "parent", None)
        if id(tracer) in values:
            waiting.pop()
        elif getattr(tracer, "_trace", None) is not recording:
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
            return None
        else:
            found = step.primitive.bind(
                *(values[id(each)] for each in step.in_tracers), **step.params
            )
            outputs = found if step.primitive.multiple_results else [found]
            values[id(tracer)] = outputs[step.outvars.index(tracer.val)]
    return values[id(tangent)]
