"""The busiest rank's work over the mean, for three ways to deal a sector's shards."""

from importlib import import_module

import numpy as np

from qshard.placement.dealing import deal, shard_costs, split
from qshard.state.layout import Shape
from qshard.state.sector import Sector

work_shares = import_module("journal.slow-machines.work_shares").work_shares


def in_turn(costs, ranks):
    return max(costs[rank::ranks].sum() for rank in range(ranks))


def by_prefix(costs, ranks):
    """Runs of consecutive prefixes, cut as near as may be to equal costs."""
    owners = ((np.cumsum(costs) - costs / 2) * ranks).astype(int)
    return np.bincount(owners, costs).max()


up = int("01" * 19, 2)
for counts in (10, 9), (5, 5):
    whole = Shape(38, True, 0, Sector(up, up << 1, (counts,)))
    for ranks, bits in (16, 4), (16, 6), (15, 6), (31, 8), (511, 11):
        shape = split(whole, bits - bits // 2, bits // 2)
        costs = np.array(shard_costs(shape))
        dealt = [max(work_shares(shape, deal(shape, ranks, by_size=by))) for by in (True, False)]
        loads = in_turn(costs, ranks), by_prefix(costs, ranks), *dealt
        print(counts, ranks, len(costs), *(f"{load * ranks - 1:+.0%}" for load in loads))
