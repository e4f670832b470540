"""How many of the described machines a problem needs, and how many reach a given step time."""

import math
from bisect import bisect_left
from functools import cache

from msgspec.structs import replace

from qshard.arithmetic.mirror import FEWEST_KEPT_BYTES
from qshard.arithmetic.plan import Plan
from qshard.compiler.operators.lent_stops import stated_doubles_for
from qshard.compiler.planner import Planner
from qshard.compiler.rounding import as_chosen
from qshard.errors import RefusedError
from qshard.forecast.fitting import can_hold, place_on
from qshard.forecast.forecast import AmpleMemory, Forecast, forecast
from qshard.forecast.hardware import Hardware
from qshard.forecast.machines import AMPLE_BYTES, Host, granted_spare_bytes, share_for_jobs
from qshard.forecast.memory import MACHINE_BYTES, Memory
from qshard.forecast.spare_memory import bytes_left, size_for
from qshard.placement.placement import most_ranks, place
from qshard.placement.spare import with_spare
from qshard.units import COMPILING_BYTES, size

_MOST_RANKS = 1 << 13
_LEAST_SPEED_UP = 1.05
"""If doubling the machines gains less, the search for a step time ends."""
_REFINEMENTS = 3
_AMPLE_TIMES, _GIB = 64, 1 << 30


def fitting_forecast(plan: Plan, ranks: int, hardware: Hardware, steps: int | None) -> Forecast:
    """Forecast a step as a cluster would place it, with more even shares if memory is short."""
    together = hardware.ranks_together(ranks)
    placement = place(plan, ranks, ranks_per_machine=together, costs=hardware.costs)
    hosts = _like_hosts(placement.ownership.ranks, hardware)
    needs = Memory(plan, placement.ownership, hardware.cores_per_rank)
    if max(needs.fullest_machine(together), COMPILING_BYTES) > hosts[0].memory_bytes:
        placement = place_on(plan, hosts, hardware)
    left = bytes_left(plan, placement, _job_hosts(placement.ownership.ranks, hardware))
    return forecast(plan, with_spare(plan, placement, granted_spare_bytes(left)), hardware, steps)


def _job_hosts(ranks: int, hardware: Hardware) -> list[Host]:
    """List the machines with the memory that their jobs get, which is none if it is not given."""
    memory_bytes = share_for_jobs(hardware.memory_bytes or 0)
    return [host._replace(memory_bytes=memory_bytes) for host in _like_hosts(ranks, hardware)]


def _like_hosts(ranks: int, hardware: Hardware) -> list[Host]:
    together, memory_bytes = hardware.ranks_per_machine, hardware.memory_bytes or AMPLE_BYTES
    counts = (min(together, ranks - first) for first in range(0, ranks, together))
    return [Host(count, hardware.cores_per_rank, memory_bytes) for count in counts]


