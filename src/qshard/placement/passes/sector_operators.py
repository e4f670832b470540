"""The rows of the passes that apply an operator to a sector, or measure it."""

from collections.abc import Iterator
from math import comb
from typing import Any

import numpy as np

from qshard.arithmetic.pair_cores import core_classes
from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arithmetic.sector_molecular import (
    OppositeSpinPass,
    PairPass,
    SameSpinPass,
    multiplied_share,
)
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.vector import LANES
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.borrowing import (
    panel_scratch,
    panel_scratch_by_rank,
    panels_sent,
    streamed_bits,
)
from qshard.placement.passes.opposite_work import Filling, TileSide, block_work
from qshard.placement.passes.row import (
    ALL_BITS,
    PassSetting,
    Row,
    Site,
    never_sliced,
    sends_nothing,
    usual_scratch,
)
from qshard.placement.passes.sector_gates import largest_block
from qshard.placement.routes import Routes, Transmission
from qshard.placement.streaming import (
    PAULI_ROUND_DOUBLES,
    Results,
    borrowed_rows,
)
from qshard.state.layout import bits_of, mask_of
from qshard.state.sector import Sector
from qshard.state.sector_format import SectorFormat
from qshard.state.strings import BINOMIALS, order_of

_LANE_BITS = 9
"""Their strings fill most of a molecular kernel's lanes."""


