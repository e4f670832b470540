"""Pauli terms as the factors and batches of the sector kernel.

Both follow from axes alone, so they fix the same roundings in every layout.
"""

import math
from collections.abc import Iterable

import numpy as np

from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.kernels.sector import paulis as kernel
from qshard.kernels.sector.pauli_factors import list_factors
from qshard.numerics.bit_tables import extract_bits, parities
from qshard.state.layout import Layout
from qshard.state.sector import Sector
from qshard.state.strings import labels_of

_LEAST_EXPONENT = -60
"""The grids of the energy must not be finer than an exact sum."""


class PauliTables:
    """The kernel's tables for consecutive sets of terms, which share no batch."""

    def __init__(self, sets: Iterable[Terms], sector: Sector, layout: Layout) -> None:
        parts, first_factor, first_term = [], 0, 0
        self.starts = [0]
        """The first batch of each set, and the end of the last."""
        for each in sets:
            parts.append(_tables_of(each, sector))
            batches, factors, terms, _ = parts[-1]
            batches[:, [kernel.FIRST_FACTOR, kernel.END_FACTOR]] += first_factor
            factors[:, [kernel.FIRST_TERM, kernel.END_TERM]] += first_term
            first_factor, first_term = first_factor + len(factors), first_term + len(terms)
            self.starts.append(self.starts[-1] + len(batches))
        self.batches, self.factors, self.terms, self.coefficients = map(
            np.concatenate, zip(*parts, strict=True)
        )
        masks = [kernel.FLIP, *range(kernel.SIGN, self.factors.shape[1])]
        self.factors[:, masks] = extract_bits(self.factors[:, masks], layout)
        self.terms[:, kernel.COLUMN_Z] = extract_bits(self.terms[:, kernel.COLUMN_Z], layout)


def _tables_of(terms: Terms, sector: Sector) -> tuple[Ints, Ints, Ints, Floats]:
    """Batches, factors, terms and coefficients. A term's sign goes by the state that it writes.

    Column flips of one label come with the same row flips, so they share source rows in cache.
    """
    axes, x, z = sector.column_axes, terms.x, terms.z
    terms = terms[np.lexsort((z, z & ~axes, x, x & axes, labels_of(x & axes, sector.labels)))]
    found, starts = np.empty((2, len(terms)), np.int64), np.empty(len(terms) + 2, np.int64)
    factors = np.zeros((len(terms), kernel.MASKS + kernel.MOST_PARITIES), np.int64)
    count, batches = list_factors(terms.x, terms.z & ~axes, found, factors, starts)
    starts[batches], (order, coordinates) = count, found
    values = terms.coefficients * (1 - 2 * parities(terms.x & terms.z))
    exponent = max(math.frexp(math.fsum(np.abs(values).tolist()))[1], _LEAST_EXPONENT)
    bounds = starts[:batches], starts[1 : batches + 1], np.full(batches, exponent)
    own = np.column_stack([terms.z & axes, coordinates])[order]
    return np.column_stack(bounds), factors[:count], own, values[order]
