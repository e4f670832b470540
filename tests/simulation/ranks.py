"""Stand-ins for the fork server, the job servers and the ranks, under the real agent.

A plan is a problem's number. A step adds 1 to the parameter, and its energy tells both. So a step
that is lost, applied twice or computed for another problem shows in every later energy.
Every third problem's shard files are reported and never written, so a resume has them to repair.
"""

import asyncio
from collections import deque
from functools import cache

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.node.fork_server_monitor import ForkServerMonitor
from qshard.cluster.node.job_server_monitor import JobServerMonitor
from qshard.cluster.protocol import orders
from qshard.forecast.measured import RankProbe
from qshard.numerics.checksums import hash_of
from qshard.optimizers.state import OptimizerState
from qshard.rank.queries import Values
from qshard.rank.requests import CheckpointReply, Grow, Grown, Outcome, Prepare, Probe, Report, Step
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership, even_bounds
from qshard.storage.state import ShardRecord, file_name
from tests.simulation.checkpoints import write_file
from tests.simulation.handovers import HandoverStages

_QUBITS = 12
_STEPS_PER_ROUND = 2
_MEMORY_BYTES = 10


def energy_of(problem, parameter):
    return -1000.0 * problem - parameter


def grows(problem):
    return problem % 4 == 0


def plan_of(problem, round_=0):
    """Some are so large that machines pass them on."""
    padding = bytes(17_000 * (problem % 2))
    return codec.encode({"problem": problem, "parameter_count": 1 + round_, "padding": padding})


