"""Products of an excitation of each spin, applied block by block.

A block is gathered once. Each line of the result is summed in the first-level cache, from the
lines that a row excitation links to it, and is then added to lam.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, PANEL_STRIDE, ROW, multiply_rows
from qshard.kernels.hamiltonian.totals import close_totals
from qshard.kernels.sector.molecular import opposite_blocks as blocks
from qshard.kernels.sector.molecular import opposite_tables as at
from qshard.kernels.sector.molecular.lanes import add_lanes
from qshard.kernels.sector.molecular.opposite_tables import (
    Lanes,
    OppositeSpinScratch,
    OppositeSpinTables,
)
from qshard.kernels.team import finish, take, wait_until
from qshard.kernels.vector import LANES, fma, load, splat, store
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined, kernel

_SOURCES_A_CHUNK = 12
_CACHED_DOUBLES = 1 << 16


@entry(
    f"void(i8[::1], i8, f8[:, ::1], {at.TABLES_TYPE}, i8[:, ::1], i8, f8[::1], f8[::1], i8, i8,"
    " i8[::1], i8[::1])"
)
def apply_opposite_spins(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: OppositeSpinTables,
    matrices: Ints,
    ticket_work: int,
    psi: Floats,
    lam: Floats,
    fixed: int,
    value: int,
    energy_sum: Ints,
    lam_sum: Ints,
) -> None:
    """lam may be empty. Threads share a block that has more than `ticket_work` multiply-adds.

    The slice, `fixed` and `value`, is given in local bits.
    """
    tables, scratch = OppositeSpinTables(*arrays), _scratch_in(scratches[thread])
    room = ROW // tables.format[at.PLANES]
    ticket, first_ticket = take(tickets), 0
    for pass_row in tables.passes:
        earlier = first_ticket if len(lam) else 0
        for shape in tables.shapes[pass_row[at.FIRST_SHAPE] : pass_row[at.END_SHAPE]]:
            lanes = 0
            for matrix in matrices:
                rows, columns = blocks.count_lanes(tables, pass_row, shape, matrix, fixed, value)
                lanes += rows * columns
            units = -(-shape[at.HEIGHT] // at.LINES_A_SUM)
            parts = min(units, 1 + shape[at.WORK] // ticket_work)
            end_ticket = first_ticket + parts * -(-lanes // room)
            while ticket < end_ticket:
                block, part = divmod(ticket - first_ticket, parts)
                live = blocks.find_lanes(
                    tables, scratch, pass_row, shape, matrices, fixed, value, block * room
                )
                blocks.gather(tables, scratch, pass_row, shape, psi)
                wait_until(tickets, earlier)
                for unit in range(part * units // parts, (part + 1) * units // parts):
                    _apply_lines(tables, scratch, pass_row, shape, unit, live, lam)
                finish(tickets)
                ticket = take(tickets)
            first_ticket = end_ticket
    close_totals(scratch.totals, energy_sum, lam_sum, len(lam) > 0)


@inlined
def _scratch_in(doubles: Floats) -> OppositeSpinScratch:
    integers = doubles[: at.SUMS_AT].view(np.int64)
    lanes, starts = integers[at.LANES_AT : at.STARTS_AT], integers[at.STARTS_AT : at.WANTED_AT]
    integers[: at.LANES_AT] = 0
    doubles[at.SUMS_AT : at.PANEL_AT] = 0.0
    doubles[at.Y_AT : at.X_AT] = 0.0
    return OppositeSpinScratch(
        totals=integers[: at.LANES_AT],
        lanes=Lanes(
            lanes, lanes[ROW:], lanes[2 * ROW :], lanes[3 * ROW : 5 * ROW], lanes[5 * ROW :]
        ),
        starts=starts,
        later=starts[ROW:],
        slots=starts[2 * ROW :],
        wanted=integers[at.WANTED_AT :],
        sums=doubles[at.SUMS_AT : at.PANEL_AT],
        panel=doubles[at.PANEL_AT : at.Y_AT],
        y=doubles[at.Y_AT : at.X_AT],
        x=doubles[at.X_AT :],
    )


@kernel
def _apply_lines(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    unit: int,
    live: int,
    lam: Floats,
) -> None:
    """With complex weights, a line is i times the imaginary weights' sum, plus the real ones'."""
    width, y = shape[at.WIDTH], scratch.y
    for number in range(unit * at.LINES_A_SUM, min((unit + 1) * at.LINES_A_SUM, shape[at.HEIGHT])):
        line = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] + number]
        blocks.find_starts(tables, scratch, line, scratch.starts)
        wanted, has_terms = scratch.wanted[: _list_rows(scratch, width, lam)], False
        for part in range(pass_row[at.PARTS] - 1, -1, -1):
            for each in tables.classes[pass_row[at.FIRST_CLASS] : pass_row[at.END_CLASS]]:
                chunks = _add_class(tables, scratch, each, shape, number, part, wanted)
                wanted, has_terms = wanted[chunks * width :], has_terms or chunks > 0
            for place in range(0, part * ROW * width, ROW):
                real = load(y, place)
                store(y, place, splat(0.0) - load(y, place + LANES))
                store(y, place + LANES, real)
        if has_terms:
            blocks.scatter(tables, scratch, pass_row, shape, number, live, lam)
    planes = tables.format[at.PLANES]
    add_lanes(scratch.totals[:LIMBS], scratch.sums[:ROW], planes, live)
    add_lanes(scratch.totals[LIMBS:], scratch.sums[ROW:], planes, live)


@inlined
def _list_rows(scratch: OppositeSpinScratch, width: int, lam: Floats) -> int:
    """The addresses of the line in lam, 16 doubles apart, for `multiply_rows` to prefetch."""
    runs = (width + ROW - 1) // ROW if len(lam) else 0
    for run in range(runs):
        for lane in range(ROW):
            address = np.int64(lam.ctypes.data) + 8 * (scratch.starts[lane] + ROW * run)
            scratch.wanted[np.uint64(ROW * run + lane)] = address
    return ROW * runs


@inlined
def _add_class(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    each: Ints,
    shape: Ints,
    number: int,
    part: int,
    wanted: Ints,
) -> int:
    """Adds one class of terms to the line in y. Returns how often it went through the line."""
    width, link = shape[at.WIDTH], tables.links[each[at.LINKS] + shape[at.LINE] + number]
    bounds = tables.pointers[each[at.POINTERS] + shape[at.COLUMN] :][: width + 1]
    sources = link[at.DIAGONAL] - link[at.FIRST] + (link[at.DIAGONAL] < link[at.END])
    if sources == 0 or bounds[0] == bounds[width]:
        return 0
    chunks = -(-sources // _SOURCES_A_CHUNK) if sources > MAX_SOURCES else 1
    weights = tables.weights[part * each[at.IMAGINARY] :]
    signed, diagonals = each[at.SIGNED], width * each[at.HAS_DIAGONAL]
    for chunk in range(chunks):
        first = link[at.FIRST] + chunk * sources // chunks
        count = link[at.FIRST] + (chunk + 1) * sources // chunks - first
        for index in range(link[at.END] - first if chunk == chunks - 1 else count):
            term, slot = tables.terms[np.uint64(first + index)], min(index, count - 1)
            scratch.slots[np.uint64(slot)] = ROW * width * term[at.SOURCE]
            panel, own = scratch.panel[slot * PANEL_STRIDE :], weights[term[at.WEIGHTS] :]
            sign, adds = float(term[at.SIGN]), index > slot
            _copy_weights(own, panel, signed, sign, adds)
            _copy_weights(own[signed + shape[at.COLUMN] :], panel[signed:], diagonals, sign, adds)
        coming = wanted[chunk * width :]
        _multiply(
            scratch.slots[:count],
            scratch.x[: ROW * width * shape[at.HEIGHT]],
            scratch.y,
            scratch.panel,
            bounds,
            tables.entries,
            coming,
        )
    return int(chunks)


@inlined
def _copy_weights(weights: Floats, panel: Floats, count: int, sign: float, adds: bool) -> None:
    for place in range(0, count, LANES):
        before = load(panel, place) if adds else splat(0.0)
        store(panel, place, fma(splat(sign), load(weights, place), before))


@kernel
def _multiply(
    starts: Ints, x: Floats, y: Floats, panel: Floats, bounds: Ints, entries: Ints, wanted: Ints
) -> None:
    rows, is_far = len(bounds) - 1, len(x) > _CACHED_DOUBLES
    multiply_rows(
        len(starts), x, starts, y, panel, bounds, rows, entries, wanted, len(wanted), is_far
    )
