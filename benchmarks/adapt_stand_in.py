"""Write circuits like those that ADAPT-VQE grows, for molecules that are too large to train here.

python -m benchmarks.adapt_stand_in QUBITS FOLDER

The generators are a hydrogen cluster's strongest doubles by MP2. As in a real run of 28 qubits,
about one in 25 is a single, and one in 12 is a double that does not act on the reference.
inserted.qasm has today's order, and appended.qasm that of release 0.3.0. Give either to
`qshard plan` with the FCIDUMP. The folder is also a workload, with today's order and small angles.
"""

import argparse
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np

import qshard
from benchmarks.workloads.conserving import singles_and_doubles
from benchmarks.workloads.molecules import Integrals, hydrogen_cluster
from benchmarks.workloads.orders import Excitation
from qshard.chemistry.ansatz.ordering import locality_order
from qshard.model.adaptation import Adaptation, AdaptLimits, Layers
from qshard.model.circuit import Circuit, Gate
from qshard.rank.insertion import inserted
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States

_ROUND_ENDS = 0, 32, 96, 288, 617, 994, 1200


def _with_mirror_images(moves: Iterable[Excitation]) -> Iterator[list[Excitation]]:
    seen: set[frozenset[int]] = set()
    for move in moves:
        if frozenset(move) not in seen:
            image = tuple(mode ^ 1 for mode in move)
            seen |= {frozenset(move), frozenset(image)}
            yield [move] if set(image) == set(move) else [move, image]


def _generators(molecule: Integrals, qubits: int) -> Circuit:
    singles, doubles = singles_and_doubles(molecule, 3 * _ROUND_ENDS[-1])
    filled, rng = molecule.electrons, np.random.default_rng(0)
    from_virtuals = [
        (int(rng.choice(range(filled + first % 2, qubits, 2))), *others)
        for first, *others in reversed(doubles)
    ]
    single = _with_mirror_images(sorted(singles, key=lambda move: move[1] - move[0]))
    general = _with_mirror_images(move for move in from_virtuals if len(set(move)) == 4)
    double, pool = _with_mirror_images(reversed(doubles)), qshard.CircuitBuilder(qubits)
    for number in range(1, _ROUND_ENDS[-1] + 1):
        angle = pool.parameter()
        for move in next(single if number % 25 == 0 else general if number % 12 == 0 else double):
            pool.add("fermionic_single" if len(move) == 2 else "fermionic_double", move, [angle])
    return pool.build()


def write_circuits(qubits: int, folder: Path) -> None:
    molecule = hydrogen_cluster(qubits // 2)
    folder.mkdir(parents=True)
    molecule.save(folder / "FCIDUMP")
    start = Circuit(qubits, [], [Gate("x", (qubit,)) for qubit in range(molecule.electrons)])
    adaptation = Adaptation(_generators(molecule, qubits), AdaptLimits())
    reference = States(np.array([(1 << molecule.electrons) - 1]), np.ones(1, complex))
    model = PoolModel(adaptation, reference)
    orders: dict[str, Layers] = {"inserted": (), "appended": ()}
    for first, end in pairwise(_ROUND_ENDS):
        orders["inserted"] = inserted(orders["inserted"], np.arange(end), model)
        orders["appended"] += (first + np.array(locality_order(model.flips[first:end])),)
    for name, layers in orders.items():
        circuit = adaptation.grown(start, range(_ROUND_ENDS[-1]), layers)
        (folder / f"{name}.qasm").write_text(qshard.write_qasm(circuit))
    (folder / "circuit.qasm").symlink_to("inserted.qasm")
    np.savetxt(folder / "params.txt", np.random.default_rng().normal(0, 0.03, _ROUND_ENDS[-1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("qubits", type=int)
    parser.add_argument("folder", type=Path)
    arguments = parser.parse_args()
    write_circuits(arguments.qubits, arguments.folder)


if __name__ == "__main__":
    main()