def ranks_that_fit(problem, slots):
    return min(slots, (_MEMORY_BYTES - 1) // _rank_bytes(problem))


def _rank_bytes(problem):
    return 1 + problem % 3 * 2


def _state(point):
    return OptimizerState(point, np.zeros((0, len(point))), ())


@cache
def _ownership(ranks):
    bits = (ranks - 1).bit_length()
    return Ownership(_QUBITS - bits, even_bounds(1 << bits, ranks))


class Mesh:
    """The job servers of one launch. A request begins when all have it, and ends for all."""

    def __init__(self, size):
        self.size, self.servers, self.dead_ranks = size, [], ()
        self.left_s = self.ends_at = 0.0
        self.is_damaged = self.keeps_work = False
        """A request that was paused or restored for a checkpoint needs only the time left."""

    @property
    def _can_pause(self):
        tickets = {server.stages.wants_pause and server.work_ticket for server in self.servers}
        return len(tickets) == 1 and all(tickets)

    def try_to_begin(self):
        servers = self.servers
        if self.dead_ranks:
            for server in servers:
                server.lose_link(self.dead_ranks)
        elif len(servers) == self.size and self._can_pause:
            if self.ends_at:
                self.left_s = max(self.ends_at - servers[0].process.world.now, 0.01)
            self.ends_at = 0.0
            for server in servers:
                server.pause()
        elif len(servers) == self.size and all(server.stages.restoring for server in servers):
            for server in servers:
                server.stages.restore()
        elif len(servers) == self.size and all(each.is_waiting for each in servers):
            if self.size > 1 and any(each.node.host.is_cut_off for each in servers):
                return
            world = servers[0].process.world
            seconds = servers[0].node.step_s * (0.5 + world.rng.random())
            seconds = (self.keeps_work and self.left_s) or seconds
            self.keeps_work, self.left_s, self.ends_at = False, 0.0, world.now + seconds
            for server in servers:
                server.compute(seconds)


class StandInJobServer(JobServerMonitor):
    """The real monitor, with the process that it would fork folded into it."""

    async def _run_server(self):
        self.process, self.launch = asyncio.get_running_loop(), None
        self.node, self._work, self._timer = self.process.node, deque(), None
        self._failure = orders.Failed(0, "crash", "the job server was restarted")
        self.node.servers[self] = None
        feeding = asyncio.create_task(self._feed(self))
        await self._released.wait()
        feeding.cancel()
        self.end_ranks()
        del self.node.servers[self]
        return self._failure

    @property
    def is_waiting(self):
        return bool(self._work) and not (self._timer or self.stages.is_paused)

    @property
    def work_ticket(self):
        return self._work[0].ticket if self._work else 0

    @property
    def mesh(self):
        return self._mesh

    @property
    def own_ranks(self):
        return range(self.launch.first_rank, self.launch.first_rank + self._count)

    @property
    def shard_folder(self):
        return self._settings.shard_folder(self.launch.run)

    @property
    def problem(self):
        return self._problem

    def newcomers_in(self, request):
        return self.node.cluster.newcomers[self._problem, self.launch.epoch, request.step]

    def save_checkpoint(self, order):
        self._mesh.keeps_work = True
        return self.node.cluster.disks.save(self, order, self._work[0].request, self._point)

    def restore_checkpoint(self, saved):
        assert not self._work
        if not (snapshot := self.node.cluster.disks.restore(self, saved)):
            return CheckpointReply("a file is lost")
        self._point, self._mesh.left_s, self._mesh.keeps_work = (
            snapshot.point,
            snapshot.left_s,
            True,
        )
        self._mesh.is_damaged = snapshot.is_damaged
        return CheckpointReply(request=snapshot.request)

    def take_activity(self):
        return orders.JobActivity(advanced=bool(getattr(self, "_timer", None)))

    def post(self, order):
        if isinstance(order, orders.Load):
            plan = codec.decode(order.plan, dict)
            self._problem, self._round = plan["problem"], plan["parameter_count"] - 1
        elif isinstance(order, orders.Place):
            self._answer_soon(self._placed(order))
        elif isinstance(order, orders.Halt | orders.Open):
            if self.launch:
                self.stages.halt()
            self.end_ranks()
            self._hear(orders.Halt())
            if isinstance(order, orders.Open):
                self._count = order.count
                self._answer_soon(orders.Opened(order.ticket, b""))
        elif isinstance(order, orders.Launch):
            self._start(order)
        elif isinstance(order, orders.Work) and self.launch:
            self._work.append(order)
            self._mesh.try_to_begin()
        elif isinstance(order, orders.HandoverOrder) and self.launch:
            self.stages.obey(order)
        elif isinstance(order, orders.Work | orders.HandoverOrder):
            self._hear(orders.Failed(order.ticket, self._failure.cause, self._failure.message))

    def go_on(self):
        if self.launch:
            self._mesh.try_to_begin()

    def answer(self, answer):
        self._hear(answer)

    def pause(self):
        if self._timer:
            self._timer.cancel()
        self._timer = None
        self.stages.pause()

    def take_over(self, predecessor, work):
        assert predecessor.stages.is_paused
        assert predecessor._work.popleft().ticket == work.ticket
        assert not predecessor._work or sum(self.launch.roster.counts.values()) == 1
        assert (predecessor._count, predecessor._round) == (self._count, self._round)
        self._work, self._point = deque([work]), predecessor._point
        predecessor.join_mesh(replace(predecessor.launch, ticket=predecessor.stages))
        if isinstance(work.request, Step):
            self.newcomers_in(work.request).append(self.stages)

    def join_mesh(self, order):
        if self._mesh:
            self._mesh.servers.remove(self)
        self._mesh = self.node.meshes.setdefault(order.ticket, Mesh(len(order.addresses)))
        self._mesh.servers.append(self)

    def compute(self, seconds):
        self._timer = self.process.call_later(seconds, self._finish)

    def lose_link(self, suspects):
        if (self._work and not self.stages.is_paused) or self.stages.restoring:
            if self._timer:
                self._timer.cancel()
            message = f"the link to rank {suspects[0]} was reset"
            self._timer = self.process.call_later(0.01, self.fail, "link", message, suspects)

    def fail(self, cause, message, suspects=()):
        ticket = self.work_ticket or self.stages.ticket
        self._failure = orders.Failed(ticket, cause, message, suspects)
        self.end_ranks()
        self._hear(self._failure)
        self._hear(orders.Halt())

    def end_ranks(self, is_noticed=True):
        launch, self.launch = self.launch, None
        if self._timer:
            self._timer.cancel()
        self._work, self._timer = deque(), None
        if launch:
            self._mesh.servers.remove(self)
        if launch and is_noticed:
            self._mesh.dead_ranks = self._mesh.dead_ranks or (launch.first_rank,)
            self._mesh.try_to_begin()

    def _answer_soon(self, answer):
        self.process.call_later(0.3 * self.process.world.rng.random(), self._hear, answer)

    def _placed(self, order):
        ranks, rank_bytes = order.ranks, _rank_bytes(self._problem)
        shape = Shape(_QUBITS, True, 3)
        sizes = rank_bytes, 1, 1
        return orders.Placed(
            order.ticket,
            b"",
            ranks,
            *sizes,
            shape,
            _ownership(ranks),
            (1,),
            1 / ranks,
            1 / ranks,
        )

    def _start(self, launch):
        self.launch, self._point, self._mesh, self.stages = launch, None, None, HandoverStages(self)
        self.join_mesh(launch)
        running = [each for each in self.node.servers if each.launch]
        if sum(each._count for each in running) > self._settings.slots:
            self.process.world.complain(f"{self._settings.name} has more ranks than slots")
        if sum(each.reserved_bytes for each in running) > _MEMORY_BYTES:
            self.process.world.complain(f"{self._settings.name} has too little memory")
        self._hear(orders.Launched(launch.ticket, (0,) * self._count, len(launch.addresses) == 1))

    def _finish(self):
        if self._mesh.is_damaged:
            self.node.cluster.disks.damaged_share = 0.0  # More would start a search for a machine.
            self.fail("corruption", "the state is damaged")
            return
        work, self._timer = self._work.popleft(), None
        request, grown = work.request, None
        if isinstance(request, Probe):
            self._answer_probe(work.ticket)
            return
        self.stages.has_reproduced |= isinstance(request, Prepare)
        if not isinstance(request, Step):
            point = request.params
        elif request.start or request.initial is not None:
            point = request.start.point if request.start else request.initial
        else:
            point = self._point
        if isinstance(request, Step):
            self._point = point + 1
        elif self._point is None:  # Real ranks keep their optimizer through a proof.
            self._point = point
        if isinstance(request, Grow):
            plan, longer = (
                plan_of(self._problem, self._round + 1),
                np.append(request.state.point, 0),
            )
            grown = Grown(np.array([self._round]), 1.0, 1.0, self._round == 3, plan, _state(longer))
        energy, first = energy_of(self._problem, point[0]), self.launch.first_rank
        is_flat = grows(self._problem) and point[0] % _STEPS_PER_ROUND == 1
        outcome = Outcome(
            tuple(range(_QUBITS)), energy=energy, converged=bool(is_flat), grown=grown
        )
        save_as = getattr(request, "save_as", None)
        reports = (
            self._report(rank, outcome, save_as, point)
            for rank in range(first, first + self._count)
        )
        self._hear(orders.Worked(work.ticket, tuple(map(Report.with_checksum, reports))))
        self._mesh.try_to_begin()

    def _answer_probe(self, ticket):
        rows = np.array(
            [RankProbe(machine, 1, 1, 1e9, 1, 1, 1e-5, 1e-4, 1e9, 1) for machine in (0, 1)]
        )
        ranks = range(self.launch.first_rank, self.launch.first_rank + self._count)
        outcome = Outcome(answers=(Values(rows),))
        reports = (Report(rank, 0, {}, outcome=None if rank else outcome) for rank in ranks)
        self._hear(orders.Worked(ticket, tuple(map(Report.with_checksum, reports))))
        self._mesh.try_to_begin()

    def _saved(self, record, name):
        content, path = bytes(8 * (record.stop - record.start)), self.shard_folder / name
        if self.node.cluster.disks.loses_at_once(self.launch.run, path):
            return replace(record, file=name, file_hash=bytes(16).hex())
        if not self._problem % 3:
            self.node.cluster.disks.doomed.setdefault(self.launch.run, set()).add(path.parent)
        return replace(record, file=name, file_hash=write_file(path, content).hex())

    def _report(self, rank, outcome, save_as, point):
        ownership = _ownership(self.launch.roster.placed.ranks)
        shards = tuple(
            ShardRecord.of(ownership, shard, 0 if shard else int(-outcome.energy))
            for shard in ownership.shards_of(rank)
        )
        if save_as:
            shards = tuple(self._saved(each, file_name(save_as, each.shard)) for each in shards)
        block = _state(self._point[:0] if rank else self._point)
        points = (hash_of([point]),)
        seconds = {"forward": 0.1, "exchange": self.node.cluster.exchange_s}
        return Report(rank, 0, seconds, shards, block, None if rank else outcome, points)


class StandInForkServer(ForkServerMonitor):
    job_monitor = StandInJobServer

    async def keep_running(self):
        loop = asyncio.get_running_loop()
        await asyncio.sleep(loop.world.rng.random())
        self._line = True
        self._tell(self.heartbeat())
        await loop.create_future()

    def _memory_bytes(self):
        return _MEMORY_BYTES
