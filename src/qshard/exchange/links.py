"""Authenticated TCP links between ranks, opened on first use. The lower rank calls.

Two ranks can have several links, told apart by their *strand*.
"""

import contextlib
import select
import selectors
import socket
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass

from qshard.exchange.fabric import Address
from qshard.exchange.trade import Watch
from qshard.wire.handshake import Handshake, WireError, as_caller, as_listener
from qshard.wire.patience import LONGEST_SILENCE_S, bearable_s

_SILENCE_S = 7
"""How long the other machine's kernel may fail to answer. Its process may take far longer."""
_NAP_S = 0.2
_LOW_WATER_BYTES = 256 << 10
_HANDSHAKE_S = 60
_MOST_STRANGERS = 256


def _bearable_silence_s(watch: Watch, since: float) -> float:
    return bearable_s(_SILENCE_S, since - (watch.step_began or since))


class Link:
    """A non-blocking connection. Every failure is an `OSError`."""

    def __init__(self, connection: socket.socket, peer: int, watch: Watch) -> None:
        connection.setblocking(False)
        for option, value in (
            (socket.TCP_NODELAY, 1),
            (socket.TCP_KEEPIDLE, 2),
            (socket.TCP_KEEPINTVL, 1),
            (socket.TCP_KEEPCNT, LONGEST_SILENCE_S),
        ):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        self.socket, self.peer, self._watch = connection, peer, watch
        self._poller, self._low_water = select.poll(), 1
        self.chunks = 0
        """How many went each way in earlier trades."""

    def send(self, data: memoryview) -> int:
        try:
            return self.socket.send(data)
        except BlockingIOError:
            return 0

    def receive(self, room: memoryview) -> int:
        try:
            if count := self.socket.recv_into(room):
                return count
        except BlockingIOError:
            return 0
        raise WireError("the other end closed the connection")

    def wait(self, to_send: bool, wanted_bytes: int) -> tuple[bool, bool]:
        """Returns whether to send and whether to receive. It does not wake for every packet."""
        low_water = min(wanted_bytes, _LOW_WATER_BYTES)
        if low_water not in (0, self._low_water):
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water)
            self._low_water = low_water
        events = select.POLLOUT * to_send | select.POLLIN * (wanted_bytes > 0)
        self._poller.register(self.socket, events)
        [(_, ready)] = self._poller.poll(1000 * _NAP_S) or self._wait_long()
        ready = ready if ready & events else events  # to find out what the error is
        return bool(ready & select.POLLOUT), bool(ready & select.POLLIN)

    def _wait_long(self) -> list[tuple[int, int]]:
        since = answered = time.monotonic()
        # Probing all idle links all the time would cost ranks squared.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        while not (ready := self._poller.poll(1000 * _NAP_S)):
            self._watch.still_waiting(self, [self.peer], since)
            # TCP_USER_TIMEOUT would also end a link whose reader is merely slow.
            retransmits, probes = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[2:]
            now, unanswered = time.monotonic(), max(retransmits, probes)
            answered = answered if unanswered else now
            limit_s = _bearable_silence_s(self._watch, answered)
            if unanswered >= 3 and now - answered > limit_s:
                raise TimeoutError(f"nothing was acknowledged for {limit_s:.0f} s")
        self._watch.waiting.pop(self, None)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        return ready


@dataclass
class _Greeting:
    """A handshake in progress. Its messages are so small that sending never blocks."""

    connection: socket.socket
    handshake: Handshake
    deadline: float = 0.0
    wanted: int = 0
    heard: bytes = b""

    def advance(self) -> int | None:
        """Go on as far as possible without waiting. At the end, return the caller's number."""
        try:
            while True:
                if len(self.heard) == self.wanted:
                    outgoing, self.wanted = self.handshake.send(self.heard or None)  # type: ignore[arg-type]
                    self.connection.sendall(outgoing)
                    self.heard = b""
                    if not self.wanted:
                        self.handshake.send(b"")
                elif more := self.connection.recv(self.wanted - len(self.heard)):
                    self.heard += more
                else:
                    raise WireError("the other end closed the connection, or has another secret")
        except BlockingIOError:
            return None
        except StopIteration as finished:
            return int(finished.value.caller)


