"""One trip that gives each shard's digest and the state's norm, the same in any layout."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import logical_index, mix
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.jit import entry, kernel

KEY_MULTIPLIER = 0x1E3779B97F4A7C15

# Adding a constant rounds a square to a fixed grid, on which sums are exact. Two grids in turn
# keep its bits from 2^0 down to 2^-90.
COARSE_BITS, FINE_BITS = 51, 90
_COARSE = 2.0
_FINE = 1.5 / (1 << FINE_BITS - 52)
_COARSE_WORD = int(np.float64(_COARSE).view(np.int64))
_FINE_WORD = int(np.float64(_FINE).view(np.int64))


@kernel
def _digest_block(values: Floats, keys: Ints, block_key: int) -> tuple[int, int, int]:
    digest = coarse = fine = 0
    for i in range(len(values)):
        word = np.float64(values[i] + 0.0).view(np.int64)
        digest += mix(word ^ keys[i] + block_key) if word else 0
        square = values[i] * values[i]
        rounded = np.float64(square + _COARSE)
        rest = np.float64(square - (rounded - _COARSE) + _FINE)
        coarse += int(rounded.view(np.int64)) - _COARSE_WORD
        fine += int(rest.view(np.int64)) - _FINE_WORD
    return digest, coarse, fine


@entry("void(i8[::1], i8, f8[::1], i8, i8[::1], i8[::1], i8, i8[::1], i8[::1])")
def digest_shards(
    tickets: Ints,
    thread: int,
    psi: Floats,
    first_index: int,
    layout: Ints,
    keys: Ints,
    ticket_doubles: int,
    digests: Ints,
    norm: Ints,
) -> None:
    """`keys[i]` is (logical index of i, plus 1) * KEY_MULTIPLIER for one block of low bits.

    Adds to `digests`, one for each shard, and to `norm`: counts of 2^-COARSE_BITS, and of
    2^-FINE_BITS in an upper and a lower 32-bit part.
    """
    shard_doubles = len(psi) // len(digests)
    while True:
        start = take(tickets) * ticket_doubles
        if start >= len(psi):
            return
        digest = coarse = fine = 0
        for offset in range(start, start + ticket_doubles, len(keys)):
            block_key = logical_index(first_index + offset, layout) * KEY_MULTIPLIER
            sums = _digest_block(psi[offset : offset + len(keys)], keys, block_key)
            digest, coarse, fine = digest + sums[0], coarse + sums[1], fine + sums[2]
        fetch_add(digests, start // shard_doubles, digest)
        fetch_add(norm, 0, coarse)
        fetch_add(norm, 1, fine >> 32)
        fetch_add(norm, 2, fine & 0xFFFFFFFF)
        finish(tickets)
