"""What machines have beside a job's need."""

from collections.abc import Sequence

from qshard.arithmetic.plan import Plan
from qshard.forecast.machines import Host, granted_spare_bytes, share_for_jobs
from qshard.forecast.memory import Memory
from qshard.placement.placement import Placement


def bytes_left(plan: Plan, placement: Placement, hosts: Sequence[Host]) -> int:
    """Return what each rank has beside its need, on the fullest of these machines."""
    memory = Memory(plan, placement.ownership, max(host.cores for host in hosts))
    needs = zip(hosts, memory.by_machine(host.ranks for host in hosts), strict=True)
    return max(0, min((host.memory_bytes - need) // host.ranks for host, need in needs))


def size_for(needed_bytes: int, spare_bytes: int) -> int:
    """Return the memory of a machine on which a job with this need is granted so much more."""
    size = needed_bytes + spare_bytes
    while (lacking := spare_bytes - granted_spare_bytes(share_for_jobs(size) - needed_bytes)) > 0:
        size += lacking
    return size
