"""The input files that format 2 adds, chosen so that d89085f plans every kind of pass for them."""

import gzip

import numpy as np

from qshard import formats
from qshard.compiler.lowering.lower import lower
from qshard.model.circuit import Circuit, Gate
from tests.support.integrals import random_operator, spin_orbit_operator
from tests.support.random_problems import random_pauli_sum
from tests.support.sectors import conserving_circuit, spin_qubits


def write_inputs(folder):
    folder.mkdir()
    rng = np.random.default_rng(2)
    six, eight = spin_qubits(6), spin_qubits(8)
    ancilla = Gate("givens", (0, 2), (0.4,), controls=((12, 1),)), Gate("ry", (12,), (0.3,))
    circuits = {
        "real-14": _circuit(rng, spin_qubits(7), [3, 3], 60),
        "real-22": _circuit(rng, spin_qubits(11), [5, 5], 120),
        "complex-16": _circuit(rng, eight, [4, 4], 80, real=False),
        "dilute-16": _circuit(rng, eight, [2, 1], 80),
        "total-12": _circuit(rng, [list(range(12))], [5], 60, real=False),
        "ancilla-13": _circuit(rng, six, [3, 2], 40, after=[ancilla[1], *ancilla]),
        "long-12": _long_circuit(rng, six),
    }
    for name, circuit in circuits.items():
        params = rng.uniform(-2, 2, 12).round(4)
        (folder / f"{name}.qasm").write_text(formats.write_qasm(circuit))
        (folder / f"{name}.params").write_text(formats.write_params(params))
    orbitals = np.arange(16) // 2
    operators = {
        "complex-14": random_operator(rng, spin_qubits(7), real=False, charges=orbitals, modulus=7),
        "complex-16": random_operator(rng, eight, real=False),
        "dilute-16": random_operator(rng, eight, charges=orbitals, modulus=2),
        "total-12": spin_orbit_operator(rng, six, 1, real=False),
        "paulis-13": random_pauli_sum(rng, 13, 60),
    }
    for name, operator in operators.items():
        text = formats.write_operator(operator).encode()
        (folder / f"{name}.txt.gz").write_bytes(gzip.compress(text, mtime=0))


def _circuit(rng, groups, ones, count, real=True, after=()):
    """Leaves out the gates with which the release no longer finds the sector in the file."""
    drawn = conserving_circuit(rng, groups, ones, count, 12, real)
    kept = list(drawn.gates[: sum(ones)])
    for gate in drawn.gates[sum(ones) :]:
        text = formats.write_qasm(Circuit(drawn.qubits, drawn.parameters, [*kept[-30:], gate]))
        if sum(lower(formats.parse_qasm(text)).conserved) == 2**drawn.qubits - 1:
            kept.append(gate)
    return Circuit(drawn.qubits + bool(after), drawn.parameters, [*kept, *after])


def _long_circuit(rng, groups):
    """With enough stages that a simulation can be interrupted between two."""
    gates = [Gate("x", (qubit,)) for qubit in range(6)]
    for number in range(800):
        pair = tuple(rng.permutation(groups[number % 2])[:2].tolist())
        first, second = rng.uniform(-2, 2, 2).round(3).tolist()
        gates += [Gate("givens", pair, (first,)), Gate("p", pair[:1], (second,))]
    return Circuit(12, [f"t{number}" for number in range(12)], gates)
