"""The pass for the terms within one spin."""

from math import comb

import numpy as np

from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.arrays import Floats
from qshard.compiler.operators.integrals import Integrals, spread_over_pairs
from qshard.state.layout import Shape, members_of


def same_spin_pass(integrals: Integrals, shape: Shape, *, on_rows: bool) -> SameSpinPass:
    axes = np.array(members_of(shape.sides[on_rows].axes), np.int64)
    q, p = (axes[each] for each in np.tril_indices(len(axes), -1))
    return SameSpinPass(
        tile=0,
        on_rows=on_rows,
        constant=0.0 if on_rows else integrals.constant,
        one_body=np.ascontiguousarray(integrals.one_body[:, axes[:, None], axes]),
        two_body=np.ascontiguousarray(integrals.two_body[:, p[:, None], q[:, None], p, q]),
    )


def pair_weights_of(each: SameSpinPass, electrons: int) -> Floats:
    """The constant and the one-electron terms are spread evenly over the pairs of electrons."""
    q, p = np.tril_indices(each.one_body.shape[1], -1)
    values = each.two_body + spread_over_pairs(each.one_body, p, q) / (electrons - 1)
    values[0] += np.eye(len(p)) * (each.constant / comb(electrons, 2))
    return values
