"""How Python functions become machine code: no fast-math, no GIL, cached on disk.

`compiled` is for ordinary array code, `kernel` for inner loops, and `entry` for the
functions that a rank calls from Python. Entries are loaded before ranks are forked.
"""

import hashlib
import inspect
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from filelock import FileLock
from numba.core import sigutils

F = TypeVar("F", bound=Callable[..., Any])

_PACKAGE = Path(__file__).parent.parent
_CACHE_HOME = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
_CACHE_ROOT = Path(numba.config.CACHE_DIR or _CACHE_HOME / "qshard")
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
    _CACHE_ROOT.mkdir(parents=True, exist_ok=True)
    if any(map(_is_uncached, _entries)):
        with FileLock(_CACHE_ROOT / f"{_digest(str(_PACKAGE).encode())}.lock"):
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
    store = dispatcher._cache
    key = store._index_key(signature, dispatcher.targetctx.codegen())
    return key not in store._cache_file._load_index()


def _compile_in_subprocess(name: str) -> None:
    module = name.partition(":")[0]
    program = f"import {module}, {__name__} as jit; jit.load_entry({name!r})"
    subprocess.run([sys.executable, "-c", program], check=True)


def _jit(function: F, **options: bool) -> F:
    with _cache_folder(_sources_digest(Path(inspect.getfile(function)).parent)):
        return cast(F, numba.njit(nogil=True, cache=True, error_model="numpy", **options)(function))


@contextmanager
def _cache_folder(name: str) -> Iterator[None]:
    previous, numba.config.CACHE_DIR = numba.config.CACHE_DIR, str(_CACHE_ROOT / name)
    try:
        yield
    finally:
        numba.config.CACHE_DIR = previous


@cache
def _sources_digest(folder: Path) -> str:
    """Numba notices a change in a function's own file only, not in the files that it calls."""
    folders = sorted({folder, _PACKAGE / "numerics", _PACKAGE / "kernels"})
    sources = (path.read_bytes() for each in folders for path in sorted(each.glob("*.py")))
    return _digest(b"".join(text for text in sources if b"numba" in text or b".jit " in text))


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
