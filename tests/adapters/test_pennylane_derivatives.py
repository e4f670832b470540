"""A traced number keeps its derivatives of every order, or the call is refused."""

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane import QshardDevice, param_shift
from tests.support.qnodes import close, derivative, on_both

INTERFACES = ["autograd", "jax", "torch"]


@pytest.fixture
def jax():
    module = pytest.importorskip("jax")
    module.config.update("jax_enable_x64", True)
    return module


def cosine(x):
    qml.RY(x, 0)
    return qml.expval(qml.Z(0))


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("options", [{}, {"max_diff": 2}, {"diff_method": "parameter-shift"}])
def test_higher_derivatives_of_a_loss_at_its_minimum(interface, options):
    node, _ = on_both(cosine, **options)

    def loss(x):
        return (node(x) - np.cos(0.4)) ** 2

    curvature = derivative(loss, 0.4, interface, order=2)
    assert curvature.dtype == float
    close(curvature, 2 * np.sin(0.4) ** 2)
    close(derivative(loss, 0.4, interface, order=3), 3 * np.sin(0.8))


@pytest.mark.parametrize("options", [{}, {"device_vjp": True}, {"diff_method": "parameter-shift"}])
def test_a_slope_by_a_weight_outside_the_circuit(options):
    node, _ = on_both(cosine, **options)

    def force(weight):
        return qml.grad(lambda x: weight**2 * node(x))(pnp.array(0.4))

    close(qml.grad(force)(pnp.array(1.5)), -3 * np.sin(0.4))


def test_small_cotangents_under_torch():
    torch = pytest.importorskip("torch")
    node, _ = on_both(cosine, diff_method="parameter-shift")
    close(1e9 * derivative(lambda x: 1e-9 * node(x), 0.4, "torch"), -np.sin(0.4))
    point = torch.tensor(0.4, dtype=torch.float64)
    close(torch.autograd.functional.jvp(node, point)[1], -np.sin(0.4))


@pytest.mark.parametrize("interface", INTERFACES)
def test_second_derivatives_of_a_batch_that_starts_with_a_fixed_circuit(interface):
    def total(x):
        tapes = [qml.tape.make_qscript(cosine)(each) for each in (1.0, x)]
        return x**3 + sum(qml.execute(tapes, QshardDevice(ranks=1), diff_method="best"))

    close(derivative(total, 0.4, interface, order=2), 2.4 - np.cos(0.4))


def test_a_later_circuit_of_a_higher_order_under_jax_is_refused(jax):
    def total(x, y):
        tapes = [qml.tape.make_qscript(cosine)(each) for each in (x, x + y)]
        return sum(qml.execute(tapes, QshardDevice(ranks=1), diff_method="best"))

    with pytest.raises(DeviceError, match="max_diff=2"):
        jax.grad(jax.grad(total), 1)(0.1, 0.2)


@pytest.mark.parametrize("interface", INTERFACES)
def test_second_derivatives_of_a_controlled_inverse(interface):
    def circuit(x):
        qml.Hadamard("c")
        qml.ctrl(qml.adjoint(qml.RZ(x, 0)), "c")
        return qml.expval(qml.X("c"))

    close(derivative(on_both(circuit)[0], 0.9, interface, order=2), -np.cos(0.45) / 4)


def test_second_derivatives_of_packed_gates_and_a_variance():
    def circuit(x):
        qml.RX(x, 0)
        for k in range(70):
            qml.CRY(0.1 * k, [k % 2, 1 - k % 2])
        qml.Rot(0.2, x, x, 1)
        return qml.var(3 + qml.Z(0) + qml.X(1))

    close(*(derivative(node, 0.4, "autograd", order=2) for node in on_both(circuit)))


def test_the_slope_of_shifts_of_a_variance():
    def circuit(x):
        qml.RY(x, 0)
        return qml.var(2 * qml.Z(0))

    close(derivative(param_shift(on_both(circuit)[0]), 0.4, "autograd"), 8 * np.cos(0.8))


@pytest.mark.xfail(strict=True, reason="PennyLane's transform runs before the device is called")
def test_pennylanes_own_shifts_of_the_variance_of_a_sum():
    def circuit(x):
        qml.RY(x, 0)
        qml.CNOT([0, 1])
        qml.RY(x, 1)
        return qml.var(qml.Z(0) + qml.Z(1))

    ours, theirs = on_both(circuit)
    close(qml.gradients.param_shift(ours)(pnp.array(0.4)), derivative(theirs, 0.4, "autograd"))


