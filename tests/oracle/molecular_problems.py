"""Seeded circuits in one irrep of a real molecule, and their answers from PySCF's whole CI matrix.

The answers use no symmetry, and nothing of qshard.
"""

from dataclasses import dataclass
from functools import cache, cached_property
from itertools import product

import numpy as np
from pyscf.fci import direct_spin1
from pyscf.tools import fcidump

import qshard
from benchmarks.one_spin import Strings
from benchmarks.workloads.symmetric import SPECIES, symmetric_molecule
from tests.oracle.problems import Dice

molecule_of = cache(symmetric_molecule)


@dataclass
class MolecularProblem:
    dice: Dice
    labels: np.ndarray
    constant: float
    one_body: np.ndarray
    two_body: np.ndarray
    occupied: list
    """The orbitals of each spin at the start."""
    spin_order: str
    gates: list
    """Each has a name and (orbital, spin) pairs, and its own parameter."""
    params: np.ndarray

    @cached_property
    def strings(self):
        return [Strings(len(self.labels), len(own)) for own in self.occupied]

    @property
    def electrons(self):
        return tuple(map(len, self.occupied))

    def qubit(self, orbital, spin):
        is_blocked = self.spin_order == "blocked"
        return orbital + spin * len(self.labels) if is_blocked else 2 * orbital + spin

    def circuit(self):
        builder = qshard.CircuitBuilder(2 * len(self.labels))
        for spin, own in enumerate(self.occupied):
            for orbital in own:
                builder.x(self.qubit(orbital, spin))
        for name, modes in self.gates:
            builder.add(name, [self.qubit(*mode) for mode in modes], [builder.parameter()])
        return builder.build()

    def write_fcidump(self, path):
        integrals = self.one_body, self.two_body, len(self.labels), self.electrons, self.constant
        fcidump.from_integrals(str(path), *integrals, tol=0, float_format=" %.17g")
        return path

    def in_irrep(self):
        """Which entries of the CI matrix have the start's label."""
        orbitals, found = np.arange(len(self.labels)), []
        for strings, own in zip(self.strings, self.occupied, strict=True):
            moved = (strings.masks[:, None] >> orbitals & 1) ^ np.isin(orbitals, own)
            found.append(np.bitwise_xor.reduce(moved * self.labels, axis=1))
        return np.equal.outer(*found)

    def basis_states(self):
        """For each entry of the CI matrix, its index and its sign among the qubits."""
        orbitals = np.arange(len(self.labels))
        up, down = (each.masks[:, None] >> orbitals & 1 for each in self.strings)
        places = [self.qubit(orbitals, spin) for spin in (0, 1)]
        indices = np.add.outer(up @ (1 << places[0]), down @ (1 << places[1]))
        return indices, (-1) ** (up @ np.greater.outer(*places).astype(int) @ down.T)

    def generator_times(self, gate, matrix):
        """The gate is exp(angle K). This is K times the matrix."""
        name, modes = gate
        result = np.zeros_like(matrix)
        if name in ("p", "cp"):
            masks = (sum(1 << p for p, own in modes if own == spin) for spin in (0, 1))
            on = np.ix_(*(s.masks & m == m for s, m in zip(self.strings, masks, strict=True)))
            result[on] = 1j * matrix[on]
            return result
        pairs = [
            strings.pairs(tuple(p for p, own in modes if own == spin))
            for spin, strings in enumerate(self.strings)
        ]
        old, new = (np.ix_(pairs[0][end], pairs[1][end]) for end in (0, 1))
        weights = pairs[0][2] * pairs[1][2].T * (0.5j if name.endswith("imag") else 0.5)
        result[new], result[old] = weights * matrix[old], -weights.conj() * matrix[new]
        return result

    def turned(self, gate, angle, matrix):
        rate = 1 if gate[0] in ("p", "cp") else 2
        once = rate * self.generator_times(gate, matrix)
        twice = rate * self.generator_times(gate, once)
        return matrix + np.sin(angle / rate) * once + (1 - np.cos(angle / rate)) * twice

    def state(self, params):
        is_real = all(name in ("fermionic_single", "fermionic_double") for name, _ in self.gates)
        starts = (sum(1 << p for p in own) for own in self.occupied)
        start = np.outer(*(s.masks == m for s, m in zip(self.strings, starts, strict=True)))
        matrix = (start * self.basis_states()[1]).astype(float if is_real else complex)
        for gate, angle in zip(self.gates, params, strict=True):
            matrix = self.turned(gate, angle, matrix)
        return matrix

    def hamiltonian_times(self, matrix):
        """Without the constant."""
        if np.iscomplexobj(matrix):
            return self.hamiltonian_times(matrix.real) + 1j * self.hamiltonian_times(matrix.imag)
        sector = len(self.labels), self.electrons
        absorbed = direct_spin1.absorb_h1e(self.one_body, self.two_body, *sector, 0.5)
        return np.array(direct_spin1.contract_2e(absorbed, matrix.copy(), *sector))

    def energy_and_gradient(self, params):
        psi = self.state(params)
        lam, gradient = self.hamiltonian_times(psi), []
        energy = self.constant + np.vdot(psi, lam).real
        for gate, angle in zip(self.gates[::-1], params[::-1], strict=True):
            gradient.append(2 * np.vdot(lam, self.generator_times(gate, psi)).real)
            psi, lam = (self.turned(gate, -angle, each) for each in (psi, lam))
        return energy, np.array(gradient[::-1])

    def density_matrices(self, matrix):
        one = two = 0
        parts = (1, matrix.real.copy()), (1j, matrix.imag.copy())
        for (left, bra), (right, ket) in product(parts[: 1 + np.iscomplexobj(matrix)], repeat=2):
            found = direct_spin1.trans_rdm12(bra, ket, len(self.labels), self.electrons)
            one, two = one + right / left * found[0], two + right / left * found[1]
        return one, two


