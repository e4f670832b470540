"""A trained state has a derivative also where one of its amplitudes leaves zero."""

import numpy as np
import pennylane as qml
import pytest
from pennylane.exceptions import DeviceError

from tests.support.qnodes import close, derivative, on_both

INTERFACES = ["autograd", "jax", "torch"]


def overlap_with(start, slope):
    """Return QNodes for the fidelity with a state that turns from `start` towards `slope`."""
    wires = range(len(start).bit_length() - 1)

    def circuit(x):
        for wire in wires:
            qml.Rot(0.3, 1.0 + wire, 0.4, wire)
        parts = zip(start, slope, strict=True)
        state = qml.math.stack([a * qml.math.cos(x) + b * qml.math.sin(x) for a, b in parts])
        qml.adjoint(qml.StatePrep(state, wires))
        return qml.expval(qml.Projector([0] * len(wires), wires))

    return on_both(circuit)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize(
    ("start", "slope"),
    [([1, 0], [0, 1]), ([-0.0, 1], [-1, 0]), ([1, 0, 0, 0], [0, -0.6, 0.8, 0])],
)
def test_the_inverse_of_a_trained_state(start, slope, interface):
    ours, theirs = overlap_with(start, slope)
    close(derivative(ours, 0.0, interface), theirs(np.pi / 4) - theirs(-np.pi / 4))


def test_a_derivative_from_outside_a_compiled_function():
    jax = pytest.importorskip("jax")
    jax.config.update("jax_enable_x64", True)
    ours, theirs = overlap_with([1, 0], [0, 1])
    close(jax.grad(jax.jit(ours))(0.0), theirs(np.pi / 4) - theirs(-np.pi / 4))


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize(("start", "slope"), [([1 + 0j, 0], [0, 1j]), ([1, 0, 0, 0], [0, 0, 0, 1])])
def test_a_unitary_that_jumps_on_both_sides_is_refused(start, slope, interface):
    with pytest.raises(DeviceError, match="leave zero"):
        derivative(overlap_with(start, slope)[0], 0.0, interface)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("size", [6e-17, 1e-11, 1e-4])
def test_nearly_zero_amplitudes_have_the_right_slope_or_none(size, interface):
    start = np.kron([size, (1 - size**2) ** 0.5], [0.8, 0.6]).tolist()
    ours, theirs = overlap_with(start, [-0.6, 0.8, 0, 0])
    if size > 1e-6:
        close(derivative(ours, 0.0, interface), theirs(np.pi / 4) - theirs(-np.pi / 4))
    else:
        with pytest.raises(DeviceError, match="leave zero"):
            derivative(ours, 0.0, interface)


@pytest.mark.parametrize("interface", INTERFACES)
def test_nearly_zero_amplitudes_that_keep_their_ratio_have_a_slope(interface):
    ours, theirs = overlap_with([8e-17, 6e-17, 0.8, 0.6], [0.8, 0.6, 0, 0])
    close(derivative(ours, 0.0, interface), theirs(np.pi / 4) - theirs(-np.pi / 4))


def second_order_state(observable):
    """Return a QNode in which an amplitude leaves zero as x² exp(ix)."""

    @qml.qnode(qml.device("qshard.qubit", wires=1))
    def mean(x):
        state = qml.math.stack(
            [qml.math.cos(x * x) + 0j, qml.math.sin(x * x) * qml.math.exp(1j * x)]
        )
        qml.Hadamard(0)
        qml.adjoint(qml.StatePrep(state, 0))
        return qml.expval(observable)

    return mean


@pytest.mark.parametrize("interface", INTERFACES)
def test_a_derivative_that_needs_the_phase_of_a_zero_is_refused(interface):
    mean = second_order_state(qml.Y(0))
    with pytest.raises((DeviceError, RuntimeError), match="no known derivative"):
        derivative(mean, 0.0, interface)
    slope = (mean(0.01 + 1e-5) - mean(0.01 - 1e-5)) / 2e-5
    close(derivative(mean, 0.01, interface), slope, atol=1e-8)


@pytest.mark.parametrize("interface", INTERFACES)
def test_a_fidelity_does_not_need_it(interface):
    ours, theirs = overlap_with([0.6, 0.8j, 0, 0], [0.8, -0.6j, 0, 0])
    close(derivative(ours, 0.1, interface), theirs(0.1 + np.pi / 4) - theirs(0.1 - np.pi / 4))


@pytest.mark.parametrize("how", ["jit inside", "jit outside", "forward"])
def test_it_is_refused_in_each_of_jax_s_modes(how):
    jax = pytest.importorskip("jax")
    jax.config.update("jax_enable_x64", True)
    mean = second_order_state(qml.Y(0))
    slope = {
        "jit inside": jax.grad(jax.jit(mean)),
        "jit outside": jax.jit(jax.grad(mean)),
        "forward": jax.jacfwd(mean),
    }[how]
    with pytest.raises(Exception, match="no known derivative"):
        slope(0.0).block_until_ready()
    close(slope(0.01), derivative(mean, 0.01, "autograd"))


@pytest.mark.parametrize("how", ["vectorized", "jvp"])
def test_pytorch_s_other_ways_refuse_just_the_same_derivatives(how):
    torch = pytest.importorskip("torch")

    def slope(function, x):
        point = torch.tensor(x, dtype=torch.float64)
        if how == "jvp":
            return torch.autograd.functional.jvp(function, point, torch.ones_like(point))[1]
        return torch.autograd.functional.jacobian(function, point, vectorize=True)

    with pytest.raises(DeviceError, match="no known derivative"):
        slope(second_order_state(qml.Y(0)), 0.0)
    ours, theirs = overlap_with([0.6, 0.8j, 0, 0], [0.8, -0.6j, 0, 0])
    close(slope(ours, 0.1), theirs(0.1 + np.pi / 4) - theirs(0.1 - np.pi / 4))
