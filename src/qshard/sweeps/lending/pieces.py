"""One rank's tables for a round: where its pieces lie in its vectors and in its pair of buffers.

The first buffer takes the blocks that the rank borrows, and the second what it lends to others, by
peer. Results take the other buffer each: they are computed in the second, and arrive in the first.
A rank's pieces of its own blocks go straight to their places, and are added from there.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.hamiltonian import pieces as at
from qshard.placement.lending.blocks import NEAR_BITS, BlockList, StopBlocks
from qshard.placement.lending.rounds import DealtRound
from qshard.state.ownership import Ownership

_DOUBLES_BY_ROWS = 1 << 12
"""In a ticket. Each count of the columns goes through the same lines, which then stay in L1."""
_DOUBLES_BY_COLUMNS, _FEWEST_COLUMNS = 1 << 15, 16


class RoundTables(NamedTuple):
    blocks: BlockList
    """Those that the rank computes."""
    starts: Ints
    """Of each of them in a buffer, and their end."""
    pieces: Ints
    groups: Ints
    """Both for `move_pieces`."""
    lent: Ints
    borrowed: Ints
    """Both are rectangles as `RectangleExchange` takes them, with offsets in a buffer."""


def round_tables(
    stop: StopBlocks, dealt: DealtRound, ownership: Ownership, rank: int, doubles: int
) -> RoundTables:
    """List a rank's part in a round, for buffers of so many doubles."""
    own, starts = np.flatnonzero(dealt.borrowers == rank), np.zeros(len(dealt.borrowers), np.int64)
    ends = np.append(0, stop.sizes(dealt.blocks.taken(own)).cumsum())
    starts[own] = ends[:-1]

    def in_blocks(numbers: Ints, shards: Ints) -> Ints:
        """Return the rectangles' starts, heights, widths and strides."""
        blocks, columns = dealt.blocks.taken(numbers), stop.columns
        (_, tops, heights), groups = stop.row_pieces(blocks, shards), blocks.column_groups
        strides, sizes = columns.sizes[groups], (heights, columns.lengths(groups, shards))
        places = tops * strides + columns.places(groups, shards)
        return np.stack([starts[numbers] + places, *sizes, strides])

    numbers, shards = _pieces(stop, dealt, own, np.arange(ownership.shards))
    peers = ownership.locate(shards)[0]
    borrowed = np.vstack([peers, in_blocks(numbers, shards)]).T[_by_peer(peers, rank)]

    numbers, shards = _pieces(stop, dealt, np.arange(len(starts)), _shards_of(ownership, rank))
    places, heights, widths, strides = in_blocks(numbers, shards)
    away = _by_peer(peers := dealt.borrowers[numbers], rank)
    sizes = (heights * widths)[away]
    places[away], strides[away] = doubles + sizes.cumsum() - sizes, widths[away]
    lent = np.column_stack([peers[away], places[away] - doubles, sizes**0, sizes, sizes])

    blocks = dealt.blocks.taken(numbers)
    corners = ownership.locate(shards)[1] << ownership.shard_bits
    corners += blocks.fixed & (1 << ownership.shard_bits) - 1
    rows = stop.row_pieces(blocks, shards)[0]
    columns = stop.columns.firsts(blocks.column_groups, shards)
    pieces = np.column_stack([corners, rows, heights, columns, widths, places, strides])
    grouped = _grouped(pieces, stop.is_cut_by_rows)
    return RoundTables(dealt.blocks.taken(own), ends, *grouped, lent, borrowed)


def _shards_of(ownership: Ownership, rank: int) -> Ints:
    return np.sort(ownership.shards_of(rank))


def _pieces(stop: StopBlocks, dealt: DealtRound, numbers: Ints, shards: Ints) -> tuple[Ints, Ints]:
    """Pair these blocks with those of the shards that hold a part of them, in ascending order."""
    blocks, holders = np.nonzero(stop.piece_sizes(dealt.blocks.taken(numbers[:, None]), shards))
    return numbers[blocks], shards[holders]


def _by_peer(peers: Ints, rank: int) -> Ints:
    """Order the pieces of other ranks by those ranks."""
    others = np.flatnonzero(peers != rank)
    return others[np.argsort(peers[others], kind="stable")]


def _grouped(pieces: Ints, by_rows: bool) -> tuple[Ints, Ints]:
    """Sort pieces into groups that have the same rows, or columns, and nearly the same corner."""
    first, length, across = (
        (at.FIRST_ROW, at.HEIGHT, at.WIDTH) if by_rows else (at.FIRST_COLUMN, at.WIDTH, at.HEIGHT)
    )
    keys = np.stack([pieces[:, length], pieces[:, first], pieces[:, at.CORNER] & ~NEAR_BITS])
    order = np.lexsort(keys)
    pieces, keys = pieces[order], keys[:, order]
    bounds = np.append(np.flatnonzero(np.diff(keys, prepend=-1).any(axis=0)), len(pieces))
    totals = np.diff(np.append(0, pieces[:, across].cumsum())[bounds])
    doubles, fewest = (_DOUBLES_BY_ROWS, 1) if by_rows else (_DOUBLES_BY_COLUMNS, _FEWEST_COLUMNS)
    lines = np.maximum(doubles // totals, fewest)
    tickets = -(-pieces[bounds[:-1], length] // lines)
    return pieces, np.stack([np.append(0, tickets.cumsum()), bounds, np.append(lines, 0)])
