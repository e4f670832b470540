"""ADAPT-VQE runs of formats 3 and 4, stored inside a round. Each round lowers their starts again.

The starts have what a change of the compiler is likeliest to round otherwise: brackets in angles,
constant matrices that are fused, and gates that add to the global phase.
"""

import numpy as np

import qshard

STORED_STEPS, STEPS = 6, 30
_MIX = [[1, 0, 0, 0], [0, 0.6, 0.8j, 0], [0, 0.8j, 0.6, 0], [0, 0, 0, 1j]]


def _start(qubits, conserving):
    builder = qshard.CircuitBuilder(qubits)
    a, b = builder.parameter("a"), builder.parameter("b")
    for qubit in range(0, qubits, 2):
        builder.x(qubit)
    for qubit in range(qubits - 1):
        pair, shift = [qubit, qubit + 1], 0.1 * (qubit + 1)
        builder.add("givens", pair, [0.3 * (a - shift) + (b + 0.7) / 3])
        builder.p(((a + b) * 0.1 + shift) * 1.7, qubit)
        for turn in range(6):
            builder.add("unitary", pair, matrix=_MIX)
            builder.p(shift + turn / 7, qubit + turn % 2)
            if not conserving:
                builder.ry(shift - turn / 3, qubit + turn % 2)
        builder.cp((a - 0.25) * (b + shift), *pair)
        builder.rz(-(b - (a - 100.1) - 100), qubit + 1)
    return builder.build()


def _problem(qubits, conserving, storage):
    bonds = [(k, k + 1) for k in range(qubits - 1)]
    terms = [(1 + p / 9, f"{letter}{p} {letter}{q}") for p, q in bonds for letter in "XYZ"]
    terms += [(np.sqrt(k + 1) / 5, f"{'XZ'[conserving]}{k}") for k in range(qubits)]
    if conserving:
        builder = qshard.CircuitBuilder(qubits)
        for p, q in bonds:
            builder.add("single_excitation", [p, q], [builder.parameter(f"g{p}")])
        pool = builder.build()
    else:
        pool = [f"{first}{p} Y{q}" for p, q in bonds for first in "XZ"]
    return _start(qubits, conserving), qshard.PauliSum.from_terms(terms), pool, storage


PROBLEMS = {
    "grown-8": (8, False, "full"),
    "grown-12": (12, True, "full"),
    "grown-20": (20, True, "sector"),
    "grown-10": (10, True, "sector"),
}
NAMES = {3: ("grown-8", "grown-12", "grown-20"), 4: ("grown-10",)}
"""By format."""


def hamiltonian_of(name):
    return _problem(*PROBLEMS[name])[1]


def train(name, run, steps):
    start, hamiltonian, pool, storage = _problem(*PROBLEMS[name])
    options = {"ranks": 2, "threads": 1, "storage": storage, "save_state": "never"}
    qshard.train(start, hamiltonian, [0.4, -0.7], run=run, steps=steps, pool=pool, **options)
