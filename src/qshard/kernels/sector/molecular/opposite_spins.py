"""Products of an excitation of each spin, applied block by block.

A block is gathered once. Each line of the result is summed in the first-level cache, from the
lines that a row excitation links to it, and is then added to lam.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, PANEL_STRIDE, ROW, multiply_visits
from qshard.kernels.hamiltonian.totals import close_totals
from qshard.kernels.sector.molecular import opposite_blocks as blocks
from qshard.kernels.sector.molecular import opposite_tables as at
from qshard.kernels.sector.molecular.lanes import add_lanes
from qshard.kernels.sector.molecular.opposite_tables import (
    Lanes,
    OppositeSpinScratch,
    OppositeSpinTables,
    Spectators,
)
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANES, fma, load, splat, store
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined, kernel

_SOURCES_A_CHUNK = 12
_CACHED_DOUBLES = 1 << 16


@entry(
    f"void(i8[::1], i8, f8[:, ::1], {at.TABLES_TYPE}, i8[:, ::1], i8[:, ::1], i8[::1], i8, i8,"
    " f8[::1], f8[::1], i8[::1], i8[::1], i8[::1])"
)
def apply_opposite_spins(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: OppositeSpinTables,
    matrices: Ints,
    table_starts: Ints,
    string_tables: Ints,
    value: int,
    ticket_work: int,
    psi: Floats,
    lam: Floats,
    energy_sum: Ints,
    lam_sum: Ints,
    copies: Ints,
) -> None:
    """lam may be empty. Threads share a block that has more than `ticket_work` multiply-adds.

    For each pass, `table_starts` finds its `Spectators` in `string_tables`.
    """
    tables = OppositeSpinTables(*arrays)
    scratch = _scratch_in(scratches[thread], tables.format[at.MOST_LINES])
    room = ROW // tables.format[at.PLANES]
    ticket, first_ticket, change = take(tickets), 0, 0
    for number, pass_row in enumerate(tables.passes):
        earlier, (rows, columns) = first_ticket if len(lam) else 0, table_starts[number]
        spectators = Spectators(string_tables[rows:], string_tables[columns:], value)
        for shape in tables.shapes[pass_row[at.FIRST_SHAPE] : pass_row[at.END_SHAPE]]:
            lanes = blocks.count_lanes(spectators, shape, matrices, tables.format[at.ORDER])
            units = -(-shape[at.HEIGHT] // at.LINES_A_SUM)
            parts = min(units, 1 + shape[at.WORK] // ticket_work)
            end_ticket = first_ticket + parts * -(-lanes // room)
            while ticket < end_ticket:
                block, part = divmod(ticket - first_ticket, parts)
                live = blocks.find_lanes(
                    tables, scratch, pass_row, shape, spectators, matrices, block * room
                )
                change += blocks.gather(tables, scratch, pass_row, shape, psi)
                wait_until(tickets, earlier)
                for unit in range(part * units // parts, (part + 1) * units // parts):
                    _apply_lines(tables, scratch, pass_row, shape, unit, live, lam)
                change -= checksum_of_vectors(scratch.x[: ROW * shape[at.WIDTH] * shape[at.HEIGHT]])
                finish(tickets)
                ticket = take(tickets)
            first_ticket = end_ticket
    close_totals(scratch.totals, energy_sum, lam_sum, len(lam) > 0)
    fetch_add(copies, 0, change)


@inlined
def _scratch_in(doubles: Floats, lines: int) -> OppositeSpinScratch:
    integers, x_at = doubles.view(np.int64), at.STARTS_AT + ROW * lines
    lanes = integers[at.LANES_AT : at.SIGNS_AT]
    integers[: at.LANES_AT] = 0
    doubles[at.SUMS_AT : at.PANEL_AT] = 0.0
    doubles[at.Y_AT : at.STARTS_AT] = 0.0
    return OppositeSpinScratch(
        totals=integers[: at.LANES_AT],
        lanes=Lanes(
            widths=lanes,
            row_strings=lanes[ROW:],
            odd=lanes[2 * ROW : 4 * ROW],
            bases=lanes[4 * ROW :],
            column_signs=lanes[(4 + at.MAX_ORDER) * ROW :],
        ),
        signs=integers[at.SIGNS_AT :],
        slots=integers[at.SLOTS_AT :],
        wanted=integers[at.WANTED_AT :],
        starts=integers[at.STARTS_AT :],
        sums=doubles[at.SUMS_AT : at.PANEL_AT],
        panel=doubles[at.PANEL_AT : at.Y_AT],
        y=doubles[at.Y_AT : at.STARTS_AT],
        x=doubles[x_at:],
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
    y = scratch.y
    for number in range(unit * at.LINES_A_SUM, min((unit + 1) * at.LINES_A_SUM, shape[at.HEIGHT])):
        label = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] + number, at.LINE_LABEL]
        first_column, width = blocks.columns_of(tables, pass_row, shape, label)
        wanted, has_terms = scratch.wanted[: _list_rows(scratch, number, width, lam)], False
        for part in range(pass_row[at.PARTS] - 1, -1, -1):
            for each in tables.classes[pass_row[at.FIRST_CLASS] : pass_row[at.END_CLASS]]:
                visits = _add_class(
                    tables, scratch, each, shape, number, label, first_column, width, part, wanted
                )
                wanted, has_terms = wanted[visits:], has_terms or visits > 0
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
def _list_rows(scratch: OppositeSpinScratch, number: int, width: int, lam: Floats) -> int:
    """The addresses of the line in lam, 16 doubles apart, for `multiply_visits` to prefetch."""
    runs, starts = (width + ROW - 1) // ROW if len(lam) else 0, scratch.starts[ROW * number :]
    for run in range(runs):
        for lane in range(ROW):
            address = np.int64(lam.ctypes.data) + 8 * (starts[lane] + ROW * run)
            scratch.wanted[np.uint64(ROW * run + lane)] = address
    return ROW * runs


@inlined
def _add_class(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    each: Ints,
    shape: Ints,
    number: int,
    label: int,
    first_column: int,
    width: int,
    part: int,
    wanted: Ints,
) -> int:
    """Adds one class of terms to the line in y. Returns the number of visits."""
    link = tables.links[each[at.LINKS] + shape[at.LINE] + number]
    bounds = tables.bounds[each[at.BOUNDS] + (shape[at.SET] ^ label ^ each[at.CLASS_LABEL]) :]
    visits, stride = tables.visits[bounds[0] : bounds[1]], ROW * shape[at.WIDTH]
    sources = link[at.DIAGONAL] - link[at.FIRST] + (link[at.DIAGONAL] < link[at.END])
    if sources == 0 or len(visits) == 0:
        return 0
    chunks = -(-sources // _SOURCES_A_CHUNK) if sources > MAX_SOURCES else 1
    weights = tables.weights[part * each[at.IMAGINARY] :]
    signed, diagonals = each[at.SIGNED], width * each[at.HAS_DIAGONAL]
    for chunk in range(chunks):
        first = link[at.FIRST] + chunk * sources // chunks
        count = link[at.FIRST] + (chunk + 1) * sources // chunks - first
        for index in range(link[at.END] - first if chunk == chunks - 1 else count):
            term, slot = tables.terms[np.uint64(first + index)], min(index, count - 1)
            scratch.slots[np.uint64(slot)] = stride * term[at.SOURCE]
            panel, own = scratch.panel[slot * PANEL_STRIDE :], weights[term[at.WEIGHTS] :]
            sign, adds = float(term[at.SIGN]), index > slot
            _copy_weights(own, panel, signed, sign, adds)
            _copy_weights(own[signed + first_column :], panel[signed:], diagonals, sign, adds)
        coming = wanted[chunk * len(visits) :]
        _multiply(
            scratch.slots[:count],
            scratch.x[: stride * shape[at.HEIGHT]],
            scratch.y,
            scratch.panel,
            visits,
            tables.entries,
            coming,
        )
    return int(chunks) * len(visits)


@inlined
def _copy_weights(weights: Floats, panel: Floats, count: int, sign: float, adds: bool) -> None:
    for place in range(0, count, LANES):
        before = load(panel, place) if adds else splat(0.0)
        store(panel, place, fma(splat(sign), load(weights, place), before))


@kernel
def _multiply(
    starts: Ints, x: Floats, y: Floats, panel: Floats, visits: Ints, entries: Ints, wanted: Ints
) -> None:
    count, is_far = len(starts), len(x) > _CACHED_DOUBLES
    multiply_visits(
        count, x, starts, y, panel, visits, len(visits), entries, wanted, len(wanted), is_far
    )
