"""Idle machines that keep a run's tables and memory ready, and are tested ahead of need."""

import asyncio
import logging
import math
from contextlib import suppress
from functools import partial

from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.claim import Claim, ClaimState, Demand
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.handover import Handover, SparesFailed, Succession
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.protocol import orders

log = logging.getLogger(__name__)


class ReadySpares:
    """One job's ready spares, which outlast its rank groups.

    An idle claim holds the room on each, so any job that needs that room gets it at once.
    """

    def __init__(
        self, key: str, claim: Claim, membership: Membership, allocator: Allocator
    ) -> None:
        self._key, self._claim = key, claim
        self._membership, self._allocator = membership, allocator
        self._tables = "", b""
        self._rooms: dict[Machine, Claim] = {}
        self._preparing: dict[Machine, asyncio.Task[None]] = {}
        self._failed: set[Machine] = set()
        """They are not made ready again, but may still be given ranks."""

    @property
    def machines(self) -> list[Machine]:
        return list(self._rooms)

    @property
    def passed_over(self) -> set[str]:
        """Name the machines that have failed, or that any job keeps ready or has idle ranks on."""
        idle = (claim for claim in self._allocator.claims if claim.state is ClaimState.IDLE)
        failed = {machine.name for machine in self._failed if not machine.lost}
        return failed.union(*(claim.counts for claim in idle))

    def keep_only_for(self, plan_hash: str, placement: bytes) -> None:
        """Give up the spares if they have other tables."""
        if self._tables != (plan_hash, placement):
            self._tables = plan_hash, placement
            self.close()

    def prepare(self, job: Job, group: RankGroup, handover: Handover, model: Succession) -> None:
        """Begin to make `model.spare` ready, with ranks like those of `model.leaver`."""
        spare, count = model.spare, group.counts[model.leaver]
        if spare in self._preparing:
            return
        share = group.share_on(model.leaver)
        demand = Demand.of(group.placed)._replace(ranks=count, shares=(share,))
        if spare in self._rooms and self._rooms[spare].granted != demand:
            self.forget(spare)
            return
        if spare not in self._rooms:
            room = self._rooms[spare] = Claim(is_request=True)
            room.grant(demand, {spare.name: count})
            room.rest()
            self._allocator.claims[room] = partial(self._give_way, spare)
            self._claim.ready_spares.add(spare.name)
        self._preparing[spare] = asyncio.create_task(self._prepare(job, group, handover, model))
        self._allocator.update_now()  # The room may have just gone to another job.

    def stop_preparing(self) -> None:
        """Give up the spares that are not ready yet, since their rank group has ended."""
        for spare in list(self._preparing):
            self.forget(spare)

    def close(self) -> None:
        for spare in list(self._rooms):
            self.forget(spare)

    def forget(self, spare: Machine) -> None:
        """Free a spare's room. Its tables and memory stay if the job has taken it for its ranks."""
        if not (room := self._rooms.pop(spare, None)):
            return
        del self._allocator.claims[room]
        self._claim.ready_spares.discard(spare.name)
        if task := self._preparing.pop(spare, None):
            task.cancel()
            spare.channel.post(orders.Halt(keeps_memory=True, job=self._key))
        if spare.name not in self._claim.counts:
            others = {machine.name for machine in self._membership.servers_of(self._key) - {spare}}
            self._membership.release(self._key, but=others)

    def _give_way(self, spare: Machine) -> None:
        room, has_server = self._rooms.get(spare), self._key in spare.plans
        is_wanted = spare.name in self._claim.counts or (room and room.must)
        is_gone = spare.lost or self._membership.deadline_of(spare) < math.inf
        if is_wanted or is_gone or not (has_server or spare in self._preparing):
            self.forget(spare)

    async def _prepare(
        self, job: Job, group: RankGroup, handover: Handover, model: Succession
    ) -> None:
        spare, first_rank = model.spare, group.first_rank_of(model.leaver)
        known = job.rehearsal_for(spare, group)
        try:
            with suppress(SparesFailed):
                await handover.prepare([model], known and orders.Rehearse(0, known.params))
        except Failure:  # It is the group's, and says nothing of the spare.
            self.forget(spare)
            return
        del self._preparing[spare]
        found = dict(enumerate(model.rehearsed, first_rank))
        if not model.receivers or (known and not found.items() <= known.by_rank.items()):
            log.warning("%s is not ready as a spare of %s, and stays untested", spare.name, job.run)
            self._failed = {spare, *(machine for machine in self._failed if not machine.lost)}
            self.forget(spare)
            return
        if known:
            job.trust(spare)
        spare.channel.post(orders.Halt(keeps_memory=True, job=self._key))
        log.info(
            "%s is ready as a spare of %s%s", spare.name, job.run, ", and tested" * bool(known)
        )
