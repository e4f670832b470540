"""Synthetic circuits. Those for training have about 1,200 angles at any width."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import count, product

from numpy.random import Generator

from benchmarks.recipe import Op
from benchmarks.workloads.molecules import closed_shell

_ANGLES = 1200


def ladder(qubits: int, rng: Generator) -> Iterator[Op]:
    """Real: layers of RY, with five rows of gates between neighbours after each."""
    parameters = count()
    for _ in range(round(_ANGLES / qubits)):
        for qubit in range(qubits):
            yield Op("ry", (qubit,), parameter=next(parameters))
        for name, first in ("cx", 0), ("cx", 1), ("cz", 0), ("cz", 1), ("cx", 0):
            for qubit in range(first, qubits - 1, 2):
                yield Op(name, (qubit, qubit + 1))


def scramble(qubits: int, rng: Generator) -> Iterator[Op]:
    """Complex: layers of rotations about random axes, and gates between distant qubits."""
    parameters = count()
    pairs = [(a, b) for a in range(qubits) for b in range(qubits) if abs(a - b) >= qubits // 4]
    for layer in range(round(_ANGLES / qubits)):
        for qubit, axis in enumerate(rng.integers(3 if layer else 2, size=qubits)):
            yield Op("r" + "xyz"[axis], (qubit,), parameter=next(parameters))
        for pair in rng.permutation(len(pairs))[: round(qubits * 7 / 3)]:
            yield Op("c" + "xz"[rng.integers(2)], pairs[pair])


def excite(qubits: int, rng: Generator) -> Iterator[Op]:
    """The Hartree-Fock state and random excitations that keep spin, a quarter of them single."""
    for qubit in range(closed_shell(qubits // 2)):
        yield Op("x", (qubit,))
    for parameter in range(_ANGLES):
        half = 1 if rng.integers(4) == 0 else 2
        chosen = rng.permutation(qubits)[: 2 * half]
        while sum(chosen[:half] % 2) != sum(chosen[half:] % 2):
            chosen = rng.permutation(qubits)[: 2 * half]
        name = "single_excitation" if half == 1 else "double_excitation"
        yield Op(name, tuple(chosen.tolist()), parameter=parameter)


def su2(is_circular: bool, qubits: int, rng: Generator) -> Iterator[Op]:
    """Complex: Qiskit's EfficientSU2, with a staircase of CX between layers of RY and RZ."""
    parameters = count()
    for layer in range(round(_ANGLES / (2 * qubits))):
        for target in range(not is_circular, qubits if layer else 0):
            yield Op("cx", ((target - 1) % qubits, target))
        for name, qubit in product(("ry", "rz"), range(qubits)):
            yield Op(name, (qubit,), parameter=next(parameters))


def qft(qubits: int, rng: Generator) -> Iterator[Op]:
    """The Fourier transform of a random product state."""
    for qubit in range(qubits):
        yield _random_gate(qubit, rng)
    for target in range(qubits - 1, -1, -1):
        yield Op("h", (target,))
        for distance in range(1, target + 1):
            yield Op("cp", (target - distance, target), (math.pi / (1 << distance),))
    for qubit in range(qubits // 2):
        yield Op("swap", (qubit, qubits - 1 - qubit))


def random(qubits: int, rng: Generator) -> Iterator[Op]:
    """Twenty cycles on a grid: roots of X, Y or W, never twice the same, and CZ on some bonds."""
    side, quarter = math.isqrt(qubits - 1) + 1, math.pi / 2
    roots = ("rx", (quarter,)), ("ry", (quarter,)), ("U", (quarter, -quarter / 2, quarter / 2))
    kinds = rng.integers(3, size=qubits)
    for cycle in range(20):
        kinds = (kinds + rng.integers(1, 3, size=qubits)) % 3
        for qubit, kind in enumerate(kinds):
            yield Op(roots[kind][0], (qubit,), roots[kind][1])
        stride = side if cycle % 8 in (2, 3, 4, 5) else 1
        for qubit in range(qubits - stride):
            row, column = divmod(qubit, side)
            if (row + column + cycle) % 2 == 0 and (stride > 1 or column < side - 1):
                yield Op("cz", (qubit, qubit + stride))


def volume(qubits: int, rng: Generator) -> Iterator[Op]:
    """Ten layers of generic blocks on random pairs, each three CX and eight one-qubit gates."""
    for _ in range(10):
        for a, b in rng.permutation(qubits).reshape(-1, 2).tolist():
            yield from (_random_gate(a, rng), _random_gate(b, rng))
            for _ in range(3):
                yield from (Op("cx", (a, b)), _random_gate(a, rng), _random_gate(b, rng))


def _random_gate(qubit: int, rng: Generator) -> Op:
    polar = math.acos(rng.uniform(-1, 1))
    return Op("U", (qubit,), (polar, *rng.uniform(-math.pi, math.pi, 2).tolist()))


TRAINING = {"ladder": ladder, "scramble": scramble, "excite": excite}
SU2 = {"su2.linear": partial(su2, False), "su2.circular": partial(su2, True)}
FORWARD = {"qft": qft, "random": random, "volume": volume}
