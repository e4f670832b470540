"""Determinants are never put in front of a start that the circuit prepares itself."""

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector

import qshard
from qshard.adapters.qiskit import to_circuit
from qshard.formats import parse_qasm, write_qasm
from qshard.model.superposition import superposition_gates

START = {"200": 0.9, "020": -0.3j, "002": 0.2, "ab0": 0.1}
PLAIN = qshard.build_ansatz("uccsd", qshard.load_molecule("lih", active_space=(2, 3))).circuit
ONE_MOVE = {"200": 0.8, "ab0": 0.6}
REFERENCE = qshard.CircuitBuilder(6).x(0).x(1).build()
HEADER = 'OPENQASM 3.0; include "stdgates.inc"; input float t; qubit[4] q;'


@pytest.mark.parametrize("is_exported", [False, True])
def test_a_start_is_not_applied_twice(is_exported):
    once = qshard.start_from(START, PLAIN)
    once = parse_qasm(write_qasm(once)) if is_exported else once
    assert qshard.start_from(START, once).gates == once.gates
    for other in {"200": 1}, {"200": 0.8, "020": 0.6}:
        with pytest.raises(qshard.InputError, match="other determinants"):
            qshard.start_from(other, once)


@pytest.mark.parametrize("flip", ["U(pi, 0, pi) {0};", "rx(3.14159) {0};", "sx {0}; sx {0};"])
def test_a_reference_of_other_gates_is_refused_though_nothing_is_conserved(flip):
    circuit = parse_qasm(HEADER + flip.format("q[0:1]") + "h q; ry(t) q; cz q[0], q[2];")
    with pytest.raises(qshard.InputError, match="fills 2 of its qubits"):
        qshard.start_from({"20": 0.8, "02": 0.6}, circuit)


@pytest.mark.parametrize("opening", ["h q;", "x q[0:1]; ry(0.3) q;", "ry(t/3) q; rx(pi) q[0:1];"])
def test_other_fixed_gates_stay_behind_the_start(opening):
    circuit = parse_qasm(HEADER + opening + "ry(t) q; cz q[0], q[2];")
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-9:] == circuit.gates[-9:]


def exported(circuit):
    return parse_qasm(write_qasm(circuit))


def bound(circuit):
    return circuit.bind([0.3] * len(circuit.parameters))


@pytest.mark.parametrize("form", [lambda circuit: circuit, exported])
@pytest.mark.parametrize("rest", [REFERENCE, PLAIN])
@pytest.mark.parametrize(
    "start",
    [
        START,
        {"200": 0.8, "002": -0.6},
        {"ab0": 0.8, "ba0": 0.6},
        {"200": 0.8, "ab0": 0.6j},
        {"200": 0.8, "ab0": 0.4, "ba0": 0.3, "020": 0.2},
    ],
)
def test_a_start_without_parameters_is_not_given_another(start, rest, form):
    once = form(bound(qshard.start_from(start, rest)))
    assert qshard.start_from(start, once).gates == once.gates
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from({"200": 0.8, "020": 0.6}, once)


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("name", ["uccsd", "kupccgsd", "givens", "lucj"])
def test_bound_excitations_stay_behind_the_start(name, order):
    molecule = qshard.load_molecule("lih", active_space=(2, 3))
    circuit = exported(bound(qshard.build_ansatz(name, molecule, spin_order=order).circuit))
    rest = circuit.gates[2:]
    if (name, order) == ("givens", "blocked"):  # Its first rotation has the gates of a start.
        with pytest.raises(qshard.InputError, match="leave out the X gates"):
            qshard.start_from(START, circuit, order)
        circuit = replace(circuit, gates=rest)
    assert qshard.start_from(START, circuit, order).gates[-len(rest) :] == rest


@pytest.mark.parametrize(
    "move",
    [
        "cx q[2], q[0]; cry(0.0) q[0], q[2]; cx q[2], q[0];",
        "cx q[0], q[2]; cry(0.0) q[2], q[0]; cx q[0], q[2];",
        "cx q[0], q[1]; cry(0.3) q[1], q[2];",
    ],
)
def test_a_fixed_rotation_that_no_start_has_stays(move):
    circuit = parse_qasm(HEADER + f"x q[0:1]; {move} cx q[1], q[3]; cry(t) q[3], q[1];")
    rest = circuit.gates[2:]
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-len(rest) :] == rest


