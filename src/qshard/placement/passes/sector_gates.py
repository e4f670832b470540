"""The rows of the passes that apply gates to a sector."""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from operator import mul
from typing import Any

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import (
    SectorDirectPass,
    SectorGatePass,
    SectorShearPass,
    has_complex_sine,
)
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
    squeezed,
)
from qshard.placement.routes import Routes, Transmission
from qshard.state import blocks
from qshard.state.layout import Layout, Pass, bits_of, conditions_at
from qshard.state.ownership import Ownership
from qshard.state.strings import order_of

_DIRECT_ROUND_DOUBLES = 1 << 22
"""Of a rank's vectors. A round of a direct exchange packs those of them that its gate changes."""
_MOST_DIRECT_ROUNDS = 512
_AMPLE_DIRECT_ROUNDS = 32
"""With so many, the link idles little while the first is packed and the last is rotated."""
_CLASSES_A_SPECTATOR = 1.5
"""Those of one label that hold most amplitudes."""
_MOST_BITS = 32
HALF_FILLING = [1.0] * _MOST_BITS
_REAL_SHEARS = 0.6
"""The time that they take a double, in units of that of complex ones."""


def largest_block(each: Pass, setting: PassSetting) -> int:
    """The amplitudes that differ only within the pass's tile."""
    assert setting.shape.sector
    return blocks.largest_block(setting.shape.sector, each.tile)


