"""A molecule's excitations, applied block by block.

A tile has two sides, and an occupation of one side is a *string*. Strings are sorted by their
electron counts into *sectors*. A *line* is one string of side A with every string of a sector of
side B, a row for each. Excitations keep electron counts, so they stay within a *block* of lines.

A block is gathered with the signs of the mode order A, B, others, in which one table serves all
tiles and lanes. Each line of the result is then summed in the first-level cache and scattered.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, parity
from qshard.kernels.hamiltonian.lanes import nonzero_lanes
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, PANEL_STRIDE, ROW, multiply_rows
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, add_totals, close_totals
from qshard.kernels.team import finish, take, wait_until
from qshard.kernels.vector import fma, load, prefetch, splat, store
from qshard.numerics.jit import entry, inlined, kernel

MAX_SIDE = 12
NEGATED = ROW * ROW
"""A sign code is an offset into `signs`. This bit of it negates every lane."""

# Columns of `passes`. Those from HOP_LANES on are offsets into `values`, and then come the first
# strings of side B's sectors.
FIRST_JOB, END_JOB, TILE, OVERWRITES, ONE_SPIN, FIRST_OUTER, END_OUTER, SIDE_B = range(8)
A_HOPS, HOPS, HOP_POINTERS, HOP_LANES, HOP_OUTER, HOP_ENTRIES, SECTORS = range(8, 15)
# Columns of `jobs`: a block's lines, and those of them that the job computes.
FIRST_LINE, END_LINE, FIRST_TARGET, END_TARGET, ELECTRONS = range(5)
# Columns of `outers`: an axis outside the tile, and the modes of each side above it.
BIT, ABOVE_IN_A, ABOVE_IN_B = range(3)
# Columns of `a_strings`. `b_strings` has the first three.
OFFSET, CODE, STRING, COUNT, CROSSED, FIRST_CHUNK, END_CHUNK, FIRST_HOP, END_HOP = range(9)
HOP_VALUES = 9
# Columns of `chunks`: the sources of one product that lead to one string of side A.
FIRST_SOURCE, END_SOURCE, GAIN, POINTERS, COLUMNS = range(5)
# Columns of `sources`. For a hop, WEIGHTS is its number.
SOURCE, WEIGHTS, SIGN = range(3)

_MAX_LINE = 928
_MAX_HOPS = 136
_PANEL = TOTALS_DOUBLES
_HOP_OUTER = _PANEL + MAX_SOURCES * PANEL_STRIDE
_HOP_ROWS = _HOP_OUTER + _MAX_HOPS
_INTEGERS = _HOP_ROWS + 2 * ROW * _MAX_HOPS
_Y = _INTEGERS + 16 + 2 * _MAX_LINE + (1 << MAX_SIDE)
_X = _Y + ROW * _MAX_LINE
_ROWS_AHEAD = 24


def scratch_for(block_rows: int) -> int:
    return _X + ROW * block_rows


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], "
    "i4[:, ::1], i4[:, ::1], u4[::1], u2[::1], f8[::1], f8[::1], "
    "f8[::1], f8[::1], i8, i8[::1], i8[::1])"
)
def apply_excitations(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    passes: Ints,
    jobs: Ints,
    outers: Ints,
    a_strings: Ints,
    b_strings: Ints,
    chunks: Ints,
    sources: Ints,
    pointers: Ints,
    entries: Ints,
    values: Floats,
    signs: Floats,
    psi: Floats,
    lam: Floats,
    first_index: int,
    energy_sum: Ints,
    lam_sum: Ints,
) -> None:
    """lam += excitations * psi. lam may be empty."""
    scratch = scratches[thread]
    totals = scratch[:TOTALS_DOUBLES].view(np.int64)
    integers = scratch[_INTEGERS:_Y].view(np.int64)
    wanted, starts = integers[16 : 16 + 2 * _MAX_LINE], integers[16 + 2 * _MAX_LINE :]
    panel, x, y = scratch[_PANEL:_HOP_OUTER], scratch[_X:], scratch[_Y:_X]
    hop_outer, hop_rows = scratch[_HOP_OUTER:_HOP_ROWS], scratch[_HOP_ROWS:_INTEGERS]
    totals[:] = 0
    y[:] = 0.0
    ticket, first_ticket = take(tickets), 0
    for step in passes:
        job_count = step[END_JOB] - step[FIRST_JOB]
        tile_doubles = 1 << bit_count(step[TILE])
        end_ticket = first_ticket + len(psi) // tile_doubles * job_count
        outer_axes = outers[step[FIRST_OUTER] : step[END_OUTER]]
        while ticket < end_ticket:
            tile, number = divmod(ticket - first_ticket, job_count)
            job, base = jobs[step[FIRST_JOB] + number], deposit(tile, ~step[TILE])
            above_in_a = above_in_b = 0
            for axis in outer_axes:
                full = -((first_index + base) >> axis[BIT] & 1)
                above_in_a ^= axis[ABOVE_IN_A] & full
                above_in_b ^= axis[ABOVE_IN_B] & full
            present = _gather(
                step,
                job,
                a_strings,
                b_strings,
                signs,
                psi[base:],
                above_in_a,
                above_in_b,
                starts,
                x,
            )
            if present:
                _sum_outer_hops(step, outer_axes, values, first_index + base, hop_outer)
            if len(lam):
                wait_until(tickets, first_ticket)
            for target in range(job[FIRST_TARGET], job[END_TARGET]):
                if not (present or step[OVERWRITES]):
                    break
                string = a_strings[target]
                sector = job[ELECTRONS] - step[ONE_SPIN] * string[COUNT]
                first, end = step[SECTORS + sector], step[SECTORS + sector + 1]
                line = b_strings[first:end]
                own = x[starts[target - job[FIRST_LINE]] :]
                out = lam[base + string[OFFSET] :]
                if present:
                    wanted[0] = psi.ctypes.data
                    count = len(line) if len(lam) else 1
                    if len(lam):
                        for row in range(count):
                            wanted[row] = np.int64(out.ctypes.data) + 8 * line[row, OFFSET]
                    fetched = 0
                    for chunk in chunks[string[FIRST_CHUNK] : string[END_CHUNK]]:
                        if 0 <= sector + chunk[GAIN] <= step[SIDE_B]:
                            members = sources[chunk[FIRST_SOURCE] : chunk[END_SOURCE]]
                            for slot in range(len(members)):
                                integers[slot] = starts[members[slot, SOURCE] - job[FIRST_LINE]]
                            _fill_panel(members, chunk[COLUMNS], values, panel)
                            at = SECTORS + sector + chunk[GAIN]
                            rows = step[at + 1] - step[at]
                            bounds = pointers[chunk[POINTERS] + step[at] - step[SECTORS] :]
                            _multiply(
                                len(members),
                                x,
                                integers,
                                y,
                                panel,
                                bounds,
                                rows,
                                entries,
                                wanted[fetched:count],
                            )
                            fetched = min(fetched + 2 * rows, count - 1)
                    if step[HOPS]:
                        _tabulate_hops(step, values, string[HOP_VALUES], hop_outer, hop_rows)
                        for hop in sources[string[FIRST_HOP] : string[END_HOP]]:
                            by_string = (
                                step[HOP_OUTER]
                                + len(outer_axes) * step[HOPS]
                                + (hop[WEIGHTS] << step[SIDE_B])
                            )
                            _hop_on_a(
                                hop,
                                hop_rows,
                                values[by_string + first - step[SECTORS] :][: len(line)],
                                x[starts[hop[SOURCE] - job[FIRST_LINE]] :],
                                y,
                            )
                        if step[HOPS] > step[A_HOPS]:
                            bounds = pointers[step[HOP_POINTERS] + first - step[SECTORS] :][
                                : len(line) + 1
                            ]
                            _hop_on_b(bounds, entries, values, step[HOP_ENTRIES], hop_rows, own, y)
                code = string[CODE] ^ NEGATED * parity(string[STRING] & above_in_a)
                _scatter(
                    line,
                    signs,
                    code,
                    string[CROSSED] ^ above_in_b,
                    own,
                    y,
                    out,
                    step[OVERWRITES],
                    totals,
                )
            finish(tickets)
            ticket = take(tickets)
        first_ticket = end_ticket
    close_totals(totals, energy_sum, lam_sum, len(lam) > 0)


@kernel
def _multiply(
    count: int,
    x: Floats,
    starts: Ints,
    y: Floats,
    panel: Floats,
    pointers: Ints,
    rows: int,
    entries: Ints,
    wanted: Ints,
) -> None:
    multiply_rows(count, x, starts, y, panel, pointers, rows, entries, wanted, len(wanted) - 1)


@kernel
def _gather(
    step: Ints,
    job: Ints,
    a_strings: Ints,
    b_strings: Ints,
    signs: Floats,
    psi: Floats,
    above_in_a: int,
    above_in_b: int,
    starts: Ints,
    x: Floats,
) -> bool:
    """Whether the block holds anything but zeros."""
    present = at = 0
    strings = a_strings[job[FIRST_LINE] : job[END_LINE]]
    for number in range(len(strings)):
        string, following = strings[number], strings[min(number + 1, len(strings) - 1)]
        sector = SECTORS + job[ELECTRONS] - step[ONE_SPIN] * string[COUNT]
        line = b_strings[step[sector] : step[sector + 1]]
        code = string[CODE] ^ NEGATED * parity(string[STRING] & above_in_a)
        crossed = string[CROSSED] ^ above_in_b
        starts[number] = at
        for row in range(len(line)):
            ahead = following[OFFSET] + line[row, OFFSET]
            prefetch(psi, ahead)
            prefetch(psi, ahead + 8)
            sign = code ^ line[row, CODE] ^ NEGATED * parity(line[row, STRING] & crossed)
            for half in 0, 8:
                value = load(psi, string[OFFSET] + line[row, OFFSET] + half)
                present |= nonzero_lanes(value)
                store(x, at + ROW * row + half, value * load(signs, sign + half))
        at += ROW * (len(line) | 1)
    return present != 0


@inlined
def _fill_panel(members: Ints, columns: int, values: Floats, panel: Floats) -> None:
    for slot in range(len(members)):
        weights, sign = members[slot, WEIGHTS], splat(members[slot, SIGN])
        for column in range(0, columns, 8):
            store(panel, slot * PANEL_STRIDE + column, sign * load(values, weights + column))


@kernel
def _sum_outer_hops(step: Ints, outer_axes: Ints, values: Floats, index: int, sums: Floats) -> None:
    """The part of each hop's amplitude that comes from the axes outside the tile."""
    sums[: step[HOPS]] = 0.0
    for number in range(len(outer_axes)):
        sign = 1.0 - 2 * (index >> outer_axes[number, BIT] & 1)
        amplitudes = values[step[HOP_OUTER] + number * step[HOPS] :]
        for hop in range(step[HOPS]):
            sums[hop] += sign * amplitudes[hop]


