"""The overlaps of psi with fixed random vectors, the same in any layout."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import mix
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.jit import entry, inlined

PROJECTIONS = 2
"""Damage that gates have spread over many amplitudes may by chance be small in one of them."""
PROJECTION_UNIT = 2.0**-61
"""Products are cut to whole numbers of it, which are summed modulo 2^64."""
_SIGN_AND_FRACTION = ~(0x7FF << 52)
_ONE = 0x3FF << 52


@inlined
def _product(value: float, random: int) -> int:
    factor = np.int64(random & _SIGN_AND_FRACTION | _ONE).view(np.float64)
    return int(value * factor / PROJECTION_UNIT)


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
    """Add a grid's parts to `total`. A key of the digest gives two factors of size 1 to 2."""
    width = len(column_keys)
    rows = max(1, TICKET_DOUBLES // width)
    while True:
        first = take(tickets) * rows
        if first >= len(row_keys):
            return
        own = other = 0
        for row in range(first, min(first + rows, len(row_keys))):
            line, row_key = values[starts[row] :][:width], row_keys[row]
            for column in range(width):
                random = mix(column_keys[column] + row_key)
                own += _product(line[column], random)
                other += _product(line[column], random << 32)
        fetch_add(total, 0, own)
        fetch_add(total, 1, other)
        finish(tickets)
