"""Watches the processes under one, without reading all of the machine's at each look."""

from contextlib import suppress
from pathlib import Path

import psutil


class Descendants:
    """For one loop that polls. Between rare looks, an id could pass to another process.

    A process that is not under the root never comes to be, so each is examined only once.
    """

    def __init__(self, root):
        self._root, self._is_under = root, {}

    def __call__(self):
        listed = psutil.pids()
        self._is_under = {pid: self._is_under[pid] for pid in self._is_under.keys() & listed}
        found = []
        for pid in listed:
            with suppress(OSError, psutil.NoSuchProcess):  # It or its parent has just ended.
                if self._examine(pid):
                    found.append(psutil.Process(pid))
        return found

    def _examine(self, pid):
        if pid not in self._is_under:
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].split()
            parent = int(fields[1])
            self._is_under[pid] = parent == self._root.pid or (parent > 1 and self._examine(parent))
        return self._is_under[pid]