@inlined
def _tabulate_hops(step: Ints, values: Floats, by_hop: int, outer: Floats, rows: Floats) -> None:
    """Each hop's amplitude in every lane, but for side B's part, and then its negative."""
    for hop in range(step[HOPS]):
        shared = splat(outer[hop] + values[by_hop + hop])
        for half in 0, 8:
            value = load(values, step[HOP_LANES] + ROW * hop + half) + shared
            store(rows, 2 * ROW * hop + half, value)
            store(rows, 2 * ROW * hop + ROW + half, splat(0.0) - value)


@kernel
def _hop_on_a(hop: Ints, hop_rows: Floats, by_row: Floats, x: Floats, y: Floats) -> None:
    at = 2 * ROW * hop[WEIGHTS] + ROW * (hop[SIGN] < 0)
    low, high, sign = load(hop_rows, at), load(hop_rows, at + 8), splat(hop[SIGN])
    for row in range(len(by_row)):
        part, at = splat(by_row[row]), ROW * row
        store(y, at, fma(fma(sign, part, low), load(x, at), load(y, at)))
        store(y, at + 8, fma(fma(sign, part, high), load(x, at + 8), load(y, at + 8)))


@kernel
def _hop_on_b(
    bounds: Ints, entries: Ints, values: Floats, parts: int, hop_rows: Floats, x: Floats, y: Floats
) -> None:
    for row in range(len(bounds) - 1):
        low, high = load(y, ROW * row), load(y, ROW * row + 8)
        for each in range(bounds[row], bounds[row + 1]):
            source, at = entries[np.uint64(2 * each)], entries[np.uint64(2 * each + 1)]
            part = splat(values[np.uint64(parts + each)])
            low = fma(load(hop_rows, at) + part, load(x, source), low)
            high = fma(load(hop_rows, at + 8) + part, load(x, source + 8), high)
        store(y, ROW * row, low)
        store(y, ROW * row + 8, high)


@kernel
def _scatter(
    line: Ints,
    signs: Floats,
    code: int,
    crossed: int,
    x: Floats,
    y: Floats,
    lam: Floats,
    overwrites: int,
    totals: Ints,
) -> None:
    """Add the line to lam and to the totals, and clear it."""
    energy = added = splat(0.0)
    for row in range(len(line)):
        at, offset = ROW * row, line[row, OFFSET]
        low, high = load(y, at), load(y, at + 8)
        store(y, at, splat(0.0))
        store(y, at + 8, splat(0.0))
        energy = energy + fma(load(x, at), low, load(x, at + 8) * high)
        if len(lam):
            sign = code ^ line[row, CODE] ^ NEGATED * parity(line[row, STRING] & crossed)
            low, high = low * load(signs, sign), high * load(signs, sign + 8)
            added = added + (low + high)
            if not overwrites:
                low, high = load(lam, offset) + low, load(lam, offset + 8) + high
            store(lam, offset, low)
            store(lam, offset + 8, high)
    add_totals(totals, energy, added)
