"""The agent's side of the processes that run jobs: the fork server, and the job servers."""

import asyncio
import logging
import socket
from collections import deque
from collections.abc import Callable, Container
from contextlib import suppress
from typing import TypeAlias

import psutil
from msgspec.structs import replace

from qshard.cluster.node.children import describe_exit, kill_group, relay_until_stuck, spawn
from qshard.cluster.node.job_server_monitor import JobServerMonitor
from qshard.cluster.node.pipe import open_pipe
from qshard.cluster.node.resources import available_memory_bytes, memory_size_bytes, usable_cores
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.kernels import HURRY, KernelsLoaded
from qshard.forecast.machines import share_for_jobs
from qshard.lifeline import adopt_orphans
from qshard.numerics.code_files import CodeSet

_FALSE_STARTS = 4
"""A fork server that dies this often in a row before it is ready makes the machine "broken"."""
_KEPT_SERVER_S = 30
_REPLACING = orders.Failed(0, "crash", "the fork server is being replaced")

_ForkResult: TypeAlias = orders.Forked | orders.Failed
_FromForkServer: TypeAlias = orders.KeepAlive | orders.Compiling | KernelsLoaded | _ForkResult
_BUCKET_BYTES, _BUCKET_SHARE = 136 << 20, 10
"""A rank's client and pieces take so much. A node keeps back at most a tenth of its memory for
them, since one with less has shards of few pieces."""

log = logging.getLogger(__name__)


