"""How Python functions become machine code: no fast-math, no GIL, cached on disk.

`compiled` is for ordinary array code, `kernel` for inner loops, and `entry` for the
functions that a rank calls from Python. Entries are loaded before ranks are forked.
"""

import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Any, TypeVar, cast

import numba
from filelock import FileLock
from numba.core import sigutils

from qshard.numerics.cache import PACKAGE, CodeCache, cache_root, digest

F = TypeVar("F", bound=Callable[..., Any])

_LONGEST_COMPILE_S = 900
_entries: dict[str, tuple[Any, str]] = {}


def compiled(function: F) -> F:
    """Compile on first call. The function may allocate arrays."""
    return _jit(function)


def kernel(function: F) -> F:
    """Compile without reference counts, so that passing arrays is free. It cannot allocate."""
    return _jit(function, _nrt=False)


def inlined(function: F) -> F:
    """A `kernel` that is always inlined, so that vectors stay in registers across the call."""
    return cast(F, numba.njit(error_model="numpy", _nrt=False, forceinline=True)(function))


def entry(signature: str) -> Callable[[F], F]:
    """A `kernel` with one signature, such as "void(i8[::1], i8, f8[::1])"."""

    def register(function: F) -> F:
        dispatcher = kernel(function)
        _entries[f"{function.__module__}:{function.__name__}"] = dispatcher, signature
        return dispatcher

    return register


def load_entries() -> None:
    """Load every imported entry, first compiling those that are not cached, side by side."""
    if any(map(_is_uncached, _entries)):
        with ExitStack() as held:
            with suppress(OSError, NotImplementedError):  # The lock only saves work.
                lock = FileLock(cache_root() / f"{digest(bytes(PACKAGE)).hex()}.lock")
                held.enter_context(lock.acquire(_LONGEST_COMPILE_S))
            missing = list(filter(_is_uncached, _entries))
            with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
                list(pool.map(_compile_in_subprocess, missing))
    for name in _entries:
        load_entry(name)


def load_entry(name: str) -> None:
    dispatcher, signature = _entries[name]
    dispatcher.disable_compile(False)
    dispatcher.compile(signature)
    dispatcher.disable_compile()


def _is_uncached(name: str) -> bool:
    dispatcher, signature = _entries[name]
    if sigutils.normalize_signature(signature)[0] in dispatcher.overloads:
        return False
    return not dispatcher._cache.read(signature, dispatcher.targetctx.codegen())


def _compile_in_subprocess(name: str) -> None:
    module = name.partition(":")[0]
    program = f"import {module}, {__name__} as jit; jit.load_entry({name!r})"
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(filter(None, sys.path))}
    subprocess.run([sys.executable, "-P", "-c", program], check=True, env=environment)


def _jit(function: F, **options: bool) -> F:
    dispatcher = numba.njit(nogil=True, error_model="numpy", **options)(function)
    dispatcher._cache = CodeCache(function)
    return cast(F, dispatcher)
