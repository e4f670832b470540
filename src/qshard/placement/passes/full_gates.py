"""The rows of the passes that apply gates to the full vector."""

from collections.abc import Iterator
from typing import Any

from qshard.arithmetic.gate_passes import (
    DenseBlock,
    MergedRotations,
    RealRotation,
    RegisterGroup,
    StreamPass,
    SubtileGroups,
    TilePass,
)
from qshard.arithmetic.slicing import touched_bits
from qshard.arrays import Floats
from qshard.numerics.gf2 import Basis, restrict
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.row import Row, Site, never_sliced, sends_nothing, usual_scratch
from qshard.placement.routes import Routes, Transmission
from qshard.state.layout import Pass, bits_of


def tile_bits(each: Pass, site: Site) -> int:
    return touched_bits(each, site.layout, site.ownership.shard_bits)


def paired_trip(each: Pass, site: Site) -> WorkCounts:
    yield "moves", 2 * site.phase.vectors * site.holdings.doubles


def sent_to_partner(each: Pass, site: Site, routes: Routes) -> Iterator[Transmission]:
    if flip := bits_of(each.partner, site.layout) >> site.ownership.shard_bits:
        yield Transmission(site.phase.streamed_vectors * routes.to_partners(flip), 1)


def _tile_work(each: TilePass, site: Site) -> WorkCounts:
    vectors, live = site.phase.vectors, _live_doubles(each, site)
    yield "gate trips", vectors * live
    yield "adjoint turns" if vectors == 2 else "turns", sum(map(turns_of, each.steps)) * live


def _live_doubles(each: TilePass, site: Site) -> Floats:
    """Count the doubles that each rank works on.

    Where a global axis is not reached yet, some ranks have all the work.
    """
    if not each.live:
        return site.holdings.doubles
    coordinates = Basis(each.source).coordinates
    by_bit = [coordinates(1 << axis) for axis in site.layout]
    return site.holdings.reached(tuple((restrict(m, by_bit), value) for m, value in each.live))


def turns_of(step: object) -> float:
    """Price a step in units of one rotation that shares its trip through the registers."""
    match step:
        case RegisterGroup(registers, rotations) if len(rotations) <= len(registers) == 3:
            return 1.25 + len(rotations)  # In the adjoint it has a loop of its own.
        case RegisterGroup():
            return 2 + len(step.rotations)
        case SubtileGroups():
            return sum(map(turns_of, step.groups))
        case MergedRotations():
            return max(3.5, 0.7 * len(step.rotations) - 2)
        case RealRotation():
            return 4 / (1 << len(step.conditions))
        case DenseBlock():
            return 2 + len(step.matrix)
    return 2


ROWS: list[Row[Any]] = [
    Row(
        kind=TilePass,
        sweep="qshard.sweeps.gates.tiled:TiledSweep",
        shares_sweep=True,
        work=_tile_work,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=tile_bits,
        step_kinds=lambda each: map(type, each.steps),
        kernels=("qshard.kernels.gates.passes:run_passes",),
    ),
    Row(
        kind=StreamPass,
        sweep="qshard.sweeps.gates.streamed:StreamedSweep",
        work=paired_trip,
        sent=sent_to_partner,
        scratch_doubles=usual_scratch,
        coupled_bits=never_sliced,
        kernels=(),
    ),
]
