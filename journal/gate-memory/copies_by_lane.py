"""The first tile copies: a vector at a time, and lane by lane whenever the lanes changed.

It imports from qshard as of commit 8baf578.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.gates.block import SLICE
from qshard.kernels.gates.tables import (
    LANE_PLACES,
    MEMORY_STRIDES,
    READ,
    SCRATCH_STRIDES,
    TILE_BITS,
    WRITE,
)
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANE_BITS,
    LANES,
    WORDS,
    call_llvm,
    instruction,
    load,
    prefetch,
    splat,
    store,
    vector,
)
from qshard.numerics.jit import inlined, kernel

_AHEAD = 64
_BURST = 4
_LANE_MASK = LANES - 1
_SWAPS = [[lane ^ flip for lane in range(LANES)] for flip in range(LANES)]


@instruction(vector, vector, types.int64)
def _swap_lanes(builder: Any, value: Any, flip: Any) -> Any:
    """Lane k takes the value of lane k ^ flip."""
    module, kind = builder.module, ir.ArrayType(WORDS, LANES)
    table = module.globals.get("lane_swaps")
    if table is None:
        table = ir.GlobalVariable(module, kind, "lane_swaps")
        table.initializer = kind([WORDS(row) for row in _SWAPS])
        table.linkage, table.global_constant = "internal", True
    sources, result = builder.load(builder.gep(table, [flip.type(0), flip])), DOUBLES(None)
    if SLICE == LANES:
        return call_llvm(builder, "llvm.x86.avx512.permvar.df.512", DOUBLES, value, sources)
    for lane in map(ir.IntType(32), range(LANES)):
        chosen = builder.extract_element(value, builder.extract_element(sources, lane))
        result = builder.insert_element(result, chosen, lane)
    return result


@instruction(vector, ARRAY, types.int64, ARRAY, types.int64)
def _load_lanes(builder: Any, data: Any, base: Any, places: Any, first: Any) -> Any:
    result = DOUBLES(None)
    for lane in range(LANES):
        place = builder.load(builder.gep(places, [builder.add(first, first.type(lane))]))
        value = builder.load(builder.gep(data, [builder.xor(base, place)]))
        result = builder.insert_element(result, value, ir.IntType(32)(lane))
    return result


@inlined
def _keeps_lanes(row: Ints, side: int) -> bool:
    first = side + LANE_PLACES
    return bool(row[first + 1] == 1 and row[first + 2] == 2 and row[first + 4] == 4)


@kernel
def gather(row: Ints, state: Floats, address: int, scratch: Floats, place: int) -> None:
    count = 1 << row[TILE_BITS] - LANE_BITS
    whole, ahead = _keeps_lanes(row, READ), address
    for done in range(1, min(_AHEAD, count)):
        ahead ^= row[MEMORY_STRIDES + trailing_zeros(done)]
        prefetch(state, ahead)
    for done in range(1, count + 1):
        if done + _AHEAD <= count:
            ahead ^= row[MEMORY_STRIDES + trailing_zeros(done + _AHEAD - 1)]
            prefetch(state, ahead)
        if whole:
            value = _swap_lanes(load(state, address), place & _LANE_MASK)
            store(scratch, place & ~_LANE_MASK, value)
        else:
            for lane in range(LANES):
                scratch[np.uint64(place ^ row[READ + LANE_PLACES + lane])] = state[
                    np.uint64(address + lane)
                ]
        level = trailing_zeros(done)
        address ^= row[MEMORY_STRIDES + level]
        place ^= row[READ + SCRATCH_STRIDES + level]


@kernel
def scatter(row: Ints, state: Floats, address: int, scratch: Floats, place: int, scale: float):
    whole, factor = _keeps_lanes(row, WRITE), splat(scale)
    for done in range(1, (1 << row[TILE_BITS] - LANE_BITS) + 1):
        if whole:
            value = _swap_lanes(load(scratch, place & ~_LANE_MASK), place & _LANE_MASK)
        else:
            value = _load_lanes(scratch, place, row, WRITE + LANE_PLACES)
        store(state, address, factor * value)
        level = trailing_zeros(done)
        address ^= row[MEMORY_STRIDES + level]
        place ^= row[WRITE + SCRATCH_STRIDES + level]
