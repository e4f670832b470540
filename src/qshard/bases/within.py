"""The weights of the terms within one spin."""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.rotated import RotatedBasis, SpinBlock
from qshard.arrays import Floats
from qshard.bases.algebra import norm_bound, product
from qshard.bases.layers import orbitals_along, pair_numbers, pairs_within
from qshard.bases.within_solver import WithinSolver


def fit_within(
    blocks: Sequence[SpinBlock], one_body: Floats, two_body: Floats
) -> tuple[tuple[SpinBlock, ...], float]:
    """Give new weights to each basis that has a `within`, whatever that holds.

    They add up to one_body[p, r] p+ r + two_body[p, q, r, s] p+ q+ s r / 4. A chain of row bases
    can be given as one block of all orbitals. The number returned bounds the norm of what is left
    out, for one pair of electrons. It is rounding noise only for the integrals of real orbitals.
    """
    size = len(one_body)
    solver = solver_for(blocks, size)
    unit = math.ldexp(1.0, math.frexp(float(np.abs(two_body).max()))[1] - 1)
    weights, missed = solver.solve(two_body / unit)
    tables = iter((unit * weights).take(pair_numbers(size), axis=1).reshape(-1, size, size, size))
    filled, left = [], one_body
    for block in blocks:
        share = left * pairs_within(block.orbitals, size)[pair_numbers(size)]
        filled.append(replace(block, bases=tuple(_filled(block.bases, tables, share))))
        left = left - share
    p, q = np.tril_indices(size, -1)
    return tuple(filled), unit * norm_bound(missed[p, q][:, p, q]) + 2 * norm_bound(left)


def solver_for(blocks: Sequence[SpinBlock], size: int) -> WithinSolver:
    used = [
        (orbitals, block.orbitals)
        for block in blocks
        for basis, orbitals in zip(block.bases, orbitals_along(block.bases, size), strict=True)
        if basis.within is not None
    ]
    return WithinSolver([orbitals for orbitals, _ in used], [moved for _, moved in used])


def _filled(
    chain: Sequence[RotatedBasis], tables: Iterator[Floats], one_body: Floats
) -> Iterator[RotatedBasis]:
    """The first basis with weights takes the one-electron terms."""
    unplaced = [one_body]
    for basis, orbitals in zip(chain, orbitals_along(chain, len(one_body)), strict=True):
        if basis.within is None:
            yield basis
        else:
            own = _turned(unplaced.pop()[None], orbitals)[0] if unplaced else None
            yield replace(basis, within=_turned(next(tables), orbitals), one_body=own)


def _turned(matrices: Floats, orbitals: Floats) -> Floats:
    """Write symmetric matrices over the plain orbitals in other orbitals."""
    for _ in range(2):
        halves = product(matrices.reshape(-1, len(orbitals)), orbitals.T)
        matrices = halves.reshape(matrices.shape).swapaxes(1, 2)
    return np.ascontiguousarray(matrices + matrices.swapaxes(1, 2)) / 2