def _opposite_spin_work(each: OppositeSpinPass, site: Site) -> WorkCounts:
    """Count the work as in the largest matrix.

    In the others, excitations act on more strings or on fewer.
    """
    held, stored, matrices = site.holdings, site.holdings.stored, site.holdings.matrices
    largest, sides, scales = int(matrices.doubles.argmax()), [], []
    for excitations, size, bits, ones in (
        (
            each.row_excitations,
            each.tile.bit_count() - len(each.lowest),
            stored.row_bits,
            matrices.row_ones,
        ),
        (each.column_excitations, len(each.lowest), stored.column_bits, matrices.column_ones),
    ):
        hops = int(np.count_nonzero(excitations[:, 0] != excitations[:, 1]))
        sides.append(TileSide(size, hops, hops < len(excitations), bits, int(ones[largest])))
        links = 1 + ones * (bits - ones)
        scales.append(links / links[largest])
    classes, shards = 1 / multiplied_share(each.weights), -(-site.ownership.shards // held.ranks)
    filling = Filling(classes, order_of(stored.labels), stored.planes, len(each.weights), shards)
    for kind, count in block_work(sides[0], sides[1], filling).counts.items():
        scale = scales[0] * scales[1] if kind == "opposite spin products" else 1.0
        yield kind, held.by_rank(count * scale)


def _tile_bits(each: OppositeSpinPass, site: Site) -> int:
    return bits_of(each.tile, site.layout)


def _opposite_spin_scratch(each: OppositeSpinPass, setting: PassSetting) -> int:
    return setting.threads * ROW * largest_block(each, setting)


def _same_spin_work(each: SameSpinPass, site: Site) -> WorkCounts:
    """Count the work of a spin's own terms.

    If the side has global bits, its panels are dealt out evenly to all ranks.
    """
    held, orbitals = site.holdings, each.one_body.shape[1]
    global_rows, global_columns = divmod(
        held.matrices.prefixes, 1 << held.stored.global_column_bits
    )
    electrons = (
        held.matrices.row_ones + np.bitwise_count(global_rows)
        if each.on_rows
        else held.matrices.column_ones + np.bitwise_count(global_columns)
    )
    density = multiplied_share(each.two_body) * len(each.two_body)
    sources = held.by_rank(BINOMIALS[electrons, 2])
    products = held.by_rank(
        BINOMIALS[electrons, 2] * (orbitals - electrons + 2) * (orbitals - electrons + 1) / 2
    )
    if streamed_bits(each, site.ownership):
        sources, products = (held.evenly(sum(k.tolist())) for k in (sources, products))
        yield "streamed panels", held.doubles
    yield "same spin trips", held.doubles
    yield "same spin sources", sources
    yield "same spin products", density * products


def _same_spin_bits(each: SameSpinPass, site: Site) -> int:
    """Return the bits of its side, or all if it borrows panels."""
    if streamed_bits(each, site.ownership):
        return ALL_BITS
    return site.holdings.stored.row_mask if each.on_rows else site.holdings.stored.column_mask


def _most_local_strings(stored: SectorFormat, on_rows: bool) -> int:
    """Count a side's strings in the matrix that has most. A nearly full side has few."""
    bits = stored.row_bits if on_rows else stored.column_bits
    global_bits = stored.global_row_bits if on_rows else stored.global_column_bits
    counts = {pair[not on_rows] for pair in stored.counts}
    return max(comb(bits, min(max(bits // 2, ones - global_bits), ones)) for ones in counts)


def _pair_work(each: PairPass, site: Site) -> WorkCounts:
    """Row cores are dealt out evenly to all ranks."""
    held = site.holdings
    classes = core_classes(each, held.stored.shape_in(site.layout))
    rows, pairs, products = (
        held.evenly(sum(counts))
        for counts in zip(*(cores.work() for cores in classes), (0, 0, 0), strict=True)
    )
    if held.ranks > 1:
        yield "streamed panels", rows * held.ranks / sum(held.doubles.tolist()) * held.doubles
    yield "pair rows", rows
    yield "pair sources", pairs
    yield "pair products", products * each.density * len(each.weights)


def _pair_sent(each: PairPass, site: Site, routes: Routes) -> Iterator[Transmission]:
    for cores in core_classes(each, site.holdings.stored.shape_in(site.layout)):
        yield borrowed_rows(site.ownership, cores).transmission(routes, site.phase.vectors)


def _pair_scratch(each: PairPass, setting: PassSetting) -> int:
    """Each thread holds one job twice."""
    classes, ownership, threads = (
        core_classes(each, setting.shape),
        setting.ownership,
        setting.threads,
    )
    jobs = [cores.transposed_doubles for cores in classes for _ in range(cores.row_cores)[:threads]]
    buffers = (borrowed_rows(ownership, k).buffer_doubles(Results.IN_PLACE) for k in classes)
    return 2 * sum(sorted(jobs)[-threads:]) + max(buffers, default=0) * (ownership.ranks > 1)


def _pauli_work(each: SectorPauliPass, site: Site) -> WorkCounts:
    doubles = site.holdings.doubles
    yield "sector pauli trips", doubles
    yield "sector pauli flips", len(np.unique(each.terms.x)) * doubles
    yield "sector pauli terms", len(each.terms) * doubles


def _pauli_sent(each: SectorPauliPass, site: Site, routes: Routes) -> Iterator[Transmission]:
    layout, shard_bits = site.layout, site.ownership.shard_bits
    global_flips = np.unique(each.terms.x & mask_of(layout[shard_bits:])).tolist()
    if flips := sorted(bits_of(x, layout) >> shard_bits for x in global_flips if x):
        volumes = sum(map(routes.to_partners, flips), np.zeros(site.ownership.ranks))
        rounds = -(-len(flips) * site.ownership.most_doubles // PAULI_ROUND_DOUBLES)
        yield Transmission(volumes, routes.peers(len(flips)), rounds)


def _flipped_bits(each: SectorPauliPass, site: Site) -> int:
    """Return the bits that the pass flips, and all columns, which the kernel cannot slice."""
    flipped = bits_of(int(np.bitwise_or.reduce(each.terms.x)), site.layout)
    return flipped | site.holdings.stored.column_mask


def density_counts(
    measuring: SectorDensityPass, sector: Sector, order: int
) -> list[tuple[str, float]]:
    """Count the work for one amplitude, with a mean string of the sector's middle matrix."""
    counts, orbitals = sector.counts[len(sector.counts) // 2], sector.row_axes.bit_count()
    own, other = counts[:: 1 if measuring.on_rows else -1]
    size, width = measuring.members.shape
    share = size / comb(orbitals, width)
    members = comb(own, width) * share
    partners = max(LANES, comb(orbitals - own + width, width) * share / order)
    wanted = int(measuring.wanted.sum()) / size**2
    excited = len(measuring.excitations) * other * (orbitals - other + 2) / (orbitals**2 + orbitals)
    products = members * partners * wanted * (excited if len(measuring.excitations) else 1)
    return [("density members", members), ("density products", products)]


def _density_work(measuring: SectorDensityPass, site: Site) -> WorkCounts:
    """Count the work of both orders of the vectors, if there are two."""
    sector = site.holdings.stored.shape_in(site.layout).sector
    assert sector
    for kind, count in density_counts(measuring, sector, sector.order):
        yield kind, site.phase.vectors * count * site.holdings.doubles


def _density_scratch(measuring: SectorDensityPass, setting: PassSetting) -> int:
    """Count each thread's panels, which with excitations hold every string of the other side."""
    stored = setting.ownership.sector
    assert stored
    lines = _most_local_strings(stored, not measuring.on_rows)
    panels = 2 * LANES * lines * stored.planes * setting.phase.vectors * setting.threads
    return max(usual_scratch(measuring, setting), panels * bool(len(measuring.excitations)))


ROWS: list[Row[Any]] = [
    Row(
        kind=OppositeSpinPass,
        sweep="qshard.sweeps.sector.molecular.opposite_spins:OppositeSpinSweep",
        shares_sweep=True,
        work=_opposite_spin_work,
        sent=sends_nothing,
        scratch_doubles=_opposite_spin_scratch,
        coupled_bits=_tile_bits,
        kernels=("qshard.kernels.sector.molecular.opposite_spins:apply_opposite_spins",),
        lane_bits=_LANE_BITS,
    ),
    Row(
        kind=SameSpinPass,
        sweep="qshard.sweeps.sector.molecular.same_spin:bind_same_spin",
        work=_same_spin_work,
        sent=panels_sent,
        scratch_doubles=panel_scratch,
        scratch_by_rank=panel_scratch_by_rank,
        coupled_bits=_same_spin_bits,
        kernels=("qshard.kernels.sector.molecular.same_spin:apply_same_spin",),
        lane_bits=_LANE_BITS,
    ),
    Row(
        kind=PairPass,
        sweep="qshard.sweeps.sector.molecular.pairs:PairSweep",
        work=_pair_work,
        sent=_pair_sent,
        scratch_doubles=_pair_scratch,
        coupled_bits=never_sliced,
        kernels=("qshard.kernels.sector.molecular.pairs:apply_pairs",),
    ),
    Row(
        kind=SectorPauliPass,
        sweep="qshard.sweeps.sector.paulis:SectorPauliSweep.of",
        shares_sweep=True,
        work=_pauli_work,
        sent=_pauli_sent,
        scratch_doubles=usual_scratch,
        coupled_bits=_flipped_bits,
        kernels=("qshard.kernels.sector.paulis:apply_sector_paulis",),
    ),
    Row(
        kind=SectorDensityPass,
        sweep="qshard.sweeps.sector.density:SectorDensitySweep",
        shares_sweep=True,
        work=_density_work,
        sent=sends_nothing,
        scratch_doubles=_density_scratch,
        coupled_bits=never_sliced,
        kernels=("qshard.kernels.sector.density:add_densities",),
    ),
]
