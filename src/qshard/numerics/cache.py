"""Compiled functions on disk, for many processes and machines at once.

Numba's own cache keeps an index of numbered files and takes no lock. Two processes that compile
one function, for other types or other CPUs, can leave the index pointing at each other's code, and
a file cut short by a power loss makes every later start fail. Here each result is one file, named
by all that it depends on and checked when it is read.
"""

import inspect
import io
import os
import pickle
import re
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import llvmlite
import numba
import numpy as np
from llvmlite import binding as llvm
from numba.core import caching, compiler, environment, serialize
from numba.core.registry import cpu_target
from numba.core.runtime import rtsys

from qshard.errors import InputError
from qshard.import_time import may_differ_in_memory
from qshard.numerics.code_files import CodeSet, digest, private_folder, read_code, write_code

PACKAGE = Path(__file__).parent.parent
_IMPORT = re.compile(r"\n *(?:from|import) qshard((?:\.\w+)*)(?: import (\([^)]*|.*))?")
"""Finds a module and the names taken from it. Parsing the files would slow every start."""
_MACHINERY = PACKAGE / "numerics/jit.py", PACKAGE / "numerics/cache.py"
"""They decide how code is compiled and stored, but nothing that they import enters it."""
_sources_in_use: set[str] = set()


class CodeCache(caching.Cache):  # type: ignore[misc]
    """Stands in for a dispatcher's `_cache`. What cannot be read or written is compiled again."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._py_func = function
        self._name = f"{function.__module__}.{function.__name__}"
        self._sources = _sources_digest(Path(inspect.getfile(function)))
        self._cache_path = ""
        _sources_in_use.add(self._sources)

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Load a function's machine code, or return None if it is not stored.

        Numba's own cache also imports all of the compiler, and parses the function's bitcode.
        Only the compilation of a caller needs those, and they take longer than the rest.
        """
        if not (stored := self.read(signature, context.codegen())):
            return None
        rtsys.initialize(context)
        symbols, library, *other_parts = _Unpickler(io.BytesIO(stored)).load()
        name, kind, (machine_code, bitcode) = library
        context.codegen()._engine._defined_symbols.update(symbols)
        without_bitcode = name, kind, (machine_code, llvm.parse_assembly("").as_bitcode())
        result = compiler.CompileResult._rebuild(context, without_bitcode, *other_parts)
        result.library._get_module_for_linking = cache(partial(llvm.parse_bitcode, bitcode))
        return result

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:  # It holds addresses of this process.
            return
        module = result.library._get_module_for_linking()
        values = *module.functions, *module.global_variables
        symbols = [value.name for value in values if not value.is_declaration]
        name = self._file(signature, result.codegen)
        data = serialize.dumps((symbols, *result._reduce()))
        with suppress(OSError):
            if any(map(may_differ_in_memory, sources_of(Path(inspect.getfile(self._py_func))))):
                return
            write_code(cache_root(), name, data)

    def read(self, signature: Any, codegen: Any) -> bytes | None:
        with suppress(OSError):
            return read_code(cache_root(), self._file(signature, codegen))
        return None

    def _file(self, signature: Any, codegen: Any) -> str:
        """Numba's key holds the signature, and the function's bytecode and closure."""
        line = self._py_func.__code__.co_firstlineno
        key = digest(repr((line, self._index_key(signature, codegen))).encode())
        return f"{self._sources}/{self._name}-{key.hex()}-{_platform(codegen)}.code"


def imported_code_set() -> CodeSet:
    """Describe the files that this machine has, or would have, for all imported functions."""
    platform = _platform(cpu_target.target_context.codegen())
    return CodeSet(str(cache_root()), platform, frozenset(_sources_in_use))


def _platform(codegen: Any) -> str:
    versions = numba.__version__, llvmlite.__version__, np.__version__, sys.implementation.cache_tag
    return digest(repr((versions, codegen.magic_tuple())).encode()).hex()


class _Unpickler(pickle.Unpickler):
    """Reads a stored function without importing the parts of Numba that it was built from.

    Each is named only for its globals, which machine code never reads, and some import SciPy.
    """

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._rebuild_environment if found is environment._rebuild_env else found

    @staticmethod
    def _rebuild_environment(module: str, *rest: Any) -> Any:
        return environment._rebuild_env("numba" if module.startswith("numba.") else module, *rest)


@cache
def cache_root() -> Path:
    """Compute nodes often have no home folder, or a read-only one."""
    with suppress(OSError, RuntimeError):
        caches = numba.config.CACHE_DIR or os.environ.get("XDG_CACHE_HOME")
        root = Path(caches or Path.home() / ".cache", "qshard", f"user-{os.geteuid()}")
        root.mkdir(0o700, parents=True, exist_ok=True)
        with private_folder(root):
            if os.access(root, os.W_OK):
                return root
    root = Path(tempfile.gettempdir(), f"qshard-cache-{os.geteuid()}")
    root.mkdir(0o700, exist_ok=True)
    try:
        with private_folder(root):
            return root
    except (PermissionError, NotADirectoryError):
        raise InputError(
            f"compiled code cannot be kept in the home folder, and others have access to {root}. "
            "Set XDG_CACHE_HOME to a folder of your own"
        ) from None


def sources_of(file: Path) -> set[Path]:
    """Return the file, and every file of qshard that it imports, directly or through others.

    Numba builds the functions and the constants that it finds there into the compiled code.
    A script outside qshard is taken to import all its neighbours.
    """
    waiting = {file} if file.is_relative_to(PACKAGE) else set(file.parent.glob("*.py"))
    found = set(_MACHINERY)
    while waiting:
        found |= waiting
        waiting = set().union(*(_scan(path).imports for path in waiting)) - found
    return found


@cache
def _sources_digest(file: Path) -> str:
    paths = sorted(sources_of(file), key=str)
    return digest(b"".join(_scan(path).digest for path in paths)).hex()


class _Source(NamedTuple):
    """What the cache needs to know of one source file."""

    digest: bytes
    imports: set[Path]


@cache
def _scan(file: Path) -> _Source:
    text, modules = file.read_bytes(), []
    for module, names in _IMPORT.findall("\n" + text.decode()):
        modules.append(module)
        if (imported := _file_of(module)) and imported.name == "__init__.py":
            modules += [f"{module}.{name}" for name in re.findall(r"\w+", names)]
    if may_differ_in_memory(file):  # Stored code of the new text must not meet the old module.
        text += b"replaced"
    return _Source(digest(text), set(filter(None, map(_file_of, modules))))


@cache
def _file_of(module: str) -> Path | None:
    """Return the file of a module such as ".kernels.bits", or None if there is no such module."""
    stem = f"{PACKAGE}{module.replace('.', '/')}"
    return next(map(Path, filter(os.path.isfile, (f"{stem}.py", f"{stem}/__init__.py"))), None)
