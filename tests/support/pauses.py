"""Arms fault points whose pauses a test may end as soon as it has seen them."""

import time

from msgspec.structs import astuple

from qshard import faults
from qshard.cluster.node.children import thread_states

_LONGEST_WAIT_S = 30
"""Only for a process that was woken before the test first looked."""
_awaited = set()


class Pause(faults.Fault, frozen=True):
    """A point leaves its mark just before it stops, and a SIGCONT in between would be lost."""

    @property
    def firings(self):
        found = super().firings
        for number, firing in enumerate(found):
            if (self.path, number) not in _awaited:
                _await_stop(firing.pid)
                _awaited.add((self.path, number))
        return found


def arm(folder, name, action, times=1, **where):
    fault = faults.arm(folder, name, action, times, **where)
    return Pause(*astuple(fault)) if action == "pause" else fault


def _await_stop(pid):
    deadline = time.monotonic() + _LONGEST_WAIT_S
    while (states := thread_states(pid) - {"Z"}) and "T" not in states:
        if time.monotonic() > deadline:
            return
        time.sleep(0.005)
