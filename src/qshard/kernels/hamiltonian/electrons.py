"""A molecule's excitations, applied block by block.

A block is gathered once. Each line of the result is summed in the first-level cache and scattered.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count
from qshard.kernels.hamiltonian import blocks
from qshard.kernels.hamiltonian import electron_tables as at
from qshard.kernels.hamiltonian.electron_tables import Block, Scratch, Tables
from qshard.kernels.hamiltonian.hops import add_hops, sum_outer_parts
from qshard.kernels.hamiltonian.lanes import flip_lanes
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, PANEL_STRIDE, ROW, multiply_rows
from qshard.kernels.hamiltonian.packed import gather_lanes, scatter_lanes
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, close_totals
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANES, fma, load, negate_lanes, splat, store
from qshard.numerics.jit import entry, inlined, kernel

_REAL_LANES = 0b0101_0101
_MAX_LINE = 928
_SLOTS = TOTALS_DOUBLES
_WANTED = _SLOTS + 16
_STARTS = _WANTED + _MAX_LINE
_ABOVE = _STARTS + (1 << at.MAX_SIDE)
_ODD_LANES = _ABOVE + 2 * ROW
_PANEL = _ODD_LANES + (1 << at.MAX_SIDE)
_OUTER_HOPS = _PANEL + MAX_SOURCES * PANEL_STRIDE
_HOP_ROWS = _OUTER_HOPS + 2 * ROW * at.MAX_HOPS
_Y = _HOP_ROWS + 2 * ROW * at.MAX_HOPS
_X = _Y + ROW * _MAX_LINE


def scratch_for(block_rows: int) -> int:
    return _X + ROW * block_rows


@entry(
    f"void(i8[::1], i8, f8[:, ::1], {at.TABLES_TYPE}, i8, f8[::1], f8[::1], i8, i8, i8, i8[::1],"
    " i8[::1], i8[::1])"
)
def apply_excitations(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: Tables,
    part_rows: int,
    psi: Floats,
    lam: Floats,
    first_index: int,
    fixed: int,
    value: int,
    energy_sum: Ints,
    lam_sum: Ints,
    copies: Ints,
) -> None:
    """lam += excitations * psi. lam may be empty. Threads share blocks of over `part_rows`."""
    tables, doubles = Tables(*arrays), scratches[thread]
    integers = doubles[:_PANEL].view(np.int64)
    scratch = Scratch(
        totals=integers[:_SLOTS],
        slots=integers[_SLOTS:_WANTED],
        wanted=integers[_WANTED:_STARTS],
        starts=integers[_STARTS:_ABOVE],
        above=integers[_ABOVE:_ODD_LANES],
        odd_lanes=integers[_ODD_LANES:],
        panel=doubles[_PANEL:_OUTER_HOPS],
        outer_hops=doubles[_OUTER_HOPS:_HOP_ROWS],
        hop_rows=doubles[_HOP_ROWS:_Y],
        y=doubles[_Y:_X],
        x=doubles[_X:],
    )
    scratch.totals[:] = 0
    scratch.y[:] = 0.0
    ticket, first_ticket, change = take(tickets), 0, 0
    for pass_row in tables.passes:
        jobs, parts = tables.jobs[pass_row[at.FIRST_JOB] : pass_row[at.END_JOB]], 1
        for job in jobs:
            parts = max(parts, blocks.parts_of(job, part_rows))
        tiles = len(psi) >> bit_count(pass_row[at.TILE] | fixed)
        end_ticket = first_ticket + tiles * len(jobs) * parts
        while ticket < end_ticket:
            number, part = divmod(ticket - first_ticket, parts)
            block = blocks.locate(tables, pass_row, fixed, value, number, part, part_rows)
            present = exists = blocks.has_targets(block, first_index)
            if present:
                blocks.find_signs(tables, scratch, block, first_index)
                if pass_row[at.PACKED]:
                    change += gather_lanes(tables, scratch, block, psi)
                else:
                    present, checksum = blocks.gather(tables, scratch, block, psi)
                    change += checksum
            for each in range(present * pass_row[at.PARTS]):
                sum_outer_parts(tables, scratch, at.part_of(block, each), first_index)
            if len(lam):
                wait_until(tickets, first_ticket)
            if present or (exists and pass_row[at.OVERWRITES]):
                for line in range(block.first_target, block.end_target):
                    if present:
                        _sum_line(tables, scratch, block, line, lam)
                    if pass_row[at.PACKED]:
                        scatter_lanes(tables, scratch, block, line, lam)
                    else:
                        blocks.scatter(tables, scratch, block, line, lam)
            for line in range(block.job[at.FIRST_LINE], block.job[at.END_LINE] * present):
                change -= blocks.checksum_of_line(tables, scratch, block, line)
            finish(tickets)
            ticket = take(tickets)
        first_ticket = end_ticket
    close_totals(scratch.totals, energy_sum, lam_sum, len(lam) > 0)
    fetch_add(copies, 0, change)


@inlined
def _sum_line(tables: Tables, scratch: Scratch, block: Block, line: int, lam: Floats) -> None:
    """It is i times the imaginary part's sum, plus the real part's."""
    for part in range(block.pass_row[at.PARTS] - 1, -1, -1):
        _add_part(tables, scratch, at.part_of(block, part), line, lam[: len(lam) * (1 - part)])
        _, rows = at.span_of(block, at.sector_of(tables, block, line))
        for place in range(0, part * ROW * rows, LANES):
            swapped = flip_lanes(1, load(scratch.y, place))
            store(scratch.y, place, negate_lanes(_REAL_LANES, swapped))


@inlined
def _add_part(tables: Tables, scratch: Scratch, block: Block, line: int, lam: Floats) -> None:
    """Meanwhile it prefetches the next line's rows of lam."""
    pass_row = block.pass_row
    string = tables.a_strings[line + pass_row[at.LINE_SHIFT]]
    prefetching = len(lam) and not pass_row[at.PACKED] and line + 1 < block.end_target
    wanted = blocks.list_rows(tables, block, line + 1, lam, scratch.wanted) if prefetching else 0
    sector, fetched = at.sector_of(tables, block, line), 0
    for number in range(string[at.FIRST_CHUNK], string[at.END_CHUNK]):
        chunk = tables.chunks[np.uint64(number)]
        if not 0 <= sector + chunk[at.GAIN] <= pass_row[at.SIDE_B]:
            continue
        count, columns = chunk[at.END_SOURCE] - chunk[at.FIRST_SOURCE], chunk[at.COLUMNS]
        for slot in range(count):
            source = tables.sources[np.uint64(chunk[at.FIRST_SOURCE] + slot)]
            scratch.slots[slot] = at.start_of(scratch, block, source[at.SOURCE])
            sign, weights = splat(source[at.SIGN]), source[at.WEIGHTS]
            for column in range(0, columns, ROW):
                for place in column, column + 8:
                    value = sign * load(tables.values, weights + place)
                    store(scratch.panel, slot * PANEL_STRIDE + place, value)
        first, rows = at.span_of(block, sector + chunk[at.GAIN])
        bounds = tables.pointers[chunk[at.POINTERS] + first :][: rows + 1]
        addresses = scratch.wanted[fetched:wanted]
        _multiply(
            scratch.slots[:count],
            scratch.x,
            scratch.y,
            scratch.panel,
            bounds,
            tables.entries,
            addresses,
        )
        fetched += rows
    if pass_row[at.B_ONLY_WEIGHTS] >= 0:
        first, rows = at.span_of(block, sector)
        bounds = tables.pointers[pass_row[at.B_ONLY_POINTERS] + first :][: rows + 1]
        own = scratch.x[at.start_of(scratch, block, line) :]
        _excite_b_only(
            bounds, tables.entries, tables.values[pass_row[at.B_ONLY_WEIGHTS] :], own, scratch.y
        )
    if pass_row[at.HOPS]:
        add_hops(tables, scratch, block, line)


