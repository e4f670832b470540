"""Places a plan on machines that differ or are short of memory. See journal/unequal-shares.md."""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats
from qshard.forecast.hardware import Hardware
from qshard.forecast.machines import AMPLE_BYTES, Host, Share
from qshard.forecast.memory import Memory
from qshard.forecast.step_time import step_time
from qshard.placement.placement import Placement, cost, ownerships, placements, weighted_ownerships
from qshard.state.ownership import Ownership

_NEAR_TIE = 1.02
"""Of placements that are forecast within this of the quickest, the plainest is taken."""
_MOST_FORECASTS = 4
"""A forecast takes long, so a rough cost picks the placements that get one."""
_FILLED = 0.97
"""Of a machine's room, if it would take more by its cores. Shards cannot fill it exactly."""
_LEAST_ROOM = 1e-3
"""Of the largest room. Every rank owns a shard, so no weight may be zero."""


def place_on(plan: Plan, hosts: Sequence[Host], hardware: Hardware) -> Placement:
    """Find the quickest placement that the hosts' memory holds, or else the one that misses least.

    `hardware` has the cores of the ranks that have most.
    """
    excess = _excess_bytes(plan, hosts, hardware.cores_per_rank)
    allowed = max(0, min(excess.values()))
    fitting = [ownership for ownership, over in excess.items() if over <= allowed]
    options = placements(plan, fitting, hardware.ranks_per_machine, hardware.costs)
    if len(options) > _MOST_FORECASTS:
        rough = [cost(plan, option, hardware.ranks_per_machine) for option in options]
        options = [options[at] for at in sorted(np.argsort(rough, kind="stable")[:_MOST_FORECASTS])]
    if len(options) == 1:
        return options[0]
    seconds = [sum(step_time(plan, placement, hardware)) for placement in options]
    longest_s = _NEAR_TIE * min(seconds)
    return next(
        option for option, own_s in zip(options, seconds, strict=True) if own_s <= longest_s
    )


def can_hold(plan: Plan, hosts: Sequence[Host], threads: int) -> bool:
    """Tell whether some placement fits the hosts' memory."""
    return min(_excess_bytes(plan, hosts, threads).values()) <= 0


def shares_of(memory: Memory, hosts: Sequence[Host]) -> tuple[Share, ...]:
    """Work out what to reserve on each host. Equal hosts get as much, so they can change places."""
    needs = memory.by_machine(host.ranks for host in hosts)
    most = dict(sorted(zip(hosts, needs, strict=True)))
    return tuple(Share(host.ranks, most[host]) for host in hosts)


def _excess_bytes(plan: Plan, hosts: Sequence[Host], threads: int) -> dict[Ownership, int]:
    """Map each candidate to the most that it needs beyond a host's memory."""
    excess = {}
    for ownership in dict.fromkeys(_candidates(plan, hosts, threads)):
        needs = Memory(plan, ownership, threads).by_machine(host.ranks for host in hosts)
        pairs = zip(needs, hosts, strict=True)
        excess[ownership] = max(needed - host.memory_bytes for needed, host in pairs)
    return excess


def _candidates(plan: Plan, hosts: Sequence[Host], threads: int) -> Iterator[Ownership]:
    """Yield even shares, shares by cores, and if memory is limited, shares that allow for that."""
    cores = tuple(host.cores for host in hosts for _ in range(host.ranks))
    differing = cores if len(set(cores)) > 1 else ()
    found = ownerships(plan, len(cores))
    assert found[0].ranks == len(cores), "the plan has too few shards for these hosts"
    if differing:
        found += weighted_ownerships(plan, cores, by_size=False)
    if any(host.memory_bytes < AMPLE_BYTES for host in hosts):
        rooms = _rooms(plan, found[0], hosts, threads)
        for weights in _within(np.array(cores, float), _FILLED * rooms), rooms:
            found += weighted_ownerships(plan, (weights / weights.max()).tolist(), by_size=True)
    return (replace(ownership, cores=differing) for ownership in found)


def _rooms(plan: Plan, even: Ownership, hosts: Sequence[Host], threads: int) -> Floats:
    """Estimate the share of the state that each rank has memory for."""
    counts, memory = [host.ranks for host in hosts], Memory(plan, even, threads)
    doubles = np.array([even.doubles_of(rank) for rank in range(even.ranks)])
    left = np.subtract([host.memory_bytes for host in hosts], memory.by_machine(counts))
    held = np.bincount(np.repeat(np.arange(len(hosts)), counts), doubles)
    by_host = (held + left / memory.bytes_a_double) / counts / even.stored_doubles
    least = dict(sorted(zip(hosts, by_host.tolist(), strict=True), reverse=True))
    rooms = np.repeat([least[host] for host in hosts], counts)
    positive: Floats = rooms.clip(_LEAST_ROOM * max(rooms.max(), _LEAST_ROOM))
    return positive


def _within(cores: Floats, limits: Floats) -> Floats:
    """Share 1 out by cores, but give no rank more than its limit."""
    is_full = np.zeros(len(cores), bool)
    while not is_full.all():
        rate = (1 - math.fsum(limits[is_full])) / math.fsum(cores[~is_full])
        if not (overflows := ~is_full & (rate * cores > limits)).any():
            return np.where(is_full, limits, rate * cores)
        is_full |= overflows
    return limits