class ForkServerMonitor:
    """Keeps the fork server running, and passes each job's orders to that job's server."""

    job_monitor = JobServerMonitor

    def __init__(
        self, settings: NodeSettings, tell: Callable[[orders.NodeAnswer | orders.Heartbeat], None]
    ) -> None:
        self.cores = settings.cores or usable_cores()
        self.kernels: CodeSet | None = None
        """Those that other machines may be given."""
        self._settings, self._tell = settings, tell
        self._jobs: dict[str, JobServerMonitor] = {}
        self._monitors: dict[JobServerMonitor, asyncio.Task[None]] = {}
        """Also of released jobs, until their processes have been reaped."""
        self._kept: tuple[JobServerMonitor, asyncio.TimerHandle] | None = None
        """The server of a job that has left, whose ranks wait for the next job's plan."""
        self._pid = 0
        self._line: socket.socket | None = None
        """To the fork server, while it is ready."""
        self._loading_line: socket.socket | None = None
        """To one that is not ready, and has not been hurried."""
        self._forking: deque[asyncio.Future[_ForkResult]] = deque()
        self._false_starts = 0
        self._is_compiling = False
        self._idle_memory_bytes = 0

    @property
    def plans(self) -> dict[str, str]:
        return {job: monitor.plan_hash for job, monitor in self._jobs.items()}

    @property
    def kept_ranks(self) -> dict[str, orders.KeptRanks]:
        """The ranks of the jobs that a new leader could go on with."""
        return {job: kept for job, each in self._jobs.items() if (kept := each.kept_ranks)}

    @property
    def failures(self) -> dict[str, tuple[int, orders.Failed]]:
        return {job: each.failure for job, each in self._jobs.items() if each.failure}

    @property
    def is_needed(self) -> bool:
        return any(monitor.is_needed for monitor in self._jobs.values())

    def kept_ranks_at(self, heard_leader_at: float) -> dict[str, orders.KeptRanks]:
        return {
            job: replace(
                kept.as_told_by(self._settings.name),
                awaited_s=self._jobs[job].work_before(heard_leader_at),
            )
            for job, kept in self.kept_ranks.items()
        }

    def work_before(self, moment: float) -> float:
        return max((each.work_before(moment) for each in self._jobs.values()), default=0.0)

    def own_work_before(self, moment: float) -> float:
        return max((each.own_work_before(moment) for each in self._jobs.values()), default=0.0)

    def shared_work_before(self, moment: float, machine: str) -> float:
        """Find the most seconds of work in a training step that has ranks on that machine too."""
        rosters = {job: kept.roster for job, kept in self.kept_ranks.items() if kept.roster}
        jobs = (job for job, roster in rosters.items() if machine in roster.counts)
        return max((self._jobs[job].work_before(moment) for job in jobs), default=0.0)

    def request_work_before(self, moment: float) -> float:
        """Find the most seconds of work in a request that no new leader could adopt."""
        jobs = (each for each in self._jobs.values() if each.is_working and not each.kept_ranks)
        return max((each.work_before(moment) for each in jobs), default=0.0)

    def order(self, order: orders.JobOrder | orders.Release) -> None:
        monitor = self._jobs.get(order.job)
        if isinstance(order, orders.Release):
            if monitor and monitor.awaits_plan:
                self._keep(self._jobs.pop(order.job))
            elif monitor:
                self._jobs.pop(order.job).release()
        elif monitor or not isinstance(order, orders.Halt | orders.Vouch):
            (monitor or self._add(order.job)).order(order)
        if isinstance(order, orders.Open):  # The leader counts their memory as free.
            self._release_kept()
        if isinstance(order, orders.Release | orders.Open):
            self._share_cores()

    def halt_all(self, but: Container[str] = ()) -> None:
        for job in [each for each in self._jobs if each not in but]:
            self.order(orders.Halt(job=job))

    def hurry(self) -> None:
        """Have a fork server that is still loading compile only what jobs ask for."""
        if self._loading_line and not self._line:
            log.info("a job is waiting, so the kernels that it needs come first")
            with suppress(OSError):
                self._loading_line.send(HURRY)
        self._loading_line = None

    def heartbeat(self) -> orders.Heartbeat:
        """Says what happened since the last call."""
        self._share_cores()
        broken = self._false_starts >= _FALSE_STARTS
        readiness: orders.Readiness = "ready" if self._line else "broken" if broken else "loading"
        if [each for each in self._monitors if each.is_stuck()]:  # They would hold up any launch.
            readiness = "stuck"
        jobs = {job: monitor.take_activity() for job, monitor in self._jobs.items()}
        is_compiling = self._is_compiling or any(each.is_compiling for each in self._jobs.values())
        kernels = self.kernels.fingerprint if self.kernels else ""
        return orders.Heartbeat(
            readiness, self._memory_bytes(), jobs, is_compiling=is_compiling, kernels=kernels
        )

    async def keep_running(self) -> None:
        adopt_orphans()
        while True:
            complaint, code = await self._run_fork_server()
            log.warning("the fork server %s", complaint or describe_exit(code))
            await asyncio.sleep(min(0.1 * self._false_starts**2, 60))

    async def kill(self) -> None:
        """Returns once every process of every job has been reaped."""
        for job in list(self._jobs):
            self.order(orders.Release(job=job))
        self._release_kept()
        await asyncio.gather(*self._monitors.values())

    async def _run_fork_server(self) -> tuple[str, int]:
        process, line = spawn("node.fork_server", self._settings)
        self._pid, self._loading_line = process.pid, line

        def hear(message: _FromForkServer) -> None:
            self._is_compiling = isinstance(message, orders.Compiling)
            if isinstance(message, _ForkResult):
                self._forking.popleft().set_result(message)
            elif isinstance(message, KernelsLoaded):
                self.kernels = message.files
            elif self._line is None and not self._is_compiling:
                self._line = line
                self._tell(self.heartbeat())

        channel = await open_pipe(line, _FromForkServer)
        try:
            complaint = await relay_until_stuck(
                process.pid, channel, hear, self._settings, is_loading=lambda: self._line is None
            )
        finally:
            self._false_starts = 0 if self._line else self._false_starts + 1
            self._line, self._is_compiling = None, False
            channel.abort()
            while self._forking:
                self._forking.popleft().set_result(_REPLACING)
            self._tell(self.heartbeat())
            code = process.returncode = await kill_group(process.pid)
        return complaint, code

    def _keep(self, monitor: JobServerMonitor) -> None:
        self._release_kept()
        monitor.leave_job()
        expiry = asyncio.get_running_loop().call_later(_KEPT_SERVER_S, self._release_kept)
        self._kept = monitor, expiry

    def _take_kept(self) -> JobServerMonitor | None:
        if self._kept is None:
            return None
        (monitor, expiry), self._kept = self._kept, None
        expiry.cancel()
        return monitor

    def _release_kept(self) -> None:
        if monitor := self._take_kept():
            monitor.release()

    def _add(self, job: str) -> JobServerMonitor:
        if monitor := self._take_kept():
            self._jobs[job] = monitor
            return monitor
        monitor = self.job_monitor(self._settings, self._fork, self._await_memory, self._tell)
        self._jobs[job] = monitor
        self._monitors[monitor] = task = asyncio.create_task(monitor.run())
        task.add_done_callback(lambda _: self._monitors.pop(monitor).result())
        return monitor

    async def _fork(self, line: socket.socket) -> _ForkResult:
        if self._line is None:
            return _REPLACING
        try:
            socket.send_fds(self._line, [b"."], [line.fileno()])
        except OSError as error:
            return orders.Failed(0, "resource", f"the fork server cannot be asked: {error}")
        self._forking.append(asyncio.get_running_loop().create_future())
        return await self._forking[-1]

    async def _await_memory(self) -> None:
        """The leader hands memory to the next job as soon as it has ordered the last one to end."""
        for monitor in list(self._monitors):
            await monitor.memory_is_back.wait()

    def _share_cores(self) -> None:
        """Share the cores among the jobs that are at work, by their ranks.

        One that is alone has them all.
        """
        working = sum(each.ranks for each in self._jobs.values() if each.is_working)
        for monitor in self._jobs.values():
            ranks = working + (0 if monitor.is_working else monitor.ranks)
            monitor.limit_threads(max(1, self.cores // max(1, ranks)))

    @property
    def memory_size_bytes(self) -> int:
        """What all jobs together could have if nothing else ran on the machine."""
        memory_bytes = share_for_jobs(memory_size_bytes())
        return self._offered(memory_bytes)

    def _memory_bytes(self) -> int:
        """What all jobs together could have. The fork server's is part of each job's forecast."""
        memory_bytes = available_memory_bytes()
        with suppress(psutil.Error):
            if self._line:
                used = psutil.Process(self._pid).memory_info()
                memory_bytes += used.rss - used.shared
        if reserved := sum(each.reserved_bytes for each in self._monitors):
            memory_bytes = min(memory_bytes + reserved, self._idle_memory_bytes)
        else:
            self._idle_memory_bytes = memory_bytes
        return self._offered(memory_bytes)

    def _offered(self, memory_bytes: int) -> int:
        """Apply the node's limit, and keep back what ranks need to reach a bucket."""
        node, store = self._settings, self._settings.cluster.store
        memory_bytes = min(memory_bytes, node.memory_bytes or memory_bytes)
        if not (store and store.has_shards_in_bucket):
            return memory_bytes
        return memory_bytes - min(node.slots * _BUCKET_BYTES, memory_bytes // _BUCKET_SHARE)
