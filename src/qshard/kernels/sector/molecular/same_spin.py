"""All terms within one spin, as one small dense product for each core.

Threads share a large panel. Two groups that add to the same string do so in the order of the table,
because a group waits for those that it lists as earlier.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import deposit, parity, trailing_zeros
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, close_totals
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.lanes import add_lanes
from qshard.kernels.sector.molecular.pair_products import (
    MAX_TARGETS,
    MEMBER,
    PANEL_ROW,
    multiply_pairs,
)
from qshard.kernels.sector.molecular.same_pieces import (
    SPARE_DOUBLES,
    WORDS,
    gather_piece,
    scatter_piece,
)
from qshard.kernels.sector.molecular.same_tables import SameSpinTables
from qshard.kernels.strings.numbers import label_of, next_string
from qshard.kernels.team import fetch_add, finish, take, wait_for, wait_until
from qshard.kernels.vector import LANES, load, store
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined, kernel

_MOST_PAIRS = 480
_COPIES = 2 * _MOST_PAIRS
"""A list has room for the even and odd members of every class, and from here on for copies."""
_ENDS = MEMBER * (_COPIES + at.MOST_SOURCES) + LANES
"""For each class, where its even members end, and its odd ones."""
_SOURCES = _ENDS + 2 * _MOST_PAIRS
"""For each class, where its sources start, where the odd ones do, and where they end."""
_LIST = _SOURCES + 3 * _MOST_PAIRS
_WORDS_AT = TOTALS_DOUBLES
_LISTS_AT = _WORDS_AT + WORDS
_SUMS_AT = _LISTS_AT + 2 * _LIST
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
    " f8[::1], f8[::1], i8[::1], i8[::1])"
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
) -> None:
    """Some stages of each round. A panel's result lies `results` further on in the buffer.

    If each thread has a buffer, it takes whole rounds. Otherwise threads share so many panels
    `together`, or take whole panels if that is 0. `done` counts, from zero, the rounds in which
    each group of each shared panel was finished.
    """
    tables, doubles = SameSpinTables(*arrays), scratches[thread]
    integers = doubles[:_SUMS_AT].view(np.int64)
    doubles[:_SPARE_AT] = 0.0
    scratch = _SameSpinScratch(
        totals=integers[:_WORDS_AT],
        words=integers[_WORDS_AT:],
        lists=integers[_LISTS_AT:],
        sums=doubles[_SUMS_AT:_SPARE_AT],
        spare=doubles[_SPARE_AT:],
    )
    is_private = len(buffers) > 1
    buffer, groups = buffers[thread * is_private], len(tables.groups) if together else 1
    ticket, first_ticket = take(tickets), 0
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
                    _copy(tables, scratch, stage, pieces[piece], chunk, buffer, results, psi, lam)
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
) -> None:
    words, spare = scratch.words, scratch.spare
    if stage == at.GATHER:
        gather_piece(tables, piece, chunk, psi, buffer, results, words, spare)
    else:
        scatter_piece(tables, piece, chunk, lam, buffer[results:], words, spare, scratch.sums)
        add_lanes(scratch.totals[LIMBS:], scratch.sums, tables.format[at.PLANES], piece[at.LIVE])


@kernel
def _multiply(
    tables: SameSpinTables,
    scratch: _SameSpinScratch,
    group: Ints,
    panel: Ints,
    x: Floats,
    results: int,
) -> None:
    """While it works on one core, it prefetches the next. The last two tiles are about equal."""
    y, starts, pairs = x[results:], tables.class_starts, tables.weights.shape[2]
    lists, energy, own_label, coming_label = scratch.lists, scratch.sums, 0, 0
    core, own, coming = group[at.FIRST_CORE], lists[:_LIST], lists[_LIST:]
    tile_orbitals = tables.format[at.TILE]
    is_whole = tile_orbitals & (tile_orbitals + 1) == 0
    for step in range(group[at.CORES] + 1):
        if step < group[at.CORES]:
            occupied = group[at.SPECTATORS] | (core if is_whole else deposit(core, tile_orbitals))
            coming_label = panel[at.PANEL_LABEL] ^ label_of(tables.orbital_table, occupied)
            _list_members(tables, occupied, coming_label, panel, coming)
            _list_sources(tables, coming_label, coming)
            core = next_string(core, -1)
        for number in _classes_of(tables, own_label) if step else range(0):
            first, middle, end = own[_SOURCES + 3 * number :][:3]
            target, stop = own[_ENDS + 2 * number] + 1, own[_ENDS + 2 * number + 1]
            tiles = (stop - target + MAX_TARGETS - 1) // MAX_TARGETS if first < end else 0
            for tile in range(tiles):
                targets = min(MAX_TARGETS, (stop - target + 1) >> (tile == tiles - 2))
                targets = min(targets, stop - target)
                ahead = x[((tile >> 1) & 1) * results + (tile & 1) * (PANEL_ROW // 2) :]
                for part in range(len(tables.weights)):
                    weights = tables.weights[part]
                    multiply_pairs(
                        x,
                        y,
                        energy,
                        weights,
                        own,
                        ahead,
                        coming,
                        pairs,
                        first,
                        middle,
                        end,
                        target,
                        targets,
                        starts[number],
                        part,
                    )
                target += targets
        own, coming, own_label = coming, own, coming_label
    add_lanes(scratch.totals[:LIMBS], energy, tables.format[at.PLANES], panel[at.PANEL_LIVE])


@inlined
def _classes_of(tables: SameSpinTables, label: int) -> range:
    first = np.uint64(label)
    return range(tables.label_classes[first], tables.label_classes[first + np.uint64(1)])


@inlined
def _list_members(
    tables: SameSpinTables, core: int, label: int, panel: Ints, members: Ints
) -> None:
    """Those that add a pair with this label.

    Each class's even members go downwards from its start, and its odd ones upwards.
    """
    ends, low_bits = members[_ENDS:], tables.format[at.LOW_BITS]
    for number in _classes_of(tables, label):
        start = tables.class_starts[np.uint64(number)]
        ends[np.uint64(2 * number)], ends[np.uint64(2 * number + 1)] = start - 1, start
    high_numbers, pairs = tables.high_numbers[panel[at.PANEL_LABEL]], tables.pairs[np.uint64(label)]
    for word in range(tables.free_pairs.shape[1]):
        free, by_byte = -1, tables.free_pairs[np.uint64(label), np.uint64(word)]
        for byte in range(4):
            free &= by_byte[np.uint64(256 * byte + ((core >> (8 * byte)) & 255))]
        while free:
            pair = pairs[np.uint64(64 * word + trailing_zeros(free))]
            free &= free - 1
            string = core | pair[at.PAIR_MASK]
            number = tables.low_numbers[np.uint64(string & ((1 << low_bits) - 1))]
            place = tables.places[np.uint64(number + high_numbers[np.uint64(string >> low_bits)])]
            is_odd = parity((core | at.ODD_BIT) & pair[at.PAIR_ODD])
            end = np.uint64(2 * pair[at.PAIR_CLASS] + is_odd)
            index, start = ends[end], panel[np.uint64(place & ((1 << at.PREFIX_BITS) - 1))]
            ends[end] = index + 2 * is_odd - 1
            members[np.uint64(MEMBER * index)] = start + PANEL_ROW * (place >> at.PREFIX_BITS)
            members[np.uint64(MEMBER * index + 1)] = pair[at.PAIR_NUMBER]


@inlined
def _list_sources(tables: SameSpinTables, label: int, members: Ints) -> None:
    """Those that are in several classes are copied together: the even ones, and then the odd."""
    end, starts, ends = _COPIES, tables.class_starts, members[_ENDS:]
    for number in _classes_of(tables, label):
        row, bounds = tables.class_sources[np.uint64(number)], members[_SOURCES + 3 * number :]
        if row[0] == 1:
            only = row[1]
            bounds[0], bounds[1], bounds[2] = ends[2 * only] + 1, starts[only], ends[2 * only + 1]
            continue
        bounds[0] = end
        for other in row[1 : 1 + row[0] * (ends[2 * number] + 1 < ends[2 * number + 1])]:
            end = _copy_members(members, ends[2 * other] + 1, starts[other], end)
        bounds[1] = end
        for other in row[1 : 1 + row[0] * (ends[2 * number] + 1 < ends[2 * number + 1])]:
            end = _copy_members(members, starts[other], ends[2 * other + 1], end)
        bounds[2] = end


@inlined
def _copy_members(members: Ints, first: int, stop: int, to: int) -> int:
    """Four at a time, so that few branches depend on the count. Returns where the copies end."""
    doubles = members.view(np.float64)
    for place in range(0, MEMBER * (stop - first), LANES):
        store(doubles, MEMBER * to + place, load(doubles, MEMBER * first + place))
    return to + stop - first
