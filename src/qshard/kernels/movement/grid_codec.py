"""The packer's codec for doubles on a grid: each takes only its bits above the grid's step.

A *group* of 16 vectors is stored as small floating-point numbers. A value's *class*, of 2 to 4
bits, says how far its exponent lies below the group's largest. Its sign and its mantissa down to
the grid follow. The lowest class is subnormal, so it holds all smaller values and zero.

Each lane fills words of its own with these bits, and full words of all lanes go to one stream.
The decoder runs backwards, so it needs each word just where the encoder gave it up. Both
therefore work in place.

A group's *code* has the stored exponent of the coarsest step that divides all its values, and its
*height*: how far the largest exponent lies above that one.
"""

from typing import Any, NamedTuple

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.movement.compaction import (
    PART,
    PART_LANES,
    PARTS,
    count_of,
    load_chosen,
    load_part,
    store_chosen,
    store_part,
)
from qshard.kernels.vector import LANES, call_llvm, instruction
from qshard.numerics.jit import inlined

_ROWS = 16
GROUP_WORDS = LANES * _ROWS
MANTISSA_BITS = 52
FEWEST_CLASS_BITS, MOST_CLASS_BITS = 2, 4
_MOST_HEIGHT = MANTISSA_BITS + 2
"""With more, the lowest class might not fit a mantissa."""
_HEIGHT_BITS = 6
_FINEST_STEP, _COARSEST_STEP = 64, 1023
"""Near the subnormal doubles, arithmetic depends on the CPU's mode. A code has 16 bits."""
HELD, FILLS, LANE_WORDS = range(0, 3 * LANES, LANES)
"""Between groups, two vectors hold each lane's unfinished word, and its number of bits."""

_SIGN, _EXPONENT = -(1 << 63), 0x7FF << MANTISSA_BITS
_I32, _I64, _int = ir.IntType(32), ir.IntType(64), types.int64
_pair = types.UniTuple(_int, 2)
_REALS = ir.VectorType(ir.DoubleType(), PART_LANES)
_HALVES = ir.VectorType(_I32, 2 * PART_LANES)


def _all(builder: Any, word: Any) -> Any:
    if isinstance(word, int):
        return PART([word] * PART_LANES)
    first = builder.insert_element(PART(None), word, _I32(0))
    return builder.shuffle_vector(first, first, ir.VectorType(_I32, PART_LANES)(None))


def _as_reals(builder: Any, operation: Any, *operands: Any) -> Any:
    result = operation(*(builder.bitcast(each, _REALS) for each in operands))
    return builder.bitcast(result, PART)


def _extreme(builder: Any, name: str, a: Any, b: Any) -> Any:
    """Of each half of a word by itself, which is all that AVX2 can do in one instruction."""
    halves = (builder.bitcast(each, _HALVES) for each in (a, b))
    found = call_llvm(builder, f"llvm.{name}.v{2 * PART_LANES}i32", _HALVES, *halves)
    return builder.bitcast(found, PART)


def _extreme_exponent(builder: Any, name: str, words: Any) -> Any:
    exponents = builder.lshr(words, _all(builder, MANTISSA_BITS))
    short = builder.trunc(exponents, ir.VectorType(_I32, PART_LANES))
    found = call_llvm(builder, f"llvm.vector.reduce.{name}.v{PART_LANES}i32", _I32, short)
    return builder.zext(found, _I64)


def _size_of(builder: Any, words: Any) -> Any:
    return builder.and_(words, _all(builder, ~_SIGN))


def _power_of_two(builder: Any, exponent: Any) -> Any:
    return _all(builder, builder.shl(exponent, _I64(MANTISSA_BITS)))


@instruction(_pair, _int)
def _exponents_of_group(builder: Any, address: Any) -> Any:
    """Return the exponent just below that of the lowest bit set, and the largest exponent."""
    ones = lowest = _all(builder, -1)
    largest = PART(None)
    for offset in range(0, GROUP_WORDS, PART_LANES):
        size = _size_of(builder, load_part(builder, address, offset))
        before = builder.add(size, ones)  # That takes zeros out of the minimum.
        others = builder.and_(size, builder.or_(before, _all(builder, _EXPONENT)))
        last_bit = _as_reals(builder, builder.fsub, size, others)  # It is 0 for a power of two.
        own = _extreme(builder, "umin", before, builder.add(last_bit, ones))
        lowest = _extreme(builder, "umin", lowest, own)
        largest = _extreme(builder, "umax", largest, size)
    found = _extreme_exponent(builder, "umin", lowest), _extreme_exponent(builder, "umax", largest)
    return cgutils.pack_array(builder, found)


