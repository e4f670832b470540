"""How a job server makes its ranks pause at the same point as all others, at no cost until then."""

import mmap
import time

import numpy as np

from qshard.errors import AttemptError

_OPEN, _HELD = 0, -1
_POLL_S = 0.002


class PauseGate:
    """Shared memory with the point to pause at, and each slot's count of pause points so far."""

    def __init__(self, slots: int) -> None:
        words = np.frombuffer(mmap.mmap(-1, 8 * (1 + slots)), np.int64)
        self._target, self.reached = words[:1], words[1:]

    @property
    def is_open(self) -> bool:
        return bool(self._target[0] == _OPEN)

    def hold(self) -> int:
        """Let no rank pass another point. Return the last one that any may have passed."""
        self._target[0] = _HELD
        return int(self.reached.max())

    def pause_at(self, point: int) -> None:
        self._target[0] = point

    def open(self) -> None:
        self._target[0] = _OPEN

    def must_pause(self, slot: int) -> bool:
        """Count a point that the rank has come to, and wait there while it is held."""
        self.reached[slot] += 1
        while (target := int(self._target[0])) == _HELD:
            time.sleep(_POLL_S)
        if _OPEN < target < self.reached[slot]:
            raise AttemptError(f"it has passed pause point {target}, at which the others stop")
        return bool(target == self.reached[slot])
