"""Exchanging plain buffers of any sizes, for passes that need data from other ranks."""

from collections.abc import Callable, Mapping

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.exchanger import Exchanger
from qshard.exchange.primitive import UNKNOWN, Exchange, addresses_of
from qshard.kernels.movement.rectangles import lay_out_rectangles
from qshard.kernels.movement.submatrices import HEADER_WORDS, RECORD_WORDS, SUBMATRICES
from qshard.kernels.team import Team
from qshard.kernels.vector import LANES

_NOTHING = np.zeros(0)


def exchange_buffers(
    exchanger: Exchanger,
    team: Team,
    sends: Mapping[int, Floats],
    receives: Mapping[int, Floats],
    in_background: bool,
) -> Callable[[], None]:
    """See `sweeps.workspace.BufferExchange`."""
    rank = exchanger.rank
    if rank in sends or rank in receives:
        np.copyto(receives.get(rank, _NOTHING).reshape(-1), sends.get(rank, _NOTHING).reshape(-1))
    sent, received = (_as_rectangles(buffers, rank) for buffers in (sends, receives))
    return exchange_rectangles(exchanger, team, sent, received, None, in_background)


def exchange_rectangles(
    exchanger: Exchanger,
    team: Team,
    sent: Ints,
    received: Ints,
    volume: int | None,
    in_background: bool,
) -> Callable[[], None]:
    """See `sweeps.workspace.RectangleExchange`.

    The shorter direction is padded with zeros, which take no room in a chunk.
    """
    rank, ranks = exchanger.rank, len(exchanger.shared.slots)
    sent, received = (own[(own[:, 0] ^ rank).argsort(kind="stable")] for own in (sent, received))
    sources, targets = (
        np.zeros(HEADER_WORDS + RECORD_WORDS * len(own), np.int64) for own in (sent, received)
    )
    jobs = np.empty((ranks, 3), np.int64)
    jobs = jobs[: lay_out_rectangles(rank, sent, received, sources, targets, jobs)]
    rows = UNKNOWN if volume is None else volume // LANES
    exchange = Exchange(jobs, sources, targets, SUBMATRICES, ranks - 1, rows, significant=-1)
    if len(jobs):
        exchanger.hook.expect("stream.halfway", exchange.rows)
    finish = exchanger.start_remap(exchange, team, may_block=not in_background, may_time=False)
    if not in_background:
        finish()
    return finish


def _as_rectangles(buffers: Mapping[int, Floats], rank: int) -> Ints:
    """Describe each buffer for another rank as one row."""
    others = {peer: buffer for peer, buffer in buffers.items() if peer != rank and buffer.size}
    assert all(each.flags.c_contiguous and each.itemsize == 8 for each in others.values())
    addresses = addresses_of(list(others.values())).tolist()
    rows = [
        (peer, address, 1, buffer.size, buffer.size)
        for (peer, buffer), address in zip(others.items(), addresses, strict=True)
    ]
    return np.array(rows, np.int64).reshape(-1, 5)
