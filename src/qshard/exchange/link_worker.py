"""Setting up and driving the compiled loop that serves one link."""

import os
from enum import Enum, auto
from functools import cached_property

import numpy as np

from qshard.arrays import Bytes, Ints
from qshard.exchange.fault_hook import FaultHook
from qshard.exchange.links import Link
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.primitive import Exchange, addresses_of
from qshard.exchange.records import new_cipher
from qshard.kernels.movement import link_loop as loop
from qshard.kernels.movement.records import COUNT
from qshard.kernels.team import allocate
from qshard.wire.errors import WireError
from qshard.wire.tcp_info import tcp_info

_SHORT_LEAD_BYTES, _MOST_LEAD_BYTES = 400 << 10, 8 << 20
_LEAD_BYTES_PER_US = 2000
"""Of the link's round trip."""
_MOST_WORDS_PER_ROW = 9
_FRAMING_WORDS = 32
"""Room for a header, a tag, the next header, and the rounding of flags."""


class Lead(Enum):
    """How far one end of a link may send ahead of what it has received."""

    LONG = auto()
    """It keeps the wire busy while the peer's thread waits for a core."""
    SHORT = auto()
    """It keeps chunks in the cache, on a quick network."""
    LEAST = auto()
    """One chunk, or what the bare path holds. It suits cores that each serve several links and do
    nothing else. Rows that arrive then bypass the cache too (journal/slow-pairs.md)."""

    def bytes_on(self, link: Link) -> int:
        if self is Lead.LONG:
            return _MOST_LEAD_BYTES
        path = tcp_info(link.socket)
        if self is Lead.SHORT:
            return _SHORT_LEAD_BYTES + _LEAD_BYTES_PER_US * path.round_trip_us
        return 1 + _LEAD_BYTES_PER_US * path.least_round_trip_us


class LinkWorker:
    """One thread's buffers and counts, with which it serves one link at a time, both ways.

    It sends only `opening_bytes` until it hears that the peer has begun the exchange too.
    """

    def __init__(self, monitor: WaitMonitor, hook: FaultHook, chunk_rows: int) -> None:
        self._monitor, self._state = monitor, np.zeros(loop.STATE_WORDS, np.int64)
        self._state[loop.CHUNK_ROWS], self._state[loop.SEND_HOOK] = chunk_rows, hook.address or 0
        self._chunk_rows, self._cipher = chunk_rows, new_cipher()
        self.opening_bytes = loop.HEADER_BYTES

    @property
    def most_posted_rows(self) -> int:
        """The number of rows that can go as one chunk, before the peer is ready for them."""
        fitting_rows = (self.opening_bytes // 8 - _FRAMING_WORDS) // _MOST_WORDS_PER_ROW
        return min(self._chunk_rows, fitting_rows)

    @property
    def bytes_sent(self) -> int:
        """The bytes sent, as they would be without the packer."""
        return int(self._state[loop.BYTES_SENT] + self._state[loop.BYTES_SAVED])

    @property
    def wire_bytes(self) -> int:
        return int(self._state[loop.BYTES_SENT])

    @property
    def progress(self) -> int:
        return int(self._state[loop.PROGRESS])

    @cached_property
    def _buffers(self) -> list[Bytes]:
        """The outbox and the inbox, placed so that a chunk's body starts a cache line."""
        words = _MOST_WORDS_PER_ROW * self._chunk_rows + _FRAMING_WORDS
        boxes = [allocate(words + 8)[8 - loop.HEADER_WORDS :].view(np.uint8) for _ in range(2)]
        self._state[[loop.OUTBOX, loop.INBOX]] = addresses_of(boxes)
        return boxes

    def post(self, link: Link, exchange: Exchange, spec: Ints, rows: range) -> Bytes:
        """Send a small job without waiting. Returns what the socket did not take, for `serve`."""
        outbox = self._begin(link, rows, Lead.LONG)
        self._finish(link, exchange, spec, only_posts=True)
        return outbox[self._state[loop.SENT] : self._state[loop.FULL]].copy()

    def serve(
        self,
        link: Link,
        exchange: Exchange,
        spec: Ints,
        rows: range,
        posted: Bytes | None,
        lead: Lead,
    ) -> None:
        """The kernel's socket buffers keep the wire busy while this thread packs and unpacks."""
        outbox, state = self._begin(link, rows, lead), self._state
        if posted is not None:
            outbox[: len(posted)] = posted
            state[loop.PACKED], state[loop.FULL], state[loop.ENDS + 1] = 1, len(posted), len(posted)
        self._finish(link, exchange, spec, only_posts=False)

    def _begin(self, link: Link, rows: range, lead: Lead) -> Bytes:
        self._state[loop.DESCRIPTOR : loop.ENDS] = 0
        self._state[loop.DESCRIPTOR : loop.PACKED] = link.socket.fileno(), rows.start, rows.stop
        lead = lead if len(rows) > self._chunk_rows else Lead.LONG
        self._state[loop.LEAD_BYTES] = min(lead.bytes_on(link), _MOST_LEAD_BYTES)
        self._state[loop.NON_TEMPORAL] = lead is Lead.LEAST
        self._state[loop.OPENING_BYTES] = self.opening_bytes
        return self._buffers[0]

    def _finish(self, link: Link, exchange: Exchange, spec: Ints, *, only_posts: bool) -> None:
        outgoing, incoming = link.directions
        arguments = self._cipher, outgoing, incoming, spec, exchange.sources, exchange.targets
        while outcome := loop.advance(self._state, *arguments, only_posts):
            if outcome > 0:
                raise OSError(outcome, os.strerror(outcome))
            if outcome == loop.CLOSED:
                raise WireError("the other end closed the connection")
            if outcome == loop.NOT_ENCRYPTED:
                raise WireError("OpenSSL failed to encrypt a chunk")
            if outcome == loop.DAMAGED:
                raise self._monitor.damaged(spec, link.peer, (incoming[COUNT] - 1) // 2)
            link.wait(outcome - loop.IDLE, is_overdue=True)
