"""All terms within one spin, as one small dense product for each core.

Threads share a large panel. Two groups that add to the same string do so in the order of the table,
because a group waits for those that it lists as earlier.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, close_totals
from qshard.kernels.sector.molecular import same_lists
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.lanes import add_lanes
from qshard.kernels.sector.molecular.pair_products import (
    MEMBER,
    PANEL_ROW,
    multiply_pairs,
)
from qshard.kernels.sector.molecular.same_lists import LIST_WORDS, lists_in, tail
from qshard.kernels.sector.molecular.same_pieces import (
    SPARE_DOUBLES,
    WORDS,
    checksum_of_chunk,
    gather_piece,
    scatter_piece,
)
from qshard.kernels.sector.molecular.same_tables import SameSpinTables
from qshard.kernels.team import fetch_add, finish, take, wait_for, wait_until
from qshard.kernels.vector import LANES, prefetch
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined, kernel

_MEMBERS_AHEAD = 24
_WORDS_AT = TOTALS_DOUBLES
_LISTS_AT = _WORDS_AT + WORDS
_SUMS_AT = _LISTS_AT + -(-LIST_WORDS // LANES) * LANES
_SPARE_AT = _SUMS_AT + PANEL_ROW
SCRATCH_DOUBLES = _SPARE_AT + SPARE_DOUBLES


class _SameSpinScratch(NamedTuple):
    totals: Ints
    words: Ints
    lists: Ints
    sums: Floats
    spare: Floats


@entry(
    f"void(i8[::1], i8, f8[:, ::1], {at.TABLES_TYPE}, f8[:, ::1], i8, i8[:, ::1], i8, i8, i8,"
    " f8[::1], f8[::1], i8[::1], i8[::1], i8[::1])"
)
def apply_same_spin(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: SameSpinTables,
    buffers: Floats,
    results: int,
    done: Ints,
    together: int,
    first_stage: int,
    last_stage: int,
    psi: Floats,
    lam: Floats,
    energy_sum: Ints,
    lam_sum: Ints,
    copies: Ints,
) -> None:
    """Some stages of each round. A panel's result lies `results` further on in the buffer.

    If each thread has a buffer, it takes whole rounds. Otherwise threads share so many panels
    `together`, or take whole panels if that is 0. `done` counts, from zero, the rounds in which
    each group of each shared panel was finished. A call of all stages also checks the panels.
    """
    tables, doubles = SameSpinTables(*arrays), scratches[thread]
    integers = doubles[:_SUMS_AT].view(np.int64)
    doubles[:_WORDS_AT], doubles[_SUMS_AT:_SPARE_AT] = 0.0, 0.0
    scratch = _SameSpinScratch(
        totals=integers[:_WORDS_AT],
        words=integers[_WORDS_AT:],
        lists=integers[_LISTS_AT:],
        sums=doubles[_SUMS_AT:_SPARE_AT],
        spare=doubles[_SPARE_AT:],
    )
    is_private = len(buffers) > 1
    buffer, groups = buffers[thread * is_private], len(tables.groups) if together else 1
    ticket, first_ticket, change = take(tickets), 0, 0
    for number in range(len(tables.rounds)):
        if is_private and number != ticket:
            continue
        bounds = tables.rounds[number]
        pieces = tables.pieces[bounds[at.FIRST_PIECE] : bounds[at.END_PIECE]]
        panels = tables.panels[bounds[at.FIRST_PANEL] : bounds[at.END_PANEL]]
        for stage in range(first_stage, last_stage + 1):
            count = len(pieces) * tables.format[at.CHUNKS]
            count = len(panels) * groups if stage == at.MULTIPLY else count
            job = 0 if is_private else ticket - first_ticket
            while job < count:
                wait_until(tickets, first_ticket)
                if stage != at.MULTIPLY:
                    chunk, piece = divmod(job, len(pieces))
                    own = pieces[piece]
                    change += _copy(tables, scratch, stage, own, chunk, buffer, results, psi, lam)
                    if stage == at.SCATTER and first_stage == at.GATHER:
                        change -= checksum_of_chunk(own, chunk, buffer)
                elif together:
                    first = job // (together * groups) * together
                    group, panel = divmod(job - first * groups, min(together, len(panels) - first))
                    row, panel = tables.groups[group], first + panel
                    for other in tables.earlier[row[at.FIRST_EARLIER] : row[at.END_EARLIER]]:
                        wait_for(done[panel], other, number + 1)
                    _multiply(tables, scratch, row, panels[panel], buffer, results)
                    fetch_add(done[panel], group, 1)
                else:
                    for row in tables.groups:
                        _multiply(tables, scratch, row, panels[job], buffer, results)
                finish(tickets)
                ticket = ticket if is_private else take(tickets)
                job = job + 1 if is_private else ticket - first_ticket
            first_ticket += 0 if is_private else count
        ticket = take(tickets) if is_private else ticket
    close_totals(scratch.totals, energy_sum, lam_sum, len(lam) > 0)
    fetch_add(copies, 0, change)


@inlined
def _copy(
    tables: SameSpinTables,
    scratch: _SameSpinScratch,
    stage: int,
    piece: Ints,
    chunk: int,
    buffer: Floats,
    results: int,
    psi: Floats,
    lam: Floats,
) -> int:
    """Returns the checksum of what it gathers."""
    words, spare = scratch.words, scratch.spare
    if stage == at.GATHER:
        return gather_piece(tables, piece, chunk, psi, buffer, results, words, spare)
    if len(lam):
        scatter_piece(tables, piece, chunk, lam, buffer[results:], words, spare, scratch.sums)
        add_lanes(scratch.totals[LIMBS:], scratch.sums, tables.format[at.PLANES], piece[at.LIVE])
    return 0


@kernel
def _multiply(
    tables: SameSpinTables,
    scratch: _SameSpinScratch,
    group: Ints,
    panel: Ints,
    x: Floats,
    results: int,
) -> None:
    lists = lists_in(scratch.lists)
    same_lists.list_cores(tables, group, panel[at.PANEL_LABEL], lists.cores)
    cores, energy = lists.cores[: group[at.CORES]], scratch.sums
    while len(cores):
        listed, tiles = same_lists.list_tiles(tables, cores, panel, lists, results)
        _multiply_tiles(x, x[results:], energy, tables.weights, lists.members, lists.tiles, tiles)
        cores = cores[listed:]
    add_lanes(scratch.totals[:LIMBS], energy, tables.format[at.PLANES], panel[at.PANEL_LIVE])


@kernel
def _multiply_tiles(
    x: Floats, y: Floats, energy: Floats, weights: Floats, members: Ints, tiles: Ints, count: int
) -> None:
    for number in range(count):
        tile = tail(tiles, same_lists.TILE_WORDS * number)
        first = tile[same_lists.TARGET] + _MEMBERS_AHEAD
        for member in range(first, first + tile[same_lists.PREFETCHED]):
            row = members[np.uint64(MEMBER * member)]
            for lane in range(0, PANEL_ROW, LANES):
                prefetch(x, row + lane)
                prefetch(y, row + lane)
        multiply_pairs(
            x,
            y,
            energy,
            weights[np.uint64(tile[same_lists.PART])],
            members,
            tail(x, tile[same_lists.AHEAD]),
            tail(members, tile[same_lists.COMING]),
            weights.shape[2],
            tile[same_lists.FIRST],
            tile[same_lists.MIDDLE],
            tile[same_lists.END],
            tile[same_lists.TARGET],
            tile[same_lists.TARGETS],
            tile[same_lists.ODD_TARGET],
            tile[same_lists.PART],
        )