@pytest.mark.parametrize("wires", [range(5, -1, -1), [3, 0, 5, 1, 4, 2]])
@pytest.mark.parametrize("other", [0b1100, 0b1001])
def test_a_start_on_wires_in_any_order_is_refused(wires, other):
    start = superposition_gates(np.array([0b11, other]), np.array([0.8, -0.6], complex), wires)
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(START, replace(PLAIN, gates=[*start, *PLAIN.gates[2:]]))


def test_a_start_that_moves_one_electron_is_refused_before_parameters():
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(START, exported(qshard.start_from(ONE_MOVE, PLAIN)))


def test_a_start_that_moves_one_electron_is_written_as_a_bound_excitation():
    once = exported(qshard.start_from(ONE_MOVE, REFERENCE))
    angle = once.gates[3].angles[0]
    bound_move = qshard.CircuitBuilder(6).x(0).x(1).single_excitation(angle, 1, 3).build()
    assert once.gates == exported(bound_move).gates


def test_a_start_that_moves_one_electron_is_not_given_another():
    once = exported(qshard.start_from(ONE_MOVE, REFERENCE))
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from({"200": 0.8, "020": 0.6}, once)


@pytest.mark.parametrize("form", [lambda circuit: circuit, exported])
def test_no_random_start_is_given_another(form):
    rng = np.random.default_rng(0)
    for _ in range(100):
        electrons, count = rng.integers(1, 5), rng.integers(2, 5)
        states = rng.permutation([k for k in range(64) if k.bit_count() == electrons]).tolist()
        values = rng.choice([1, -1, 1, -1, 1j], count) / np.sqrt(count)
        start = dict(zip(states, values, strict=False))
        once = form(qshard.start_from(start, qshard.Circuit(6)))
        with pytest.raises(qshard.InputError, match="other determinants"):
            qshard.start_from({states[0]: 0.6, states[-1]: 0.8}, once)


def test_the_beginning_of_a_longer_start_is_not_taken_for_the_given_one():
    shorter = {0b0001: 0.8, 0b0010: 0.6}
    first = qshard.start_from(shorter, qshard.Circuit(4))
    _, *second = superposition_gates(np.array([0b0010, 0b0100]), np.array([0.8, 0.6]), range(4))
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(shorter, replace(first, gates=first.gates + second))


def test_a_frozen_givens_rotation_is_named_and_stays_without_the_x_gates():
    gates = "cx q[2], q[0]; cry(0.3) q[0], q[2]; cx q[2], q[0]; cx q[1], q[3]; cry(t) q[3], q[1];"
    with pytest.raises(qshard.InputError, match=r"by a fixed angle.*leave out the X gates"):
        qshard.start_from({"20": 0.8, "02": 0.6}, parse_qasm(HEADER + "x q[0:1];" + gates))
    circuit = parse_qasm(HEADER + gates)
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-5:] == circuit.gates


def foreign_start(kind):
    circuit = QuantumCircuit(6)
    if kind == "exported":
        return circuit.compose(qasm3.loads(write_qasm(qshard.start_from(ONE_MOVE, REFERENCE))))
    if kind == "amplitudes":
        circuit.prepare_state(0.8 * np.eye(16)[3] + 0.6 * np.eye(16)[12], range(4))
        return circuit
    circuit.x([0, 1])
    if kind == "ry and cx":
        circuit.ry(0.5, 2)
        circuit.cx(2, [3, 0, 1])
    elif kind == "singlet":
        circuit.h(3)
        circuit.cx(3, 1)
    else:
        circuit.append(XXPlusYYGate(0.5, np.pi / 2), [1, 3])
    return circuit


def transpiled(circuit, level):
    if level is None:
        return circuit
    gates = ["cx", "rz", "sx", "x"]
    return transpile(circuit, basis_gates=gates, optimization_level=level, seed_transpiler=1)


@pytest.mark.parametrize("level", [None, 0, 1, 2])
@pytest.mark.parametrize("is_trained", [False, True])
@pytest.mark.parametrize("kind", ["exported", "amplitudes", "ry and cx", "singlet", "xx+yy"])
def test_a_start_in_any_gates_is_not_given_another(kind, is_trained, level):
    circuit = transpiled(foreign_start(kind), level)
    if is_trained:
        circuit.rxx(Parameter("t"), 0, 5)
    with pytest.raises(qshard.InputError, match="determinants"):
        qshard.start_from({"200": 0.6, "002": -0.8}, to_circuit(circuit))