def selected(weight):
    qml.Select([qml.evolve(qml.s_prod(weight, qml.Y(0)), 0.5), qml.X(0)], ["c"])
    return qml.expval(qml.Z(0))


@pytest.mark.parametrize("interface", INTERFACES)
def test_a_coefficient_inside_a_template(interface):
    close(derivative(on_both(selected)[0], 0.4, interface), -np.sin(0.4))


def test_a_coefficient_that_pennylane_overlooks_in_a_later_circuit_is_refused():
    def total(x):
        tapes = [qml.tape.make_qscript(cosine)(1.0), qml.tape.make_qscript(selected)(x)]
        return x + sum(qml.execute(tapes, QshardDevice(ranks=1), diff_method="best"))

    with pytest.raises(DeviceError, match='interface="torch"'):
        derivative(total, 0.4, "torch")


def test_torchs_forward_mode_is_refused():
    torch = pytest.importorskip("torch")
    forward = torch.autograd.forward_ad
    with forward.dual_level(), pytest.raises(DeviceError, match="forward mode"):
        on_both(cosine)[0](forward.make_dual(torch.tensor(0.4), torch.tensor(1.0)))


@pytest.mark.parametrize("interface", INTERFACES)
def test_a_trained_basis_rotation(interface):
    def circuit(x):
        qml.X(0)
        qml.BasisRotation([0, 1], qml.math.real(qml.RY.compute_matrix(x)))
        return qml.expval(qml.Z(0))

    close(derivative(on_both(circuit)[0], 0.4, interface), np.sin(0.4))


LEAVING = {
    "scaled": lambda x: qml.QubitUnitary((1 + x) * qml.RY.compute_matrix(x + 1), 0),
    "sheared": lambda x: qml.QubitUnitary(qml.RY.compute_matrix(x) + x * qml.math.ones_like(x), 0),
    "diagonal": lambda x: qml.DiagonalQubitUnitary(qml.math.stack([1 + x, 1 + 0 * x]), 0),
    "exponent": lambda x: qml.exp(qml.Z(0), x + 0.3j),
    "multiple": lambda x: qml.s_prod(1 + x, qml.X(0)),
}


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("name", LEAVING)
def test_a_gate_that_is_unitary_only_at_the_point_is_refused(name, interface):
    def circuit(x):
        LEAVING[name](x)
        return qml.expval(qml.Z(0))

    with pytest.raises(DeviceError, match="does not stay unitary"):
        derivative(on_both(circuit)[0], 0.0, interface)


UNDER_JAX = {
    "jit": lambda jax, f: jax.jit(jax.grad(f))(0.0),
    "jacfwd": lambda jax, f: jax.jacfwd(f)(0.0),
    "jit of jacfwd": lambda jax, f: jax.jit(jax.jacfwd(f))(0.0),
    "vmap": lambda jax, f: jax.vmap(jax.grad(f))(np.zeros(2)),
    "inner vmap": lambda jax, f: jax.grad(lambda x: jax.vmap(f)(x).sum())(np.zeros(2)),
}


def with_gate(gate):
    def circuit(x):
        qml.Rot(0.2, 0.4, 0.6, 0)
        gate(x)
        return qml.expval(qml.Z(0))

    return on_both(circuit)


@pytest.mark.parametrize(
    ("name", "mode"),
    [*(("scaled", mode) for mode in UNDER_JAX), ("diagonal", "jit"), ("exponent", "jit")],
)
def test_a_compiled_gradient_of_a_gate_that_is_unitary_only_at_the_point(jax, name, mode):
    node, _ = with_gate(LEAVING[name])
    with pytest.raises((DeviceError, jax.errors.JaxRuntimeError), match="does not stay unitary"):
        UNDER_JAX[mode](jax, node).block_until_ready()


@pytest.mark.parametrize("mode", UNDER_JAX)
def test_a_compiled_gradient_of_a_gate_that_stays_unitary(jax, mode):
    nodes = with_gate(lambda x: qml.QubitUnitary(qml.RY.compute_matrix(x + 1), 0))
    close(*(UNDER_JAX[mode](jax, node) for node in nodes))


def test_a_gate_that_is_unitary_only_to_first_order(jax):
    ours, theirs = with_gate(lambda x: qml.QubitUnitary(np.eye(2) + 1j * x * qml.X(0).matrix(), 0))
    close(jax.grad(ours)(0.0), jax.grad(theirs)(0.0))
    with pytest.raises(DeviceError, match="does not stay unitary"):
        jax.hessian(ours)(0.0)


