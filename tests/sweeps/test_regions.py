"""Slices and reached rows of a grid, against a look at each of its doubles."""

import numpy as np
import pytest

from qshard.state.shard_format import Grid
from qshard.state.slices import Slice
from qshard.state.strings import strings
from qshard.sweeps.regions import are_among, slice_of


@pytest.mark.parametrize("ones", [0, 2, 4])
def test_a_slice_has_just_the_doubles_with_its_bits(ones):
    rows, columns = strings(3, 1) << 4, strings(4, ones) | 1 << 7
    grid = Grid(len(columns) * np.arange(len(rows)), rows, columns)
    for fixed in range(1 << 9):
        for value in {0, fixed, fixed & 0x95, fixed & 0xAA, fixed & 0x83}:
            is_row, runs = slice_of(grid, Slice(fixed, value))
            found = np.zeros((len(rows), len(columns)), bool)
            for first, end in runs:
                found[is_row, first:end] = True
            assert np.array_equal(found, (rows[:, None] | columns) & fixed == value)
            assert np.array_equal(is_row, found.any(axis=1))


def test_keys_are_among_others_as_numpy_finds():
    keys, others = np.arange(-2, 12), np.array([9, 0, 4, 4, 7])
    assert np.array_equal(are_among(keys, others), np.isin(keys, others))
