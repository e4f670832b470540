import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp
from pennylane.exceptions import QuantumFunctionError
from scipy.stats import unitary_group

from qshard.adapters.pennylane import FixedHamiltonian, QshardDevice, to_pauli_sum
from qshard.adapters.pennylane.gates import GATE_NAMES, TapeTranslation, is_native
from qshard.cluster.client import Client
from qshard.errors import InputError
from qshard.model import reference
from tests.support.qnodes import WIRES, ansatz, both, close, hamiltonian, point


def example(name, rng):
    kind, wires = getattr(qml, name), [2, 0, 3, 1]
    if name == "QubitUnitary":
        return kind(unitary_group.rvs(8, random_state=2), wires[:3])
    if name == "FermionicDoubleExcitation":
        return kind(0.7, wires1=[2, 5, 0], wires2=[3, 6, 1])
    if name == "FermionicSingleExcitation":
        return kind(0.7, wires=wires)
    word = ["YXZ"] if name == "PauliRot" else []
    return kind(*rng.uniform(-3, 3, kind.num_params), *word, wires=wires[: kind.num_wires or 3])


@pytest.mark.parametrize("name", sorted(GATE_NAMES | {"QubitUnitary"}))
def test_native_gates_have_pennylanes_matrices(name):
    op = example(name, np.random.default_rng(3))
    for variant in op, qml.ops.Adjoint(op), qml.ops.Controlled(op, [4], [False]):
        assert is_native(variant)
        translated = TapeTranslation({wire: 6 - wire for wire in range(7)}, ())
        translated.extend([variant])
        columns = [reference.state(translated.circuit, translated.values, e) for e in np.eye(128)]
        close(np.transpose(columns), qml.matrix(variant, range(7)), 1e-13)


@pytest.mark.parametrize("device_vjp", [False, True])
def test_adjoint_gradient_matches_default_qubit(device_vjp):
    def energy(x):
        ansatz(x)
        return qml.expval(hamiltonian())

    ours, theirs = both(energy, diff_method="adjoint", device_vjp=device_vjp)
    close(ours(point()), theirs(point()))
    close(qml.grad(ours)(point()), qml.grad(theirs)(point()))


@pytest.mark.parametrize("device_vjp", [False, True])
def test_gradient_of_a_function_of_several_observables(device_vjp):
    def means(x):
        ansatz(x)
        matrix = np.array([[1, 2 - 1j], [2 + 1j, -3]])
        return qml.expval(hamiltonian()), qml.expval(qml.Hermitian(matrix, "z") @ qml.X(0))

    def loss(node):
        return lambda x: (lambda a, b: a * pnp.sin(b))(*node(x))

    ours, theirs = both(means, diff_method="adjoint", device_vjp=device_vjp)
    close(qml.grad(loss(ours))(point()), qml.grad(loss(theirs))(point()))


@pytest.mark.parametrize("device_vjp", [False, True])
def test_gradient_of_the_variance_of_a_sum(device_vjp):
    def moments(x):
        ansatz(x)
        return qml.var(hamiltonian()), qml.expval(qml.X(0))

    def loss(node):
        return lambda x: (lambda a, b: a * a + b)(*node(x))

    ours, theirs = both(moments, device_vjp=device_vjp)
    close(qml.grad(loss(ours))(point()), qml.grad(loss(theirs))(point()))


def test_a_fixed_hamiltonian_on_other_wires():
    def energy(x, observable):
        ansatz(x)
        return qml.expval(observable)

    wires = WIRES[::-1]
    fixed = FixedHamiltonian(
        to_pauli_sum(hamiltonian(), {w: k for k, w in enumerate(wires)}), wires
    )
    ours, theirs = both(energy)
    close(qml.grad(ours)(point(), fixed), qml.grad(theirs)(point(), hamiltonian()))


@pytest.mark.parametrize("device_vjp", [False, True])
def test_jitted_jax_gradient(device_vjp):
    jax = pytest.importorskip("jax")

    def energy(x):
        ansatz(x)
        return qml.expval(hamiltonian())

    ours, theirs = both(energy, diff_method="adjoint", device_vjp=device_vjp)
    jax.config.update("jax_enable_x64", True)
    close(jax.jit(jax.grad(ours))(np.array(point())), qml.grad(theirs)(point()))


