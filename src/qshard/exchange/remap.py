"""Exchanging local with global bits of the index, in place."""

from collections.abc import Sequence

from qshard.arrays import Floats
from qshard.exchange.arena import Arena
from qshard.exchange.schedule import Swaps, schedule_remap
from qshard.exchange.shuffle import RUN_BITS, shuffle
from qshard.exchange.trade import Trade, addresses_of
from qshard.exchange.trader import Trader
from qshard.kernels.movement import chunks
from qshard.kernels.movement.blocks import ROWS_PER_TICKET, swap_blocks
from qshard.kernels.team import Team
from qshard.kernels.vector import LANE_BITS
from qshard.planning.layout import Layout
from qshard.planning.ownership import Ownership

_INJECTED_DAMAGE = 1e-3


def remap(
    trader: Trader,
    arena: Arena | None,
    vectors: Sequence[Floats],
    swaps: Swaps,
    ownership: Ownership,
    team: Team,
) -> None:
    bits = ownership.shard_bits
    assert all(len(vector) == ownership.doubles_of(trader.rank) for vector in vectors)
    usual, lifted = tuple(range(bits)), _lift_low_bits(swaps, bits)
    shuffle(vectors, usual, lifted, bits, team)
    plan = schedule_remap(tuple((lifted[low], high) for low, high in swaps), ownership, trader.rank)
    starts, rows = addresses_of(vectors), plan.block_rows * len(vectors)
    blocks = (plan.blocks[:, None] + starts).ravel()
    homes = arena.addresses_of(vectors, ownership) if arena else None
    trade = Trade(
        plan.jobs * (1, rows, rows),
        sources=blocks,
        targets=blocks,
        mask=plan.mask,
        most_peers=plan.most_peers,
        volume_rows=(len(vectors) * ownership.bounds[-1] << bits - LANE_BITS) // ownership.ranks,
        halfway=trader.point("remap.halfway"),
        partners=None if homes is None else (homes[plan.peers] + plan.partners[:, None]).ravel(),
    )
    trader.route[chunks.REMAP] += 1
    trader.run_together(trade, team)
    trade.halfway()
    if plan.own_pairs.size:
        these, those = (plan.own_pairs[:, :, None] + starts).reshape(2, -1)
        threads = 1 + len(these) * plan.block_rows // ROWS_PER_TICKET
        team.run(swap_blocks, these, those, plan.mask, threads=threads)
    shuffle(vectors, lifted, usual, bits, team)
    if trader.route[chunks.DAMAGE]:  # the fault point asked for it, and no chunk was sent since
        trader.route[chunks.DAMAGE] = 0
        vectors[0][len(vectors[0]) // 3] += _INJECTED_DAMAGE


def _lift_low_bits(swaps: Swaps, shard_bits: int) -> Layout:
    """Exchanges of local bits to make before and after a remap, if they make it cheaper.

    With k swapped bits inside a cache line, 2^k peers each fetch every line for a part of it.
    """
    lows = {low for low, _ in swaps}
    layout = list(range(shard_bits))
    if len(lows & set(range(LANE_BITS))) >= 2:
        free = [bit for bit in reversed(range(RUN_BITS, shard_bits)) if bit not in lows]
        for low, high in zip(sorted(low for low in lows if low < RUN_BITS), free, strict=False):
            layout[low], layout[high] = high, low
    return tuple(layout)
