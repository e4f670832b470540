"""Permuting the local column bits of a sector's shards, in place."""

from collections.abc import Sequence
from functools import lru_cache, partial

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.primitive import addresses_of
from qshard.exchange.table_cache import TableCache
from qshard.kernels.movement import columns
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import deposit_bits
from qshard.state.layout import Layout, members_of
from qshard.state.ownership import Ownership
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings

_DOUBLES_PER_TICKET = 1 << 16

_sources: TableCache[Ints] = TableCache(32 << 20, lambda table: table.nbytes)
_matrices_of = lru_cache(4)(Ownership.matrices_of)


def shuffle_columns(
    vectors: Sequence[Floats],
    before: Layout,
    after: Layout,
    ownership: Ownership,
    rank: int,
    team: Team,
    part: Slice = WHOLE,
) -> None:
    """Bring a rank's shards from one layout to another, in one trip through memory."""
    assert ownership.sector
    row_bits, bits = ownership.sector.row_bits, ownership.sector.column_bits
    assert before[bits:] == after[bits:], "only local columns can be shuffled"
    origins = tuple(before.index(axis) for axis in after[:bits])
    matrices = [each for each in _matrices_of(ownership, rank) if each.width > 1]
    if before == after or not matrices:
        return
    own = Slice(*(each & ownership.sector.column_mask for each in part))
    assert all(origins[bit] == bit for bit in members_of(own.fixed))
    sources = {
        ones: _sources.get((origins, ones, own), partial(_column_sources, origins, ones, own))
        for ones in {each.column_ones for each in matrices}
    }
    rows = {ones: strings(row_bits, ones) for ones in {each.row_ones for each in matrices}}
    source_at, rows_at = (
        dict(zip(tables, addresses_of(list(tables.values())).tolist(), strict=True))
        for tables in (sources, rows)
    )
    table = np.array(
        [
            (
                start + each.offset + plane * each.height * each.width,
                each.height,
                each.width,
                source_at[each.column_ones],
                rows_at[each.row_ones],
                rows_per_ticket := -(-_DOUBLES_PER_TICKET // each.width),
                -(-each.height // rows_per_ticket),
            )
            for start in addresses_of(vectors).tolist()
            for each in matrices
            for plane in range(ownership.sector.planes)
        ]
    )
    table[:, columns.STOP_TICKET] = table[:, columns.STOP_TICKET].cumsum()
    scratch = addresses_of(list(team.scratch(max(each.width for each in matrices))))
    threads = 1 + ((len(vectors) * len(vectors[0])) >> part.bits) // _DOUBLES_PER_TICKET
    fixed, value = part.fixed >> bits, part.value >> bits
    team.run(columns.permute_columns, table, scratch, fixed, value, threads=threads)


def _column_sources(origins: tuple[int, ...], ones: int, part: Slice) -> Ints:
    """The column from which each comes, if bit b comes from bit `origins[b]`, and then the runs."""
    every = strings(len(origins), ones)
    ends = np.flatnonzero(np.diff(every & part.fixed == part.value, prepend=False, append=False))
    sources = np.searchsorted(every, deposit_bits(every, origins))
    return np.concatenate([sources, [len(ends) // 2], ends])
