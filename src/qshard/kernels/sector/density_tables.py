"""The tables of the density kernel, and the scratch memory of its two operands.

| Word | Meaning |
| --- | --- |
| Core | A string of one side with one or two electrons fewer than the matrix has |
| Member | A core with electrons added in given orbitals |
| Line | A string of the other side |
| Class | The lines of one label, and the members that have amplitudes with them |
| Panel | For each line of a class, its members' amplitudes, with the signs of spin up first |
| Row | A line, or with excitations a string of the other side that lacks an electron |
| Slot | A place in a row: a member, and with excitations the orbital of that electron |
| Chunk | Consecutive rows of one label |
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.sector.outer_products import CHUNK_BITS
from qshard.kernels.strings.numbers import number_of
from qshard.kernels.vector import LANES
from qshard.numerics.jit import entry, inlined

CHUNK_ROWS = 1 << CHUNK_BITS
# Entries of `sizes`. A ticket has so many cores. Without excitations it has one band of so many
# rows of one label, and with them all rows. Lines adjoin if they are the matrix's columns.
ORDER, TICKET_CORES, BANDS, BAND_ROWS, MOST_MEMBERS, MOST_SLOTS, LINES_ADJOIN = range(7)
# Further entries: where a thread's scratch memory has each part. The bra may be the ket.
SUMS, BRA, KET, SIZES = range(7, 11)
# Columns of `members`: masks of local bits, of axes, and of the axes that give its sign. Then the
# first member that it is wanted with as the bra, and whether the bra and the ket need it.
BITS, AXES, BELOW, FIRST_PARTNER, IN_BRA, IN_KET = range(6)
# Columns of `orbitals`, beside the first three and `FIRST_PARTNER`.
LABEL = 4
# Rows of `strings` and `lines`. An amplitude lies at the sum of their offsets.
OCCUPIED, OFFSET = range(2)
TILE_WORDS = 4

_BOUNDS = 40
"""Room for the bounds of all classes, or of all orbitals."""


class DensityTables(NamedTuple):
    """What the kernel reads for one pass and one matrix."""

    sizes: Ints
    cores: Ints
    """Those that count, each as a mask of local bits and the class of its members of label 0."""
    members: Ints
    first_members: Ints
    """Of each label, by which they are sorted, and the end of the last."""
    string_table: Ints
    """Of the members' side, without labels. It gives the rows of `strings`."""
    strings: Ints
    scales: Floats
    """For the bra and for the ket, the power of two that each string is multiplied by."""
    lines: Ints
    """Sorted by class, with a vector of zeros behind them."""
    first_lines: Ints
    """Of each class, and the end of the last."""
    orbitals: Ints
    """Those of the other side that the excitations name."""
    excitation_numbers: Ints
    """For an orbital of the bra and one of the ket. -1 if that is not wanted."""
    first_rows: Ints
    """Of each label, and the end of the last."""
    entries: NDArray[np.uint32]
    """First each row of a chunk. Then, for each chunk, orbital and sign, the rows in which
    the orbital is empty: the row in its chunk, and the line in its class that filling it gives."""
    bounds: Ints
    """Of those lists."""


class DensityOperand(NamedTuple):
    """A thread's memory for the bra or the ket. The first five list a core's members by class."""

    numbers: Ints
    offsets: Ints
    crossings: Ints
    factors: Floats
    inverses: Floats
    first_members: Ints
    first_doubles: Ints
    """Of each class, among the members and in the panels."""
    first_slots: Ints
    """Of each orbital, in the rows of the present label."""
    slots: Ints
    """The member of each slot, times 64, plus its orbital."""
    chunk: Floats
    panels: Floats


def lay_out_scratch(sizes: Ints, panel_doubles: list[int]) -> int:
    """Set SUMS, BRA and KET for one or two operands with panels of these sizes. Return the end."""
    members, stride = int(sizes[MOST_MEMBERS]), stride_for.py_func(int(sizes[MOST_SLOTS]))  # type: ignore[attr-defined]
    before_panels = 5 * members + 3 * _BOUNDS + (1 + CHUNK_ROWS) * stride
    sizes[SUMS] = TILE_WORDS * stride
    sizes[BRA] = end = TILE_WORDS * stride + stride * stride
    for doubles in panel_doubles:
        sizes[KET] = end
        end += before_panels + (doubles & -LANES) + LANES * (members + 2)
    return int(end)


@inlined
def stride_for(slots: int) -> int:
    """Give a row an odd number of cache lines, so that a chunk's rows use all sets of the cache."""
    return (slots + LANES - 1 & -LANES) | LANES


@inlined
def operand_in(doubles: Floats, sizes: Ints) -> DensityOperand:
    members, integers = sizes[MOST_MEMBERS], doubles.view(np.int64)
    bounds, stride = 5 * members, stride_for(sizes[MOST_SLOTS])
    chunk = bounds + 3 * _BOUNDS + stride
    return DensityOperand(
        integers[:members],
        integers[members:],
        integers[2 * members :],
        doubles[3 * members :],
        doubles[4 * members :],
        integers[bounds:],
        integers[bounds + _BOUNDS :],
        integers[bounds + 2 * _BOUNDS :],
        integers[bounds + 3 * _BOUNDS :],
        doubles[chunk : chunk + CHUNK_ROWS * stride],
        doubles[chunk + CHUNK_ROWS * stride :],
    )


@entry("void(i8[::1], i8[::1], i8[::1], i8[::1], i8[:, ::1], u4[::1], i8[::1])")
def list_entries(
    table: Ints,
    rows: Ints,
    occupied: Ints,
    first_rows: Ints,
    orbitals: Ints,
    entries: NDArray[np.uint32],
    bounds: Ints,
) -> None:
    """Fill `entries` and `bounds`. `rows` and `occupied` have each row's local bits and axes."""
    end = bounds[0] = CHUNK_ROWS
    at = 0
    for label in range(len(first_rows) - 1):
        for start in range(first_rows[label], first_rows[label + 1], CHUNK_ROWS):
            for number in range(2 * len(orbitals)):
                bit, below = orbitals[number // 2, BITS], orbitals[number // 2, BELOW]
                for row in range(start, min(start + CHUNK_ROWS, first_rows[label + 1])):
                    if not rows[row] & bit and parity(occupied[row] & below) == number % 2:
                        entries[end] = number_of(table, rows[row] | bit) << CHUNK_BITS | row - start
                        end += 1
                at += 1
                bounds[at] = end
