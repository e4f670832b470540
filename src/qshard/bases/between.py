"""The weights of the terms between the spins."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.bases.algebra import norm_bound, product, pseudoinverse
from qshard.bases.chains import BasisChain
from qshard.bases.layers import number_operators, orbitals_along, pair_numbers


def fit_between(chains: Sequence[BasisChain], integrals: Floats) -> tuple[list[BasisChain], float]:
    """Give each basis its `between`, for the sum of integrals[p, q, r, s] p+ q+ s r.

    p and r are row orbitals, and q and s column orbitals. The chains may have older weights.
    The number returned bounds the norm of what is left out, for one electron in the rows and one in
    the columns. It is rounding noise only if exchanging p with r, or q with s, changes no integral.
    """
    rows, columns = integrals.shape[:2]
    by_side = integrals.transpose(0, 2, 1, 3)
    wanted = by_side[np.tril_indices(rows)][:, *np.tril_indices(columns)]
    orbitals = np.vstack([basis for chain in chains for basis in orbitals_along(chain, rows)])
    operators = number_operators(orbitals).T
    inverse = pseudoinverse(operators)
    weights = product(inverse, wanted)
    weights = weights + product(inverse, wanted - product(operators, weights))

    reached = product(operators, weights)[pair_numbers(rows)][:, :, pair_numbers(columns)]
    missed = (integrals - reached.transpose(0, 2, 1, 3)).reshape(rows * columns, -1)
    tables = iter(weights.take(pair_numbers(columns), axis=1).reshape(-1, rows, columns, columns))
    filled = [tuple(replace(basis, between=next(tables)) for basis in chain) for chain in chains]
    return filled, norm_bound(missed)
