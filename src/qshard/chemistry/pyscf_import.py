"""Imports PySCF, which is an optional dependency."""

from collections.abc import Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from typing import Any

from threadpoolctl import threadpool_limits

from qshard.errors import InputError
from qshard.permissions import closed_to_others


def has_pyscf() -> bool:
    return find_spec("pyscf") is not None


@contextmanager
def single_threaded_pyscf(purpose: str) -> Iterator[Any]:
    """The `pyscf` package on one thread, so that a second call on a machine is bit-identical.

    Its temporary files hold integrals, so other users cannot read them.
    """
    if not has_pyscf():
        raise InputError(f"{purpose} needs PySCF; install it with: pip install 'qshard[pyscf]'")
    import pyscf.cc
    import pyscf.fci
    import pyscf.mcscf
    import pyscf.x2c

    with pyscf.lib.with_omp_threads(1), threadpool_limits(1, "blas"), closed_to_others():
        yield pyscf
