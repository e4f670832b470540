"""The chunk: some rows of a list of blocks, packed for a peer. Both transports carry these.

A header of 8 words is followed by the rows, or if many doubles are zero, by one byte for each
row that says which are not, and then those doubles. The checksum is of the rows themselves, so
it is made while packing and checked while unpacking, at no further trip through the data.

A *route* is an array that says how to walk the blocks and how to label the chunks.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit, next_within
from qshard.kernels.movement.blocks import (
    PREFETCH_ROWS,
    is_contiguous,
    prefetch_row,
    read_row,
    split_mask,
    write_row,
)
from qshard.kernels.movement.instructions import (
    add_words,
    compress,
    expand,
    lanes_with,
    mix,
    mix_lanes,
    multiply_halves,
    prefetch_line,
    read_byte,
    read_vector,
    read_word,
    splat_word,
    write_byte,
    write_past_cache,
    write_vector,
    write_word,
)
from qshard.kernels.vector import Vector, select
from qshard.numerics.jit import entry, inlined

# The route and the header both start with the label.
EPOCH, STEP, REMAP = range(3)
MASK, FLIP, SIGNIFICANT, DAMAGE, ROUTE_WORDS = range(3, 8)
"""`FLIP` is XORed into the index when reading. A word with no `SIGNIFICANT` bit counts as zero.
`DAMAGE` asks for one damaged chunk, on behalf of a fault point."""
NUMBER, VALUES, SUM, PRODUCT_SUM, SEAL, HEADER_WORDS = range(3, 9)
"""`VALUES` counts the doubles that are not zero, or is `_DENSE`. `SEAL` hashes the header."""

_DENSE = -1
_KEY_STEP = 0x61C8864680B583EB
_SAMPLED_ROWS = 8

Checksum = tuple[Vector, Vector, Vector]


@inlined
def _flag_words(rows: int) -> int:
    return (rows + 7) >> 3


@inlined
def capacity(rows: int) -> int:
    """The most words that a chunk can need, in whole cache lines."""
    return HEADER_WORDS + 8 * rows + ((_flag_words(rows) + 7) & -8)


@inlined
def _length(rows: int, values: int) -> int:
    if values == _DENSE:
        return HEADER_WORDS + 8 * rows
    return HEADER_WORDS + (_flag_words(rows) + values if values else 0)


@inlined
def _new_checksum() -> Checksum:
    return splat_word(0), splat_word(0), splat_word(_KEY_STEP)


@inlined
def _absorb(checksum: Checksum, row: Vector) -> Checksum:
    """The plain sum catches any change to one word. Keyed products catch the rest, order too."""
    total, products, key = checksum
    products = add_words(products, multiply_halves(add_words(row, key)))
    return add_words(total, row), products, add_words(key, splat_word(_KEY_STEP))


@inlined
def label_of(route: Ints) -> int:
    return int(mix(mix(mix(1, route[EPOCH]), route[STEP]), route[REMAP]))


@inlined
def _seal(chunk: int) -> int:
    state = 1
    for word in range(SEAL):
        state = mix(state, read_word(chunk + word))
    return state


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
def _looks_sparse(route: Ints, blocks: Ints, first: int, count: int) -> bool:
    strides, rows = split_mask(route[MASK], route[FLIP])
    values = 0
    for sample in range(_SAMPLED_ROWS):
        row = first + (((sample * 0x9E37 & 0xFFFF) * count) >> 16)
        address = blocks[row >> bit_count(rows)] + (deposit(row, rows) ^ route[FLIP])
        values += bit_count(lanes_with(read_row(address, strides), route[SIGNIFICANT]))
    return values <= 5 * _SAMPLED_ROWS


@entry("i8(i8[::1], i8[::1], i8, i8, i8, i8, b1)")
def pack(
    route: Ints, blocks: Ints, first: int, count: int, chunk: int, number: int, cold: bool
) -> int:
    """Write `count` rows from row `first` to the address `chunk`. Returns its length in words.

    `cold` writes past the cache, which is faster if another core reads the data next.
    """
    flip, significant = route[FLIP], route[SIGNIFICANT]
    strides, rows = split_mask(route[MASK], flip)
    sparse = _looks_sparse(route, blocks, first, count)
    body = chunk + HEADER_WORDS
    cursor = start = body + (_flag_words(count) if sparse else 0)
    checksum = _new_checksum()
    done = 0
    while done < count:
        base, index, ahead, stop = _enter_block(blocks, rows, first, done, count)
        for position in range(done, stop):
            prefetch_row(base + (ahead ^ flip), strides)
            row = read_row(base + (index ^ flip), strides)
            if sparse:
                lanes = lanes_with(row, significant)
                row = select(lanes, row, splat_word(0))
                write_byte(body, position, lanes)
                write_vector(cursor, compress(row, lanes))
                cursor += bit_count(lanes)
            elif cold:
                write_past_cache(cursor, row)
                cursor += 8
            else:
                write_vector(cursor, row)
                cursor += 8
            checksum = _absorb(checksum, row)
            index, ahead = next_within(index, rows), next_within(ahead, rows)
        done = stop
    values = cursor - start if sparse else _DENSE
    for word in range(NUMBER):
        write_word(chunk + word, route[word])
    write_word(chunk + NUMBER, number)
    write_word(chunk + VALUES, values)
    write_word(chunk + SUM, mix_lanes(checksum[0]))
    write_word(chunk + PRODUCT_SUM, mix_lanes(checksum[1]))
    write_word(chunk + SEAL, _seal(chunk))
    length = _length(count, values)
    if route[DAMAGE]:
        route[DAMAGE] = 0
        write_word(chunk + length - 1, read_word(chunk + length - 1) ^ 1)
    return length


@entry("i8(i8[::1], i8, i8, i8)")
def checked_length(route: Ints, count: int, chunk: int, number: int) -> int:
    """The chunk's length in words, from its header. Zero unless it is the expected one, intact."""
    values = read_word(chunk + VALUES)
    expected = read_word(chunk + NUMBER) == number and _DENSE <= values <= 8 * count
    for word in range(NUMBER):
        expected &= read_word(chunk + word) == route[word]
    return _length(count, values) if expected and read_word(chunk + SEAL) == _seal(chunk) else 0


