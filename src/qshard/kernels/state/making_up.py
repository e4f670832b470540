"""Made-up amplitudes that are the same in any layout."""

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import mix
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry


@entry("void(i8[::1], i8, f8[::1], i8[::1], i8[:, ::1], i8[:, ::1], f8)")
def make_up_grid(
    tickets: Ints, thread: int, values: Floats, starts: Ints, rows: Ints, columns: Ints, most: float
) -> None:
    """Fill a grid with values of up to `most`, a power of two, where row and column are of a class.

    `rows` and `columns` each have a line of keys, whose sum decides a value, and one of classes.
    """
    width, height, unit = columns.shape[1], rows.shape[1], most / (1 << 53)
    count = max(1, TICKET_DOUBLES // width)
    while True:
        first = take(tickets) * count
        if first >= height:
            return
        for row in range(first, min(first + count, height)):
            line, key, wanted = values[starts[row] :][:width], rows[0, row], rows[1, row]
            for column in range(width):
                if columns[1, column] == wanted:
                    line[column] = (mix(key + columns[0, column]) >> 10) * unit
        finish(tickets)
