"""A fork waits until no other thread holds what the child would wait for in vain.

That is a module in the middle of its import, Numba's compiler, or the writing end of a pipe.
"""

from __future__ import annotations

import _imp
import functools
import gc
import importlib
import os
import sys
import threading
import time
from collections.abc import Iterator
from itertools import islice
from types import FrameType

_LONGEST_WAIT_S = 120
"""For qshard's own imports and locks. They end by themselves, unless a disk hangs."""
_OTHERS_S = 3
"""For any other import. It may be of a module that runs a program, and waits for this fork."""
_IMPORT_SYSTEM = "importlib._bootstrap", "importlib._bootstrap_external"
_IMPORTERS = "qshard", "lazy_loader"
_POLL_S = 0.002

no_fork = threading.RLock()
"""Hold it while a descriptor is open that no child may inherit."""
_locks = [no_fork]
_this_fork = threading.local()
_endless: set[FrameType] = set()
"""The imports that the last fork gave up on. No later one waits for them."""


def hold_across_forks(lock: threading.RLock) -> None:
    _locks.append(lock)


def _before() -> None:
    _this_fork.releases = []
    began_at = time.monotonic()
    while threading.active_count() > 1 and not _take_all(time.monotonic() - began_at):
        _release()
        time.sleep(_POLL_S)


def _take_all(waited_s: float) -> bool:
    """While the global import lock is held, no import can begin. `fork` takes it too."""
    for lock in _locks:
        if lock.acquire(blocking=False):
            _this_fork.releases.append(lock.release)
        elif waited_s < _LONGEST_WAIT_S:
            return False
    _imp.acquire_lock()
    _this_fork.releases.append(_imp.release_lock)
    imports = set(_imports_of_other_threads())
    limits_s = [_LONGEST_WAIT_S if _is_ours(each) else _OTHERS_S for each in imports - _endless]
    if waited_s < max(limits_s, default=0):
        return False
    _endless.clear()
    _endless.update(imports)
    return True


def _imports_of_other_threads() -> Iterator[FrameType]:
    """The innermost frame of the import system in each thread that has one."""
    was_collecting = gc.isenabled()
    gc.disable()  # In Python 3.11 a collection inside the next call can deadlock.
    try:
        frames = sys._current_frames()
    finally:
        if was_collecting:
            gc.enable()
    del frames[threading.get_ident()]
    for top in frames.values():
        importing = (each for each in _outwards(top) if _module_of(each) in _IMPORT_SYSTEM)
        yield from islice(importing, 1)


def _is_ours(importing: FrameType) -> bool:
    return any(_module_of(each).split(".")[0] in _IMPORTERS for each in _outwards(importing))


def _outwards(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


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
