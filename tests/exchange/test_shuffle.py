import numpy as np
import pytest

from qshard.exchange.shuffle import shuffle
from qshard.kernels.team import Team, allocate


def check(before, after, shard_bits, shards, team):
    vectors = [allocate(shards << shard_bits) for _ in range(2)]
    index = np.arange(shards << shard_bits)
    vectors[0][:], vectors[1][:] = index, -1.0 - index
    origin = index >> shard_bits << shard_bits
    for bit, axis in enumerate(after[:shard_bits]):
        origin |= (index >> bit & 1) << before.index(axis)
    shuffle(vectors, before, after, shard_bits, team)
    np.testing.assert_array_equal(vectors[0], origin)
    np.testing.assert_array_equal(vectors[1], -1.0 - origin)


@pytest.mark.parametrize("shard_bits", [3, 6, 8, 9, 10, 12, 14, 17, 19])
def test_random_permutations(shard_bits):
    rng, team = np.random.default_rng(shard_bits), Team(3)
    for _ in range(12):
        before, after = (
            (*rng.permutation(shard_bits).tolist(), shard_bits, shard_bits + 1) for _ in range(2)
        )
        check(before, after, shard_bits, int(rng.integers(1, 4)), team)


@pytest.mark.parametrize("count", range(1, 9))
def test_bringing_axes_to_the_lowest_bits(count):
    rng, before = np.random.default_rng(count), tuple(range(18))
    for _ in range(4):
        after = list(before)
        for bit, axis in enumerate(rng.permutation(18)[:count].tolist()):
            other = after.index(axis)
            after[bit], after[other] = axis, after[bit]
        check(before, tuple(after), 18, 1, Team(2))


@pytest.mark.parametrize("fixed", [0, 3, 6, 8])
def test_one_long_cycle(fixed):
    before = tuple(range(19))
    check(before, (*before[:fixed], *before[fixed + 1 :], fixed), 19, 1, Team(2))


def test_vectors_too_large_for_the_cache():
    before = tuple(range(21))
    check(before, (20, 7, 1, 3, 18, *range(5, 7), 0, *range(8, 18), 4, 19, 2), 21, 1, Team(2))
