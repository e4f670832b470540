"""A problem that fills one irrep at any width, and whose answer needs no wide state.

    python -m benchmarks.few_products FOLDER --molecule cr2 --qubits 44
    qshard evaluate FOLDER/circuit.qasm FOLDER/FCIDUMP --params FOLDER/params.txt --gradient --json

The state is the totally symmetric part of a short sum of products, each of a spin-up and a
spin-down CI vector. The circuit has three kinds of gates:

- First come opposite-spin doubles that give each spin every label. They leave one product.
- Most gates act on one spin. They fill each label's strings, and add no product.
- A few opposite-spin doubles act on the filled state. Each makes five products of one.

`expected.json` gets the energy and every derivative, with the molecule's whole Hamiltonian, and
how much of the irrep the state fills. qshard knows nothing of the products.
"""

import argparse
import json
from itertools import combinations, product
from pathlib import Path

import numpy as np
from numpy.random import Generator

from benchmarks.one_spin import Strings, rotate, slope
from benchmarks.workloads.molecules import Integrals
from benchmarks.workloads.symmetric import SPECIES, symmetric_molecule
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.formats import write_params, write_qasm
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter

Modes = tuple[int, ...]
"""Interleaved spin orbitals: p, q for p+ q, or p, q, r, s for p+ q+ s r."""

_SAMPLES = 1_000_000


