"""Spin and density correlations between the sites of a lattice, or the orbitals of a molecule."""

from collections.abc import Sequence
from itertools import combinations

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats
from qshard.model.pauli import PauliSum
from qshard.rank.queries import Matrices


class Correlations(Struct, frozen=True, eq=False):
    """Means on each site or orbital i, and of products on each pair i, j, with nothing subtracted.

    Those of the electron number n are None where the qubits are spins.
    """

    sz: Floats
    sz_sz: Floats
    spin_spin: Floats
    """The mean of S_i · S_j. Its entries add up to that of S^2."""
    density: Floats | None = None
    density_density: Floats | None = None
    double_occupancy: Floats | None = None
    """The mean of n_up n_down."""


def summed_over_spin(by_spin: Matrices) -> Matrices:
    up, mixed, down = by_spin.two
    return Matrices(by_spin.one.sum(axis=0), (up + down) + (mixed + mixed.transpose(2, 3, 0, 1)))


def orbital_correlations(by_spin: Matrices) -> Correlations:
    """Read the correlations from the density matrices of each spin."""
    up, down = np.einsum("spp->sp", by_spin.one).real
    up_up, up_down, down_down = np.einsum("sppqq->spq", by_spin.two).real
    alike, opposite = up_up + down_down + np.diag(up + down), up_down + up_down.T
    exchanged = np.einsum("pqqp->pq", by_spin.two[1]).real
    transverse = (np.diag(up + down) - exchanged - exchanged.T) / 2
    sz_sz = (alike - opposite) / 4
    return Correlations(
        sz=(up - down) / 2,
        sz_sz=sz_sz,
        spin_spin=sz_sz + transverse,
        density=up + down,
        density_density=alike + opposite,
        double_occupancy=up_down.diagonal().copy(),
    )


def spin_operators(sites: int) -> list[PauliSum]:
    """List Sz of each qubit, then SzSz of each pair, and then SxSx + SySy of each pair."""
    pairs = list(combinations(range(sites), 2))
    operators = [PauliSum.from_terms([(0.5, f"Z{site}")]) for site in range(sites)]
    for axes in "Z", "XY":
        operators += [
            PauliSum.from_terms((0.25, f"{axis}{p} {axis}{q}") for axis in axes) for p, q in pairs
        ]
    return operators


def spin_correlations(sites: int, means: Sequence[float]) -> Correlations:
    """Arrange the means of `spin_operators` as matrices."""
    matrices = np.zeros((2, sites, sites))
    matrices[:, *np.triu_indices(sites, 1)] = np.reshape(means[sites:], (2, -1))
    along, transverse = matrices + matrices.transpose(0, 2, 1)
    sz_sz = along + np.eye(sites) / 4
    return Correlations(np.array(means[:sites]), sz_sz, sz_sz + transverse + np.eye(sites) / 2)
