"""Cut an electron pass into jobs: a block each, with up to sixteen lanes."""

from typing import NamedTuple

import numpy as np

from qshard.arithmetic.operator_passes import ElectronPass
from qshard.arithmetic.slicing import touched_bits
from qshard.arrays import Ints
from qshard.numerics.bit_tables import deposit_bits
from qshard.state.layout import Layout, members_of
from qshard.sweeps.hamiltonian.modes import ModeBits
from qshard.sweeps.hamiltonian.strings import OccupationStrings


class JobTable(NamedTuple):
    """The jobs of one electron pass."""

    table: Ints
    """Rows of the kernel's `jobs`, with lines and lanes counted within the pass."""
    lanes: Ints
    """Offsets in psi."""
    tile: int
    """The bits of both sides and the lanes."""


def plan_jobs(
    each: ElectronPass,
    a: OccupationStrings,
    b: OccupationStrings,
    modes: ModeBits,
    layout: Layout,
    shard_bits: int,
) -> JobTable:
    tile = touched_bits(each, layout, shard_bits)
    lane_bits = members_of(tile & ~modes.side_bits)
    lanes = deposit_bits(np.arange(1 << len(lane_bits)), lane_bits)
    first, end, electrons, rows = np.array(_blocks(a, b, each.one_spin)).T
    on_b = electrons - each.one_spin * a.counts[first]
    first_row = modes.index(a.strings[first], a.side) | modes.index((1 << on_b) - 1, b.side)
    fields = first, end, 0, len(lanes), rows, electrons, first_row, *modes.even_bits
    table = np.column_stack(np.broadcast_arrays(*fields))
    return JobTable(table[np.argsort(-rows, kind="stable")], lanes, tile)


def numbered_parts(parts: Ints) -> tuple[Ints, Ints]:
    """Item k has `parts[k]` parts. For each part: its item, and its number within that."""
    item = np.repeat(np.arange(len(parts)), parts)
    return item, np.arange(len(item)) - np.searchsorted(item, item)


def _blocks(a: OccupationStrings, b: OccupationStrings, one_spin: bool) -> list[tuple[int, ...]]:
    """First and end line, the kernel's ELECTRONS, and rows."""
    a_size, b_size = len(a.side), len(b.side)
    if one_spin:
        totals = range(a_size + b_size + 1)
        spans = [(max(0, total - b_size), min(total, a_size), total) for total in totals]
    else:
        spans = [(k, k, count) for k in range(a_size + 1) for count in range(b_size + 1)]
    lines, lengths = np.diff(a.sectors).tolist(), np.diff(b.sectors).tolist()
    return [
        (
            a.sectors[fewest],
            a.sectors[most + 1],
            electrons,
            sum(
                lines[k] * (lengths[electrons - one_spin * k] | 1) for k in range(fewest, most + 1)
            ),
        )
        for fewest, most, electrons in spans
    ]
