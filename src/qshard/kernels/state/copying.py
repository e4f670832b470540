"""Copying a whole vector."""

from qshard.arrays import Floats, Ints
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, load, store
from qshard.numerics.jit import entry


@entry("void(i8[::1], i8, f8[::1], f8[::1])")
def copy_values(tickets: Ints, thread: int, source: Floats, target: Floats) -> None:
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(source):
            return
        for index in range(start, min(start + TICKET_DOUBLES, len(source)), LANES):
            store(target, index, load(source, index))
        finish(tickets)
