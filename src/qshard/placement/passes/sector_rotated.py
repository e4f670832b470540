"""The rows of the passes that apply a molecule's terms to a sector through rotated bases."""

from collections.abc import Iterator
from math import comb
from typing import Any

import numpy as np

from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass
from qshard.arrays import Floats
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.borrowing import panel_scratch, panels_sent, streamed_bits
from qshard.placement.passes.rotated_work import SpinFilling, blocks_work, stop_work
from qshard.placement.passes.row import (
    Holdings,
    PassSetting,
    Row,
    Site,
    never_sliced,
    sends_nothing,
)
from qshard.placement.rotated_scratch import borrower_doubles, stop_doubles

_KERNEL = "qshard.kernels.rotated.trips:run_trips"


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


def _stop_scratch(stop: RotatedPass, setting: PassSetting) -> int:
    stored = setting.ownership.sector
    assert stored
    matrices = Holdings(setting.ownership).matrices
    height = max(comb(stored.row_bits, ones) for ones in set(matrices.row_ones.tolist()))
    width = max(comb(stored.column_bits, ones) for _, ones in stored.counts)
    return stop_doubles(setting.threads, height, width)


def _rows_work(own: RotatedRowsPass, site: Site) -> WorkCounts:
    """Count the work of the rows' own terms. Borrowed panels are dealt out evenly to all ranks."""
    for rows, _, doubles in _by_counts(site.holdings):
        if streamed_bits(own, site.ownership):
            yield "streamed panels", doubles
            doubles = site.holdings.evenly(sum(doubles.tolist()))
        yield "same spin trips", doubles
        for kind, count in blocks_work(own.blocks, rows, site.phase.vectors):
            yield kind, count * doubles


def _rows_scratch(own: RotatedRowsPass, setting: PassSetting) -> int:
    sector = setting.shape.sector
    assert sector
    orbitals = sector.row_axes.bit_count()
    copies = max(borrower_doubles(own.blocks, orbitals, ones) for ones, _ in sector.counts)
    return panel_scratch(own, setting) + setting.threads * copies


ROWS: list[Row[Any]] = [
    Row(
        kind=RotatedPass,
        sweep="qshard.sweeps.sector.molecular.rotated:RotatedSweep",
        work=_stop_work,
        sent=sends_nothing,
        scratch_doubles=_stop_scratch,
        coupled_bits=never_sliced,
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
