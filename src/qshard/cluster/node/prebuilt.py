"""A kernel cache that is built beforehand, and serves every processor of an instruction set.

Kernels are otherwise compiled for the very processor at hand, whose cache serves no other model.
"""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from llvmlite import binding as llvm
from numba.core import config

from qshard import __version__
from qshard.cluster.node.children import child_environment
from qshard.errors import QshardError
from qshard.numerics.cache import cache_root
from qshard.numerics.code_files import read_code, write_code

_AVX2 = "+avx,+avx2,+fma,+bmi,+bmi2,+popcnt"
TARGETS = {
    "avx512": {
        "NUMBA_CPU_NAME": "skylake-avx512",
        "NUMBA_CPU_FEATURES": f"{_AVX2},+avx512f,+avx512cd,+avx512bw,+avx512dq,+avx512vl",
    },
    "avx2": {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": _AVX2},
}
"""Numba's settings for each instruction set, the quickest first."""
_IMPORTS = "import qshard.cluster.node.fork_server; from qshard.numerics import jit"


def build(target: str) -> Path:
    """Compile all of a node's kernels for one of `TARGETS`, and return the cache's folder.

    This processor need not have that instruction set.
    """
    root = cache_root.__wrapped__()  # The compilers find theirs afresh, so this must too.
    for program in "jit.load_entries()", "raise SystemExit(jit.lacks_entries())":
        command = sys.executable, "-P", "-c", f"{_IMPORTS}; {program}"
        if subprocess.run(command, env=child_environment() | TARGETS[target]).returncode:
            raise QshardError(f"the kernels for {target} could not be put in {root}")
    (root / _mark_of(target).name).touch()
    return root


def use_prebuilt() -> None:
    """Turn this process and its children to the quickest built cache that the processor can run.

    Call it before any kernel is imported. A processor with AVX-512 never takes that for AVX2.
    """
    present = {f"+{name}" for name, has in llvm.get_host_cpu_features().items() if has}
    fitting = (
        target
        for target, settings in TARGETS.items()
        if present.issuperset(settings["NUMBA_CPU_FEATURES"].split(","))
    )
    if config.CPU_NAME is None and (target := next(fitting, "")):
        with suppress(OSError, RuntimeError):  # There may be no home folder, or no room.
            _copy_from_image(_mark_of(target))
        if _mark_of(target).exists():
            os.environ.update(TARGETS[target])
            config.reload_config()


def _copy_from_image(mark: Path) -> None:
    """Copy a built cache that cannot be written, as in a container, to the folder in its place."""
    caches = config.CACHE_DIR or os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
    built = Path(caches, "qshard", f"user-{os.geteuid()}")
    if built != mark.parent and (built / mark.name).exists():
        for name in (f"{path.parent.name}/{path.name}" for path in built.glob("*/*.code")):
            if not (mark.parent / name).exists() and (code := read_code(built, name)):
                write_code(mark.parent, name, code)
        mark.touch()


def _mark_of(target: str) -> Path:
    return cache_root() / f"prebuilt-{__version__}-{target}"
