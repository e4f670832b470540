"""The tables of a hop's weights. Nothing else has to be made again for other integrals."""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.rotated import RotatedBasis
from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts
from qshard.sweeps.tables import aligned

_MANTISSA_BITS = 53
_MARGIN = 1.001


def pair_doubles(orbitals: int) -> int:
    """Return the length of a row of weights within a spin, in whole vectors."""
    pairs = orbitals * (orbitals + 1) // 2
    return pairs + -pairs % LANES


def steps_after(cores: Ints, orbitals: int) -> Ints:
    """Return the offset of the row that changes each core's weights to those of the next.

    The top electron of the lowest run moves up to an orbital t, and the d others of that run drop
    to the lowest orbitals. That is step t (t - 1) / 2 + d.
    """
    carried = cores + (cores & -cores)
    target, dropped = bit_counts((carried & -carried) - 1), bit_counts(cores & ~carried) - 1
    rows = 1 + at.MOST_ORBITALS + target * (target - 1) // 2 + dropped
    offsets: Ints = 8 * pair_doubles(orbitals) * np.append(rows[:-1], 0)
    return offsets


def triangles(matrices: Floats, orbitals: Sequence[int]) -> Floats:
    """Return the lower triangles among these orbitals, with entry (r, s) times (-1)^(r + s).

    An electron that enters the j-th empty orbital r passes r - j others. Kernels supply (-1)^j.
    """
    rows, columns = np.tril_indices(len(orbitals))
    own = np.array(orbitals)
    signed = matrices[..., own[rows], own[columns]] * (1 - 2 * ((rows + columns) & 1))
    return np.ascontiguousarray(signed)


def weights_within(basis: RotatedBasis, moved: Sequence[int], spectators: Sequence[int]) -> Floats:
    """Return a row for the one-body terms, one for each orbital, and one for each step.

    All are rounded so that their sums are exact. A core's weights then gather no error from the
    steps that lead to it.
    """
    assert basis.within is not None
    by_orbital = triangles(basis.within, moved)[[*moved, *spectators]]
    pairs = by_orbital.shape[1]
    rows = np.zeros((1 + at.MOST_ORBITALS, pair_doubles(len(moved))))
    rows[1 : 1 + len(by_orbital), :pairs] = by_orbital
    if basis.one_body is not None:
        rows[0, :pairs] = triangles(basis.one_body, moved)
    last_place = np.frexp(_MARGIN * abs(rows).cumsum(axis=0)[-1])[1] - _MANTISSA_BITS
    rows = np.ldexp(np.rint(np.ldexp(rows, -last_place)), last_place)
    below = rows.cumsum(axis=0) - rows[0]
    target, dropped = np.tril_indices(len(moved), -1)
    steps = rows[1 + target] + below[dropped] - (below[target] - below[target - dropped - 1])
    overrun = np.zeros(LANES * at.unrolled_vectors(at.MOST_UNROLLED))
    return aligned(np.concatenate([rows, steps, overrun], axis=None))
