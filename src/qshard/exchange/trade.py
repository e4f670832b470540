"""A trade: the one primitive under remaps, streams and collectives. And what watches it."""

import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.errors import AttemptError, CorruptionError
from qshard.exchange.window import MOST_LINKS_IN_FLIGHT
from qshard.kernels.movement import chunks
from qshard.kernels.movement.blocks import ALL_BUT_SIGN


class Trade(NamedTuple):
    """Send rows of the `sources` blocks to peers, and put as many from them into `targets`.

    The two may be the same blocks. Each peer makes the matching trade, with its rows in the same
    order. See `kernels.movement.blocks` for blocks and rows.
    """

    jobs: Ints
    """For each peer: its rank, the first row, and the row after the last."""
    sources: Ints
    targets: Ints
    mask: int
    most_peers: int
    """No rank has more peers in this trade."""
    volume_rows: int
    """About how much a rank sends. Like `most_peers`, it is the same on every rank."""
    flip: int = 0
    """XORed into the index within a source block."""
    significant: int = ALL_BUT_SIGN
    """A word with none of these bits may be sent as zero. By default that includes -0.0."""
    halfway: Callable[[], None] = lambda: None
    """Each thread calls it when it has sent half of its chunks."""
    links_in_flight: int = MOST_LINKS_IN_FLIGHT
    """Over TCP. The same on every rank."""
    partners: Ints | None = None
    """If the vectors are in the arena: the blocks that peers on this machine give in return."""


def addresses_of(arrays: Sequence[NDArray[Any]]) -> Ints:
    return np.array([array.ctypes.data >> 3 for array in arrays], np.int64)


class Watch:
    """What the threads of a trade share: whom they wait for, and the first failure."""

    def __init__(self, rank: int, patience_s: float) -> None:
        self.rank = rank
        self.failure: BaseException | None = None
        self.waiting: dict[object, tuple[int, ...]] = {}
        """By thread, the peers that have kept it waiting for more than a moment."""
        self.step_began: float | None = None
        self._patience_s = patience_s

    def still_waiting(self, waiter: object, peers: Iterable[int], since: float) -> None:
        """Call this several times a second while nothing moves. It raises to end the wait."""
        late = self.waiting[waiter] = tuple(peers)
        if self.failure:
            raise self.failure
        if time.monotonic() - since > self._patience_s:
            raise AttemptError(
                f"rank {self.rank} waited {self._patience_s:g} s for ranks {list(late)}", late
            )

    def guard(self, work: Callable[..., None], *arguments: Any) -> None:
        """Run one thread's part. If it fails, the other threads stop waiting."""
        try:
            work(*arguments)
        except BaseException as error:
            self.failure = self.failure or error

    def damaged(self, route: Ints, peer: int, number: int) -> CorruptionError:
        epoch, step, remap = route[[chunks.EPOCH, chunks.STEP, chunks.REMAP]]
        return CorruptionError(
            f"chunk {number} from rank {peer} to rank {self.rank} was damaged, or did not belong"
            f" to epoch {epoch}, step {step}, remap {remap}",
            (peer, self.rank),
        )
