"""The passes for the terms within one spin: all at once, or shared out among a tour's stops."""

from collections.abc import Iterator, Sequence
from math import comb

import numpy as np

from qshard.arithmetic.sector_molecular import LocalSpinPass, SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.integrals import Integrals, spread_over_pairs
from qshard.kernels.sector.molecular.same_tables import MOST_SOURCES
from qshard.numerics.components import connected_classes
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


class SpinTerms:
    """The terms of a `SameSpinPass`, for a sector in which its side has two electrons or more."""

    def __init__(self, each: SameSpinPass, shape: Shape, electrons: int) -> None:
        masks = 1 << np.array(members_of(shape.sides[each.on_rows].axes), np.int64)
        q, p = np.tril_indices(len(masks), -1)
        self._on_rows, self._pairs = each.on_rows, masks[p] | masks[q]
        self._weights = pair_weights_of(each, electrons)
        self._is_used = np.asarray(self._weights.any(axis=0))

    @property
    def axes(self) -> Ints:
        """Of each term."""
        return np.unique((self._pairs[:, None] | self._pairs)[self._is_used])

    def passes(self, stops: Sequence[int]) -> Iterator[LocalSpinPass | None]:
        """Each stop takes the terms that avoid it and no earlier one.

        So whether two pairs have a weight depends on which earlier stops they touch. Those that
        agree in that make a class, and the kernel skips the products of classes that have none.
        """
        left, touched = self._is_used.copy(), np.zeros_like(self._pairs)
        symmetry, _ = connected_classes(left | np.eye(len(left), dtype=bool))
        for stop in stops:
            avoids = self._pairs & stop == 0
            taken = left & np.outer(avoids, avoids)
            left &= ~taken
            yield self._pass(taken, symmetry, touched) if taken.any() else None
            touched = 2 * touched + ~avoids

    def _pass(self, taken: Ints, symmetry: Ints, touched: Ints) -> LocalSpinPass:
        used = np.flatnonzero(taken.any(axis=0) | taken.any(axis=1))
        weights = np.where(taken, self._weights, 0.0)[:, used[:, None], used]
        options = (
            LocalSpinPass(
                tile=int(np.bitwise_or.reduce(self._pairs[used])),
                on_rows=self._on_rows,
                pairs=self._pairs[used],
                classes=np.unique(keys[used], return_inverse=True)[1],
                weights=np.ascontiguousarray(weights),
            )
            for keys in (touched * len(symmetry) + symmetry, symmetry)
        )
        return next(each for each in options if each.sources.sum() <= MOST_SOURCES)
