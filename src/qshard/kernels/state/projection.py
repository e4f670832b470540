"""The overlap of psi with a fixed random vector, the same in any layout."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import mix
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.jit import entry

PROJECTION_UNIT = 2.0**-61
"""Products are cut to whole numbers of it, which are summed modulo 2^64."""
_SIGN_AND_FRACTION = ~(0x7FF << 52)
_ONE = 0x3FF << 52


@entry("void(i8[::1], i8, f8[::1], i8[::1], i8[::1], i8[::1], i8[::1])")
def project_grid(
    tickets: Ints,
    thread: int,
    values: Floats,
    starts: Ints,
    row_keys: Ints,
    column_keys: Ints,
    total: Ints,
) -> None:
    """Add a grid's part to `total`. A key of the digest gives a factor of size 1 to 2."""
    width = len(column_keys)
    rows = max(1, TICKET_DOUBLES // width)
    while True:
        first = take(tickets) * rows
        if first >= len(row_keys):
            return
        own = 0
        for row in range(first, min(first + rows, len(row_keys))):
            line, row_key = values[starts[row] :][:width], row_keys[row]
            for column in range(width):
                word = np.int64(mix(column_keys[column] + row_key) & _SIGN_AND_FRACTION | _ONE)
                own += int(line[column] * word.view(np.float64) / PROJECTION_UNIT)
        fetch_add(total, 0, own)
        finish(tickets)
