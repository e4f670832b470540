"""The share by which a rank's time over whole steps was divided, before passes were compared."""

from qshard.placement.dealing import _format_of, shard_costs, split
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership


def work_shares(shape: Shape, ownership: Ownership) -> tuple[float, ...]:
    """Each rank's share of a step's arithmetic, for a state of either storage."""
    shards = [ownership.shards_of(rank) for rank in range(ownership.ranks)]
    if not (stored := ownership.sector):
        return tuple(len(each) / ownership.shards for each in shards)
    shape = split(shape, stored.global_row_bits, stored.global_column_bits)
    costs = dict(zip(_format_of(shape).prefixes, shard_costs(shape), strict=True))
    return tuple(sum(costs[stored.prefixes[shard]] for shard in each) for each in shards)
