"""States in which every value tells where it came from."""

import numpy as np

from qshard.kernels.team import allocate


def own_indices(ownership, rank):
    doubles = 1 << ownership.shard_bits
    return np.add.outer(doubles * np.array(ownership.shards_of(rank)), np.arange(doubles)).ravel()


def value_at(index, vector, density=1.0):
    """No two are alike, apart from scattered zeros of both signs."""
    is_kept = (index * 0x9E3779B1 >> 7) % 1000 < 1000 * density
    return np.where(index & 1, -1.0, 1.0) * is_kept * (1 + index + vector / 4)


def filled(index, count, density=1.0):
    vectors = [allocate(len(index)) for _ in range(count)]
    for number, vector in enumerate(vectors):
        vector[:] = value_at(index, number, density)
    return vectors


def swapped(index, swaps):
    for low, high in swaps:
        index = index ^ ((index >> low ^ index >> high) & 1) * (1 << low | 1 << high)
    return index
