"""Runs the primitives' jobs on threads that stay alive.

Qiskit ends a thread just after each result. One that has used TLS takes a lock of OpenSSL as it
ends, and a process that is forked at that moment waits for this lock for ever.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Any

from qiskit.primitives import PrimitiveJob

_MOST_THREADS = 1 << 16
"""They start only when needed. Jobs that wait in a cluster's queue must hold up no other."""
_threads = cache(partial(ThreadPoolExecutor, _MOST_THREADS))
os.register_at_fork(after_in_child=_threads.cache_clear)


def started_job(function: Callable[..., Any], *arguments: object) -> Any:
    job = PrimitiveJob(_result_of, function, *arguments)
    job._submit()
    return job


def _result_of(function: Callable[..., Any], *arguments: object) -> Any:
    return _threads().submit(function, *arguments).result()
