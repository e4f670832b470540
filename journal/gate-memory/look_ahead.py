"""Prefetching the next tile from inside the register groups. It reads the tables of its day."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.vector import LANE_BITS, LANES, prefetch
from qshard.numerics.jit import inlined

_BURST = 4
Cursor = tuple[int, int, int]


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
