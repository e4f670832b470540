"""What `StatevectorEstimator` and `StatevectorSampler` accept gives their values, or is refused."""

from functools import reduce

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter, ParameterVector, library
from qiskit.primitives import StatevectorEstimator
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import (
    Pauli,
    PauliList,
    SparseObservable,
    SparsePauliOp,
    Statevector,
    random_unitary,
)
from qiskit.synthesis import LieTrotter, QDrift
from qiskit_algorithms.gradients import DerivativeType, LinCombEstimatorGradient

from qshard.adapters.qiskit import Estimator, EstimatorGradient, Sampler, to_circuit
from qshard.errors import InputError
from qshard.model import reference

A, B = Parameter("a"), Parameter("b")
FRUSTRATED = SparsePauliOp(["IXZ", "YZZ", "IIX", "III"], [0.3, 0.7, -0.4, 0.2])


class MatrixOnly(Gate):
    def __init__(self, angle):
        super().__init__("matrix_only", 1, [angle])

    def __array__(self, dtype=None, copy=None):
        return library.RXGate(float(self.params[0])).to_matrix()


def close(found, expected, atol=1e-10):
    np.testing.assert_allclose(found, expected, atol=atol, rtol=0, strict=True)


def after_a_layer(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    for qubit in range(gate.num_qubits):
        circuit.u(0.4 + qubit, 0.9, 0.3 * qubit, qubit)
    circuit.append(gate, circuit.qubits)
    return circuit


def assert_same_estimates(circuit, observables=None, values=None, atol=1e-10):
    rng = np.random.default_rng(0)
    if observables is None:
        labels = ["".join(row) for row in rng.choice([*"XYZ"], (12, circuit.num_qubits))]
        observables = SparsePauliOp(labels, rng.normal(size=12))
    if values is None:
        values = rng.uniform(-1, 1, (2, circuit.num_parameters))
    found, expected = (
        each.run([(circuit, observables, values)]).result()[0].data.evs
        for each in (Estimator(ranks=1), StatevectorEstimator())
    )
    close(found, expected, atol)


GATES = {
    "hamiltonian": library.HamiltonianGate(FRUSTRATED.to_matrix(), 2 * A),
    "evolution": library.PauliEvolutionGate(FRUSTRATED, A),
    "evolution of a list": library.PauliEvolutionGate([FRUSTRATED, Pauli("-XXI")], 0.8),
    "evolution of projectors": library.PauliEvolutionGate(SparseObservable("0+Y"), A),
    "matrix only": MatrixOnly(A),
    "numbers only": library.RVGate(A, 0.2, B),
    "root": library.RXXGate(A).power(0.5, annotated=True),
    "dirty ancillas": library.MCXVChain(3, dirty_ancillas=True),
    "three controls": library.C3XGate(),
    "absolute value": library.RYGate(abs(A - B)),
    "sign": library.RYGate(A.sign() * B),
    "conjugate": library.RYGate(A.conjugate()),
    "wide matrix": library.UnitaryGate(random_unitary(128, seed=1)),
}


@pytest.mark.parametrize("name", GATES)
def test_gates_without_a_plain_definition(name):
    assert_same_estimates(after_a_layer(GATES[name]))


@pytest.mark.parametrize("value", [3 * A, B, 0.4])
@pytest.mark.parametrize(
    "make",
    [
        lambda: library.XXMinusYYGate(A, 0.3).control(1, annotated=False),
        lambda: library.XXMinusYYGate(0.3, A).control(2, ctrl_state=1, annotated=False),
        lambda: library.XXMinusYYGate(A, 0.3).control(1, annotated=True),
        lambda: after_a_layer(library.RXGate(A)).to_gate().control(1, annotated=True),
        lambda: library.MSGate(2, A).inverse(annotated=True),
    ],
)
def test_assigned_parameters_reach_controlled_gates(make, value):
    circuit = after_a_layer(make())
    to_circuit(circuit)  # Fills Qiskit's caches of definitions.
    assert_same_estimates(circuit.assign_parameters({A: value}))


def test_an_expression_that_is_one_parameter_among_cancelled_ones():
    for _ in range(20):  # Qiskit's choice among them follows their random identities.
        t = ParameterVector("t", 4)
        circuit = after_a_layer(library.RXGate(t[0] - t[0] + t[2] + 0 * t[3] + 0 * t[1]))
        values = [0.1, 0.5, 0.9, 1.3]
        expected = Statevector(circuit.assign_parameters(values)).data
        close(reference.state(to_circuit(circuit), values), expected, 1e-14)


def test_the_gradient_by_a_gate_that_needs_numbers_is_refused():
    with pytest.raises(InputError, match=r"matrix_only.*bind"):
        job = [after_a_layer(MatrixOnly(A))], [SparsePauliOp("Z")], [[0.3]]
        EstimatorGradient().run(*job).result()


def ising_chain(spins):
    terms = [("ZZ", [k, k + 1], 1.0) for k in range(spins - 1)] + [("Y", [0], 0.2)]
    return SparsePauliOp.from_sparse_list(terms + [("X", [k], 0.7) for k in range(spins)], spins)


def test_a_wide_evolution_may_have_a_parameter_for_its_time():
    circuit = QuantumCircuit(10)
    circuit.ry(0.4, range(10))
    circuit.append(library.PauliEvolutionGate(ising_chain(9), Parameter("t")), range(9, 0, -1))
    assert_same_estimates(circuit, ising_chain(10), [[-0.05]])


def test_an_evolution_beyond_qiskit_s_simulator_is_its_formula_only_if_asked():
    circuit = after_a_layer(library.PauliEvolutionGate(chain := ising_chain(15), 0.3))
    with pytest.raises(InputError, match=r"15 qubits.*product_formulas=True"):
        Estimator().run([(circuit, chain)])
    found = Estimator(product_formulas=True).run([(circuit, chain)]).result()[0].data.evs
    close(found, Statevector(circuit.decompose()).expectation_value(chain).real)


def test_a_wide_evolution_is_exact():
    terms = [("ZZ", [k, k + 1], 1.0) for k in range(8)]
    commuting = SparsePauliOp.from_sparse_list(terms, 9)
    assert_same_estimates(after_a_layer(library.PauliEvolutionGate(commuting, 0.3)))
    field = SparsePauliOp.from_sparse_list([("X", [k], 1.0) for k in range(9)], 9)
    circuit = after_a_layer(library.PauliEvolutionGate(commuting + field, 0.3))
    assert_same_estimates(circuit)
    assert_same_estimates(circuit.decompose())
    with pytest.raises(InputError, match=r"do not commute.*decompose"):
        to_circuit(circuit)
    trotterised = to_circuit(circuit.decompose())
    close(reference.state(trotterised, []), Statevector(circuit.decompose()).data)


@pytest.mark.parametrize("filled", [1.0, 0.4, 0.03])
@pytest.mark.parametrize("phases", [0, 1j])
def test_prepared_states_keep_every_digit(filled, phases):
    rng = np.random.default_rng(1)
    vector = rng.normal(size=128) * 10.0 ** -rng.integers(12, size=128) * (rng.random(128) < filled)
    vector = vector * np.exp(phases * rng.normal(size=128))
    vector[37] = -1
    vector /= np.linalg.norm(vector)
    circuit = QuantumCircuit(7)
    circuit.initialize(vector, [3, 0, 6, 1, 5, 2, 4])
    close(reference.state(to_circuit(circuit), []), Statevector(circuit).data, 1e-15)


def test_a_matrix_that_was_rounded():
    rounded = random_unitary(4, seed=2).data.round(9)
    assert_same_estimates(after_a_layer(library.UnitaryGate(rounded)), atol=1e-7)


def test_a_reset_of_a_used_qubit():
    circuit = QuantumCircuit(2)
    circuit.ry(0.8, 0)
    circuit.cx(0, 1)
    circuit.initialize([0.6, 0.8], 0)
    [result] = Estimator().run([(circuit, ["IX", "ZI", "XI"])]).result()
    close(result.data.evs, np.array([0.96, np.cos(0.8), 0]))


def test_idle_qubits_of_a_wide_circuit():
    circuit = QuantumCircuit(100, 3)
    circuit.ry(A, 90)
    circuit.cx(90, 4)
    circuit.id(50)
    circuit.barrier()
    terms = [("ZZ", [4, 70], 1.0), ("XX", [4, 90], 2.0), ("ZX", [90, 99], 5.0)]
    operator = SparsePauliOp.from_sparse_list(terms, 100)
    [result] = Estimator(ranks=3).run([(circuit, operator, [0.3])]).result()
    close(float(result.data.evs), np.cos(0.3) + 2 * np.sin(0.3))
    [slopes] = EstimatorGradient().run([circuit], [operator], [[0.3]]).result().gradients
    close(slopes[0], 2 * np.cos(0.3) - np.sin(0.3))
    circuit.measure([4, 70, 90], [0, 1, 2])
    [result] = Sampler().run([(circuit, [np.pi])], shots=5).result()
    assert result.data.c.get_counts() == {"101": 5}


@pytest.mark.parametrize(
    ("observables", "shape"),
    [
        (PauliList(["XZ", "-YI"]), (3, 1)),
        ([PauliList(["XZ", "-YI"])] * 2, ()),
        ({Pauli("-ZZ"): 0.5, "XI": 2}, (2,)),
        (np.array([["XX"], ["ZI"]], object), (3,)),
        ("ZZ", (0,)),
        ([["ZZ"], ["XX"]], (0,)),
        ([], ()),
    ],
)
def test_forms_and_shapes_of_observables(observables, shape):
    values = np.random.default_rng(3).normal(size=(*shape, 1))
    assert_same_estimates(after_a_layer(library.RZXGate(A)), observables, values)


def test_the_precision_is_reported():
    estimator = Estimator(default_precision=0.1, seed=1)
    [result] = estimator.run([(QuantumCircuit(1), "Z")]).result()
    assert result.metadata["target_precision"] == estimator.default_precision == 0.1
    assert result.data.evs == 1


@pytest.mark.parametrize("kind", list(DerivativeType))
def test_each_part_of_the_derivative(kind):
    circuit = library.efficient_su2(3, reps=1)
    job = [circuit], [FRUSTRATED], [np.random.default_rng(4).normal(size=12)]
    expected = LinCombEstimatorGradient(StatevectorEstimator(), derivative_type=kind)
    found = EstimatorGradient(derivative_type=kind, ranks=1)
    close(*(each.run(*job).result().gradients[0] for each in (found, expected)))


def test_qiskits_gradients_run_on_the_estimator():
    job = [after_a_layer(library.RYGate(A))], [SparsePauliOp("X")], [[0.3]]
    estimators = Estimator(), StatevectorEstimator()
    close(*(LinCombEstimatorGradient(e).run(*job).result().gradients[0] for e in estimators))


def test_more_shots_than_one_query_returns():
    circuit = QuantumCircuit(1)
    circuit.h(0)
    circuit.measure_all()
    [result] = Sampler(seed=1, ranks=1).run([circuit], shots=(1 << 22) + 1000).result()
    bits = result.data.meas.array.ravel()
    assert len(bits) == (1 << 22) + 1000
    assert 400 < bits[-1000:].sum() < 600
    assert bits[-1000:].tolist() != bits[:1000].tolist()


def evolution(time):
    step = QuantumCircuit(3)
    step.append(library.PauliEvolutionGate(FRUSTRATED, time), step.qubits)
    return step


@pytest.mark.parametrize(
    "make",
    [
        lambda: evolution(1.1).to_gate().control(1, annotated=False),
        lambda: evolution(A).to_gate().control(1, annotated=False),
        lambda: evolution(1.1).to_gate().control(1, annotated=True),
        lambda: evolution(1.1).to_gate().control(2, ctrl_state=1, annotated=False).inverse(),
        lambda: library.phase_estimation(2, evolution(1.1)).to_gate(),
    ],
)
def test_a_controlled_evolution_is_what_qiskit_made_of_it(make):
    assert_same_estimates(after_a_layer(make()))


@pytest.mark.parametrize("logarithms", [3e-6 * np.sin(np.arange(16) ** 2), -1.7 * np.arange(16)])
def test_a_state_on_qubits_that_were_reset_keeps_every_digit(logarithms):
    vector = np.exp(logarithms) / np.linalg.norm(np.exp(logarithms))
    circuit, words = QuantumCircuit(4), ["IIIZ", "IZIX", "ZIII", "XIZI", "IIZZ"]
    circuit.h([0, 2])
    circuit.initialize(vector)
    [result] = Estimator(ranks=1).run([(circuit, words)]).result()
    expected = [Statevector(vector).expectation_value(Pauli(word)).real for word in words]
    close(result.data.evs, np.array(expected), 1e-13)


@pytest.mark.parametrize(
    ("gate", "data", "height"),
    [(library.RYGate(2 * A.arcsin()), 1, -1), (MatrixOnly(A), 0.5, np.cos(0.5))],
)
def test_a_parameter_that_is_not_asked_for_needs_no_derivative(gate, data, height):
    circuit = QuantumCircuit(1)
    circuit.append(gate, [0])
    circuit.ry(B, 0)
    job = EstimatorGradient(ranks=1).run([circuit], [SparsePauliOp("Z")], [[data, 0.7]], [[B]])
    close(job.result().gradients[0], np.array([-height * np.sin(0.7)]))


@pytest.mark.xfail(strict=True, reason="Qiskit drops the term before qshard is called")
def test_a_ready_pub_keeps_small_terms():
    pub = EstimatorPub.coerce((QuantumCircuit(2), SparsePauliOp(["ZI", "IZ"], [1, 4e-9])))
    close(float(Estimator(ranks=1).run([pub]).result()[0].data.evs), 1 + 4e-9)


def test_angles_that_print_alike():
    circuit, c = QuantumCircuit(2), Parameter("c")
    circuit.ry(A / -B * c, 0)
    circuit.ry(A / -(B * c), 1)
    assert_same_estimates(circuit, SparsePauliOp(["XI", "IX"], [1, 2]), [0.5, 0.9, 1.7])


@pytest.mark.parametrize(
    "angle",
    [
        lambda a, f, g: a + 0.07 * (f - 9e9) + 0 * g,
        lambda a, f, g: a - (g - f) / 3,
        lambda a, f, g: (f - g) + a,
        lambda a, f, g: abs(a * (f - g)) + 2 / (1 - a) ** 2,
    ],
)
def test_brackets_keep_their_digits(angle):
    circuit, values = QuantumCircuit(1), [0.3, 9e9 + 11.5, 9e9]
    circuit.ry(angle(*map(Parameter, "afg")), 0)
    [result] = Estimator(ranks=1).run([(circuit, "Z", values)]).result()
    close(float(result.data.evs), np.cos(angle(*values)), 1e-13)


@pytest.mark.parametrize("join", [lambda a, b: a + b, lambda a, b: b + a, lambda a, b: b - a])
def test_long_sums_of_parameters(join):
    terms = [(0.1 + k / 100) * each for k, each in enumerate(ParameterVector("t", 150))]
    assert_same_estimates(after_a_layer(library.RYGate(reduce(join, terms))))


@pytest.mark.parametrize("state", [0, 1])
@pytest.mark.parametrize("times", [1, 2])
def test_a_circuit_in_reverse_order(state, times):
    inner, turn = QuantumCircuit(2), library.XXMinusYYGate(0.5, 0.9)
    inner.ry(0.4, 0)
    inner.cx(0, 1)
    inner.rx(1.1, 1)
    circuit = QuantumCircuit(3)
    circuit.h(range(3))
    circuit.append(inner.to_gate().control(1, ctrl_state=state), range(3))
    assert turn.definition  # Only one that exists is reversed.
    circuit.append(turn, [0, 2])
    circuit.ry(0.8, range(3))
    for _ in range(times):
        circuit = circuit.reverse_ops()
    pub = circuit, SparsePauliOp(["ZIX", "YXI", "IZZ", "XII"], [1, 0.7, -0.4, 0.2])
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


@pytest.mark.parametrize("steps", [40, 400])
def test_an_angle_that_is_a_long_recurrence(steps):
    first, *later = ParameterVector("u", steps)
    circuit = QuantumCircuit(1)
    circuit.rx(reduce(lambda level, each: (level + each) / 2, later, first), 0)
    pub = circuit, SparsePauliOp("Z"), np.linspace(0, 1, steps)
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


@pytest.mark.parametrize("width", [2, 11])
@pytest.mark.parametrize("state", [0, 1])
def test_a_reversed_gate_that_is_controlled_again(width, state):
    inner, circuit = QuantumCircuit(width), QuantumCircuit(width + 2)
    inner.h(0)
    inner.cx(0, 1)
    inner.ry(0.4, 0)
    circuit.h([0, 1])
    once = inner.to_gate().control(1, annotated=False).reverse_ops()
    circuit.append(once.control(1, ctrl_state=state, annotated=False), circuit.qubits)
    pub = circuit, SparsePauliOp.from_sparse_list([("Z", [2], 1), ("XX", [2, 3], 1)], width + 2)
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


@pytest.mark.parametrize("angle", [1e-3, 1e-4, 1e-5])
def test_so_is_one_whose_gates_nearly_commute(angle):
    inner, circuit = QuantumCircuit(1), QuantumCircuit(3)
    inner.rx(angle, 0)
    inner.ry(angle, 0)
    circuit.x([0, 1])
    circuit.h(2)
    gate = controlled(controlled(inner.to_gate()).reverse_ops())
    for _ in range(20):
        circuit.append(gate, circuit.qubits)
    pub = circuit, SparsePauliOp("YII")
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


def controlled(gate, count=1):
    return gate.control(count, annotated=False)


def layers(width, depth):
    circuit = QuantumCircuit(width)
    for k in range(depth):
        circuit.ry(0.4 + k, 0)
        circuit.cx(0, 1)
        circuit.rx(0.1 * k, 0)
    return circuit.to_gate()


CONTROLLED = {
    "wide": lambda: controlled(layers(12, 2)),
    "twice": lambda: controlled(controlled(layers(11, 2))),
    "long": lambda: controlled(layers(2, 250), 4),
    "unbound": lambda: controlled(library.UGate(Parameter("a"), 0.5, 0.9), 2),
}


@pytest.mark.parametrize("name", CONTROLLED)
def test_a_reversed_gate_that_is_renamed(name):
    gate = CONTROLLED[name]()
    width = gate.num_qubits
    plain, circuit = QuantumCircuit(width), QuantumCircuit(width)
    plain.append(gate, plain.qubits)
    assert all(each.controls for each in to_circuit(plain).gates)  # Its base is still taken.
    gate = gate.reverse_ops()
    gate.name = "mine"
    circuit.ry(1.2, circuit.qubits)
    circuit.append(gate, circuit.qubits)
    operator = SparsePauliOp.from_sparse_list(
        [(p, [gate.num_ctrl_qubits], 1) for p in "XYZ"], width
    )
    pub = circuit, operator, [0.7] * circuit.num_parameters
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


def test_a_deep_angle_with_a_large_offset():
    first, *later = ParameterVector("u", 40)
    circuit, values = QuantumCircuit(1), np.array([5e9 + 0.3, *np.full(39, 0.01)])
    circuit.rx(reduce(lambda level, each: 0.99 * (level + each), later, first - 5e9), 0)
    pub = circuit, SparsePauliOp("Z"), values
    ours, theirs = (each.run([pub]).result()[0] for each in (Estimator(), StatevectorEstimator()))
    close(ours.data.evs, theirs.data.evs)


def test_commuting_terms_that_are_drawn_at_random_have_two_readings():
    terms = SparsePauliOp(["IZZ", "ZZI"], [1, 0.3])
    circuit = after_a_layer(library.PauliEvolutionGate(terms, 0.9, synthesis=QDrift(seed=1)))
    with pytest.raises(InputError, match="drawn at random"):
        to_circuit(circuit)
    close(reference.state(to_circuit(drawn := circuit.decompose())), Statevector(drawn).data)
    assert_same_estimates(circuit)


def test_commuting_terms_with_a_synthesis_of_ones_own_are_exact():
    class Idle(LieTrotter):
        def synthesize(self, evolution):
            return QuantumCircuit(evolution.num_qubits)

    terms = SparsePauliOp(["IZZ", "ZZI"], [1, 0.3])
    circuit = after_a_layer(library.PauliEvolutionGate(terms, 0.9, synthesis=Idle()))
    close(reference.state(to_circuit(circuit)), Statevector(circuit).data)
