"""The description of a cluster that a forecast is made for."""

import math

from msgspec import Struct
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.placement.costs import CORE_S_PER_BYTE, PLANNED, PLANNED_BYTES_PER_S, Costs

SMALL_MESSAGE_BYTES = 128 << 10
"""A link loses less on a smaller message, in proportion."""

_TOLERATED_LOSS = 0.003
_QUEUE_S = 0.015
"""Where more packets are lost, a machine keeps only so much of its link's time in flight."""


class Hardware(Struct, frozen=True):
    """A cluster of like machines."""

    cores_per_rank: int = 16
    ranks_per_machine: int = 1
    memory_bytes: int | None = None
    """Of one machine."""
    network_bytes_per_s: float = PLANNED_BYTES_PER_S
    """What one machine sends in an all-to-all with plain sockets."""
    core_speed: float = 1.0
    """Relative to the core that the model was fitted on; see docs/reference/performance.md."""
    failures_per_day: float = 0.0
    """In the whole cluster."""
    cores_per_machine: int | None = None
    """If it has fewer than its ranks ask for, they share them."""
    round_trip_s: float = 1e-4
    """Between two idle machines."""
    core_s_per_byte: float = CORE_S_PER_BYTE
    core_s_per_message: float = 3.2e-5
    """The same for each message, whatever its size."""
    slow_machines_per_day: float = 0.0
    """How often a machine turns three times slower, and a spare takes its place."""
    link_s_per_message: float = 0.0
    """What a busy link loses on each message of `SMALL_MESSAGE_BYTES` or more, beside its bytes."""
    lost_share: float = 0.0
    """Of the packets, when every connection sends all that it can."""
    link_growth: float = 0.0
    """Where machines differ in cores: 0 if their links are alike, 1 if those grow in proportion."""
    losses_per_hour: float = 0.0
    """How many machines the cloud withdraws from the whole cluster."""
    notice_s: float = 30.0
    """That it gives for each. Failures have none."""
    burst: int = 1
    """So many are withdrawn at once."""
    replacement_s: float = 180.0
    """From a machine's notice, or its failure, until a new one has joined."""
    zones: int = 1
    """The machines are in so many, in equal parts. That changes no rate."""
    few_peers_slowdown: float = 1.0
    """How many times as long a byte takes with three peers as with many, which hide slow pairs."""

    def __post_init__(self) -> None:
        positive = "cores_per_rank", "ranks_per_machine", "cores_per_machine", "few_peers_slowdown"
        for name in *positive, "network_bytes_per_s", "core_speed", "burst", "zones":
            if (value := getattr(self, name)) is not None and not value > 0:
                raise InputError(f"{name} must be above 0, not {value}")
        costs = "round_trip_s", "core_s_per_byte", "core_s_per_message", "link_s_per_message"
        losses = "failures_per_day", "losses_per_hour", "notice_s", "replacement_s"
        for name in *costs, *losses, "lost_share", "slow_machines_per_day":
            if not 0 <= getattr(self, name) < math.inf:
                raise InputError(f"{name} must be at least 0 and finite, not {getattr(self, name)}")

    @property
    def costs(self) -> Costs:
        """The prices by which a job is placed.

        Unless a network is described or measured, they are those by which it was planned.
        """
        if self.network_bytes_per_s == PLANNED_BYTES_PER_S:
            return PLANNED
        together = self.ranks_per_machine
        cores = together * self.cores_for_each(together) * self.core_speed
        costs = Costs.of_machine(cores, self.network_bytes_per_s, self.core_s_per_byte)
        return replace(costs, in_flight_bytes=self._in_flight_bytes)

    @property
    def _in_flight_bytes(self) -> int | None:
        """A lost packet near the end of a message holds all ranks up for a timeout.

        A network that loses few is quicker with no limit (journal/busy-links.md). One that is fast
        or long needs more in flight than Linux lets a program give its sockets.
        """
        is_slow, is_short = self.network_bytes_per_s < 5e8, self.round_trip_s < _QUEUE_S / 3
        overflows = self.lost_share > _TOLERATED_LOSS and is_slow and is_short
        return int(_QUEUE_S * self.network_bytes_per_s) if overflows else None

    def ranks_together(self, ranks: int) -> int:
        """Count the ranks in a row whose traffic a placement treats as cheap: a zone's, if any."""
        per_zone = self.ranks_per_zone(ranks)
        return math.gcd(per_zone, ranks) if per_zone < ranks else self.ranks_per_machine

    def ranks_per_zone(self, ranks: int) -> int:
        """Count the ranks of the fullest zone, if the zones share the machines evenly."""
        return -(-ranks // (self.zones * self.ranks_per_machine)) * self.ranks_per_machine

    def cores_for_each(self, ranks: int) -> float:
        """Count the cores that each of so many ranks on one machine gets."""
        return min(self.cores_per_rank, (self.cores_per_machine or float("inf")) / ranks)
