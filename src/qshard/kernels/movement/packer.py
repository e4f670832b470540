"""The packer: shortens a body of doubles in place, and gives every bit back.

It finds from a sample which *codec* suits the body, so its callers need not know how the values
were rounded. Both codecs take groups of values, and leave a group whole if it does not suit them.
A packed body has its groups, the words beyond the last group, and then its *notes*: a code for
each group, which is 0 if that is whole, and what else the codec needs. See journal/packing.md.
"""

from qshard.kernels.bits import trailing_zeros
from qshard.kernels.movement import exponent_codec, grid_codec
from qshard.kernels.movement.grid_codec import (
    FEWEST_CLASS_BITS,
    FILLS,
    HELD,
    LANE_WORDS,
    MANTISSA_BITS,
    MOST_CLASS_BITS,
)
from qshard.kernels.movement.instructions import (
    read_byte,
    read_vector,
    read_word,
    write_byte,
    write_vector,
    write_word,
)
from qshard.kernels.movement.runs import stack_buffer
from qshard.kernels.vector import LANES
from qshard.numerics.jit import entry, inlined, kernel

WHOLE, EXPONENTS, GRID = range(3)
"""The codecs' numbers. Saved positions hold them."""
_CODEC_BITS = 2
"""A *packing* says how a body was packed: its length, and below that its codec. It is 0 for a body
that is as it was."""

_FEWEST_WORDS = 512
"""A shorter body would not save one packet."""
_SAMPLES, _FIRST_SAMPLES = 64, 16
_MOST_GRID_BITS = 57
"""For a value. With more, the other codec is about as short, and quicker."""
_EXPONENT_GROUP, _GRID_GROUP = exponent_codec.GROUP_WORDS, grid_codec.GROUP_WORDS
_HELD, _FILLS, _CLASS_BITS, _CODES = 0, *range(LANES, LANES + 3)
"""The notes of `GRID`. Each group's code takes two bytes."""


@inlined
def _byte_words(count: int) -> int:
    return (count + 7) >> 3


