"""Derivatives of the classical code before a gate, read from what JAX has recorded of it.

Only code that has met one of JAX's arrays imports this module.
"""

from collections.abc import Callable, Iterator, Sequence
from graphlib import TopologicalSorter
from typing import Any, TypeAlias

import jax
import jax.numpy as jnp
import numpy as np
from jax.custom_derivatives import SymbolicZero
from jax.interpreters.partial_eval import DynamicJaxprTracer

_Function: TypeAlias = Callable[..., Sequence[Sequence[Any]]]
"""From arrays to groups of arrays."""


def largest_entry(arrays: Sequence[Any]) -> Any:
    sizes = [jnp.nan_to_num(abs(array), posinf=0).max(initial=0) for array in arrays]
    return jnp.stack(sizes).max() if sizes else 0.0


def derivatives(numbers: Any, with_values: bool = False) -> Iterator[Any]:
    """Yield generic combinations of their derivatives, for each order that is being taken."""
    if hasattr(numbers, "batch_dim"):
        yield from derivatives(numbers.val, with_values)
    elif hasattr(numbers, "tangent"):
        yield from derivatives(numbers.primal, with_values)
        slopes = [numbers.tangent]
        if getattr(numbers.tangent, "_trace", 0) is getattr(numbers._trace, "tangent_trace", None):
            slopes = _pulled_back(numbers.tangent)
        for slope in slopes:
            yield from derivatives(slope, with_values=True)
    elif with_values and isinstance(numbers, jax.Array | np.ndarray):
        yield numbers


def check_later_derivatives(groups: Sequence[Any], check: Callable[..., Any]) -> Any:
    """Call `check` with each group's steepest slope, if the compiled function is differentiated.

    `jit`, `scan`, `cond` and `checkpoint` record a function before any derivative is in sight. The
    slopes are by those of its inputs that turn out to be differentiated. The result is true, and
    must enter the function's output.
    """
    arrays = [[*derivatives(numbers, with_values=True)] for numbers in groups]
    recorded = [[x for x in group if isinstance(x, DynamicJaxprTracer)] for group in arrays]
    if not all(recorded):
        return np.True_
    recording = _Recording(recorded, has_free_closures=True)
    return _checked_one(recording, check)(*recording.inputs) > 0


def _checked_one(function: _Function, check: Callable[..., Any]) -> Any:
    """Make a function that is always 1, and whose every derivative checks that of `function`."""
    # It reads every input, since `vmap` must find it batched wherever it finds its rule so.
    one = jax.custom_jvp(lambda *inputs: jnp.ones(()) + 0 * sum(jnp.sum(x == x) for x in inputs))

    def rule(primals: Sequence[Any], tangents: Sequence[Any]) -> Any:
        moving = [
            place
            for place, tangent in enumerate(tangents)
            if not isinstance(tangent, SymbolicZero) and tangent.dtype != jax.float0
        ]

        def slopes(*inputs: Any) -> Any:
            return jax.jacrev(lambda *x: [*map(_generic_sum, function(*x))], moving)(*inputs)

        if not moving:
            return one(*primals), jnp.zeros(())
        passed = check(*map(largest_entry, slopes(*jax.lax.stop_gradient(primals))))
        return passed * _checked_one(slopes, check)(*primals) * one(*primals), jnp.zeros(())

    one.defjvp(rule, symbolic_zeros=True)
    return one


def _generic_sum(arrays: Sequence[Any]) -> Any:
    return sum(jnp.sum(array * _weights(array, seed)).real for seed, array in enumerate(arrays))


def _weights(array: Any, seed: int = 0) -> Any:
    real, imaginary = np.random.default_rng(seed).normal(size=(2, *array.shape))
    return np.asarray(real + 1j * imaginary if jnp.iscomplexobj(array) else real, array.dtype)


def _pulled_back(tangent: Any) -> list[Any]:
    """Run a backward pass from a tangent that the backward mode has only recorded so far."""
    recording = _Recording([[tangent]], has_free_closures=False)
    return list(jax.linear_transpose(recording, *recording.inputs)([[_weights(tangent)]]))


class _Recording:
    """The recorded steps that lead to some groups of tracers, as a function of their `inputs`."""

    def __init__(self, groups: list[list[Any]], has_free_closures: bool) -> None:
        tracers, sources = dict[int, Any](), dict[int, list[int]]()
        waiting = [tracer for group in groups for tracer in group]
        while waiting:
            if id(tracer := waiting.pop()) not in tracers:
                operands = tracer.parent.in_tracers if tracer.parent else []
                tracers[id(tracer)], sources[id(tracer)] = tracer, list(map(id, operands))
                waiting += operands
        ordered = [tracers[key] for key in TopologicalSorter(sources).static_order()]
        self._groups = groups
        self._computed = [tracer for tracer in ordered if tracer.parent]
        self._constants = {}  # JAX forgets them when the recording ends.
        self.inputs = []
        for tracer in (tracer for tracer in ordered if not tracer.parent):
            value = tracer.get_const()
            if value is None or (has_free_closures and isinstance(value, jax.core.Tracer)):
                self.inputs.append(tracer)
            else:
                self._constants[id(tracer)] = value

    def __call__(self, *inputs: Any) -> list[list[Any]]:
        values = self._constants | dict(zip(map(id, self.inputs), inputs, strict=True))
        outputs = dict[int, Any]()
        for tracer in self._computed:
            step, primitive = tracer.parent, tracer.parent.primitive
            if id(step) not in outputs:
                operands = (values[id(operand)] for operand in step.in_tracers)
                found = primitive.bind(*operands, **primitive.get_bind_params(step.params))
                outputs[id(step)] = found if primitive.multiple_results else [found]
            values[id(tracer)] = outputs[id(step)][step.outvars.index(tracer.val)]
        return [[values[id(tracer)] for tracer in group] for group in self._groups]
