"""How many cores and how much memory this process may really use."""

import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from qshard.cluster.node.affinity import given_cores

_CGROUPS = Path("/sys/fs/cgroup")
_MEMBERSHIP = Path("/proc/self/cgroup")
_MEMORY_FILES = (
    ("", "memory.max", "memory.current", ""),
    ("", "memory.high", "memory.current", ""),  # Above it, the kernel all but stops the group.
    ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
)
"""For cgroups 2 and 1: controller, limit, usage, and the prefix of keys in memory.stat."""


def usable_cores(root: Path = _CGROUPS, membership: Path = _MEMBERSHIP) -> int:
    """The affinity mask, or a container's CPU quota if that is less."""
    cores = len(given_cores())
    for group in _groups("", root, membership):
        with suppress(OSError, ValueError):
            quota, period = map(int, (group / "cpu.max").read_text().split())
            cores = min(cores, math.ceil(quota / period))
    for group in _groups("cpu", root, membership):  # cgroups 1, where -1 is no quota
        with suppress(OSError, ValueError):
            quota = int((group / "cpu.cfs_quota_us").read_text())
            period = int((group / "cpu.cfs_period_us").read_text())
            cores = min(cores, math.ceil(quota / period)) if quota > 0 else cores
    return cores


def available_memory_bytes(root: Path = _CGROUPS, membership: Path = _MEMBERSHIP) -> int:
    """The least that the machine or any enclosing cgroup has left, counting file caches as free."""
    available: int = psutil.virtual_memory().available
    for controller, limit, usage, prefix in _MEMORY_FILES:
        for group in _groups(controller, root, membership):
            with suppress(OSError, ValueError):
                left = int((group / limit).read_text()) - int((group / usage).read_text())
                stat = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
                cached = sum(int(stat[f"{prefix}{age}_file"]) for age in ("active", "inactive"))
                available = min(available, left + cached)
    return max(0, available)


def memory_size_bytes(root: Path = _CGROUPS, membership: Path = _MEMBERSHIP) -> int:
    """Return the machine's whole memory, or the lowest limit of any enclosing cgroup."""
    sizes: list[int] = [psutil.virtual_memory().total]
    for controller, limit, _, _ in _MEMORY_FILES:
        for group in _groups(controller, root, membership):
            with suppress(OSError, ValueError):
                sizes.append(int((group / limit).read_text()))
    return min(sizes)


def kills_for_memory(root: Path = _CGROUPS, membership: Path = _MEMBERSHIP) -> int:
    """Count the processes of this cgroup that the kernel has killed for lack of memory."""
    for controller, name in ("", "memory.events"), ("memory", "memory.oom_control"):
        for group in _groups(controller, root, membership):
            with suppress(OSError, KeyError):
                events = dict(map(str.split, (group / name).read_text().splitlines()))
                return int(events["oom_kill"])
    return 0


def _groups(controller: str, root: Path, membership: Path) -> Iterator[Path]:
    """List this process's cgroup and its ancestors. In a container only the top one may exist."""
    for line in membership.read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        if controller in controllers.split(","):
            inner = Path(name.lstrip("/"))
            # Controllers that share a hierarchy are mounted under their joint name, or each linked.
            for mount in dict.fromkeys([controller, controllers]):
                yield from (root / mount / each for each in (inner, *inner.parents))
