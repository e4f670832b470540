"""Sums and matrix products in one fixed order. BLAS's order follows the processor."""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.kernels.matrix_product import PANEL_COLUMNS, multiply_matrices
from qshard.kernels.team import Team
from qshard.optimizers.conjugate import mixture

_PRODUCTS_A_THREAD = 1 << 22
_NEGLIGIBLE_TERM = 2.0**-60


def contracted(team: Team, left: Floats, right: Floats, axes: int = 1) -> Floats:
    """Sum over the last `axes` of `left` and the first of `right`, as `numpy.tensordot` does."""
    outer, inner, rest = left.shape[:-axes], math.prod(right.shape[:axes]), right.shape[axes:]
    product = np.empty((math.prod(outer), math.prod(rest)))
    team.run(
        multiply_matrices,
        team.scratch(PANEL_COLUMNS * inner),
        np.ascontiguousarray(left).reshape(len(product), inner),
        np.ascontiguousarray(right).reshape(inner, product.shape[1]),
        product,
        threads=1 + inner * product.size // _PRODUCTS_A_THREAD,
    )
    return product.reshape(outer + rest)


def weighted(weights: Floats, arrays: Floats) -> Floats:
    """Sum over all axes of `weights`, which are the first axes of `arrays`."""
    rest = arrays.shape[weights.ndim :]
    return mixture(arrays.reshape(weights.size, math.prod(rest)), weights.ravel()).reshape(rest)


def total(values: Floats) -> float:
    """Add up all entries of an array."""
    ones = np.ones(values.shape[: values.ndim // 2])
    return math.fsum(weighted(ones, values).ravel().tolist())


def rotated(team: Team, orbitals: Floats, generator: Floats) -> Floats:
    """Multiply an orthogonal matrix by the exponential of a small antisymmetric one."""
    series = term = orbitals
    order = 0
    while np.abs(term).max() > _NEGLIGIBLE_TERM:
        order += 1
        term = contracted(team, term, generator) / order
        series = series + term
    # One Newton-Schulz iteration keeps rounding errors from adding up over thousands of steps.
    return 1.5 * series - 0.5 * contracted(team, series, contracted(team, series.T, series))
