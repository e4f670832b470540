"""The energy's slopes by orbital rotations, from what the passes of an even tour have measured."""

import math
from typing import NamedTuple, cast

import numpy as np

from qshard.arithmetic import rotated as at
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.rotated import RotatedPass
from qshard.arrays import Floats
from qshard.bases.algebra import inner, product
from qshard.bases.between import density_between
from qshard.bases.chains import BasisChain
from qshard.bases.tours import chains_of, parity_by_side


class TourTables(NamedTuple):
    """What tells the meaning of an even tour's sums."""

    chains: list[BasisChain]
    """Empty for a whole tour, whose tables have the slopes themselves."""
    parity: tuple[int, int]
    orbitals: int
    electrons: tuple[int, int]

    @classmethod
    def of(cls, plan: Plan) -> "TourTables":
        passes, sector = plan.phases["hamiltonian"].passes, plan.shape.sector
        assert sector
        parity, orbitals = parity_by_side(passes[0], sector), sector.row_axes.bit_count()
        chains = [] if cast(RotatedPass, passes[0]).is_whole_tour else chains_of(passes)
        return cls(chains, parity, orbitals, sector.counts[0])

    @property
    def sum_count(self) -> int:
        tables = at.FIRST_BASIS_TABLE + self.orbitals * sum(map(len, self.chains))
        return tables * math.comb(self.orbitals + 1, 2) + 1

    def slopes(self, sums: Floats, integrals: SpinIntegrals) -> tuple[Floats, float]:
        """Return the `orbital_gradients`, and the operator's expectation by the same sums."""
        r, s = np.tril_indices(self.orbitals)
        tables = sums[:-1].reshape(-1, len(r)) * (1 - 2 * ((r + s) & 1))
        own, focks = tables[[at.ROWS_TABLE, at.COLUMNS_TABLE]], np.zeros_like(integrals.one_body)
        focks[:, r, s] = own
        energy = math.fsum((own[:, r == s].T / self.electrons).ravel().tolist())
        if not self.chains:
            return 2 * (focks - focks.swapaxes(1, 2)), energy / 2 + sums[-1]
        bases, repulsion = tables[at.FIRST_BASIS_TABLE :], integrals.two_body[1]
        density = density_between(self.chains, bases, self.orbitals, self.parity)
        for spin, fock in enumerate(focks):
            left, right = (
                np.moveaxis(both, 2 * spin, 0).reshape(self.orbitals, -1)
                for both in (repulsion, density)
            )
            fock += product(left, right.T)
        return 2 * (focks - focks.swapaxes(1, 2)), energy + inner(repulsion, density) + sums[-1]
