"""Permuting the local column bits of a sector's shards, in place."""

from collections.abc import Sequence
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.reach import fixed_by
from qshard.arrays import Floats, Ints
from qshard.exchange.primitive import addresses_of
from qshard.exchange.table_cache import TableCache
from qshard.kernels.movement import columns
from qshard.kernels.strings.tables import Labels, string_table
from qshard.kernels.team import Team
from qshard.numerics.checksums import checked_cache
from qshard.placement.moves import Shuffle
from qshard.state.layout import members_of
from qshard.state.ownership import Ownership
from qshard.state.sector_format import Labelling, SectorFormat
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import order_of, strings

_DOUBLES_PER_TICKET = 1 << 16
_LEAST_ROWS_PER_TICKET = 4
"""The first is not prefetched."""


class _Permutation(NamedTuple):
    """All that the lists of sources depend on."""

    origins: tuple[int, ...]
    """Bit b comes from bit `origins[b]`."""
    labels: Labels
    """Of the columns before."""
    ones: tuple[int, ...]
    """The numbers that the rank's columns have."""
    is_spread: tuple[bool, bool]
    """Before and after."""
    stored: SectorFormat
    part: Slice


class _Rows(NamedTuple):
    """The rows that one call permutes."""

    table: Ints
    permutation: _Permutation
    labelling: Labelling
    chosen: Slice
    strings: list[Ints]
    """The table has their addresses."""


_sources: TableCache[columns.Sources] = TableCache(32 << 20, lambda sources: sources.nbytes)
_matrices_of = lru_cache(4)(Ownership.matrices_of)


def shuffle_columns(
    vectors: Sequence[Floats],
    shuffle: Shuffle,
    ownership: Ownership,
    rank: int,
    team: Team,
    part: Slice = WHOLE,
) -> None:
    """Reorder the columns in one trip through memory, leaving out rows known to be zero."""
    addresses = tuple(addresses_of(vectors).tolist())
    if rows := _rows_of(shuffle, ownership, rank, part, addresses):
        sources = _sources.get(rows.permutation, partial(_list_sources, rows.permutation, team))
        scratch = addresses_of(list(team.scratch(int(rows.table[:, columns.WIDTH].max()))))
        threads = 1 + ((len(vectors) * len(vectors[0])) >> part.bits) // _DOUBLES_PER_TICKET
        tables = rows.table, sources, rows.labelling.row_table, scratch
        team.run(columns.permute_columns, *tables, *rows.chosen, threads=threads)


@checked_cache(256)
def _rows_of(
    shuffle: Shuffle, ownership: Ownership, rank: int, part: Slice, addresses: tuple[int, ...]
) -> _Rows | None:
    stored, before, after = ownership.sector, shuffle.before, shuffle.after
    assert stored
    bits, top, labelling = stored.column_bits, stored.shard_bits, stored.labelling(before)
    assert before[bits:] == after[bits:], "only local columns can be shuffled"
    known, ones, _ = fixed_by(shuffle.reached)
    matrices = [
        each
        for each in _matrices_of(ownership, rank)
        if each.width > 1 and each.prefix & (known >> top) == ones >> top
    ]
    is_spread = shuffle.is_spread_before, shuffle.is_spread_after
    is_idle = before == after and not any(is_spread)
    if is_idle or not matrices or (part.value ^ ones) & part.fixed & known:
        return None
    origins = tuple(before.index(axis) for axis in after[:bits])
    own = Slice(*(each & stored.column_mask for each in part))
    assert all(origins[bit] == bit for bit in members_of(own.fixed))
    assert not (own.fixed and stored.labels), "labelled columns are not sliced"
    counts = tuple(sorted({each.column_ones for each in matrices}))
    permutation = _Permutation(origins, labelling.columns, counts, is_spread, stored, own)
    rows = {each.row_ones: strings(stored.row_bits, each.row_ones) for each in matrices}
    rows_at = dict(zip(rows, addresses_of(list(rows.values())).tolist(), strict=True))
    table = np.array(
        [
            (
                address + each.offset + plane * each.height * each.width,
                each.height,
                each.width,
                counts.index(each.column_ones) * labelling.order + label,
                rows_at[each.row_ones],
                label ^ local_label,
                rows_per_ticket,
                -(-each.height // rows_per_ticket),
            )
            for each in matrices
            for local_label in [labelling.local_label(each.prefix)]
            for rows_per_ticket in [labelling.order * _rows_per_ticket(each.width)]
            for label in range(labelling.order)
            for address in addresses
            for plane in range(stored.planes)
        ]
    )
    table[:, columns.STOP_TICKET] = table[:, columns.STOP_TICKET].cumsum()
    chosen = ((each & stored.row_mask) >> bits for each in (part.fixed | known, part.value | ones))
    return _Rows(table, permutation, labelling, Slice(*chosen), list(rows.values()))


def _rows_per_ticket(width: int) -> int:
    return max(_LEAST_ROWS_PER_TICKET, -(-_DOUBLES_PER_TICKET // width))


@checked_cache(6)
def _list_sources(permutation: _Permutation, team: Team) -> columns.Sources:
    """The latest are kept even if `_sources` is full, since each slice needs them again."""
    origins, labels, counts, is_spread, stored, part = permutation
    order, moved = order_of(stored.labels), tuple(labels[bit] for bit in origins)
    old_table, new_table = string_table(labels, order), string_table(moved, order)
    every = []
    for ones in counts:
        width = stored.width(ones)
        ends: Ints = np.array([0, width])
        if part.fixed:
            is_chosen = strings(len(origins), ones) & part.fixed == part.value
            ends = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False))
        lists = np.full((order, width + 1 + len(ends)), -1, np.int32)
        lists[:, width], lists[:, width + 1 :] = len(ends) // 2, ends
        segments = stored.segment_starts(np.array(ones))
        old, new = (segments if each else segments[:1] for each in is_spread)
        arguments = np.array(origins), ones, old_table, old, new_table, new, lists
        threads = 1 + order * width // columns.STRINGS_PER_TICKET
        team.run(columns.list_sources, *arguments, threads=threads)
        for sources in lists[:, :width] if stored.labels else ():
            is_padding = np.ones(width + 1, bool)
            is_padding[sources] = False
            sources[sources < 0] = np.flatnonzero(is_padding[:-1])
        every += list(lists)
    starts = np.cumsum([len(every), *map(len, every[:-1])], dtype=np.int32)
    return np.concatenate([starts, *every])
