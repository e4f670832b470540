"""Seeded random circuits, Pauli sums and states. Every generator takes a NumPy `Generator`."""

import math

import numpy as np

from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import call, parameter
from qshard.model.gates import GATES, string_qubits
from qshard.model.pauli import PauliSum

CONSERVING_GATES = ["givens", "single_excitation", "double_excitation", "swap", "cz"]
CONSERVING_GATES += ["fermionic_single", "fermionic_double"]
REAL_GATES = ["x", "z", "h", "ry", "cx", "ch", "cry", "ccx", "ccz", "cswap", "c3x"]
REAL_GATES += ["pauli_rotation", "unitary", *CONSERVING_GATES]


def random_params(rng, circuit):
    return rng.uniform(-math.pi, math.pi, len(circuit.parameters))


def random_state(rng, qubits, real=False):
    vector = rng.normal(size=1 << qubits) + (0j if real else 1j * rng.normal(size=1 << qubits))
    return vector / np.linalg.norm(vector)


def random_unitary(rng, qubits, real=False):
    shape = (1 << qubits,) * 2
    matrix = rng.normal(size=shape) + (0 if real else 1j * rng.normal(size=shape))
    return np.linalg.qr(matrix)[0].astype(complex)


def random_angle(rng, parameters):
    """A constant (often a multiple of pi/2), a parameter, or an expression that is finite."""
    kind = rng.integers(10 if parameters else 2)
    if kind < 2:
        return float(rng.uniform(-7, 7) if kind else rng.integers(-4, 5) * math.pi / 2)
    a, b = (parameter(int(index)) for index in rng.integers(parameters, size=2))
    nonlinear = [a * b, a / (2 + b**2), call("sin", a) - call("exp", call("cos", b))]
    return [a, a, a, -a / 2, 2 * a + math.pi, a - b / 3, a, nonlinear[rng.integers(3)]][kind - 2]


def random_gate(rng, qubits, parameters=0, name=None, real=False, modifiers=True):
    """`name`, or any row that fits. With `modifiers`, some are inverted or controlled."""
    name = name or _choose(rng, REAL_GATES if real else list(GATES), qubits)
    width = GATES[name].qubits
    if width is None:
        width = int(rng.integers(1, 1 + (min(qubits, 3) if name == "unitary" else qubits)))
    order = rng.permutation(qubits).tolist()
    targets = tuple(order[:width])
    angles = tuple(random_angle(rng, parameters) for _ in range(GATES[name].angles))
    paulis = _letters(rng, width, odd_y=real or None) if name == "pauli_rotation" else ""
    matrix = random_unitary(rng, width, real) if name == "unitary" else None
    free = [qubit for qubit in order[width:] if qubit not in string_qubits(Gate(name, targets))]
    count = rng.choice([0, 0, 0, 0, 0, 1, 1, 2]) if modifiers else 0
    controls = tuple((qubit, int(rng.integers(2))) for qubit in free[:count])
    inverse = bool(modifiers and rng.random() < 0.2)
    return Gate(name, targets, angles, controls, inverse, paulis, matrix)


def random_circuit(rng, qubits, gates, parameters=0, real=False, names=None, dense=True):
    """`gates` random gates, after one `ry` on each qubit if `dense`. Parameters are shared."""
    opening = [Gate("ry", (k,), (float(rng.uniform(0.5, 2.5)),)) for k in range(qubits * dense)]
    body = [
        random_gate(rng, qubits, parameters, names and _choose(rng, names, qubits), real)
        for _ in range(gates)
    ]
    return Circuit(qubits, [f"t{index}" for index in range(parameters)], opening + body)


def random_conserving_circuit(rng, qubits, gates, parameters=0):
    """A real circuit that fills half of the qubits and then keeps the number of ones."""
    circuit = random_circuit(rng, qubits, gates, parameters, True, CONSERVING_GATES, dense=False)
    circuit.gates[:0] = [Gate("x", (k,)) for k in rng.permutation(qubits)[: qubits // 2].tolist()]
    return circuit


def random_pauli_sum(rng, qubits, terms, real=False, max_weight=None):
    """Strings of every weight up to `max_weight`. If `real`, each has an even number of Y."""
    pairs = [(rng.normal(), "")]
    for _ in range(terms):
        weight = int(rng.integers(1, min(max_weight or qubits, qubits) + 1))
        letters = _letters(rng, weight, odd_y=False if real else None)
        factors = zip(letters, rng.permutation(qubits), strict=False)
        pairs.append((rng.normal(), " ".join(f"{letter}{qubit}" for letter, qubit in factors)))
    return PauliSum.from_terms(pairs)


def _choose(rng, names, qubits):
    fitting = [name for name in names if (GATES[name].qubits or 0) <= qubits]
    return fitting[rng.integers(len(fitting))]


def _letters(rng, count, odd_y):
    while True:
        letters = "".join(rng.choice(list("XYZ"), count))
        if odd_y is None or letters.count("Y") % 2 == odd_y:
            return letters
