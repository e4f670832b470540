import math

import numpy as np
import pytest

from qshard.kernels.state.digest import COARSE_BITS, FINE_BITS, KEY_MULTIPLIER, digest_grid
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import deposit_bits

WORD = 2**64


def specified_digest(logical, value):
    """As docs/internals/formats.md states it, in Python's integers."""
    word = int(np.float64(value).view(np.uint64)) ^ (logical + 1) * KEY_MULTIPLIER % WORD
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % WORD
    word = (word ^ word >> 27) * 0x94D049BB133111EB % WORD
    return word ^ word >> 31 if value else 0


@pytest.mark.parametrize("seed", range(5))
def test_two_small_shards_of_a_40_qubit_state(seed):
    rng = np.random.default_rng(seed)
    layout = rng.permutation(40).tolist()
    first_index = (2**30 + int(rng.integers(2**29))) << 9
    psi = rng.normal(size=1024) * rng.choice([0.0, -0.0, 1e-9, 0.02], 1024)
    column_keys = (deposit_bits(np.arange(64), layout) + 1) * KEY_MULTIPLIER
    row_keys = deposit_bits(first_index + np.arange(0, 1024, 64), layout) * KEY_MULTIPLIER
    sums, team = np.zeros((2, 5), np.int64), Team(3)
    for values, keys, own in zip(psi.reshape(2, -1), row_keys.reshape(2, -1), sums, strict=True):
        team.run(digest_grid, values, np.arange(0, 512, 64), keys, column_keys, own)
    digests, norm = sums[:, 0], sums[:, 1:4].sum(axis=0)

    expected = [0, 0]
    for offset, value in enumerate(psi):
        logical = sum((first_index + offset >> bit & 1) << axis for bit, axis in enumerate(layout))
        expected[offset >> 9] += specified_digest(logical, value)
    assert digests.view(np.uint64).tolist() == [digest % WORD for digest in expected]
    coarse, upper, lower = norm.tolist()
    found = ((coarse << FINE_BITS - COARSE_BITS) + (upper << 32) + lower) / 2**FINE_BITS
    assert found == math.fsum(psi * psi)
