"""The row of the pass that applies gates to a sector."""

from itertools import accumulate
from math import comb
from operator import mul

import numpy as np

from qshard.arithmetic.sector_gates import SectorGatePass
from qshard.arrays import Floats
from qshard.kernels.vector import LANES
from qshard.numerics.gf2 import dot, units
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.row import (
    Holdings,
    PassSetting,
    Row,
    Site,
    never_sliced,
    sends_nothing,
)
from qshard.state.blocks import block_classes
from qshard.state.layout import Pass, conditions_at

_MOST_BITS = 32
BINOMIALS = np.array(
    [[comb(n, k) for k in range(2 * _MOST_BITS)] for n in range(_MOST_BITS)], float
)
"""A negative k reads a zero from the end of its row."""


def largest_block(each: Pass, setting: PassSetting) -> int:
    """The amplitudes that differ only within the pass's tile."""
    sector = setting.shape.sector
    assert sector
    tile = ((each.tile & side).bit_count() for side in (sector.row_axes, sector.column_axes))
    return block_classes(sector, *tile)[0].size


def _work(each: SectorGatePass, site: Site) -> WorkCounts:
    vectors, pair_shares = site.phase.vectors, _pair_shares(site.holdings)
    reached = _unskipped(each, site)
    turned = sum(
        pair_shares[turn.x.bit_count() // 2] / (1 << len(turn.conditions))
        for turn in each.rotations
    )
    yield "sector gate trips", vectors * reached
    yield "sector gate visits", len(each.rotations) * reached
    yield "sector adjoint turns" if vectors == 2 else "sector gate turns", turned * reached


def _pair_shares(holdings: Holdings) -> list[float]:
    """How much rarer than at half filling it is that so many pairs of qubits all differ."""
    stored, matrices = holdings.stored, holdings.matrices
    ones = int(matrices.doubles @ (matrices.row_ones + matrices.column_ones))
    filling = ones / int(matrices.doubles.sum()) / max(1, stored.row_bits + stored.column_bits)
    return list(accumulate([4 * filling * (1 - filling)] * _MOST_BITS, mul, initial=1.0))


def _unskipped(each: SectorGatePass, site: Site) -> Floats:
    """Blocks are skipped unless the unflipped qubits outside the tile are as at the start."""
    fixed = tuple((axis, dot(axis, each.initial)) for axis in units(each.unflipped & ~each.tile))
    return site.holdings.reached(conditions_at(fixed, site.layout))


def _scratch_doubles(each: SectorGatePass, setting: PassSetting) -> int:
    lanes = LANES * setting.phase.vectors * (1 if setting.shape.real else 2)
    return setting.threads * lanes * largest_block(each, setting)


GATES = Row(
    work=_work,
    sent=sends_nothing,
    scratch_doubles=_scratch_doubles,
    coupled_bits=never_sliced,
    kernels=("qshard.kernels.sector.gates.passes:run_gate_passes",),
)
