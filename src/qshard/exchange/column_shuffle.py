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
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings

_DOUBLES_PER_TICKET = 1 << 16
_LEAST_ROWS_PER_TICKET = 4
"""The first is not prefetched."""


class _Permutation(NamedTuple):
    """All that the lists of sources depend on."""

    origins: tuple[int, ...]
    """Bit b comes from bit `origins[b]`."""
    labels: Labels
    """Of the columns before."""
    order: int
    widths: tuple[tuple[int, int], ...]
    """Each number of ones that the rank's columns have, with its matrices' width."""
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
    if before == after or not matrices or (part.value ^ ones) & part.fixed & known:
        return
    origins = tuple(before.index(axis) for axis in after[:bits])
    own = Slice(*(each & stored.column_mask for each in part))
    assert all(origins[bit] == bit for bit in members_of(own.fixed))
    assert not (own.fixed and stored.labels), "labelled columns are not sliced"
    widths = tuple(sorted({(each.column_ones, each.width) for each in matrices}))
    permutation = _Permutation(origins, labelling.columns, labelling.order, widths, own)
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
    origins, labels, order, widths, part = permutation
    moved = tuple(labels[bit] for bit in origins)
    tables = np.array(origins), string_table(labels, order), string_table(moved, order)
    parts, starts, start = [], {}, 0
    for ones, width in widths:
        ends: Ints = np.array([0, width])
        if part.fixed:
            is_chosen = strings(len(origins), ones) & part.fixed == part.value
            ends = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False))
        lists = np.tile(np.arange(width + 1 + len(ends), dtype=np.int32), (order, 1))
        lists[:, width], lists[:, width + 1 :] = len(ends) // 2, ends
        threads = 1 + order * width // columns.STRINGS_PER_TICKET
        team.run(columns.list_sources, *tables, ones, lists, threads=threads)
        parts.append(lists.ravel())
        starts[ones] = range(start, start := start + lists.size, lists.shape[1])
    return _Lists(np.concatenate(parts), starts)
