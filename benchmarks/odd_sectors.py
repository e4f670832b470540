"""Times variances in small sectors of 34 qubits, and forced sectors that conserve next to nothing.

    python -m benchmarks.odd_sectors [PATTERN] [--seed 0]

Each rank has one thread. Seconds are those of the computation, without planning and starting.
PYTHONPATH may name another release. Equal seeds must give equal values.
"""

import argparse
import re
from collections.abc import Callable
from functools import partial
from itertools import combinations

import numpy as np
from numpy.random import Generator

import qshard
from qshard.chemistry.mapping import from_ladder_terms
from qshard.model.pauli import PauliSum

_DILUTE_QUBITS, _FORCED_QUBITS = 34, 22
Maker = Callable[[int, Generator], PauliSum]


def pauli_terms(count: int, width: int, letters: str, qubits: int, rng: Generator) -> PauliSum:
    strings = (
        " ".join(map("{}{}".format, rng.choice(list(letters), width), rng.permutation(qubits)))
        for _ in range(count)
    )
    return PauliSum.from_terms((rng.normal() / count**0.5, each) for each in strings)


def spin_mixing(count: int, qubits: int, rng: Generator) -> PauliSum:
    """Random two-electron terms that keep only the total count."""
    pairs, terms = np.array(list(combinations(range(qubits), 2))), []
    for (p, q), (r, s) in rng.choice(pairs, (count, 2)).tolist():
        weight = rng.normal() / count**0.5
        terms.append((weight, [(p, 1), (q, 1), (s, 0), (r, 0)]))
        terms.append((weight, [(r, 1), (s, 1), (q, 0), (p, 0)]))
    return from_ladder_terms(terms)


def variance(electrons: int, make: Maker, rng: Generator, cluster: qshard.Connection) -> str:
    """With so many electrons of each spin."""
    builder = qshard.CircuitBuilder(_DILUTE_QUBITS)
    for qubit in range(2 * electrons):
        builder.x(qubit)
    for number in range(300):
        qubits = 2 * rng.permutation(_DILUTE_QUBITS // 2)[:2] + number % 2
        builder.single_excitation(builder.parameter(), *qubits.tolist())
    given = builder.build(), make(_DILUTE_QUBITS, rng), rng.uniform(-2, 2, 300)
    gradient = qshard.evaluate(*given, gradient=True, cluster=cluster, ranks=1, threads=1)
    found = qshard.analyze(*given, variance=True, cluster=cluster, ranks=1, threads=1)
    return f"{found.seconds:.2f} s, gradient {gradient.seconds:.2f} s, value {found.variance:.12f}"


def forced(ranks: int, make: Maker, rng: Generator, cluster: qshard.Connection) -> str:
    """A gradient of a circuit that conserves only its one idle qubit."""
    builder = qshard.CircuitBuilder(_FORCED_QUBITS)
    for _ in range(3):
        for qubit in range(1, _FORCED_QUBITS):
            builder.ry(builder.parameter(), qubit)
            builder.cz(qubit - 1, qubit)
    circuit = builder.build()
    given = circuit, make(_FORCED_QUBITS, rng), rng.uniform(-2, 2, len(circuit.parameters))
    resources = {"cluster": cluster, "ranks": ranks, "threads": 1}
    found = qshard.evaluate(*given, gradient=True, storage="sector", **resources)
    return f"{found.seconds:.2f} s, value {found.energy:.12f}"


CASES = {
    "variance-2-spin-mixing": partial(variance, 2, partial(spin_mixing, 20_000)),
    "variance-3-spin-mixing": partial(variance, 3, partial(spin_mixing, 5_000)),
    "variance-2-3000x8": partial(variance, 2, partial(pauli_terms, 3_000, 8, "XYZ")),
    "variance-3-2000x4": partial(variance, 3, partial(pauli_terms, 2_000, 4, "XYZ")),
    "forced-3-ranks-xy": partial(forced, 3, partial(pauli_terms, 300, 4, "XY")),
    "forced-3-ranks-xyz": partial(forced, 3, partial(pauli_terms, 300, 4, "XYZ")),
    "forced-1-rank-xz": partial(forced, 1, partial(pauli_terms, 60, 2, "XZ")),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks inputs by name")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with qshard.Connection() as cluster:
        for name, case in CASES.items():
            if re.search(options.pattern, name):
                print(f"{name}: {case(np.random.default_rng(options.seed), cluster)}", flush=True)


if __name__ == "__main__":
    main()
