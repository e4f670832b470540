"""Copies a tile through any linear map of its indices: into scratch, within it, or back.

A copy goes through blocks of 8 vectors, chosen so that each becomes 8 whole vectors again. It
shifts each vector's lanes, trades lanes between the vectors, and permutes each vector's lanes.
"""

from typing import Any, TypeAlias

from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.block import SLICE
from qshard.kernels.gates.elements import word
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANE_BITS,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    lane_flags,
    prefetch,
    vector_pointer,
)
from qshard.numerics.jit import inlined, kernel

_BLOCKS_AHEAD = 8
_BURST = 4

Cursor: TypeAlias = tuple[int, int, int]
"""How far the next tile has been asked for: an address, a count of vectors, and a credit."""


def _permuted(builder: Any, value: Any, sources: Any) -> Any:
    if SLICE == LANES:
        return call_llvm(builder, "llvm.x86.avx512.permvar.df.512", DOUBLES, value, sources)
    result = DOUBLES(None)
    for lane in map(ir.IntType(32), range(LANES)):
        chosen = builder.extract_element(value, builder.extract_element(sources, lane))
        result = builder.insert_element(result, chosen, lane)
    return result


@instruction(types.void, ARRAY, ARRAY, types.int64, ARRAY, types.int64, types.float64)
def _copy_block(
    builder: Any, table: Any, source: Any, read: Any, target: Any, write: Any, scale: Any
) -> None:
    def entry(column: int) -> Any:
        return builder.load(builder.gep(table, [read.type(column)]))

    def split(base: Any, side: int, row: int) -> tuple[Any, Any]:
        """The index of the block's vector, and the permutation of its lanes."""
        index = builder.xor(base, entry(side + t.OFFSETS + row))
        flip = builder.and_(index, index.type(LANES - 1))
        orders = builder.gep(table, [index.type(side + t.LANE_ORDERS)])
        order = builder.gep(builder.bitcast(orders, WORDS.as_pointer()), [flip])
        return builder.xor(index, flip), builder.load(order, align=8)

    rows = []
    for row in range(LANES):
        index, order = split(read, t.FROM, row)
        value = builder.load(vector_pointer(builder, source, index), align=8)
        rows.append(_permuted(builder, value, order))
    for bit in range(LANE_BITS):
        traded = lane_flags(builder, entry(t.TRADED_LANES + bit))
        rows = [builder.select(traded, rows[row ^ 1 << bit], rows[row]) for row in range(LANES)]
    for row, value in enumerate(rows):
        index, order = split(write, t.TO, row)
        scaled = builder.fmul(broadcast(builder, scale), _permuted(builder, value, order))
        builder.store(scaled, vector_pointer(builder, target, index), align=8)


@kernel
def copy_tile(
    table: Ints, source: Floats, read: int, target: Floats, write: int, scale: float, far: int
) -> None:
    """`far` is the side, FROM or TO, that lies in the state and is worth prefetching, or 0."""
    distant, ahead = (source, read) if far == t.FROM else (target, write)
    count = table[t.BLOCK_COUNT]
    for done in range(1 - _BLOCKS_AHEAD, count + 1):
        if far and done + _BLOCKS_AHEAD <= count:
            for row in range(LANES):
                prefetch(distant, ahead ^ word(table, far + t.OFFSETS + row))
            ahead ^= word(table, far + t.STRIDES + trailing_zeros(done + _BLOCKS_AHEAD))
        if done > 0:
            _copy_block(table, source, read, target, write, scale)
            read ^= table[t.FROM + t.STRIDES + trailing_zeros(done)]
            write ^= table[t.TO + t.STRIDES + trailing_zeros(done)]


@inlined
def look_ahead(row: Ints, psi: Floats, lam: Floats, vectors: int, cursor: Cursor) -> Cursor:
    """Called for each block of registers, this fetches the next tile at an even pace."""
    address, done, credit = cursor
    count = 1 << (row[t.TILE_BITS] - LANE_BITS & 63)
    credit += count
    while credit > 0 and done < count:
        for line in range(0, _BURST * LANES, LANES):
            prefetch(psi, address + line)
            if vectors == 2:
                prefetch(lam, address + line)
        done, credit = done + _BURST, credit - _BURST * row[t.BLOCKS]
        address ^= row[t.MEMORY_STRIDES + trailing_zeros(done)] ^ row[t.MEMORY_STRIDES + 1]
    return address, done, credit