def test_a_training_step_is_one_request_on_one_plan(monkeypatch):
    def energy(x):
        ansatz(x)
        return qml.expval(qml.Z("a") + 0.25 * qml.X(7))

    sessions, start_session = [], Client.session
    monkeypatch.setattr(Client, "session", lambda *a: sessions.append(1) or start_session(*a))
    node, _ = both(energy)
    with node.device.tracker as tracker:
        for seed in range(3):
            qml.grad(node)(point(seed))
        assert tracker.totals["execute_and_derivative_batches"] == 3
        assert "batches" not in tracker.totals
        node(point())
        assert tracker.totals["derivatives"] == 3
    assert len(sessions) == 1


def test_exact_measurements_keep_the_wire_order():
    def measured(x):
        ansatz(x)
        return (
            qml.state(),
            qml.probs(["q", "d", 0]),
            qml.probs(op=qml.X(3) @ qml.Y("a")),
            qml.var(hamiltonian()),
            qml.density_matrix([1, "a"]),
            qml.expval(qml.Projector(np.array([1, 0]), [7, "d"])),
        )

    for found, expected in zip(*(node(point()) for node in both(measured)), strict=True):
        close(found, expected)


def test_samples_in_one_basis_are_correlated_and_follow_the_seed():
    def bell():
        qml.H("a")
        qml.CNOT(["a", 7])
        qml.X("q")
        return qml.sample(qml.X("a")), qml.sample(qml.X(7)), qml.counts(wires=["q", "a", 7])

    first, second = (
        qml.set_shots(qml.QNode(bell, QshardDevice(WIRES, seed=5, ranks=ranks)), 200)()
        for ranks in (1, 3)
    )
    assert set(first[0]) == {-1, 1}
    assert first[0].tolist() == first[1].tolist() == second[0].tolist()
    assert set(first[2]) == {"100", "111"}


def test_trained_coefficients_need_parameter_shifts():
    def energy(x):
        qml.RY(x[0], "a")
        return qml.expval(qml.Hamiltonian([x[1]], [qml.Z("a")]))

    close(*(qml.grad(node)(point()) for node in both(energy)))
    with pytest.raises(QuantumFunctionError, match="does not support adjoint"):
        qml.grad(both(energy, diff_method="adjoint")[0])(point())


@pytest.mark.parametrize("device_vjp", [False, True])
def test_constants_that_autograd_marks_as_trainable(device_vjp):
    def energy(x):
        ansatz(x)
        qml.QubitUnitary(pnp.array([[0, 1j], [1, 0]]), 1)
        return qml.expval(qml.Hamiltonian(pnp.array([1.0, 2.0]), [qml.Z("a"), qml.Y(1)]))

    ours, theirs = both(energy, diff_method="adjoint", device_vjp=device_vjp)
    close(qml.grad(ours)(point()), qml.grad(theirs)(point()))


def test_a_device_without_wires_orders_them_as_default_qubit_does():
    def state():
        qml.Barrier([1, 5])
        qml.X(3)
        qml.RY(0.3, 1)
        return qml.state()

    close(*(qml.QNode(state, device)() for device in (QshardDevice(), qml.device("default.qubit"))))


def test_tiny_terms_survive():
    operator = to_pauli_sum(qml.Hamiltonian([5e-9] * 1000, [qml.Z(0) @ qml.X(2)] * 1000))
    [(coefficient, string)] = operator.terms()
    assert string == "Z0 X2"
    close(coefficient, 5e-6, 1e-18)


def test_an_operator_that_is_not_hermitian_is_refused():
    with pytest.raises(InputError, match="not Hermitian"):
        to_pauli_sum(qml.X(0) @ qml.Y(0))


def test_a_jax_that_pennylane_cannot_serve_is_named(monkeypatch):
    jax = pytest.importorskip("jax")
    monkeypatch.setattr(jax, "__version_info__", (0, 11, 2))
    monkeypatch.setattr(jax, "__version__", "0.11.2")

    @qml.qnode(qml.device("qshard.qubit", wires=1))
    def mean(angle):
        qml.RY(angle, 0)
        return qml.expval(qml.Z(0))

    for function in mean, jax.grad(mean), jax.jit(mean):
        with pytest.raises(qml.exceptions.DeviceError, match=r"JAX 0\.11\.2"):
            function(jax.numpy.array(0.3))
    close(mean(0.3), np.cos(0.3))
