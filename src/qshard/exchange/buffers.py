"""Exchanging plain buffers of any sizes, for passes that need data from other ranks."""

from collections.abc import Callable, Mapping

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.exchanger import Exchanger
from qshard.exchange.primitive import UNKNOWN, Exchange, addresses_of
from qshard.exchange.schedule import lay_out, submatrix_table
from qshard.kernels.movement.submatrices import SUBMATRICES
from qshard.kernels.team import Team

_NOTHING = np.zeros(0)


def exchange_buffers(
    exchanger: Exchanger,
    team: Team,
    sends: Mapping[int, Floats],
    receives: Mapping[int, Floats],
    in_background: bool,
) -> Callable[[], None]:
    """See `sweeps.workspace.BufferExchange`.

    The shorter direction is padded with zeros, which take no room in a chunk.
    """
    rank = exchanger.rank
    if rank in sends or rank in receives:
        np.copyto(receives.get(rank, _NOTHING).reshape(-1), sends.get(rank, _NOTHING).reshape(-1))
    sizes = {
        peer: max(sends.get(peer, _NOTHING).size, receives.get(peer, _NOTHING).size)
        for peer in sorted({*sends, *receives} - {rank}, key=rank.__xor__)
    }
    peers = [peer for peer, size in sizes.items() if size]
    jobs, words = lay_out(*np.array([peers, [sizes[peer] for peer in peers]], np.int64))
    sources, targets = (
        _table([buffers.get(peer, _NOTHING) for peer in peers], words)
        for buffers in (sends, receives)
    )
    most_peers = len(exchanger.shared.slots) - 1
    exchange = Exchange(jobs, sources, targets, SUBMATRICES, most_peers, UNKNOWN, significant=-1)
    if peers:
        exchanger.hook.expect("stream.halfway", exchange.rows)
    finish = exchanger.start_remap(exchange, team, may_block=not in_background, may_time=False)
    if not in_background:
        finish()
    return finish


def _table(buffers: list[Floats], words: Ints) -> Ints:
    assert all(each.flags.c_contiguous and each.itemsize == 8 for each in buffers)
    sizes = np.array([each.size for each in buffers], np.int64)
    shapes = np.outer(sizes, [1, 1, 0, 0, 0, 0])  # one row
    return submatrix_table((0, 0), words, sizes, addresses_of(buffers), shapes)