def test_a_gate_that_is_unitary_only_to_first_order_under_torch():
    def gate(x):
        qml.QubitUnitary(qml.math.eye(2, like=x) + 1j * x * (1 - qml.math.eye(2, like=x)), 0)

    ours, theirs = with_gate(gate)
    close(derivative(ours, 0.0, "torch"), derivative(theirs, 0.0, "torch"))
    with pytest.raises(DeviceError, match="does not stay unitary"):
        derivative(ours, 0.0, "torch", order=2)


@pytest.mark.parametrize(
    "gate",
    [
        lambda x: qml.QubitUnitary(qml.Rot.compute_matrix(x, x**2, 2 * x), 0),
        lambda x: qml.SpecialUnitary(qml.math.stack([x, x**2, 2 * x]), 0),
        lambda x: qml.s_prod(qml.math.exp(1j * x), qml.RY(x, 0)),
    ],
)
def test_second_derivatives_of_a_matrix_under_torch(gate):
    close(*(derivative(node, 0.3, "torch", order=2) for node in with_gate(gate)), 1e-9)


def test_small_tangents_under_jax(jax):
    node, _ = on_both(cosine, diff_method="parameter-shift")
    value, tangent = jax.jvp(node, (0.4,), (1e-9,))
    close([value, 1e9 * tangent], [np.cos(0.4), -np.sin(0.4)])


@pytest.mark.parametrize(
    ("function", "cause"),
    [
        (lambda x: (qml.BlockEncode(x, 0), qml.expval(qml.Z(0)))[1], "BlockEncode"),
        (lambda x: qml.expval(qml.measure(0) + x), "outcomes"),
    ],
)
def test_numbers_that_pennylane_detaches_under_torch_are_refused(function, cause):
    with pytest.raises(DeviceError, match=cause):
        derivative(lambda x: x + on_both(function)[0](x), 0.4, "torch")


def test_a_compiled_jacobian_with_a_shot_vector(jax):
    def circuit(x):
        for wire in range(3):
            qml.RY(x[wire], wire)
        matrix = qml.Hermitian(jax.numpy.diag(np.array([2.0, 0.0])), 0)
        return qml.expval(matrix), qml.expval(qml.Z(2))

    node = qml.QNode(circuit, QshardDevice(3, seed=0, ranks=1), shots=[4000, 5000])
    found = jax.jit(jax.jacobian(node))(np.array([1, 2, -1]) * np.pi / 2)
    close(found, [[[-1, 0, 0], [0, 0, 1]]] * 2, 0.1)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize(
    "measure",
    [
        lambda: qml.var(1 + qml.Z(0) + qml.X(1)),
        lambda: qml.purity([1]),
        lambda: qml.vn_entropy([0], log_base=2),
        lambda: qml.density_matrix([0]),
    ],
)
def test_derivatives_along_the_norm_of_a_prepared_state(measure, interface):
    def circuit(x):
        state = [0.1 + x, 0.5 + 0 * x, 0.7 + 3 * x, -0.5 + 0 * x]
        qml.StatePrep(qml.math.stack(state), [0, 1])
        return measure()

    ours, theirs = (lambda x, f=f: qml.math.sum(qml.math.real(f(x))) for f in on_both(circuit))
    close(derivative(ours, 0.0, interface), derivative(theirs, 0.0, "jax"), 1e-9)


def test_a_root_has_one_branch_in_value_and_gradient():
    def circuit(x, controls=()):
        qml.Hadamard(0)
        root = qml.pow(qml.PhaseShift(x, 0), 0.5)
        if controls:
            qml.ctrl(root, controls, control_values=[0])
        return qml.expval(qml.Y(0))

    node, reference = on_both(circuit)
    close([node(5.0), node(pnp.array(5.0))], [reference(5.0), np.sin(2.5)])
    close(qml.grad(node)(pnp.array(5.0)), np.cos(2.5) / 2)
    close(node(pnp.array(5.0), controls=[1]), reference(pnp.array(5.0), controls=[1]))
    close(qml.grad(node)(pnp.array(2.0), controls=[1]), np.cos(1) / 2)
    with pytest.raises(DeviceError, match="principal power"):
        qml.grad(node)(pnp.array(5.0), controls=[1])


