"""A problem that fills its electron sector at any width, and whose answer needs no wide state.

    python -m benchmarks.separate_spins FOLDER --qubits 38
    qshard evaluate FOLDER/circuit.qasm FOLDER/FCIDUMP --params FOLDER/params.txt --gradient --json

Each spin has its own singles and doubles, so the state is a product of two CI vectors. The energy
is then each spin's own, plus the Coulomb energy of their one-particle density matrices. PySCF
supplies those, and `expected.json` gets the energy and every derivative. qshard knows nothing of
the product, and applies the whole Hamiltonian.
"""

import argparse
import json
from itertools import combinations
from pathlib import Path

import numpy as np
from pyscf.fci import direct_spin1

from benchmarks.one_spin import Strings, rotate, slope
from benchmarks.workloads.molecules import Integrals, hydrogen_cluster
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.formats import write_params, write_qasm
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter

EXCITATIONS_A_SPIN = 600


class OneSpin:
    """The CI vector that one spin's gates make. Each is (orbitals, parameter number)."""

    def __init__(self, strings: Strings, gates: list, params: np.ndarray) -> None:
        self.strings, self.gates, self.params = strings, gates, params
        self.vector = np.eye(1, len(strings.masks))[0]
        for on, number in gates:
            rotate(self.vector[:, None], strings.pairs(on), params[number])
        self.density = direct_spin1.make_rdm1(self.vector, strings.orbitals, strings.electrons)

    def add_gradient(self, lam: np.ndarray, gradient: np.ndarray) -> None:
        """By the adjoint method, given the effective Hamiltonian times the vector."""
        both = np.stack([lam, self.vector], axis=1)
        for on, number in reversed(self.gates):
            pairs = self.strings.pairs(on)
            gradient[number] += slope(both[:, :1], both[:, 1:], pairs)
            rotate(both, pairs, -self.params[number])


def excitations(orbitals: int, electrons: int, spin: int, rng: np.random.Generator) -> list[Gate]:
    """Every single, which leaves no determinant empty, and a random choice of doubles."""
    modes = range(spin, 2 * orbitals, 2)
    full, empty = modes[:electrons], modes[electrons:]
    singles = [(a, i) for i in full for a in empty]
    doubles = [(*new, *old) for old in combinations(full, 2) for new in combinations(empty, 2)]
    chosen = rng.permutation(len(doubles))[: EXCITATIONS_A_SPIN - len(singles)]
    return [Gate("fermionic_single", on, (0.0,)) for on in singles] + [
        Gate("fermionic_double", doubles[index], (0.0,)) for index in chosen
    ]


def solved(molecule: Integrals, gates: list[Gate], params: np.ndarray) -> dict:
    strings = Strings(len(molecule.one_body), molecule.electrons // 2)
    spins = [
        OneSpin(
            strings,
            [
                (tuple(qubit // 2 for qubit in gate.qubits), number)
                for number, gate in enumerate(gates)
                if gate.qubits[0] % 2 == spin
            ],
            params,
        )
        for spin in (0, 1)
    ]
    energy, gradient = molecule.constant, np.zeros(len(params))
    for own, other in spins, spins[::-1]:
        coulomb = np.einsum("pqrs,rs->pq", molecule.two_body, other.density)
        lam = strings.applied(molecule.one_body + coulomb, molecule.two_body, own.vector)
        energy += own.vector @ lam - (coulomb * own.density).sum() / 2
        own.add_gradient(lam, gradient)
    occupied = min(np.count_nonzero(each.vector) / len(each.vector) for each in spins)
    return {"energy": energy, "gradient": gradient.tolist(), "occupied_share_of_a_spin": occupied}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--qubits", type=int, default=38)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    orbitals, rng = arguments.qubits // 2, np.random.default_rng(arguments.seed)
    molecule = hydrogen_cluster(orbitals)
    own = (excitations(orbitals, molecule.electrons // 2, spin, rng) for spin in (0, 1))
    ordered = ordered_for_locality([gate for gates in own for gate in gates])
    gates = [Gate(each.name, each.qubits, (parameter(k),)) for k, each in enumerate(ordered)]
    params = rng.uniform(0.1, np.pi - 0.1, len(gates)) * rng.choice([-1, 1], len(gates))
    filling = [Gate("x", (qubit,)) for qubit in range(molecule.electrons)]
    circuit = Circuit(2 * orbitals, [f"t{k:04}" for k in range(len(gates))], filling + gates)
    arguments.folder.mkdir(parents=True, exist_ok=True)
    molecule.save(arguments.folder / "FCIDUMP")
    (arguments.folder / "circuit.qasm").write_text(write_qasm(circuit))
    (arguments.folder / "params.txt").write_text(write_params(params))
    (arguments.folder / "expected.json").write_text(json.dumps(solved(molecule, gates, params)))


if __name__ == "__main__":
    main()
