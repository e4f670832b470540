"""Faults that are put into a transpiled circuit. Each gives the position of its first gate."""

import numpy as np
from qiskit.circuit import CircuitInstruction, Parameter, library

from tests.transpiled.families import pick
from tests.transpiled.judge import leak_of, state_of, values_for

LEAST_LEAK = 1e-9
RARE_VALUE = 6.0


def insert(circuit, position, gate, *qubits):
    circuit.data.insert(position, CircuitInstruction(gate, [circuit.qubits[q] for q in qubits]))
    return position


def shift(circuit, position, change):
    step = circuit.data[position]
    angles = [step.params[0] + change, *step.params[1:]]
    circuit.data[position] = step.replace(operation=step.operation.base_class(*angles))


def rotations(circuit):
    return [k for k, step in enumerate(circuit.data) if step.params]


def one_angle(rng, circuit, size):
    shift(circuit, position := pick(rng, rotations(circuit)), size)
    return position


def every_angle(rng, circuit, size):
    """As if they had been printed with too few digits."""
    positions = rotations(circuit)
    for position in positions:
        shift(circuit, position, size * rng.uniform(-3, 3) / np.sqrt(len(positions)))
    return positions[0]


def rare_values(rng, circuit, size):
    """The last parameter does next to nothing, unless it is as large as `RARE_VALUE`."""
    gate = library.RXGate(size * (Parameter("z") / RARE_VALUE) ** 12)
    return insert(circuit, rng.integers(len(circuit.data)), gate, rng.integers(circuit.num_qubits))


def many_small(rng, circuit, size):
    """Gates between them keep them from being added up in advance."""
    qubit, other = rng.permutation(circuit.num_qubits)[:2].tolist()
    position = len(circuit.data)
    for _ in range(2000):
        circuit.rx(size / 2000, qubit)
        circuit.cp(1e-4, qubit, other)
    return position


def in_the_start(rng, circuit, size):
    return insert(circuit, 0, library.RYGate(size), rng.integers(circuit.num_qubits))


def stray_gate(rng, circuit, size):
    gate = pick(rng, [library.HGate(), library.SXGate(), library.RYGate(0.4), library.CXGate()])
    qubits = rng.permutation(circuit.num_qubits)[: gate.num_qubits]
    return insert(circuit, rng.integers(len(circuit.data) // 3, len(circuit.data)), gate, *qubits)


SMALL_LEAKS = [one_angle, every_angle, rare_values, many_small, in_the_start]


def spoiled(sample, fault, size):
    """The sample with a fault that Qiskit confirms, its position, the values and the state."""
    rng = np.random.default_rng([sample.recipe.seed, 4])
    for _ in range(50):
        leaking = sample._replace(transpiled=sample.transpiled.copy())
        position = fault(rng, leaking.transpiled, size)
        values = values_for(leaking)
        if fault is rare_values:
            values[-1] = RARE_VALUE
        state = state_of(leaking, values)
        if leak_of(leaking, state.data) >= max(LEAST_LEAK, size / 10):
            return leaking, position, values, state
    raise AssertionError(f"{fault.__name__} makes no leak in {sample.recipe}")
