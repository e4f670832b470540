"""Chooses the passes for an operator's one- and two-electron terms, or leaves them to others."""

from collections.abc import Collection, Iterator, Sequence
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.sector_molecular import MolecularPass
from qshard.arithmetic.terms import Terms
from qshard.compiler.sector.molecular.block_planner import BlockPlanner
from qshard.compiler.sector.molecular.costs import SectorCostModel
from qshard.compiler.sector.molecular.integrals import integrals_of
from qshard.compiler.sector.molecular.pairs import (
    all_pairs,
    opposite_spin_pairs,
    pair_nanoseconds,
    with_symmetry,
)
from qshard.compiler.sector.molecular.same_spin import same_spin_pass
from qshard.compiler.sector.paulis import can_stay
from qshard.placement.rates import NANOSECONDS
from qshard.state.layout import Shape

_PAULI_FLIP_NS = 0.4
"""What Pauli passes take for each amplitude and each distinct set of flipped qubits."""
_PAULI_TERM_NS = 40
"""What they take once for each term."""
_EXTRA_CALLS_NS = 30_000
"""For three calls of a kernel in place of one."""


class MolecularPlan(NamedTuple):
    """The first pass, if there is one, overwrites lam."""

    passes: tuple[MolecularPass | ClearPass, ...]
    rest: Terms
    """The terms that the passes do not apply."""
    cleanup: float
    last_global_mask: int


_Option = tuple[float, MolecularPlan]
"""With its predicted core-nanoseconds for each stored double."""


def plan_molecular(
    terms: Terms,
    shape: Shape,
    entry_global_mask: int,
    circuit_flips: Collection[int] = (),
    vectors: int = 2,
) -> MolecularPlan:
    """The quickest of three: passes for each spin, one pass for all modes, or none at all.

    With two vectors the passes end in the layout of the entry, where the adjoint sweep begins.
    """
    options = [(0.0, MolecularPlan((), terms, 0.0, entry_global_mask))]
    if _product_nanoseconds(shape) < _pauli_nanoseconds(terms, shape):
        options += _by_spin(terms, shape, entry_global_mask, circuit_flips, vectors)
        options += _mixing_spins(terms, shape, entry_global_mask, circuit_flips)
    return min(options, key=lambda each: each[0] + _pauli_nanoseconds(each[1].rest, shape))[1]


def _pauli_nanoseconds(terms: Terms, shape: Shape) -> float:
    assert shape.sector
    staying = terms.x[can_stay(terms.x, shape.sector)]
    setup = _PAULI_TERM_NS * len(staying) / shape.stored_doubles
    return _PAULI_FLIP_NS * len(np.unique(staying)) + setup


def _product_nanoseconds(shape: Shape) -> float:
    """About what dense products over all excitations of each spin take."""
    singles, doubles = 1, 0
    for side, electrons in zip(shape.sides, SectorCostModel(shape, 1.0).electrons, strict=True):
        empty = side.axes.bit_count() - electrons
        singles *= 1 + electrons * empty
        doubles += comb(electrons, 2) * comb(empty + 2, 2)
    products = 2 * NANOSECONDS["opposite spin products"] * (singles + doubles)
    return products + _EXTRA_CALLS_NS / shape.stored_doubles


def _by_spin(
    terms: Terms, shape: Shape, entry_global_mask: int, circuit_flips: Collection[int], vectors: int
) -> Iterator[_Option]:
    integrals = integrals_of(terms, shape, shape.sides[1].axes)
    spins = [same_spin_pass(integrals, shape, on_rows=each) for each in (False, True)]
    passes: Sequence[MolecularPass | ClearPass] = replace(spins[0], overwrites=True), spins[1]
    last_global_mask = entry_global_mask
    blocks = BlockPlanner(integrals, shape, spins, vectors)
    if blocks.has_terms:
        tour = blocks.quickest(entry_global_mask)
        pairs = with_symmetry(opposite_spin_pairs(integrals, shape), shape, circuit_flips)
        if pair_nanoseconds(pairs, shape) + blocks.costs.of_panels(vectors) < tour.nanoseconds:
            passes = *passes, pairs
        else:
            passes, last_global_mask = blocks.passes(tour), tour.last_stop
    plan = MolecularPlan(tuple(passes), integrals.rest, integrals.cleanup, last_global_mask)
    yield _product_nanoseconds(shape) * len(integrals.one_body), plan


def _mixing_spins(
    terms: Terms, shape: Shape, entry_global_mask: int, circuit_flips: Collection[int]
) -> Iterator[_Option]:
    """If the sector fixes only the total count, as it does with spin-orbit coupling."""
    assert shape.sector
    electrons, *others = {sum(counts) for counts in shape.sector.counts}
    if len(shape.sector.counts) > 1 and not others and electrons >= 2:
        integrals = integrals_of(terms, shape, 0)
        pairs = all_pairs(integrals, electrons)
        if len(pairs.pairs):
            pairs = with_symmetry(pairs, shape, circuit_flips)
            passes = ClearPass(tile=0), pairs
            plan = MolecularPlan(passes, integrals.rest, integrals.cleanup, entry_global_mask)
            yield pair_nanoseconds(pairs, shape), plan
