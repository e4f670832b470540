"""Spin and density correlations between the sites of a lattice, or the orbitals of a molecule."""

from collections.abc import Sequence
from itertools import combinations

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats
from qshard.model.pauli import PauliSum
from qshard.rank.queries import Answer, Marginals, Matrices, Values

_GROUP_QUBITS = 8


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


class SpinMeasurements:
    """What the ranks measure for the correlations of qubits that are spins.

    One joint distribution of two groups of qubits gives SzSz for all their pairs, in one scan.
    """

    def __init__(self, sites: int) -> None:
        self._sites = sites
        self.operators = [
            PauliSum.from_terms([(0.25, f"X{p} X{q}"), (0.25, f"Y{p} Y{q}")])
            for p, q in combinations(range(sites), 2)
        ]
        groups = [range(sites)[first:][:_GROUP_QUBITS] for first in range(0, sites, _GROUP_QUBITS)]
        joined = [(*one, *other) for one, other in combinations(groups, 2)]
        self.queries = [Marginals(qubits) for qubits in joined or map(tuple, groups)]

    def correlations(self, means: Sequence[float], answers: Sequence[Answer]) -> Correlations:
        """Combine the means of the `operators` with the answers to the `queries`."""
        sz, (sz_sz, transverse) = np.zeros(self._sites), np.zeros((2, self._sites, self._sites))
        for query, answer in zip(self.queries, answers, strict=True):
            assert isinstance(answer, Values)
            sites, outcomes = list(query.qubits), np.arange(len(answer.values))
            spins = 0.5 - (outcomes >> np.arange(len(sites))[:, None] & 1)
            sz[sites] = spins @ answer.values
            sz_sz[np.ix_(sites, sites)] = spins * answer.values @ spins.T
        transverse[np.triu_indices(self._sites, 1)] = means
        return Correlations(sz, sz_sz, sz_sz + transverse + transverse.T + np.eye(self._sites) / 2)
