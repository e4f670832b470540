"""Chooses the passes for an operator's one- and two-electron terms, or leaves them to others."""

import math
from collections.abc import Callable, Collection, Iterator
from functools import cache, partial
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.sector_molecular import MolecularPass, PairPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms
from qshard.bases.budget import is_within_budget
from qshard.compiler.operators.integrals import Integrals, integrals_of
from qshard.compiler.recent import remembered
from qshard.compiler.sector.molecular.block_planner import tour_passes
from qshard.compiler.sector.molecular.costs import typical_electrons
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.compiler.sector.molecular.pairs import (
    all_pairs,
    opposite_spin_pairs,
    pair_nanoseconds,
    with_symmetry,
)
from qshard.compiler.sector.molecular.rotated import RotatedRowTour, can_rotate
from qshard.compiler.sector.molecular.same_spin import same_spin_pass
from qshard.compiler.sector.paulis import can_stay
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape
from qshard.state.strings import labels_of

_PAULI_FLIP_NS = 0.4
"""What Pauli passes take for each amplitude and each distinct set of flipped qubits."""
_PAULI_TERM_NS = 40
"""What they take once for each term."""
_EXTRA_CALLS_NS = 30_000
"""For three calls of a kernel in place of one."""
_UNSEARCHED_NS = 300_000
"""If a pair pass takes less, no blocks are sought. The search takes a hundred times as long."""
_WIDEST_QUICK_SEARCH, _WIDE_UNSEARCHED_NS = 50, 1e9
"""With more qubits the search takes up to minutes, so this bound holds instead, on any ranks."""


class MolecularPlan(NamedTuple):
    """The first pass, if there is one, overwrites lam."""

    passes: tuple[MolecularPass | ClearPass | SectorPauliPass, ...]
    rest: Terms
    """The terms that the passes do not apply."""
    cleanup: float
    last_global_mask: int


_Option = tuple[float, MolecularPlan]
"""With its predicted core-nanoseconds for each stored double."""
_Pricing = Callable[[PairPass], tuple[float, PairPass]]


@remembered
def plan_molecular(
    terms: Terms,
    shape: Shape,
    entry_global_mask: int,
    circuit_flips: Collection[int] = (),
    vectors: int = 2,
    unit: float = 1.0,
    may_turn: bool = True,
    idle: int = 0,
) -> MolecularPlan:
    """Return the quickest of three: passes for each spin, one pass for all modes, or none at all.

    With two vectors the passes end in the layout of the entry, where the adjoint sweep begins.
    Unless they `may_turn` psi, its zeros stay exact. The `idle` axes are those that the adjoint
    leaves alone until its first remap.
    """
    assert shape.sector
    terms = terms[labels_of(terms.x, shape.sector.labels) == 0]  # The others leave the irrep.
    options = [(0.0, MolecularPlan((), terms, 0.0, entry_global_mask))]
    priced = partial(priced_pairs, shape, circuit_flips)
    if (time := _product_nanoseconds(shape)) < _pauli_nanoseconds(terms, shape):
        integrals = integrals_of(terms, shape, shape.sides[1].axes, unit)
        rounding = unit * may_turn
        plan = plan_by_spin(integrals, shape, entry_global_mask, priced, vectors, rounding, idle)
        options.append((time * len(integrals.one_body), plan))
        options += _mixing_spins(terms, shape, entry_global_mask, priced, unit)
    return min(options, key=lambda each: each[0] + _pauli_nanoseconds(each[1].rest, shape))[1]


def priced_pairs(shape: Shape, flips: Collection[int], pairs: PairPass) -> tuple[float, PairPass]:
    """Give a pass the symmetry of a circuit with these flips, and predict its time."""
    pairs = with_symmetry(pairs, shape, flips)
    return pair_nanoseconds(pairs, shape), pairs


def _pauli_nanoseconds(terms: Terms, shape: Shape) -> float:
    assert shape.sector
    staying = terms.x[can_stay(terms.x, shape.sector)]
    setup = _PAULI_TERM_NS * len(staying) / shape.stored_doubles
    return _PAULI_FLIP_NS * len(np.unique(staying)) + setup


def _product_nanoseconds(shape: Shape) -> float:
    """About what dense products over all excitations of each spin take."""
    singles, doubles = 1, 0
    for side, electrons in zip(shape.sides, typical_electrons(shape), strict=True):
        empty = side.axes.bit_count() - electrons
        singles *= 1 + electrons * empty
        doubles += comb(electrons, 2) * comb(empty + 2, 2)
    product_ns = PLANNED_RATES["opposite spin products"]
    return 2 * product_ns * (singles + doubles) + _EXTRA_CALLS_NS / shape.stored_doubles


def plan_by_spin(
    integrals: Integrals,
    shape: Shape,
    entry_global_mask: int,
    priced: _Pricing,
    vectors: int,
    rounding_unit: float,
    idle: int = 0,
) -> MolecularPlan:
    """Take the quickest way between the spins: rotated bases, a pair pass, or blocks."""
    assert shape.sector
    spins = [same_spin_pass(integrals, shape, on_rows=on_rows) for on_rows in (False, True)]
    own_passes = replace(spins[0], overwrites=True), spins[1]
    plan = MolecularPlan(own_passes, integrals.rest, integrals.cleanup, entry_global_mask)
    terms = OppositeTerms.of(integrals, shape)
    if not len(terms.axes):
        return plan
    pairs = opposite_spin_pairs(integrals, shape)
    pairs_time, pairs = (math.inf, pairs) if shape.sector.labels else priced(pairs)
    by_pairs = plan._replace(passes=(*own_passes, pairs))
    unsearched = 0.0 if shape.global_bits else _UNSEARCHED_NS
    if shape.qubits > _WIDEST_QUICK_SEARCH:
        unsearched = _WIDE_UNSEARCHED_NS
    if pairs_time < unsearched / shape.stored_doubles:
        return by_pairs
    by_blocks = cache(partial(tour_passes, terms, spins, shape, entry_global_mask, vectors))
    if rounding_unit and len(integrals.one_body) == 1 and can_rotate(shape):
        tour = RotatedRowTour(integrals, terms, spins, shape, entry_global_mask, vectors, idle)
        time = tour.nanoseconds()
        if time < pairs_time and (tour.beats_any_blocks() or time < by_blocks()[0]):
            rotated, missed = tour.fit()
            if is_within_budget(cleanup := integrals.cleanup + missed, rounding_unit):
                return MolecularPlan(tuple(rotated), integrals.rest, cleanup, tour.layouts[-1])
    blocks_time, blocks, last_global_mask = by_blocks()
    if pairs_time < blocks_time:
        return by_pairs
    return plan._replace(passes=tuple(blocks), last_global_mask=last_global_mask)


def _mixing_spins(
    terms: Terms, shape: Shape, entry_global_mask: int, priced: _Pricing, unit: float
) -> Iterator[_Option]:
    """Offer one pair pass if the sector fixes only the total count, as with spin-orbit terms."""
    assert shape.sector
    electrons, *others = {sum(counts) for counts in shape.sector.counts}
    if len(shape.sector.counts) > 1 and not others and electrons >= 2 and not shape.sector.labels:
        integrals = integrals_of(terms, shape, 0, unit)
        pairs = all_pairs(integrals, electrons)
        if len(pairs.pairs):
            time, pairs = priced(pairs)
            passes = ClearPass(tile=0), pairs
            plan = MolecularPlan(passes, integrals.rest, integrals.cleanup, entry_global_mask)
            yield time, plan
