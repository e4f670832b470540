"""Machines without ranks, which say to real coordinators all that real agents would."""

import asyncio
import itertools
import multiprocessing
import secrets
import time
from contextlib import closing, contextmanager, suppress
from functools import cache

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.coordination.ranks import ANGLES
from qshard import __version__, codec
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.gauge import Gauge, Totals
from qshard.cluster.protocol.peer_figures import MOST_PEERS, pack_figures
from qshard.lifeline import die_with
from qshard.numerics.checksums import hash_of
from qshard.optimizers.state import OptimizerState
from qshard.rank.requests import Outcome, Report, Step
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership, even_bounds
from qshard.storage.state import ShardRecord
from qshard.wire.channel import connect
from qshard.wire.many_connections import run_with_many_connections

SHAPE = Shape(38, True, 9)
PHASES = dict.fromkeys(("forward", "hamiltonian", "backward", "exchange", "other"), 0.0)
_SECOND_OF_WORK = Totals(1.0, 0.0, 0.5, 0.5, 0.5, 4.0, 1e8, 1e8)

bounds_of = cache(even_bounds)


@cache
def ownership_of(ranks):
    bits = (ranks - 1).bit_length()
    return Ownership(SHAPE.axes - bits, bounds_of(1 << bits, ranks))


def report_of(rank, ranks):
    ownership = ownership_of(ranks)
    shards = tuple(ShardRecord.of(ownership, shard, shard) for shard in ownership.shards_of(rank))
    width = bounds_of(ANGLES, ranks)[rank + 1] - bounds_of(ANGLES, ranks)[rank]
    block = OptimizerState(np.zeros(width), np.zeros((2, width)), (0.0, 0.0))
    outcome = None if rank else Outcome(layout=tuple(range(SHAPE.axes)), energy=-1.0)
    points = (hash_of([np.zeros(ANGLES)]),)  # The runs start there, and no step moves them.
    return Report(rank, 0, PHASES, shards, block, outcome, points).with_checksum()


class Fleet:
    """What a benchmark shares with the processes that play its machines."""

    def __init__(self, cluster, machines, step_s):
        self.cluster, self.machines, self.step_s = cluster, machines, step_s
        self.is_unplugged = multiprocessing.RawArray("b", machines)
        self.step_ends = multiprocessing.RawArray("d", 1 << 16)
        """When each step ends, on the monotonic clock, for a job that has most machines."""
        self._fetches = {}
        self._dialling = asyncio.Semaphore(16)
        """One process cannot answer in time in thousands of handshakes, as real machines do."""

    @contextmanager
    def running(self, cores):
        """Play the machines in one process on each of these cores."""
        parent = psutil.Process().pid
        processes = [
            multiprocessing.get_context("fork").Process(
                target=self._play, args=(parent, core, range(first, self.machines, len(cores)))
            )
            for first, core in enumerate(cores)
        ]
        for process in processes:
            process.start()
        try:
            yield
        finally:
            for process in processes:
                process.kill()
                process.join()

    async def fetch(self, relayed, leader):
        """Get a large order from the leader, once for each process as for each root of the tree."""

        async def download():
            with closing(await self.dial(leader, orders.KeepAlive | orders.Content)) as line:
                line.post(relayed)
                while not isinstance(content := await line.receive(60), orders.Content):
                    pass
            return codec.decode(content.encoded, orders.JobOrder)

        if relayed.digest not in self._fetches:
            self._fetches[relayed.digest] = asyncio.create_task(download())
        return replace(await self._fetches[relayed.digest], **relayed.own)

    async def dial(self, coordinator, kind):
        address, timeout_s = (coordinator.host, coordinator.port), self.cluster.timeouts.connect_s
        async with self._dialling:
            return await connect(
                *address, key=self.cluster.key, label=orders.LABEL, kind=kind, timeout_s=timeout_s
            )

    def _play(self, parent, core, indices):
        async def play():
            await asyncio.gather(*(StandIn(self, index).run() for index in indices))

        die_with(parent)
        psutil.Process().cpu_affinity([core])
        run_with_many_connections(play())


