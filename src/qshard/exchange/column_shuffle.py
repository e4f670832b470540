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
from qshard.placement.moves import Shuffle
from qshard.state.layout import members_of
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat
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


class _Lists(NamedTuple):
    sources: columns.Sources
    starts: dict[int, range]
    """Of each label's list, by the number of ones."""


_lists: TableCache[_Lists] = TableCache(32 << 20, lambda lists: lists.sources.nbytes)
_matrices_of = lru_cache(4)(Ownership.matrices_of)


def shuffle_columns(
    vectors: Sequence[Floats],
    shuffle: Shuffle,
    ownership: Ownership,
    rank: int,
    team: Team,
    part: Slice = WHOLE,
) -> None:
    """In one trip through memory, which leaves out the rows that are known to be zero."""
    stored, before, after = ownership.sector, shuffle.before, shuffle.after
    assert stored
    bits, labelling = stored.column_bits, stored.labelling(before)
    assert before[bits:] == after[bits:], "only local columns can be shuffled"
    known, ones, _ = fixed_by(shuffle.reached)
    matrices = [
        each
        for each in _matrices_of(ownership, rank)
        if each.width > 1
        and not ((each.prefix << stored.shard_bits ^ ones) & known) >> stored.shard_bits
    ]
    is_spread = shuffle.is_spread_before, shuffle.is_spread_after
    if before == after and not any(is_spread):
        return
    if not matrices or (part.value ^ ones) & part.fixed & known:
        return
    origins = tuple(before.index(axis) for axis in after[:bits])
    own = Slice(*(each & stored.column_mask for each in part))
    assert all(origins[bit] == bit for bit in members_of(own.fixed))
    assert not (own.fixed and stored.labels), "labelled columns are not sliced"
    counts = tuple(sorted({each.column_ones for each in matrices}))
    permutation = _Permutation(origins, labelling.columns, counts, is_spread, stored, own)
    lists = _lists.get(permutation, partial(_list_sources, permutation, team))
    rows = {each.row_ones: strings(stored.row_bits, each.row_ones) for each in matrices}
    rows_at = dict(zip(rows, addresses_of(list(rows.values())).tolist(), strict=True))
    table = np.array(
        [
            (
                address + each.offset + plane * each.height * each.width,
                each.height,
                each.width,
                start,
                rows_at[each.row_ones],
                label ^ local_label,
                rows_per_ticket,
                -(-each.height // rows_per_ticket),
            )
            for each in matrices
            for local_label in [labelling.local_label(each.prefix)]
            for rows_per_ticket in [labelling.order * _rows_per_ticket(each.width)]
            for label, start in enumerate(lists.starts[each.column_ones])
            for address in addresses_of(vectors).tolist()
            for plane in range(stored.planes)
        ]
    )
    table[:, columns.STOP_TICKET] = table[:, columns.STOP_TICKET].cumsum()
    scratch = addresses_of(list(team.scratch(max(each.width for each in matrices))))
    threads = 1 + ((len(vectors) * len(vectors[0])) >> part.bits) // _DOUBLES_PER_TICKET
    chosen = ((each & stored.row_mask) >> bits for each in (part.fixed | known, part.value | ones))
    tables = table, lists.sources, labelling.row_table, scratch
    team.run(columns.permute_columns, *tables, *chosen, threads=threads)


def _rows_per_ticket(width: int) -> int:
    return max(_LEAST_ROWS_PER_TICKET, -(-_DOUBLES_PER_TICKET // width))


def _list_sources(permutation: _Permutation, team: Team) -> _Lists:
    origins, labels, counts, is_spread, stored, part = permutation
    order, moved = order_of(stored.labels), tuple(labels[bit] for bit in origins)
    old_table, new_table = string_table(labels, order), string_table(moved, order)
    parts, starts, start = [], {}, 0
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
        parts.append(lists.ravel())
        starts[ones] = range(start, start := start + lists.size, lists.shape[1])
    return _Lists(np.concatenate(parts), starts)
