"""A shard's digest from its file, as formats.md defines it. Clients and agents load no kernels."""

import os
from collections.abc import Callable
from io import FileIO

import numpy as np

from qshard.storage.state import StoredState

_KEY_MULTIPLIER = 0x1E3779B97F4A7C15
_BATCH_DOUBLES = 1 << 15


def digest_of_file(
    file: FileIO, state: StoredState, shard: int, on_progress: Callable[[], object]
) -> int:
    digest = 0
    for grid in state.ownership.format.grids(shard, state.layout):
        starts, rows, columns = grid.relabelled(state.layout)
        row_keys, column_keys = rows * _KEY_MULTIPLIER, (columns + 1) * _KEY_MULTIPLIER
        height = -(-_BATCH_DOUBLES // len(columns))
        for first in range(0, len(starts), height):
            own = slice(first, first + height)
            values = np.zeros((len(starts[own]), len(columns)))
            for line, start in zip(values, starts[own].tolist(), strict=True):
                os.preadv(file.fileno(), [line.data], values.itemsize * start)
            words = (values.view(np.int64) ^ (row_keys[own, None] + column_keys)).view(np.uint64)
            for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
                words ^= words >> shift
                words *= factor
            digest += int(words.sum(where=values != 0))
            on_progress()
    return digest % 2**64
