"""Compiled functions on disk, for many processes and machines at once.

Numba's own cache keeps an index of numbered files and takes no lock. Two processes that compile
one function, for other types or other CPUs, can leave the index pointing at each other's code, and
a file cut short by a power loss makes every later start fail. Here each result is one file, named
by all that it depends on and checked when it is read.
"""

import hashlib
import inspect
import os
import pickle
import re
import secrets
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

import numba
from numba.core import caching, compiler, serialize
from numba.core.runtime import rtsys

from qshard.errors import InputError

PACKAGE = Path(__file__).parent.parent
_DIGEST_BYTES = 16
_KERNEL_IMPORT = re.compile(rb"^from qshard\.(kernels[\w.]*) import", re.MULTILINE)


class CodeCache(caching.Cache):  # type: ignore[misc]
    """Stands in for a dispatcher's `_cache`. What cannot be read or written is compiled again."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._py_func = function
        self._name = f"{function.__module__}.{function.__name__}"
        self._sources = _sources_digest(Path(inspect.getfile(function)).parent)
        self._cache_path = ""

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Numba's own cache first imports all of the compiler, which takes longer than the rest."""
        if not (stored := self.read(signature, context.codegen())):
            return None
        rtsys.initialize(context)
        return compiler.CompileResult._rebuild(context, *pickle.loads(stored))

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:  # It holds addresses of this process.
            return
        name, data = self._file(signature, result.codegen), serialize.dumps(result._reduce())
        with suppress(OSError):
            cache_root().mkdir(0o700, parents=True, exist_ok=True)  # It may have been deleted.
            with _private(cache_root()) as root:
                (path := root / name).parent.mkdir(exist_ok=True)
                draft = path.with_suffix(f".{secrets.token_hex(8)}")
                try:
                    draft.write_bytes(digest(data) + data)
                    draft.replace(path)
                finally:
                    draft.unlink(missing_ok=True)

    def read(self, signature: Any, codegen: Any) -> bytes | None:
        try:
            with _private(cache_root()) as root:
                stored = (root / self._file(signature, codegen)).read_bytes()
        except OSError:
            return None
        data = stored[_DIGEST_BYTES:]
        return data if stored[:_DIGEST_BYTES] == digest(data) else None

    def _file(self, signature: Any, codegen: Any) -> Path:
        """Numba's key holds the signature, the CPU, and the function's bytecode and closure."""
        versions = numba.__version__, sys.implementation.cache_tag
        line = self._py_func.__code__.co_firstlineno
        key = digest(repr((versions, line, self._index_key(signature, codegen))).encode())
        return Path(self._sources, f"{self._name}-{key.hex()}.code")


@cache
def cache_root() -> Path:
    """Compute nodes often have no home folder, or a read-only one."""
    with suppress(OSError, RuntimeError):
        caches = numba.config.CACHE_DIR or os.environ.get("XDG_CACHE_HOME")
        root = Path(caches or Path.home() / ".cache", "qshard", f"user-{os.geteuid()}")
        root.mkdir(0o700, parents=True, exist_ok=True)
        with _private(root):
            if os.access(root, os.W_OK):
                return root
    root = Path(tempfile.gettempdir(), f"qshard-cache-{os.geteuid()}")
    root.mkdir(0o700, exist_ok=True)
    try:
        with _private(root):
            return root
    except (PermissionError, NotADirectoryError):
        raise InputError(
            f"compiled code cannot be kept in the home folder, and others have access to {root}. "
            "Set XDG_CACHE_HOME to a folder of your own"
        ) from None


@contextmanager
def _private(folder: Path) -> Iterator[Path]:
    """The cache holds code, so its folder must be closed to all other users.

    The path that is yielded stays with that folder, whatever is done to the folders above it.
    """
    descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        found = os.fstat(descriptor)
        if found.st_uid != os.geteuid() or found.st_mode & 0o077:
            raise PermissionError(f"others have access to {folder}")
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


def digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:_DIGEST_BYTES]


@cache
def _sources_digest(folder: Path) -> str:
    """Compiled code also holds what it takes from the folders of kernels that it imports."""
    sources: dict[Path, bytes] = {}
    waiting = {folder, PACKAGE / "numerics", PACKAGE / "kernels"}
    while waiting:
        each = waiting.pop()
        sources[each] = b"".join(path.read_bytes() for path in sorted(each.glob("*.py")))
        for module in _KERNEL_IMPORT.findall(sources[each]):
            path = PACKAGE.joinpath(*module.decode().split("."))
            waiting |= {path if path.is_dir() else path.parent} - sources.keys()
    return digest(b"".join(sources[each] for each in sorted(sources))).hex()
