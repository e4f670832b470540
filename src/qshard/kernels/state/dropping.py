"""Zeroing the part of a grid that fails some parity conditions."""

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, fma, lane_sum, load, splat, store
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import entry, inlined

BATCH_DOUBLES = 512
"""A thread needs this much scratch memory, and one vector more."""


@inlined
def _drop_batch(values: Floats, keys: Ints, wanted: int, dropped: Floats) -> float:
    store(dropped, len(values) & -LANES, splat(0.0))
    for index in range(len(values)):
        value, is_kept = values[index], keys[index] == wanted
        dropped[index] = 0.0 if is_kept else value
        values[index] = value if is_kept else 0.0
    squares = splat(0.0)
    for index in range(0, len(values), LANES):
        squares = fma(load(dropped, index), load(dropped, index), squares)
    total: float = lane_sum(squares)
    return total


@entry(
    "void(i8[::1], i8, f8[::1], i8[::1], i8[::1], i8, i8[::1], i8[:, ::1], f8[:, ::1], i8[:, ::1])"
)
def drop_from_grid(
    tickets: Ints,
    thread: int,
    values: Floats,
    starts: Ints,
    row_keys: Ints,
    rows_a_ticket: int,
    column_keys: Ints,
    runs: Ints,
    scratch: Floats,
    totals: Ints,
) -> None:
    """In the rows at `starts` and the `runs` of columns, zero each double whose two keys differ.

    Their squares are added to `totals[thread]`. Nothing else is written.
    """
    while True:
        first = take(tickets) * rows_a_ticket
        if first >= len(starts):
            return
        squares = 0.0
        for number in range(first, min(first + rows_a_ticket, len(starts))):
            row = values[starts[number] :]
            for run in range(len(runs)):
                for start in range(runs[run, 0], runs[run, 1], BATCH_DOUBLES):
                    batch = row[start : min(start + BATCH_DOUBLES, runs[run, 1])]
                    squares += _drop_batch(
                        batch, column_keys[start:], row_keys[number], scratch[thread]
                    )
        accumulate(totals[thread], squares)
        finish(tickets)
