"""A shard's digest from its file, as formats.md defines it. Clients and agents load no kernels."""

from collections.abc import Callable, Iterator
from io import RawIOBase
from itertools import pairwise, product

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.state.shard_format import Grid
from qshard.storage.state import StoredState

_KEY_MULTIPLIER = 0x1E3779B97F4A7C15
_BATCH_DOUBLES = 1 << 15


def digest_of_file(
    file: RawIOBase, state: StoredState, shard: int, on_progress: Callable[[], object]
) -> int:
    digest = 0
    for rows, columns, values in amplitudes_in_file(file, state, shard):
        digest += _digest_of(
            values, rows[:, None] * _KEY_MULTIPLIER + (columns + 1) * _KEY_MULTIPLIER
        )
        on_progress()
    return digest % 2**64


def amplitudes_in_file(
    file: RawIOBase, state: StoredState, shard: int
) -> Iterator[tuple[Ints, Ints, Floats]]:
    """Yield a shard in small matrices, each after the logical indices of its rows and columns."""
    for grid in state.ownership.format.grids(shard, state.layout, _BATCH_DOUBLES):
        for part in _parts_of(grid):
            starts, rows, columns = part.relabelled(state.layout)
            height = -(-_BATCH_DOUBLES // len(columns))
            for first in range(0, len(starts), height):
                own = slice(first, first + height)
                yield rows[own], columns, _read_rows(file, starts[own], len(columns))


def _parts_of(grid: Grid) -> Iterator[Grid]:
    """A sector with one spin has a row or a column for each amplitude."""
    tops, lefts = (range(0, len(side), _BATCH_DOUBLES) for side in (grid.rows, grid.columns))
    for top, left in product(tops, lefts):
        rows, columns = slice(top, top + _BATCH_DOUBLES), slice(left, left + _BATCH_DOUBLES)
        yield Grid(grid.starts[rows] + left, grid.rows[rows], grid.columns[columns])


def _read_rows(file: RawIOBase, starts: Ints, width: int) -> Floats:
    """Rows that follow each other in the file are read together."""
    values = np.zeros((len(starts), width))
    bounds = [0, *(np.flatnonzero(np.diff(starts) != width) + 1).tolist(), len(starts)]
    for first, stop in pairwise(bounds):
        file.seek(values.itemsize * int(starts[first]))
        file.readinto(values[first:stop].data)
    return values


def _digest_of(values: Floats, keys: Ints) -> int:
    words = (values.view(np.int64) ^ keys).view(np.uint64)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        words ^= words >> shift
        words *= factor
    return int(words.sum(where=values != 0))
