"""Capping each flow between some pairs of a sandbox's machines, as a cloud's slow paths do."""

import ctypes
import os
import random
import socket
import struct
import threading
from contextlib import contextmanager, suppress
from itertools import combinations
from pathlib import Path

import psutil

_PIDFD_GETFD = 438
_SO_MAX_PACING_RATE = 47
_POLL_S = 0.5


def cap_flow(connection, mbit_s):
    connection.setsockopt(
        socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("Q", int(125e3 * mbit_s))
    )


@contextmanager
def slow_pairs(sandbox, names, share, mbit_s, seed=0):
    """Cap the sockets of a random share of the pairs, within a second of their opening."""
    pairs = list(combinations((sandbox.addresses[name] for name in names), 2))
    slow = {
        frozenset(pair) for pair in random.Random(seed).sample(pairs, round(share * len(pairs)))
    }
    ending, seen = threading.Event(), set()

    def keep_capping():
        while slow and not ending.wait(_POLL_S):
            for process in sandbox.processes():
                with suppress(OSError, psutil.Error):
                    for connection in _new_sockets(process.pid, seen):
                        with connection, suppress(OSError):
                            if {connection.getsockname()[0], connection.getpeername()[0]} in slow:
                                cap_flow(connection, mbit_s)

    thread = threading.Thread(target=keep_capping)
    thread.start()
    try:
        yield
    finally:
        ending.set()
        thread.join()


def _new_sockets(pid, seen):
    """Yield copies of the process's TCP sockets that are not yet `seen`."""
    handle = os.pidfd_open(pid)
    try:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            if (name := str(path.readlink())).startswith("socket:") and name not in seen:
                seen.add(name)
                copy = ctypes.CDLL(None).syscall(_PIDFD_GETFD, handle, int(path.name), 0)
                if copy < 0:  # It has been closed since.
                    continue
                if (connection := socket.socket(fileno=copy)).family == socket.AF_INET:
                    yield connection
                else:
                    connection.close()
    finally:
        os.close(handle)
