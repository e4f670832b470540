"""Times each feature through each interface, on a spin glass that nothing was tuned to.

python feature_cost.py QUBITS RANKS [PATTERN]

Each cell is the least of three calls after a first one. The command line starts anew each time.
"""

import re
import subprocess
import sys
import tempfile
import time
from itertools import combinations
from pathlib import Path

import numpy as np
import pennylane as qml
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.quantum_info import SparsePauliOp

import qshard
from qshard import formats
from qshard.adapters.pennylane import QshardDevice
from qshard.adapters.qiskit import Estimator, EstimatorGradient, Sampler, to_circuit

MILLION = 1_000_000


class Glass:
    def __init__(self, qubits):
        rng = np.random.default_rng(qubits)
        pairs = list(combinations(range(qubits), 2))
        bonds = [pairs[k] for k in rng.permutation(len(pairs))[: 3 * qubits]]
        self.qubits, self.gates = qubits, []
        for layer in range(6):
            self.gates += [("ry", (q,)) for q in range(qubits)]
            self.gates += [(("rzz", "crx")[layer % 2], bond) for bond in bonds[layer % 3 :: 3]]
        self.terms = [(p + p, bond, rng.normal()) for bond in bonds for p in "XYZ"]
        self.points = rng.uniform(-3, 3, (10, len(self.gates)))
        self.source = QuantumCircuit(qubits)
        for (name, where), angle in zip(
            self.gates, ParameterVector("x", len(self.gates)), strict=True
        ):
            getattr(self.source, name)(angle, *where)
        self.parts = [
            qshard.PauliSum.from_terms([(w, f"{p[0]}{a} {p[1]}{b}")]) for p, (a, b), w in self.terms
        ]
        self.operator = sum(self.parts[1:], self.parts[0])


def python(glass, where):
    circuit, x, h = to_circuit(glass.source), glass.points[0], glass.operator
    return {
        "gradient": lambda: qshard.evaluate(circuit, h, x, gradient=True, **where),
        "energy": lambda: qshard.evaluate(circuit, h, x, **where),
        "10 energies": lambda: [qshard.evaluate(circuit, h, y, **where) for y in glass.points],
        "50 means": lambda: qshard.analyze(circuit, None, x, observables=glass.parts[:50], **where),
        "variance": lambda: qshard.analyze(circuit, h, x, variance=True, **where),
        "marginal": lambda: qshard.simulate(circuit, x, marginals=range(10), **where),
        "state": lambda: qshard.simulate(circuit, x, amplitudes=range(1 << glass.qubits), **where),
        "1,000 counts": lambda: qshard.simulate(circuit, x, shots=1000, **where),
        "million counts": lambda: qshard.simulate(circuit, x, shots=MILLION, **where),
    }


def qiskit(glass, where):
    source, x = glass.source, glass.points[0]
    parts = [SparsePauliOp.from_sparse_list([term], glass.qubits) for term in glass.terms]
    h, measured = SparsePauliOp.sum(parts), source.measure_all(inplace=False)
    estimator, sampler, gradient = Estimator(**where), Sampler(**where), EstimatorGradient(**where)

    def shots(count):
        return sampler.run([(measured, x)], shots=count).result()[0].data.meas

    return {
        "gradient": lambda: gradient.run([source], [h], [x]).result(),
        "energy": lambda: estimator.run([(source, h, x)]).result(),
        "10 energies": lambda: estimator.run([(source, h, glass.points)]).result(),
        "50 means": lambda: estimator.run([(source, parts[:50], x)]).result(),
        "1,000 counts": lambda: shots(1000).get_counts(),
        "million samples": lambda: shots(MILLION),
        "million counts": lambda: shots(MILLION).get_counts(),
    }


def pennylane(glass, where):
    kinds = {"ry": qml.RY, "rzz": qml.IsingZZ, "crx": qml.CRX}
    words = [
        qml.pauli.PauliWord(dict.fromkeys(bond, p[0])).operation() for p, bond, _ in glass.terms
    ]
    h, x = qml.Hamiltonian([w for *_, w in glass.terms], words), glass.points[0]
    device, marked = QshardDevice(glass.qubits, **where), qml.numpy.array(x)

    def node(measure, shots=None):
        def circuit(angles):
            for place, (name, wires) in enumerate(glass.gates):
                kinds[name](angles[place], wires)
            return measure()

        return qml.QNode(circuit, device, shots=shots)

    def energy():
        return qml.expval(h)

    def layer():
        return [qml.expval(qml.Z(wire)) for wire in range(glass.qubits)]

    return {
        "gradient": lambda: qml.grad(node(energy))(marked),
        "energy": lambda: node(energy)(x),
        "10 energies": lambda: node(energy)(glass.points.T),
        "50 means": lambda: node(lambda: [qml.expval(word) for word in words[:50]])(x),
        "variance": lambda: node(lambda: qml.var(h))(x),
        "marginal": lambda: node(lambda: qml.probs(range(10)))(x),
        "state": lambda: node(qml.state)(x),
        "1,000 counts": lambda: node(qml.counts, 1000)(x),
        "million samples": lambda: node(qml.sample, MILLION)(x),
        "million counts": lambda: node(qml.counts, MILLION)(x),
        "energy by 10,000 shots": lambda: node(energy, 10_000)(x),
        "gradient of all Z": lambda: qml.grad(lambda y: sum(m * m for m in node(layer)(y)))(marked),
    }


def command_line(glass, ranks, folder):
    circuit, operator, params = (str(Path(folder, name)) for name in ("c.qasm", "h.txt", "p.txt"))
    Path(circuit).write_text(formats.write_qasm(to_circuit(glass.source)))
    Path(operator).write_text(formats.write_operator(glass.operator))
    np.savetxt(params, glass.points[0])

    def command(name, *words):
        line = ["qshard", name, circuit, *words, "--params", params, "--ranks", ranks, "--json"]
        return lambda: subprocess.run(line, check=True, capture_output=True)

    return {
        "gradient": command("evaluate", operator, "--gradient"),
        "energy": command("evaluate", operator),
        "variance": command("analyze", operator, "--variance"),
        "marginal": command("simulate", "--marginals", "0,1,2,3,4,5,6,7,8,9"),
        "1,000 counts": command("simulate", "--shots", "1000"),
        "million counts": command("simulate", "--shots", str(MILLION)),
    }


def seconds(call):
    began = time.perf_counter()
    call()
    return time.perf_counter() - began


def main(qubits, ranks, pattern=""):
    glass = Glass(int(qubits))
    with qshard.Connection() as connection, tempfile.TemporaryDirectory() as folder:
        where = {"cluster": connection, "ranks": int(ranks)}
        tables = {way.__name__: way(glass, where) for way in (python, qiskit, pennylane)}
        tables["command"] = command_line(glass, ranks, folder)
        for interface, table in tables.items():
            for feature, call in table.items():
                if re.search(pattern, name := f"{interface}: {feature}"):
                    first, again = seconds(call), min(seconds(call) for _ in range(3))
                    print(f"{name:36} {first:7.3f} s, then {again:7.3f} s", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
