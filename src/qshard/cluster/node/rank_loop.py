"""The life of a rank process: one request after another, until it is killed."""

import logging
import threading
import time
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.cluster.node.gauges import Gauges, GaugeWriter
from qshard.cluster.node.limits import lasting_cause
from qshard.cluster.node.pipe import Pipe
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.shared_progress import SharedProgress
from qshard.cluster.protocol import orders
from qshard.errors import AttemptError, CorruptionError, InputError, RefusedError
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.mesh import Mesh
from qshard.exchange.metered_links import MeteredLinks
from qshard.faults import fault_context, fault_point
from qshard.optimizers.update import initial_state
from qshard.rank.due_work import DueWork
from qshard.rank.program import Program
from qshard.rank.progress import ProgressEstimator
from qshard.rank.requests import Step
from qshard.rank.worker import Worker
from qshard.storage.ledger import DamagedError

PROGRESS_WORDS = 8
"""Shared with the job server: a progress count, then the awaited ranks plus one, then zeros."""

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class RankSetup:
    """What all ranks of a job on one machine start from."""

    settings: NodeSettings
    launch: orders.Launch
    program: Program
    fabric: Fabric
    addresses: list[Address]
    threads: int
    thread_limit: Ints
    """One word that the job server changes as other jobs come and go. 0 is no limit."""
    shared_progress: SharedProgress
    heard_at: Floats
    """Shared with the job server: when each slot last got data from each machine of the roster."""


def run_rank(
    setup: RankSetup, slot: int, server: Pipe[orders.Work], progress: Ints, gauges: Gauges
) -> None:
    launch, cluster = setup.launch, setup.settings.cluster
    rank, ticket = launch.first_rank + slot, launch.ticket
    fault_context(rank=rank, epoch=launch.epoch)
    try:
        fault_point("rank.start")
        name = f"{launch.run} {launch.ticket}"
        mesh = Mesh(
            setup.fabric,
            rank,
            setup.addresses,
            launch.epoch,
            cluster.key,
            name,
            launch.transport,
            encrypt=cluster.encrypt_chunks,
        )
        worker = Worker(setup.program, mesh, setup.threads, setup.settings.shard_folder(launch.run))
        worker.team.limit = setup.thread_limit
        show = worker, mesh, progress, cluster.timeouts.heartbeat_s
        threading.Thread(target=_show_progress, args=show, daemon=True).start()
        estimator = ProgressEstimator(setup.program, worker.timeline, setup.threads)
        if rank == 0:
            write, interval_s = setup.shared_progress.keep_writing, cluster.timeouts.heartbeat_s
            threading.Thread(target=write, args=(estimator, interval_s), daemon=True).start()
        writer = None
        if mesh.links and len(launch.roster.counts) > 1:
            listen = mesh.links, launch.roster, setup.heard_at[slot], cluster.timeouts.silence_s / 4
            threading.Thread(target=_show_peers_heard, args=listen, daemon=True).start()
            measure = slot, worker.timeline, DueWork(setup.program, rank), mesh.links
            writer = GaugeWriter(partial(gauges.write, *measure))
            threading.Thread(target=writer.keep_writing, daemon=True).start()
        while True:
            for work in server.read():
                ticket, request = work.ticket, work.request
                if isinstance(request, Step) and work.initial is not None:
                    start = initial_state(request.optimizer, work.initial, request.curvatures)
                    request = replace(request, start=start)
                mesh.step = request.step if isinstance(request, Step) else 0
                fault_context(step=mesh.step, request=type(request).__name__.lower())
                fault_point("rank.request")
                estimator.begin(request)
                report = worker.handle(request)
                estimator.end()
                if writer:
                    writer.write_if_due()
                fault_point("rank.report")
                server.send(orders.Worked(ticket, (report,)))
    except Exception as error:
        failure = failure_of(error, ticket, f"rank {rank}")
        # The job server passes on only the first report of this machine's ranks.
        log.warning("%s, epoch %d: %s", launch.run or "request", launch.epoch, failure.message)
        server.send(failure)
        # Exiting would break links, and the neighbours would report that as the cause.
        time.sleep(cluster.timeouts.silence_s)


def failure_of(error: Exception, ticket: int, who: str) -> orders.Failed:
    if isinstance(error, InputError):
        return orders.Failed(ticket, "input", str(error))
    if isinstance(error, DamagedError):
        return orders.Failed(ticket, "stored", str(error))
    if cause_and_remedy := lasting_cause(error):
        message = f"{who}: {str(error) or 'out of memory'}. {cause_and_remedy}"
        return orders.Failed(ticket, "limit", message)
    if isinstance(error, AttemptError):
        cause: orders.Cause = "link" if error.suspects else "resource"
        cause = "corruption" if isinstance(error, CorruptionError) else cause
        return orders.Failed(ticket, cause, f"{who}: {error}", error.suspects)
    if isinstance(error, OSError | MemoryError | RefusedError):
        return orders.Failed(ticket, "resource", f"{who}: {str(error) or 'out of memory'}")
    log.error("%s failed", who, exc_info=error)
    return orders.Failed(ticket, "defect", f"{who}: {error!r}")


def _show_progress(worker: Worker, mesh: Mesh, progress: Ints, interval_s: float) -> None:
    while True:
        time.sleep(interval_s)
        awaited = [peer + 1 for peer in mesh.waiting_on[: PROGRESS_WORDS - 1]]
        progress[1:] = awaited + [0] * (PROGRESS_WORDS - 1 - len(awaited))
        progress[0] = worker.progress & (1 << 63) - 1


def _show_peers_heard(
    links: MeteredLinks, roster: orders.Roster, heard_at: Floats, interval_s: float
) -> None:
    machine_of = np.repeat(np.arange(len(roster.counts)), list(roster.counts.values())).tolist()
    while True:
        time.sleep(interval_s)
        now = time.monotonic()
        for peer, silent_s in links.silences():
            heard_at[machine_of[peer]] = max(heard_at[machine_of[peer]], now - silent_s)