def forecast_within_memory(
    planner: Planner,
    planned_ranks: int,
    ranks: int,
    hardware: Hardware,
    steps: int | None,
) -> tuple[Planner, Forecast]:
    """Forecast the quickest plan, or half storage where a job would take it for lack of memory.

    Also return the planner of the one that was chosen.
    """

    def forecast_by(chosen: Planner, count: int) -> Forecast:
        plan = as_chosen(chosen.plan(planned_ranks), chosen.problem, chosen.rounding)
        return fitting_forecast(plan, count, hardware, steps)

    def fits(chosen: Planner, room: int) -> bool:
        machines = -(-planned_ranks // hardware.ranks_per_machine)
        if chosen.state_bytes(planned_ranks) > machines * room:
            return False
        return known(chosen, planned_ranks).memory_per_machine_bytes <= room

    known, memory = cache(forecast_by), hardware.memory_bytes
    if memory and planner.may_choose_half and not fits(planner, share_for_jobs(memory)):
        planner = planner.halved if planner.halved and fits(planner.halved, memory) else planner
    return planner, known(planner, ranks)


def with_ample_memory(planner: Planner, found: Forecast, ranks: int) -> Forecast:
    """Add to the forecast what all the memory that is of use would give, if that is quicker."""
    if found.machines < 2 or found.vectors != 2 or found.disk_per_save_bytes < FEWEST_KEPT_BYTES:
        return found
    hardware = replace(found.hardware, memory_bytes=_AMPLE_TIMES * found.memory_per_machine_bytes)
    (chosen, ample), stated = forecast_within_memory(planner, ranks, ranks, hardware, None), None
    if found.storage == "full" and chosen.plan(ranks).phases["hamiltonian"].turns_psi:
        counting = planner.with_spare(AMPLE_BYTES)
        lent = forecast_within_memory(counting, ranks, ranks, hardware, None)[1]
        if lent.step_seconds * _LEAST_SPEED_UP <= ample.step_seconds:
            doubles = stated_doubles_for(counting.plan(ranks).phases["hamiltonian"].lent_stops)
            ample, stated = lent, math.ceil(8 * doubles / _GIB * 10) / 10
    memory_bytes = size_for(ample.memory_per_machine_bytes, ample.spare_memory_per_machine_bytes)
    is_other = stated or memory_bytes > (found.hardware.memory_bytes or 0)
    if not is_other or ample.step_seconds * _LEAST_SPEED_UP > found.step_seconds:
        return found
    offer = AmpleMemory(memory_bytes, ample.wire_bytes, ample.step_seconds, stated)
    return replace(found, ample_memory=offer)


class MachineSearch:
    """Searches for numbers of machines.

    Every count that it returns has been planned and placed. `hardware` must give the memory.
    """

    def __init__(self, planner: Planner, hardware: Hardware, steps: int | None) -> None:
        assert hardware.memory_bytes is not None
        self._planner, self._hardware, self._steps = planner, hardware, steps
        self._memory_bytes, self._together = hardware.memory_bytes, hardware.ranks_per_machine
        self._most = max(1, _MOST_RANKS // self._together)
        self.forecast = cache(self._forecast)

    def fewest_that_fit(self) -> int:
        leanest = self._planner.halved or self._planner
        state_bytes = leanest.state_bytes(1)
        low = -(-state_bytes // max(1, self._memory_bytes - MACHINE_BYTES))
        while low <= self._most:
            plan, high = leanest.plan(low * self._together), min(2 * low, self._most)
            counts = range(low, high + 1)
            # Shares do not shrink evenly with the count, so each guess is checked.
            low = self._fewest_holding(plan, counts)
            if low <= high and self._fits(low):
                # Its own plan may be finer than the first, and fit on fewer.
                own, fewer = leanest.plan(low * self._together), range(counts.start, low)
                first = low if own.shape == plan.shape else self._fewest_holding(own, fewer)
                return bisect_left(range(low), True, first, key=self._fits)
            if (
                most_ranks(plan) < low * self._together
                and low > high
                and plan.shape == leanest.plan(low * self._together).shape
            ):
                break
            low += low <= high
        raise RefusedError(
            f"the state vectors take {size(state_bytes)}, and no number of machines of "
            f"{size(self._memory_bytes)} up to {self._most:,} holds them. Describe larger ones "
            "with --memory-gib, or use --optimizer spsa for one vector, or a smaller active space"
        )

    def fewest_that_reach(self, step_s: float, fewest: int) -> tuple[int, bool]:
        """A count, and whether it reaches the step time. If none does, it is the quickest."""
        slow = quick = fewest
        while not self._reaches(quick, step_s):
            slow, seconds = quick, self.forecast(quick).step_seconds
            # Twice the machines are never much more than twice as quick.
            wanted = min(slow * seconds / step_s, 16 * slow, self._most)
            quick = min(self._most, 1 << max(slow, math.ceil(wanted) - 1).bit_length())
            if self.forecast(quick).step_seconds * _LEAST_SPEED_UP > seconds:
                if quick <= 2 * slow:
                    return (quick, True) if self._reaches(quick, step_s) else (slow, False)
                quick = 1 << slow.bit_length()
        for _ in range(_REFINEMENTS):
            hopeless = quick * self.forecast(quick).compute_seconds / step_s / _LEAST_SPEED_UP
            middle = (max(slow, int(hopeless)) + quick) // 2
            if slow < middle < quick:
                slow, quick = (slow, middle) if self._reaches(middle, step_s) else (middle, quick)
        return quick, True

    def _reaches(self, count: int, step_s: float) -> bool:
        found = self.forecast(count)
        return bool(found.fits) and found.step_seconds <= step_s

    def _fewest_holding(self, plan: Plan, counts: range) -> int:
        """Return the count after the last if none does."""
        return counts.start + bisect_left(counts, True, key=lambda count: self._holds(plan, count))

    def _holds(self, plan: Plan, count: int) -> bool:
        hosts = _like_hosts(min(count * self._together, most_ranks(plan)), self._hardware)
        return can_hold(plan, hosts, self._hardware.cores_per_rank)

    def _fits(self, count: int) -> bool:
        return bool(self.forecast(count).fits)

    def _forecast(self, count: int) -> Forecast:
        ranks, hardware = count * self._together, self._hardware
        return forecast_within_memory(self._planner, ranks, ranks, hardware, self._steps)[1]
