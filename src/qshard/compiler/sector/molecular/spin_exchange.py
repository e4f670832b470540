"""The part of a penalty on the spin that rotated bases cannot apply, as Pauli passes at stops.

Bases give products of p+ q + q+ p in the rows with any such operator in the columns. S^2 also has
the *exchange*, which is the sum over p < q of p+ q - q+ p in the rows times the same in the
columns. Rotating both spins' orbitals alike leaves it as it is. See journal/spin-penalty.md.
"""

from collections.abc import Iterator, Sequence
from math import comb
from typing import TypeVar

import numpy as np

from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import terms_of
from qshard.arrays import Floats
from qshard.chemistry.mapping import integrals_as_paulis
from qshard.numerics.bit_tables import parities
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Pass, Shape

_NOISE = 1 / (1 << 46)
"""Of the largest integral. A lighter exchange is rounding residue."""
_TERMS_A_PAIR = 4

_Stop = TypeVar("_Stop", bound=Pass)


def without_exchange(between: Floats) -> tuple[Floats, float]:
    """Take the exchange out of the weights between[p, q, r, s] of p+ q in rows and r+ s in columns.

    Also return its own weight, which is 0 if there is none.
    """
    if len(between) != between.shape[-1]:
        return between, 0.0
    p, q = np.tril_indices(len(between), -1)
    weight = float(np.median(between[p, q, p, q] - between[p, q, q, p])) / 2
    if abs(weight) <= _NOISE * np.abs(between).max():
        return between, 0.0
    return between - weight * _exchange(len(between)), weight


def exchange_nanoseconds(orbitals: int, stops: int) -> float:
    """Predict what the passes take for each double."""
    pair = PLANNED_RATES["sector pauli flips"] + _TERMS_A_PAIR * PLANNED_RATES["sector pauli terms"]
    return stops * PLANNED_RATES["sector pauli trips"] + comb(orbitals, 2) * pair


def with_exchange(
    stops: Sequence[_Stop], weight: float, shape: Shape
) -> Iterator[_Stop | SectorPauliPass]:
    """Follow each stop with the terms that its layout holds. Every pair of rows must have one.

    Terms that would leave what the stops have `reached` are left out.
    """
    if not weight:
        yield from stops
        return
    assert shape.sector
    axes, reached = shape.sector.spin_axes, stops[0].reached
    between = weight * _exchange(size := axes.shape[1])
    blocks = np.zeros((2, size, size)), (0 * between, between, 0 * between)
    left = terms_of(integrals_as_paulis(*blocks, axes), shape)
    for mask, _ in reached:
        left = left[parities(left.x & mask) == 0]
    for stop in stops:
        yield stop
        layout = stop.global_axes
        taken, left = left[left.x & layout == 0], left[left.x & layout != 0]
        if len(taken):
            yield SectorPauliPass(tile=0, global_axes=layout, reached=reached, terms=taken)
    assert not len(left)


def _exchange(orbitals: int) -> Floats:
    same = np.multiply.outer(np.eye(orbitals), np.eye(orbitals))
    weights: Floats = same.transpose(0, 2, 1, 3) - same.transpose(0, 2, 3, 1)
    return weights
