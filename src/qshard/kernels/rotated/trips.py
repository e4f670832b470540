"""Runs a program: the one kernel that a rank calls to apply terms through rotated bases."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.totals import close_totals
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import address_of, word_at
from qshard.kernels.rotated.columns import load_columns, store_columns
from qshard.kernels.rotated.panels import add_each_lane
from qshard.kernels.rotated.rows import load_rows, store_rows
from qshard.kernels.rotated.sorting import sort_band
from qshard.kernels.rotated.steps import SLOTS_AT, open_scratch, run_panel_step, spare_of
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANES, splat
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined

_CHECKSUM_AT = SLOTS_AT + at.Y + 1


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[:, ::1],"
    " i8[::1], i8[::1], i8[::1], i8[::1])"
)
def run_trips(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    trips: Ints,
    steps: Ints,
    matrix: Ints,
    items: Ints,
    energy_sum: Ints,
    lam_sum: Ints,
    checksum: Ints,
    copies: Ints,
) -> None:
    """Run the trips in order."""
    own = scratches[thread].view(np.int64)
    open_scratch(own)
    ticket, first_ticket, earlier, balance = take(tickets), 0, 0, 0
    for trip in trips:
        count, share = trip[at.ITEMS], trip[at.ITEMS_A_TICKET]
        end_ticket = first_ticket + (count + share - 1) // share
        earlier = first_ticket if trip[at.WAITS] else earlier
        while ticket < end_ticket:
            wait_until(tickets, earlier)
            first = (ticket - first_ticket) * share
            for item in range(first, min(first + share, count)):
                for slot in at.PSI, at.LAM:
                    own[SLOTS_AT + slot] = items[slot, min(item, items.shape[1] - 1)]
                for step in range(trip[at.FIRST_STEP], trip[at.END_STEP]):
                    balance += _run_step(steps[step], item, own, matrix, items)
            finish(tickets)
            ticket = take(tickets)
        first_ticket = end_ticket
    close_totals(own, energy_sum, lam_sum, True)
    fetch_add(checksum, 0, own[_CHECKSUM_AT])
    fetch_add(copies, 0, balance)


@inlined
def _run_step(step: Ints, item: int, own: Ints, matrix: Ints, items: Ints) -> int:
    """Run one step on one item, and return the balance."""
    kind, table, detail = step[at.KIND], step[at.TABLE], step[at.DETAIL]
    source, target = own[SLOTS_AT + step[at.SOURCE]], own[SLOTS_AT + step[at.TARGET]]
    spare, first, balance = spare_of(own), LANES * item, 0
    if kind in (at.LOAD_COLUMNS, at.STORE_COLUMNS):
        first = word_at(detail, item) if detail else first  # A full vector lists its columns.
        count, width = items.shape[1], first + LANES if detail else matrix[at.WIDTH]
        if kind == at.LOAD_COLUMNS:
            bands = address_of(items[step[at.SOURCE]])
            load_columns(bands, count, first, width, target, table, spare)
        else:
            bands = address_of(items[step[at.TARGET]])
            balance = store_columns(bands, count, first, width, source, table, spare)
    elif kind in (at.LOAD_ROWS, at.STORE_ROWS, at.SORT_BAND):
        if kind == at.SORT_BAND:
            slot, sign, masks = step[at.SOURCE], 2 * detail - 1, step[at.WEIGHTS] + 8 * first
            balance, words, total = sort_band(source, step[at.COUNT], table, masks, detail)
        elif kind == at.LOAD_ROWS:
            slot, sign = step[at.SOURCE], -1
            balance, words, total = load_rows(matrix, slot, item, target, table, spare)
        else:
            slot, sign = step[at.TARGET], 1
            balance, words, total = store_rows(matrix, slot, item, source, table, spare)
        if slot == at.PSI:
            own[_CHECKSUM_AT] += sign * words
        else:
            add_each_lane(own[LIMBS:], total * splat(sign), spare, LANES)
    else:
        starts, live = 0, LANES
        if len(items) > at.LIVE_LANES:
            starts, live = items[at.PIECE_STARTS, item], items[at.LIVE_LANES, item]
        balance = run_panel_step(step, own, first, starts, live)
    return balance
