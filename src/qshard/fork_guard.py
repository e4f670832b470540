"""A fork waits until no other thread holds what the child would wait for in vain.

That is a module in the middle of its import, Numba's compiler, or the writing end of a pipe.
"""

from __future__ import annotations

import _imp
import functools
import importlib._bootstrap
import os
import sys
import threading
import time

_LONGEST_WAIT_S = 120
"""A thread that waits for the forking one cannot be waited for."""
_POLL_S = 0.002

no_fork = threading.RLock()
"""Hold it while a descriptor is open that no child may inherit."""
_locks = [no_fork]
_this_fork = threading.local()


def hold_across_forks(lock: threading.RLock) -> None:
    _locks.append(lock)


def _before() -> None:
    _this_fork.releases = []
    deadline = time.monotonic() + _LONGEST_WAIT_S
    while threading.active_count() > 1 and not _take_all() and time.monotonic() < deadline:
        _release()
        time.sleep(_POLL_S)


def _take_all() -> bool:
    """While the global import lock is held, no import can begin."""
    for lock in _locks:
        if not lock.acquire(blocking=False):
            return False
        _this_fork.releases.append(lock.release)
    _imp.acquire_lock()
    _this_fork.releases.append(_imp.release_lock)
    references = list(vars(importlib._bootstrap)["_module_locks"].values())
    owners = {lock.owner for each in references if (lock := each())}
    return owners <= {None, threading.get_ident()}


def _release() -> None:
    while _this_fork.releases:
        _this_fork.releases.pop()()


def _after_in_child() -> None:
    had_threads = bool(_this_fork.releases)
    _release()
    if had_threads and sys.version_info < (3, 12):
        _unlock_cached_properties()


def _unlock_cached_properties() -> None:
    """In Python 3.11 each has one lock for all objects, which is held while a value is computed."""
    for name, module in list(sys.modules.items()):
        kinds = list(vars(module).values()) if name.startswith("qshard.") else []
        for kind in (each for each in kinds if isinstance(each, type)):
            for member in vars(kind).values():
                if isinstance(member, functools.cached_property):
                    vars(member)["lock"] = threading.RLock()


# These take locks before a fork, which an import may need. The hook that is last added runs first.
importlib.import_module("logging")
importlib.import_module("concurrent.futures.thread")
os.register_at_fork(before=_before, after_in_parent=_release, after_in_child=_after_in_child)