@inlined
def code_of_group(address: int) -> int:
    """Return 0 if the values lie on no grid that is of use."""
    below, largest = _exponents_of_group(address)
    step = min(below + 1, _COARSEST_STEP)
    height = max(largest - step, 0)
    fits = step >= _FINEST_STEP and height <= _MOST_HEIGHT
    return int(step << _HEIGHT_BITS | height) if fits else 0


@inlined
def _step_and_least(code: int, class_bits: int) -> tuple[int, int]:
    """Return the exponents of a group's step, and of its least normal value."""
    step, height = divmod(code, 1 << _HEIGHT_BITS)
    return step, step + max(height + 2 - (1 << class_bits), 0)


@inlined
def bits_of(word: int, code: int, class_bits: int) -> int:
    """Return how many bits a value takes in its group."""
    step, least = _step_and_least(code, class_bits)
    return class_bits + 1 + max((word & _EXPONENT) >> MANTISSA_BITS, least) - step


class _Format(NamedTuple):
    """That of one group's values, in each lane."""

    least_normal: Any
    """As a double. It is added to a smaller value, which then stands in the mantissa."""
    no_bits: Any
    """An exponent less this is the number of bits of a sign and a mantissa."""
    no_class: Any
    """An exponent less this is the class, unless the value is subnormal."""
    class_bits: Any
    all_class_bits: Any
    """Of a lane's classes together."""


def _format_of(builder: Any, exponents: Any, class_bits: Any) -> _Format:
    step, least = cgutils.unpack_tuple(builder, exponents)
    below = (builder.sub(each, _I64(1)) for each in (step, least))
    counts = *below, class_bits, builder.mul(class_bits, _I64(_ROWS))
    return _Format(_power_of_two(builder, least), *(_all(builder, each) for each in counts))


class _Stream:
    """Emits code that adds bits to each lane, or takes the last ones back. Bits lie at the top."""

    def __init__(self, builder: Any, lanes: Any, cursor: Any) -> None:
        self._builder, self._lanes, self._cursor = builder, lanes, cursor
        self._held = {part: load_part(builder, lanes, HELD + part) for part in PARTS}
        self._fills = {part: load_part(builder, lanes, FILLS + part) for part in PARTS}

    def push(self, part: int, bits: Any, count: Any) -> None:
        """All bits below the first `count` must be zero."""
        builder, fill = self._builder, self._fills[part]
        held = builder.or_(self._held[part], builder.lshr(bits, fill))
        total = builder.add(fill, count)
        is_full = builder.icmp_signed(">", total, _all(builder, 63))
        store_chosen(builder, self._cursor, held, is_full)
        self._cursor = builder.add(self._cursor, count_of(builder, is_full))
        rest = call_llvm(builder, f"llvm.fshr.v{PART_LANES}i64", PART, bits, PART(None), fill)
        self._held[part] = builder.select(is_full, rest, held)
        self._fills[part] = builder.and_(total, _all(builder, 63))

    def pop(self, part: int, count: Any, start: Any) -> Any:
        """The bits below the first `count` are arbitrary. Nothing before `start` is read."""
        builder, later = self._builder, self._held[part]
        left = builder.sub(self._fills[part], count)
        is_short = builder.icmp_signed("<", left, PART(None))
        self._cursor = builder.sub(self._cursor, count_of(builder, is_short))
        address = call_llvm(builder, "llvm.smax.i64", _I64, self._cursor, start)
        held = self._held[part] = load_chosen(builder, address, is_short, later)
        fill = self._fills[part] = builder.and_(left, _all(builder, 63))
        return call_llvm(builder, f"llvm.fshl.v{PART_LANES}i64", PART, held, later, fill)

    def leave(self) -> Any:
        """Store the lanes for the next group, and return the cursor."""
        for part in PARTS:
            store_part(self._builder, self._held[part], self._lanes, HELD + part)
            store_part(self._builder, self._fills[part], self._lanes, FILLS + part)
        return self._cursor


