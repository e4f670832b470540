"""Runs a program: the one kernel that a rank calls to apply terms through rotated bases."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.totals import close_totals
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import address_of, word_at
from qshard.kernels.rotated.columns import exchange_columns, load_columns, store_columns
from qshard.kernels.rotated.panels import add_each_lane
from qshard.kernels.rotated.rows import load_rows, store_rows
from qshard.kernels.rotated.sorting import sort_bands
from qshard.kernels.rotated.steps import (
    LOST_AT,
    MEASURED_AT,
    SHARED_AT,
    SLOTS_AT,
    open_scratch,
    run_panel_step,
    spare_of,
    table_of,
)
from qshard.kernels.rotated.weights import drop_table, fill_table
from qshard.kernels.rotated.zeros import are_columns_zero, are_strings_zero
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANES, splat
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined

_CHECKSUM_AT = SLOTS_AT + at.Y + 1
_LOADED_AT = _CHECKSUM_AT + 1
"""For each slot, whether an exchange has already loaded its next columns."""


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[:, ::1],"
    " i8[::1], i8[::1], i8[::1], i8[::1], i8[:, :, ::1], i8)"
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
    measured: Ints,
    first_measured: int,
) -> None:
    """Run the trips in order. Each item counts as finished by itself, to show progress.

    Each thread has exact sums in `measured`: one for the squares that are taken out of psi, and
    then those of the measurements from number `first_measured` on.
    """
    own = scratches[thread].view(np.int64)
    open_scratch(own)
    own[LOST_AT] = address_of(measured[thread])
    own[MEASURED_AT] = own[LOST_AT] + 8 * LIMBS * (1 - first_measured)
    own[SHARED_AT] = address_of(scratches) if items.shape[1] >= at.FEWEST_TABLED_ITEMS else 0
    ticket, first_ticket, items_before, awaited, balance = take(tickets), 0, 0, 0, 0
    for trip in trips:
        bounds, end_ticket = trip[at.TICKET_BOUNDS], first_ticket + trip[at.TICKETS]
        awaited = items_before if trip[at.WAITS] else awaited
        while ticket < end_ticket:
            wait_until(tickets, awaited)
            number = ticket - first_ticket
            first, end = word_at(bounds, number), word_at(bounds, number + 1)
            for item in range(first, end):
                for slot in at.PSI, at.LAM:
                    own[SLOTS_AT + slot] = items[slot, min(item, items.shape[1] - 1)]
                step = trip[at.FIRST_STEP]
                while step < trip[at.END_STEP]:
                    if steps[step, at.KIND] in (at.SKIP_EMPTY_BAND, at.SKIP_EMPTY_COLUMNS):
                        step += _skip(steps[step], item, own, items)
                    else:
                        balance += _run_step(steps[step], item, end, own, matrix, items)
                    step += 1
                finish(tickets)
            ticket = take(tickets)
        first_ticket = end_ticket
        items_before += word_at(bounds, trip[at.TICKETS])
    close_totals(own, energy_sum, lam_sum, True)
    fetch_add(checksum, 0, own[_CHECKSUM_AT])
    fetch_add(copies, 0, balance)


@inlined
def _skip(step: Ints, item: int, own: Ints, items: Ints) -> int:
    """Return how many steps to pass over. Columns that were loaded for them are dropped."""
    source, target, count = step[at.SOURCE], step[at.TARGET], int(step[at.COUNT])
    if step[at.KIND] == at.SKIP_EMPTY_BAND:
        return count * are_strings_zero(own[SLOTS_AT + source], step[at.TABLE], step[at.DETAIL])
    for slot in range(source, target + 1):
        if not are_columns_zero(items[slot], word_at(step[at.DETAIL], item)):
            return 0
    own[_LOADED_AT + at.X] = own[_LOADED_AT + at.Y] = False
    return count


@inlined
def _run_step(step: Ints, item: int, end: int, own: Ints, matrix: Ints, items: Ints) -> int:
    """Run one step on one item, and return the balance. The ticket stops before item `end`."""
    kind, table, detail = step[at.KIND], step[at.TABLE], step[at.DETAIL]
    source, target = own[SLOTS_AT + step[at.SOURCE]], own[SLOTS_AT + step[at.TARGET]]
    spare, first, balance = spare_of(own), LANES * item, 0
    if kind in (at.LOAD_COLUMNS, at.STORE_COLUMNS):
        balance = _move_columns(step, item, end, own, matrix[at.WIDTH], items)
    elif kind in (at.FILL_TABLE, at.DROP_TABLE):
        balance = _tend_table(step, item, items.shape[1], own)
    elif kind == at.SORT_BANDS:
        lam, masks = target if step[at.TARGET] == at.LAM else 0, step[at.WEIGHTS] + 8 * first
        balance, words, total, overlap = sort_bands(
            source, lam, step[at.COUNT], table, masks, detail
        )
        sign = 2 * detail - 1
        own[_CHECKSUM_AT] += sign * words
        if lam:
            add_each_lane(own, overlap * splat(sign), spare, LANES)
            add_each_lane(own[LIMBS:], (total - overlap) * splat(sign), spare, LANES)
    elif kind in (at.LOAD_ROWS, at.STORE_ROWS):
        if kind == at.LOAD_ROWS:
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


@inlined
def _tend_table(step: Ints, share: int, shares: int, own: Ints) -> int:
    """Fill or drop a share of a hop's table of weights, and return the balance."""
    group, table = step[at.TABLE], table_of(step[at.TABLE], own)
    if not table:
        return 0
    if step[at.KIND] == at.FILL_TABLE:
        within, first_core = step[at.WEIGHTS], step[at.DETAIL]
        return fill_table(group, table, within, first_core, share, shares, spare_of(own))
    size = word_at(group, at.TABLE_END) - word_at(group, at.TABLE_START)
    return drop_table(table, size // 8, share, shares)


@inlined
def _move_columns(step: Ints, item: int, end: int, own: Ints, width: int, items: Ints) -> int:
    """Load or store an item's columns, and return the balance."""
    first, following, listed = LANES * item, LANES * min(item + 1, end - 1), step[at.DETAIL]
    if listed:  # by a pass of the full vector
        first, following = word_at(listed, item), word_at(listed, following // LANES)
        width = max(first, following) + LANES
    source, target, table, spare = step[at.SOURCE], step[at.TARGET], step[at.TABLE], spare_of(own)
    if step[at.KIND] == at.LOAD_COLUMNS:
        if not own[_LOADED_AT + target]:
            load_columns(items[source], first, width, own[SLOTS_AT + target], table, spare)
        own[_LOADED_AT + target] = False
        return 0
    panel, skips_caches = own[SLOTS_AT + source], step[at.COUNT] & at.SKIPS_CACHES != 0
    if not step[at.COUNT] & at.EXCHANGES or following == first or following + LANES > width:
        return store_columns(items[target], first, width, panel, table, spare, skips_caches)
    exchange_columns(items[target], first, following, panel, table, skips_caches)
    own[_LOADED_AT + source] = True
    return 0
