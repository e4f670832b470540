"""Finds where a block's rows and runs of columns lie in a rank's vectors, and how to copy them."""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.instructions import set_entry
from qshard.kernels.sector.gates.patterns import label_at, run_bits_of
from qshard.kernels.strings.numbers import count_below, number_after, number_of
from qshard.kernels.vector import LANE_BITS, LANES, word
from qshard.numerics.jit import inlined, kernel

PlaceTables = tuple[Ints, Ints, Ints]
"""The shards, the number of the matrix with given counts, and the string table of the rows."""


@inlined
def _list_runs(sizes: Ints, row: Ints, kind: int, words: Ints, runs: Ints) -> int:
    """The runs of adjacent columns that make up a submatrix. Returns the words written."""
    run_bits, counts = run_bits_of(row), words[sizes[t.COLUMN_COUNTS] :]
    ones, label = kind >> sizes[t.LABEL_BITS], kind & ((1 << sizes[t.LABEL_BITS]) - 1)
    length, slot = 0, words[t.FIRST_SLOTS + kind]
    for number in range(1 << (bit_count(row[t.TILE_COLUMNS]) - run_bits)):
        upper = word(words, sizes[t.UPPER_STRINGS] + number)
        low_ones, low_label = ones - bit_count(upper), label ^ label_at(sizes, row, upper)
        columns = count_below(counts, run_bits, low_ones, low_label)
        if columns:
            for lane in range(LANES):
                string = upper | words[t.LANE_COLUMNS + lane]
                runs[length + lane] = number_after(counts, low_ones, low_label, string)
            runs[length + LANES], runs[length + LANES + 1] = slot, columns
            slot, length = slot + columns, length + t.RUN_WORDS
    return length


@inlined
def _are_adjacent(words: Ints, runs: Ints) -> bool:
    """Whether the lanes of a submatrix with one column are 8 adjacent columns of one matrix."""
    adjacent = True
    for lane in range(1, LANES):
        adjacent &= words[t.LANE_ROWS + lane] == words[t.LANE_ROWS]
        adjacent &= words[t.LANE_MATRICES + lane] == words[t.LANE_MATRICES]
        adjacent &= runs[lane] == runs[0] + lane
    return adjacent


@inlined
def _list_rows(
    sizes: Ints,
    kind: int,
    lanes: int,
    step: int,
    table: Ints,
    runs: Ints,
    words: Ints,
    starts: Ints,
) -> None:
    """For so many lanes, with `step` words for a row. The imaginary parts are further rows.

    Rows start at their first run, so that those of the next submatrix can be prefetched.
    """
    strings = words[sizes[t.ROW_STRINGS] + words[t.FIRST_ROWS + kind] :]
    height = words[t.HEIGHTS + kind]
    for lane in range(lanes):
        origin, stride = words[t.LANE_MATRICES + lane] + runs[lane], words[t.LANE_WIDTHS + lane]
        for run in range(len(runs) - t.RUN_WORDS + lane, -1, -t.RUN_WORDS):
            runs[run] -= runs[lane]
        spectators, own = words[t.LANE_ROWS + lane], starts[lane:]
        for each in range(height):
            number = number_of(table, spectators | word(strings, each))
            set_entry(own, each * step, origin + stride * number)
        for each in range(height * (sizes[t.PLANES] - 1)):
            start = word(own, each * step) + words[t.LANE_PLANES + lane]
            set_entry(own, (height + each) * step, start)


@inlined
def set_start(sizes: Ints, submatrix: Ints, start: int, words: Ints) -> None:
    ones = submatrix[t.COLUMN_KIND] >> sizes[t.LABEL_BITS]
    words[sizes[t.SUBMATRIX_STARTS] + submatrix[t.ROW_KIND] * t.MOST_ONES + ones] = start


