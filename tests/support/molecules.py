"""Made-up molecules with no symmetry, so that every integral counts."""

import numpy as np

from qshard.chemistry import Molecule


def random_molecule(rng, orbitals, electrons, restricted=True):
    """Orbital energies rise with the index, and electrons repel weakly."""
    shape = (1 if restricted else 2, 1 + 2 * orbitals, orbitals, orbitals)
    matrices = rng.normal(size=shape) / 20
    matrices = np.broadcast_to(matrices + matrices.swapaxes(2, 3), (2, *shape[1:]))
    one = matrices[:, 0] / 4 + np.diag(np.arange(orbitals) - orbitals)
    pairs = [(0, 0), (0, 1), (1, 1)]
    two = [np.einsum("kpq,krs->pqrs", matrices[a, 1:], matrices[b, 1:]) for a, b in pairs]
    return Molecule.from_integrals(rng.normal(), one, two, electrons)


def hubbard_chain(sites, repulsion, electrons, periodic=False):
    hopping = -np.eye(sites, k=1) - periodic * np.eye(sites, k=1 - sites)
    two = np.zeros((sites,) * 4)
    two[np.diag_indices(sites, 4)] = repulsion
    return Molecule.from_integrals(0.0, hopping + hopping.T, two, electrons)


def ring_in_momentum_space(sites, repulsion, electrons):
    """The periodic Hubbard chain over plane waves, whose integrals have fourfold symmetry."""
    p, q, r, s = np.indices((sites,) * 4)
    one = np.diag(-2 * np.cos(2 * np.pi * np.arange(sites) / sites))
    two = repulsion / sites * ((p - q + r - s) % sites == 0)
    return Molecule.from_integrals(0.0, one, two, electrons, real_orbitals=False)


def in_other_orbitals(molecule, orbitals):
    """A restricted molecule over the columns of `orbitals`, with the same reference."""
    one = orbitals.T @ molecule.one_body[0] @ orbitals
    two = np.einsum("abcd,ap,bq,cr,ds->pqrs", molecule.two_body[0], *[orbitals] * 4, optimize=True)
    return Molecule.from_integrals(molecule.constant, one, two, molecule.electrons)


def dense_spectrum(molecule, count, spin_squared=None):
    """Return the lowest energies and CI matrices with this S^2, from PySCF's whole matrix."""
    from pyscf import fci

    shape = molecule.orbitals, molecule.electrons
    rows, columns = (fci.cistring.num_strings(shape[0], electrons) for electrons in shape[1])
    integrals = molecule.one_body[0], molecule.two_body[0]
    places, matrix = fci.direct_spin1.pspace(*integrals, *shape, np=rows * columns)
    energies, vectors = np.linalg.eigh(matrix)
    vectors = vectors[np.argsort(places)].T.reshape(-1, rows, columns).copy()

    def is_wanted(vector):
        if (irrep := molecule.target.irrep) is not None:
            labels = np.array(molecule.point_group.orbitals)
            if fci.addons.guess_wfnsym(vector, *shape, labels) != irrep:
                return False
        return spin_squared is None or abs(fci.spin_square(vector, *shape)[0] - spin_squared) < 0.1

    kept = np.flatnonzero([*map(is_wanted, vectors)])[:count]
    return energies[kept] + molecule.constant, vectors[kept]
