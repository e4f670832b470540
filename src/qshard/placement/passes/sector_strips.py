"""The row of the passes that rotate a sector's strips in place."""

from collections.abc import Iterable
from functools import lru_cache
from math import prod
from typing import Any

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import SectorStripPass
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.row import Row, Site, sends_nothing, usual_scratch
from qshard.placement.passes.sector_gates import HALF_FILLING, pair_shares, unskipped
from qshard.state.blocks import typical_block
from qshard.state.layout import bits_of, mask_of

_WINDOWS_BY_BIT = 1.8, 1.8, 1.8, 1.7, 1.55, 1.4, 1.25, 1.15, 1.08
"""A flip of one of the lowest bits empties lanes, and so multiplies the windows by this."""
_STRIP_OVERHEAD = 60
"""Finding and pairing a strip takes as long as rotating so many of its doubles."""


def window_turns(
    rotations: Iterable[RealRotation], order: tuple[int, ...], shares: list[float] = HALF_FILLING
) -> float:
    """Return the lanes that these rotations turn for each double, empty ones included."""
    lowest, total = mask_of(order[: len(_WINDOWS_BY_BIT)]), 0.0
    for rotation in rotations:
        turned = shares[rotation.x.bit_count() // 2] / (1 << len(rotation.conditions))
        total += turned * _lanes_a_double(rotation.x & lowest, order)
    return total


@lru_cache(4096)
def _lanes_a_double(flip: int, order: tuple[int, ...]) -> float:
    factors = zip(_WINDOWS_BY_BIT, order, strict=False)
    return prod(factor for factor, axis in factors if flip >> axis & 1)


def short_strip_factor(live_doubles: int) -> float:
    return 1 + _STRIP_OVERHEAD / max(1, live_doubles)


def _work(strip_pass: SectorStripPass, site: Site) -> WorkCounts:
    sector, halvings = site.holdings.stored.shape_in(site.layout).sector, len(strip_pass.parities)
    assert sector
    length = typical_block(sector, 0, len(strip_pass.lowest)) // (sector.order << halvings)
    doubles = site.phase.vectors * unskipped(strip_pass, site) / (1 << halvings)
    doubles *= short_strip_factor(length)
    order = strip_pass.order_after or strip_pass.lowest
    turns = window_turns(strip_pass.rotations, order, pair_shares(site.holdings))
    yield "sector strip trips", doubles
    yield "sector strip turns", turns * doubles
    yield "sector strip permutations", bool(strip_pass.order_after) * doubles


def _coupled_bits(strip_pass: SectorStripPass, site: Site) -> int:
    return bits_of(strip_pass.tile, site.layout)


ROWS: list[Row[Any]] = [
    Row(
        kind=SectorStripPass,
        sweep="qshard.sweeps.sector.strips.sweep:StripSweep",
        shares_sweep=True,
        work=_work,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=_coupled_bits,
        kernels=("qshard.kernels.sector.strips.passes:run_strip_passes",),
        lane_bits=2,  # for tiles enough to share among threads
    ),
]
