"""What `default.qubit` accepts gives its values, or is refused by name.

Derivatives are compared with finite differences of its values, since some of its own are wrong.
"""

import subprocess
import sys

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp
from pennylane.exceptions import DeviceError
from scipy.sparse import csr_matrix
from scipy.stats import unitary_group

from qshard.adapters.pennylane import QshardDevice
from qshard.errors import InputError
from tests.support.qnodes import close

WIRES = ["b", 5, "a", 0]
UNITARY = unitary_group.rvs(4, random_state=3)
HERMITIAN = UNITARY + UNITARY.conj().T


class U1(qml.operation.Operation):
    """A user's gate, which shares only its name with PennyLane's."""

    @staticmethod
    def compute_matrix(angle):
        return qml.RY.compute_matrix(angle)


def entangle():
    for k, wire in enumerate(WIRES):
        qml.Rot(0.3 + k, 0.5 + 0.4 * k, 0.2 * k, wire)
        qml.CNOT([wire, WIRES[k - 1]])


def frustrated():
    return qml.dot([0.3, 0.7, 0.2], [qml.X("b") @ qml.Z(5), qml.Y("a"), qml.Z("b")])


def with_zeros(x):
    return qml.math.stack([0 * x, qml.math.cos(x), qml.math.sin(x), 0 * x])


def nodes(function, **options):
    ours = qml.QNode(function, QshardDevice(WIRES, ranks=1), **options)
    return ours, qml.QNode(function, qml.device("default.qubit", WIRES))


def slope(function, x=0.0):
    weights = {1: 4 / 5, 2: -1 / 5, 3: 4 / 105, 4: -1 / 280}
    steps = (w * (function(x + k / 200) - function(x - k / 200)) for k, w in weights.items())
    return 200 * sum(steps)


def scalar(node):
    def total(x):
        flat = qml.math.reshape(node(x), (-1,))
        mixed = qml.math.real(flat) + 0.7 * qml.math.imag(flat)
        return qml.math.sum(mixed * np.cos(np.arange(len(flat))))

    return total


@pytest.fixture
def jax():
    module = pytest.importorskip("jax")
    module.config.update("jax_enable_x64", True)
    return module


STATES = {
    "zeros": lambda x: qml.StatePrep(with_zeros(x), [5, "b"]),
    "changing norm": lambda x: qml.StatePrep((1 + x) * with_zeros(x), [5, "b"]),
    "batch": lambda x: qml.StatePrep(qml.math.stack([with_zeros(x), with_zeros(2 * x)]), [0, 5]),
    "controlled batch": lambda x: qml.ctrl(STATES["batch"], "a", control_values=0)(x),
}
GATES = {
    "matrix": lambda x: qml.QubitUnitary(qml.RY.compute_matrix(x), 5),
    "two-qubit matrix": lambda x: qml.QubitUnitary(qml.IsingXY.compute_matrix(x), [0, "b"]),
    "special unitary": lambda x: qml.SpecialUnitary(x * np.arange(3), 5),
    "evolution": lambda x: qml.evolve(frustrated(), x),
    "generator": lambda x: qml.evolve(qml.s_prod(x, qml.X(5)) + qml.Z(5), 0.7),
    "dense generator": lambda x: qml.evolve(qml.Hermitian(HERMITIAN, [5, 0]), x),
    "negative power": lambda x: qml.pow(qml.Rot(0.1, x, 0.2, 5), -2),
    "controlled": lambda x: qml.ctrl(qml.U3(x, 2 * x, 0.3, 5), [0, "a"], [0, 1]),
    "controlled orbitals": lambda x: qml.ctrl(qml.FermionicSWAP(x, [5, "b"]), 0),
    "phase": lambda x: qml.GlobalPhase(x, 0),
    "batch of angles": lambda x: qml.RX(x * np.arange(3), 5),
    "own": lambda x: U1(x, wires=5),
}


def energy_with(name):
    def energy(x):
        if name in GATES:
            entangle()
        (STATES | GATES)[name](x)
        entangle()
        return qml.expval(frustrated())

    return energy


@pytest.mark.parametrize("method", ["best", "parameter-shift"])
@pytest.mark.parametrize("name", [*STATES, *GATES])
def test_gradients_where_decompositions_are_singular(name, method):
    ours, theirs = map(scalar, nodes(energy_with(name), diff_method=method))
    close(ours(0.0), theirs(0.0))
    close(qml.grad(ours)(pnp.array(0.0)), slope(theirs))


@pytest.mark.parametrize("name", ["zeros", "matrix", "generator"])
def test_compiled_gradients_and_hessians(name, jax):
    ours, theirs = nodes(energy_with(name))
    close(jax.jit(jax.grad(ours))(0.0), slope(theirs))
    close(jax.hessian(ours)(0.0), slope(lambda x: slope(theirs, x)), 1e-8)


