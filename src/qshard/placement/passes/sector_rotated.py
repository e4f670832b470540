"""The rows of the passes that apply a molecule's terms to a sector through rotated bases."""

from collections.abc import Iterator
from math import comb
from typing import Any

import numpy as np

from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass
from qshard.arrays import Floats
from qshard.kernels.vector import LANES
from qshard.numerics.exact import LIMBS
from qshard.placement.costs import WorkCounts
from qshard.placement.lent_columns import columns_a_round, must_borrow
from qshard.placement.passes.borrowing import panel_scratch, panels_sent, streamed_bits
from qshard.placement.passes.rotated_work import SpinFilling, rows_work, stop_work
from qshard.placement.passes.row import (
    ALL_BITS,
    Holdings,
    PassSetting,
    Row,
    Site,
    never_sliced,
)
from qshard.placement.rotated_scratch import (
    SLICED_ROW_BITS,
    borrower_doubles,
    borrows_half,
    panel_batch,
    stop_doubles,
)
from qshard.placement.routes import Routes, Transmission
from qshard.placement.streaming import Results
from qshard.state.layout import mask_of, members_of
from qshard.state.sector_format import SectorFormat

_KERNEL = "qshard.kernels.rotated.trips:run_trips"
_LOWEST_SLICED_ROW_BIT = 7
"""Shorter ranges of rows would leave many lanes of their last bands empty."""


def _by_counts(held: Holdings) -> Iterator[tuple[SpinFilling, SpinFilling, Floats]]:
    """Yield the rows and the columns of each of the sector's matrices, and each rank's doubles."""
    stored, matrices = held.stored, held.matrices
    rows, columns = map(np.bitwise_count, divmod(matrices.prefixes, 1 << stored.global_column_bits))
    for up, down in stored.counts:
        is_own = (matrices.row_ones + rows == up) & (matrices.column_ones + columns == down)
        yield (
            SpinFilling(stored.row_bits + stored.global_row_bits, up),
            SpinFilling(stored.column_bits + stored.global_column_bits, down),
            held.by_rank(is_own.astype(float)),
        )


def _stop_work(stop: RotatedPass, site: Site) -> WorkCounts:
    for rows, columns, doubles in _by_counts(site.holdings):
        for kind, count in stop_work(stop, rows, columns, site.phase.vectors):
            yield kind, count * doubles
    if trips := _borrowed_trips(stop, site):
        yield "streamed panels", trips * site.holdings.doubles


def _borrowed_trips(stop: RotatedPass, site: Site) -> int:
    """Count how often a vector is lent and given back."""
    if not must_borrow(stop.terms, site.holdings.stored, site.layout):
        return 0
    steps = sum(bool(basis.layers) or basis.within is not None for basis in stop.terms.row_bases)
    return site.phase.vectors * steps + (1 if stop.overwrites else site.phase.vectors)


def _largest_matrix(stored: SectorFormat) -> tuple[int, int]:
    """Return the most rows, in all shards together, and the most columns."""
    height = max(comb(stored.row_bits + stored.global_row_bits, up) for up, _ in stored.counts)
    return height, max(comb(stored.column_bits, down) for _, down in stored.counts)


def _stop_sent(stop: RotatedPass, site: Site, routes: Routes) -> Iterator[Transmission]:
    ranks, (height, width) = site.ownership.ranks, _largest_matrix(site.holdings.stored)
    if ranks > 1 and (trips := _borrowed_trips(stop, site)):
        rounds = -(-width // (ranks * columns_a_round(height, width, ranks)))
        yield Transmission(
            trips * routes.lent(2), routes.others, 2 * trips * rounds, is_turned=True
        )


def _stop_scratch(stop: RotatedPass, setting: PassSetting) -> int:
    ownership, held = setting.ownership, Holdings(setting.ownership)
    stored, (height, width) = held.stored, _largest_matrix(held.stored)
    tables = stop.measures * stored.column_bits * len(stop.terms.row_bases)
    sums = setting.threads * tables * comb(stored.column_bits + 1, 2) * LIMBS
    if stored.global_row_bits <= stop.global_axes.bit_count() or not stop.terms.row_bases:
        height = max(comb(stored.row_bits, ones) for ones in set(held.matrices.row_ones.tolist()))
        ranges = 1 << (SLICED_ROW_BITS - 1) if ownership.ranks > 1 else 1
        return stop_doubles(setting.threads, height, width, ranges) + sums
    height += LANES * ownership.shards
    columns = columns_a_round(height, width, ownership.ranks)
    buffers = Results.IN_PLACE.buffers(-(-width // (ownership.ranks * columns)), overlaps=True)
    spare_bands = 2 * LANES * width * int(np.diff(ownership.bounds).max())
    lent = round(2 * buffers * columns * height * ownership.fullest_share)
    return stop_doubles(setting.threads, height, width) + spare_bands + lent + sums


def _stop_bits(stop: RotatedPass, site: Site) -> int:
    """Return the bits of all columns and rows, but for the highest rows that no layer turns."""
    stored = site.holdings.stored
    if must_borrow(stop.terms, stored, site.layout):
        return ALL_BITS
    row_axes, moved = members_of(stored.shape_in(site.layout).sides[1].axes), stop.terms.moved_rows
    highest = members_of(stored.row_mask)[_LOWEST_SLICED_ROW_BIT:][-SLICED_ROW_BITS:]
    unturned = [bit for bit in highest if not moved >> row_axes.index(site.layout[bit]) & 1]
    return (stored.row_mask | stored.column_mask) & ~mask_of(unturned)


def _rows_work(own: RotatedRowsPass, site: Site) -> WorkCounts:
    """Count the work of the rows' own terms. Borrowed panels are dealt out evenly to all ranks."""
    for rows, _, doubles in _by_counts(site.holdings):
        if streamed_bits(own, site.ownership):
            yield "streamed panels", doubles
            doubles = site.holdings.evenly(sum(doubles.tolist()))
        yield "same spin trips", doubles
        for kind, count in rows_work(own, rows, site.phase.vectors):
            yield kind, count * doubles


def _rows_scratch(own: RotatedRowsPass, setting: PassSetting) -> int:
    sector = setting.shape.sector
    assert sector
    orbitals = sector.row_axes.bit_count()
    copies = max(borrower_doubles(own, orbitals, ones) for ones, _ in sector.counts)
    batches = 1, panel_batch(setting.threads)  # Another rank may have fewer threads.
    panels = max(panel_scratch(own, setting, batch, borrows_half(own)) for batch in batches)
    return panels + setting.threads * copies


ROWS: list[Row[Any]] = [
    Row(
        kind=RotatedPass,
        sweep="qshard.sweeps.sector.molecular.rotated:RotatedSweep",
        work=_stop_work,
        sent=_stop_sent,
        scratch_doubles=_stop_scratch,
        coupled_bits=_stop_bits,
        splits_matrices=True,
        kernels=(_KERNEL,),
    ),
    Row(
        kind=RotatedRowsPass,
        sweep="qshard.sweeps.sector.molecular.rotated_rows:bind_rotated_rows",
        work=_rows_work,
        sent=panels_sent,
        scratch_doubles=_rows_scratch,
        coupled_bits=never_sliced,
        kernels=(_KERNEL, "qshard.kernels.sector.molecular.same_spin:apply_same_spin"),
    ),
]
