"""The machines that a job may use, and the rule by which it leaves some of their slots free.

Clients and coordinators import this, so it loads no planner.
"""

import heapq
from collections.abc import Callable, Iterator, Mapping, Sequence
from statistics import fmean
from typing import NamedTuple

from qshard.forecast.hardware import Hardware

_TOLERATED_SLOWDOWN = 1.05
"""Further ranks must shorten a step by more than this to be worth their failures."""
_CLIENT_BYTES = 1 << 29
LARGE_STATE_BYTES = 64 << 20
"""A smaller job gains less from a probe, or from a placement for its machines, than those take."""
_LEAST_FINENESS, _MOST_FINENESS = 1.25, 4.0
AMPLE_BYTES = 1 << 62
_MEMORY_BITS = 8


class MachineSize(NamedTuple):
    """What a machine has for jobs, whatever else runs on it."""

    slots: int
    cores: int
    memory_bytes: int


class Host(NamedTuple):
    """A machine as one job's placement sees it."""

    ranks: int
    cores: int
    """For each rank."""
    memory_bytes: int = AMPLE_BYTES

    @classmethod
    def of(cls, ranks: int, cores: int, memory_bytes: int, threads: int | None) -> "Host":
        """Describe a machine. Its memory is rounded down, so that small changes do not show."""
        ignored = max(0, memory_bytes.bit_length() - _MEMORY_BITS)
        usable = min(max(1, cores // ranks), threads or max(1, cores))
        return cls(ranks, usable, memory_bytes >> ignored << ignored)

    def less(self, used_bytes: int) -> "Host":
        """Return the host without so much of its memory, unless that is ample."""
        is_ample = self.memory_bytes == AMPLE_BYTES
        return self if is_ample else self._replace(memory_bytes=self.memory_bytes - used_bytes)


class Share(NamedTuple):
    """What a placement for given hosts needs of one of them."""

    ranks: int
    memory_bytes: int


def in_rank_order(hosts: Sequence[Host]) -> list[int]:
    """Order hosts with large and small ones in turn, so that neighbours share whole shards."""
    rising = sorted(range(len(hosts)), key=hosts.__getitem__)
    return [rising[at // 2 if at % 2 else -1 - at // 2] for at in range(len(hosts))]


def spread(capacities: Sequence[int], ranks: int) -> list[int]:
    """Deal ranks as evenly as the capacities allow. Earlier machines get the odd ones."""
    counts = [0] * len(capacities)
    open_machines = [(0, index) for index, capacity in enumerate(capacities) if capacity][:ranks]
    for _ in range(ranks):
        count, index = heapq.heappop(open_machines)
        counts[index] = count + 1
        if counts[index] < capacities[index]:
            heapq.heappush(open_machines, (count + 1, index))
    return counts


def roomiest_hosts(
    sizes: Sequence[tuple[int, int, int]], ranks: int, threads: int | None
) -> dict[int, Host]:
    """Spread ranks over machines of these slots, cores and bytes, those with most memory first.

    The result is in rank order, by the machines' indices.
    """
    falling = sorted(range(len(sizes)), key=lambda index: -sizes[index][2])
    counts = zip(falling, spread([sizes[index][0] for index in falling], ranks), strict=True)
    used = [(index, Host.of(count, *sizes[index][1:], threads)) for index, count in counts if count]
    return dict(used[at] for at in in_rank_order([host for _, host in used]))


def share_for_jobs(memory_bytes: int) -> int:
    """Return what is left of a machine's memory beside its system and a client."""
    return max(0, memory_bytes - memory_bytes // 32 - _CLIENT_BYTES)


def granted_spare_bytes(free_bytes: int) -> int:
    """Return how much a job may take of memory that no job needs. What is free varies a little."""
    return max(0, free_bytes - free_bytes // 10)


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
    fineness: float = 1.0
    """A job that takes all of these machines is planned for so many times its ranks."""
    spare_bytes: int = 0
    """What the user has stated that each rank has to spare."""

    def hardware(self, ranks: int, threads: int | None) -> Hardware:
        """Describe the machines with the ranks spread evenly."""
        together = -(-ranks // self.nodes)
        return Hardware(threads or max(1, self.cores // together), together, self.memory_bytes)


def fineness(slots_and_cores: Sequence[tuple[int, int]]) -> float:
    """Return a mean slot's cores over those of a small one, which should get a whole shard."""
    cores = sorted(max(1, own // slots) for slots, own in slots_and_cores for _ in range(slots))
    ratio = fmean(cores) / cores[len(cores) // 4] if cores else 1.0
    return min(ratio, _MOST_FINENESS) if ratio >= _LEAST_FINENESS else 1.0


def halvings(ranks: int, least: int) -> Iterator[int]:
    """The powers of two below `ranks`, downwards, and at last `least`."""
    while ranks > least:
        yield (ranks := max(least, 1 << ((ranks - 1).bit_length() - 1)))


def fewest_as_quick(seconds: Mapping[int, float]) -> int:
    """Given the time of a step for some numbers of ranks."""
    longest_s = _TOLERATED_SLOWDOWN * min(seconds.values())
    return min(ranks for ranks, each in seconds.items() if each <= longest_s)
