"""The exchange: the one primitive under remaps, streams and collectives."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.movement.blocks import ALL_BUT_SIGN
from qshard.placement.costs import USUAL_LINKS

UNKNOWN = -1


class Exchange(NamedTuple):
    """One rank's side of a pairwise exchange with several peers.

    It sends rows of the `sources` blocks, and puts as many from the peers into `targets`. The two
    may be the same blocks. Each peer makes the matching exchange, with its rows in the same order.
    See `kernels.movement.blocks` for blocks and rows.
    """

    jobs: Ints
    """For each peer: its rank, the first row, and the row after the last."""
    sources: Ints
    targets: Ints
    mask: int
    """Of each block. If it is `SUBMATRICES`, sources and targets are tables of those."""
    most_peers: int
    """No rank has more peers in this exchange."""
    volume_rows: int
    """About how much of a rank takes part, or `UNKNOWN`. As `most_peers`, alike on all ranks."""
    flip: int = 0
    """XORed into the index within a source block."""
    significant: int = ALL_BUT_SIGN
    """A word with none of these bits may be sent as zero. By default that includes -0.0."""
    links_in_flight: int = USUAL_LINKS
    """Over TCP. The same on every rank."""
    is_in_step: bool = False
    """Whether its links take the least lead, if the rank does nothing else meanwhile."""
    partners: Ints | None = None
    """If the vectors are in the arena: the blocks that peers on this machine give in return."""

    @property
    def rows(self) -> int:
        return int((self.jobs[:, 2] - self.jobs[:, 1]).sum())


def addresses_of(arrays: Sequence[NDArray[Any]]) -> Ints:
    return np.array([array.ctypes.data >> 3 for array in arrays], np.int64)
