"""The end of the adjoint sweep, at which psi must be the state that the circuit started from."""

import math
from functools import partial

import numpy as np

from qshard.arrays import Ints
from qshard.errors import CorruptionError
from qshard.numerics.checksums import made_twice
from qshard.numerics.exact import accumulate_all, carry, to_float, zero_sums
from qshard.rank.state import LocalState
from qshard.sweeps.sector.product import ProductSweep, units_for

_LEAST_LENGTH = 2.0**-48
"""The exact sums cut off the squares of a shorter lam."""


def arrive(state: LocalState, lam_square: Ints) -> Ints:
    """Subtract the start from psi, and return this rank's share of three exact sums.

    They are the start's overlap with lam, and what a product's factors add to the squares of psi
    and of lam. Over all ranks, `lam_square` adds up to that of lam before the sweep.
    """
    if product := state.program.products.get("forward"):
        with state.stopwatch.timing("backward"):
            return state.replay.result_of(Ints, _arrive_at_product, state, product, lam_square)
    work, found = state.work, zero_sums(3)
    assert work.lam is not None
    offsets, start = state.start_of("backward")
    accumulate_all(found[0], work.lam[offsets] * start)
    work.psi[offsets] -= start
    return found


def _arrive_at_product(state: LocalState, product: ProductSweep, lam_square: Ints) -> Ints:
    """The first rank and the last each undo one factor, which adds its gates' derivatives."""
    mesh, found, squares = state.mesh, zero_sums(3), np.stack([lam_square, state.work.late_square])
    carry(squares)
    early, late = map(to_float, mesh.all_reduce(squares))
    units = units_for(2 * math.sqrt(early + abs(late)) + _LEAST_LENGTH)
    made, parts = product.contract(state.work, state.layout, units)
    for factor, own, owner in zip(product.factors, made, (0, mesh.ranks - 1), strict=True):
        part = parts.pop(0)
        bounds = [len(part) * (rank > owner) for rank in range(mesh.ranks + 1)]
        sums = mesh.reduce_scatter(part, bounds)
        if mesh.rank != owner:
            continue
        lam, checksum = made_twice(
            "contractions of H psi", partial(factor.contraction, sums, units)
        )
        found[2] -= state.moments(lam)[1]
        checksum.check()
        if sums.sum():
            raise CorruptionError("a sum is damaged in memory")
        factor.undo(own, lam)
        accumulate_all(found[0], lam[[factor.start]] / 2)
        own.psi[factor.start] -= 1.0
        found[1:] += [state.moments(vector)[1] for vector in (own.psi, lam)]
    return found
