"""Lays rectangles of doubles out as the tables of submatrices that an exchange takes.

A rectangle is its peer, its address, its height, its width and its stride.
"""

from qshard.arrays import Ints
from qshard.kernels.movement import submatrices as s
from qshard.kernels.vector import LANES
from qshard.numerics.jit import entry, inlined

_ROW_MASK, _ROW_ONES = (1 << 31) - 1, 12
"""A table numbers rows as strings. These give more than any rectangle has, in order from 0."""
_AFTER_ALL = 1 << 62


@inlined
def _turn_of(rectangles: Ints, at: int, rank: int) -> int:
    return int(rectangles[at, 0] ^ rank) if at < len(rectangles) else _AFTER_ALL


@inlined
def _list_for(peer: int, rectangles: Ints, at: int, word: int, table: Ints) -> tuple[int, int]:
    """Lay a peer's rectangles end to end. Return the next rectangle, and the word after them."""
    while at < len(rectangles) and rectangles[at, 0] == peer:
        record = table[s.HEADER_WORDS + at * s.RECORD_WORDS :]
        height, width = rectangles[at, 2], rectangles[at, 3]
        record[s.START], record[s.DOUBLES] = word, height * width
        record[s.ADDRESS], record[s.STRIDE] = rectangles[at, 1], rectangles[at, 4]
        record[s.WIDTH], record[s.ROW_ONES] = width, _ROW_ONES * (height > 1)
        at, word = at + 1, word + height * width
    return at, word


@entry("i8(i8, i8[:, :], i8[:, :], i8[::1], i8[::1], i8[:, ::1])")
def lay_out_rectangles(
    rank: int, sent: Ints, received: Ints, sources: Ints, targets: Ints, jobs: Ints
) -> int:
    """Fill two tables of zeros and an exchange's `jobs`, and return how many jobs there are.

    The rectangles go by peer, in XOR order. Each peer begins a new row in both tables.
    """
    sources[s.ROW_MASK] = targets[s.ROW_MASK] = _ROW_MASK
    given = taken = row = count = 0
    while given < len(sent) or taken < len(received):
        peer = rank ^ min(_turn_of(sent, given, rank), _turn_of(received, taken, rank))
        given, given_end = _list_for(peer, sent, given, LANES * row, sources)
        taken, taken_end = _list_for(peer, received, taken, LANES * row, targets)
        stop = -(-max(given_end, taken_end) // LANES)
        if stop > row:
            jobs[count, 0], jobs[count, 1], jobs[count, 2] = peer, row, stop
            row, count = stop, count + 1
    return count
