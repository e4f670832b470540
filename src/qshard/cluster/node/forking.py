"""Forking many ranks quickly.

A fork copies page tables, which takes milliseconds. So the job server forks a few short-lived
processes that fork the ranks side by side, and adopts the ranks when they exit.
"""

import gc
import math
import mmap
import os
import socket
from collections.abc import Callable, Sequence

import numpy as np

from qshard.faults import fault_point
from qshard.lifeline import adopt_orphans, die_with

REFUSED = -1
"""In place of a pid, if the kernel would make no process."""


def fork_all(
    lines: Sequence[socket.socket],
    withheld: Sequence[socket.socket],
    main: Callable[[int], None],
) -> list[int]:
    """Run `main(i)` in a child that holds `lines[i]`, but no other line and none of `withheld`.

    Returns the pids, with `REFUSED`, or 0 for each child whose forker was killed first.
    """
    server_pid = os.getpid()
    pids = np.frombuffer(mmap.mmap(-1, 8 * len(lines)), np.int64)
    groups = min(math.isqrt(len(lines)), len(os.sched_getaffinity(0)))
    adopted, adopting = os.pipe()  # Children sleep until the job server closes it.

    def run_child(index: int) -> None:
        for other in range(index + groups, len(lines), groups):
            lines[other].close()
        os.read(adopted, 1)
        os.close(adopted)
        die_with(server_pid)
        main(index)

    def run_forker(group: int) -> None:
        die_with(server_pid)
        os.close(adopting)
        for each in (*withheld, *(line for i, line in enumerate(lines) if i % groups != group)):
            each.close()
        for index in range(group, len(lines), groups):
            fault_point("rank.forking")
            pids[index] = _fork(run_child, index)
            lines[index].close()

    adopt_orphans()
    gc.freeze()  # A collection in a child would copy every page that holds an object.
    forkers = [_fork(run_forker, group) for group in range(groups)]
    gc.unfreeze()
    for group, forker in enumerate(forkers):
        if forker == REFUSED:
            pids[group::groups] = REFUSED
        else:
            os.waitpid(forker, 0)
    os.close(adopting)
    os.close(adopted)
    return [int(pid) for pid in pids]


def _fork(main: Callable[[int], None], argument: int) -> int:
    try:
        pid = os.fork()
    except OSError:
        return REFUSED
    if pid == 0:
        try:
            main(argument)
        finally:
            os._exit(1)
    return pid