def gate_work(
    rotations: Sequence[RealRotation],
    imaginary: int,
    vectors: int,
    is_sheared: bool,
    shares: list[float] = HALF_FILLING,
) -> Iterator[tuple[str, float]]:
    """Yield each kind of work that a pass of blocks does for one double that it visits."""

    def turns(among: Iterable[RealRotation]) -> float:
        return sum(shares[turn.x.bit_count() // 2] / (1 << len(turn.conditions)) for turn in among)

    plain = [turn for turn in rotations if not (is_sheared and turn.x & ~imaginary)]
    yield "sector gate trips", vectors
    yield "sector gate visits", len(plain)
    yield "sector adjoint turns" if vectors == 2 else "sector gate turns", turns(plain)
    if is_sheared:
        shears = turns(turn for turn in rotations if turn.x & ~imaginary)
        shears *= (
            1 if any(has_complex_sine(turn, imaginary) for turn in rotations) else _REAL_SHEARS
        )
        yield "sector shear trips", vectors
        yield "sector adjoint shears" if vectors == 2 else "sector shears", shears


def _work(each: SectorGatePass, site: Site) -> WorkCounts:
    held, is_sheared = site.holdings, bool(each.grouped())
    reached = unskipped(each, site) * _idle_lanes(each, held)
    imaginary, vectors = held.stored.shape_in(site.layout).imaginary_mask, site.phase.vectors
    for kind, count in gate_work(each.rotations, imaginary, vectors, is_sheared, pair_shares(held)):
        yield kind, count * reached


def _idle_lanes(each: SectorGatePass, holdings: Holdings) -> float:
    """Estimate the factor by which labels add to the work.

    Each further class leaves half a vector empty.
    """
    stored = holdings.stored
    spectators = stored.row_bits + stored.column_bits - each.tile.bit_count()
    classes = (order_of(stored.labels) - 1) * _CLASSES_A_SPECTATOR * spectators
    return min(order_of(stored.labels), LANES, 1 + classes * LANES / 2 / 2.0**spectators)


def pair_shares(holdings: Holdings) -> list[float]:
    """How much rarer than at half filling it is that so many pairs of qubits all differ."""
    stored, matrices = holdings.stored, holdings.matrices
    ones = int(matrices.doubles @ (matrices.row_ones + matrices.column_ones))
    filling = ones / int(matrices.doubles.sum()) / max(1, stored.row_bits + stored.column_bits)
    return list(accumulate([4 * filling * (1 - filling)] * _MOST_BITS, mul, initial=1.0))


def unskipped(each: SectorGatePass, site: Site) -> Floats:
    """Blocks are skipped unless the unflipped qubits outside the tile are as at the start."""
    fixed = tuple((axis, dot(axis, each.initial)) for axis in units(each.idle))
    return site.holdings.reached(conditions_at(fixed, site.layout))


def _scratch_doubles(each: SectorGatePass, setting: PassSetting) -> int:
    assert setting.shape.sector
    if each.runs_in_place(setting.shape.sector.column_axes):
        return 0
    lanes = LANES * setting.phase.vectors * (1 if setting.shape.real else 2)
    return setting.threads * lanes * largest_block(each, setting)


def direct_rounds(ownership: Ownership, vectors: int) -> int:
    return min(_MOST_DIRECT_ROUNDS, -(-vectors * ownership.most_doubles // _DIRECT_ROUND_DOUBLES))


def rounds_between_machines(
    direct: SectorDirectPass, layout: Layout, held: Holdings, vectors: int
) -> int:
    """Return fewer than `direct_rounds` if those are many, and would not fill their buffers."""
    rounds = direct_rounds(held.ownership, vectors)
    if rounds <= _AMPLE_DIRECT_ROUNDS:
        return rounds
    changed = np.max(sum(held.reached(conditions_at(half, layout)) for half in direct.halves))
    margin = 2 if held.stored.labels else 1  # With labels, that count is an estimate.
    filled = math.ceil(margin * rounds * changed / held.ownership.most_doubles)
    return min(rounds, max(filled, _AMPLE_DIRECT_ROUNDS))


def _direct_work(each: SectorDirectPass, site: Site) -> WorkCounts:
    for half in each.halves:
        doubles = site.holdings.reached(conditions_at(half, site.layout))
        yield "sector direct turns", site.phase.vectors * doubles


def _sent_directly(each: SectorDirectPass, site: Site, routes: Routes) -> Iterator[Transmission]:
    held, ownership, vectors = site.holdings, site.ownership, site.phase.vectors
    if flip := bits_of(each.rotation.x, site.layout) >> ownership.shard_bits:
        apart, doubles = routes.are_apart(flip), np.zeros(held.ranks)
        reached = conditions_at(each.reached, site.layout)
        for half in (conditions_at(own, site.layout) for own in each.halves):
            doubles += squeezed(held.reached(half, apart), held.reached(half + reached, apart))
        volumes = vectors * doubles / ownership.most_doubles
        rounds = rounds_between_machines(each, site.layout, held, vectors)
        yield Transmission(volumes, routes.peers(1), rounds)


def _direct_scratch(each: SectorDirectPass, setting: PassSetting) -> int:
    """Bound the scratch of a gate that changes all of a shard: two rounds, on each of two teams."""
    ownership, vectors = setting.ownership, setting.phase.vectors
    return 4 * vectors * ownership.most_doubles // direct_rounds(ownership, vectors)


def _coupled_bits(each: SectorGatePass, site: Site) -> int:
    stored = site.holdings.stored
    adjacent = stored.column_mask & blocks.adjacent_columns(order_of(stored.labels))
    return bits_of(each.tile, site.layout) | adjacent


_OF_BLOCKS: dict[str, Any] = {
    "sweep": "qshard.sweeps.sector.gates.sweep:SectorGateSweep",
    "shares_sweep": True,
    "work": _work,
    "sent": sends_nothing,
    "scratch_doubles": _scratch_doubles,
    "coupled_bits": _coupled_bits,
    "kernels": ("qshard.kernels.sector.gates.passes:run_gate_passes",),
    "lane_bits": 4,  # beside the adjacent columns
    "lanes_share_labels": True,
}
ROWS: list[Row[Any]] = [
    Row(kind=SectorGatePass, **_OF_BLOCKS),
    Row(kind=SectorShearPass, **_OF_BLOCKS),
    Row(
        kind=SectorDirectPass,
        sweep="qshard.sweeps.sector.gates.direct:DirectSweep",
        work=_direct_work,
        sent=_sent_directly,
        scratch_doubles=_direct_scratch,
        coupled_bits=never_sliced,
        kernels=(),
    ),
]
