"""Authenticated TCP links between ranks, opened on first use. The lower rank calls.

Two ranks can have several links, which are told apart by a *connection number*.
"""

import contextlib
import errno
import select
import selectors
import socket
import threading
import time
from collections.abc import Sequence

from qshard.exchange.fabric import Address
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.records import LinkDirections, directions_of
from qshard.kernels.movement.sockets import POLL_MS
from qshard.wire.handshake import Credentials, Handshake, LinkSession, as_caller, as_listener
from qshard.wire.timeouts import LONGEST_TIMEOUT_S, scaled_timeout_s, timeout_among_s

_SILENCE_S = 7
"""How long the other machine's kernel may fail to answer. Its process may take far longer."""
_POLL_S = POLL_MS / 1000
_HANDSHAKE_S = 2 * LONGEST_TIMEOUT_S
"""A caller whose packets are held up must give up first, or it would only see a closed link."""
_MOST_UNKNOWN_CALLERS = 256


def _silence_timeout_s(monitor: WaitMonitor, since: float) -> float:
    # A silence begins up to a second before it shows here.
    allowed_s = min(monitor.silence_s - 1, LONGEST_TIMEOUT_S)
    least_s = timeout_among_s(max(_SILENCE_S, allowed_s), monitor.machines)
    return scaled_timeout_s(least_s, since - (monitor.step_began or since))


