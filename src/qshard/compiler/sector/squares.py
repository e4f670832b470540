"""Products of the terms that leave a sector, for those whose image would be too large to make.

A wide flip reaches far more states than the sector has. But two flips meet outside only if their
product leads back into the sector, and for wide ones that is rare.
"""

from collections.abc import Iterator
from functools import cache

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.terms import Terms
from qshard.arrays import Ints
from qshard.compiler.sector.leaving import reached_outside
from qshard.compiler.sector.paulis import flip_widths, reaches, staying_widths
from qshard.model.pauli import group_equal_strings
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.state.sector import Sector

_PRODUCTS_AT_ONCE = 1 << 18
_SAMPLED_FLIPS = 16
"""Of each width, to estimate how many products stay."""

# Times in units of what one flip takes for one amplitude.
_PRODUCT_COST = 4000
_PAIR_COST = 20
"""Finding out whether the product of two flips can stay."""
_IMAGE_COST = 4
_FLIPS_FOR_ONE = 8
"""Most of a flip's targets have no source, and are passed over quickly."""


def narrow_and_wide(terms: Terms, sector: Sector, label: int) -> tuple[Terms, Terms]:
    """Terms of one label, split at the width that makes their square outside cheapest."""
    flips, flip_of, members = np.unique(terms.x, return_inverse=True, return_counts=True)
    widths, stays = bit_counts(flips), staying_widths(sector)
    distinct, images, products = np.unique(widths).tolist(), [0.0], []
    size_of = cache(lambda outside: float(outside.size))
    reached: set[tuple[int, int]] = set()
    for width in distinct:
        own = np.flatnonzero(widths == width)
        outside = reached_outside(terms[widths[flip_of] == width], sector, label)
        linked = reaches(flips[own], sector, outside.counts).sum(axis=0).tolist()
        images.append(images[-1])
        for pair, count in zip(outside.counts, linked, strict=True):
            cost = _IMAGE_COST * (pair not in reached) + count / _FLIPS_FOR_ONE
            images[-1] += cost * size_of(replace(outside, counts=(pair,)))
        reached.update(outside.counts)
        sample, others = own[:: 1 + len(own) // _SAMPLED_FLIPS], np.flatnonzero(widths <= width)
        left, right = _staying_pairs(flips[sample], flips[others], sector, stays)
        cost = _PRODUCT_COST * float(members[sample[left]] @ members[others[right]])
        cost += float(sector.size) * len(left) + _PAIR_COST * len(sample) * len(others)
        products.append(cost * len(own) / len(sample))
    costs = np.add(images, np.append(np.cumsum(products[::-1])[::-1], 0.0))
    is_narrow = np.isin(widths, distinct[: np.argmin(costs)])[flip_of]
    return terms[is_narrow], terms[~is_narrow]


def staying_products(wide: Terms, narrow: Terms, sector: Sector) -> Iterator[Terms]:
    """The terms of (narrow + wide)^2 - narrow^2 that can stay in the sector, in bounded parts."""
    terms = narrow[np.argsort(narrow.x, kind="stable")].joined(
        wide[np.argsort(wide.x, kind="stable")]
    )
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