@kernel
def _multiply(
    starts: Ints, x: Floats, y: Floats, panel: Floats, bounds: Ints, entries: Ints, wanted: Ints
) -> None:
    multiply_rows(
        len(starts),
        x,
        starts,
        y,
        panel,
        bounds,
        len(bounds) - 1,
        entries,
        wanted,
        len(wanted),
        False,
    )


@kernel
def _excite_b_only(bounds: Ints, entries: Ints, weights: Floats, x: Floats, y: Floats) -> None:
    """With side A unchanged there is one source line, so the target stays in registers.

    Entries name sources here, and come in pairs.
    """
    for row in range(len(bounds) - 1):
        low, high = load(y, ROW * row), load(y, ROW * row + 8)
        other_low = other_high = splat(0.0)
        for each in range(2 * bounds[row], 2 * bounds[row + 1], 4):
            source, column = entries[np.uint64(each)], entries[np.uint64(each + 1)]
            other, other_column = entries[np.uint64(each + 2)], entries[np.uint64(each + 3)]
            weight, other_weight = splat(weights[column]), splat(weights[other_column])
            low = fma(weight, load(x, source), low)
            high = fma(weight, load(x, source + 8), high)
            other_low = fma(other_weight, load(x, other), other_low)
            other_high = fma(other_weight, load(x, other + 8), other_high)
        store(y, ROW * row, low + other_low)
        store(y, ROW * row + 8, high + other_high)
