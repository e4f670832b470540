"""A kernel cache of a test's own, made of links to the usual one."""

import os
import shutil

from qshard.numerics.cache import cache_root


def use_linked_cache(folder, monkeypatch, absent=(), user=None):
    """Give later processes a cache in `folder` with all but the `absent` kernels, and return it.

    `user` is the id that they have in a user namespace.
    """
    cache = folder / "qshard" / f"user-{os.geteuid() if user is None else user}"
    ignored = shutil.ignore_patterns(*absent, "*.lock")
    shutil.copytree(cache_root(), cache, ignore=ignored, copy_function=os.symlink)
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder))
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    return cache
