"""Refuses a traced matrix that is not unitary, or that does not stay so as its numbers change.

A gate's angles follow only the unitary part of a change, so its derivatives would lack the rest.
Compiled code makes each check when it computes the result that passed through it.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pennylane as qml
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import as_array, is_known
from qshard.adapters.pennylane.slopes import steepest_slope
from qshard.adapters.synthesis import ROUNDING_TOLERANCE, check_unitary

_DOUBLE_DRIFT, _SINGLE_DRIFT = (1e-10, ROUNDING_TOLERANCE), (1e-6, 1e-3)
_ADVICE = (
    "the numbers that are differentiated change; build it from trained angles, or use "
    "qml.SpecialUnitary"
)
_ADVICE_FOR_TORCH = (
    f"{_ADVICE}. Build it after any custom autograd.Function, whose outputs count too"
)
_ADVICE_WHEN_COMPILED = (
    "the inputs of jit, scan, cond or checkpoint change; build the unitary from its angles inside "
    "that function, or take the derivative inside it, as in jax.jit(jax.grad(f))"
)


def if_unitary(result: Any, matrix: Any, name: str) -> Any:
    """Return `result`, or refuse the gate if `matrix`, or one in a stack, is not unitary."""
    return if_checked(result, partial(check_unitary, name=name), matrix)


def if_checked(result: Any, check: Callable[..., object], *numbers: Any) -> Any:
    """Return `result` once `check`, which may raise, has seen the values of the numbers."""
    if all(map(is_known, numbers)):
        check(*map(as_array, numbers))
        return result
    import jax

    def callback(*values: Any) -> Any:
        check(*map(np.asarray, values))
        return np.True_

    fixed = jax.lax.stop_gradient(numbers)
    return result * jax.pure_callback(callback, np.True_, *fixed, vmap_method="sequential")


def if_stays_unitary(result: Any, entries: Any, constant: Any, name: str) -> Any:
    """Return `result`, and refuse each derivative of it in which `constant` changes.

    `constant` is the same for all unitary `entries`.
    """
    fault = f"{name} does not stay unitary as "
    advice = _ADVICE_FOR_TORCH if qml.math.get_interface(constant) == "torch" else _ADVICE
    return if_constant(result, entries, constant, fault + advice, fault + _ADVICE_WHEN_COMPILED)


def if_constant(
    result: Any, entries: Any, constant: Any, refusal: str, refusal_when_compiled: str = ""
) -> Any:
    """Return `result`, and refuse each derivative in which `constant` changes with `entries`."""
    limit = _DriftLimit(refusal, *drift_limits(entries))
    if qml.math.get_interface(constant) == "jax":
        from qshard.adapters.pennylane.jax_slopes import check_later_derivatives

        slopes = steepest_slope(constant), steepest_slope(entries)
        result = if_checked(result, limit.check, *slopes)
        compiled = limit._replace(refusal=refusal_when_compiled or refusal)
        later = partial(if_checked, np.True_, compiled.check)
        return result * check_later_derivatives([constant, entries], later)
    if getattr(constant, "grad_fn", None) is not None:
        return _under_torch(result, entries, constant, limit, 1)
    limit.check_order(entries, constant, 1)
    return result


def drift_limits(entries: Any) -> tuple[float, float]:
    """Return what rounding may explain in their precision: a slope, and a share of their slope."""
    is_single = qml.math.get_dtype_name(entries) in ("float32", "complex64")
    return _SINGLE_DRIFT if is_single else _DOUBLE_DRIFT


class _DriftLimit(NamedTuple):
    """The slope that rounding may give a gate's constant, and what to say of a steeper one."""

    refusal: str
    least: float
    share: float

    def check(self, drift: Any, slope_of_entries: Any) -> None:
        if drift > max(self.least, self.share * slope_of_entries):
            raise DeviceError(self.refusal)

    def check_order(self, entries: Any, constant: Any, order: int) -> None:
        if (drift := steepest_slope(constant, order=order)) > self.least:
            # One generic sum of the entries may happen to be stationary, but not several.
            self.check(drift, max(steepest_slope(entries, seed, order) for seed in range(4)))


def _under_torch(tensor: Any, entries: Any, constant: Any, limit: _DriftLimit, order: int) -> Any:
    """Check this order, and the next one if a backward pass through `tensor` builds a graph."""
    import torch

    def check_next(cotangent: Any) -> Any:
        if cotangent is None or not torch.is_grad_enabled():
            return None
        return _under_torch(cotangent, entries, constant, limit, order + 1)

    limit.check_order(entries, constant, order)
    if not torch.is_tensor(tensor):
        tensor = torch.from_numpy(np.array(tensor))
    tied = tensor + 0 * entries.sum().real.to(tensor.dtype)  # So every later pass comes this way.
    tied.register_hook(check_next)
    return tied
