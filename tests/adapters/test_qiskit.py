import numpy as np
import openfermion
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import ParameterVector, library
from qiskit.primitives import ObservablesArray, StatevectorEstimator
from qiskit.quantum_info import Operator, SparsePauliOp, random_hermitian, random_unitary
from qiskit_algorithms.gradients import ParamShiftEstimatorGradient

from qshard.adapters.operators import from_openfermion
from qshard.adapters.qiskit import Estimator, EstimatorGradient, Sampler, to_circuit, to_pauli_sum
from qshard.errors import InputError
from qshard.model import reference

STANDARD = library.get_standard_gate_name_mapping()
OPERATOR = SparsePauliOp(["XIZIIYII", "IIIZZIIX", "YYIIIIIZ", "I" * 8], [0.4, -1.1, 0.6, 3.0])


def close(found, expected, atol=1e-10):
    np.testing.assert_allclose(found, expected, atol=atol, rtol=0)


def assert_same_matrix(source):
    values = np.random.default_rng(0).uniform(0.2, 1, source.num_parameters)
    circuit = to_circuit(source)
    columns = [reference.state(circuit, values, e) for e in np.eye(1 << circuit.qubits)]
    close(np.transpose(columns), Operator(source.assign_parameters(values)).data, 1e-12)


@pytest.mark.parametrize("name", sorted(set(STANDARD) - {"measure", "reset", "delay"}))
def test_standard_gates(name):
    source = QuantumCircuit(4)
    source.append(STANDARD[name], [2, 0, 3, 1][: STANDARD[name].num_qubits])
    assert_same_matrix(source)


def test_composite_gates_expressions_and_phases():
    t = ParameterVector("t", 12)
    inner = QuantumCircuit(2, global_phase=t[10] / 3)
    inner.ry(t[2] * t[11] - 1, 1)
    inner.cx(1, 0)
    source = QuantumCircuit(4, global_phase=0.3)
    source.append(inner.to_gate(), [3, 1])
    source.append(inner.to_gate().control(2, ctrl_state=1, annotated=True), [0, 2, 1, 3])
    source.append(library.CUGate(t[0], 0.2, 0.3, t[1], ctrl_state=0), [2, 1])
    source.append(library.SXGate().power(-3, annotated=True), [2])
    source.append(library.RYGate(0.7).control(3, ctrl_state=5, annotated=False), [3, 0, 1, 2])
    source.append(library.PauliEvolutionGate(SparsePauliOp("XYZ"), t[3]), [1, 3, 0])
    source.unitary(random_unitary(8, seed=1), [2, 0, 3])
    source.barrier()
    source.rx((t[4] / t[5]).sin() + t[6] ** 2 - t[7].exp() + t[8].arccos() + 2 ** t[9], 0)
    assert_same_matrix(source)


@pytest.mark.parametrize("control_state", [0, 1])
@pytest.mark.parametrize("assign", [lambda t: 2 * t[0], lambda t: t[1], lambda t: 0.4])
def test_a_controlled_circuit_follows_assigned_parameters(assign, control_state):
    t = ParameterVector("t", 2)
    inner = QuantumCircuit(2, global_phase=t[0] / 3)
    inner.rx(t[0], 0)
    inner.cx(0, 1)
    source = QuantumCircuit(3)
    source.append(inner.to_gate().control(1, ctrl_state=control_state, annotated=False), [2, 0, 1])
    assert_same_matrix(source.assign_parameters({t[0]: assign(t)}))


def test_gates_that_qiskit_describes_in_its_own_way():
    source = QuantumCircuit(4)
    source.append(library.CUGate(0.1, 0.2, 0.3, 0.4).control(1, annotated=False), [2, 0, 1])
    source.append(library.PermutationGate([2, 0, 1]), [3, 0, 1])
    assert_same_matrix(source)


@pytest.mark.parametrize("spoil", [lambda c: c.reset(0), lambda c: (c.measure(0, 0), c.x(0))])
def test_circuits_that_are_not_unitary_are_refused(spoil):
    source = QuantumCircuit(1, 1)
    source.h(0)
    spoil(source)
    with pytest.raises(InputError, match="final measurements"):
        to_circuit(source)


