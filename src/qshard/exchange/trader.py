"""Carries out a rank's trades, each part on the transport that reaches its peer."""

import threading
import time
from collections.abc import Callable

import numpy as np

from qshard.arrays import Ints
from qshard.errors import CorruptionError
from qshard.exchange.collectives import Hypercube
from qshard.exchange.shared import SharedTransport
from qshard.exchange.tcp import TcpTransport
from qshard.exchange.trade import Trade, Watch, addresses_of
from qshard.exchange.window import Window
from qshard.faults import fault_point
from qshard.kernels.movement import chunks
from qshard.kernels.team import Team

_MAX_MESSAGE_BYTES = 1 << 30
_OPENING_BYTES = 4096
_MEASURED_ROWS = 1 << 18  # smaller trades are too short to time
_ENDLESS = (1 << 48) - 1  # the mask of a block that is just consecutive words


class Trader:
    def __init__(
        self, watch: Watch, shared: SharedTransport, tcp: TcpTransport | None, epoch: int
    ) -> None:
        self.rank, self.shared, self.tcp = watch.rank, shared, tcp
        self.route: Ints = np.zeros(chunks.ROUTE_WORDS, np.int64)
        self.route[chunks.EPOCH] = epoch
        self.cube = Hypercube(watch.rank, len(shared.slots), self._swap_messages)
        self.windows: dict[int, Window] = {}
        """By the number of peers."""
        self._watch = watch

    def run(self, trade: Trade, team: Team | None = None) -> None:
        """Peers on this machine and on others are served at the same time."""
        self._start(trade, team, may_block=True)()

    def new_remap(self) -> Ints:
        """Its route. Trades that are still under way keep theirs."""
        self.route = self.route.copy()
        self.route[chunks.REMAP] += 1
        return self.route

    def raise_failure(self) -> None:
        if self._watch.failure:
            raise self._watch.failure

    def _start(self, trade: Trade, team: Team | None, *, may_block: bool) -> Callable[[], None]:
        self.route[chunks.MASK : chunks.DAMAGE] = trade.mask, trade.flip, trade.significant
        couriers = []
        if self.tcp:
            is_near = self.shared.slots[trade.jobs[:, 0]] >= 0
            far, trade = (trade._replace(jobs=trade.jobs[part]) for part in (~is_near, is_near))
            if len(far.jobs):
                may_block &= not len(trade.jobs)
                couriers = self.tcp.start(far, self.route, may_block=may_block)
        if len(trade.jobs):
            self._watch.guard(self.shared.run, trade, self.route, team)

        def wait() -> None:
            for courier in couriers:
                courier.result()
            self.raise_failure()

        return wait

    def start_together(self, trade: Trade, team: Team, *, may_time: bool) -> Callable[[], None]:
        """As `run_together`, but TCP goes on until the function that is returned has been called.

        Till then only other trades of a `new_remap` may be started.
        """
        if window := self._window_for(trade):
            if may_time and window.wants_rate:
                self.run_together(trade, team)
                return lambda: None
            if may_time:
                window.skip()
            trade = trade._replace(links_in_flight=window.best)
        return self._start(trade, team, may_block=False)

    def _window_for(self, trade: Trade) -> Window | None:
        if not self.tcp or trade.volume_rows < _MEASURED_ROWS:
            return None
        peers = min(trade.most_peers, len(self.shared.slots) - 1)
        return self.windows.setdefault(peers, Window())

    def run_together(self, trade: Trade, team: Team) -> None:
        """For a trade that all ranks make at once. They time some, to choose their `Window`."""
        if not (self.tcp and (window := self._window_for(trade))):
            self.run(trade, team)
            return
        trade = trade._replace(links_in_flight=window.size)
        if not window.wants_rate:
            self.run(trade, team)
            window.skip()
            return
        self.tcp.drain()
        self.cube.all_gather(b"")  # so that a late rank does not count as a slow network
        before = np.array([self.tcp.bytes_sent, time.monotonic_ns()])
        self.run(trade, team)
        used = np.array([self.tcp.bytes_sent, time.monotonic_ns()]) - before
        sent, nanoseconds = self.cube.all_reduce(used, lambda: None).tolist()
        if sent:  # A remap inside the machines says nothing about the network.
            window.record(sent / nanoseconds)

    def point(self, name: str) -> Callable[[], None]:
        """A fault point that only its first caller reaches. Its damage hits the next chunk."""
        first, route = threading.Lock(), self.route

        def reach() -> None:
            if first.acquire(blocking=False) and fault_point(name, rank=self.rank):
                route[chunks.DAMAGE] = 1

        return reach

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
        self.run(Trade(jobs, block, block, _ENDLESS, most_peers=1, volume_rows=0, significant=-1))
        return buffer.tobytes()
