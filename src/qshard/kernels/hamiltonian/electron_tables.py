"""The tables and scratch of the molecular kernel.

A tile has two sides, and an occupation of one side is a *string*. Strings are sorted by their
electron counts into *sectors*. A *line* is one string of side A with every string of a sector of
side B, a row for each. Excitations keep electron counts, so they stay within a *block* of lines.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.numerics.jit import inlined

MAX_SIDE = 12
MAX_HOPS = 160
NEGATED = ROW * ROW
"""A *code* is an offset into `signs`. This bit of it negates every lane."""

# Columns of `passes`. SECTORS are the first strings of side B's sectors. With 2 PARTS, all columns
# follow again for the imaginary part, whose rows of `a_strings` lie LINE_SHIFT further on.
FIRST_JOB, END_JOB, TILE, OVERWRITES, PACKED, ONE_SPIN, FIRST_OUTER, END_OUTER, SIDE_B = range(9)
PARTS, LINE_SHIFT, B_ONLY_POINTERS, B_ONLY_WEIGHTS, HOPS, HOP_POINTERS = range(9, 15)
HOPS_BY_OUTER, HOPS_BY_B, HOPS_BY_ENTRY, SECTORS = range(15, 19)
PART_COLUMNS = SECTORS + MAX_SIDE + 2
# Columns of `jobs`: a block's lines, and its lanes. Those with the most ROWS come first.
FIRST_LINE, END_LINE, FIRST_LANE, END_LANE, ROWS, ELECTRONS = range(6)
# FIRST_ROW is the offset of the first row. The block exists only in the tiles where the index of
# that row has an even number of the bits in each of two masks, the first at EVEN_BITS.
FIRST_ROW, EVEN_BITS = range(6, 8)
JOB_COLUMNS = EVEN_BITS + 2
# Columns of `outers`: a mode of neither side, which is full if an index has an odd number of BITS,
# and the modes of each side that come after it.
BITS, ABOVE_IN_A, ABOVE_IN_B = range(3)
# Columns of `a_strings`. `b_strings` has the first three.
OFFSET, CODE, STRING, COUNT, CROSSED = range(5)
FIRST_CHUNK, END_CHUNK, FIRST_HOP, END_HOP, HOPS_BY_A = range(5, 10)
# Columns of `chunks`: sources of one product that lead to one string of side A.
FIRST_SOURCE, END_SOURCE, GAIN, POINTERS, COLUMNS = range(5)
# Columns of `sources`. For a hop, WEIGHTS is twice its number, plus one if it is negated.
SOURCE, WEIGHTS, SIGN = range(3)


class Tables(NamedTuple):
    """The arrays that drive the kernel. Their columns are listed above."""

    passes: Ints
    jobs: Ints
    lanes: Ints
    outers: Ints
    a_strings: Ints
    b_strings: Ints
    chunks: Ints
    sources: Ints
    pointers: Ints
    """Runs of bounds in `entries`, one for each string of side B."""
    entries: Ints
    """Pairs of a row's offset in its line and the place of a weight."""
    values: Floats
    signs: Floats


TABLES_TYPE = (
    "Tuple((i8[:, ::1], i8[:, ::1], i8[::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i4[:, ::1], "
    "i4[:, ::1], u4[::1], u2[::1], f8[::1], f8[::1]))"
)


class Block(NamedTuple):
    """One job on one tile."""

    pass_row: Ints
    """Its row of `passes`."""
    job: Ints
    base: int
    """The tile's first index in this rank."""
    lanes: Ints
    """Each lane's offset from there."""
    first_target: int
    end_target: int
    """The lines to compute. Other threads may take the rest."""


class Scratch(NamedTuple):
    """The parts of one thread's scratch memory."""

    totals: Ints
    slots: Ints
    """Where the source lines in use start in `x`."""
    wanted: Ints
    """Addresses to prefetch."""
    starts: Ints
    """Where each line of the block starts in `x`."""
    above: Ints
    """For each lane and side, the modes that come after an odd number of the other electrons."""
    odd_lanes: Ints
    """For each string of side B, the packed lanes that it negates."""
    panel: Floats
    outer_hops: Floats
    hop_rows: Floats
    y: Floats
    """The line being summed. It is all zeros in between."""
    x: Floats


@inlined
def part_of(block: Block, part: int) -> Block:
    """The same block, with the real or the imaginary excitations."""
    pass_row = block.pass_row[part * PART_COLUMNS :]
    return Block(pass_row, block.job, block.base, block.lanes, block.first_target, block.end_target)


@inlined
def first_row_of(block: Block, first_index: int) -> int:
    """Its physical index. All rows of a block agree on the modes of neither side."""
    return int((first_index + block.base) | block.job[FIRST_ROW])


@inlined
def sector_of(tables: Tables, block: Block, line: int) -> int:
    """The number of electrons on side B."""
    on_a = tables.a_strings[np.uint64(line), COUNT]
    return int(block.job[ELECTRONS] - block.pass_row[ONE_SPIN] * on_a)


@inlined
def span_of(block: Block, sector: int) -> tuple[int, int]:
    """The sector's first string of side B, counted within the pass, and how many it has."""
    first = block.pass_row[np.uint64(SECTORS + sector)]
    return first - block.pass_row[SECTORS], block.pass_row[np.uint64(SECTORS + sector + 1)] - first


@inlined
def start_of(scratch: Scratch, block: Block, line: int) -> int:
    return int(scratch.starts[np.uint64(line - block.job[FIRST_LINE])])
