"""An event loop with real sockets, whose clock runs only while the loop waits in vain.

Neither its own work nor a stall on a crowded machine can then set off a timeout.
"""

import asyncio
import selectors


class _Selector(selectors.DefaultSelector):
    now_s = 1000.0

    def select(self, timeout=None):
        if not (events := super().select(timeout)):
            self.now_s += timeout or 0.0
        return events


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__(_Selector())

    def time(self):
        return self._selector.now_s


def run_on_idle_clock(coroutine):
    with asyncio.Runner(loop_factory=_Loop) as runner:
        return runner.run(coroutine)