@pytest.mark.parametrize("max_diff", [1, 2])
def test_second_derivatives_of_several_means(max_diff, jax):
    def means(x):
        qml.RY(x, 5)
        qml.RX(2 * x, 0)
        return qml.expval(0.5 * qml.Z(5) + qml.X(5)), qml.expval(qml.Z(0))

    node, _ = nodes(means, max_diff=max_diff)
    expected = -0.5 * np.cos(0.3) - np.sin(0.3) - 4 * np.cos(0.6)
    close(qml.grad(qml.grad(lambda x: sum(node(x))))(pnp.array(0.3)), expected)
    close(jax.hessian(lambda x: sum(node(x)))(0.3), expected)
    with pytest.raises(DeviceError, match="max_diff"):
        jax.hessian(nodes(means, diff_method="adjoint")[0])(0.3)


def test_second_derivatives_under_torch():
    torch = pytest.importorskip("torch")
    point, energy = torch.tensor(0.3, dtype=torch.float64), energy_with("controlled")
    for max_diff in 1, 2:
        close(
            *(torch.autograd.functional.hessian(f, point) for f in nodes(energy, max_diff=max_diff))
        )


MEASUREMENTS = {
    "entropy": lambda x: qml.vn_entropy([0, "b"], log_base=2),
    "mutual information": lambda x: qml.mutual_info([0], [5]),
    "purity": lambda x: qml.purity([5]),
    "density matrix": lambda x: qml.density_matrix([0, 5]),
    "matrix": lambda x: qml.expval(qml.Hermitian(x * HERMITIAN, [0, 5]) @ qml.X("a")),
    "matrix variance": lambda x: qml.var(qml.Hermitian(x * HERMITIAN + np.diag(range(4)), [0, 5])),
    "marked matrix": lambda x: qml.var(qml.Hermitian(pnp.array(HERMITIAN), [0, 5])),
    "projector": lambda x: qml.expval(qml.Projector(with_zeros(x), [0, 5])),
    "exponential": lambda x: qml.expval(qml.exp(qml.X(5), x)),
}


@pytest.mark.parametrize("name", MEASUREMENTS)
def test_measurements_that_shifts_alone_get_wrong(name):
    def measured(x):
        entangle()
        qml.IsingXX(x, [5, "a"])
        return MEASUREMENTS[name](x)

    ours, theirs = nodes(measured)
    close(ours(0.4), theirs(0.4))
    close(qml.grad(scalar(ours))(pnp.array(0.4)), slope(scalar(theirs), 0.4), 1e-9)


def test_entropies_of_a_wide_state_with_idle_wires():
    @qml.qnode(QshardDevice(30, ranks=1))
    def measured():
        qml.RY(0.9, 12)
        for wire in range(12, 29):
            qml.CNOT([wire, wire + 1])
        return qml.vn_entropy([20]), qml.mutual_info([13], [29]), qml.purity([14, 15])

    weights = np.array([np.cos(0.45), np.sin(0.45)]) ** 2
    entropy = -weights @ np.log(weights)
    close(measured(), [entropy, entropy, weights @ weights])


@pytest.mark.parametrize(
    "gate",
    [
        lambda: qml.QubitUnitary(csr_matrix(UNITARY), [0, 5]),
        lambda: qml.pow(qml.RX(7.0, 5), 0.5),
        lambda: qml.ctrl(qml.QubitUnitary(np.stack([UNITARY, UNITARY.T]), [0, 5]), "a", 0),
        lambda: qml.DiagonalQubitUnitary(np.exp(1e-9j * np.arange(4)), [0, 5]),
        lambda: qml.exp(1j * frustrated(), 0.4),
        lambda: qml.StatePrep(csr_matrix(UNITARY[0]), [0, 5]),
    ],
)
def test_fixed_gates(gate):
    def state():
        entangle()
        gate()
        return qml.state()

    if isinstance(gate(), qml.StatePrep):  # `default.qubit` takes only dense ones after a gate.
        dense = qml.matrix(qml.MottonenStatePreparation(UNITARY[0], [0, 5]), WIRES)
        expected = dense @ qml.matrix(entangle, WIRES)()[:, 0]
    else:
        expected = nodes(state)[1]()
    close(nodes(state)[0](), expected, 1e-13)


@pytest.mark.parametrize("form", [np.array, pnp.array, csr_matrix])
def test_a_state_with_tiny_amplitudes(form):
    vector = np.zeros(16, complex)
    vector[[2, 7, 9]] = 3e-9j, -1, 1e-13

    def state():
        qml.StatePrep(form(vector), WIRES)
        return qml.state()

    close(nodes(state)[0](), vector, 1e-15)


def test_a_few_determinants_on_many_wires():
    vector = csr_matrix(([0.6, -0.8], ([0, 0], [0b1111 << 16, 0b1111])), (1, 1 << 20))

    @qml.qnode(QshardDevice(20, ranks=1))
    def measured(x):
        qml.StatePrep(vector, range(20))
        qml.RY(x, 0)
        return qml.expval(qml.Z(0) + qml.Projector([0] * 8 + [1] * 4, range(8, 20)))

    close(qml.grad(measured)(pnp.array(0.5)), -0.28 * np.sin(0.5))
    close(measured(0.0), 0.28 + 0.64)