@inlined
def _grid_notes(words: int) -> int:
    return _CODES + _byte_words(2 * (words // _GRID_GROUP))


@entry("i8(i8)")
def room_for(words: int) -> int:
    """Return how many words a body needs, with the room for its notes."""
    return words + _grid_notes(words)


@entry("i8(i8, i8)")
def length_of(packing: int, words: int) -> int:
    """Return the packed length of a body of so many words."""
    return packing >> _CODEC_BITS if packing else words


@kernel
def _move(source: int, target: int, words: int) -> None:
    for done in range(words):
        word = done if target < source else words - 1 - done
        write_word(target + word, read_word(source + word))


@inlined
def _move_group(source: int, target: int, words: int) -> None:
    if target < source:
        for at in range(0, words, LANES):
            write_vector(target + at, read_vector(source + at))
    elif target > source:
        for at in range(words - LANES, -LANES, -LANES):
            write_vector(target + at, read_vector(source + at))


@inlined
def _close_up(body: int, words: int, group_words: int, cursor: int, notes: int) -> int:
    """Move the last words and the notes to the groups' end, and return the packed length."""
    rest = words % group_words
    _move(body + words - rest, cursor, rest + notes)
    return cursor + rest + notes - body


@inlined
def _open_up(body: int, words: int, group_words: int, length: int, notes: int) -> int:
    """Undo `_close_up`, and return the cursor. It lies before the body if the length is wrong."""
    rest = words % group_words
    if not rest + notes <= length <= words + notes:
        return body - 1
    _move(body + length - rest - notes, body + words - rest, rest + notes)
    return body + length - rest - notes


@inlined
def _sampled(sample: int, words: int) -> int:
    return (((sample * 0x9E37) & 0xFFFF) * words) >> 16


@inlined
def _looks_rounded(body: int, words: int) -> bool:
    """Mantissas that are not rounded end in one zero on average."""
    spare_zeros = 0
    for sample in range(_FIRST_SAMPLES):
        word = read_word(body + _sampled(sample, words))
        spare_zeros += trailing_zeros(word | 1 << MANTISSA_BITS) - 2 if word << 1 else 0
    return spare_zeros >= 0


@inlined
def _grid_code(notes: int, group: int) -> int:
    return int(read_byte(notes + _CODES, 2 * group) | read_byte(notes + _CODES, 2 * group + 1) << 8)


@inlined
def _sampled_bits(body: int, words: int, class_bits: int) -> int:
    """Return the bits that `_SAMPLES` values take on average, in groups that are not whole."""
    bits = values = 0
    for sample in range(_SAMPLES):
        at = _sampled(sample, words - words % _GRID_GROUP)
        code = _grid_code(body + words, at // _GRID_GROUP)
        if code:
            bits += grid_codec.bits_of(read_word(body + at), code, class_bits)
            values += 1
    return _SAMPLES * bits // values if values else _SAMPLES * 64


@kernel
def _pack_on_grid(body: int, words: int) -> int:
    """Return the length, or 0 with the body as it was if the other codec would do better."""
    groups, notes, on_grid = words // _GRID_GROUP, body + words, 0
    write_word(notes + _grid_notes(words) - 1, 0)
    for group in range(groups):
        code = grid_codec.code_of_group(body + group * _GRID_GROUP)
        write_byte(notes + _CODES, 2 * group, code)
        write_byte(notes + _CODES, 2 * group + 1, code >> 8)
        on_grid += _GRID_GROUP if code else 0
    fewest, class_bits = _SAMPLES * 64, 0
    for tried in range(FEWEST_CLASS_BITS, MOST_CLASS_BITS + 1):
        bits = _sampled_bits(body, words, tried)
        if bits < fewest:
            fewest, class_bits = bits, tried
    if on_grid * fewest // _SAMPLES + 64 * (room_for(words) - on_grid) > _MOST_GRID_BITS * words:
        return 0
    lanes, cursor = stack_buffer(), body
    for word in range(LANE_WORDS):
        write_word(lanes + word, 0)
    for group in range(groups):
        source, code = body + group * _GRID_GROUP, _grid_code(notes, group)
        if code:
            cursor = grid_codec.encode_group(source, cursor, lanes, code, class_bits)
        else:
            _move_group(source, cursor, _GRID_GROUP)
            cursor += _GRID_GROUP
    for lane in range(LANES):
        write_word(notes + _HELD + lane, read_word(lanes + HELD + lane))
        write_byte(notes + _FILLS, lane, read_word(lanes + FILLS + lane))
    write_word(notes + _CLASS_BITS, class_bits)
    return _close_up(body, words, _GRID_GROUP, cursor, _grid_notes(words))


@kernel
def _unpack_from_grid(body: int, words: int, length: int) -> bool:
    notes, lanes = body + words, stack_buffer()
    cursor = _open_up(body, words, _GRID_GROUP, length, _grid_notes(words))
    class_bits = read_word(notes + _CLASS_BITS)
    if cursor < body or not FEWEST_CLASS_BITS <= class_bits <= MOST_CLASS_BITS:
        return False
    for lane in range(LANES):
        write_word(lanes + HELD + lane, read_word(notes + _HELD + lane))
        write_word(lanes + FILLS + lane, read_byte(notes + _FILLS, lane) & 63)
    for group in range(words // _GRID_GROUP - 1, -1, -1):
        target, code = body + group * _GRID_GROUP, _grid_code(notes, group)
        if code:
            cursor = grid_codec.decode_group(target, cursor, body, lanes, code, class_bits)
        elif cursor >= body + _GRID_GROUP:
            cursor -= _GRID_GROUP
            _move_group(cursor, target, _GRID_GROUP)
        else:
            return False
    left = 0
    for lane in range(LANES):
        left |= read_word(lanes + FILLS + lane)
    return cursor == body and not left


@kernel
def _pack_exponents(body: int, words: int) -> int:
    """Return the length, or 0 with the body as it was if no group suits the codec."""
    groups, codes, cursor = words // _EXPONENT_GROUP, body + words, body
    write_word(codes + _byte_words(groups) - 1, 0)
    for group in range(groups):
        source = body + group * _EXPONENT_GROUP
        code = exponent_codec.code_of_group(source)
        write_byte(codes, group, code)
        if code:
            exponent_codec.encode_group(source, cursor)
        else:
            _move_group(source, cursor, _EXPONENT_GROUP)
        cursor += exponent_codec.PACKED_WORDS if code else _EXPONENT_GROUP
    if cursor == body + groups * _EXPONENT_GROUP:
        return 0
    return _close_up(body, words, _EXPONENT_GROUP, cursor, _byte_words(groups))


@kernel
def _unpack_exponents(body: int, words: int, length: int) -> bool:
    groups, codes = words // _EXPONENT_GROUP, body + words
    cursor = _open_up(body, words, _EXPONENT_GROUP, length, _byte_words(groups))
    for group in range(groups - 1, -1, -1):
        target, code = body + group * _EXPONENT_GROUP, read_byte(codes, group)
        cursor -= exponent_codec.PACKED_WORDS if code else _EXPONENT_GROUP
        if cursor < body:
            return False
        if code:
            exponent_codec.decode_group(cursor, target, code)
        else:
            _move_group(cursor, target, _EXPONENT_GROUP)
    return cursor == body


@entry("i8(i8, i8)")
def encode(body: int, words: int) -> int:
    """Pack the words at an address, which has `room_for` them, and return their packing."""
    if words < _FEWEST_WORDS:
        return WHOLE
    length = _pack_on_grid(body, words) if _looks_rounded(body, words) else 0
    if length:
        return length << _CODEC_BITS | GRID
    length = _pack_exponents(body, words)
    return length << _CODEC_BITS | EXPONENTS if length else WHOLE


@entry("b1(i8, i8, i8)")
def decode(body: int, words: int, packing: int) -> bool:
    """Undo `encode`, in as much room. False if the packing and the notes do not fit the body."""
    codec, length = packing % (1 << _CODEC_BITS), length_of(packing, words)
    if codec == GRID:
        return _unpack_from_grid(body, words, length)
    if codec == EXPONENTS:
        return _unpack_exponents(body, words, length)
    return packing == WHOLE
