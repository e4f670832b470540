"""Any two-electron terms, as one dense product for each core: the N - 2 resolution of full CI.

A core is a basis state with two electrons fewer. Take electrons in the modes {0, 2, 5}, and the
core {2}. The pair (0, 5) is removed, the weights take it to every pair (p, q), and that is added
to the core again. A batch of cores shares the weights of all pairs that any of them has room for.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity, trailing_zeros
from qshard.kernels.checksum import add_words, sum_of_words, word_of
from qshard.kernels.hamiltonian.lanes import nonzero_lanes
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, close_totals
from qshard.kernels.sector.molecular import pair_tables as at
from qshard.kernels.sector.molecular.lanes import (
    add_lanes,
    add_signed,
    combine,
    gather_signed,
    gather_square,
    scatter_runs,
)
from qshard.kernels.sector.molecular.pair_products import (
    MAX_TARGETS,
    MEMBER,
    PANEL_ROW,
    multiply_pairs,
)
from qshard.kernels.sector.molecular.pair_tables import Jobs, PairTables
from qshard.kernels.team import fetch_add, finish, take, wait_for
from qshard.kernels.vector import LANES, lane_sum, load, prefetch, select, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

_AXES = 64
_COLUMNS_AHEAD = 64
_COLUMNS_AT_ONCE = 128


class _PairScratch(NamedTuple):
    totals: Ints
    odd_axes: Ints
    """For each axis, the lanes that change sign if an electron is put there."""
    odd_members: Ints
    ends: Ints
    """Of each class's part of `listed`."""
    listed: Ints
    """The pairs of the batch, as `multiply_pairs` reads them."""
    energy: Floats
    sources: Floats
    products: Floats
    x: Floats
    y: Floats


def scratch_for(header: Ints, pairs: int) -> int:
    """It is a whole number of vectors."""
    words = TOTALS_DOUBLES + _AXES + header[at.MEMBERS] + LANES + (1 + MEMBER) * pairs
    vectors = PANEL_ROW + 2 * (header[at.PAIR_DOUBLES] + header[at.X_DOUBLES])
    return int(words + -words % LANES + vectors)


@inlined
def _scratch_in(doubles: Floats, header: Ints, pairs: int) -> _PairScratch:
    members = TOTALS_DOUBLES + _AXES
    ends = members + header[at.MEMBERS] + LANES
    energy = (ends + (1 + MEMBER) * pairs + LANES - 1) & -LANES
    sources, size = energy + PANEL_ROW, header[at.PAIR_DOUBLES]
    x, words = sources + 2 * size, doubles[:energy].view(np.int64)
    return _PairScratch(
        totals=words[:TOTALS_DOUBLES],
        odd_axes=words[TOTALS_DOUBLES:members],
        odd_members=words[members:ends],
        ends=words[ends : ends + pairs],
        listed=words[ends + pairs :],
        energy=doubles[energy:sources],
        sources=doubles[sources : sources + size],
        products=doubles[sources + size : x],
        x=doubles[x : x + header[at.X_DOUBLES]],
        y=doubles[x + header[at.X_DOUBLES] : x + 2 * header[at.X_DOUBLES]],
    )


