"""The leader's answer to `cluster status`."""

import asyncio
import math
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from qshard.cluster.coordinator.assignment import Offer, room_on
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.homes import Homes
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.coordinator.run_list import RunList
from qshard.cluster.coordinator.scheduler import Scheduler
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Process
from qshard.cluster.protocol.orders import STUCK
from qshard.cluster.protocol.status import ClusterStatus, JobStatus, LedgerStatus, NodeStatus
from qshard.storage.ledger import Ledger, UnavailableError
from qshard.wire import clock


class Surveyor:
    """Describes the cluster. `ledger_news` gives the ledger's members and what is wrong with it."""

    def __init__(
        self,
        settings: NodeSettings,
        ledger: Ledger | None,
        membership: Membership,
        election: Election,
        scheduler: Scheduler,
        ledger_news: Callable[[], tuple[dict[str, str], str]],
        homes: Homes | None = None,
    ) -> None:
        self._settings, self._ledger_news, self._homes = settings, ledger_news, homes
        self._membership, self._election, self._scheduler = membership, election, scheduler
        self._ledger, self.runs = ledger, RunList(ledger) if ledger else None
        self._submitted: set[str] = set()

    def mark_changed(self, run: str) -> None:
        if self.runs and run:
            self.runs.mark_changed(run)

    @contextmanager
    def showing_as_queued(self, run: str) -> Iterator[None]:
        """Show a run as queued, not stopped, between a submission's write and its job's start."""
        self._submitted.add(run)
        try:
            yield
        finally:
            self._submitted.remove(run)

    async def survey(self, call: calls.Survey) -> ClusterStatus:
        if call.settled:
            await self._membership.await_quiet()
            while self._membership.adopting:  # Until then it is not known where jobs have ranks.
                await asyncio.sleep(self._settings.cluster.timeouts.heartbeat_s / 10)
        runs, unread, ledger = await self._read_ledger(call.with_runs, call.every_run)
        queue = [self._describe(job) for job in self._scheduler.jobs]
        queue += [JobStatus(name, "queued") for name in sorted(self._scheduler.unreadable)]
        queued = {job.run for job in queue}
        resting = [
            replace(each, state="queued")
            if each.run in self._submitted and each.state == "stopped"
            else each
            for each in runs
            if call.with_runs and each.run not in queued
        ]
        return ClusterStatus(
            coordinator=Process(self._settings.name, os.getpid()),
            term=self._election.lease.term,
            nodes=self._nodes(),
            queue=tuple(job.run or "(request)" for job in queue),
            runs=tuple(sorted({job.run for job in runs} | (unread & queued))),
            unread_runs=len(unread - queued),
            jobs=(*queue, *sorted(resting, key=lambda each: -(each.committed_at or 0))),
            ledger=ledger,
            drained=tuple(sorted(self._membership.drained)),
        )

    def spares_for(self, group: RankGroup) -> int | None:
        """How many more ranks like the group's the healthy machines have slots and memory for."""
        if self._settings.private:
            return None
        slots: Counter[Machine] = Counter()
        memory: Counter[Machine] = Counter()
        for each in filter(None, (runner.group for runner in self._scheduler.runners.values())):
            for machine, count in each.counts.items():
                slots[machine] += count
                memory[machine] += each.needed_on(machine)
                memory[machine] -= each.placed.machine_bytes if each is group else 0
        quarantined = self._scheduler.health.quarantined(clock.now())
        offers = (
            Offer(each.hello.slots - slots[each], 0, each.heartbeat.memory_bytes - memory[each])
            for each in self._membership.having("ready")
            if each.name not in quarantined
        )
        return sum(room_on(offer, group.placed) for offer in offers)

    async def _read_ledger(
        self, with_runs: bool, every_run: bool
    ) -> tuple[list[JobStatus], set[str], LedgerStatus]:
        if not (self._ledger and self.runs):
            return [], set(), LedgerStatus("none")
        members, trouble = self._ledger_news()
        health = LedgerStatus(self._settings.cluster.ledger.medium, None, members, None, trouble)
        try:
            if every_run:
                await self.runs.list_afresh()
            runs, unread = await self.runs.current(every_run), self.runs.left_out
            health = replace(health, read_s=self.runs.listing_s)
            if with_runs:
                health = replace(
                    health, free_bytes=await asyncio.to_thread(self._ledger.free_bytes)
                )
            return runs, unread, health
        except UnavailableError as error:
            if not with_runs:
                raise
            return [], set(), replace(health, trouble=trouble or str(error))

    def _describe(self, job: Job) -> JobStatus:
        group = self._scheduler.runners[job].group
        return JobStatus(
            run=job.run,
            state=job.state,
            step=job.step,
            steps=job.goal.steps if isinstance(job, RunJob) else 0,
            priority=job.options.priority,
            machines={each.name: count for each, count in group.counts.items()} if group else {},
            progress=self._scheduler.progress_of(job),
        )

    def _nodes(self) -> tuple[NodeStatus, ...]:
        pids: defaultdict[Machine, list[int]] = defaultdict(list)
        reserved: Counter[Machine] = Counter()
        for group in filter(None, (runner.group for runner in self._scheduler.all_runners)):
            for machine in group.counts:
                pids[machine] += group.pids.get(machine, ())
                reserved[machine] += group.bytes_on(machine)
        health = self._scheduler.health
        quarantined, slow = health.quarantined(clock.now()), health.slow
        figures = health.speeds.by_name(clock.now())
        speeds = {name: 1 / arithmetic for name, (arithmetic, _) in figures.items()}
        link_speeds = {name: 1 / link for name, (_, link) in figures.items()}
        return tuple(
            NodeStatus(
                name=each.name,
                pid=each.hello.pid,
                address=each.channel.peer_host,
                slots=each.hello.slots,
                cores=each.hello.cores,
                memory_bytes=each.heartbeat.memory_bytes,
                memory_size_bytes=each.hello.memory_size_bytes or each.heartbeat.memory_bytes,
                rank_pids=tuple(pids[each]),
                set_aside=STUCK
                if each.heartbeat.readiness == "stuck"
                else quarantined.get(each.name, ""),
                reserved_bytes=reserved[each],
                speed=speeds.get(each.name),
                link_speed=link_speeds.get(each.name),
                slow=slow.get(each.name, ""),
                drained=each.name in self._membership.drained,
                leaving=each.ends_at < math.inf,
                zone=each.zone,
                copying=bool(self._homes and self._homes.is_copying_from(each)),
                only_copies=self._homes.runs_only_on(each) if self._homes else (),
            )
            for each in self._membership.machines.values()
        )
