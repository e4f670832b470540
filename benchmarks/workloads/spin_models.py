"""Circuits that keep parities, as people write them, each with its model's Hamiltonian."""

from typing import TypeAlias

import numpy as np

from qshard import Circuit, CircuitBuilder, PauliSum
from qshard.model.expression import Angle

Edges: TypeAlias = list[tuple[int, int]]
Model: TypeAlias = tuple[Circuit, PauliSum]


def chain(qubits: int) -> Edges:
    return [(k, k + 1) for start in (0, 1) for k in range(start, qubits - 1, 2)]


def couplings(edges: Edges, letters: str, weight: float = 1.0) -> list[tuple[float, str]]:
    return [(weight, f"{p}{a} {p}{b}") for a, b in edges for p in letters]


def fields(qubits: int, letter: str, weight: float) -> list[tuple[float, str]]:
    return [(weight, f"{letter}{k}") for k in range(qubits)]


def spelled(builder: CircuitBuilder, letter: str, angle: Angle, a: int, b: int) -> None:
    """A rotation about two equal letters, as exporters write it."""
    for qubit in a, b:
        if letter == "Y":
            builder.sdg(qubit)
        if letter != "Z":
            builder.h(qubit)
    builder.cx(a, b)
    builder.rz(angle, b)
    builder.cx(a, b)
    for qubit in a, b:
        if letter != "Z":
            builder.h(qubit)
        if letter == "Y":
            builder.s(qubit)


def _alternating(builder: CircuitBuilder, qubits: int, edges: Edges, layers: int) -> Circuit:
    for _ in range(layers):
        cost, mixer = builder.parameter(), builder.parameter()
        for a, b in edges:
            spelled(builder, "Z", cost, a, b)
        for qubit in range(qubits):
            builder.rx(mixer, qubit)
    return builder.build()


def _uniform(qubits: int) -> CircuitBuilder:
    builder = CircuitBuilder(qubits)
    for qubit in range(qubits):
        builder.h(qubit)
    return builder


def ising(qubits: int, layers: int = 3) -> Model:
    """Keeps the product of X."""
    edges = [*chain(qubits), (0, qubits - 1)]
    terms = couplings(edges, "Z", -1.0) + fields(qubits, "X", -0.8)
    return _alternating(_uniform(qubits), qubits, edges, layers), PauliSum.from_terms(terms)


def max_cut(qubits: int, layers: int = 3) -> Model:
    """QAOA on a ring with random chords. Keeps the product of X."""
    chords = np.random.default_rng(qubits).permutation(qubits)[: qubits & ~1].reshape(-1, 2)
    edges = [*chain(qubits), (0, qubits - 1), *chords.tolist()]
    terms = [*couplings(edges, "Z", 0.5), (-len(edges) / 2, "")]
    return _alternating(_uniform(qubits), qubits, edges, layers), PauliSum.from_terms(terms)


def ising_from_ghz(qubits: int, layers: int = 3) -> Model:
    builder = CircuitBuilder(qubits)
    builder.x(0)
    builder.h(0)
    for qubit in range(1, qubits):
        builder.cx(qubit - 1, qubit)
    return _alternating(builder, qubits, chain(qubits), layers), ising(qubits)[1]


def xy(qubits: int, layers: int = 3) -> Model:
    """Anisotropic, in a field. Keeps the product of Z, which is -1."""
    builder, edges = CircuitBuilder(qubits), chain(qubits)
    builder.x(2)
    for _ in range(layers):
        for letter in "XY":
            angle = builder.parameter()
            for a, b in edges:
                spelled(builder, letter, angle, a, b)
        for qubit in range(qubits):
            builder.rz(builder.parameter(), qubit)
    terms = couplings(edges, "X", 1.3) + couplings(edges, "Y", 0.7) + fields(qubits, "Z", 0.5)
    return builder.build(), PauliSum.from_terms(terms)


def xyz_from_singlets(qubits: int, layers: int = 3) -> Model:
    """Keeps the products of X and of Z."""
    builder, edges = CircuitBuilder(qubits), chain(qubits)[::-1]
    for a in range(0, qubits - 1, 2):
        builder.x(a)
        builder.x(a + 1)
        builder.h(a)
        builder.cx(a, a + 1)
    for _ in range(layers):
        angles = {letter: builder.parameter() for letter in "XYZ"}
        for a, b in edges:
            for letter, angle in angles.items():
                spelled(builder, letter, angle, a, b)
    terms = couplings(edges, "X") + couplings(edges, "Y", 0.8) + couplings(edges, "Z", 0.6)
    return builder.build(), PauliSum.from_terms(terms)


def pairing(qubits: int, layers: int = 3) -> Model:
    """Real. Fermions hop and form pairs within each spin, so it keeps both spins' parities."""
    builder, terms = CircuitBuilder(qubits), fields(qubits, "Z", 0.4)
    for _ in range(layers):
        for first in (k for start in range(4) for k in range(start, qubits - 2, 4)):
            for letters in "XZY", "YZX":
                wires = first, first + 1, first + 2
                builder.pauli_rotation(builder.parameter(), *wires, paulis=letters)
    for k in range(qubits - 2):
        terms += [(0.9, f"X{k} Z{k + 1} X{k + 2}"), (0.3, f"Y{k} Z{k + 1} Y{k + 2}")]
    terms += couplings(chain(qubits), "Z", 0.5)
    return builder.build(), PauliSum.from_terms(terms)


MODELS = {
    ising: 1,
    max_cut: 1,
    ising_from_ghz: 1,
    xy: 1,
    xyz_from_singlets: 2,
    pairing: 2,
}
"""With their numbers of parities."""
