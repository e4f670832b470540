"""Submatrices: the blocks of a sector's shards, whose rows and columns have given values in
some bits. A plain buffer is a submatrix of one row.

A *table* lays submatrices end to end, each row by row, and so numbers their words. Any gap is
padding. It starts with two masks, of the row bits and the column bits that vary within a
submatrix, and then has a record for each. Rows and columns are computed as they are needed, so a
remap takes no table of strings.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, trailing_zeros
from qshard.kernels.movement.runs import (
    MOST_RUNS,
    copy_runs,
    get_run,
    prefetch_runs,
    set_run,
    stack_buffer,
    swap_run,
)
from qshard.kernels.strings.numbers import choose, next_string, plain_number_of, plain_string_at
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry, inlined, kernel

SUBMATRICES = -1
"""In place of a mask, it says that an exchange's blocks are a table."""
ROW_MASK, COLUMN_MASK, HEADER_WORDS = range(3)
(
    START,  # the number of its first word
    DOUBLES,
    ADDRESS,  # of the whole matrix
    STRIDE,  # the width of the whole matrix
    WIDTH,
    ROW_VALUE,  # of the row bits outside the mask
    ROW_ONES,  # among the row bits inside the mask
    COLUMN_VALUE,
    COLUMN_ONES,
    RECORD_WORDS,
) = range(10)

WORDS_PER_TICKET = 1 << 15


@inlined
def _record_at(table: Ints, word: int) -> int:
    """Where the last record that starts at or before this word lies in the table."""
    low, high = 0, (len(table) - HEADER_WORDS) // RECORD_WORDS
    while high - low > 1:
        middle = (low + high) >> 1
        if table[HEADER_WORDS + middle * RECORD_WORDS + START] <= word:
            low = middle
        else:
            high = middle
    return HEADER_WORDS + low * RECORD_WORDS


@inlined
def _list_within(
    table: Ints, at: int, word: int, stop: int, runs: int, count: int
) -> tuple[int, int]:
    """`list_runs` for one submatrix.

    Columns that differ only below the lowest bit that is outside the mask are consecutive.
    """
    row_mask, column_mask, width = table[ROW_MASK], table[COLUMN_MASK], table[at + WIDTH]
    column_value, column_ones = table[at + COLUMN_VALUE], table[at + COLUMN_ONES]
    low_bits = trailing_zeros(~column_mask)
    low_mask = (1 << low_bits) - 1
    row, column = divmod(word - table[at + START], width)
    row_string = plain_string_at(row_mask, table[at + ROW_ONES], row)
    first_string = plain_string_at(column_mask, column_ones, 0)
    first_column, string, skipped = plain_number_of(first_string | column_value), first_string, 0
    if column_mask != low_mask:
        string = plain_string_at(column_mask, column_ones, column)
        skipped = plain_number_of(string & low_mask)
    while word < stop and count < MOST_RUNS:
        row = plain_number_of(row_string | table[at + ROW_VALUE])
        address = table[at + ADDRESS] + row * table[at + STRIDE]
        while column < width and word < stop and count < MOST_RUNS:
            start, length = first_column + column, width - column
            if column_mask != low_mask:
                ones = bit_count(string & low_mask)
                start = plain_number_of(string | column_value)
                length = choose(low_bits, ones) - skipped
                last = (string & ~low_mask) | (low_mask & ~(low_mask >> ones))
                string, skipped = next_string(last, column_mask), 0
            length = min(length, stop - word)
            set_run(runs, count, address + start, length)
            count, word, column = count + 1, word + length, column + length
        row_string, string, column = next_string(row_string, row_mask), first_string, 0
    return count, word


@kernel
def list_runs(table: Ints, word: int, stop: int, runs: int) -> tuple[int, int]:
    """List the runs from `word` to `stop`, or as many as fit. Returns their count and their end."""
    at, count = _record_at(table, word), 0
    while word < stop and count < MOST_RUNS:
        start = table[at + START] if at < len(table) else stop
        if word < start:
            set_run(runs, count, 0, min(start, stop) - word)
            count, word = count + 1, min(start, stop)
            continue
        end = min(stop, start + table[at + DOUBLES])
        if word < end:
            count, word = _list_within(table, at, word, end, runs, count)
        at += RECORD_WORDS
    return count, word


@kernel
def list_pairs(
    these: Ints, those: Ints, word: int, stop: int, our_runs: int, their_runs: int
) -> tuple[int, int]:
    """`list_runs` for two tables of equal sizes. Runs are cut so that they match in length."""
    ours, theirs = stack_buffer(), stack_buffer()
    stop = list_runs(those, word, list_runs(these, word, stop, ours)[1], theirs)[1]
    count = this = this_left = that = that_left = 0
    while word < stop:
        if not this_left:
            (this, this_left), ours = get_run(ours, 0), ours + 2
        if not that_left:
            (that, that_left), theirs = get_run(theirs, 0), theirs + 2
        length = min(this_left, that_left)
        set_run(our_runs, count, this, length)
        set_run(their_runs, count, that, length)
        this, this_left = this + length, this_left - length
        that, that_left = that + length, that_left - length
        count, word = count + 1, word + length
    return count, word


@inlined
def is_padding(table: Ints, word: int, stop: int) -> bool:
    at = _record_at(table, stop - 1)
    return bool(at >= len(table) or table[at + START] + table[at + DOUBLES] <= word)


@kernel
def copy_words(table: Ints, word: int, stop: int, buffer: int, to_buffer: bool) -> None:
    """Between these words of the table and consecutive words at the address `buffer`."""
    runs = stack_buffer()
    while word < stop:
        count, end = list_runs(table, word, stop, runs)
        copy_runs(runs, count, buffer, to_buffer)
        word, buffer = end, buffer + end - word


@kernel
def swap_runs(these: int, those: int, first: int, stop: int) -> tuple[int, int]:
    """Swap these runs of two lists, and count the doubles that each gave and that are not zero."""
    given = taken = lead = 0
    fetched = first
    for number in range(first, stop):
        (this, length), (that, _) = get_run(these, number), get_run(those, number)
        prefetch_runs(those, stop, fetched, lead - length)
        fetched, lead = prefetch_runs(these, stop, fetched, lead - length)
        if this:
            ours, theirs = swap_run(this, that, length)
            given, taken = given + ours, taken + theirs
    return given, taken


@entry("void(i8[::1], i8, i8[::1], i8[::1], i8)")
def swap_submatrices(tickets: Ints, thread: int, these: Ints, those: Ints, words: int) -> None:
    our_runs, their_runs = stack_buffer(), stack_buffer()
    while True:
        word = take(tickets) * WORDS_PER_TICKET
        if word >= words:
            return
        stop = min(word + WORDS_PER_TICKET, words)
        while word < stop:
            count, word = list_pairs(these, those, word, stop, our_runs, their_runs)
            swap_runs(our_runs, their_runs, 0, count)
        finish(tickets)