class Products:
    """`sides[spin]` has a row for each string, and a column for each product."""

    def __init__(self, molecule: Integrals) -> None:
        self.molecule = molecule
        self.strings = Strings(len(molecule.labels), molecule.electrons // 2)
        occupied = self.strings.masks[:, None] >> np.arange(len(molecule.labels)) & 1
        self.labels = np.bitwise_xor.reduce(occupied * molecule.labels, axis=1)
        self.classes = [np.flatnonzero(self.labels == each) for each in np.unique(self.labels)]
        self.sides = [np.eye(len(self.labels), 1) for _ in range(2)]

    def pairs(self, modes: Modes, spin: int) -> tuple[np.ndarray, ...]:
        return self.strings.pairs(tuple(mode // 2 for mode in modes if mode % 2 == spin))

    def seed(self, modes: Modes, angle: float) -> None:
        """The projection keeps only the terms in which both spins, or neither, were excited."""
        rotate(self.sides[0], self.pairs(modes, 0), angle)
        rotate(self.sides[1], self.pairs(modes, 1), np.pi / 2)
        self.sides[1] *= np.sqrt(2)

    def join(self, modes: Modes, angle: float) -> None:
        """An opposite-spin double is 1 + (cos - 1) (P P + Q Q) + sin (E E - E+ E+)."""
        for spin, weights in enumerate([_weights(angle), np.ones(5)]):
            side, (old, new, signs) = self.sides[spin], self.pairs(modes, spin)
            parts = np.zeros((len(side), 5, side.shape[1]))
            parts[:, 0], parts[old, 1], parts[new, 2] = side, side[old], side[new]
            parts[new, 3], parts[old, 4] = signs * side[old], signs * side[new]
            self.sides[spin] = (parts * weights[:, None]).reshape(len(side), -1)

    def undo_join(self, modes: Modes, angle: float, lams: list[np.ndarray]) -> float:
        """Takes the state and `lams` back, and returns the energy's derivative."""
        rates = np.array([0, -np.sin(angle / 2), -np.sin(angle / 2), 1, -1]) / 2
        rates[3:] *= np.cos(angle / 2)
        for spin, weights in (1, np.ones(5)), (0, _weights(angle)):
            old, new, signs = self.pairs(modes, spin)
            lam = lams[spin].reshape(len(self.labels), 5, -1)
            parts = np.zeros_like(lam)
            parts[:, 0], parts[old, 1], parts[new, 2] = lam[:, 0], lam[old, 1], lam[new, 2]
            parts[old, 3], parts[new, 4] = signs * lam[new, 3], signs * lam[old, 4]
            lams[spin] = np.einsum("sjk,j->sk", parts, weights)
            self.sides[spin] = self.sides[spin][:, : lam.shape[2]].copy()
        return 2 * np.einsum("sjk,sk->j", parts, self.sides[0]) @ rates

    def half_gradients(self) -> list[np.ndarray]:
        """Half the energy's derivative by each entry of `sides`."""
        one_body, two_body = self.molecule.one_body, self.molecule.two_body
        owns = [
            np.stack([self.strings.applied(one_body, two_body, each) for each in side.T], axis=1)
            for side in self.sides
        ]
        lams = [np.zeros_like(side) for side in self.sides]
        for spin, other in (0, 1), (1, 0):
            side, theirs, lam = self.sides[spin], self.sides[other], lams[spin]
            for rows in self.classes:
                lam[rows] += owns[spin][rows] @ (theirs[rows].T @ theirs[rows])
                lam[rows] += side[rows] @ (owns[other][rows].T @ theirs[rows])
                hops = [self._hops(rows, p, q) for p, q in product(range(len(one_body)), repeat=2)]
                densities = [theirs[old].T @ (signs * theirs[new]) for old, new, signs in hops]
                fields = np.tensordot(two_body.reshape(len(hops), -1), densities, 1)
                for (old, new, signs), field in zip(hops, fields, strict=True):
                    lam[new] += signs * side[old] @ field
        return lams

    def _hops(self, rows: np.ndarray, p: int, q: int) -> tuple[np.ndarray, ...]:
        """p+ q on these strings."""
        if p == q:
            kept = rows[self.strings.masks[rows] >> p & 1 == 1]
            return kept, kept, np.ones((len(kept), 1))
        return self.strings.pairs((p, q), rows)

    def filling(self, rng: Generator) -> dict:
        """From amplitudes that are drawn evenly from the irrep."""
        sizes = np.array([len(rows) ** 2 for rows in self.classes])
        found = []
        for rows, count in zip(
            self.classes, rng.multinomial(_SAMPLES, sizes / sizes.sum()), strict=True
        ):
            up, down = (side[rng.choice(rows, count)] for side in self.sides)
            found.append(np.einsum("sk,sk->s", up, down))
        relative = np.abs(np.concatenate(found)) * np.sqrt(sizes.sum())
        shares = {f"{least:g}": float(np.mean(relative > least)) for least in (0, 1e-6, 1e-3, 0.1)}
        return {"amplitudes": int(sizes.sum()), "share_above_this_part_of_the_rms": shares}


def _weights(angle: float) -> np.ndarray:
    cos, sin = np.cos(angle / 2), np.sin(angle / 2)
    return np.array([1, cos - 1, cos - 1, sin, -sin])


def solved(molecule: Integrals, seeds: int, gates: list[Modes], params: np.ndarray) -> dict:
    """The first `seeds` gates are those of `seeding_doubles`."""
    state, gradient = Products(molecule), np.zeros(len(gates))
    spins = [{mode % 2 for mode in modes} for modes in gates]
    for number, (modes, angle) in enumerate(zip(gates, params, strict=True)):
        if len(spins[number]) == 1:
            rotate(state.sides[modes[0] % 2], state.pairs(modes, modes[0] % 2), angle)
        else:
            (state.seed if number < seeds else state.join)(modes, angle)
    lams, filling = state.half_gradients(), state.filling(np.random.default_rng(0))
    energy = molecule.constant + np.vdot(state.sides[0], lams[0])
    for number, modes in reversed([*enumerate(gates)]):
        if len(spins[number]) == 2 and number >= seeds:
            gradient[number] = state.undo_join(modes, params[number], lams)
            continue
        spin = modes[0] % 2
        pairs = state.pairs(modes, spin)
        gradient[number] = slope(lams[spin], state.sides[spin], pairs)
        for vectors in state.sides[spin], lams[spin]:
            rotate(vectors, pairs, -params[number])
    return {"energy": float(energy), "gradient": gradient.tolist(), **filling}


def seeding_doubles(molecule: Integrals) -> list[Modes]:
    """Each moves a pair between orbitals of its own, and their labels are independent."""
    filled, labels = molecule.electrons // 2, molecule.labels
    reached, used, found = {0}, set(), []
    for old, new in product(range(filled)[::-1], range(filled, len(labels))):
        if (label := labels[old] ^ labels[new]) not in reached and not used & {old, new}:
            reached |= {each ^ label for each in reached}
            used |= {old, new}
            found.append((2 * new, 2 * new + 1, 2 * old, 2 * old + 1))
    return found


def own_gates(molecule: Integrals, count: int, rng: Generator) -> list[Modes]:
    """Random singles and doubles, among any orbitals of one spin, that keep its label."""
    found = []
    for spin in 0, 1:
        modes = range(spin, 2 * len(molecule.labels), 2)
        allowed = [on for size in (2, 4) for on in combinations(modes, size) if molecule.allows(on)]
        found += [
            tuple(rng.permutation(allowed[k]).tolist())
            for k in rng.choice(len(allowed), count // 2)
        ]
    return [each.qubits for each in ordered_for_locality([Gate("x", on) for on in found])]


def joining_double(molecule: Integrals, rng: Generator) -> Modes:
    """It changes the label of each spin."""
    while True:
        (p, r), (q, s) = (2 * rng.permutation(len(molecule.labels))[:2] + spin for spin in (0, 1))
        if molecule.allows((p, q, r, s)) and not molecule.allows((p, r)):
            return int(p), int(q), int(r), int(s)


def write_products(
    folder: Path, molecule: Integrals, seed: int, angles: int = 1200, joins: int = 2
) -> None:
    rng, seeds = np.random.default_rng(seed), seeding_doubles(molecule)
    gates = seeds + own_gates(molecule, angles - len(seeds) - joins, rng)
    for _ in range(joins):
        gates.insert(len(gates) - rng.integers(angles // 20), joining_double(molecule, rng))
    params = rng.uniform(1, np.pi - 1, len(gates)) * rng.choice([-1, 1], len(gates))
    circuit = [Gate("x", (qubit,)) for qubit in range(molecule.electrons)] + [
        Gate("fermionic_double" if modes[2:] else "fermionic_single", modes, (parameter(number),))
        for number, modes in enumerate(gates)
    ]
    names = [f"t{number:04}" for number in range(len(gates))]
    folder.mkdir(parents=True, exist_ok=True)
    molecule.save(folder / "FCIDUMP")
    (folder / "circuit.qasm").write_text(
        write_qasm(Circuit(2 * len(molecule.labels), names, circuit))
    )
    (folder / "params.txt").write_text(write_params(params))
    (folder / "expected.json").write_text(json.dumps(solved(molecule, len(seeds), gates, params)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--molecule", choices=SPECIES, default="cr2")
    parser.add_argument("--qubits", type=int, default=44)
    parser.add_argument("--angles", type=int, default=1200)
    parser.add_argument("--joins", type=int, default=2, help="doubles on the filled state")
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()
    molecule = symmetric_molecule(given.molecule, given.qubits // 2)
    write_products(given.folder, molecule, given.seed, given.angles, given.joins)


if __name__ == "__main__":
    main()
