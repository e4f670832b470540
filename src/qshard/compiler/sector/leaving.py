"""The terms of an operator that take a state out of its sector. Only the variance needs them."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.excitations import lowest_members
from qshard.compiler.sector.paulis import flip_widths, reaches
from qshard.model.pauli import group_equal_strings
from qshard.numerics.bit_tables import bit_counts
from qshard.state.sector import Sector
from qshard.state.strings import labels_of

_MOST_RESOLVED_QUBITS = 6
"""Terms that flip more are not checked for cancelling each other, which only costs time."""
_RESIDUE = 2.0**-50
"""Of the operator's weight. Leaving this out changes a variance no more than rounding does."""
_MOST_CHANGE, _MOST_RELATIVE_CHANGE = 1e-14, 2.0**-56
"""Of the variance, by itself and over the squared weight. Where nothing larger leaves, a term adds
only its square, so coefficients that were rounded to eight digits cost no time."""


def leaving_terms(terms: Terms, sector: Sector) -> Terms:
    """All those with a flip whose terms do not cancel outside the sector, as XX + YY do.

    Flips are left out as long as that changes the variance by no more than rounding does.
    """
    weights, labels = np.abs(terms.coefficients), labels_of(terms.x, sector.labels)
    whole, keeps_irrep = float(weights.cumsum()[-1:].sum()), labels == 0
    _, firsts, kind = np.unique(flip_widths(terms.x, sector), True, True)
    outside = reached_outside(terms.x, sector, 0).counts
    weights = weights * (
        np.any(reaches(terms.x[firsts], sector, outside), axis=1)[kind] | ~keeps_irrep
    )
    widths = bit_counts(terms.x & (sector.row_axes | sector.column_axes))
    for width in range(1, _MOST_RESOLVED_QUBITS + 1):
        if (chosen := (widths == width) & (weights > 0) & keeps_irrep).any():
            weights[chosen] = _leaving_weights(terms[chosen], width, sector)
    _, firsts, flip_of = np.unique(terms.x, True, True)
    by_flip, is_kept = np.bincount(flip_of, weights), np.zeros(len(firsts), bool)
    present = np.unique(labels[weights > 0])
    for label in present:  # Their images are orthogonal.
        own = np.flatnonzero(labels[firsts] == label)
        own = own[np.argsort(by_flip[own], kind="stable")]
        left_out = by_flip[own].cumsum()
        change = left_out * (2 * left_out[-1] - left_out) * len(present)
        is_small = change <= min(_MOST_CHANGE, _MOST_RELATIVE_CHANGE * whole * whole)
        is_kept[own] = ~is_small & (left_out > _RESIDUE * whole)
    return terms[is_kept[flip_of]]


def reached_outside(flips: Ints, sector: Sector, label: int) -> Sector:
    """The states that flips with this label reach from the sector, and that it does not have."""
    is_outside = _is_outside(sector) | (label != 0)
    others = tuple((k, m) for k, m in np.argwhere(is_outside).tolist())
    _, firsts = np.unique(flip_widths(flips, sector), return_index=True)
    reached = reaches(flips[firsts], sector, others).any(axis=0)
    counts = tuple(others[number] for number in np.flatnonzero(reached))
    return replace(sector, counts=counts, irrep=sector.irrep ^ label)


def _is_outside(sector: Sector) -> NDArray[np.bool_]:
    table = np.ones((sector.row_axes.bit_count() + 1, sector.column_axes.bit_count() + 1), bool)
    table[*np.array(sector.counts).T] = False
    return table


def _leaving_weights(terms: Terms, width: int, sector: Sector) -> Floats:
    """Terms that differ only on the qubits that they flip are summed for each pattern of those.

    The first of them gets the largest sum among the patterns that leave, and the others zero.
    """
    flipped = terms.x & (sector.row_axes | sector.column_axes)
    order, starts = group_equal_strings(terms.x, terms.z & ~flipped)
    qubits = lowest_members(flipped[order], width)
    signs = ((terms.z[order, None] & qubits != 0) << np.arange(width)).sum(axis=1)
    group = np.searchsorted(starts, np.arange(len(order)), "right") - 1
    sums = np.zeros((len(starts), 1 << width))
    np.add.at(sums, (group, signs), terms.coefficients[order])
    for level in range(width):
        low, high = np.moveaxis(sums.reshape(len(starts), -1, 2, 1 << level), 2, 0)
        low[...], high[...] = low + high, low - high
    rows = ((qubits[starts] & sector.row_axes != 0) << np.arange(width)).sum(axis=1)
    weights = np.zeros(len(terms))
    weights[order[starts]] = (np.abs(sums) * _leaves(width, sector)[rows]).max(axis=1)
    return weights


def _leaves(width: int, sector: Sector) -> NDArray[np.bool_]:
    """By which of the flipped qubits are rows, and by their pattern before the flip."""
    pattern = np.arange(1 << width)
    rows = pattern[:, None]
    zeros = pattern ^ ((1 << width) - 1)
    k, m = (
        ones[:, None, None] + bit_counts(side & zeros) - bit_counts(side & pattern)
        for ones, side in zip(np.array(sector.counts).T, (rows, ~rows), strict=True)
    )
    result: NDArray[np.bool_] = np.pad(_is_outside(sector), width)[k + width, m + width].any(axis=0)
    return result