class Links:
    """A thread answers calls at any time, so that a busy rank holds up no handshake."""

    def __init__(
        self,
        listener: socket.socket,
        addresses: Sequence[Address],
        secret: bytes,
        label: str,
        watch: Watch,
    ) -> None:
        self._listener, self._addresses, self._watch = listener, addresses, watch
        self._secret, self._label = secret, label
        self._links: dict[tuple[int, int], Link] = {}
        """By peer and strand."""
        self._arrival = threading.Condition()
        self._is_closed = False
        threading.Thread(target=self._answer, daemon=True).start()

    def to(self, peer: int, strand: int = 0) -> Link:
        key = peer, strand
        if key in self._links:
            return self._links[key]
        if peer > self._watch.rank:
            return self._links.setdefault(key, self._call(peer, strand))
        since = time.monotonic()
        with self._arrival:
            while not self._arrival.wait_for(lambda: key in self._links, _NAP_S):
                self._watch.still_waiting(key, [peer], since)
        self._watch.waiting.pop(key, None)
        return self._links[key]

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        with self._arrival:
            self._is_closed = True
            for link in list(self._links.values()):
                link.socket.close()

    def _call(self, peer: int, strand: int) -> Link:
        address = self._addresses[peer]
        timeout_s = _bearable_silence_s(self._watch, time.monotonic()) + 1
        connection = socket.create_connection((address.host, address.port), timeout_s)
        link = Link(connection, peer, self._watch)
        caller = strand * len(self._addresses) + self._watch.rank
        handshake = as_caller(self._secret, f"{self._label} rank {peer}", caller)
        greeting = _Greeting(connection, handshake)
        while greeting.advance() is None:
            link.wait(False, 1)
        return link

    def _answer(self) -> None:
        """Strangers cost one descriptor each, and the oldest make way for new callers."""
        self._listener.setblocking(False)
        greetings: dict[object, _Greeting] = {}
        most = len(self._addresses) + _MOST_STRANGERS
        with self._listener, selectors.DefaultSelector() as selector:

            def dismiss(greeting: _Greeting) -> socket.socket:
                selector.unregister(greeting.connection)
                return greetings.pop(greeting.connection).connection

            selector.register(self._listener, selectors.EVENT_READ)
            while self._listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                for key, _ in selector.select(_HANDSHAKE_S):
                    if key.data is None:
                        if greeting := self._accept():
                            greetings[greeting.connection] = greeting
                            selector.register(greeting.connection, selectors.EVENT_READ, greeting)
                        continue
                    try:
                        caller = key.data.advance()
                    except OSError:
                        dismiss(key.data).close()
                    else:
                        if caller is not None:
                            self._admit(dismiss(key.data), caller)
                for oldest in list(greetings.values()):
                    if len(greetings) <= most and time.monotonic() < oldest.deadline:
                        break
                    dismiss(oldest).close()

    def _accept(self) -> _Greeting | None:
        try:
            connection, _ = self._listener.accept()
        except OSError:
            return None
        connection.setblocking(False)
        handshake = as_listener(self._secret, f"{self._label} rank {self._watch.rank}")
        return _Greeting(connection, handshake, time.monotonic() + _HANDSHAKE_S)

    def _admit(self, connection: socket.socket, caller: int) -> None:
        strand, peer = divmod(caller, len(self._addresses))
        with self._arrival:
            if self._is_closed or peer >= self._watch.rank or (peer, strand) in self._links:
                connection.close()
                return
            self._links[peer, strand] = Link(connection, peer, self._watch)
            self._arrival.notify_all()
