"""One trip that gives a shard's digest and the state's norm, the same in any layout."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import checksum_of_vectors, word_of
from qshard.kernels.state.indices import mix
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES
from qshard.numerics.jit import entry, kernel

KEY_MULTIPLIER = 0x1E3779B97F4A7C15

# Adding a constant rounds a square to a fixed grid, on which sums are exact. Two grids in turn
# keep its bits from 2^0 down to 2^-90.
COARSE_BITS, FINE_BITS = 51, 90
_COARSE = 2.0
_FINE = 1.5 / (1 << (FINE_BITS - 52))
_COARSE_WORD = int(np.float64(_COARSE).view(np.int64))
_FINE_WORD = int(np.float64(_FINE).view(np.int64))
_RUNS_PER_TICKET = 256


@kernel
def _digest_row(values: Floats, keys: Ints, row_key: int) -> tuple[int, int, int, int]:
    digest = coarse = fine = checksum = 0
    for i in range(len(values)):
        word = np.float64(values[i] + 0.0).view(np.int64)
        digest += mix(word ^ (keys[i] + row_key)) if word else 0
        square = values[i] * values[i]
        rounded = np.float64(square + _COARSE)
        rest = np.float64(square - (rounded - _COARSE) + _FINE)
        coarse += int(rounded.view(np.int64)) - _COARSE_WORD
        fine += int(rest.view(np.int64)) - _FINE_WORD
        checksum += word_of(values[i])
    return digest, coarse, fine, checksum


@entry("void(i8[::1], i8, f8[::1], i8[::1], i8[::1], i8[::1], i8[::1])")
def digest_grid(
    tickets: Ints,
    thread: int,
    values: Floats,
    starts: Ints,
    row_keys: Ints,
    column_keys: Ints,
    sums: Ints,
) -> None:
    """A row's and a column's key add up to (logical index + 1) * KEY_MULTIPLIER.

    Adds to the five `sums`: the digest, the squared norm in counts of 2^-COARSE_BITS, and of
    2^-FINE_BITS in an upper and a lower 32-bit part, and the checksum of `kernels.checksum`.
    """
    width = len(column_keys)
    rows = max(1, TICKET_DOUBLES // width)
    while True:
        first = take(tickets) * rows
        if first >= len(row_keys):
            return
        digest = coarse = fine = checksum = 0
        for row in range(first, min(first + rows, len(row_keys))):
            own = _digest_row(values[starts[row] :][:width], column_keys, row_keys[row])
            digest, coarse, fine = digest + own[0], coarse + own[1], fine + own[2]
            checksum += own[3]
        fetch_add(sums, 0, digest)
        fetch_add(sums, 1, coarse)
        fetch_add(sums, 2, fine >> 32)
        fetch_add(sums, 3, fine & 0xFFFFFFFF)
        fetch_add(sums, 4, checksum)
        finish(tickets)


@entry("i8(f8[::1])")
def checksum_of(values: Floats) -> int:
    whole = len(values) & -LANES
    checksum = checksum_of_vectors(values[:whole])
    for value in values[whole:]:
        checksum += word_of(value)
    return checksum


@entry("void(i8[::1], i8, f8[::1], i8, i8[::1])")
def add_checksum(tickets: Ints, thread: int, values: Floats, sign: int, total: Ints) -> None:
    while True:
        first = take(tickets) * TICKET_DOUBLES
        if first >= len(values):
            return
        fetch_add(total, 0, sign * checksum_of(values[first : first + TICKET_DOUBLES]))
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[:, ::1], i8[::1])")
def count_non_zeros(tickets: Ints, thread: int, values: Floats, runs: Ints, count: Ints) -> None:
    """In the runs, each from its first double to its end."""
    while True:
        first = take(tickets) * _RUNS_PER_TICKET
        if first >= len(runs):
            return
        found = 0
        for run in range(first, min(first + _RUNS_PER_TICKET, len(runs))):
            for value in values[runs[run, 0] : runs[run, 1]]:
                found += value != 0
        fetch_add(count, 0, found)
        finish(tickets)
