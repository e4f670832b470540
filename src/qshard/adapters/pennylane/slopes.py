"""Derivatives of the classical code before a gate, taken during the forward pass."""

from concurrent.futures import ThreadPoolExecutor
from graphlib import TopologicalSorter
from typing import Any

import numpy as np
import pennylane as qml
from autograd.core import VJPNode, backward_pass
from autograd.misc import flatten
from autograd.tracer import isbox

from qshard.adapters.pennylane.autodiff import as_array


def steepest_slope(numbers: Any, seed: int = 0, order: int = 1, by_leaves: bool = False) -> Any:
    """Find the largest derivative of a generic sum of the numbers, by whatever is differentiated.

    While JAX compiles it has no value yet. It is 0 where no derivative can be seen, as in a
    function that is compiled first and differentiated afterwards. PyTorch does not show how many
    derivatives will be taken, so `order` says that. A derivative that is not finite is left out,
    since it would hide the others. `by_leaves` also leaves out those through PyTorch's custom
    functions, such as a device.
    """
    if qml.math.get_interface(numbers) == "jax":
        from qshard.adapters.pennylane.jax_slopes import derivatives, largest_entry

        return largest_entry([*derivatives(numbers)])
    weights = np.random.default_rng(seed).normal(size=(2, *qml.math.shape(numbers)))
    weights = qml.math.convert_like(weights[0] + 1j * weights[1], numbers)
    total = qml.math.real(qml.math.sum(numbers * weights))
    if isbox(total):
        if not isinstance(total._node, VJPNode):
            return 0.0
        slopes = flatten(backward_pass(np.ones(()), total._node))[0]
        inner = max(steepest_slope(slopes, seed), steepest_slope(total._value, seed))
        return max(inner, float(np.nan_to_num(np.abs(as_array(slopes)), posinf=0).max(initial=0)))
    if getattr(total, "grad_fn", None) is not None:
        try:
            # In the thread of a backward pass, nodes leave out what that pass does not need.
            with ThreadPoolExecutor(1) as thread:
                return thread.submit(_torch_slope, total, order, by_leaves).result()
        except RuntimeError:  # A backward pass has freed the graph, so no other can follow.
            return 0.0
    return 0.0


def _torch_slope(total: Any, order: int, by_leaves: bool) -> float:
    """Call the graph's nodes one by one, since PyTorch's engine would also fire the user's hooks.

    A user's own backward function may have effects too, so its outputs count as variables.
    """
    import torch

    def is_variable(node: Any) -> bool:
        is_custom = isinstance(node, torch.autograd.function.BackwardCFunction)
        return is_custom or hasattr(node, "variable")

    sources, waiting = dict[Any, list[Any]](), [total.grad_fn]
    while waiting:
        if (node := waiting.pop()) not in sources:
            edges = () if is_variable(node) else node.next_functions
            sources[node] = [source for source, _ in edges if source is not None]
            waiting += sources[node]
    slopes, steepest = {(total.grad_fn, 0): torch.ones_like(total)}, 0.0
    with torch.set_grad_enabled(order > 1):
        for node in reversed([*TopologicalSorter(sources).static_order()]):
            given = [slopes.pop((node, k), None) for k in range(len(node._input_metadata))]
            is_left_out = by_leaves and isinstance(node, torch.autograd.function.BackwardCFunction)
            if is_left_out or all(each is None for each in given):
                continue
            if is_variable(node):
                for slope in (slope for slope in given if slope is not None):
                    higher = steepest_slope(slope, 1, order - 1) if order > 1 else 0.0
                    steepest = max(
                        steepest, higher, float(slope.detach().abs().nan_to_num(posinf=0).sum())
                    )
                continue
            found = node(*given)
            parts = found if isinstance(found, tuple) else (found,)
            for (source, k), part in zip(node.next_functions, parts, strict=True):
                if source is not None and part is not None:
                    like = source._input_metadata[k]
                    own = (part if like.dtype.is_complex else part.real).sum_to_size(like.shape)
                    slopes[source, k] = slopes.get((source, k), 0) + own.to(like.dtype)
    return steepest
