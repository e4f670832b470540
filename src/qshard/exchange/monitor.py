"""Tracking whom a rank waits for, and passing a failure from one of its threads to the others."""

import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

from qshard.arrays import Ints
from qshard.errors import AttemptError, CorruptionError
from qshard.kernels.movement import chunks
from qshard.wire.timeouts import scaled_timeout_s

_POLL_S = 0.05
_DEFERRED_SHARE = 0.25
"""Of the step so far. It is less than the leader's patience with a stall."""


class WaitMonitor:
    """The state that a rank's exchanging threads share: their waits, and the first failure."""

    def __init__(self, rank: int, timeout_s: float) -> None:
        self.rank = rank
        self.failure: BaseException | None = None
        self.waiting: dict[object, tuple[int, ...]] = {}
        """By thread, the peers that have kept it waiting for more than a moment."""
        self.step_began: float | None = None
        self.machines = 1
        """Of all ranks together."""
        self.silence_s = 0.0
        """For so long the leader waits for a silent machine."""
        self._timeout_s = timeout_s

    def still_waiting(self, waiter: object, peers: Iterable[int], since: float) -> None:
        """Call this several times a second while nothing moves. It raises to end the wait."""
        late = self.waiting[waiter] = tuple(peers)
        self.raise_failure()
        if time.monotonic() - since > self._timeout_s:
            raise AttemptError(
                f"rank {self.rank} waited {self._timeout_s:g} s for ranks {list(late)}", late
            )

    def defer_to(self, peer: int) -> None:
        """Wait before reporting a link that `peer` has closed.

        It closes links only by ending, and its machine then reports why. On a congested network
        that report can be slow, and the leader would take this one for the cause.
        """
        since = time.monotonic()
        wait_s = _DEFERRED_SHARE * scaled_timeout_s(0.0, since - (self.step_began or since))
        while (left_s := since + wait_s - time.monotonic()) > 0:
            self.still_waiting(threading.get_ident(), [peer], since)
            time.sleep(min(left_s, _POLL_S))

    def guard(self, work: Callable[..., None], *arguments: Any) -> None:
        """Run one thread's part. If it fails, the other threads stop waiting."""
        try:
            work(*arguments)
        except BaseException as error:
            self.failure = self.failure or error

    def raise_failure(self) -> None:
        if self.failure:
            raise self.failure

    def damaged(self, spec: Ints, peer: int, number: int) -> CorruptionError:
        epoch, step, remap = spec[: chunks.LABEL_WORDS]
        return CorruptionError(
            f"chunk {number} from rank {peer} to rank {self.rank} was damaged, or did not belong"
            f" to epoch {epoch}, step {step}, remap {remap}",
            (peer, self.rank),
        )
