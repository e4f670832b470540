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
