"""Exchanging plain buffers of any sizes, for passes that need data from other ranks."""

from collections.abc import Callable, Mapping

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.exchanger import Exchanger
from qshard.exchange.primitive import UNKNOWN, Exchange, addresses_of
from qshard.exchange.schedule import lay_out, submatrix_table
from qshard.kernels.movement.submatrices import RECORD_WORDS, ROW_ONES, STRIDE, SUBMATRICES, WIDTH
from qshard.kernels.team import Team
from qshard.kernels.vector import LANES

_NOTHING = np.zeros(0)
_ROW_MASK, _ROW_ONES = (1 << 31) - 1, 12
"""A table numbers rows as strings. These give more than any rectangle has, in order from 0."""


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
    sizes = np.zeros((2, ranks), np.int64)
    for own, (peers, _, heights, widths, _) in zip(sizes, (sent.T, received.T), strict=True):
        np.add.at(own, peers, heights * widths)
    peers = np.sort(np.flatnonzero(sizes.any(axis=0)) ^ rank) ^ rank
    firsts = np.zeros(ranks, np.int64)
    jobs, firsts[peers] = lay_out(peers, sizes.max(axis=0)[peers])
    sources, targets = _table(sent, firsts, rank), _table(received, firsts, rank)
    rows = UNKNOWN if volume is None else volume // LANES
    exchange = Exchange(jobs, sources, targets, SUBMATRICES, ranks - 1, rows, significant=-1)
    if len(peers):
        exchanger.hook.expect("stream.halfway", exchange.rows)
    finish = exchanger.start_remap(exchange, team, may_block=not in_background, may_time=False)
    if not in_background:
        finish()
    return finish


def _as_rectangles(buffers: Mapping[int, Floats], rank: int) -> Ints:
    """Describe each buffer for another rank as one row."""
    others = {peer: buffer for peer, buffer in buffers.items() if peer != rank and buffer.size}
    assert all(each.flags.c_contiguous and each.itemsize == 8 for each in others.values())
    sizes = np.array([each.size for each in others.values()], np.int64)
    peers, addresses = np.array(list(others), np.int64), addresses_of(list(others.values()))
    return np.column_stack([peers, addresses, np.ones_like(sizes), sizes, sizes])


def _table(rectangles: Ints, firsts: Ints, rank: int) -> Ints:
    """Lay each peer's rectangles end to end, from the word in `firsts`."""
    order = np.argsort(rectangles[:, 0] ^ rank, kind="stable")
    peers, addresses, heights, widths, strides = rectangles[order].T
    doubles = heights * widths
    before = doubles.cumsum() - doubles
    words = firsts[peers] + before - before[np.searchsorted(peers ^ rank, peers ^ rank)]
    shapes = np.zeros((len(peers), RECORD_WORDS), np.int64)
    shapes[:, STRIDE], shapes[:, WIDTH] = strides, widths
    shapes[:, ROW_ONES] = _ROW_ONES * (heights > 1)
    return submatrix_table((_ROW_MASK, 0), words, doubles, addresses, shapes[:, STRIDE:])
