"""The life of a rank process: one request after another, until it is killed."""

import gc
import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import TypeAlias

import numpy as np

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats, Ints
from qshard.cluster.node.failure_report import failure_of
from qshard.cluster.node.gauges import Gauges, GaugeWriter
from qshard.cluster.node.pause_gate import PauseGate
from qshard.cluster.node.pipe import Pipe
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.shared_progress import SharedProgress
from qshard.cluster.node.transfer import RankTransfer
from qshard.cluster.protocol import orders
from qshard.errors import CorruptionError
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.mesh import Mesh
from qshard.exchange.metered_links import MeteredLinks
from qshard.faults import clear_fault_context, fault_context, fault_point
from qshard.kernels.team import Team
from qshard.placement.placement import Placement
from qshard.procedures.kinds import KINDS
from qshard.rank.checkpoint_store import CheckpointStore
from qshard.rank.due_work import DueWork
from qshard.rank.lone_work import lone_progress, lone_work
from qshard.rank.program import Program
from qshard.rank.progress import ProgressEstimator
from qshard.rank.requests import CheckpointReply, Operate, Step
from qshard.rank.trace import tracing
from qshard.rank.worker import Worker
from qshard.storage.backends import require_shard_place, shards_in_bucket
from qshard.storage.directory import require_same_run
from qshard.storage.ledger import checked_name
from qshard.storage.shard_files import ShardsDamagedError, saving

PROGRESS_WORDS = 8
"""Shared with the job server: a progress count, then the awaited ranks plus one, then zeros."""

RankOrder: TypeAlias = orders.Work | orders.NextPlan | orders.Launch | orders.RankStage

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class RankSetup:
    """What all ranks of a job on one machine start from."""

    settings: NodeSettings
    launch: orders.Launch
    program: Program
    plan_hash: str
    fabric: Fabric
    addresses: list[Address]
    threads: int
    thread_limit: Ints
    """One word that the job server changes as other jobs come and go. 0 is no limit."""
    shared_progress: SharedProgress
    heard_at: Floats
    """Shared with the job server: when each slot last got data from each machine of the roster."""
    gate: PauseGate


def addresses_in(order: orders.Launch | orders.Relink) -> list[Address]:
    return [address for own in order.addresses for address in codec.decode(own, list[Address])]


