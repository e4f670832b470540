"""Rounding values to whole multiples of a power of two, and taking psi's share out of lam."""

from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, sum_of_words, word_of
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    call_llvm,
    fma,
    instruction,
    lane_sum,
    load,
    prefetch,
    splat,
    store,
    vector,
)
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import entry, inlined

_DOUBLES_AHEAD = 1024
"""Asking for memory so far ahead takes a trip from 1.4 to 0.8 ns a double."""


@instruction(vector, vector)
def _nearest_whole(builder: Any, value: Any) -> Any:
    return call_llvm(builder, "llvm.roundeven.v8f64", DOUBLES, value)


@inlined
def round_run(values: Floats, step: float, keeps_checksum: bool) -> tuple[float, float, int]:
    """Return what the values' sum, their squares and their checksum gain.

    A zero keeps its sign, which may be such that a later pass sends it as a plain zero.
    """
    zero, whole = splat(0.0), len(values) & -LANES
    plain = squares = written = read = zero
    for index in range(0, whole, LANES):
        prefetch(values, index + _DOUBLES_AHEAD)
        old = load(values, index)
        lost = fma(_nearest_whole(old * splat(1 / step)), splat(-step), old) + zero
        new = old - lost
        store(values, index, new)
        plain, squares = plain + lost, fma(lost, new + old, squares)
        if keeps_checksum:
            written, read = add_words(written, new), add_words(read, old)
    total, square = -lane_sum(plain), -lane_sum(squares)
    change: int = sum_of_words(written) - sum_of_words(read)
    for index in range(whole, len(values)):
        before = values[index]
        after = before - (before - np.rint(before * (1 / step)) * step + 0.0)
        values[index] = after
        total, square = total + (after - before), square + (after - before) * (after + before)
        change += word_of(after) - word_of(before)
    return total, square, change


@entry("void(i8[::1], i8, f8[::1], i8[::1], i8, i8[:, ::1], f8, i8[:, :, ::1], b1, i8[::1])")
def round_rows(
    tickets: Ints,
    thread: int,
    values: Floats,
    starts: Ints,
    rows_a_ticket: int,
    runs: Ints,
    step: float,
    gains: Ints,
    keeps_checksum: bool,
    checksum: Ints,
) -> None:
    """Round the `runs` of columns in the rows at `starts`, as far as `values` goes.

    `gains[thread]` gets what their sum and their squares gain, and `checksum` its own gain.
    """
    while True:
        first = take(tickets) * rows_a_ticket
        if first >= len(starts):
            return
        total, square, change = 0.0, 0.0, 0
        for start in starts[first : first + rows_a_ticket]:
            for run in range(len(runs)):
                own = values[start + runs[run, 0] : start + runs[run, 1]]
                gained = round_run(own, step, keeps_checksum)
                total, square, change = total + gained[0], square + gained[1], change + gained[2]
        accumulate(gains[thread, 0], total)
        accumulate(gains[thread, 1], square)
        fetch_add(checksum, 0, change * keeps_checksum)
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], f8[::1], f8)")
def subtract_multiple(tickets: Ints, thread: int, lam: Floats, psi: Floats, mean: float) -> None:
    """Leave in lam the very values whose squares `add_residual_squares` adds up."""
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(lam):
            return
        for index in range(start, min(start + TICKET_DOUBLES, len(lam)), LANES):
            store(lam, index, fma(splat(-mean), load(psi, index), load(lam, index)) + splat(0.0))
        finish(tickets)
