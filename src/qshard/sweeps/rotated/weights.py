"""The tables of a hop's weights. Nothing else has to be made again for other integrals."""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.rotated import RotatedBasis
from qshard.arrays import Floats
from qshard.kernels.rotated import tables as at
from qshard.kernels.vector import LANES
from qshard.sweeps.tables import aligned


def pair_doubles(orbitals: int) -> int:
    """Return the length of a row of weights within a spin, which is updated 3 vectors at a time."""
    pairs = orbitals * (orbitals + 1) // 2
    return pairs + -pairs % (3 * LANES)


def triangles(matrices: Floats, orbitals: Sequence[int]) -> Floats:
    """Return the lower triangles among these orbitals, with entry (r, s) times (-1)^(r + s).

    An electron that enters the j-th empty orbital r passes r - j others. Kernels supply (-1)^j.
    """
    rows, columns = np.tril_indices(len(orbitals))
    own = np.array(orbitals)
    signed = matrices[..., own[rows], own[columns]] * (1 - 2 * ((rows + columns) & 1))
    return np.ascontiguousarray(signed)


def weights_within(basis: RotatedBasis, moved: Sequence[int], spectators: Sequence[int]) -> Floats:
    """Return the rows for the steps between cores, for the one-body terms and for each orbital."""
    assert basis.within is not None
    by_orbital = triangles(basis.within, moved)[[*moved, *spectators]]
    pairs = by_orbital.shape[1]
    rows = np.zeros((1 + max(len(by_orbital), at.LOW_ORBITALS), pair_doubles(len(moved))))
    rows[1 : 1 + len(by_orbital), :pairs] = by_orbital
    below = rows[: at.LOW_ORBITALS].cumsum(axis=0)
    target, dropped = np.tril_indices(at.LOW_ORBITALS, -1)
    left = below[target] - below[target - dropped - 1]
    steps = rows[1 + target] + below[dropped] - left
    if basis.one_body is not None:
        rows[0, :pairs] = triangles(basis.one_body, moved)
    return aligned(np.concatenate([steps, rows]))
