"""The transport within a machine: direct swaps or ring buffers, in shared memory."""

import math
import mmap
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.fabric import Fabric
from qshard.exchange.fault_hook import FaultHook
from qshard.exchange.machine_load import is_machine_overloaded
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.primitive import UNKNOWN, Exchange, addresses_of
from qshard.kernels.movement import direct, mailboxes, rings
from qshard.kernels.team import Team

_MOST_CHUNK_ROWS = 1024
_GOOD_CHUNK_ROWS = 258  # one chunk of this size for each peer is better than two smaller ones
_CACHED_ROWS = 1 << 13
_ROWS_PER_CHANNEL = 1 << 13  # less is not worth waking a thread for
_SPINS = 4000
_LOOK_S = 1.0
_MOST_MAPPED_BYTES = 32 << 20
_FAULT_AROUND_BYTES = 64 << 10


class SharedTransport:
    """Sets up and drives the compiled loops that exchange rows with this machine's ranks."""

    def __init__(
        self, fabric: Fabric, slots: Ints, monitor: WaitMonitor, hook: FaultHook, chunk_rows: int
    ) -> None:
        self.slots = slots
        """Each rank's slot in the fabric, or -1 if it is reached by TCP."""
        self._fabric, self._monitor = fabric, monitor
        self._chunk_rows = min(chunk_rows, _MOST_CHUNK_ROWS)
        self._mapped_bytes: dict[bytes, int] = {}
        self._mailboxes = np.frombuffer(fabric.mailboxes, np.int64).reshape(fabric.channels, -1)
        self._outboxes = np.frombuffer(fabric.outboxes, np.int64).reshape(fabric.channels, -1)
        self._cursors = np.zeros((fabric.channels, fabric.count, mailboxes.CURSOR_WORDS), np.int64)
        states = np.zeros(
            (fabric.channels, mailboxes.STATE_WORDS + 2 * mailboxes.LINE_WORDS), np.int64
        )
        states[:, mailboxes.DOORBELLS] = addresses_of(list(self._mailboxes))
        states[:, mailboxes.MAILBOXES] = (
            states[:, mailboxes.DOORBELLS] + mailboxes.LINE_WORDS * fabric.count
        )
        states[:, mailboxes.OUTBOXES] = addresses_of(list(self._outboxes))
        states[:, mailboxes.OUTBOX_WORDS] = fabric.outbox_bytes // 8
        states[:, mailboxes.SLOTS] = fabric.count
        states[:, mailboxes.OWN_SLOT] = slots[monitor.rank]
        states[:, mailboxes.CHANNEL] = range(fabric.channels)
        states[:, mailboxes.SEND_HOOK] = hook.address or 0
        self._states, self._next_look_at = states, -math.inf

    @property
    def bytes_sent(self) -> int:
        return int(self._states[:, mailboxes.BYTES_SENT].sum())

    @property
    def progress(self) -> int:
        return int(self._states[:, mailboxes.PROGRESS].sum())

    def run(self, exchange: Exchange, spec: Ints, team: Team | None) -> None:
        self._choose_spins()
        jobs = exchange.jobs.copy()
        jobs[:, mailboxes.SLOT] = self.slots[jobs[:, 0]]
        is_known = exchange.volume_rows != UNKNOWN
        volume_rows = exchange.volume_rows if is_known else exchange.rows
        useful = max(1, min(self._fabric.channels, volume_rows // _ROWS_PER_CHANNEL))
        channels = useful if is_known else self._fabric.channels  # Both ends must agree on it.
        threads = min(useful, team.size if team else 1)
        begin: Callable[..., None]
        advance: Callable[..., int]
        settings: tuple[object, ...]
        if exchange.partners is None:
            non_temporal = volume_rows > _CACHED_ROWS
            if non_temporal:
                self._limit_mapped_memory(jobs, channels)
            begin, settings = (
                rings.begin,
                (channels, self._fit_chunk(exchange.most_peers), non_temporal),
            )
            advance, targets = rings.advance, exchange.targets
        else:
            begin, settings = direct.begin, (spec, channels)
            advance, targets = direct.advance, exchange.partners

        def work(thread: int) -> None:
            for channel in range(thread, channels, threads):
                state, cursors = self._states[channel], self._cursors[channel]
                begin(state, cursors, jobs, *settings)
                step = partial(advance, state, cursors, jobs, spec, exchange.sources, targets)
                self._finish(step, channel, exchange, spec)

        if team and threads > 1:
            team.run(lambda _, thread: self._monitor.guard(work, thread), threads=threads)
        else:
            work(0)

    def _choose_spins(self) -> None:
        """Spin before sleeping only while that keeps nobody from a core, a peer least of all."""
        if (now := time.monotonic()) >= self._next_look_at:
            is_crowded = self._fabric.crowded or is_machine_overloaded()
            self._states[:, mailboxes.SPINS] = 0 if is_crowded else _SPINS
            self._next_look_at = now + _LOOK_S

    def _fit_chunk(self, most_peers: int) -> int:
        peers = min(most_peers, self._fabric.count - 1)
        room = self._fabric.outbox_bytes // (peers * 65)  # in rows, each with its byte of flags
        return min(self._chunk_rows, max(room // 2, min(room, _GOOD_CHUNK_ROWS)) - 2)

    def _limit_mapped_memory(self, jobs: Ints, channels: int) -> None:
        """Each kind of exchange reads other pages of the peers' outboxes. All count as resident."""
        kind = jobs.tobytes()
        if kind in self._mapped_bytes or len(self._fabric.outboxes) <= _MOST_MAPPED_BYTES:
            return
        needed = channels * (self._fabric.outbox_bytes + len(jobs) * _FAULT_AROUND_BYTES)
        if sum(self._mapped_bytes.values()) + needed > _MOST_MAPPED_BYTES:
            self._mapped_bytes.clear()
            self._unmap_peers()
        self._mapped_bytes[kind] = needed

    def _unmap_peers(self) -> None:
        """Shared pages keep their content."""
        fabric, own = self._fabric, int(self.slots[self._monitor.rank])
        for channel in range(fabric.channels):
            for first, stop in (0, own), (own + 1, fabric.count):
                if first < stop:
                    start = (channel * fabric.count + first) * fabric.outbox_bytes
                    length = (stop - first) * fabric.outbox_bytes
                    fabric.outboxes.madvise(mmap.MADV_DONTNEED, start, length)

    def _finish(
        self, advance: Callable[[], int], channel: int, exchange: Exchange, spec: Ints
    ) -> None:
        state, cursors = self._states[channel], self._cursors[channel]
        progress, since = -1, 0.0
        while outcome := advance():
            if outcome == mailboxes.DAMAGED:
                slot = state[mailboxes.REFUSED_SLOT]
                peer = self.slots.tolist().index(slot)
                raise self._monitor.damaged(spec, peer, cursors[slot, mailboxes.RECEIVED])
            if progress != state[mailboxes.PROGRESS]:
                progress, since = state[mailboxes.PROGRESS], time.monotonic()
            peers = exchange.jobs[:, 0].tolist()
            late = [
                peer for peer in peers if mailboxes.is_pending(state, cursors, self.slots[peer])
            ]
            self._monitor.still_waiting(channel, late, since)
        self._monitor.waiting.pop(channel, None)