def molecular_problem(seed, name=None, orbitals=None, irrep=None, real=None, symmetric=None):
    """Whatever is not given is drawn. Unless `symmetric`, the Hamiltonian breaks the group."""
    dice = Dice(seed)
    name, orbitals = name or dice.pick([*SPECIES]), orbitals or dice.pick([8, 9, 10, 10, 11, 12])
    real = dice.odds(0.5) if real is None else real
    molecule = molecule_of(name, orbitals)
    labels, one_body, two_body = np.array(molecule.labels), molecule.one_body, molecule.two_body
    if not (dice.odds(0.7) if symmetric is None else symmetric):
        turn = np.linalg.qr(np.eye(orbitals) + 0.1 * dice.rng.normal(size=one_body.shape))[0]
        one_body = turn.T @ one_body @ turn
        if dice.odds(0.7):
            two_body = np.einsum("pqrs,pa,qb,rc,sd->abcd", two_body, *[turn] * 4, optimize=True)
    occupied = _occupied(dice, labels, irrep)
    gates = [_gate(dice, labels, real) for _ in range(dice.pick([40, 100, 200]))]
    params = dice.rng.uniform(0.3, 2.8, len(gates)) * dice.rng.choice([-1, 1], len(gates))
    integrals, order = (molecule.constant, one_body, two_body), ["interleaved", "blocked"]
    return MolecularProblem(dice, labels, *integrals, occupied, dice.pick(order), gates, params)


def _occupied(dice, labels, irrep):
    for _ in range(10_000):
        counts = sorted(len(labels) // 2 + dice.pick([0, 0, 0, 1, -1, -2]) for _ in range(2))
        occupied = [dice.some(range(len(labels)), count) for count in counts[::-1]]
        if irrep in (None, np.bitwise_xor.reduce(labels[occupied[0] + occupied[1]])):
            return occupied
    raise ValueError(f"no determinant has the label {irrep}")


def _gate(dice, labels, real):
    if not real and dice.odds(0.15):
        modes = [divmod(mode, 2) for mode in dice.some(range(2 * len(labels)), dice.pick([1, 2]))]
        return ["p", "cp"][len(modes) - 1], modes
    while True:
        spins = dice.pick([(0,), (1,), (0, 0), (1, 1), (0, 1), (0, 1), (0, 1)]) * 2
        orbitals = dice.rng.integers(len(labels), size=len(spins))
        modes = list(zip(orbitals.tolist(), spins, strict=True))
        if len(set(modes)) == len(modes) and not np.bitwise_xor.reduce(labels[orbitals]):
            name = "fermionic_double" if modes[2:] else "fermionic_single"
            return name + "_imag" * (not real and dice.odds(0.3)), modes
