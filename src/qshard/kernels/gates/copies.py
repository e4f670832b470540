"""Copies a tile through any linear map of its indices: into scratch, within it, or back.

A copy goes through blocks of 8 vectors, chosen so that each becomes 8 whole vectors again. With
AVX-512 it permutes each vector's lanes, swaps lanes between the vectors, and permutes again.
"""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels import vector
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.checksum import emit_add_words, sum_of_words
from qshard.kernels.gates import tables as t
from qshard.kernels.registers import WIDE
from qshard.kernels.vector import (
    ARRAY,
    LANE_BITS,
    LANES,
    broadcast,
    call_llvm,
    entry_of,
    vector_pointer,
    word,
)
from qshard.numerics.jit import kernel

_BLOCKS_AHEAD = 8
_BLOCK = ARRAY, ARRAY, types.int64, ARRAY, types.int64, types.float64


@vector.instruction(types.void, *_BLOCK)
def _copy_block(
    builder: Any, table: Any, source: Any, read: Any, target: Any, write: Any, scale: Any
) -> None:
    _emit_copy(builder, table, source, read, target, write, scale)


@vector.instruction(vector.vector, *_BLOCK, vector.vector)
def _copy_and_add_words(
    builder: Any, table: Any, source: Any, read: Any, target: Any, write: Any, scale: Any, to: Any
) -> Any:
    for value in _emit_copy(builder, table, source, read, target, write, scale):
        to = emit_add_words(builder, to, value)
    return to


def _emit_copy(
    builder: Any, table: Any, source: Any, read: Any, target: Any, write: Any, scale: Any
) -> list[Any]:
    """Returns the vectors that it stores."""
    aligned = builder.and_(write, write.type(-LANES))
    rows = (_by_permutes if WIDE else _by_lanes)(builder, table, source, read, write)
    for row, value in enumerate(rows):
        index = builder.xor(aligned, entry_of(builder, table, t.TO + t.OFFSETS + row))
        at = vector_pointer(builder, target, index)
        rows[row] = builder.fmul(broadcast(builder, scale), value)
        builder.store(rows[row], at, align=8)
    return rows


def _by_lane(builder: Any, table: Any, column: int, index: Any) -> Any:
    """The entry, of the 8 from `column` on, for the lane that `index` has."""
    lane = builder.and_(index, index.type(LANES - 1))
    return builder.load(builder.gep(table, [builder.add(lane, index.type(column))]))


def _by_permutes(builder: Any, table: Any, source: Any, read: Any, write: Any) -> list[Any]:
    def permuted(rows: list[Any], side: int, base: Any) -> list[Any]:
        shift = broadcast(builder, _by_lane(builder, table, side + t.LANE_ORDERS, base))
        first = builder.gep(table, [base.type(side + t.LANE_ORDERS)])
        orders = builder.bitcast(first, vector.WORDS.as_pointer())
        for row, value in enumerate(rows):
            order = builder.xor(shift, builder.load(builder.gep(orders, [base.type(row)]), align=8))
            rows[row] = call_llvm(
                builder, "llvm.x86.avx512.permvar.df.512", vector.DOUBLES, value, order
            )
        return rows

    aligned, rows = builder.and_(read, read.type(-LANES)), []
    for row in range(LANES):
        index = builder.xor(aligned, entry_of(builder, table, t.FROM + t.OFFSETS + row))
        rows.append(builder.load(vector_pointer(builder, source, index), align=8))
    rows = permuted(rows, t.FROM, read)
    for bit in range(LANE_BITS):
        swapped = vector.lane_flags(builder, entry_of(builder, table, t.SWAPPED_LANES + bit))
        rows = [builder.select(swapped, rows[row ^ (1 << bit)], rows[row]) for row in range(LANES)]
    return permuted(rows, t.TO, write)


def _by_lanes(builder: Any, table: Any, source: Any, read: Any, write: Any) -> list[Any]:
    offsets = [entry_of(builder, table, t.LANE_SOURCES + lane) for lane in range(LANES)]
    read, rows = builder.xor(read, _by_lane(builder, table, t.LANE_SOURCES, write)), []
    for row in range(LANES):
        first = builder.xor(read, entry_of(builder, table, t.ROW_SOURCES + row))
        lanes = vector.DOUBLES(None)
        for lane, offset in enumerate(offsets):
            value = builder.load(builder.gep(source, [builder.xor(first, offset)]))
            lanes = builder.insert_element(lanes, value, ir.IntType(32)(lane))
        rows.append(lanes)
    return rows


@kernel
def copy_tile(
    table: Ints,
    source: Floats,
    read: int,
    target: Floats,
    write: int,
    scale: float,
    far: int,
    is_summed: bool,
) -> int:
    """Returns the checksum of what it writes if that `is_summed`, and otherwise 0.

    `far` is the side, FROM or TO, that lies in the state and is worth prefetching, or 0.
    """
    distant, ahead = (source, read) if far == t.FROM else (target, write)
    count, words = table[t.BLOCK_COUNT], vector.splat(0.0)
    for done in range(1 - _BLOCKS_AHEAD, count + 1):
        if far and done + _BLOCKS_AHEAD <= count:
            for row in range(LANES):
                vector.prefetch(distant, ahead ^ word(table, far + t.OFFSETS + row))
            ahead ^= word(table, far + t.STRIDES + trailing_zeros(done + _BLOCKS_AHEAD))
        if done > 0:
            if is_summed:
                words = _copy_and_add_words(table, source, read, target, write, scale, words)
            else:
                _copy_block(table, source, read, target, write, scale)
            read ^= table[t.FROM + t.STRIDES + trailing_zeros(done)]
            write ^= table[t.TO + t.STRIDES + trailing_zeros(done)]
    checksum: int = sum_of_words(words)
    return checksum
