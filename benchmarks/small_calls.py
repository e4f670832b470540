"""Times calls on small circuits, where the fixed costs count, beside PennyLane's Lightning.

python -m benchmarks.small_calls [DEVICE [CASE...]]

Each case is called once untimed. The figure is the median of the calls after that.
"""

import sys
import time
from functools import cache, partial
from itertools import chain, count
from statistics import median

import numpy as np
import pennylane as qml

CALLS, SHOTS = 15, 1000
QUBITS = 12


@cache
def molecule(atoms):
    """A chain of hydrogen atoms, with two qubits for each."""
    places = np.array([[0, 0, 1.8 * k] for k in range(atoms)])
    return qml.qchem.molecular_hamiltonian(
        qml.qchem.Molecule(["H"] * atoms, places), method="pyscf"
    )[0]


def ising(qubits):
    couplings = [qml.Z(k) @ qml.Z(k + 1) for k in range(qubits - 1)]
    return qml.dot(np.linspace(0.5, 1.5, 2 * qubits - 1), [*couplings, *map(qml.X, range(qubits))])


def random_gates(seed, x):
    rng = np.random.default_rng(seed)
    for angle in x:
        a, b = rng.choice(QUBITS, 2, replace=False).tolist()
        (qml.RX, qml.RY, qml.RZ)[rng.integers(3)](angle, a)
        qml.CNOT([a, b])


def excitations(qubits, order, x):
    qml.BasisState(qml.qchem.hf_state(qubits // 2, qubits), range(qubits))
    pool = [*chain(*qml.qchem.excitations(qubits // 2, qubits))]
    for angle, number in zip(x, np.random.default_rng(order).permutation(len(pool)), strict=False):
        wires = pool[number]
        (qml.SingleExcitation if len(wires) == 2 else qml.DoubleExcitation)(angle, wires)


def layers(qubits, x):
    for number, angle in enumerate(x):
        qml.RY(angle, number % qubits)
        qml.CZ([number % qubits, (number + 1) % qubits])


def caller(device, gates, measure, size, gradient=False, shots=None):
    """`gates` and `size` are given the number of the call."""
    numbers, rng = count(), np.random.default_rng(0)

    def call():
        number = next(numbers)

        def circuit(x):
            gates(number, x)
            return measure()

        method = "parameter-shift" if shots else "adjoint" if gradient else "best"
        qnode = qml.QNode(circuit, device, shots=shots, diff_method=method)
        x = rng.uniform(-1, 1, size(number))
        return qml.grad(qnode)(qml.numpy.array(x)) if gradient else qnode(x)

    return call


def new_circuits(name):
    device, spins = qml.device(name, wires=QUBITS), partial(qml.expval, ising(QUBITS))
    energy = partial(qml.expval, molecule(QUBITS // 2))
    forms = {
        "random": (random_gates, spins, lambda _: 60),
        "random-z": (random_gates, lambda: qml.expval(qml.Z(0)), lambda _: 20),
        "random-molecule": (random_gates, energy, lambda _: 60),
        "growing": (lambda _, x: excitations(QUBITS, 0, x), energy, lambda n: 10 + n),
        "growing-layers": (lambda _, x: layers(QUBITS, x), spins, lambda n: 30 + n),
        "excitations": (partial(excitations, QUBITS), energy, lambda _: 40),
    }
    for form, parts in forms.items():
        yield form, caller(device, *parts)
        yield f"{form}-gradient", caller(device, *parts, gradient=True)
    yield "random-probs", caller(device, random_gates, lambda: qml.probs(range(4)), lambda _: 60)
    yield "same", caller(device, lambda _, x: random_gates(0, x), spins, lambda _: 60)


def with_shots(name):
    device = qml.device(name, wires=8, seed=0)
    energy = partial(qml.expval, molecule(4))
    sampled = partial(caller, device, lambda _, x: excitations(8, 0, x), shots=SHOTS)
    yield "shots-molecule", sampled(energy, lambda _: 26)
    yield "shots-vector", sampled(energy, lambda _: 26, shots=[100, 200, 700])
    yield "shots-counts", sampled(qml.counts, lambda _: 26)
    yield "shots-samples", sampled(qml.sample, lambda _: 26)
    yield "shots-molecule-gradient", sampled(energy, lambda _: 2, gradient=True)
    spins = partial(qml.expval, ising(8))
    sampled = partial(caller, device, lambda _, x: layers(8, x), shots=SHOTS)
    yield "shots-ising", sampled(spins, lambda _: 24)
    yield "shots-ising-gradient", sampled(spins, lambda _: 24, gradient=True)


def main(device="qshard.qubit", *chosen):
    for name, call in *new_circuits(device), *with_shots(device):
        if chosen and name not in chosen:
            continue
        call()
        seconds = []
        while len(seconds) < 3 or (len(seconds) < CALLS and sum(seconds) < 3):
            began = time.perf_counter()
            call()
            seconds.append(time.perf_counter() - began)
        middle, least, most = (1e3 * each(seconds) for each in (median, min, max))
        print(f"{name:26} {middle:8.1f} ms  {least:.1f} to {most:.1f}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
