"""The seconds of one step on described machines: computing, exchanging and coordinating."""

from typing import NamedTuple

from qshard.arithmetic.plan import Phase, Plan
from qshard.forecast.hardware import NARROWED_SHARE, SMALL_MESSAGE_BYTES, Hardware
from qshard.placement.costs import MOST_CORE_SHARE, NETWORK_EFFICIENCY
from qshard.placement.excursions import ExcursionStep, interwoven
from qshard.placement.moves import Action, PassRange, Remap
from qshard.placement.overlap import overlapped
from qshard.placement.passes.row import single_passes
from qshard.placement.pipeline import PipelinedRemap
from qshard.placement.placement import Placement
from qshard.placement.rates import NANOSECONDS
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic

_POSTED_BYTES = 64 << 10
"""Smaller transfers go to all peers at once, and share one round trip."""
_LINKS_IN_FLIGHT = 8
"""Larger ones go to about so many peers at once."""
_COLLECTIVES = 5
_COORDINATION_S, _COORDINATION_PER_RANK_S = 0.003, 0.00024


class StepTime(NamedTuple):
    compute_s: float
    exchange_s: float
    """Without what is hidden behind computing."""
    coordination_s: float


def step_time(plan: Plan, placement: Placement, hardware: Hardware) -> StepTime:
    plan, ownership = plan.on(placement.ownership), placement.ownership
    machines = [rank // hardware.ranks_per_machine for rank in range(ownership.ranks)]
    wire = _Wire(plan, placement, hardware)
    exchange_s, placed = 0.0, placement.in_a_step(plan)
    for name in plan.chains[0] if machines[-1] else ():
        phase, actions, has_excursions = (
            plan.phases[name],
            placed[name].actions,
            bool(placed[name].excursions),
        )
        order = overlapped(
            plan, name, actions, ownership, machines, placement.costs, has_excursions
        )
        for each in interwoven(order, placed[name], slice(None), phase, wire.workload):
            if isinstance(each, ExcursionStep):
                exchange_s += wire.excursion_s(each, phase)
            elif isinstance(each, PipelinedRemap):
                exchange_s += wire.exposed_s(each, phase)
            elif isinstance(each, PassRange) and ownership.sector:
                exchange_s += sum(
                    wire.borrowing_s(one, phase) for one in single_passes(each, phase)
                )
            else:
                exchange_s += wire.cost(each, phase, 1).seconds
    rounds = _COLLECTIVES * machines[-1].bit_length()
    return StepTime(
        plan.state_count * 1e-9 * wire.workload.step_nanoseconds(placed) / wire.cores,
        plan.state_count * exchange_s,
        _COORDINATION_S
        + _COORDINATION_PER_RANK_S * (ownership.ranks - 1)
        + rounds * hardware.round_trip_s,
    )


class _WireCost(NamedTuple):
    seconds: float
    processor_s: float
    """The part of them in which the rank's cores are busy with it."""


class _Wire:
    """How long the busiest rank takes to trade with other machines."""

    def __init__(self, plan: Plan, placement: Placement, hardware: Hardware) -> None:
        ownership = placement.ownership
        self._together = together = min(hardware.ranks_per_machine, ownership.ranks)
        self.cores = hardware.cores_for_each(together) * hardware.core_speed
        self._traffic = Traffic(ownership, hardware.ranks_per_machine)
        self.workload = Workload(plan, ownership)
        self._doubles = ownership.most_doubles
        self._rank_bytes = 8 * self._doubles
        self._bytes_per_s = NETWORK_EFFICIENCY * hardware.network_bytes_per_s / together
        self._bytes_per_s /= NARROWED_SHARE
        self._hardware, self._slowness = hardware, ownership.slowness
        self._links = 1 + hardware.link_growth * (self._slowness.max() / self._slowness - 1)
        """Each rank's rate, in units of that of the ranks with the fewest cores."""
        self._trip_s_per_byte = NANOSECONDS["sector remaps" if ownership.sector else "moves"] / 8e9

    def cost(self, action: Action, phase: Phase, pieces: int) -> _WireCost:
        hardware, seconds, processor_s = self._hardware, 0.0, 0.0
        # The computing time has a remap's trip through memory, which sending takes the place of.
        counted_s = self._trip_s_per_byte if isinstance(action, Remap) else 0
        core_s_per_byte = max(0, hardware.core_s_per_byte - counted_s)
        for volumes, peers, rounds in self._traffic.transmissions(action, phase):
            if sent := float(volumes.max()) * self._rank_bytes:
                rounds = max(rounds, pieces)  # The pieces of a direct pass share its rounds.
                messages = rounds * peers
                is_posted = sent < messages * _POSTED_BYTES
                trips = rounds * (1 if is_posted else -(-peers // _LINKS_IN_FLIGHT))
                for_cores = float((volumes * self._slowness).max()) * self._rank_bytes
                for_link = float((volumes / self._links).max()) * self._rank_bytes
                bytes_s = for_cores * core_s_per_byte / self.cores
                messages_s = messages * hardware.core_s_per_message / hardware.core_speed
                latency_s = trips * hardware.round_trip_s
                stalls = min(messages, sent / SMALL_MESSAGE_BYTES) * self._together
                overhead_s = max(latency_s, messages_s, stalls * hardware.link_s_per_message)
                link_s = for_link / self._bytes_per_s - for_cores * counted_s / self.cores
                seconds += max(link_s, bytes_s) + overhead_s
                processor_s += bytes_s + messages_s / self.cores * hardware.core_speed
        return _WireCost(seconds, processor_s)

    def borrowing_s(self, one: PassRange, phase: Phase) -> float:
        """A sector's pass computes one round while others travel, but for the first and last."""
        wire_s, processor_s = self.cost(one, phase, 1)
        if not wire_s:
            return 0.0
        rounds = max(each.rounds for each in self._traffic.transmissions(one, phase))
        work_s = 1e-9 * self._doubles * self.workload.nanoseconds(one, phase) / self.cores
        return wire_s - min(wire_s - processor_s, work_s) * max(0.0, 1 - phase.vectors / rounds)

    def excursion_s(self, step: ExcursionStep, phase: Phase) -> float:
        """Return what the home groups' work does not hide of an overflow shard's remap."""
        if not isinstance(step.action, Remap):
            return 0.0
        wire_s, processor_s = self.cost(step.action, phase, 1)
        nanoseconds = sum(self.workload.nanoseconds(action, phase) for action in step.beside)
        return wire_s - min(wire_s - processor_s, 1e-9 * self._doubles * nanoseconds / self.cores)

    def exposed_s(self, overlap: PipelinedRemap, phase: Phase) -> float:
        """Passes get on only while the cores are not busy sending."""
        wire_s, processor_s = self.cost(overlap.remap, phase, len(overlap.pieces))
        if processor_s > MOST_CORE_SHARE * wire_s:
            return self.cost(overlap.remap, phase, 1).seconds
        nanosecond_s = 1e-9 * self._doubles / self.cores
        hidden = overlap.saved_nanoseconds((wire_s - processor_s) / nanosecond_s)
        return wire_s - hidden * nanosecond_s