@entry(
    f"void(i8[::1], i8, f8[:, ::1], {at.TABLES_TYPE}, {at.JOBS_TYPE}, i8[::1], f8[::1], f8[::1],"
    " b1, i8[::1], i8[::1], i8[::1])"
)
def apply_pairs(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: PairTables,
    job_arrays: Jobs,
    done: Ints,
    source: Floats,
    target: Floats,
    adds: bool,
    energy_sum: Ints,
    lam_sum: Ints,
    copies: Ints,
) -> None:
    """The target may be empty. done[0] is 1, and each job sets the entry after its number.

    Unless it `adds`, the source is a borrowed copy, whose checksum its lender has noted.
    """
    tables, jobs, job = PairTables(*arrays), Jobs(*job_arrays), take(tickets)
    if job >= len(jobs.cores):
        return
    scratch = _scratch_in(scratches[thread], tables.format, len(tables.pair_classes))
    scratch.totals[:] = 0
    for part in scratch.energy, scratch.products, scratch.x[: tables.runs[0, at.PLACE]], scratch.y:
        _clear(part)
    change = 0
    while job < len(jobs.cores):
        change += adds * _transpose_rows(tables.runs, jobs.starts[job], source, scratch.x)
        for batch in range(len(tables.odd)):
            _gather(tables, scratch, batch, jobs.cores[job], jobs.added[job])
            _multiply(tables, scratch, batch)
            if len(target):
                _scatter(tables, scratch, batch)
        change -= _checksum_of_rows(tables.runs, scratch.x)
        planes = tables.format[at.PLANES]
        add_lanes(scratch.totals, scratch.energy, planes, PANEL_ROW // planes)
        if len(target):
            for other in jobs.earlier[job]:
                wait_for(done, other, 1)
            _return_rows(tables.runs, jobs.starts[job], target, scratch, adds)
        fetch_add(done, job + 1, 1)
        finish(tickets)
        job = take(tickets)
    close_totals(scratch.totals, energy_sum, lam_sum, len(target) > 0)
    fetch_add(copies, 0, change)


@inlined
def _clear(values: Floats) -> None:
    for place in range(0, len(values), LANES):
        store(values, place, splat(0.0))


@kernel
def _transpose_rows(runs: Ints, starts: Ints, source: Floats, x: Floats) -> int:
    """Returns their checksum.

    A run's last square spills into the columns of the next prefix, which are written later.
    """
    checksum = 0
    for number, run in enumerate(runs):
        own, place, stride = starts[number], run[at.PLACE], run[at.STRIDE]
        for column in range(0, run[at.LENGTH], LANES):
            for lane in range(LANES):
                prefetch(source, own[lane] + column + _COLUMNS_AHEAD)
            gather_square(source, own, column, x, place + column * stride, stride)
        checksum += _checksum_of_rows(runs[number : number + 1], x)
    return checksum


@kernel
def _checksum_of_rows(runs: Ints, x: Floats) -> int:
    checksum = 0
    for run in runs:
        total = splat(0.0)
        for column in range(run[at.LENGTH]):
            total = add_words(total, load(x, run[at.PLACE] + column * run[at.STRIDE]))
        checksum += sum_of_words(select((1 << run[at.LIVE]) - 1, total, splat(0.0)))
    return checksum


@kernel
def _return_rows(
    runs: Ints, starts: Ints, target: Floats, scratch: _PairScratch, adds: bool
) -> None:
    """Also adds them to the sum of lam, and clears y."""
    zero = splat(0.0)
    for number, run in enumerate(runs):
        own, stride, live, added = starts[number], run[at.STRIDE], run[at.LIVE], zero
        for first in range(0, run[at.LENGTH], _COLUMNS_AT_ONCE):
            count = min(_COLUMNS_AT_ONCE, run[at.LENGTH] - first)
            y = scratch.y[run[at.PLACE] + first * stride :]
            scatter_runs(target[first:], own, count, y, stride, live, adds)
            for column in range(count):
                prefetch(target, own[column & 7] + first + _COLUMNS_AT_ONCE + (column & -LANES))
                added = added + load(y, column * stride)
                store(y, column * stride, zero)
        accumulate(scratch.totals[LIMBS:], lane_sum(select((1 << live) - 1, added, zero)))


@kernel
def _gather(tables: PairTables, scratch: _PairScratch, batch: int, core: int, added: Ints) -> None:
    """Lists the batch's pairs by class, and copies their amplitudes, with the sign of removal."""
    odd_axes, odd_members, ends = scratch.odd_axes, scratch.odd_members, scratch.ends
    for axis in range(tables.odd.shape[1]):
        odd_axes[axis] = tables.odd[batch, axis] ^ -parity(core & ((1 << axis) - 1))
    for member in range(len(added)):
        odd_members[member] = combine(odd_axes, added[member])
    for number in range(len(tables.class_starts)):
        ends[number] = tables.class_starts[number]
    _copy_pairs(tables, scratch, batch, False)
    offset = 0
    for addition in tables.additions[tables.batches[batch] : tables.batches[batch + 1]]:
        for member in added[addition[at.FIRST_MEMBER] :][: addition[at.MEMBER_COUNT]]:
            both = member | addition[at.ADDED]
            lower, upper = trailing_zeros(both), trailing_zeros(both & (both - 1))
            pair = tables.pair_numbers[np.uint64(lower), np.uint64(upper)]
            if pair >= 0:
                own = np.uint64(tables.pair_classes[np.uint64(pair)])
                index = ends[own]
                scratch.listed[np.uint64(MEMBER * index)] = offset
                scratch.listed[np.uint64(MEMBER * index + 1)] = pair
                ends[own] = index + 1
            offset += PANEL_ROW


@kernel
def _scatter(tables: PairTables, scratch: _PairScratch, batch: int) -> None:
    _clear(scratch.products[: _copy_pairs(tables, scratch, batch, True)])


@inlined
def _copy_pairs(tables: PairTables, scratch: _PairScratch, batch: int, returns: bool) -> int:
    """From x to the sources, or from the products to y. Returns how many doubles the pairs take.

    An addition's last square spills into the next addition, or into unused places of y.
    """
    lanes, offset = PANEL_ROW // tables.format[at.PLANES], 0
    for number in range(tables.batches[batch], tables.batches[batch + 1]):
        addition = tables.additions[np.uint64(number)]
        count, also = addition[at.MEMBER_COUNT], combine(scratch.odd_axes, addition[at.ADDED])
        for place in range(0, PANEL_ROW, LANES):
            lane = place & (lanes - 1)
            plane = (count + LANES - 1) & -LANES if place >= lanes else 0
            starts = tables.places[number * lanes + lane :]
            for member in range(0, count, LANES):
                odd = scratch.odd_members[addition[at.FIRST_MEMBER] + member :]
                column, first = plane + member, offset + PANEL_ROW * member + place
                if returns:
                    y, rows = scratch.y, scratch.products
                    add_signed(y, starts, column, rows, first, PANEL_ROW, odd, also, lane)
                else:
                    x, rows = scratch.x, scratch.sources
                    gather_signed(x, starts, column, rows, first, PANEL_ROW, odd, also, lane)
        offset += PANEL_ROW * count
    return offset


@inlined
def _is_zero(sources: Floats, listed: Ints) -> bool:
    found = 0
    for offset in listed[::MEMBER]:
        for place in range(0, PANEL_ROW, LANES):
            found |= nonzero_lanes(load(sources, offset + place))
        if found:
            break
    return not found


@kernel
def _multiply(tables: PairTables, scratch: _PairScratch, batch: int) -> None:
    """Meanwhile it prefetches the next batch's columns of x and y, every second one at a time."""
    lanes, pairs = PANEL_ROW // tables.format[at.PLANES], len(tables.pair_classes)
    fetched, last = lanes * tables.batches[batch + 1], lanes * tables.batches[batch + 2]
    calls = 0
    for number, first in enumerate(tables.class_starts):
        listed, count = scratch.listed[MEMBER * first :], scratch.ends[number] - first
        if _is_zero(scratch.sources, listed[: MEMBER * count]):
            continue
        target = 0
        for tiles in range((count + MAX_TARGETS - 1) // MAX_TARGETS, 0, -1):
            targets = (count - target) // tiles
            for part in range(len(tables.weights)):
                multiply_pairs(
                    scratch.sources,
                    scratch.products,
                    scratch.energy,
                    tables.weights[part],
                    listed,
                    scratch.y if calls & 2 else scratch.x,
                    tables.places[fetched + (calls & 1) :],
                    pairs,
                    0,
                    count,
                    count,
                    target,
                    targets,
                    count,
                    part,
                )
                calls += 1
                fetched = fetched if calls & 3 else min(last, fetched + MEMBER * count)
            target += targets


@entry("void(i8[::1], i8, i8[:, ::1], i8, f8[::1], f8[::1], b1, i8[::1])")
def move_pieces(
    tickets: Ints,
    thread: int,
    pieces: Ints,
    parts: int,
    state: Floats,
    buffer: Floats,
    adds: bool,
    copies: Ints,
) -> None:
    """Copies them to the buffer, or adds them to the state in order.

    A ticket is one of `parts` stretches of the state, so no two threads add to the same place.
    """
    part, change = take(tickets), 0
    while part < parts:
        first, end = part * len(state) // parts, (part + 1) * len(state) // parts
        for piece in pieces:
            start = max(first, piece[at.IN_STATE])
            stored = state[start : min(end, piece[at.IN_STATE] + piece[at.DOUBLES])]
            held = buffer[piece[at.IN_BUFFER] + start - piece[at.IN_STATE] :]
            if adds:
                for index in range(len(stored)):
                    stored[index] += held[index]
            else:
                for index in range(len(stored)):
                    held[index] = value = stored[index]
                    change += word_of(value)
        finish(tickets)
        part = take(tickets)
    fetch_add(copies, 0, change)