def _with_sign(builder: Any, words: Any, signed: Any) -> Any:
    return builder.or_(_size_of(builder, words), builder.and_(signed, _all(builder, _SIGN)))


@instruction(_int, _int, _int, _int, _pair, _int)
def _encode_rows(
    builder: Any, source: Any, cursor: Any, lanes: Any, exponents: Any, class_bits: Any
) -> Any:
    own, stream = _format_of(builder, exponents, class_bits), _Stream(builder, lanes, cursor)
    classes = dict.fromkeys(PARTS, PART(None))
    for row in range(0, GROUP_WORDS, LANES):
        for part in PARTS:
            words = load_part(builder, source, row + part)
            size = _size_of(builder, words)
            is_small = builder.icmp_signed("<", size, own.least_normal)
            added = builder.select(is_small, own.least_normal, PART(None))
            normal = _as_reals(builder, builder.fadd, size, added)
            exponent = builder.lshr(normal, _all(builder, MANTISSA_BITS))
            mantissa = builder.shl(normal, _all(builder, 63 - MANTISSA_BITS))
            count = builder.sub(exponent, own.no_bits)
            stream.push(part, _with_sign(builder, mantissa, words), count)
            found = builder.select(is_small, PART(None), builder.sub(exponent, own.no_class))
            classes[part] = builder.or_(builder.shl(classes[part], own.class_bits), found)
    for part in PARTS:
        unused = builder.sub(_all(builder, 64), own.all_class_bits)
        stream.push(part, builder.shl(classes[part], unused), own.all_class_bits)
    return stream.leave()


@instruction(_int, _int, _int, _int, _int, _pair, _int)
def _decode_rows(
    builder: Any, target: Any, cursor: Any, start: Any, lanes: Any, exponents: Any, class_bits: Any
) -> Any:
    own, stream = _format_of(builder, exponents, class_bits), _Stream(builder, lanes, cursor)
    one, unused = _all(builder, 1), builder.sub(_all(builder, 64), own.all_class_bits)
    class_mask = builder.sub(builder.shl(one, own.class_bits), one)
    classes = {
        part: builder.lshr(stream.pop(part, own.all_class_bits, start), unused)
        for part in reversed(PARTS)
    }
    for row in reversed(range(0, GROUP_WORDS, LANES)):
        for part in reversed(PARTS):
            found = builder.and_(classes[part], class_mask)
            classes[part] = builder.lshr(classes[part], own.class_bits)
            exponent = builder.add(_extreme(builder, "umax", found, one), own.no_class)
            count = builder.sub(exponent, own.no_bits)
            bits = stream.pop(part, count, start)
            beyond = builder.lshr(_all(builder, -1), count)
            mantissa = builder.and_(_size_of(builder, bits), builder.not_(beyond))
            normal = builder.or_(
                builder.lshr(mantissa, _all(builder, 63 - MANTISSA_BITS)),
                builder.shl(exponent, _all(builder, MANTISSA_BITS)),
            )
            is_small = builder.icmp_unsigned("==", found, PART(None))
            added = builder.select(is_small, own.least_normal, PART(None))
            size = _as_reals(builder, builder.fsub, normal, added)
            store_part(builder, _with_sign(builder, size, bits), target, row + part)
    return stream.leave()


@inlined
def encode_group(source: int, cursor: int, lanes: int, code: int, class_bits: int) -> int:
    """Return the cursor anew. It may not lie behind the source, and then never passes it."""
    return int(_encode_rows(source, cursor, lanes, _step_and_least(code, class_bits), class_bits))


@inlined
def decode_group(
    target: int, cursor: int, start: int, lanes: int, code: int, class_bits: int
) -> int:
    """Undo `encode_group`. A cursor that ends before `start` shows a damaged stream."""
    exponents = _step_and_least(code, class_bits)
    return int(_decode_rows(target, cursor, start, lanes, exponents, class_bits))
