"""The cores that this process was given, also after OpenMP has bound its thread to one of them.

Under `OMP_PROC_BIND`, importing PySCF or PyTorch does that, and children would inherit it.
"""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

BINDING_VARIABLES = "OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"


def given_cores() -> set[int]:
    """The calling thread's cores, or all of OpenMP's places if it is bound to one of them."""
    own = os.sched_getaffinity(0)
    if not any(name in os.environ for name in BINDING_VARIABLES):
        return own
    places = [*_openmp_places()]
    os.sched_setaffinity(0, own)  # Intel's library binds a thread when it is first asked.
    return own.union(*places) if own in places else own


@contextmanager
def on_given_cores() -> Iterator[None]:
    """Let the processes that this thread starts meanwhile inherit all of `given_cores`."""
    own, given = os.sched_getaffinity(0), given_cores()
    if own == given:
        yield
        return
    os.sched_setaffinity(0, given)
    try:
        yield
    finally:
        os.sched_setaffinity(0, own)


def _openmp_places() -> Iterator[set[int]]:
    """Yield the sets of cores among which each loaded OpenMP library divided the process's."""
    from threadpoolctl import ThreadpoolController

    for found in ThreadpoolController().select(user_api="openmp").lib_controllers:
        library = ctypes.CDLL(found.filepath)
        with suppress(AttributeError):  # Before OpenMP 4.5 there is no way to ask.
            for place in range(library.omp_get_num_places()):
                cores = (ctypes.c_int * library.omp_get_place_num_procs(place))()
                library.omp_get_place_proc_ids(place, cores)
                yield set(cores)
