"""The weights of the terms between the spins, and the density matrix that their bases measure."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.bases.algebra import norm_bound, product, pseudoinverse
from qshard.bases.chains import BasisChain
from qshard.bases.layers import number_operators, orbitals_along, pair_classes, pair_numbers


class _Class(NamedTuple):
    """The products of some pairs of row orbitals and some pairs of column orbitals."""

    row_pairs: Ints
    column_pairs: Ints
    operators: Floats
    """For each of the row pairs, its weight in the number operator of each basis's orbitals."""


def fit_between(
    chains: Sequence[BasisChain], integrals: Floats, parity: tuple[int, int] = (0, 0)
) -> tuple[list[BasisChain], float]:
    """Give each basis its `between`, for the sum of integrals[p, q, r, s] p+ q+ s r.

    p and r are row orbitals, and q and s column orbitals. The chains may have older weights.
    The number returned bounds the norm of what is left out, for one electron in the rows and one in
    the columns. It is rounding noise only if exchanging p with r, or q with s, changes no integral.

    A `parity` is a mask of row orbitals and one of column orbitals. Terms that change it then get
    arbitrary weights.
    """
    rows, columns = integrals.shape[:2]
    by_side = integrals.transpose(0, 2, 1, 3)
    triangles = by_side[np.tril_indices(rows)][:, *np.tril_indices(columns)]
    weights = np.zeros((rows * sum(map(len, chains)), triangles.shape[1]))
    reached, is_fitted = np.zeros_like(triangles), np.zeros(triangles.shape, bool)
    for row_pairs, column_pairs, operators in _classes(chains, rows, columns, parity):
        block, inverse = np.ix_(row_pairs, column_pairs), pseudoinverse(operators)
        own = product(inverse, wanted := triangles[block])
        weights[:, column_pairs] = own = own + product(inverse, wanted - product(operators, own))
        reached[block], is_fitted[block] = product(operators, own), True

    missed = (by_side - _spread(reached, rows, columns)) * _spread(is_fitted, rows, columns)
    tables = iter(weights.take(pair_numbers(columns), axis=1).reshape(-1, rows, columns, columns))
    filled = [tuple(replace(basis, between=next(tables)) for basis in chain) for chain in chains]
    return filled, norm_bound(missed.transpose(0, 2, 1, 3).reshape(rows * columns, -1))


def density_between(
    chains: Sequence[BasisChain], measured: Floats, size: int, parity: tuple[int, int]
) -> Floats:
    """Return <p+ q r+ s> at [p, q, r, s], averaged over the order of p and q, for a real state.

    The state has the `parity`, and each side has `size` orbitals. `measured` has a row for each
    orbital i of each basis, with <n_i r+ s> for the column orbitals r >= s. This is the transpose
    of `fit_between`.
    """
    p, q = np.tril_indices(size)
    triangles = np.zeros((len(p), len(p)))
    for row_pairs, column_pairs, operators in _classes(chains, size, size, parity):
        inverse, found = pseudoinverse(operators).T, measured[:, column_pairs]
        own = product(inverse, found)
        own = own + product(inverse, found - product(operators.T, own))
        triangles[np.ix_(row_pairs, column_pairs)] = own
    return _spread(triangles / np.where(p == q, 1, 2)[:, None], size, size)


def _classes(
    chains: Sequence[BasisChain], rows: int, columns: int, parity: tuple[int, int]
) -> Iterator[_Class]:
    """Yield the products that keep the parity on both sides, and those that change it on both."""
    orbitals = np.vstack([basis for chain in chains for basis in orbitals_along(chain, rows)])
    operators = number_operators(orbitals).T
    for of_rows, of_columns in zip(*map(pair_classes, parity, (rows, columns)), strict=True):
        if of_rows.any() and of_columns.any():
            yield _Class(np.flatnonzero(of_rows), np.flatnonzero(of_columns), operators[of_rows])


def _spread(triangles: Floats, rows: int, columns: int) -> Floats:
    """Give each side's pairs both of their orders."""
    return triangles[pair_numbers(rows)][:, :, pair_numbers(columns)]
