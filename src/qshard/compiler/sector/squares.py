"""Products of the terms that leave a sector, for those whose image would be too large to make.

A wide flip reaches far more states than the sector has. But two flips meet outside only if their
product leads back into the sector, and for wide ones that is rare.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.terms import Terms
from qshard.arrays import Ints
from qshard.compiler.sector.leaving import reached_outside
from qshard.compiler.sector.paulis import can_stay, flip_widths, reaches, staying_widths
from qshard.model.pauli import group_equal_strings
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.state.sector import Sector

_PRODUCTS_AT_ONCE = 1 << 18
_SAMPLED_FLIPS = 16
"""Of each width, to estimate how many products stay."""

# Core-nanoseconds, fitted in journal/irrep-observables.md.
_STATE_NS = 4.0
"""For each state of an image, to clear it and to add its square."""
_TARGET_NS, _SOURCE_NS = 0.06, 0.75
"""For each flip of an image, by the states that it might reach and by those of the sector."""
_MEASURING_NS = 0.25
"""For each flip of a product, and each state of the sector."""
_PRODUCT_NS = 1600
_PAIR_NS = 8
"""To find out whether the product of two flips can stay."""


def narrow_and_wide(terms: Terms, sector: Sector, label: int) -> tuple[Terms, Terms]:
    """Terms of one label, split at the width that makes their square outside cheapest."""
    widths = bit_counts(terms.x)
    distinct = np.unique(widths)
    groups = [terms[widths == width] for width in distinct]
    images = np.cumsum([0.0, *_image_nanoseconds(groups, sector, label)])
    products = np.cumsum([0.0, *list(_product_nanoseconds(groups, sector))[::-1]])[::-1]
    if staying := np.count_nonzero(can_stay(np.unique(terms.x), sector)):
        products[:-1] += float(sector.size) * (_STATE_NS + staying * _MEASURING_NS)
    is_narrow = np.isin(widths, distinct[: np.argmin(images + products)])
    return terms[is_narrow], terms[~is_narrow]


def _image_nanoseconds(groups: Sequence[Terms], sector: Sector, label: int) -> Iterator[float]:
    """What each group adds to the image of those before it."""
    rows, columns = map(sector.string_counts, (sector.row_axes, sector.column_axes))
    sizes = (rows @ columns[:, np.arange(sector.order) ^ sector.irrep ^ label].T).tolist()
    reached: set[tuple[int, int]] = set()
    for group in groups:
        flips, outside = np.unique(group.x), reached_outside(group, sector, label)
        time = _SOURCE_NS * len(flips) * sector.size
        linked = reaches(flips, sector, outside.counts).sum(axis=0).tolist()
        for (k, m), count in zip(outside.counts, linked, strict=True):
            time += sizes[k][m] * (_STATE_NS * ((k, m) not in reached) + _TARGET_NS * count)
        reached.update(outside.counts)
        yield time


def _product_nanoseconds(groups: Sequence[Terms], sector: Sector) -> Iterator[float]:
    """For each group's products with itself and those before it, from a sample of its flips."""
    stays, flips, members = staying_widths(sector), np.zeros(0, np.int64), np.zeros(0, np.int64)
    for group in groups:
        own, counts = np.unique(group.x, return_counts=True)
        sample = len(flips) + np.arange(0, len(own), 1 + len(own) // _SAMPLED_FLIPS)
        shares = np.append(np.ones(len(flips)), np.full(len(own), 0.5))
        flips, members = np.append(flips, own), np.append(members, counts)
        left, right = _staying_pairs(flips[sample], flips, sector, stays)
        each = _PRODUCT_NS * members[sample[left]] * members[right] + _MEASURING_NS * sector.size
        yield len(own) * (math.fsum(each * shares[right]) / len(sample) + _PAIR_NS * len(flips))


def staying_products(wide: Terms, narrow: Terms, sector: Sector) -> Iterator[Terms]:
    """The terms of (narrow + wide)^2 - narrow^2 that can stay in the sector, in bounded parts."""
    terms = narrow.joined(wide)
    for left, right in _term_pairs(terms.x, len(narrow), sector):
        a, b = terms[left], terms[right]
        factors = (1 - 2 * parities(a.z & b.x)) * (1 + (left != right))
        products = Terms(a.x ^ b.x, a.z ^ b.z, a.coefficients * b.coefficients * factors)
        products = products[parities(products.x & products.z) == 0]  # The others anticommute.
        if len(products):
            order, starts = group_equal_strings(products.x, products.z)
            merged = products[order[starts]]
            yield Terms(merged.x, merged.z, np.add.reduceat(products.coefficients[order], starts))


def _term_pairs(x: Ints, first_wide: int, sector: Sector) -> Iterator[tuple[Ints, Ints]]:
    """Each wide term with itself and those before it, if their flips' product can stay."""
    flips, flip_of = np.unique(x, return_inverse=True)
    stays, lefts, rights, count = staying_widths(sector), [], [], 0
    for flip in np.unique(flip_of[first_wide:]).tolist():
        meets = np.zeros(len(flips), bool)
        meets[_staying_pairs(flips[flip : flip + 1], flips, sector, stays)[1]] = True
        partners = np.flatnonzero(meets[flip_of])
        for term in np.flatnonzero(flip_of == flip).tolist():
            rights.append(partners[: partners.searchsorted(term, "right")])
            lefts.append(np.full(len(rights[-1]), term))
            count += len(rights[-1])
            if count >= _PRODUCTS_AT_ONCE:
                yield np.concatenate(lefts), np.concatenate(rights)
                lefts, rights, count = [], [], 0
    if count:
        yield np.concatenate(lefts), np.concatenate(rights)


def _staying_pairs(
    left: Ints, right: Ints, sector: Sector, stays: NDArray[np.bool_]
) -> tuple[Ints, ...]:
    return np.nonzero(stays[flip_widths(left[:, None] ^ right, sector)])
