"""Refuses a derivative that needs the phase of an amplitude that is exactly zero.

The amplitudes x² and x² exp(ix) have one value and one slope at 0, so autodiff cannot give the
slope of their phases. That does no harm if the result does not depend on the phase, as a fidelity
does not. Only a backward pass shows this.
"""

from functools import cache, partial
from typing import Any

import pennylane as qml
from autograd.extend import defvjp, primitive
from autograd.tracer import isbox
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane.autodiff import as_array, is_known
from qshard.adapters.pennylane.slopes import steepest_slope
from qshard.adapters.pennylane.unitarity import drift_limits, if_checked

_UNKNOWN_PHASE = (
    "a complex state that is prepared on used wires, or inverted, applies the phase of each "
    "amplitude, and that of an exact zero has no known derivative. Start beside this point, give "
    "a real state a real type, or build it from gates"
)
_NO_FORWARD_MODE = (
    f"{_UNKNOWN_PHASE}. If the result does not depend on that phase, as a fidelity does not, "
    "jax.grad and jax.jacrev give its derivative, but the forward mode cannot tell"
)


def if_zeros_are_idle(phases: Any, state: Any) -> Any:
    """Return the phases of a state's amplitudes, and refuse derivatives that need a zero's."""
    is_zero = qml.math.detach(state) == 0
    is_complex = "complex" in qml.math.get_dtype_name(state)
    if not is_complex or (is_known(is_zero) and not as_array(is_zero).any()):
        return phases
    least = drift_limits(state)[0]
    check = partial(_check, least)
    if isbox(phases):
        return _watched(phases, partial(check, as_array(is_zero)))
    if qml.math.get_interface(phases) == "jax":
        return _under_jax(phases, is_zero, check)
    phases.register_hook(partial(_check_under_torch, least, is_zero))
    return phases


def _check(least: float, is_zero: Any, slopes: Any, refusal: str = _UNKNOWN_PHASE) -> None:
    if (abs(as_array(slopes)) * is_zero > least).any():
        raise DeviceError(refusal)


def _check_under_torch(least: float, is_zero: Any, slopes: Any) -> None:
    """Check the slopes, and also theirs: PyTorch's `jvp` differentiates slopes that are zero."""
    if slopes is not None:
        _torch_check()(least, is_zero, slopes.detach() if slopes.requires_grad else slopes)
        if slopes.requires_grad:
            _check(least, True, steepest_slope(slopes * is_zero, by_leaves=True))


@cache
def _torch_check() -> Any:
    """Make the check an operator, which a vectorized Jacobian then calls for each of its rows."""
    import torch

    def checked(least: float, is_zero: Any, slopes: Any) -> Any:
        _check(least, as_array(is_zero), slopes)
        return slopes.clone()

    name = "qshard::check_idle_phases"
    torch.library.define(name, "(float least, Tensor is_zero, Tensor slopes) -> Tensor")
    torch.library.impl(name, "default", checked)
    return torch.ops.qshard.check_idle_phases


@primitive  # type: ignore[untyped-decorator]
def _watched(phases: Any, check: Any) -> Any:
    return phases


def _pulled_back(check: Any, slopes: Any) -> Any:
    check(slopes)
    return slopes


defvjp(_watched, lambda _result, _phases, check: partial(_pulled_back, check))


def _under_jax(phases: Any, is_zero: Any, check: Any) -> Any:
    """Pass the tangent through a linear solve, which is JAX's way to give a transpose its code.

    The forward mode has no slopes to look at, so it refuses every zero.
    """
    import jax

    def rule(primals: Any, tangents: Any) -> Any:
        def forward(_: Any, tangent: Any) -> Any:
            refuse = partial(check, refusal=_NO_FORWARD_MODE)
            return if_checked(tangent, refuse, primals[1], 1 + 0 * tangent)

        def backward(_: Any, slopes: Any) -> Any:
            return if_checked(slopes, check, primals[1], slopes)

        return primals[0], jax.lax.custom_linear_solve(lambda x: x, tangents[0], forward, backward)

    watched = jax.custom_jvp(lambda phases, _: phases)
    watched.defjvp(rule)
    return watched(phases, is_zero)
