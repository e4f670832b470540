"""The terms of an operator that take a state out of its sector. Only the variance needs them."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.excitations import lowest_members
from qshard.compiler.recent import remembered
from qshard.compiler.sector.paulis import flip_widths, reaches
from qshard.model.pauli import group_equal_strings
from qshard.numerics.bit_tables import bit_counts
from qshard.state.sector import Counts, Sector
from qshard.state.strings import labels_of

_MOST_RESOLVED_QUBITS = 6
"""Terms that flip more are not checked for cancelling each other, which only costs time."""
_RESIDUE = 2.0**-50
"""Of the operator's weight. Leaving this out changes a variance no more than rounding does."""
_MOST_CHANGE, _MOST_RELATIVE_CHANGE = 1e-14, 2.0**-56
"""Of the variance, by itself and over the squared weight. Where nothing larger leaves, a term adds
only its square, so coefficients that were rounded to ten digits cost no time."""


class _Elements(NamedTuple):
    """For sets of terms that differ only on the qubits that they flip, and have one width."""

    firsts: Ints
    """The first term of each set."""
    rows: Ints
    """Which of its flipped qubits are rows."""
    sizes: Floats
    """Of its matrix element, for each pattern of those qubits before the flip."""


@remembered
def leaving_terms(terms: Terms, sector: Sector) -> Terms:
    """All those with a flip whose terms do not cancel outside the sector, as XX + YY do.

    Flips are left out as long as that changes the variance by no more than rounding does.
    """
    labels, weights = labels_of(terms.x, sector.labels), _leaving_weights(terms, sector)
    _, firsts, flip_of = np.unique(terms.x, True, True)
    by_flip, is_kept = np.bincount(flip_of, weights), np.zeros(len(firsts), bool)
    for label in np.unique(labels):  # Their images are orthogonal.
        own = np.flatnonzero(labels[firsts] == label)
        own = own[np.argsort(by_flip[own], kind="stable")]
        left_out = by_flip[own].cumsum()
        change = left_out * (2 * left_out[-1] - left_out) * sector.order
        is_kept[own] = _matters(left_out, change, terms)
    return terms[is_kept[flip_of]]


def leak_of(terms: Terms, sector: Sector) -> float:
    """Bound the length of what the terms take out of the sector, from any unit vector."""
    return math.fsum(_leaving_weights(terms, sector).tolist())


def _leaving_weights(terms: Terms, sector: Sector) -> Floats:
    labels, is_outside = labels_of(terms.x, sector.labels), _is_outside(sector)
    _, firsts, kind = np.unique(flip_widths(terms.x, sector), True, True)
    leaves = np.any(reaches(terms.x[firsts], sector, _pairs(is_outside)), axis=1)[kind]
    weights: Floats = np.abs(terms.coefficients) * (leaves | (labels != 0))
    for chosen, width in _resolved(terms, sector, leaves & (labels == 0)):
        each = _elements(terms[chosen], width, sector)
        is_out = np.pad(is_outside, width)[*_counts_after(width, sector) + width].any(axis=0)
        weights[chosen] = 0.0
        weights[chosen[each.firsts]] = (each.sizes * is_out[each.rows]).max(axis=1)
    return weights


def reached_outside(terms: Terms, sector: Sector, label: int) -> Sector:
    """The states outside the sector that terms with this label reach, unless they cancel there."""
    table = _weights_by_counts(terms, sector) * (_is_outside(sector) | (label != 0))
    change = table * table * np.count_nonzero(table) * sector.order
    counts = _pairs(_matters(table, change, terms))
    return replace(sector, counts=counts, irrep=sector.irrep ^ label)


def _matters(left_out: Floats, change: Floats, terms: Terms) -> NDArray[np.bool_]:
    """Whether a weight must be kept, if the variance could change by so much without it."""
    whole = float(np.abs(terms.coefficients).cumsum()[-1:].sum())
    most = min(_MOST_CHANGE, _MOST_RELATIVE_CHANGE * whole * whole)
    return (change > most) & (left_out > _RESIDUE * whole)


def _weights_by_counts(terms: Terms, sector: Sector) -> Floats:
    """For each pair of counts, a bound on the length of what the terms take there."""
    table, weights = np.zeros(_is_outside(sector).shape), np.abs(terms.coefficients)
    for chosen, width in _resolved(terms, sector, weights > 0):
        each, padded = _elements(terms[chosen], width, sector), np.pad(table, width)
        by_rows = np.zeros((1 << width, 1 << width))
        np.add.at(by_rows, each.rows, each.sizes)
        np.add.at(padded, (*_counts_after(width, sector) + width,), by_rows)
        table, weights[chosen] = padded[width:-width, width:-width], 0.0
    _, firsts, kind = np.unique(flip_widths(terms.x, sector), True, True)
    reached = reaches(terms.x[firsts], sector, _pairs(np.ones(table.shape, bool)))
    for weight, own in zip(np.bincount(kind, weights), reached, strict=True):
        table = table + weight * own.reshape(table.shape)
    return table


def _pairs(table: NDArray[np.bool_]) -> Counts:
    return tuple((k, m) for k, m in np.argwhere(table).tolist())


def _is_outside(sector: Sector) -> NDArray[np.bool_]:
    table = np.ones((sector.row_axes.bit_count() + 1, sector.column_axes.bit_count() + 1), bool)
    table[*np.array(sector.counts).T] = False
    return table


def _resolved(terms: Terms, sector: Sector, among: NDArray[np.bool_]) -> Iterator[tuple[Ints, int]]:
    """The numbers of the terms of each small width, and that width."""
    widths = bit_counts(terms.x & (sector.row_axes | sector.column_axes))
    for width in range(1, _MOST_RESOLVED_QUBITS + 1):
        if len(chosen := np.flatnonzero((widths == width) & among)):
            yield chosen, width


def _elements(terms: Terms, width: int, sector: Sector) -> _Elements:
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
    return _Elements(order[starts], rows, np.abs(sums))


def _counts_after(width: int, sector: Sector) -> Ints:
    """By side, pair of counts before, which of the flipped qubits are rows, and their pattern."""
    pattern = np.arange(1 << width)
    rows = pattern[:, None]
    zeros = pattern ^ ((1 << width) - 1)
    return np.stack(
        [
            ones[:, None, None] + bit_counts(side & zeros) - bit_counts(side & pattern)
            for ones, side in zip(np.array(sector.counts).T, (rows, ~rows), strict=True)
        ]
    )
