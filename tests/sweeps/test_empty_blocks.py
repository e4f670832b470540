"""A block's zeros are found and cleared in pieces, by any number of threads."""

import numpy as np
import pytest

from qshard.kernels.team import Team
from qshard.sweeps.lending.empty_blocks import PIECE_DOUBLES, fill_with_zeros, has_nonzero

pytestmark = [
    pytest.mark.parametrize("threads", [1, 3]),
    pytest.mark.parametrize("length", [1, PIECE_DOUBLES, 3 * PIECE_DOUBLES + 5]),
]


def test_a_single_value_is_found_at_each_end_of_each_piece(threads, length):
    team, values = Team(threads), np.full(length, -0.0)
    assert not has_nonzero(team, values)
    starts = range(0, length, PIECE_DOUBLES)
    for place in [*starts, *(start - 1 for start in starts)]:
        for value in 5e-324, -1.0, np.nan:
            values[place] = value
            assert has_nonzero(team, values)
        values[place] = 0.0


def test_only_the_block_is_cleared(threads, length):
    values = np.ones(length + 2)
    fill_with_zeros(Team(threads), values[1:-1])
    assert np.flatnonzero(values).tolist() == [0, length + 1]
