"""What a machine's heartbeats and answers say of the speed of one job's ranks."""

from typing import NamedTuple

from msgspec import Struct

SAMPLE_S = 1.0
"""Between readings. Less says more about the scheduler than about the machine."""
REQUEST_SAMPLE_S = 0.35
"""Between readings at the ends of requests. Those hold whole requests, so less is enough."""
STEPS_PER_DOUBLING = 8
QUICKEST_S_PER_BYTE = 2.0**-36


class Totals(NamedTuple):
    """Since the launch. Bytes are those of all the machine's ranks, and the rest is their mean."""

    age_s: float
    requests: float
    passes_s: float
    """Computing, in the passes that most ranks have a fair part of."""
    due_s: float
    """What the forecast gives for this machine's own part of those, on one core."""
    exchange_s: float
    sending_s: float
    """For which there was data to deliver, summed over the connections."""
    bytes_sent: float
    bytes_received: float


class Gauge(Struct, frozen=True, array_like=True):
    """A reading replaces the last one, so a heartbeat that is missed loses only a sample."""

    pid: int
    """Of the first rank, which tells one launch from another."""
    totals: Totals
    link_times: bytes
    """Peer figures of machines to which enough was sent in the last sample: the time that a byte
    took, in `STEPS_PER_DOUBLING` above `QUICKEST_S_PER_BYTE`."""
    stopped_s: float = 0.0
    """Since the launch, in which signals kept some rank stopped, briefly each time."""
