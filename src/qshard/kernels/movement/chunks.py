"""Packing some rows of a list of blocks into a *chunk* for a peer, and unpacking them there.

A chunk's body is *dense*, and holds the rows as they are. Or it is *sparse*: one byte for each row
says which of its doubles are not zero, and those doubles follow. A sparse body of only zeros is
empty. Each transport puts a header of its own before the body.

A *spec* is an array that says how to label the chunks of an exchange and how to walk its blocks.
Submatrices are *staged*: their words pass through a small buffer, which is then walked as a block.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit, next_within
from qshard.kernels.movement.blocks import (
    PREFETCH_ROWS,
    Strides,
    is_contiguous,
    prefetch_row,
    read_row,
    split_mask,
    write_row,
)
from qshard.kernels.movement.checksum import Checksum, add_row, new_checksum
from qshard.kernels.movement.compaction import read_expanded, write_compressed
from qshard.kernels.movement.instructions import (
    lanes_with,
    prefetch_line,
    read_byte,
    read_vector,
    splat_word,
    write_byte,
    write_non_temporal,
    write_vector,
)
from qshard.kernels.movement.runs import STACK_WORDS, stack_buffer
from qshard.kernels.movement.submatrices import SUBMATRICES, copy_words, is_padding
from qshard.kernels.vector import select
from qshard.numerics.jit import entry, inlined

EPOCH, STEP, REMAP, LABEL_WORDS = range(4)
"""A spec starts with the *label*, which both ends of an exchange must agree on."""
MASK, FLIP, SIGNIFICANT, SPEC_WORDS = range(LABEL_WORDS, LABEL_WORDS + 4)
"""`FLIP` is XORed into the index when reading. A word with no `SIGNIFICANT` bit counts as zero."""

DENSE = -1
"""The *size* of a dense body. That of a sparse one is its length in words."""

_SAMPLED_ROWS = 8
_STAGED_ROWS = STACK_WORDS // 8


@inlined
def _flag_words(rows: int) -> int:
    return (rows + 7) >> 3


@inlined
def body_capacity(rows: int) -> int:
    """The most words that a body can need, in whole cache lines."""
    return 8 * rows + ((_flag_words(rows) + 7) & -8)


@inlined
def body_words(rows: int, size: int) -> int:
    return 8 * rows if size == DENSE else size


@inlined
def _enter_block(
    blocks: Ints, rows: int, first: int, done: int, count: int
) -> tuple[int, int, int, int]:
    """The next row's block and index, the index to prefetch, and `done` at that block's end."""
    row, row_bits = first + done, bit_count(rows)
    block = row >> row_bits
    stop = min(count, ((block + 1) << row_bits) - first)
    return blocks[block], deposit(row, rows), deposit(row + PREFETCH_ROWS, rows), stop


@inlined
def _walk_of(spec: Ints, flip: int) -> tuple[Strides, int]:
    return split_mask(STACK_WORDS - 1 if spec[MASK] == SUBMATRICES else spec[MASK], flip)


@inlined
def _looks_sparse(spec: Ints, blocks: Ints, first: int, count: int, stage: int) -> bool:
    strides, rows = _walk_of(spec, spec[FLIP])
    values = 0
    for sample in range(_SAMPLED_ROWS):
        row = first + ((((sample * 0x9E37) & 0xFFFF) * count) >> 16)
        address = stage
        if spec[MASK] == SUBMATRICES:
            copy_words(blocks, 8 * row, 8 * row + 8, stage, True)
        else:
            address = blocks[row >> bit_count(rows)] + (deposit(row, rows) ^ spec[FLIP])
        values += bit_count(lanes_with(read_row(address, strides), spec[SIGNIFICANT]))
    return values <= 7 * _SAMPLED_ROWS


@inlined
def pack_with_checksum(
    spec: Ints, blocks: Ints, first: int, count: int, body: int, non_temporal: bool
) -> tuple[int, Checksum]:
    """Write `count` rows from row `first` to the address `body`. Returns its size and checksum.

    `non_temporal` writes past the cache, which is faster if another core reads the data next.
    """
    flip, significant = spec[FLIP], spec[SIGNIFICANT]
    (strides, rows), stage = _walk_of(spec, flip), stack_buffer()
    sparse = _looks_sparse(spec, blocks, first, count, stage)
    cursor = start = body + (_flag_words(count) if sparse else 0)
    checksum = new_checksum()
    done = 0
    while done < count:
        if spec[MASK] == SUBMATRICES:
            base, index, ahead, stop = stage, 0, 0, min(count, done + _STAGED_ROWS)
            copy_words(blocks, 8 * (first + done), 8 * (first + stop), stage, True)
        else:
            base, index, ahead, stop = _enter_block(blocks, rows, first, done, count)
        for position in range(done, stop):
            prefetch_row(base + (ahead ^ flip), strides)
            row = read_row(base + (index ^ flip), strides)
            if sparse:
                lanes = lanes_with(row, significant)
                row = select(lanes, row, splat_word(0))
                write_byte(body, position, lanes)
                write_compressed(cursor, row, lanes)
                cursor += bit_count(lanes)
            elif non_temporal:
                write_non_temporal(cursor, row)
                cursor += 8
            else:
                write_vector(cursor, row)
                cursor += 8
            checksum = add_row(checksum, row)
            index, ahead = next_within(index, rows), next_within(ahead, rows)
        done = stop
    if not sparse:
        return DENSE, checksum
    return (cursor - body if cursor > start else 0), checksum


@inlined
def unpack_with_checksum(
    spec: Ints, blocks: Ints, first: int, count: int, body: int, size: int, non_temporal: bool
) -> tuple[bool, Checksum]:
    """Write a body's rows into the blocks. Returns whether they filled it, and their checksum."""
    (strides, rows), stage = _walk_of(spec, 0), stack_buffer()
    cursor, end = body + (_flag_words(count) if size > 0 else 0), body + body_words(count, size)
    for line in range(body, min(body + 8 * PREFETCH_ROWS, end), 8):
        prefetch_line(line)
    checksum = new_checksum()
    done = 0
    while done < count:
        if spec[MASK] == SUBMATRICES:
            base, index, ahead, stop = stage, 0, 0, min(count, done + _STAGED_ROWS)
        else:
            base, index, ahead, stop = _enter_block(blocks, rows, first, done, count)
        past_cache = non_temporal and is_contiguous(strides) and base % 8 == 0 and base != stage
        for position in range(done, stop):
            prefetch_line(min(cursor + 8 * PREFETCH_ROWS, end - 1))
            if size == DENSE:
                row = read_vector(cursor)
                cursor += 8
            else:
                lanes = read_byte(body, position) if size else 0
                row = read_expanded(cursor, lanes)
                cursor += bit_count(lanes)
            if past_cache:
                write_non_temporal(base + index, row)
            else:
                prefetch_row(base + ahead, strides)
                write_row(base + index, strides, row)
            checksum = add_row(checksum, row)
            index, ahead = next_within(index, rows), next_within(ahead, rows)
        if base == stage:
            copy_words(blocks, 8 * (first + done), 8 * (first + stop), stage, False)
        done = stop
    return cursor == end, checksum


@entry("i8(i8[::1], i8[::1], i8, i8, i8)")
def pack(spec: Ints, blocks: Ints, first: int, count: int, body: int) -> int:
    """For a transport that checks chunks itself. The compiler drops the unused checksum."""
    if spec[MASK] == SUBMATRICES:
        if is_padding(blocks, 8 * first, 8 * (first + count)):
            return 0
        if not _looks_sparse(spec, blocks, first, count, body):
            copy_words(blocks, 8 * first, 8 * (first + count), body, True)
            return DENSE
    return pack_with_checksum(spec, blocks, first, count, body, False)[0]


@entry("b1(i8[::1], i8[::1], i8, i8, i8, i8, b1)")
def unpack(
    spec: Ints, blocks: Ints, first: int, count: int, body: int, size: int, non_temporal: bool
) -> bool:
    """The reverse of `pack`. Submatrices are never written past the cache."""
    if spec[MASK] == SUBMATRICES:
        if size == DENSE:
            copy_words(blocks, 8 * first, 8 * (first + count), body, False)
            return True
        if is_padding(blocks, 8 * first, 8 * (first + count)):
            return size == 0
    return unpack_with_checksum(spec, blocks, first, count, body, size, non_temporal)[0]
