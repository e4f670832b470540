"""A transpiled circuit that gets no sector is told a cause and a factor that Qiskit confirms."""

import re

import numpy as np
import pennylane as qml
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit import library
from qiskit.quantum_info import SparsePauliOp

import qshard
from qshard.adapters.qiskit import Estimator, to_circuit
from qshard.compiler.diagnosis.counts import find_leak
from qshard.compiler.diagnosis.rotations import as_rotations
from qshard.compiler.diagnosis.spread import spread_of
from qshard.compiler.lowering.lower import lower
from qshard.model import reference
from qshard.model.problem import Problem
from tests.support.random_problems import random_circuit
from tests.transpiled import judge, leaks
from tests.transpiled.corpus import recipe_for, sample_for

PAIRWISE = [0, 1, 3, 5, 6]
"""Seeds of the families whose blocks have two qubits."""


def sample_of(seed, **changes):
    chosen = {"qubits": 10, "idle": 0, "text": "memory", "free": False, "start": "determinant"}
    return sample_for(recipe_for(seed)._replace(**chosen | changes))


def planned(circuit, caplog, operator=None):
    caplog.clear()
    return qshard.plan(circuit, operator, ranks=1, gradient=False), caplog.text


def number(pattern, text):
    return float(re.search(pattern, text)[1].replace(",", ""))


def named_position(sample, text):
    """In Qiskit's circuit, where the global phase is no gate."""
    return int(number(r"gate (\d+),", text)) - (sample.transpiled.global_phase != 0)


def leak_of(sample):
    return judge.leak_of(sample, judge.state_of(sample, judge.values_for(sample)).data)


def pair_gates_between(circuit, first, second):
    """Those on the qubits of either."""
    qubits = {*circuit.data[first].qubits, *circuit.data[second].qubits}
    steps = circuit.data[min(first, second) : max(first, second)]
    return sum(len(step.qubits) > 1 and not qubits.isdisjoint(step.qubits) for step in steps)


@pytest.mark.parametrize("seed", range(20))
def test_a_count_s_mean_and_deviation_are_those_of_the_state(seed):
    circuit = random_circuit(np.random.default_rng(seed), 5, 12, 0, real=False)
    chances, ones = np.abs(reference.state(circuit)) ** 2, judge.ones_in([0, 2, 3], 32)
    spread, mean = spread_of(as_rotations(circuit), 0b1101), chances @ ones
    assert spread.mean == pytest.approx(mean, abs=1e-12)
    assert spread.deviation**2 == pytest.approx(chances @ ones**2 - mean**2, abs=1e-12)


@pytest.mark.parametrize("seed", PAIRWISE)
def test_a_wrong_angle_is_traced_to_its_block_and_measured(seed, caplog):
    sample, position, *_ = leaks.spoiled(sample_of(seed), leaks.one_angle, 1e-6)
    _, text = planned(sample.circuit(), caplog)
    assert pair_gates_between(sample.transpiled, position, named_position(sample, text)) <= 8
    assert 1 / 2 < number(r"about (\S+)\. ", text) / leak_of(sample) < 4
    assert "digits" not in text


@pytest.mark.parametrize("fault", [leaks.stray_gate, leaks.in_the_start])
@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 5, 9])
def test_without_the_named_gate_the_circuit_conserves_and_saves_the_factor(seed, fault, caplog):
    sample, *_ = leaks.spoiled(sample_of(seed), fault, 1e-3)
    before, text = planned(sample.circuit(), caplog)
    assert "Without it, the circuit does" in text
    del sample.transpiled.data[named_position(sample, text)]
    assert leak_of(sample) < judge.EXACT
    after, silence = planned(sample.circuit(), caplog)
    saved = before.disk_per_save_bytes / after.disk_per_save_bytes
    assert number(r"is ([\d.,]+) times the memory", text) == pytest.approx(saved, abs=0.06)
    assert after.storage == "sector" and not silence


