"""Qiskit's own circuits, as it exports them: python exported.py FOLDER COUNT"""

import logging
import sys
from pathlib import Path

import numpy as np
from commands import claim
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import library
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector, random_unitary

import qshard


def circuits(count):
    rng = np.random.default_rng(0)
    gates = [
        library.QFTGate(7),
        library.MCXGate(6),
        library.MCPhaseGate(0.3, 5, ctrl_state=9),
        library.RYGate(0.7).control(3, annotated=False),
        library.UnitaryGate(random_unitary(8, seed=1)),
        library.PermutationGate([2, 0, 3, 1]),
        library.XXMinusYYGate(0.4, 0.2),
        library.ECRGate(),
        library.HalfAdderGate(3),
    ]
    for gate in gates:
        circuit = QuantumCircuit(gate.num_qubits)
        for qubit in circuit.qubits:
            circuit.u(*rng.normal(size=3), qubit)
        circuit.append(gate, circuit.qubits[::-1])
        yield gate.name, circuit
    for seed in range(count):
        yield f"random {seed}", random_circuit(4 + seed % 7, 8, max_operands=4, seed=seed)


def main(folder, count):
    """Exports drop global phases, so states are compared up to one."""
    logging.getLogger("qshard").setLevel(logging.ERROR)
    Path(folder).mkdir(parents=True, exist_ok=True)
    with qshard.Connection() as cluster:
        for name, circuit in circuits(int(count)):
            wanted = Statevector(circuit).data
            for version in qasm2, qasm3:
                label = f"{name} {version.__name__}"
                (path := Path(folder, label)).write_text(version.dumps(circuit))
                try:
                    got = qshard.simulate(path, amplitudes=range(wanted.size), cluster=cluster)
                except qshard.QshardError as error:
                    claim(False, f"{label}: {error}")
                    continue
                found = np.array([got.amplitudes[k] for k in range(wanted.size)])
                error = abs(found * np.vdot(found, wanted) - wanted).max()
                claim(error < 1e-10, f"{label}: {error:.0e}")


if __name__ == "__main__":
    main(*sys.argv[1:])
