"""Runs the primitives' jobs on threads that stay alive.

Qiskit ends a thread just after each result. One that has used TLS takes a lock of OpenSSL as it
ends, and a process that is forked at that moment waits for this lock for ever.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

from qiskit.primitives import BindingsArray, PrimitiveJob

_threads = cache(ThreadPoolExecutor)
os.register_at_fork(after_in_child=_threads.cache_clear)


def copied_inputs(pub: Any) -> tuple[Any, Any]:
    """A pub's circuit and values. The caller may change its own as soon as `run` returns."""
    values = pub.parameter_values
    copies = {names: array.copy() for names, array in values.data.items()}
    return pub.circuit.copy(), BindingsArray(copies, values.shape)


def started_job(function: Callable[..., Any], *arguments: object) -> Any:
    job = PrimitiveJob(_result_of, function, *arguments)
    job._submit()
    return job


def _result_of(function: Callable[..., Any], *arguments: object) -> Any:
    return _threads().submit(function, *arguments).result()
