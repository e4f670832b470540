"""How Python functions become machine code: no fast-math, no GIL, cached on disk.

`compiled` is for ordinary array code, `kernel` for inner loops, and `entry` for the
functions that a rank calls from Python. Entries are loaded before ranks are forked.
"""

import os
import subprocess
import sys
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from importlib import import_module
from typing import Any, TypeVar, cast

import numba
import psutil
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import CPUDispatcher

from qshard.fork_guard import hold_across_forks
from qshard.lifeline import die_with
from qshard.numerics.cache import PACKAGE, CodeCache, cache_root, imported_code_set
from qshard.numerics.code_files import digest

F = TypeVar("F", bound=Callable[..., Any])

_LONGEST_COMPILE_S = 900
_TICK_S = 0.1
_NAME_BYTES = 128
_FRESH_COMPILER_BYTES = 160 << 20
"""Numba frees nothing, so a compiler that has grown beyond this starts afresh."""
_unloaded: dict[str, tuple[Any, str]] = {}
"""The dispatcher and the signature of each entry, by its module and name."""

hold_across_forks(global_compiler_lock._lock)


class _Interruptible(CPUDispatcher):  # type: ignore[misc]
    """Numba runs Python code to return an array. If a signal's handler raises there, it goes on."""

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        try:
            return CPUDispatcher.__call__(self, *arguments, **keywords)
        except SystemError as error:
            cause: BaseException = error
            while isinstance(cause, SystemError) and cause.__cause__:
                cause = cause.__cause__
            raise cause from None


def compiled(function: F) -> F:
    """Compile on first call. The function may allocate arrays."""
    return _jit(_Interruptible, function)


def kernel(function: F) -> F:
    """Compile without reference counts, so that passing arrays is free. It cannot allocate."""
    return _jit(CPUDispatcher, function, _nrt=False)


def inlined(function: F) -> F:
    """A `kernel` that is always inlined, so that vectors stay in registers across the call."""
    return cast(F, numba.njit(error_model="numpy", _nrt=False, forceinline=True)(function))


def entry(signature: str) -> Callable[[F], F]:
    """A `kernel` with one signature, such as "void(i8[::1], i8, f8[::1])"."""

    def register(function: F) -> F:
        dispatcher = kernel(function)
        _unloaded[f"{function.__module__}:{function.__name__}"] = dispatcher, signature
        return dispatcher

    return register


def load_entries(
    skipped: Collection[object] = (),
    while_compiling: Callable[[], object] = lambda: None,
    most_compilers: Callable[[], int] = lambda: len(os.sched_getaffinity(0)),
) -> bool:
    """Load all other imported entries, first compiling those that are not cached, side by side.

    False if they were all loaded already.
    """
    wanted = [name for name, (dispatcher, _) in _unloaded.items() if dispatcher not in skipped]
    if missing := [name for name in wanted if not _is_cached(name)]:
        with ThreadPoolExecutor(1) as pool:
            compiling = pool.submit(_compile_in_subprocesses, missing, most_compilers())
            while not wait([compiling], _TICK_S).done:
                while_compiling()
            compiling.result()
    for name in wanted:
        _load(name)
    return bool(wanted)


def lacks_entries() -> bool:
    """Tell whether `load_entries` would have to compile."""
    return not all(map(_is_cached, _unloaded))


def load_a_cached_entry() -> bool:
    """False if none is left."""
    if name := next(filter(_is_cached, _unloaded), None):
        _load(name)
    return name is not None


def compile_listed(parent_pid: int) -> None:
    """A subprocess takes names from a pipe that it shares with others, until none is left."""
    die_with(parent_pid)
    while name := os.read(0, _NAME_BYTES).decode().strip():
        import_module(name.partition(":")[0])
        _load(name)
        memory = psutil.Process().memory_info()
        if memory.rss - memory.shared > _FRESH_COMPILER_BYTES:
            os.execv(sys.executable, sys.orig_argv)


def _load(name: str) -> None:
    dispatcher, signature = _unloaded[name]
    dispatcher.compile(signature)
    dispatcher.disable_compile()
    del _unloaded[name]


def _is_cached(name: str) -> bool:
    dispatcher, signature = _unloaded[name]
    return bool(dispatcher._cache.read(signature, dispatcher.targetctx.codegen()))


def _compile_in_subprocesses(names: list[str], most_compilers: int) -> None:
    """What a subprocess fails to cache is compiled when it is loaded, which shows the error."""
    # It adds hooks for forks, which fail if they are added while a fork waits for this import.
    from filelock import FileLock

    with ExitStack() as held:
        with suppress(OSError, NotImplementedError):  # The lock only saves work.
            cache_root().mkdir(0o700, parents=True, exist_ok=True)
            platform = imported_code_set().platform
            lock = FileLock(cache_root() / f"{digest(bytes(PACKAGE)).hex()}-{platform}.lock")
            held.enter_context(lock.acquire(_LONGEST_COMPILE_S))
        missing = [name for name in names if not _is_cached(name)]
        missing.sort(
            key=lambda name: -len(_unloaded[name][1])
        )  # Large kernels have many arguments.
        program = f"import {__name__} as jit; jit.compile_listed({os.getpid()})"
        command = sys.executable, "-P", "-c", program
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join(filter(None, sys.path))}
        taken, given = os.pipe()
        with os.fdopen(given, "wb", buffering=0) as queue, os.fdopen(taken, "rb") as shared:
            for _ in range(min(len(missing), most_compilers)):
                held.enter_context(subprocess.Popen(command, stdin=shared, env=environment))
            for name in missing:
                queue.write(name.encode().ljust(_NAME_BYTES))


def _jit(kind: type[CPUDispatcher], function: F, **options: bool) -> F:
    usual = {"nopython": True, "nogil": True, "error_model": "numpy"}
    dispatcher = kind(function, targetoptions=usual | options)
    dispatcher._cache = CodeCache(function)
    return cast(F, dispatcher)