def test_a_matrix_in_single_precision():
    def energy(matrix):
        qml.QubitUnitary(matrix, [0, 5])
        return qml.expval(qml.X(5))

    ours, theirs = nodes(energy)
    close(ours(UNITARY.astype(np.complex64)), theirs(UNITARY), 1e-6)


def test_a_measurement_in_the_middle_needs_no_spare_wire():
    def measured(x):
        qml.RY(x, 0)
        qml.cond(qml.measure(0, reset=True), qml.X)(1)
        return qml.probs()

    node = qml.QNode(measured, QshardDevice(2, ranks=1))
    close(node(0.8), [np.cos(0.4) ** 2, np.sin(0.4) ** 2, 0, 0])
    close(qml.grad(lambda x: node(x)[1])(pnp.array(0.8)), np.sin(0.8) / 2)


@pytest.mark.parametrize(
    ("gate", "message"),
    [
        (lambda: qml.StatePrep([1.0, 1.0], 0), "norm 1.41"),
        (lambda: qml.QubitUnitary(np.ones((2, 2)), 0), "from unitary"),
        (lambda: qml.exp(qml.X(0), 0.5), "not unitary"),
        (lambda: qml.DepolarizingChannel(0.1, 0), "DepolarizingChannel"),
        (
            lambda: qml.evolve(sum(qml.X(k) + qml.Z(k) @ qml.Z(k + 1) for k in range(12)), 0.3),
            "TrotterProduct",
        ),
    ],
)
def test_refusals_name_their_cause(gate, message):
    def measured():
        gate()
        return qml.expval(qml.Z(0))

    with pytest.raises((DeviceError, InputError), match=message):
        qml.QNode(measured, QshardDevice())()


def test_loading_the_device_changes_nothing_in_pennylane():
    program = """
import sys, pennylane
def members():
    modules = [m for name, m in list(sys.modules.items()) if name.startswith("pennylane")]
    return {(m.__name__, k): v for m in modules for k, v in vars(m).items() if callable(v)}
before = members()
pennylane.device("qshard.qubit")
after = members()
assert not [key for key in before if after[key] is not before[key]]
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_vmap_outside_jit(jax):
    ours, theirs = nodes(energy_with("controlled"))
    points = np.array([0.2, 0.9])
    close(jax.vmap(jax.grad(ours))(points), [slope(theirs, x) for x in points])


def test_a_gradient_by_the_entries_of_a_gate_is_refused(jax):
    def energy(matrix):
        qml.QubitUnitary(matrix, 0)
        return qml.expval(qml.X(0))

    node, _ = nodes(energy)
    for gradient, identity in (qml.grad, pnp.eye(2)), (jax.grad, np.eye(2)):
        with pytest.raises(DeviceError, match="entries of a QubitUnitary"):
            gradient(node)(identity)


def test_seeds_of_default_qubit(jax):
    def samples(seed):
        np.random.seed(1)
        device = QshardDevice(1, seed=seed, ranks=1)
        return qml.QNode(lambda: qml.sample(qml.X(0)), device, shots=64)().tolist()

    assert samples("global") == samples("global")
    assert samples(jax.random.key(1)) == samples(jax.random.PRNGKey(1)) != samples(2)


@pytest.mark.parametrize("wrap", [lambda op: op, qml.adjoint, lambda op: qml.pow(op, 3)])
@pytest.mark.parametrize("value", [0, 1])
def test_samples_of_an_observable_with_an_open_control(wrap, value):
    def circuit():
        qml.X(1)
        qml.H(1)
        return qml.expval(wrap(qml.ctrl(qml.X(1), [0], control_values=[value])))

    found = qml.QNode(circuit, qml.device("qshard.qubit", wires=2), shots=20)()
    assert found == (1 if value else -1)


def test_samples_of_an_open_control_inside_an_exponential():
    def circuit():
        qml.X(1)
        return qml.expval(qml.exp(qml.ctrl(qml.Z(1), [0], control_values=[0]), 0.5))

    found = qml.QNode(circuit, qml.device("qshard.qubit", wires=2), shots=20)()
    assert found == pytest.approx(np.exp(-0.5))


@pytest.mark.parametrize(
    "around",
    [
        lambda op: op + qml.X(2) + qml.Z(2),
        lambda op: op @ (qml.X(2) @ qml.Z(2) @ qml.X(2)),
        lambda op: qml.exp(0.3 * op + qml.X(2) + qml.Z(2), -0.5) @ qml.Z(3),
        lambda op: op + qml.ctrl(qml.X(1), [0]) + qml.X(2) @ qml.X(1),
        lambda op: qml.prod(qml.H(1), op, qml.H(1)),
    ],
)
def test_samples_of_an_open_control_among_overlapping_parts(around):
    observable = around(qml.ctrl(qml.Z(1), [0], control_values=[0]))
    values, vectors = np.linalg.eigh(qml.matrix(observable, wire_order=range(4)))

    def circuit(state):
        qml.StatePrep(state, range(4))
        return qml.sample(observable)

    node = qml.QNode(circuit, QshardDevice(4, seed=0, ranks=1), shots=5)
    close([node(state) for state in vectors.T], np.outer(values, np.ones(5)))
