"""The seconds of one step on described machines: computing, exchanging and coordinating."""

from typing import NamedTuple

from qshard.arithmetic.plan import Plan
from qshard.forecast.hardware import SMALL_MESSAGE_BYTES, Hardware
from qshard.placement.costs import MOST_CORE_SHARE, NETWORK_EFFICIENCY, most_links
from qshard.placement.moves import Action, Remap
from qshard.placement.placement import Placement
from qshard.placement.rates import NANOSECONDS
from qshard.placement.routes import Transmission
from qshard.placement.schedule.phases import PhaseScheduler
from qshard.placement.schedule.prices import LinkTime, exchange_nanoseconds
from qshard.placement.traffic import Traffic
from qshard.placement.walk import runs_in_a_step
from qshard.state.ownership import Ownership

_POSTED_BYTES = 64 << 10
"""Smaller transfers go to all peers at once, and share one round trip."""
_LINKS_IN_FLIGHT = 8
"""Larger ones go to about so many peers at once."""
_FEW_PEERS, _MANY_PEERS = 3, 15
_COLLECTIVES = 5
_COORDINATION_S, _COORDINATION_PER_RANK_S = 0.003, 0.00024
_REFILL_S = 2.5e-6
"""With even storage one thread makes each step's tables, in this times the orbitals' 4th power."""


class StepTime(NamedTuple):
    compute_s: float
    exchange_s: float
    """Without what is hidden behind computing."""
    coordination_s: float


def step_time(plan: Plan, placement: Placement, hardware: Hardware) -> StepTime:
    plan, ownership = plan.on(placement.ownership), placement.ownership
    machines = [rank // hardware.ranks_per_machine for rank in range(ownership.ranks)]
    wire, traffic = _Wire(ownership, hardware), Traffic(ownership, hardware.ranks_per_machine)
    scheduler = PhaseScheduler(plan, ownership, machines, placement.costs)
    placed, exchange = placement.in_a_step(plan), 0.0
    for name in plan.chains[0] if machines[-1] else ():
        phase = plan.phases[name]
        remaps = (action for action in placed[name].actions if isinstance(action, Remap))
        times = [wire(own, sent) for own in remaps for sent in traffic.transmissions(own, phase)]
        is_busy = sum(time.busy for time in times) > MOST_CORE_SHARE * sum(map(sum, times))
        schedule = scheduler.schedule(name, placed[name], in_pieces=not is_busy, may_pause=True)
        once = exchange_nanoseconds(schedule, phase, scheduler.workload, traffic, wire)
        exchange += runs_in_a_step(plan, placed, name) * once
    rounds = _COLLECTIVES * machines[-1].bit_length()
    computing_s = 1e-9 * scheduler.workload.step_nanoseconds(placed) / wire.cores
    refill_s = plan.shape.is_even * _REFILL_S * (plan.qubits // 2) ** 4 / hardware.core_speed
    return StepTime(
        plan.state_count * (computing_s + refill_s),
        plan.state_count * exchange * wire.nanosecond_s,
        _COORDINATION_S
        + _COORDINATION_PER_RANK_S * (ownership.ranks - 1)
        + rounds * hardware.round_trip_s,
    )


class _Wire:
    """How long the busiest rank takes to trade with other machines."""

    def __init__(self, ownership: Ownership, hardware: Hardware) -> None:
        self._together = together = min(hardware.ranks_per_machine, ownership.ranks)
        self.cores = hardware.cores_for_each(together) * hardware.core_speed
        flows = most_links(hardware.cores_per_rank)
        self._sending_cores = min(self.cores, flows * hardware.core_speed)
        """A link has one thread, so no more cores can send."""
        self.nanosecond_s = 1e-9 * ownership.most_doubles / self.cores
        """The seconds that one of a schedule's nanoseconds stands for."""
        self._rank_bytes = 8 * ownership.most_doubles
        self._bytes_per_s = NETWORK_EFFICIENCY * hardware.network_bytes_per_s / together
        self._hardware, self._slowness = hardware, ownership.slowness
        self._links = 1 + hardware.link_growth * (self._slowness.max() / self._slowness - 1)
        """Each rank's rate, in units of that of the ranks with the fewest cores."""
        self._many_peers = max(min(ownership.ranks - together, _MANY_PEERS), _FEW_PEERS + 1)
        self._trip_s_per_byte = NANOSECONDS["sector remaps" if ownership.sector else "moves"] / 8e9

    def _slowdown_with(self, peers: int) -> float:
        nearness = (self._many_peers - peers) / (self._many_peers - _FEW_PEERS)
        return 1 + (self._hardware.few_peers_slowdown - 1) * min(max(nearness, 0), 1)

    def __call__(self, action: Action, transmission: Transmission) -> LinkTime:
        hardware, (volumes, peers, rounds, share, _) = self._hardware, transmission
        # The computing time has a remap's trip through memory, which sending takes the place of.
        counted_s = self._trip_s_per_byte if isinstance(action, Remap) else 0
        sent, messages = float(volumes.max()) * self._rank_bytes, rounds * peers
        is_posted = sent < messages * _POSTED_BYTES
        trips = rounds * (1 if is_posted else -(-peers // _LINKS_IN_FLIGHT))
        for_cores = float((volumes * self._slowness).max()) * self._rank_bytes
        for_link = share * float((volumes / self._links).max()) * self._rank_bytes
        for_link *= self._slowdown_with(peers)
        bytes_s = for_cores * max(0, hardware.core_s_per_byte - counted_s) / self.cores
        messages_s = messages * hardware.core_s_per_message / hardware.core_speed
        latency_s = trips * hardware.round_trip_s
        stalls = min(messages, sent / SMALL_MESSAGE_BYTES) * self._together
        overhead_s = max(latency_s, messages_s, stalls * hardware.link_s_per_message)
        link_s = for_link / self._bytes_per_s - for_cores * counted_s / self.cores
        busy_s = bytes_s + messages_s / self.cores * hardware.core_speed
        idle_s = max(link_s, bytes_s * self.cores / self._sending_cores) + overhead_s - busy_s
        return LinkTime(idle_s / self.nanosecond_s, busy_s / self.nanosecond_s)