class Link:
    """A non-blocking TCP connection to a peer. Every failure is an `OSError`."""

    directions: LinkDirections
    """Set at the end of the handshake, before `Links` hands the link out."""

    def __init__(self, connection: socket.socket, peer: int, monitor: WaitMonitor) -> None:
        connection.setblocking(False)
        for option, value in (
            (socket.TCP_NODELAY, 1),
            (socket.TCP_KEEPIDLE, 2),
            (socket.TCP_KEEPINTVL, 1),
            (socket.TCP_KEEPCNT, LONGEST_TIMEOUT_S),
        ):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        self.socket, self.peer, self._monitor = connection, peer, monitor
        self._poller = select.poll()

    def limit_send_buffer(self, size_bytes: int) -> None:
        """Limit the buffer of all that is unsent or unacknowledged.

        Linux doubles the size given.
        """
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size_bytes // 2)

    def wait(self, events: int, *, is_overdue: bool = False) -> None:
        """Wait until one of these events of `select.poll` happens."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        self._poller.register(self.socket, events)
        if is_overdue or not self._poller.poll(POLL_MS):
            self._wait_long()

    def _wait_long(self) -> list[tuple[int, int]]:
        since = answered = time.monotonic()
        # Probing all idle links all the time would cost ranks squared.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        while not (ready := self._poller.poll(POLL_MS)):
            self._monitor.still_waiting(self, [self.peer], since)
            # TCP_USER_TIMEOUT would also end a link whose reader is merely slow.
            retransmits, probes = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[2:]
            now, unanswered = time.monotonic(), max(retransmits, probes)
            answered = answered if unanswered else now
            limit_s = _silence_timeout_s(self._monitor, answered)
            if unanswered >= 3 and now - answered > limit_s:
                raise TimeoutError(f"nothing was acknowledged for {limit_s:.0f} s")
        self._monitor.waiting.pop(self, None)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        return ready


class Links:
    """All links of one rank. A thread answers calls, so that a busy rank holds up no handshake."""

    def __init__(
        self,
        listener: socket.socket,
        addresses: Sequence[Address],
        credentials: Credentials,
        monitor: WaitMonitor,
    ) -> None:
        self._listener, self._addresses, self._monitor = listener, addresses, monitor
        self.credentials = credentials
        self._links: dict[tuple[int, int], Link] = {}
        """By peer and connection number."""
        self._arrival = threading.Condition()
        self._is_closed = False
        self._limit_error: OSError | None = None
        """Set if calls cannot be accepted for lack of descriptors."""
        threading.Thread(target=self._answer, daemon=True).start()

    def to(self, peer: int, connection_number: int = 0) -> Link:
        key = peer, connection_number
        if key in self._links:
            return self._links[key]
        if peer > self._monitor.rank:
            return self._links.setdefault(key, self._call(peer, connection_number))
        since = time.monotonic()
        with self._arrival:
            while not self._arrival.wait_for(lambda: key in self._links, _POLL_S):
                if self._limit_error:
                    raise self._limit_error
                self._monitor.still_waiting(key, [peer], since)
        self._monitor.waiting.pop(key, None)
        return self._links[key]

    def is_open(self, peer: int, connection_number: int) -> bool:
        return (peer, connection_number) in self._links

    def readdress(self, addresses: Sequence[Address], credentials: Credentials) -> None:
        """Close the links to peers that have moved. No rank may be using or opening any link."""
        with self._arrival:
            for key, link in list(self._links.items()):
                if addresses[link.peer] != self._addresses[link.peer]:
                    self._retire(*key)
            self._addresses, self.credentials = addresses, credentials

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        with self._arrival:
            self._is_closed = True
            for link in list(self._links.values()):
                link.socket.close()

    def _retire(self, peer: int, connection_number: int) -> None:
        self._links.pop((peer, connection_number)).socket.close()

    def _credentials_for(self, listening_rank: int) -> Credentials:
        purpose = f"{self.credentials.purpose} rank {listening_rank}"
        return self.credentials._replace(purpose=purpose)

    def _call(self, peer: int, connection_number: int) -> Link:
        address = self._addresses[peer]
        timeout_s = _silence_timeout_s(self._monitor, time.monotonic()) + 1
        connection = socket.create_connection((address.host, address.port), timeout_s)
        link = Link(connection, peer, self._monitor)
        caller = connection_number * len(self._addresses) + self._monitor.rank
        handshake = Handshake(connection, as_caller(self._credentials_for(peer), caller))
        while not (session := handshake.advance()):
            link.wait(select.POLLIN)
        link.directions = directions_of(session, self._credentials_for(peer).encrypt)
        return link

    def _answer(self) -> None:
        """An unfinished handshake costs one descriptor, and the oldest make way for new callers."""
        self._listener.setblocking(False)
        deadlines: dict[Handshake, float] = {}
        most = len(self._addresses) + _MOST_UNKNOWN_CALLERS
        with self._listener, selectors.DefaultSelector() as selector:

            def remove(handshake: Handshake) -> socket.socket:
                selector.unregister(handshake.socket)
                del deadlines[handshake]
                return handshake.socket

            selector.register(self._listener, selectors.EVENT_READ)
            while self._listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                for key, _ in selector.select(_HANDSHAKE_S):
                    if key.data is None:
                        if handshake := self._accept():
                            deadlines[handshake] = time.monotonic() + _HANDSHAKE_S
                            selector.register(handshake.socket, selectors.EVENT_READ, handshake)
                        continue
                    try:
                        session = key.data.advance()
                    except OSError:
                        remove(key.data).close()
                    else:
                        if session:
                            self._admit(remove(key.data), session)
                for oldest, deadline in list(deadlines.items()):
                    if len(deadlines) <= most and time.monotonic() < deadline:
                        break
                    remove(oldest).close()

    def _accept(self) -> Handshake | None:
        try:
            connection, _ = self._listener.accept()
        except OSError as error:
            self._limit_error = error if error.errno == errno.EMFILE else None
            return None
        self._limit_error = None
        connection.setblocking(False)
        return Handshake(connection, as_listener(self._credentials_for(self._monitor.rank)))

    def _admit(self, connection: socket.socket, session: LinkSession) -> None:
        connection_number, peer = divmod(session.caller, len(self._addresses))
        key = peer, connection_number
        with self._arrival:
            if self._is_closed or peer >= self._monitor.rank or key in self._links:
                connection.close()
                return
            link = Link(connection, peer, self._monitor)
            link.directions = directions_of(session, self._credentials_for(peer).encrypt)
            self._links[key] = link
            self._arrival.notify_all()
