"""Pauli terms as the factors and batches of the sector kernel.

Both follow from axes alone, so they fix the same roundings in every layout.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, groupby, pairwise

import numpy as np

from qshard.arithmetic.terms import Terms
from qshard.kernels.sector import paulis as kernel
from qshard.numerics.bit_tables import extract_bits, parities
from qshard.state.layout import Layout
from qshard.state.sector import Sector
from qshard.state.strings import labels_of

_LEAST_EXPONENT = -60
"""The grids of the energy must not be finer than an exact sum."""


class PauliTables:
    """The kernel's tables for consecutive sets of terms, which share no batch."""

    def __init__(self, sets: Iterable[Terms], sector: Sector, layout: Layout) -> None:
        self._sector = sector
        self._batches: list[list[int]] = []
        self._factors: list[list[int]] = []
        self._terms: list[tuple[int, int]] = []
        self._coefficients: list[float] = []
        self.starts = list(accumulate(map(self._add, sets), initial=0))
        """The first batch of each set, and the end of the last."""
        self.batches = np.array(self._batches, np.int64).reshape(-1, 3)
        columns = kernel.MASKS + kernel.MOST_PARITIES
        self.factors = np.array(self._factors, np.int64).reshape(-1, columns)
        self.terms = np.array(self._terms, np.int64).reshape(-1, 2)
        self.coefficients = np.array(self._coefficients, np.float64)
        masks = [kernel.FLIP, *range(kernel.SIGN, columns)]
        self.factors[:, masks] = extract_bits(self.factors[:, masks], layout)
        self.terms[:, kernel.COLUMN_Z] = extract_bits(self.terms[:, kernel.COLUMN_Z], layout)
        del self._batches, self._factors, self._terms, self._coefficients

    def _add(self, terms: Terms) -> int:
        """A term's sign goes by the state that it writes. Returns the number of new batches.

        Column flips of one label come with the same row flips, so they share source rows in cache.
        """
        axes, x, z = self._sector.column_axes, terms.x, terms.z
        terms = terms[
            np.lexsort((z, z & ~axes, x, x & axes, labels_of(x & axes, self._sector.labels)))
        ]
        flips, row_z = terms.x.tolist(), (terms.z & ~axes).tolist()
        column_z = (terms.z & axes).tolist()
        values = (terms.coefficients * (1 - 2 * parities(terms.x & terms.z))).tolist()
        starts, used = [len(self._factors)], 0
        for flip, group in groupby(range(len(flips)), flips.__getitem__):
            for origin, basis, members in _factors(group, row_z):
                is_full = len(self._factors) - starts[-1] == kernel.BATCH_FACTORS
                if is_full or used + (1 << len(basis)) > kernel.BATCH_WEIGHT_ROWS:
                    starts.append(len(self._factors))
                    used = 0
                first = len(self._terms)
                self._terms += [(column_z[term], coordinates) for term, coordinates in members]
                self._coefficients += [values[term] for term, _ in members]
                row = [flip, first, len(self._terms), len(basis), used, origin, *basis]
                self._factors.append(row + [0] * (kernel.MOST_PARITIES - len(basis)))
                used += 1 << len(basis)
        exponent = max(math.frexp(math.fsum(map(abs, values)))[1], _LEAST_EXPONENT)
        self._batches += [[*each, exponent] for each in pairwise([*starts, len(self._factors)])]
        return len(starts)


def _factors(
    terms: Iterable[int], row_z: Sequence[int]
) -> Iterator[tuple[int, list[int], list[tuple[int, int]]]]:
    """Split terms, sorted by Z mask, into sets whose Z masks lie in a small affine space.

    Each comes as the origin and a basis of that space, and each term with its coordinates.
    """
    alike = {mask: list(group) for mask, group in groupby(terms, row_z.__getitem__)}
    waiting = iter(list(alike))
    for origin in filter(alike.__contains__, waiting):
        basis: list[int] = []
        span, members = [origin], [(term, 0) for term in alike.pop(origin)]
        while alike and len(basis) < kernel.MOST_PARITIES:
            basis.append(next(filter(alike.__contains__, waiting)) ^ origin)
            for point in [each ^ basis[-1] for each in span]:
                members += [(term, len(span)) for term in alike.pop(point, ())]
                span.append(point)
        yield origin, basis, members
