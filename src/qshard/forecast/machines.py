"""The machines that a job may use, and the rule by which it leaves some of their slots free.

Clients and coordinators import this, so it loads no planner.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from qshard.forecast.hardware import Hardware

_TOLERATED_SLOWDOWN = 1.05
"""Further ranks must shorten a step by more than this to be worth their failures."""
_CLIENT_BYTES = 1 << 29


class MachineSize(NamedTuple):
    """What a machine has for jobs, whatever else runs on it."""

    slots: int
    cores: int
    memory_bytes: int


def share_for_jobs(memory_bytes: int) -> int:
    """Return what is left of a machine's memory beside its system and a client."""
    return max(0, memory_bytes - memory_bytes // 32 - _CLIENT_BYTES)


class Machines(NamedTuple):
    """What a client knows of a cluster when it plans a job."""

    most_ranks: int
    least_ranks: int
    """If it is lower than `most_ranks`, the forecast chooses between them for the `nodes`."""
    nodes: int = 1
    cores: int = 1
    memory_bytes: int | None = None
    """Like `cores`, of the smallest machine."""
    free_bytes: Callable[[], int] | None = None
    """Reads all the memory there is, if no machine can be added."""
    sizes: Callable[[], list[MachineSize]] | None = None
    """Lists the machines that have slots."""

    def hardware(self, ranks: int, threads: int | None) -> Hardware:
        """With the ranks spread evenly."""
        together = -(-ranks // self.nodes)
        return Hardware(threads or max(1, self.cores // together), together, self.memory_bytes)


def halvings(ranks: int, least: int) -> Iterator[int]:
    """The powers of two below `ranks`, downwards, and at last `least`."""
    while ranks > least:
        yield (ranks := max(least, 1 << ((ranks - 1).bit_length() - 1)))


def fewest_as_quick(seconds: Mapping[int, float]) -> int:
    """Given the time of a step for some numbers of ranks."""
    longest_s = _TOLERATED_SLOWDOWN * min(seconds.values())
    return min(ranks for ranks, each in seconds.items() if each <= longest_s)