@entry("b1(i8[::1], i8[::1], i8, i8, i8, b1)")
def unpack(route: Ints, blocks: Ints, first: int, count: int, chunk: int, cold: bool) -> bool:
    """Write the chunk's rows into the blocks, and say whether they were intact."""
    strides, rows = split_mask(route[MASK], 0)
    values = read_word(chunk + VALUES)
    body = chunk + HEADER_WORDS
    cursor, end = body + (_flag_words(count) if values > 0 else 0), chunk + _length(count, values)
    for line in range(body, min(body + 8 * PREFETCH_ROWS, end), 8):
        prefetch_line(line)
    checksum = _new_checksum()
    done = 0
    while done < count:
        base, index, ahead, stop = _enter_block(blocks, rows, first, done, count)
        past_cache = cold and is_contiguous(strides) and base % 8 == 0
        for position in range(done, stop):
            prefetch_line(min(cursor + 8 * PREFETCH_ROWS, end - 1))
            if values == _DENSE:
                row = read_vector(cursor)
                cursor += 8
            else:
                lanes = read_byte(body, position) if values else 0
                row = expand(cursor, lanes)
                cursor += bit_count(lanes)
            if past_cache:
                write_past_cache(base + index, row)
            else:
                prefetch_row(base + ahead, strides)
                write_row(base + index, strides, row)
            checksum = _absorb(checksum, row)
            index, ahead = next_within(index, rows), next_within(ahead, rows)
        done = stop
    return bool(
        cursor == end
        and read_word(chunk + SUM) == mix_lanes(checksum[0])
        and read_word(chunk + PRODUCT_SUM) == mix_lanes(checksum[1])
    )
