"""The energy's slopes by orbital rotations, from what the passes of an even tour have measured."""

import math
from typing import NamedTuple

import numpy as np

from qshard.arithmetic import rotated as at
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats
from qshard.bases.algebra import inner, product
from qshard.bases.between import density_between
from qshard.bases.chains import BasisChain
from qshard.bases.tours import chains_of, parity_by_side


class TourTables(NamedTuple):
    """What tells the meaning of an even tour's sums."""

    chains: list[BasisChain]
    parity: tuple[int, int]
    orbitals: int
    electrons: tuple[int, int]

    @classmethod
    def of(cls, plan: Plan) -> "TourTables":
        passes, sector = plan.phases["hamiltonian"].passes, plan.shape.sector
        assert sector
        parity, orbitals = parity_by_side(passes[0], sector), sector.row_axes.bit_count()
        return cls(chains_of(passes), parity, orbitals, sector.counts[0])

    @property
    def sum_count(self) -> int:
        tables = at.FIRST_BASIS_TABLE + self.orbitals * sum(map(len, self.chains))
        return tables * math.comb(self.orbitals + 1, 2)

    def slopes(self, sums: Floats, integrals: SpinIntegrals) -> tuple[Floats, float]:
        """Return the `orbital_gradients`, and the operator's expectation by the same sums."""
        r, s = np.tril_indices(self.orbitals)
        tables = sums.reshape(-1, len(r)) * (1 - 2 * ((r + s) & 1))
        bases, repulsion = tables[at.FIRST_BASIS_TABLE :], integrals.two_body[1]
        density = density_between(self.chains, bases, self.orbitals, self.parity)
        gradients, energies = [], [inner(repulsion, density)]
        for spin, first in enumerate((at.ROWS_TABLE, at.COLUMNS_TABLE)):
            left, right = (
                np.moveaxis(both, 2 * spin, 0).reshape(self.orbitals, -1)
                for both in (repulsion, density)
            )
            fock = product(left, right.T)
            fock[r, s] += tables[first] - tables[first + 1]
            gradients.append(2 * (fock - fock.T))
            energies.append(math.fsum(tables[first, r == s].tolist()) / self.electrons[spin])
        return np.array(gradients), math.fsum(energies)
