"""Clearing a vector, and the sums by which its health is checked."""

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, fma, lane_sum, load, splat, store
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import entry

TICKET_DOUBLES = 1 << 16


@entry("void(i8[::1], i8, f8[::1])")
def clear(tickets: Ints, thread: int, values: Floats) -> None:
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(values):
            return
        for index in range(start, min(start + TICKET_DOUBLES, len(values)), LANES):
            store(values, index, splat(0.0))
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[:, ::1])")
def add_each_square(tickets: Ints, thread: int, values: Floats, totals: Ints) -> None:
    """Slower than `add_moments`, but the sum does not depend on where the values lie."""
    own = totals[thread]
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(values):
            return
        for value in values[start : start + TICKET_DOUBLES]:
            accumulate(own, value * value)
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[:, :, ::1])")
def add_moments(tickets: Ints, thread: int, values: Floats, totals: Ints) -> None:
    """Add the sum of the values to `totals[thread, 0]`, and of their squares to `[thread, 1]`."""
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(values):
            return
        plain = squares = splat(0.0)
        for index in range(start, min(start + TICKET_DOUBLES, len(values)), LANES):
            value = load(values, index)
            plain, squares = plain + value, fma(value, value, squares)
        accumulate(totals[thread, 0], lane_sum(plain))
        accumulate(totals[thread, 1], lane_sum(squares))
        finish(tickets)