class StandIn:
    """A machine with one slot. Its heartbeats tell of as many peers as a real one's can."""

    def __init__(self, fleet, index):
        self._fleet, self._index = fleet, index
        self._name, self._instance = f"ip-10-0-{index // 250}-{index % 250}", secrets.token_hex(8)
        self._lines, self._leader, self._dead_term = set(), None, 0
        self._is_cadence_halved = False
        self._plans, self._launches, self._reports, self._kept = {}, {}, {}, {}

    async def run(self):
        await asyncio.gather(self._beat(), *map(self._follow, self._fleet.cluster.coordinators))

    def _tell(self, line, message):
        if line and not self._fleet.is_unplugged[self._index]:
            line.post(message)

    async def _beat(self):
        heartbeat_s = self._fleet.cluster.timeouts.heartbeat_s
        await asyncio.sleep(heartbeat_s * self._index / self._fleet.machines)
        for beat in itertools.count(self._index):
            await asyncio.sleep(heartbeat_s)
            for line in self._lines:
                if line is not self._leader:
                    self._tell(line, self._keep_alive())
                elif beat % 2 or not self._is_cadence_halved:
                    self._tell(line, self._heartbeat())

    def _keep_alive(self):
        return orders.KeepAlive(0.0, self._dead_term, name=self._name)

    def _heartbeat(self):
        jobs = {
            job: orders.JobActivity(True, peer_silences=silences, gauge=self._gauge(job))
            for job, (_, _, silences) in self._launches.items()
        }
        return orders.Heartbeat("ready", 1 << 40, jobs)

    def _gauge(self, job):
        launched_at, link_times, _ = self._launches[job]
        age_s = time.monotonic() - launched_at
        return Gauge(1, Totals(*[age_s * rate for rate in _SECOND_OF_WORK]), link_times)

    async def _follow(self, coordinator):
        led_term = 0
        while not self._fleet.is_unplugged[self._index]:
            try:
                line = await self._fleet.dial(coordinator, orders.Order)
            except OSError:
                self._dead_term = max(led_term, self._dead_term)
                await asyncio.sleep(5)  # Refused calls cost only the caller.
                continue
            self._lines.add(line)
            line.post(self._keep_alive())
            with closing(line), suppress(OSError):
                while True:
                    order = await line.receive(600)
                    if isinstance(order, orders.Welcome):
                        self._leader, led_term = line, order.term
                    elif isinstance(order, orders.Relayed):
                        order = await self._fleet.fetch(order, coordinator)
                    if answer := self._obey(order):
                        self._tell(line, answer)
            self._lines.remove(line)

    def _obey(self, order):
        match order:
            case orders.KeepAlive():
                pass
            case orders.Work():
                self._work(order)
            case orders.Cadence():
                self._is_cadence_halved = order.is_halved
            case orders.Welcome():
                self._is_cadence_halved = False
                return self._hello()
            case orders.Load():
                self._plans[order.job] = order.plan_hash
            case orders.Halt() | orders.Release():
                self._launches.pop(order.job, None)
                self._kept.pop(order.job, None)
                if isinstance(order, orders.Release):
                    self._plans.pop(order.job, None)
            case orders.Place():
                sizes = order.ranks, 1, 1, 1, SHAPE, ownership_of(order.ranks), (1,)
                return orders.Placed(order.ticket, bytes(50_000), *sizes)
            case orders.Open():
                return orders.Opened(order.ticket, bytes(40))
            case orders.Launch():
                return self._launch(order)
            case orders.ListRuns():
                return orders.Listed(order.ticket, ())
            case orders.CollectGarbage():
                return orders.Checked(order.ticket)
        return None

    def _hello(self):
        kept = {job: own.as_told_by(self._name) for job, own in self._kept.items() if own.steps}
        identity = self._name, self._instance, 0, 1, 1, self._plans, self._heartbeat()
        return orders.Hello(*identity, kept_ranks=kept, relay=("unused", 0), release=__version__)

    def _launch(self, order):
        machines, rank = len(order.addresses), order.first_rank
        peers = (rank + np.arange(1, min(machines, MOST_PEERS + 1))) % machines
        link_times = np.random.default_rng(rank).integers(80, 84, len(peers))
        silences = np.full(len(peers), 100)  # So long ago that it keeps no silent machine in.
        figures = pack_figures(peers, link_times), pack_figures(peers, silences)
        self._launches[order.job] = time.monotonic(), *figures
        self._reports[order.job] = (report_of(rank, machines),)
        self._kept[order.job] = orders.KeptRanks(order.ticket, order.epoch, order.roster, (1,), ())
        return orders.Launched(order.ticket, (1,))

    def _work(self, order):
        def answer():
            if order.job in self._launches:
                report, gauge = self._reports[order.job], self._gauge(order.job)
                self._tell(self._leader, orders.Worked(order.ticket, report, gauge))

        fleet, kept, request = self._fleet, self._kept[order.job], order.request
        ends_at = time.monotonic() + fleet.step_s
        if isinstance(request, Step):
            begun = orders.BegunStep(request.step, order.ticket, request.save_as, 0.0)
            self._kept[order.job] = replace(kept, steps=(*kept.steps[-2:], begun))
            if 2 * len(kept.roster.counts) > fleet.machines:  # Real ranks end a step together.
                if fleet.step_ends[request.step] < time.monotonic():
                    fleet.step_ends[request.step] = ends_at
                ends_at = fleet.step_ends[request.step]
        asyncio.get_running_loop().call_at(ends_at, answer)
