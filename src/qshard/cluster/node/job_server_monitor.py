"""The agent's side of one job: starts the job's server, relays for it, and replaces it."""

import asyncio
import logging
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from msgspec.structs import replace

from qshard.cluster.node.children import describe_exit, kill_group, relay_until_stuck, thread_states
from qshard.cluster.node.launch_record import LaunchRecord
from qshard.cluster.node.limits import exceeded_limit
from qshard.cluster.node.pipe import open_pipe
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.channel import Channel

_FromJobServer: TypeAlias = orders.NodeAnswer | orders.JobActivity | orders.Halt | orders.Compiling

log = logging.getLogger(__name__)


class JobServerMonitor:
    """One job's orders and answers on this machine. A server is forked when an order needs one."""

    def __init__(
        self,
        settings: NodeSettings,
        fork: Callable[[socket.socket], Awaitable[orders.Forked | orders.Failed]],
        await_memory: Callable[[], Awaitable[None]],
        tell: Callable[[orders.NodeAnswer], None],
    ) -> None:
        self.ranks = self.reserved_bytes = 0
        self.is_compiling = False
        self.awaits_plan = False
        """Whether it has kept its ranks, as far as the agent knows. Any job may then have them."""
        self.failure: tuple[int, orders.Failed] | None = None
        """The last epoch whose ranks failed, and why."""
        self._is_reusable = False
        self.memory_is_back = asyncio.Event()
        """Clear while processes that were ordered to end may still hold memory."""
        self.memory_is_back.set()
        self._settings, self._tell = settings, tell
        self._fork, self._await_memory = fork, await_memory
        self._load: orders.Load | None = None
        self._opened: orders.Open | None = None
        self._launch: LaunchRecord | None = None
        """While its ranks live."""
        self._orders: deque[orders.JobOrder] = deque()
        self._has_orders, self._released = asyncio.Event(), asyncio.Event()
        self._unanswered: set[int] = set()
        self._ordered_at = self._answered_at = 0.0
        self._has_ranks = False
        self._shares_cores = False
        self._threads: int | None = None
        self._activity = orders.JobActivity()
        self._server_pid = 0
        self._rank_pids: tuple[int, ...] = ()
        self._lingered_s, self._looked_at = 0.0, clock.now()

    @property
    def plan_hash(self) -> str:
        return self._load.plan_hash if self._load else ""

    @property
    def kept_ranks(self) -> orders.KeptRanks | None:
        return self._launch.summary() if self._launch else None

    @property
    def is_working(self) -> bool:
        """False for ranks that are only kept for a client's next request."""
        idle_s = clock.now() - self._answered_at
        return bool(self._unanswered) or idle_s < self._settings.cluster.timeouts.heartbeat_s

    @property
    def is_needed(self) -> bool:
        """Whether the job would lose work if the node ended now."""
        return bool(self._unanswered or (self._launch and self._launch.run))

    def work_before(self, moment: float) -> float:
        """Since the last order. Other machines may still be at it when this one has answered."""
        return max(0.0, moment - self._ordered_at) if self._ordered_at else 0.0

    def own_work_before(self, moment: float) -> float:
        return self.work_before(moment if self._unanswered else min(moment, self._answered_at))

    def order(self, order: orders.JobOrder) -> None:
        if isinstance(order, orders.Work) and self._launch:
            if self._launch.has(order.ticket):
                if answer := self._launch.answer_to(order.ticket):
                    self._tell(answer)
                return
            self._launch.note_order(order)
        elif isinstance(order, orders.DescribeLaunch) and self._launch:
            self._tell(self._launch.describe(order.ticket))
            return
        elif isinstance(order, orders.Vouch):
            if self._launch:
                self._launch.note_vouch()
            return
        elif isinstance(order, orders.HandoverOrder) and self._launch:
            self._launch.note_handover(order)
        elif isinstance(order, orders.Launch) and self._opened:
            self._launch = LaunchRecord(self._opened, order)
        elif isinstance(order, orders.Open | orders.Halt):
            self._launch = None
        if isinstance(order, orders.Halt | orders.Open):
            is_between_plans = isinstance(order, orders.Halt) and order.is_between_plans
            self.awaits_plan = is_between_plans and self._is_reusable and not self._unanswered
            self._is_reusable = False
        if isinstance(order, orders.Load):
            self._load = order
        elif isinstance(order, orders.Halt):
            self._unanswered.clear()
            self._ordered_at, self.ranks = 0.0, 0
        elif not isinstance(order, orders.LimitThreads):
            self._unanswered.add(order.ticket)
            if not isinstance(order, orders.HandoverOrder):  # It is part of the work in hand.
                self._ordered_at = clock.now()
        if isinstance(order, orders.Open):
            self._opened = order
            self.ranks, self.reserved_bytes = order.count, order.memory_bytes
            self._shares_cores, self._threads = order.shares_cores, None
        self._orders.append(order)
        self._has_orders.set()

    def limit_threads(self, threads: int) -> None:
        threads = threads if self._shares_cores else 0
        if self.ranks and threads != self._threads:
            self._threads = threads
            self.order(orders.LimitThreads(threads))

    def take_activity(self) -> orders.JobActivity:
        """What the ranks did since the last call."""
        activity = self._activity
        self._activity = replace(activity, advanced=False, busy=False, is_setting_up=False)
        return replace(activity, is_setting_up=True) if self.is_compiling else activity

    def is_stuck(self) -> bool:
        """Whether killed processes have neither ended nor run for `silence_s`. Ask regularly.

        No signal ends a wait for a local disk. One that gives much memory back is running.
        """
        timeouts, before, self._looked_at = (
            self._settings.cluster.timeouts,
            self._looked_at,
            clock.now(),
        )
        is_ending = self._server_pid and not self.memory_is_back.is_set()
        pids = (self._server_pid, *self._rank_pids) if is_ending else ()
        states = {state for pid in pids for state in thread_states(pid)}
        if not states or (states & {"R", "T"} and self._lingered_s < timeouts.silence_s):
            self._lingered_s = 0.0
        else:  # A pause of the whole machine counts as one heartbeat.
            self._lingered_s += min(self._looked_at - before, timeouts.heartbeat_s)
        return self._lingered_s >= timeouts.silence_s

    def leave_job(self) -> None:
        self._load, self.awaits_plan, self.failure = None, False, None

    def release(self) -> None:
        self.memory_is_back.clear()
        self._unanswered.clear()
        self._released.set()
        self._has_orders.set()

    async def run(self) -> None:
        """Returns after `release`, once the job's processes have been reaped."""
        try:
            while not self._released.is_set():
                await self._has_orders.wait()
                if self._unanswered:
                    failure = await self._run_server()
                    self._end_launch(failure)
                    while self._unanswered:
                        self._tell(replace(failure, ticket=self._unanswered.pop()))
                self._orders.clear()
                if not self._released.is_set():
                    self._has_orders.clear()
                    self.memory_is_back.set()
        finally:
            self.memory_is_back.set()

    async def _run_server(self) -> orders.Failed:
        """Returns why it has ended."""
        try:
            line, theirs = socket.socketpair()
        except OSError as error:
            remedy = exceeded_limit(error)
            return orders.Failed(0, "limit" if remedy else "resource", f"{error}. {remedy or ''}")
        with theirs:
            forked = await self._fork(theirs)
        if isinstance(forked, orders.Failed):
            line.close()
            return forked
        self._server_pid = forked.pid
        channel = await open_pipe(line, _FromJobServer)
        relaying = asyncio.create_task(
            relay_until_stuck(forked.pid, channel, self._hear, self._settings, self._note_busy)
        )
        tasks = relaying, *map(asyncio.create_task, [self._feed(channel), self._released.wait()])
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        complaint = relaying.result() if relaying.done() else ""
        for task in tasks:
            task.cancel()
        self.memory_is_back.clear()
        code = await kill_group(forked.pid)
        channel.abort()
        self._server_pid, self._rank_pids = 0, ()
        self._has_ranks, self.ranks, self.reserved_bytes = False, 0, 0
        self.is_compiling = False
        message = f"the job server {complaint or describe_exit(code)}"
        if not self._released.is_set():
            log.warning(message)
        return orders.Failed(0, "crash", message)

    async def _feed(self, channel: Channel[_FromJobServer]) -> None:
        if self._load and not any(isinstance(each, orders.Load) for each in self._orders):
            channel.post(self._load)
        while await self._has_orders.wait():
            self._has_orders.clear()
            while self._orders:
                order = self._orders.popleft()
                if isinstance(order, orders.Launch):
                    await self._await_memory()
                elif isinstance(order, orders.Halt | orders.Open) and self._has_ranks:
                    self.memory_is_back.clear()
                channel.post(order)

    def _end_launch(self, failure: orders.Failed) -> None:
        if self._launch:
            self.failure, self._launch = (self._launch.epoch, failure), None

    def _note_busy(self, has_computed: bool) -> None:
        is_setting_up = has_computed or self._activity.is_setting_up
        self._activity = replace(self._activity, busy=True, is_setting_up=is_setting_up)

    def _hear(self, message: _FromJobServer) -> None:
        self.is_compiling = isinstance(message, orders.Compiling)
        if isinstance(message, orders.Halt):
            self._has_ranks = False
            if not self._released.is_set():
                self.memory_is_back.set()
        elif isinstance(message, orders.JobActivity):
            before = self._activity
            advanced, busy = before.advanced or message.advanced, before.busy or message.busy
            self._activity = replace(message, advanced=advanced, busy=busy)
        elif not isinstance(message, orders.Compiling):
            if isinstance(message, orders.Failed):
                self._end_launch(message)
            elif self._launch:
                self._launch.note_answer(message)
            self._unanswered.discard(message.ticket)
            self._answered_at = 0.0 if isinstance(message, orders.Failed) else clock.now()
            if isinstance(message, orders.Launched):
                self._rank_pids = message.pids
            self._has_ranks |= isinstance(message, orders.Opened)
            if isinstance(message, orders.Launched | orders.Failed):
                self._is_reusable = isinstance(message, orders.Launched) and message.reusable
            self._tell(message)