@pytest.mark.parametrize("power", [3, -1])
@pytest.mark.parametrize("controls", [(), ("c",), ("c", "d")])
def test_whole_powers_of_an_evolution(power, controls):
    def circuit(x, is_power=True):
        qml.Hadamard("c")
        qml.Hadamard("d")
        step = qml.evolve(qml.X(0) + 0.4 * qml.Z(0), x if is_power else power * x)
        step = qml.ctrl(step, controls) if controls else step
        if is_power:
            qml.pow(step, power)
        return qml.expval(qml.Y(0) + qml.X("c"))

    node, reference = on_both(circuit)
    close(node(0.3), reference(0.3, False))
    close(derivative(node, 0.3, "autograd"), derivative(lambda x: node(x, False), 0.3, "autograd"))


def test_second_derivatives_under_torch_of_a_variance_that_no_gate_reaches():
    def circuit(x):
        qml.RY(x, 0)
        return qml.var(qml.X(1))

    node, _ = on_both(circuit)
    close(derivative(lambda x: x**2 * node(x), 0.4, "torch", order=2), 2)


def turned(angle):
    torch = pytest.importorskip("torch")
    qml.QubitUnitary(torch.matrix_exp(angle * torch.tensor([[0.0, -1], [1, 0]])), 0)
    return qml.expval(qml.Z(0))


def test_checking_a_matrix_in_single_precision_leaves_torchs_graph_alone():
    torch = pytest.importorskip("torch")
    node, _ = on_both(turned)
    for x in 0.4, 0.45, *np.arange(0.6, 2, 0.05):
        angle, seen = torch.tensor(float(x), requires_grad=True) * torch.ones(()), []
        angle.retain_grad()
        angle.register_hook(seen.append)
        node(angle).backward()
        close([angle.grad, *seen], [-2 * np.sin(2 * x)] * 2, 1e-3)
    close(node(angle).item(), np.cos(2 * x), 1e-5)  # Its graph has been freed.


def test_a_matrix_from_a_checkpoint_of_torch():
    torch = pytest.importorskip("torch")
    from torch.utils.checkpoint import checkpoint

    x = torch.tensor(1.0, requires_grad=True)
    on_both(turned)[0](checkpoint(torch.neg, x, use_reentrant=True)).backward()
    close(x.grad, -2 * np.sin(2), 1e-4)


def two_angles(x):
    qml.RY(x[0], 0)
    qml.CRX(x[1] * x[0], [0, 1])
    return qml.expval(qml.Z(0) @ qml.Z(1) + qml.X(0)), qml.probs([1])


@pytest.mark.parametrize("size", [1e-9, 1e-40])
@pytest.mark.parametrize("options", [{}, {"diff_method": "parameter-shift"}])
def test_products_of_a_hessian_with_small_vectors(jax, size, options):
    def products(node):
        def loss(x):
            mean, probabilities = node(x)
            return mean * probabilities[0]

        def slope(x):
            return jax.jvp(loss, (x,), (vector,))[1]

        forward = jax.jvp(jax.grad(loss), (point,), (vector,))[1]
        first, second = jax.jvp(slope, (point,), (vector / size,))
        return np.array([slope(point), first, second, *forward, *jax.grad(slope)(point)]) / size

    point, vector = jax.numpy.array([0.4, 0.9]), size * jax.numpy.array([1.0, -2.0])
    exact = qml.QNode(two_angles, qml.device("default.qubit"), diff_method="backprop")
    close(products(on_both(two_angles, max_diff=2, **options)[0]), products(exact))


def test_a_second_derivative_where_the_first_tangent_is_zero(jax):
    def slope(x):
        return jax.jvp(lambda y: node(y**2 + 0.4), (x,), (1.0,))[1]

    node, _ = on_both(cosine, max_diff=2)
    close(jax.jvp(slope, (0.0,), (1.0,))[1], -2 * np.sin(0.4))


@pytest.mark.parametrize("interface", INTERFACES)
def test_a_fable_of_equal_entries(interface):
    def circuit(x):
        qml.FABLE(qml.math.reshape(qml.math.stack([x, *[0 * x + 0.3] * 3]), (2, 2)), [0, 1, 2], 0)
        return qml.expval(qml.Z(0) + qml.X(1) @ qml.Z(0))

    ours, theirs = on_both(circuit)
    close(derivative(ours, 0.3, interface), (theirs(0.30001) - theirs(0.29999)) / 2e-5, 1e-8)


