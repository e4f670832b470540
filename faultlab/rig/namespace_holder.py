"""Holds a sandbox's namespaces, and ends what is left in them when its standard input closes.

So nothing outlives a harness that is killed. Its argument is the harness's own user namespace.
"""

import os
import sys
from contextlib import suppress

import psutil


def namespace_of(pid: int, kind: str) -> str | None:
    """None for a process that has ended, or that belongs to somebody else."""
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/{kind}")  # noqa: PTH115  A `Path` is five times slower.
    return None


def main() -> None:
    own = namespace_of(os.getpid(), "user")
    if own in (None, sys.argv[1]):
        sys.exit("the namespace holder is not in a user namespace of its own")
    print("ready", flush=True)
    sys.stdin.read()

    def is_ours(pid: int) -> bool:
        """A zombie keeps its user namespace, but has no network."""
        is_alive = namespace_of(pid, "net") is not None
        return is_alive and pid != os.getpid() and namespace_of(pid, "user") == own

    while left := list(filter(is_ours, psutil.pids())):
        for pid in left:
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if is_ours(pid):
                    process.kill()


if __name__ == "__main__":
    main()
