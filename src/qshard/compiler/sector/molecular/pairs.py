"""Passes that apply two-electron terms by one dense product for each core."""

import math
from collections.abc import Iterable
from itertools import combinations

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.pair_cores import CoreClass, core_classes
from qshard.arithmetic.sector_molecular import PairPass
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.integrals import Integrals, spread_over_pairs
from qshard.model.symmetry import kept_parities
from qshard.placement.costs import PLANNED
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, members_of

_CALL_NS = 20_000
_MOST_PARITIES = 5
"""One for each spin's count, and three for the largest Abelian point group."""
_SMALL_JOB_DOUBLES, _MOST_JOB_DOUBLES = 1 << 22, 1 << 28
_JOBS_A_SHARD = 16
"""A thread holds its job twice. So a job must be small, or so many times smaller than a shard."""
_MOST_COLUMN_SHARDS = 64
"""With more, a row arrives in pieces that are too short."""


def opposite_spin_pairs(integrals: Integrals, shape: Shape) -> PairPass:
    """The terms that move at most one electron of each side, and involve both."""
    columns, rows = (members_of(side.axes) for side in shape.sides)
    p, q = np.sort([(row, column) for row in rows for column in columns]).T
    return _pass_of(p, q, integrals.two_body[:, p[:, None], q[:, None], p, q])


def all_pairs(integrals: Integrals, electrons: int) -> PairPass:
    """The whole operator, for states that have so many electrons in all."""
    p, q = np.array(list(combinations(range(integrals.one_body.shape[1]), 2))).T
    weights = integrals.two_body[:, p[:, None], q[:, None], p, q]
    weights = weights + spread_over_pairs(integrals.one_body, p, q) / (electrons - 1)
    weights[0] += np.eye(len(p)) * (integrals.constant / math.comb(electrons, 2))
    return _pass_of(p, q, weights)


def _pass_of(p: Ints, q: Ints, weights: Floats) -> PairPass:
    used = np.flatnonzero(weights.any(axis=(0, 1)))
    weights = np.ascontiguousarray(weights[:, used[:, None], used])
    return PairPass(tile=0, pairs=((1 << p) | (1 << q))[used], weights=weights)


def with_symmetry(each: PairPass, shape: Shape, circuit_flips: Iterable[int]) -> PairPass:
    """With the parities that both the weights and the circuit keep, if that is quicker."""
    classes = each.classes
    firsts = each.pairs[np.unique(classes, return_index=True)[1]]
    flips = *(each.pairs ^ firsts[classes]).tolist(), *circuit_flips
    kept = kept_parities(flips, (1 << shape.qubits) - 1)[:_MOST_PARITIES]
    options = each, replace(each, parities=tuple(kept))
    return min(options, key=lambda option: pair_nanoseconds(option, shape))


def pair_nanoseconds(each: PairPass, shape: Shape) -> float:
    """On one core, for each stored double. It uses only correctly rounded operations."""
    classes = core_classes(each, shape)
    room = min(_MOST_JOB_DOUBLES, (shape.stored_doubles >> shape.global_bits) // _JOBS_A_SHARD)
    is_large = any(cores.doubles > max(_SMALL_JOB_DOUBLES, room) for cores in classes)
    if is_large or 1 << shape.sides[0].global_bits > _MOST_COLUMN_SHARDS:
        return math.inf
    row_ns, source_ns = PLANNED_RATES["pair rows"], PLANNED_RATES["pair sources"]
    if shape.global_bits:  # Rows go to the rank that multiplies them, and results come back.
        row_ns += PLANNED_RATES["streamed panels"] + PLANNED.remap_nanoseconds(2, shape.global_bits)
    product_ns = PLANNED_RATES["pair products"] * each.density * len(each.weights)
    total = math.fsum(
        rows * row_ns + pairs * source_ns + products * product_ns
        for rows, pairs, products in map(CoreClass.work, classes)
    )
    return (total + _CALL_NS * len(classes)) / shape.stored_doubles