@inlined
def _find_matrices(sizes: Ints, submatrix: Ints, places: PlaceTables, words: Ints) -> None:
    """The stored matrix in which each lane has this submatrix."""
    shards, matrix_numbers, _ = places
    for lane in range(LANES):
        matrix = matrix_numbers[
            words[t.LANE_ROW_ONES + lane] + (submatrix[t.ROW_KIND] >> sizes[t.LABEL_BITS]),
            words[t.LANE_COLUMN_ONES + lane] + (submatrix[t.COLUMN_KIND] >> sizes[t.LABEL_BITS]),
        ]
        shard, first = words[t.LANE_SHARDS + lane], t.MATRICES + t.MATRIX_WORDS * matrix
        words[t.LANE_MATRICES + lane] = shards[shard, first + t.OFFSET]
        words[t.LANE_WIDTHS + lane] = shards[shard, first + t.STRIDE]
        words[t.LANE_PLANES + lane] = shards[shard, first + t.PLANE_DOUBLES]


@kernel
def list_offsets(
    sizes: Ints, row: Ints, submatrices: Ints, places: PlaceTables, words: Ints
) -> None:
    """For the first lane's block, to rotate it in place. The lists take the room of a copy.

    A submatrix starts with the offset of each column in a row, and then has that of each row.
    The distance to its imaginary parts stands before them.
    """
    start, runs, slots = sizes[t.BLOCKS] + 1, words[sizes[t.RUNS] :], words[sizes[t.READ_SLOTS] :]
    for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
        own = submatrices[number:]
        _find_matrices(sizes, own, places, words)
        length, width = (
            _list_runs(sizes, row, own[t.COLUMN_KIND], words, runs),
            words[t.WIDTHS + own[t.COLUMN_KIND]],
        )
        _list_rows(
            sizes, own[t.ROW_KIND], 1, 1, places[2], runs[:length], words, words[start + width :]
        )
        for run in range(0, length, t.RUN_WORDS):
            for column in range(runs[run + LANES + 1]):
                position = word(slots, runs[run + LANES] + column) >> (
                    LANE_BITS + sizes[t.VECTORS] - 1
                )
                set_entry(words, start + position, runs[run] + column)
        words[start - 1], own[t.START] = words[t.LANE_PLANES], start
        set_start(sizes, own, start, words)
        start += width + sizes[t.PLANES] * words[t.HEIGHTS + own[t.ROW_KIND]] + 1


@kernel
def locate_block(
    sizes: Ints, row: Ints, submatrices: Ints, places: PlaceTables, words: Ints, lanes: int
) -> None:
    """Complete the list of submatrices, and enter them in SUBMATRIX_STARTS.

    More `lanes` than a vector has fill several blocks, and must be adjacent columns.
    """
    start = first_row = first_run = 0
    for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
        own = submatrices[number:]
        row_kind, column_kind = own[t.ROW_KIND], own[t.COLUMN_KIND]
        _find_matrices(sizes, own, places, words)
        runs, width = words[sizes[t.RUNS] + first_run :], words[t.WIDTHS + column_kind]
        length = _list_runs(sizes, row, column_kind, words, runs)
        squares = length // t.RUN_WORDS + width // LANES + 1
        method, listed, step = t.BY_SQUARES, LANES, LANES
        if width == 1 and _are_adjacent(words, runs):
            method, listed, step = t.BY_LINES, 1, 1
        elif lanes * width < sizes[t.SQUARE_COST] * squares:
            method, listed = t.BY_LANE, lanes
        starts = words[sizes[t.ROW_STARTS] + first_row :]
        _list_rows(sizes, row_kind, listed, step, places[2], runs[:length], words, starts)
        height = sizes[t.PLANES] * words[t.HEIGHTS + row_kind]
        own[t.START], own[t.METHOD] = start, method
        own[t.FIRST_ROW], own[t.END_ROW] = first_row, first_row + step * height
        own[t.FIRST_RUN], own[t.END_RUN] = first_run, first_run + length
        set_start(sizes, own, start, words)
        start += LANES * sizes[t.VECTORS] * height * width
        first_row, first_run = own[t.END_ROW], own[t.END_RUN]