class Rank:
    """A rank's connections and threads. They may serve several small plans in turn."""

    def __init__(self, setup: RankSetup, slot: int) -> None:
        self._setup, self._slot, self._launch = setup, slot, setup.launch
        self._rank, self._ticket = setup.launch.first_rank + slot, setup.launch.ticket
        self._timeouts = setup.settings.cluster.timeouts
        self._program, self._plan_hash, self._has_garbage = setup.program, setup.plan_hash, False
        self._gauge_writer: GaugeWriter | None = None
        self._held_folder = ExitStack()
        self._orders: deque[RankOrder] = deque()
        self._transfer: RankTransfer | None = None

    def run(self, server: Pipe[RankOrder], progress: Ints, gauges: Gauges) -> None:
        self._server = server
        try:
            self._start(progress, gauges)
            while True:
                self._obey(self._next_order())
        except Exception as error:
            launch, failure = self._launch, failure_of(error, self._ticket, f"rank {self._rank}")
            # The job server passes on only the first report of this machine's ranks.
            log.warning("%s, epoch %d: %s", launch.run or "request", launch.epoch, failure.message)
            server.send(failure)
            # Exiting would break links, and the neighbours would report that as the cause.
            time.sleep(self._timeouts.silence_s)

    def _next_order(self) -> RankOrder:
        while not self._orders:
            self._orders += self._server.read()
        return self._orders.popleft()

    def _obey(self, order: RankOrder) -> None:
        if isinstance(order, orders.NextPlan):
            self._build_tables(order)
        elif isinstance(order, orders.Launch):
            self._begin_epoch(order)
            self._make_worker()
            self._has_garbage = True
        elif isinstance(order, orders.Work):
            self._server.send(self._work(order))
            if self._has_garbage:  # The last plan's vectors, in cycles. What was forked is frozen.
                self._has_garbage = False
                gc.collect()
        elif isinstance(order, orders.TakeState):
            self._take_over(order)
        else:
            self._comply(self._do_stage(order))

    @lone_work()
    def _build_tables(self, order: orders.NextPlan) -> None:
        plan = codec.decode(order.plan, Plan)
        self._program = Program(plan, codec.decode(order.placement, Placement), self._program)
        if codec.content_hash(order.plan) != order.plan_hash:
            raise CorruptionError("the plan is damaged in memory")
        self._plan_hash = order.plan_hash

    def _comply(self, value: object = None) -> None:
        self._server.send(orders.Complied(0, (codec.encode(value),)))

    def _do_stage(self, order: orders.RankStage) -> int | Address | CheckpointReply | None:
        settings = self._setup.settings
        fault_point("handover.rank", stage=type(order).__name__)
        match order:
            case orders.Rehearse():
                return self._worker.rehearse(order.params)
            case orders.StandBy():
                self._worker.stand_by()
                host = self._setup.addresses[self._rank].host
                self._reception = Fabric(1, settings.cluster.listen, host, settings.rank_ports)
                return self._reception.addresses[0]
            case orders.GiveState(ticket, successors):
                successor = codec.decode(successors[self._slot], Address)
                self._transfer = RankTransfer(
                    self._worker, settings.cluster, ticket, Fabric(1), successor
                )
                self._transfer.send()
            case orders.Relink():
                self._mesh.relink(addresses_in(order), order.ticket)
            case orders.SavePosition(_, folder):
                return self._store_in(folder).save(self._request)
            case orders.RestorePosition(_, saved):
                return self._store_in(saved.folder).restore(saved)
        return None

    def _store_in(self, folder: str) -> CheckpointStore:
        place = self._shard_folder / checked_name(folder)
        return CheckpointStore(self._worker, self._mesh, place, self._require_place)

    def _require_place(self) -> None:
        """Look for a shared folder's label. A bucket that is not there takes no files anyway."""
        if (cluster := self._setup.settings.cluster).shard_folder:
            require_shard_place(cluster)

    def _take_over(self, order: orders.TakeState) -> None:
        cluster = self._setup.settings.cluster
        transfer = self._transfer = RankTransfer(
            self._worker, cluster, order.ticket, self._reception
        )
        checkpoint = transfer.receive_checkpoint()

        def arrive() -> None:
            with self._worker.pausing():
                transfer.receive_vectors(checkpoint)
                self._stay_paused()
            transfer.mesh.close()
            self._transfer = None

        self._worker.take_over(checkpoint, arrive)
        self._obey(order.work)

    def _at_pause_point(self) -> None:
        fault_point("rank.pause_point")
        if self._setup.gate.must_pause(self._slot):
            with self._worker.pausing():
                self._stay_paused()

    def _stay_paused(self) -> None:
        fault_point("handover.rank", stage="paused")
        self._comply()
        later = []
        while not isinstance(order := self._next_order(), orders.GoOn):
            if isinstance(order, orders.Work):
                later.append(order)
            else:
                self._obey(order)
        self._orders.extendleft(reversed(later))
        fault_point("handover.rank", stage="GoOn")

    def _start(self, progress: Ints, gauges: Gauges) -> None:
        setup, launch, cluster = self._setup, self._launch, self._setup.settings.cluster
        self._begin_epoch(launch)
        self._mesh = mesh = Mesh(
            setup.fabric,
            self._rank,
            setup.addresses,
            launch.epoch,
            cluster.key,
            f"{launch.run} {launch.ticket}",
            launch.transport,
            encrypt=cluster.encrypt_chunks,
            # A cut link must show as one before the leader takes it for a stall.
            silence_s=cluster.timeouts.silence_s,
        )
        self._team = Team(setup.threads)
        self._team.limit = setup.thread_limit
        self._make_worker()
        _in_background(self._show_progress, progress)
        if self._rank == 0:
            write, interval_s = setup.shared_progress.keep_writing, self._timeouts.heartbeat_s
            _in_background(write, lambda least_s: self._estimator.estimate(least_s), interval_s)
        if mesh.links and len(launch.roster.counts) > 1:
            heard_at, interval_s = setup.heard_at[self._slot], self._timeouts.silence_s / 4
            _in_background(_show_peers_heard, mesh.links, launch.roster, heard_at, interval_s)
            due = DueWork(setup.program, self._rank)
            measure = partial(gauges.write, self._slot, self._worker.timeline, due, mesh.links)
            self._gauge_writer = GaugeWriter(measure)
            _in_background(self._gauge_writer.keep_writing)

    def _begin_epoch(self, launch: orders.Launch) -> None:
        self._launch, self._ticket = launch, launch.ticket
        clear_fault_context(but="node")
        fault_context(run=launch.run, rank=self._rank, epoch=launch.epoch)
        fault_point("rank.start")

    def _make_worker(self) -> None:
        held = self._setup.settings.held_shard_folder(self._launch.run, self._launch.inode)
        self._held_folder.close()
        program, folder = self._program, self._held_folder.enter_context(held)
        self._shard_folder = (
            shards_in_bucket(self._setup.settings.cluster, self._launch.run) or folder
        )
        inode = self._launch.inode

        @saving()
        def require_folder() -> None:
            require_same_run(folder.parent, inode)
            self._require_place()

        operations = {kind: procedure.operate for kind, procedure in KINDS.items()}
        settings = self._setup.settings
        may_move = self._launch.run and not settings.private
        self._worker = Worker(
            program,
            self._mesh,
            self._team,
            self._shard_folder,
            require_folder,
            operations,
            self._at_pause_point if may_move else None,
            settings.name,
            folder_of=settings.shard_place,
            is_watched=self._launch.roster.is_watched,
        )
        self._estimator = ProgressEstimator(program, self._worker.timeline, self._setup.threads)

    def _work(self, work: orders.Work) -> orders.Worked:
        self._ticket, request, mesh = work.ticket, work.request, self._mesh
        self._request = request
        mesh.step = request.step if isinstance(request, Step | Operate) else 0
        fault_context(step=mesh.step, request=type(request).__name__.lower())
        fault_point("rank.request")
        self._estimator.begin(request)
        worker, node = self._worker, self._setup.settings.name
        names = (
            node,
            self._launch.run or "",
            self._launch.epoch,
            work.ticket,
            type(request).__name__,
            self._plan_hash,
        )
        with tracing(mesh, worker.stopwatch, worker.timeline, *names):
            try:
                report = worker.handle(request, work.is_recorded, work.checksum)
            except ShardsDamagedError:
                self._require_place()  # Without it, files only seem to be missing.
                raise
        self._estimator.end()
        if self._gauge_writer:
            self._gauge_writer.write_if_due()
        fault_point("rank.report")
        return orders.Worked(work.ticket, (report,))

    def _show_progress(self, progress: Ints) -> None:
        while True:
            time.sleep(self._timeouts.heartbeat_s)
            awaited = [peer + 1 for peer in self._mesh.waiting_on[: PROGRESS_WORDS - 1]]
            progress[1:] = awaited + [0] * (PROGRESS_WORDS - 1 - len(awaited))
            moved = transfer.mesh.progress if (transfer := self._transfer) else 0
            progress[0] = (self._worker.progress + moved + lone_progress()) & (1 << 63) - 1


def _in_background(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _show_peers_heard(
    links: MeteredLinks, roster: orders.Roster, heard_at: Floats, interval_s: float
) -> None:
    machine_of = np.repeat(np.arange(len(roster.counts)), list(roster.counts.values())).tolist()
    while True:
        time.sleep(interval_s)
        now = time.monotonic()
        for peer, silent_s in links.silences():
            heard_at[machine_of[peer]] = max(heard_at[machine_of[peer]], now - silent_s)
