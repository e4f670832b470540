"""One machine's rank processes during one epoch, as their job server sees them."""

import mmap
import os
import selectors
import signal
import socket
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.node.children import describe_exit, is_working
from qshard.cluster.node.forking import REFUSED, fork_all
from qshard.cluster.node.gauges import Gauges
from qshard.cluster.node.limits import ForkError, KilledForkerError
from qshard.cluster.node.pipe import Pipe, QueuedPipe
from qshard.cluster.node.rank_loop import PROGRESS_WORDS, Rank, RankOrder, RankSetup
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.gauge import REQUEST_SAMPLE_S
from qshard.cluster.protocol.peer_figures import LARGEST_FIGURE, MOST_PEERS, pack_figures
from qshard.rank.requests import Report

SIGNAL_POLL_S = 0.007
_MOST_POLLS_LATE = 4
_LONGEST_STUTTER_S = 0.5
"""A longer stop is a pause, which says nothing of a machine's speed."""

_FromRank: TypeAlias = orders.Worked | orders.Complied | orders.Failed


class LocalRanks:
    """One job's ranks on this machine. A rank's *slot* is its place among them."""

    def __init__(self, setup: RankSetup, count: int, selector: selectors.BaseSelector) -> None:
        self._setup = setup
        self._timeouts = setup.settings.cluster.timeouts
        self._selector = selector
        self._pids: dict[int, int] = {}
        self._pipes: list[QueuedPipe[_FromRank]] = []
        shared = mmap.mmap(-1, 8 * PROGRESS_WORDS * count)
        self._shared_progress = np.frombuffer(shared, np.int64).reshape(count, PROGRESS_WORDS)
        self._progress = np.zeros(count, np.int64)
        self._gauges = Gauges(list(setup.launch.roster.counts.values()), count)
        self._tickets: deque[int] = deque()
        """Of unanswered requests. Only a lone rank is ever given a second one."""
        self._reports: dict[int, Report] = {}
        self._stage_ticket = 0
        """Of the stage of a handover that is not answered yet."""
        self._complied: dict[int, bytes] = {}
        self._heard = False
        self._stopped_s: dict[int, float] = {}
        """By pid, for how long a signal has kept a rank stopped without a break."""
        self._interrupted: set[int] = set()
        """The pids that were stopped or continued since the last look, and so have run."""
        self.is_interrupted, self._noted_at = False, 0.0
        """While it is, `note_signals` is to be called every `SIGNAL_POLL_S`."""
        self._runnable: set[int] = set()
        self._has_worked = False
        self._next_plan = b"", b""

    @property
    def pids(self) -> tuple[int, ...]:
        return tuple(self._pids.values())

    @property
    def is_idle(self) -> bool:
        """Whether all have set their plan up, and have finished every request."""
        return self._has_worked and not self._tickets and self._setup.gate.is_open

    def suit(self, count: int, threads: int) -> bool:
        return (count, threads) == (len(self._pids), self._setup.threads)

    def prepare(self, order: orders.NextPlan) -> orders.Failed | None:
        """Have them build the tables, unless they have those."""
        last, self._next_plan = self._next_plan, (order.plan, order.placement)
        return None if last == self._next_plan else self._send(order)

    def relaunch(self, order: orders.Launch) -> orders.Failed | None:
        """Launch the ranks again on the plan that they have prepared."""
        self._has_worked = False
        return self._send(order)

    def fork(self, inherited: socket.socket) -> None:
        with ExitStack() as theirs:
            lines = []
            for slot in range(len(self._shared_progress)):
                ours, line = socket.socketpair()
                lines.append(theirs.enter_context(line))
                self._pipes.append(QueuedPipe(ours, _FromRank))
                self._selector.register(ours, selectors.EVENT_READ, slot)

            def main(slot: int) -> None:
                server = Pipe[RankOrder](lines[slot], RankOrder)
                Rank(self._setup, slot).run(server, self._shared_progress[slot], self._gauges)

            pids = fork_all(lines, [inherited, *(pipe.socket for pipe in self._pipes)], main)
        self._pids = {slot: pid for slot, pid in enumerate(pids) if pid > 0}
        if REFUSED in pids:
            raise ForkError(f"only {len(self._pids)} of {len(pids)} ranks could be forked")
        if 0 in pids:
            raise KilledForkerError("a process was killed while it forked ranks")

    def give(self, work: orders.Work) -> orders.Failed | None:
        self._tickets.append(work.ticket)
        return self._send(work)

    def begin_stage(
        self, order: orders.Hold | orders.PauseAt | orders.RankStage
    ) -> orders.Holding | orders.Failed | None:
        """Start on an order of a handover, and return its answer if that is known at once."""
        gate = self._setup.gate
        if isinstance(order, orders.Hold):
            return orders.Holding(order.ticket, gate.hold())
        self._stage_ticket = 0 if isinstance(order, orders.GoOn) else order.ticket
        if isinstance(order, orders.PauseAt):
            gate.pause_at(order.point)
            return None
        if isinstance(order, orders.GiveState):
            self._tickets.clear()
        elif isinstance(order, orders.TakeState):
            gate.reached[:] = order.point
        elif isinstance(order, orders.GoOn):
            self._tickets = self._tickets or deque([order.ticket])
            gate.open()
        return self._send(order)

    def _send(self, order: RankOrder) -> orders.Failed | None:
        encoded = codec.encode(order)
        for slot, pipe in enumerate(self._pipes):
            pipe.queue(encoded)
            if failure := self.feed(slot):
                return failure
        return None

    def feed(self, slot: int) -> orders.Failed | None:
        """Send a rank what its pipe has room for. Whether it is stuck is for `look` to tell."""
        pipe = self._pipes[slot]
        try:
            pipe.flush()
        except OSError:
            return self._died(slot)
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if pipe.unsent else 0)
        self._selector.modify(pipe.socket, events, slot)
        return None

    def hear(self, slot: int) -> Iterator[_FromRank]:
        """Call when the rank's pipe can be read."""
        try:
            messages = self._pipes[slot].read()
        except OSError:
            yield self._died(slot)
            return
        self._heard = True
        for message in messages:
            if isinstance(message, orders.Failed):
                yield self._death_behind(message) or replace(message, ticket=self._ticket)
                return
            if isinstance(message, orders.Complied):
                self._complied[slot] = message.by_rank[0]
                if len(self._complied) == len(self._pipes):
                    ticket, self._stage_ticket = self._stage_ticket, 0
                    by_rank = tuple(map(self._complied.pop, range(len(self._pipes))))
                    yield orders.Complied(ticket, by_rank)
                continue
            self._reports[slot] = message.reports[0]
            if len(self._reports) == len(self._pipes):
                reports = tuple(self._reports.pop(each) for each in range(len(self._pipes)))
                gauge, self._has_worked = self._gauges.read(self.pids[0], REQUEST_SAMPLE_S), True
                yield orders.Worked(self._tickets.popleft(), reports, gauge)

    def look(self, tick_s: float) -> orders.JobActivity | orders.Failed:
        """What the ranks did since the last look, `tick_s` ago."""
        self._stopped_s = {pid: seconds + tick_s for pid, seconds in self._stopped_s.items()}
        self.note_signals()
        interrupted, self._interrupted = self._interrupted, set()
        self.is_interrupted = bool(interrupted)
        for slot, pid in self._pids.items():
            if self._stopped_s.get(pid, 0.0) >= self._timeouts.pause_s:
                return self._failed(slot, f"has been paused for {self._timeouts.pause_s:g} s")
        progress = self._shared_progress[:, 0].copy()
        advanced = self._heard or bool((progress != self._progress).any())
        self._progress, self._heard = progress, False
        activity = orders.JobActivity(
            advanced, peer_silences=self._peer_silences(), gauge=self._gauges.read(self.pids[0])
        )
        if advanced or not self._ticket:
            return activity
        pending = [slot for slot in self._pids if slot not in self._reports]
        first = self._setup.launch.first_rank
        waits = {
            first + slot: tuple(int(peer) - 1 for peer in self._shared_progress[slot, 1:] if peer)
            for slot in pending
        }
        # Seen twice, because an idle rank also runs for a moment now and then.
        computing = {slot: self._pids[slot] for slot in pending if not waits[first + slot]}
        runnable = {s for s, pid in computing.items() if pid in interrupted or is_working(pid)}
        busy, self._runnable = bool(runnable & self._runnable), runnable
        return replace(activity, busy=busy, waits=tuple(waits.items()))

    def kill(self) -> None:
        """Returns when no rank can write to shared memory any more."""
        for pid in self._pids.values():
            os.kill(pid, signal.SIGKILL)
        for pid in self._pids.values():
            os.waitpid(pid, 0)
        for pipe in self._pipes:
            self._selector.unregister(pipe.socket)
            pipe.socket.close()
        with suppress(ChildProcessError):  # A killed forker may leave a child that nobody knows.
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass

    @property
    def _ticket(self) -> int:
        return self._tickets[0] if self._tickets else self._stage_ticket

    def _peer_silences(self) -> bytes:
        silent_s = time.monotonic() - self._setup.heard_at.max(axis=0)
        heartbeats = np.ceil(silent_s / self._timeouts.heartbeat_s)
        latest = np.argsort(silent_s)[:MOST_PEERS]
        latest = latest[heartbeats[latest] <= LARGEST_FIGURE]
        return pack_figures(latest, heartbeats[latest].clip(0))

    def note_signals(self) -> None:
        """The kernel reports each stop once, which tells one long pause from many short ones."""
        before, self._noted_at = self._noted_at, time.monotonic()
        if self.is_interrupted and any(
            each < _LONGEST_STUTTER_S for each in self._stopped_s.values()
        ):
            self._gauges.stopped_s += min(self._noted_at - before, _MOST_POLLS_LATE * SIGNAL_POLL_S)
        with suppress(ChildProcessError):  # All ranks have died.
            while change := os.waitid(os.P_ALL, 0, os.WSTOPPED | os.WCONTINUED | os.WNOHANG):
                self._interrupted.add(change.si_pid)
                if change.si_code == os.CLD_STOPPED:
                    self._stopped_s[change.si_pid] = 0.0
                else:
                    self._stopped_s.pop(change.si_pid, None)

    def _death_behind(self, failure: orders.Failed) -> orders.Failed | None:
        """A neighbour's broken link is often heard of before the death that broke it."""
        first = self._setup.launch.first_rank
        for slot in {rank - first for rank in failure.suspects} & self._pids.keys():
            if os.waitid(os.P_PID, self._pids[slot], os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return self._died(slot)
        return None

    def _died(self, slot: int) -> orders.Failed:
        pid = self._pids.pop(slot)
        os.kill(pid, signal.SIGKILL)
        return self._failed(slot, describe_exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])))

    def _failed(self, slot: int, what: str) -> orders.Failed:
        rank = self._setup.launch.first_rank + slot
        return orders.Failed(self._ticket, "crash", f"rank {rank} {what}")
