"""Storing the chosen lanes of a vector as consecutive words, and loading them back.

The emitters work on *parts* of a vector, each as wide as one of the CPU's registers.
LLVM's portable intrinsic for this gives wrong results on ARM with SVE.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.movement.instructions import pointer_to
from qshard.kernels.registers import HAS_AVX2, WIDE
from qshard.kernels.vector import DOUBLES, LANES, WORDS, call_llvm, instruction, lane_flags, vector

PART_LANES = LANES if WIDE else LANES // 2
PARTS = range(0, LANES, PART_LANES)
"""The first lane of each."""
_I32, _I64, _int = ir.IntType(32), ir.IntType(64), types.int64
PART = ir.VectorType(_I64, PART_LANES)
_HALVES = ir.VectorType(_I32, 2 * PART_LANES)


def load_part(builder: Any, address: Any, offset: int = 0) -> Any:
    return builder.load(pointer_to(builder, builder.add(address, _I64(offset)), PART), align=8)


def store_part(builder: Any, words: Any, address: Any, offset: int = 0) -> None:
    builder.store(words, pointer_to(builder, builder.add(address, _I64(offset)), PART), align=8)


def _mask_of(builder: Any, flags: Any) -> Any:
    return builder.zext(builder.bitcast(flags, ir.IntType(PART_LANES)), _I64)


def count_of(builder: Any, flags: Any) -> Any:
    return builder.ctpop(_mask_of(builder, flags))


def _permuted(builder: Any, words: Any, flags: Any, name: str, orders: list[list[int]]) -> Any:
    """For each mask, `orders` has the lane that each lane takes. AVX2 permutes halves of words."""
    rows = [_HALVES([2 * lane + half for lane in order for half in (0, 1)]) for order in orders]
    table = builder.module.globals.get(name) or cgutils.global_constant(
        builder, name, ir.ArrayType(_HALVES, len(rows))(rows)
    )
    order = builder.load(builder.gep(table, [_I64(0), _mask_of(builder, flags)]))
    halves = builder.bitcast(words, _HALVES)
    return builder.bitcast(call_llvm(builder, "llvm.x86.avx2.permd", _HALVES, halves, order), PART)


def _lane_places(builder: Any, address: Any, flags: Any) -> list[Any]:
    """For each lane, a pointer to the word after those of the chosen lanes below it."""
    places = []
    for lane in range(PART_LANES):
        places.append(pointer_to(builder, address, _I64))
        is_chosen = builder.extract_element(flags, _I32(lane))
        address = builder.add(address, builder.zext(is_chosen, _I64))
    return places


def store_chosen(builder: Any, address: Any, words: Any, flags: Any) -> None:
    """It may overwrite as many words as a part has."""
    lanes = range(PART_LANES)
    if WIDE:
        name = "llvm.x86.avx512.mask.compress.v8i64"
        store_part(builder, call_llvm(builder, name, PART, words, words, flags), address)
    elif HAS_AVX2:
        orders = [sorted(lanes, key=lambda k: ~mask >> k & 1) for mask in range(1 << PART_LANES)]
        store_part(builder, _permuted(builder, words, flags, "compressions", orders), address)
    else:
        for lane, place in enumerate(_lane_places(builder, address, flags)):
            builder.store(builder.extract_element(words, _I32(lane)), place)


def load_chosen(builder: Any, address: Any, flags: Any, others: Any) -> Any:
    """The other lanes keep the `others`. It may read as many words as a part has."""
    lanes = range(PART_LANES)
    if WIDE:
        name = "llvm.x86.avx512.mask.expand.v8i64"
        return call_llvm(builder, name, PART, load_part(builder, address), others, flags)
    if HAS_AVX2:
        orders = [[(mask % (1 << k)).bit_count() for k in lanes] for mask in range(1 << PART_LANES)]
        words = _permuted(builder, load_part(builder, address), flags, "expansions", orders)
    else:
        words = PART(None)
        for lane, place in enumerate(_lane_places(builder, address, flags)):
            words = builder.insert_element(words, builder.load(place), _I32(lane))
    return builder.select(flags, words, others)


def _lanes_from(first: int, count: int) -> Any:
    return ir.VectorType(_I32, count)(list(range(first, first + count)))


def _part_of(builder: Any, whole: Any, first: int) -> Any:
    return builder.shuffle_vector(whole, whole, _lanes_from(first, PART_LANES))


def _flags_of(builder: Any, lanes: Any, first: int) -> Any:
    return _part_of(builder, lane_flags(builder, lanes), first)


@instruction(types.void, _int, vector, _int)
def write_compressed(builder: Any, address: Any, value: Any, lanes: Any) -> None:
    """Write the chosen lanes to consecutive words. The rest of 8 words may be overwritten."""
    for first in PARTS:
        flags, words = _flags_of(builder, lanes, first), builder.bitcast(value, WORDS)
        store_chosen(builder, address, _part_of(builder, words, first), flags)
        address = builder.add(address, count_of(builder, flags))


@instruction(vector, _int, _int)
def read_expanded(builder: Any, address: Any, lanes: Any) -> Any:
    """Read consecutive words into the chosen lanes, and zero the rest. It may read 8 words."""
    parts = []
    for first in PARTS:
        flags = _flags_of(builder, lanes, first)
        parts.append(load_chosen(builder, address, flags, PART(None)))
        address = builder.add(address, count_of(builder, flags))
    joined = builder.shuffle_vector(parts[0], parts[-1], _lanes_from(0, LANES))
    return builder.bitcast(joined, DOUBLES)
