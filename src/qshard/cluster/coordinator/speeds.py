"""What the leader knows of its cores and network. It steers ranks and placements, never plans."""

import math
import time
from statistics import median

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.protocol.events import Notice
from qshard.forecast.machines import LARGE_STATE_BYTES
from qshard.forecast.measured import FAVOURING_RANKS, RankProbe, Speeds
from qshard.rank.queries import Values
from qshard.rank.requests import Probe

_PROBE_S = 1.0
"""For each doubling of the machines, since the longest stall among their links grows with them."""
_LIFETIME_S = 3600
"""A new job measures again after so long, since the network may have been busy, or changed."""


class ClusterSpeeds:
    """The first job that spans machines measures them, and the lease keeps them for all leaders."""

    def __init__(self, election: Election) -> None:
        self._election = election

    def for_sizing(self, job: Job) -> Speeds | None:
        """Give the speeds by which a job is sized.

        Until they are known, a job starts on all machines that could help, to measure them.
        """
        if saved := job.checkpoint:
            return codec.decode(saved.speeds, Speeds) if saved.speeds else None
        if job.chooses_ranks and self._are_unknown(job):
            return FAVOURING_RANKS
        return self._election.lease.speeds

    def is_trial(self, job: Job, group: RankGroup) -> bool:
        """Whether these ranks are only to `measure`, after which the job is sized again."""
        is_large = group.placed.state_bytes >= LARGE_STATE_BYTES
        is_guess = job.speeds == FAVOURING_RANKS or (is_large and self._are_unknown(job))
        return is_guess and len(group.counts) > 1 and not job.checkpoint

    def _are_unknown(self, job: Job) -> bool:
        """A job that recovers from a failure takes old figures rather than wait for new ones."""
        lease = self._election.lease
        is_old = abs(time.time() - lease.measured_at) > _LIFETIME_S
        return lease.speeds is None or (is_old and not job.has_started)

    async def measure(self, job: Job, group: RankGroup) -> None:
        if not self._are_unknown(job):  # Another job was quicker.
            return
        request = Probe(b"", _PROBE_S * math.log2(len(group.counts)))
        (answer,) = (await group.ask(request)).outcome.answers
        assert isinstance(answer, Values)
        rows = [RankProbe(*row) for row in answer.values.tolist()]
        # A slow machine is for the straggler policy to find, and must not size later jobs.
        speeds = Speeds.of(rows, median(row.core_speed / row.threads for row in rows), median)
        assert speeds
        self._election.lease = replace(self._election.lease, speeds=speeds, measured_at=time.time())
        message = (
            f"measured {len(group.counts)} machines: {8e-9 * speeds.network_bytes_per_s:.3g} "
            f"Gbit/s, and cores of speed {speeds.core_speed:.2g}"
        )
        job.publish(Notice("measured", message, job.step, time.time()))
