"""The speeds of a cluster's cores and network, from what each of its ranks measured."""

from collections.abc import Callable, Iterable, Sequence
from statistics import fmean, median
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from qshard.forecast.hardware import SMALL_MESSAGE_BYTES, Hardware
from qshard.placement.costs import NETWORK_EFFICIENCY


class RankProbe(NamedTuple):
    """What one rank measured. With one machine, the network's figures are zero."""

    machine: float
    core_speed: float
    """Of all its threads together, in cores of speed 1."""
    threads: float
    round_bytes: float = 0
    """Sent to other machines in one round of large messages."""
    round_s: float = 0
    """Until this rank was done."""
    round_core_s: float = 0
    message_core_s: float = 0
    round_trip_s: float = 0
    small_round_bytes: float = 0
    """In a round of messages of `SMALL_MESSAGE_BYTES`."""
    small_round_s: float = 0
    lost_share: float = 0
    """Of the packets that it sent."""
    bytes_per_s_among_largest: float = 0
    """In a round of the ranks with the most threads alone, if others have fewer."""
    openssl_major: float = 0
    openssl_minor: float = 0
    few_peers_bytes: float = 0
    """In rounds with three peers, which only `cluster probe` times, on over four machines."""
    few_peers_s: float = 0
    """Until the slowest rank was done with each."""


class Speeds(Struct, frozen=True):
    """The fields of `Hardware` that are measured. A cluster's ledger stores them."""

    core_speed: float = field(name="core_speed")
    network_bytes_per_s: float = field(name="network_bytes_per_s")
    round_trip_s: float = field(name="round_trip_s")
    core_s_per_byte: float = field(name="core_s_per_byte")
    core_s_per_message: float = field(name="core_s_per_message")
    link_s_per_message: float = field(name="link_s_per_message", default=0.0)
    lost_share: float = field(name="lost_share", default=0.0)
    link_growth: float = field(name="link_growth", default=0.0)

    @classmethod
    def of(
        cls, rows: Sequence[RankProbe], core_speed: float, pick: Callable[[Iterable[float]], float]
    ) -> "Speeds | None":
        """Summarise the ranks' probes, or return None if all are on one machine.

        The rate is what the busiest machine sends in a round, over the rank's time that is picked.
        """
        if not (senders := [row for row in rows if row.round_bytes]):
            return None
        machines = [int(row.machine) for row in rows]

        def s_per_byte(rounds: list[tuple[float, float]]) -> float:
            sent = np.bincount(machines, [sent for sent, _ in rounds]).max()
            return pick(seconds for sent, seconds in rounds if sent) / float(sent)

        large = s_per_byte([(row.round_bytes, row.round_s) for row in rows])
        small = s_per_byte([(row.small_round_bytes, row.small_round_s) for row in rows])
        return cls(
            core_speed,
            1 / large / NETWORK_EFFICIENCY,
            rows[0].round_trip_s,
            core_speed * median(row.round_core_s / row.round_bytes for row in senders),
            core_speed * median(row.message_core_s for row in senders),
            max(0.0, small - large) * SMALL_MESSAGE_BYTES,
            fmean(row.lost_share for row in senders),
            _link_growth(rows, large),
        )

    def applied_to(self, hardware: Hardware) -> Hardware:
        return replace(hardware, **asdict(self))


def _link_growth(rows: Sequence[RankProbe], s_per_byte: float) -> float:
    """Compare the largest machines' links with the slowest, which take so long for a byte."""
    threads = [row.threads for row in rows]
    if min(threads) == max(threads):
        return 0.0
    rates = [row.bytes_per_s_among_largest for row in rows]
    by_machine = np.bincount([int(row.machine) for row in rows], rates)
    gain = s_per_byte * median(by_machine[by_machine > 0].tolist() or [0])
    return float(np.clip((gain - 1) / (max(threads) / min(threads) - 1), 0, 1))


def few_peers_slowdown(rows: Sequence[RankProbe], speeds: Speeds) -> float:
    """Return how many times as long as in an all-to-all a byte took in rounds with three peers."""
    machines = [int(row.machine) for row in rows]
    sent = float(np.bincount(machines, [row.few_peers_bytes for row in rows]).max())
    usual_s = sent / (NETWORK_EFFICIENCY * speeds.network_bytes_per_s)
    return max(1.0, rows[0].few_peers_s / usual_s) if sent else 1.0


def speeds_at(gbit_s: float, core_speed: float = 1.0) -> Speeds:
    usual = Hardware()
    costs = usual.round_trip_s, usual.core_s_per_byte, usual.core_s_per_message
    return Speeds(core_speed, gbit_s * 1e9 / 8, *costs)


FAVOURING_RANKS = speeds_at(100, core_speed=0.4)
"""Stand in until a cluster is measured. A job that gains nothing from ranks here gains nowhere."""
