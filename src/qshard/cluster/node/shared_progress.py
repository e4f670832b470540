"""How the first rank's estimate of its progress reaches its job server."""

import math
import mmap
import time
from collections.abc import Callable

import numpy as np

from qshard.progress import Progress
from qshard.rank.progress import PHASES


class SharedProgress:
    """Four words of shared memory: the phase plus one or 0, the share, the time left, the step."""

    def __init__(self) -> None:
        self._words = np.frombuffer(mmap.mmap(-1, 32), np.float64)

    def keep_writing(self, estimate: Callable[[float], Progress | None], interval_s: float) -> None:
        while True:
            time.sleep(interval_s / 2)
            if found := estimate(interval_s):
                number = 1 + PHASES.index(found.phase)
                self._words[:] = np.array([number, found.share, found.left_s, found.step], float)
            else:
                self.clear()

    def clear(self) -> None:
        self._words[0] = 0

    def read(self) -> Progress | None:
        number, share, left_s, step = self._words.tolist()
        if not number:
            return None
        if math.isnan(share):
            return Progress(PHASES[int(number) - 1], step=int(step))
        return Progress(PHASES[int(number) - 1], share, left_s, int(step))