def test_estimator_broadcasts_like_qiskits():
    source = library.efficient_su2(8, reps=1)
    values = np.random.default_rng(1).uniform(-2, 2, (2, source.num_parameters))
    observables = [[OPERATOR], ["ZIIIIIIX"], [{"IIIIIIYI": 0.5, "XXIIIIII": 2}]]
    pubs = [
        (source, observables, values),
        (source, ObservablesArray(observables), values),
        (source.assign_parameters(values[0]), OPERATOR),
    ]
    found, expected = (
        each.run(pubs).result() for each in (Estimator(ranks=3), StatevectorEstimator())
    )
    for ours, theirs in zip(found, expected, strict=True):
        assert ours.data.evs.shape == theirs.data.evs.shape
        close(ours.data.evs, theirs.data.evs)


def test_estimator_keeps_tiny_terms():
    operator = SparsePauliOp(["Z", "X"], [5e-9, 1.0])
    [result] = Estimator().run([(QuantumCircuit(1), operator)]).result()
    close(result.data.evs, 5e-9, 1e-20)


def test_gradient_follows_the_order_of_the_chosen_parameters():
    source = library.efficient_su2(8, reps=1)
    values = np.random.default_rng(2).uniform(-2, 2, source.num_parameters)
    job = (
        [source] * 2,
        [OPERATOR] * 2,
        [values] * 2,
        [None, [source.parameters[k] for k in (11, 2)]],
    )
    found = EstimatorGradient(ranks=3).run(*job).result()
    expected = ParamShiftEstimatorGradient(StatevectorEstimator()).run(*job).result()
    for ours, theirs in zip(found.gradients, expected.gradients, strict=True):
        close(ours, theirs)


def test_sampler_fills_each_register():
    first, second = ClassicalRegister(3, "first"), ClassicalRegister(2, "second")
    source = QuantumCircuit(QuantumRegister(8), first, second)
    source.rx(ParameterVector("t", 1)[0], 7)
    source.h(2)
    source.cx(2, 5)
    source.measure([7, 0, 2, 5], [first[0], first[1], *second])
    [result] = Sampler(seed=1, ranks=3).run([(source, [[0], [np.pi]])], shots=100).result()
    assert result.data.first.get_counts(0) == {"000": 100}
    assert result.data.first.get_counts(1) == {"001": 100}
    assert set(result.data.second.get_counts()) == {"00", "11"}


def test_samples_of_a_register_of_several_bytes():
    source = QuantumCircuit(14, 19)
    source.x([0, 5, 13])
    source.measure([13, 1, 0, 5, 13], [18, 17, 8, 7, 0])
    [result] = Sampler().run([source], shots=3).result()
    assert result.data.c.get_int_counts() == {1 << 18 | 1 << 8 | 1 << 7 | 1: 3}


def test_a_dense_operator_becomes_its_pauli_sum():
    matrix = random_hermitian(8, seed=3)
    operator = to_pauli_sum(matrix)
    columns = [reference.apply_terms(operator, e) + operator.constant * e for e in np.eye(8)]
    close(np.transpose(columns), matrix.data, 1e-13)


def test_openfermion_operators():
    source = openfermion.QubitOperator("X0 Y3", 0.5 + 0j)
    source.terms[((2, "Z"),)] = 5e-9
    assert sorted(from_openfermion(source).terms()) == [(5e-9, "Z2"), (0.5, "X0 Y3")]


@pytest.mark.parametrize(
    ("seed", "repeats"), [(1, True), (0, True), (np.random.default_rng(1), False), (None, False)]
)
def test_a_whole_number_as_the_seed_repeats_the_samples(seed, repeats):
    source = QuantumCircuit(6)
    source.h(range(6))
    source.measure_all()
    sampler = Sampler(seed=seed, ranks=1)
    results = [*sampler.run([source, source]).result(), *sampler.run([source]).result()]
    samples = {each.data.meas.array.tobytes() for each in results}
    assert len(samples) == (1 if repeats else 3)
