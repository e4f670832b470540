"""Carrying out a rank's exchanges, each part on the transport that reaches its peer."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import deepcopy
from typing import Any, NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.errors import CorruptionError
from qshard.exchange.collectives import Hypercube
from qshard.exchange.fault_hook import FaultHook
from qshard.exchange.made_up_peers import MadeUpPeers
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.primitive import Exchange, addresses_of
from qshard.exchange.schedule import RemapSchedule
from qshard.exchange.shared import SharedTransport
from qshard.exchange.survey import LinkSurvey
from qshard.exchange.table_cache import TableCache
from qshard.exchange.tcp import TcpTransport
from qshard.exchange.window import IN_STEP, Window
from qshard.kernels.movement import chunks
from qshard.kernels.team import Team

OPENING_ROWS = 64
"""A swap of messages begins with an exchange of this many rows."""

_MAX_MESSAGE_BYTES = 1 << 30
_MOST_SCHEDULE_BYTES = 24 << 20
_OPENING_BYTES = 64 * OPENING_ROWS
_MEASURED_ROWS = 1 << 18  # smaller exchanges are too short to time
_SURVEYED_ROWS = 1 << 13  # and those below this tell nothing about a pair
_LINKS_UNDER_A_LIMIT = 6  # more would overrun their small shares of it
_CONSECUTIVE = (1 << 48) - 1  # the mask of a block that is just consecutive words


class JointChoices(NamedTuple):
    """What all ranks' exchangers have counted or measured together, and must hold alike."""

    remaps: int
    core_share: float
    windows: dict[int, dict[str, Any]]
    survey: dict[str, Any] | None = None


