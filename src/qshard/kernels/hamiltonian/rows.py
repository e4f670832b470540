"""Tiles that are gathered whole, as *rows* of one vector each."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.hamiltonian.lanes import nonzero_lanes
from qshard.kernels.vector import LANE_BITS, load, prefetch, splat, store
from qshard.numerics.jit import inlined, kernel

MAX_ROW_BITS = 13
ROWS_AHEAD = 48

# Columns of `passes`. FIRST and END bound a pass's work in the kernel's next table.
# The offset in psi of each row bit comes last.
FIRST, END, ROW_BITS, TILE, PARTNER, OVERWRITES, ROW_OFFSETS = range(7)


@inlined
def list_offsets(pass_row: Ints, offsets: Ints) -> None:
    offsets[0] = 0
    for row in range(1, 1 << pass_row[ROW_BITS]):
        offsets[row] = offsets[row & (row - 1)] + pass_row[ROW_OFFSETS + trailing_zeros(row)]


@kernel
def gather(source: Floats, base: int, offsets: Ints, x: Floats) -> tuple[bool, int]:
    """Whether the tile holds anything but zeros, and its checksum."""
    present, rows, words = 0, len(x) >> LANE_BITS, splat(0.0)
    for row in range(rows):
        prefetch(source, base + offsets[(row + ROWS_AHEAD) & (rows - 1)])
        value = load(source, base + offsets[row])
        present |= nonzero_lanes(value)
        words = add_words(words, value)
        store(x, 8 * row, value)
    return present != 0, sum_of_words(words)
