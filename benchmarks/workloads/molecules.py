"""Integrals from PySCF: hydrogen clusters of any size, and active spaces of real molecules."""

from functools import reduce
from itertools import product
from operator import xor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from pyscf import ao2mo, gto, lib, mcscf, scf
from pyscf.tools import fcidump

GEOMETRIES = {
    "h2o": "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692",
    "n2": "N 0 0 0; N 0 0 1.2",
    "nh3": "N 0 0 0.12; H 0 0.94 -0.27; H 0.81 -0.47 -0.27; H -0.83 -0.46 -0.29",
}


class Integrals(NamedTuple):
    constant: float
    one_body: np.ndarray
    two_body: np.ndarray
    energies: np.ndarray
    electrons: int
    labels: tuple[int, ...] = ()
    """The irrep of each orbital, as bits that combine by XOR, if there is a point group."""

    def allows(self, modes: tuple[int, ...]) -> bool:
        """Whether an excitation among these interleaved spin orbitals keeps the irrep."""
        return not self.labels or not reduce(xor, (self.labels[mode // 2] for mode in modes))

    def save(self, path: Path) -> None:
        size = len(self.one_body)
        fcidump.from_integrals(
            str(path), self.one_body, self.two_body, size, self.electrons, self.constant,
            orbsym=[label + 1 for label in self.labels] or None, tol=1e-13, float_format=" %.17g",
        )  # fmt: skip

    def mp2_doubles(self) -> np.ndarray:
        """Amplitudes at [i, j, a, b], where a and b count from the first empty orbital."""
        filled = self.electrons // 2
        gaps = np.subtract.outer(self.energies[:filled], self.energies[filled:])
        coupling = self.two_body[:filled, filled:, :filled, filled:]
        return (coupling / np.add.outer(gaps, gaps)).transpose(0, 2, 1, 3)


def closed_shell(atoms: int) -> int:
    """The electrons of a hydrogen cluster, which is a cation if it has an odd number of atoms."""
    return atoms - atoms % 2


def hydrogen_cluster(atoms: int) -> Integrals:
    """A shaken lattice, so that no integral vanishes by symmetry."""
    sites = np.array(list(product(range(5), range(2), range(2)))[:atoms]) * (1.0, 1.4, 1.7)
    sites += np.random.default_rng(atoms).uniform(-0.2, 0.2, sites.shape)
    cluster = gto.M(
        atom=[("H", site) for site in sites], basis="sto-3g", charge=atoms % 2, verbose=0
    )
    return active_space(cluster, atoms, closed_shell(atoms))


def real_molecule(name: str, orbitals: int) -> Integrals:
    """The valence electrons in 6-31G, or as many of them as leave two orbitals empty."""
    molecule = gto.M(atom=GEOMETRIES[name], basis="6-31g", verbose=0)
    valence = molecule.nelectron - 2 * int((molecule.atom_charges() > 2).sum())
    return active_space(molecule, orbitals, min(valence, 2 * orbitals - 4))


def active_space(molecule: gto.Mole, orbitals: int, electrons: int) -> Integrals:
    with lib.with_omp_threads(1):  # Threads would change the last digits from run to run.
        field = scf.RHF(molecule).run(conv_tol=1e-11, max_cycle=500)
        space = mcscf.CASCI(field, orbitals, electrons)
        one_body, constant = space.get_h1eff()
        two_body = ao2mo.restore(1, ao2mo.restore(8, space.get_h2eff(), orbitals), orbitals)
    energies = field.mo_energy[space.ncore : space.ncore + orbitals]
    return Integrals(float(constant), (one_body + one_body.T) / 2, two_body, energies, electrons)
