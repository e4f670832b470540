"""Keeps NumPy's matrix products on one thread, where they are too small to share out."""

from contextlib import AbstractContextManager
from functools import cache

from threadpoolctl import ThreadpoolController


def one_blas_thread() -> AbstractContextManager[object]:
    limit: AbstractContextManager[object] = _libraries().limit(limits=1, user_api="blas")
    return limit


@cache
def _libraries() -> ThreadpoolController:
    """Finding them takes 5 ms. NumPy's is loaded before this is first called."""
    return ThreadpoolController()
