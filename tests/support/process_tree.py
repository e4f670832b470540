"""Watches the processes under one, without reading all of the machine's at each look."""

import os
from contextlib import suppress
from pathlib import Path

import psutil


class Descendants:
    """Lists the processes under a root, for a loop that polls.

    A process that is not under the root never comes to be, so each is examined only once. One that
    has taken over an id since the last look is told by the inode of its folder.
    """

    def __init__(self, root):
        self._root, self._is_under, self._inodes = root, {}, {}

    def __call__(self):
        listed = {int(e.name): e.inode() for e in os.scandir("/proc") if e.name.isdigit()}
        same = dict(listed.items() & self._inodes.items())
        self._is_under = {pid: self._is_under[pid] for pid in self._is_under.keys() & same}
        self._inodes, found = listed, []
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