def ansatz_in_qiskit(kind):
    circuit = QuantumCircuit(6)
    if kind == "bound excitations":
        for qubit in [*range(5)] * 2:
            circuit.append(XXPlusYYGate(0.4), [qubit, qubit + 1])
        return circuit
    if kind == "hadamards and trained layers":
        circuit.h(range(6))
    for layer in "st":
        circuit.ry(0.4 if kind == "bound layers" else Parameter(layer), range(6))
        circuit.cz(range(5), range(1, 6))
    return circuit


@pytest.mark.parametrize("level", [None, 2])
@pytest.mark.parametrize(
    "ansatz",
    ["bound excitations", "bound layers", "trained layers", "hadamards and trained layers"],
)
@pytest.mark.parametrize("kind", ["exported", "amplitudes", "ry and cx", "singlet", "xx+yy"])
def test_no_ansatz_hides_the_start_before_it(kind, ansatz, level):
    circuit = transpiled(foreign_start(kind).compose(ansatz_in_qiskit(ansatz)), level)
    start = START
    if (kind, ansatz) == ("xx+yy", "bound excitations"):
        # Eleven gates of one kind are an ansatz, unless the first makes the given start.
        start = {0b0011: np.cos(0.25), 0b1001: np.sin(0.25)}
    with pytest.raises(qshard.InputError, match="determinants"):
        qshard.start_from(start, to_circuit(circuit))


@pytest.mark.parametrize("kind", ["singlet", "xx+yy"])
def test_a_start_is_found_though_the_next_gate_disentangles_it(kind):
    circuit = foreign_start(kind)
    circuit.cx(3, 1)
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(START, to_circuit(circuit.compose(ansatz_in_qiskit("bound layers"))))


def test_the_clifford_gates_around_a_trained_rotation_are_no_start():
    gates = "x q[0:1]; h q[3]; cx q[3], q[2]; rz(t) q[2]; cx q[3], q[2]; h q[3];"
    circuit = parse_qasm(HEADER + gates)
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-5:] == circuit.gates[2:]


def test_the_ways_out_that_the_refusal_names_give_one_state():
    def state(circuit):
        found = qshard.simulate(circuit, amplitudes=range(64), ranks=1).amplitudes
        return [found[index] for index in range(64)]

    start, layers = qshard.start_from(START, qshard.Circuit(6)), ansatz_in_qiskit("bound layers")
    expected = Statevector(state(start)).evolve(layers).data
    unbound = qshard.start_from(START, to_circuit(ansatz_in_qiskit("trained layers")))
    for circuit in unbound.bind([0.4, 0.4]), start.compose(to_circuit(layers)):
        np.testing.assert_allclose(state(circuit), expected, atol=1e-12, rtol=0)


def bound_ansatz_after(first_angles):
    """The first rotation by 0.9 makes the start that is returned beside the circuit."""
    circuit = QuantumCircuit(4)
    circuit.x([0, 1])
    for angle in first_angles:
        circuit.append(XXPlusYYGate(angle, np.pi / 2), [1, 3])
    for pair in [0, 2], [1, 3], [0, 2]:
        circuit.append(XXPlusYYGate(0.4, np.pi / 2), pair)
        circuit.cp(0.4, 0, 1)
    return {0b0011: np.cos(0.45), 0b1001: np.sin(0.45)}, parse_qasm(qasm3.dumps(circuit))


def test_a_start_that_lowering_merges_with_the_ansatz_is_refused():
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(*bound_ansatz_after([0.9, 0.3]))


def test_a_start_that_was_fused_with_the_ansatz_is_refused():
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(*bound_ansatz_after([0.9 + 0.3]))


def test_a_start_whose_last_layer_was_fused_is_refused():
    def layer(first, second):
        builder = qshard.CircuitBuilder(4).x(0).x(1)
        return builder.single_excitation(first, 0, 2).single_excitation(second, 1, 3)

    circuit = layer(0.5, 1.1).double_excitation(0.3, 0, 1, 2, 3).build()
    states = [0b0011, 0b0110, 0b1001, 0b1100]
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from(zip(states, [0.64, 0.48, 0.48, 0.36], strict=True), circuit)
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-3:] == circuit.gates[2:]
