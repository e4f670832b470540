"""Blocks: the doubles of a shard whose indices differ only in the bits of a mask.

A block is named by the address of its first double, and is walked 8 doubles (a *row*) at a time.
One of fewer than 8 doubles repeats them to fill its row.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit, next_within
from qshard.kernels.movement.instructions import (
    gather,
    lanes_with,
    prefetch_line,
    read_vector,
    scatter,
    write_vector,
)
from qshard.kernels.team import finish, take
from qshard.kernels.vector import Vector
from qshard.numerics.jit import entry, inlined, kernel

PREFETCH_ROWS = 64
ROWS_PER_TICKET = 4096
ALL_BUT_SIGN = (1 << 63) - 1

Strides = tuple[int, int, int]


@inlined
def split_mask(mask: int, flip: int) -> tuple[Strides, int]:
    """The strides between the lanes of a row, and the mask of the bits that number the rows."""
    a = mask & -mask
    mask ^= a
    b = mask & -mask
    mask ^= b
    c = mask & -mask
    return (a - 2 * (a & flip), b - 2 * (b & flip), c - 2 * (c & flip)), mask ^ c


@inlined
def is_contiguous(strides: Strides) -> bool:
    return (strides[0] == 1) & (strides[1] == 2) & (strides[2] == 4)


@inlined
def prefetch_eight(address: int, strides: Strides) -> None:
    a, b, c = strides
    for offset in 0, a, b, a + b, c, a + c, b + c, a + b + c:
        prefetch_line(address + offset)


@inlined
def prefetch_row(address: int, strides: Strides) -> None:
    if is_contiguous(strides):
        prefetch_line(address)
    else:
        prefetch_eight(address, strides)


@inlined
def read_row(address: int, strides: Strides) -> Vector:
    if is_contiguous(strides):
        return read_vector(address)
    return gather(address, strides)


@inlined
def write_row(address: int, strides: Strides, row: Vector) -> None:
    if is_contiguous(strides):
        write_vector(address, row)
    else:
        scatter(row, address, strides)


@kernel
def swap_rows(this: int, that: int, mask: int, first: int, count: int) -> tuple[int, int]:
    """Swap some rows of two blocks, and count the doubles that each gave and that are not zero.

    Two rows of zeros are left alone, which saves writing them back to memory.
    """
    strides, rows = split_mask(mask, 0)
    index, ahead = deposit(first, rows), deposit(first + PREFETCH_ROWS, rows)
    given = taken = 0
    for _ in range(count):
        prefetch_row(this + ahead, strides)
        prefetch_row(that + ahead, strides)
        ours, theirs = read_row(this + index, strides), read_row(that + index, strides)
        our_lanes, their_lanes = lanes_with(ours, ALL_BUT_SIGN), lanes_with(theirs, ALL_BUT_SIGN)
        if our_lanes | their_lanes:
            write_row(this + index, strides, theirs)
            write_row(that + index, strides, ours)
            given, taken = given + bit_count(our_lanes), taken + bit_count(their_lanes)
        index, ahead = next_within(index, rows), next_within(ahead, rows)
    return given, taken


@entry("void(i8[::1], i8, i8[::1], i8[::1], i8)")
def swap_blocks(tickets: Ints, thread: int, these: Ints, those: Ints, mask: int) -> None:
    rows = 1 << max(0, bit_count(mask) - 3)
    count = min(rows, ROWS_PER_TICKET)
    while True:
        piece, pair = divmod(take(tickets), len(these))
        if piece * count >= rows:
            return
        swap_rows(these[pair], those[pair], mask, piece * count, count)
        finish(tickets)


@entry("void(i8[::1], i8, i8[::1], i8[::1], i8, i8)")
def copy_flipped(
    tickets: Ints, thread: int, sources: Ints, targets: Ints, doubles: int, flip: int
) -> None:
    """`target[i] = source[i ^ flip]` for runs of `doubles`, a power of two."""
    strides, _ = split_mask(doubles - 1, flip)
    length = min(doubles, 8 * ROWS_PER_TICKET)
    while True:
        pair, start = divmod(take(tickets) * length, doubles)
        if pair >= len(sources):
            return
        source, target = sources[pair], targets[pair]
        for index in range(start, start + length, 8):
            write_vector(target + index, read_row(source + (index ^ flip), strides))
        finish(tickets)
