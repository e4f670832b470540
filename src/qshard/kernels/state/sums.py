"""Clearing a vector, and the sums by which its health is checked."""

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, Vector, fma, lane_sum, load, splat, store
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import entry, inlined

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


@inlined
def _cut(rest: Vector, total: Vector, grid: float) -> tuple[Vector, Vector]:
    """Move the nearest multiple of `grid` from one to the other."""
    shift = splat(grid * (3 << 51))
    part = (rest + shift) - shift
    return rest - part, total + part


@inlined
def _add_squares(
    tickets: Ints, values: Floats, others: Floats, multiple: float, factor: float, total: Ints
) -> None:
    """Each square is cut into six parts of 36 bits, and a ticket's parts add up unrounded."""
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(values):
            return
        a = b = c = d = e = f = splat(0.0)
        for index in range(start, min(start + TICKET_DOUBLES, len(values)), LANES):
            value = splat(factor) * fma(splat(-multiple), load(others, index), load(values, index))
            rest, a = _cut(value * value, a, 2.0**36)
            rest, b = _cut(rest, b, 1.0)
            rest, c = _cut(rest, c, 2.0**-36)
            rest, d = _cut(rest, d, 2.0**-72)
            rest, e = _cut(rest, e, 2.0**-108)
            rest, f = _cut(rest, f, 2.0**-144)
        for part in lane_sum(a), lane_sum(b), lane_sum(c), lane_sum(d), lane_sum(e), lane_sum(f):
            accumulate(total, part)
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[:, ::1])")
def add_each_square(tickets: Ints, thread: int, values: Floats, totals: Ints) -> None:
    """Unlike that of `add_moments`, this sum does not depend on where the values lie."""
    _add_squares(tickets, values, values, 0.0, 1.0, totals[thread])


@entry("void(i8[::1], i8, f8[::1], f8[::1], f8, f8, i8[:, ::1])")
def add_residual_squares(
    tickets: Ints, thread: int, lam: Floats, psi: Floats, mean: float, factor: float, totals: Ints
) -> None:
    """Do what `add_each_square` does, for `factor` times the difference of lam and `mean` psi."""
    _add_squares(tickets, lam, psi, mean, factor, totals[thread])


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