class Exchanger:
    """Splits each `Exchange` between shared memory and TCP, and labels its chunks."""

    def __init__(
        self,
        monitor: WaitMonitor,
        hook: FaultHook,
        shared: SharedTransport,
        tcp: TcpTransport | None,
        epoch: int,
        cores: float,
    ) -> None:
        self.rank, self.monitor, self.hook = monitor.rank, monitor, hook
        self.shared, self.tcp, self._cores = shared, tcp, cores
        self._made_up: MadeUpPeers | None = None
        self.core_share = 0.0
        """Of the ranks' cores, what sending keeps busy, once that is timed. Alike on all ranks."""
        self.spec: Ints = np.zeros(chunks.SPEC_WORDS, np.int64)
        self.spec[chunks.EPOCH] = epoch
        self.cube = Hypercube(monitor.rank, len(shared.slots), self._swap_messages)
        self.windows: dict[int, Window] = {}
        """By the number of peers."""
        self.survey = LinkSurvey()
        self.schedules = _no_schedules()

    @property
    def choices(self) -> JointChoices:
        windows = {peers: vars(window) for peers, window in self.windows.items()}
        return JointChoices(
            int(self.spec[chunks.REMAP]), self.core_share, windows, vars(self.survey)
        )

    @choices.setter
    def choices(self, choices: JointChoices) -> None:
        self.spec[chunks.REMAP], self.core_share = choices.remaps, choices.core_share
        for peers, fields in choices.windows.items():
            vars(self.windows.setdefault(peers, Window())).update(deepcopy(fields))
        vars(self.survey).update(deepcopy(choices.survey or {}))

    @contextmanager
    def with_made_up_peers(self) -> Iterator[MadeUpPeers]:
        """Reach no other rank for a while, not even one that shares this machine."""
        real = self.tcp, self.schedules  # Those hold the addresses of ranks that share memory.
        self.tcp, self.schedules, self._made_up = None, _no_schedules(), MadeUpPeers()
        yield self._made_up
        (self.tcp, self.schedules), self._made_up = real, None

    @property
    def shares_memory(self) -> bool:
        """Whether it reaches some other rank without the network."""
        return not self._made_up and int(np.count_nonzero(self.shared.slots >= 0)) > 1

    def run(self, exchange: Exchange, team: Team | None = None) -> None:
        """Peers on this machine and on others are served at the same time."""
        self._start(exchange, team, may_block=True)()

    def start_remap(
        self, exchange: Exchange, team: Team, *, may_block: bool, may_time: bool
    ) -> Callable[[], None]:
        """Start an exchange that all ranks make at once, under a new label.

        TCP may go on until the function that is returned has been called, and till then only
        other remaps may be started. Ranks time some remaps, to choose their `Window`, unless
        the bytes in flight are limited. The first one of some steps begins with a `LinkSurvey`.
        """
        self.spec = self.spec.copy()  # Exchanges that are still under way keep theirs.
        self.spec[chunks.REMAP] += 1
        if self.tcp:
            if self.spec[chunks.REMAP] == 1 and self.survey.is_due_at(int(self.spec[chunks.STEP])):
                self.take_survey(team, self.tcp)
            self.survey.has_news |= bool(exchange.volume_rows >= _SURVEYED_ROWS)
            exchange = exchange._replace(links_in_flight=self.survey.most_links)
        if self.tcp and self.tcp.in_flight_bytes:
            exchange = exchange._replace(links_in_flight=_LINKS_UNDER_A_LIMIT)
        elif self.tcp and exchange.volume_rows >= _MEASURED_ROWS:
            peers = min(exchange.most_peers, len(self.shared.slots) - 1)
            window = self.windows.setdefault(peers, Window())
            if may_time and window.wants_rate:
                self._run_timed(exchange, team, self.tcp, window)
                return lambda: None
            if may_time:
                window.skip()
            exchange = self._with_window(exchange, window.best)
        return self._start(exchange, team, may_block=may_block)

    def _with_window(self, exchange: Exchange, size: int) -> Exchange:
        links = size or self.survey.most_links
        return exchange._replace(links_in_flight=links, is_in_step=size == IN_STEP)

    def _run_timed(self, exchange: Exchange, team: Team, tcp: TcpTransport, window: Window) -> None:
        self.take_survey(team, tcp)  # Ranks meet in it, so a late one is not timed.
        self.survey.has_news = True
        before = self._counters(tcp)
        self.run(self._with_window(exchange, window.size), team)
        sent, nanoseconds, busy = self.cube.all_reduce(self._counters(tcp) - before).tolist()
        if sent:  # A remap inside the machines says nothing about the network.
            tcp.adapt_to(1e9 * sent / nanoseconds)
            most = self.survey.most_links
            window.record(sent / nanoseconds, busy / nanoseconds, most, tcp.is_quick)
            self.core_share = window.core_share

    def take_survey(self, team: Team, tcp: TcpTransport) -> None:
        """Exchange with all ranks what their links have shown since the last survey."""
        tcp.drain()
        step = int(self.spec[chunks.STEP])
        report = self.survey.report(team.size, tcp.new_traffic(), self.survey.steps_since(step))
        self.survey.take(self.cube.all_gather(report), self.rank, step)

    def _counters(self, tcp: TcpTransport) -> Ints:
        busy_ns = int(time.process_time_ns() / self._cores)
        return np.array([tcp.bytes_sent, time.monotonic_ns(), busy_ns])

    def _start(
        self, exchange: Exchange, team: Team | None, *, may_block: bool
    ) -> Callable[[], None]:
        self.spec[chunks.MASK :] = exchange.mask, exchange.flip, exchange.significant
        if self._made_up:
            assert team, "made-up peers take no part in collectives"
            self._made_up.trade(exchange, self.spec, team)
            return self.monitor.raise_failure
        near, futures = exchange, []
        if self.tcp:
            is_near = self.shared.slots[exchange.jobs[:, 0]] >= 0
            far, near = (exchange._replace(jobs=exchange.jobs[at]) for at in (~is_near, is_near))
            if len(far.jobs):
                slow, may_block = self.survey.slow_peers, may_block and not len(near.jobs)
                futures = self.tcp.start(far, self.spec, slow, may_block=may_block)
        if len(near.jobs):
            self.monitor.guard(self.shared.run, near, self.spec, team)

        def wait() -> None:
            for future in futures:
                future.result()
            self.monitor.raise_failure()

        return wait

    def _swap_messages(self, peer: int, message: bytes) -> bytes:
        """The opening has a fixed size and gives the length. Padding is zeros, so is not sent."""
        message = len(message).to_bytes(8, "little") + message
        reply = self._swap_padded(peer, message[:_OPENING_BYTES], _OPENING_BYTES)
        length = 8 + int.from_bytes(reply[:8], "little")
        if length > _MAX_MESSAGE_BYTES:
            raise CorruptionError(f"rank {peer} announced a message of {length:,} bytes", (peer,))
        if (rest := max(length, len(message)) - _OPENING_BYTES) > 0:
            reply += self._swap_padded(peer, message[_OPENING_BYTES:], rest)
        return reply[8:length]

    def _swap_padded(self, peer: int, data: bytes, size_bytes: int) -> bytes:
        rows = -(-size_bytes // 64)
        buffer = np.frombuffer(bytearray(data.ljust(64 * rows, b"\0")), np.int64)
        block, jobs = addresses_of([buffer]), np.array([[peer, 0, rows]])
        self.run(
            Exchange(jobs, block, block, _CONSECUTIVE, most_peers=1, volume_rows=0, significant=-1)
        )
        return buffer.tobytes()


def _no_schedules() -> TableCache[RemapSchedule]:
    return TableCache(_MOST_SCHEDULE_BYTES, lambda schedule: schedule.nbytes)
