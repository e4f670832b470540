"""Seeded Qiskit circuits, and their comparison with Qiskit's statevector primitives."""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, ParameterVector, library
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp, Statevector, random_statevector, random_unitary

from qshard.adapters.qiskit import Estimator, EstimatorGradient, Sampler
from tests.support.qnodes import close
from tests.support.random_qnodes import SHOTS, STENCILS, STEP

STANDARD = [
    gate
    for gate in library.get_standard_gate_name_mapping().values()
    if isinstance(gate, Gate) and gate.num_qubits
]
GENERATOR = SparsePauliOp(["XI", "ZY", "IZ"], [0.6, -0.8, 0.3])


def wrapped(gate):
    circuit = QuantumCircuit(gate.num_qubits, global_phase=0.3)
    circuit.append(gate, circuit.qubits)
    return circuit.to_gate()


class RandomPub:
    def __init__(self, seed):
        rng = self.rng = np.random.default_rng(seed)
        self.task, self.vector = self.pick(["values", "shots", 1]), ParameterVector("t", 2)
        width = self.pick([4, 5, 9])
        circuit = self.circuit = QuantumCircuit(width)
        if rng.random() < 0.3:
            circuit.h(rng.integers(3))
            circuit.initialize(random_statevector(4, seed=seed), [1, 0])
        for qubit in range(width):
            circuit.u(self.vector[qubit % 2] + qubit, 0.4, 0.1 * qubit, qubit)
        for _ in range(rng.integers(2, 7)):
            gate = self.gate()
            circuit.append(gate, rng.permutation(width)[: gate.num_qubits].tolist())
        self.observables = [
            SparsePauliOp(
                list(map("".join, rng.choice([*"IIXYZ"], (3, width)))), rng.normal(size=3)
            )
            for _ in range(2)
        ]

    def pick(self, choices):
        return choices[self.rng.integers(len(choices))]

    def angle(self):
        a, b = self.vector
        return self.pick([a, -b, a * b, a.sin() + 0.5, a / -(b + 3) * 2, 0.7, -2.1, 4.0])

    def gate(self):
        kind, standard = self.rng.integers(5), self.pick(STANDARD)
        if kind == 0:
            gate = library.PauliEvolutionGate(GENERATOR, self.angle())
        elif kind == 1:
            gate = library.UnitaryGate(random_unitary(2, seed=self.rng))
        else:
            gate = standard.base_class(*(self.angle() for _ in standard.params))
        if gate.num_qubits > 2:
            return gate
        return self.pick(
            [
                lambda: gate,
                lambda: gate.inverse(),
                lambda: gate.control(1, ctrl_state=0, annotated=False),
                lambda: wrapped(gate).control(1, annotated=False),
                lambda: wrapped(gate).inverse().control(2, annotated=False),
            ]
        )()

    def check(self):
        """Raises the primitive's refusal, or an `AssertionError` if it gives other values."""
        circuit, [observable, _] = self.circuit, self.observables
        values = self.rng.normal(size=(*self.pick([(), (1,), (3, 1)]), 2))
        point = values.reshape(-1, 2)[0].copy()
        if self.task == "values":
            pubs = [(circuit, self.observables, values)]
            expected = StatevectorEstimator(seed=0).run(pubs).result()[0].data.evs
            job = Estimator(ranks=1).run(pubs)
        elif self.task == "shots":
            expected = Statevector(circuit.assign_parameters(point)).probabilities([0, 1, 2])
            circuit.measure_all()
            job = Sampler(seed=0, ranks=1).run([(circuit, values)], shots=SHOTS)
        else:
            points = point + STEP * np.arange(-4, 5)[:, None] * np.eye(2)[:, None]
            [line] = StatevectorEstimator(seed=0).run([(circuit, observable, points)]).result()
            expected = line.data.evs @ STENCILS[1]
            job = EstimatorGradient(ranks=1).run([circuit], [observable], values.reshape(-1, 2)[:1])
        values += 1
        observable.coeffs[:] = 0
        if self.task == "shots":
            bits = job.result()[0].data.meas
            assert (bits.shape, bits.num_shots) == (values.shape[:-1], SHOTS)
            lowest = bits.array[..., -1].reshape(-1, SHOTS)[0] & 7
            close(np.bincount(lowest, minlength=8) / SHOTS, expected, 3 / np.sqrt(SHOTS))
        else:
            found = job.result().gradients[0] if self.task == 1 else job.result()[0].data.evs
            assert found.shape == expected.shape
            close(found, expected, 1e-8 if self.task == 1 else 1e-10)