@pytest.mark.parametrize(("seed", "scale"), [(0, 1e-3), (0, 1e-4), (3, 1e-2), (3, 1e-3)])
def test_blocks_that_qiskit_approximated_get_advice_that_works(seed, scale, caplog):
    choices = {"basis": "cz,rz,sx,x", "coupling": "line", "scale": scale}
    sample = sample_of(seed, level=3, **choices)
    before, text = planned(sample.circuit(), caplog)
    assert 1 / 3 < number(r"about (\S+)\. ", text) / leak_of(sample) < 10
    assert "transpile at level 0" in text and "digits" not in text
    after, silence = planned(sample_of(seed, level=1, **choices).circuit(), caplog)
    saved = before.disk_per_save_bytes / after.disk_per_save_bytes
    assert saved / 8 < number(r"at least ([\d.,]+) times", text) < saved + 0.06
    assert after.storage == "sector" and not silence


def test_a_transpiled_file_with_nine_digits_is_told_so(caplog):
    text = qasm2.dumps(sample_of(5, level=3, coupling="line", basis="cz,rz,sx,x").transpiled)
    short = re.sub(r"\d\.\d{10,}", lambda found: f"{float(found[0]):.9f}", text)
    assert not planned(qshard.parse_qasm(text), caplog)[1]
    assert "too few digits" in planned(qshard.parse_qasm(short), caplog)[1]


@pytest.mark.parametrize("seed", range(11))
def test_no_gate_is_blamed_in_a_circuit_that_conserves(seed):
    """As if lowering had proved nothing. The Hamiltonian's hopping shows the spins."""
    sample = sample_for(recipe_for(seed)._replace(text="memory", idle=0, start="singlets"))
    circuit = sample.circuit()
    hops = [f"X{group[0]} X{other}" for group, _ in sample.counts for other in group[1:]]
    problem = Problem(circuit, qshard.PauliSum.from_terms((1.0, each) for each in hops))
    leak = find_leak(problem, replace(lower(qshard.Circuit(circuit.qubits)), conserved=()))
    assert leak.cause == "unproved"
    found = {
        mask: (mask & leak.conserving.initial).bit_count() for mask in leak.conserving.conserved
    }
    assert found == {sum(1 << q for q in group): ones for group, ones in sample.counts}


@pytest.mark.parametrize("scale", [None, 1.0, 1e-3])
@pytest.mark.parametrize("flipped", [[], [0, 3, 4, 9]])
def test_nothing_is_said_of_circuits_that_conserve_nothing(scale, flipped, caplog):
    cost = SparsePauliOp.from_sparse_list([("ZZ", [q, (q + 5) % 12], 1) for q in range(12)], 12)
    for body in (
        library.efficient_su2(12),
        library.real_amplitudes(12, reps=1),
        library.n_local(12, "ry", "cz", "linear"),
        library.qaoa_ansatz(cost, reps=2),
        library.zz_feature_map(12, entanglement="linear"),
        library.quantum_volume(12, 3, seed=1),
        library.QFTGate(12).definition,
    ):
        circuit = QuantumCircuit(12)
        for qubit in flipped:
            circuit.x(qubit)
        if scale:
            values = scale * np.random.default_rng(0).normal(size=body.num_parameters)
            body = body.assign_parameters(values)
        assert not planned(to_circuit(circuit.compose(body)), caplog)[1], body.name


def test_single_calls_and_adapters_warn_once_if_the_state_is_large(caplog, cluster):
    def circuit_of(qubits, angle):
        circuit = QuantumCircuit(qubits)
        circuit.x([0, 5])
        for qubit in 2 * list(range(qubits - 1)):
            circuit.append(library.XXPlusYYGate(angle), [qubit, qubit + 1])
        circuit.h(4)
        return circuit

    for qubits in 12, 22:
        qshard.evaluate(
            to_circuit(circuit_of(qubits, 0.3)), qshard.PauliSum.from_terms([(1, "Z0")])
        )
    assert [each.count("h on qubit 4") for each in caplog.messages if "gate" in each] == [1]
    caplog.clear()
    for angle in 0.3, 0.4:
        Estimator(cluster=cluster).run([(circuit_of(22, angle), "Z" * 22)]).result()
    assert caplog.text.count("h on qubit 4") == 1

    @qml.qnode(qml.device("qshard.qubit", wires=22, cluster=cluster))
    def energy():
        qml.BasisState(np.array([1, 1]), [0, 5])
        for wire in range(21):
            qml.SingleExcitation(0.9, [wire, wire + 1])
        qml.RX(0.2, 9)
        return qml.expval(qml.Z(0))

    energy()
    assert re.search(r"rx on qubit \d+, does not conserve", caplog.text)