def test_a_batch_of_coefficients_in_an_evolution(jax):
    def circuit(x):
        qml.RY(0.3, 0)
        qml.evolve(qml.s_prod(x, qml.X(0)) + 0.5 * qml.Z(0) @ qml.Z(1), 0.3)
        return qml.expval(qml.Y(0))

    (ours, theirs), batch = on_both(circuit), np.array([0.1, 0.2])
    close(ours(batch), [theirs(each) for each in batch])
    close(np.diag(jax.jacobian(ours)(batch)), [jax.grad(theirs)(each) for each in batch])


@pytest.mark.parametrize("interface", ["autograd", "jax"])
@pytest.mark.parametrize("power", [lambda x: qml.U3(x, 1, 2, 0) ** 0.5, lambda x: qml.X(0) ** x])
def test_a_trained_power_that_is_only_a_matrix(interface, power):
    def circuit(x):
        power(x)
        return qml.expval(qml.Z(0))

    with pytest.raises(DeviceError, match="has no derivative; use"):
        derivative(on_both(circuit)[0], 0.4, interface)


def normalised(x, start, slope):
    state = qml.math.stack([a + b * x for a, b in zip(start, slope, strict=True)])
    return state / qml.math.sqrt(qml.math.sum(qml.math.real(state * qml.math.conj(state))))


WITH_ZEROS = {
    "padded": lambda x: qml.StatePrep(normalised(x, [3, 4, 0, 0], [1, -2, 0, 0]), [0, 1]),
    "signed": lambda x: qml.StatePrep(-normalised(x, [3, 0, 4, 0], [1, 0, -2, 0]), [0, 1]),
    "three terms": lambda x: qml.PrepSelPrep(
        qml.dot([0.3 + x, 2 * x - 0.5, 0.2 - x], [qml.X(2), qml.Y(2), qml.Z(2)]), [0, 1]
    ),
    "no phases": lambda x: qml.MultiplexerStatePreparation(
        normalised(x, [1, 5, 7, 4], [4j, 3j, 2j, 1j]), [0, 1]
    ),
    "multiplexed": lambda x: qml.MultiplexerStatePreparation(
        normalised(x, [3, 0, 4, 0], [1, 2, 3, 4]), [3, 4]
    ),
    "equal singular values": lambda x: qml.BlockEncode(0.3 * np.eye(2) + x * np.tri(2), [0, 1]),
    "row": lambda x: qml.BlockEncode(np.array([[0.1j, 0.2, 0]]) + x, [0, 1]),
}


@pytest.mark.parametrize(
    ("name", "interface"),
    [
        *((name, "autograd") for name in WITH_ZEROS),
        *((name, "torch") for name in ("padded", "signed")),
        *((name, "jit") for name in ("signed", "row")),
    ],
)
def test_gradients_at_zero_amplitudes_and_equal_singular_values(name, interface, request):
    def circuit(x):
        for wire in range(3):
            qml.Rot(0.4 + wire, 0.5 + wire, 0.2, wire)
        WITH_ZEROS[name](x)
        return qml.expval(qml.X(0) + qml.Y(1) + qml.X(1) @ qml.Z(2) + qml.X(4))

    ours, theirs = on_both(circuit)
    near, far = ((theirs(step) - theirs(-step)) / (2 * step) for step in (1e-3, 2e-3))
    if interface == "jit":
        jax = request.getfixturevalue("jax")
        close(jax.jit(ours)(0.0), theirs(0.0))
        found = jax.jit(jax.grad(ours))(0.0)
    else:
        found = derivative(ours, 0.0, interface)
    close(found, (4 * near - far) / 3, 1e-8)


def test_an_amplitude_that_leaves_zero_in_second_order_under_torch():
    def gate(x):
        qml.StatePrep(qml.math.exp(1j * x) * normalised(x**2, [1, 0], [0, 1]), 0)

    node, _ = with_gate(gate)
    close(derivative(node, 0.0, "torch"), 0)
    curvature = (node(np.array(1e-3)) - node(np.array(0.0))) * 2e6
    close(derivative(node, 0.0, "torch", order=2), curvature, 1e-5)


@pytest.mark.parametrize("wrap", ["checkpoint", "cond"])
def test_second_derivatives_from_outside_a_traced_function(jax, wrap):
    def wrapped(node):
        if wrap == "checkpoint":
            return jax.checkpoint(node)
        return lambda x: jax.lax.cond(x > 0, node, lambda y: y, x)

    close(jax.hessian(wrapped(on_both(cosine, max_diff=2)[0]))(0.4), -np.cos(0.4))
    with pytest.raises(ValueError, match="do not support JVP"):
        jax.hessian(wrapped(on_both(cosine)[0]))(0.4)
