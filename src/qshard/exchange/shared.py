"""Trades with ranks on the same machine."""

import mmap
import time
from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.trade import Trade, Watch, addresses_of
from qshard.kernels.movement import rings
from qshard.kernels.team import Team

_MOST_CHUNK_ROWS = 1024
_GOOD_CHUNK_ROWS = 258  # one chunk of this size for each peer is better than two smaller ones
_CACHED_ROWS = 1 << 13
_ROWS_PER_CHANNEL = 1 << 13  # less is not worth waking a thread for
_SPINS = 4000
_MOST_MAPPED_BYTES = 32 << 20
_FAULT_AROUND_BYTES = 64 << 10


class SharedTransport:
    def __init__(
        self, fabric: Fabric, addresses: Sequence[Address], watch: Watch, chunk_rows: int
    ) -> None:
        own = addresses[watch.rank]
        self.slots = np.array(
            [each.slot if each.fabric == own.fabric else -1 for each in addresses]
        )
        """Each rank's slot, or -1 if it is on another machine."""
        self._fabric, self._watch = fabric, watch
        self._chunk_rows = min(chunk_rows, _MOST_CHUNK_ROWS)
        self._mapped_bytes: dict[bytes, int] = {}
        self._mail = np.frombuffer(fabric.mail, np.int64).reshape(fabric.channels, -1)
        self._outboxes = np.frombuffer(fabric.outboxes, np.int64).reshape(fabric.channels, -1)
        self._cursors = np.zeros((fabric.channels, fabric.count, rings.CURSOR_WORDS), np.int64)
        states = np.zeros((fabric.channels, rings.STATE_WORDS + 2 * rings.LINE_WORDS), np.int64)
        states[:, rings.BELLS] = addresses_of(list(self._mail))
        states[:, rings.MAIL] = states[:, rings.BELLS] + rings.LINE_WORDS * fabric.count
        states[:, rings.OUTBOXES] = addresses_of(list(self._outboxes))
        states[:, rings.OUTBOX_WORDS] = fabric.outbox_bytes // 8
        states[:, rings.SLOTS] = fabric.count
        states[:, rings.OWN_SLOT] = own.slot
        states[:, rings.CHANNEL] = range(fabric.channels)
        states[:, rings.SPINS] = 0 if fabric.crowded else _SPINS
        self._states = states

    @property
    def bytes_sent(self) -> int:
        return int(self._states[:, rings.BYTES_SENT].sum())

    @property
    def progress(self) -> int:
        return int(self._states[:, rings.CHUNKS_MOVED].sum())

    def run(self, trade: Trade, route: Ints, team: Team | None) -> None:
        jobs = trade.jobs.copy()
        jobs[:, rings.SLOT] = self.slots[jobs[:, 0]]
        peers = min(trade.most_peers, self._fabric.count - 1)
        room = self._fabric.outbox_bytes // (peers * 65)  # in rows, each with its byte of flags
        chunk_rows = min(self._chunk_rows, max(room // 2, min(room, _GOOD_CHUNK_ROWS)) - 2)
        channels = max(1, min(self._fabric.channels, trade.volume_rows // _ROWS_PER_CHANNEL))
        threads = min(channels, team.size if team else 1)
        cold = trade.volume_rows > _CACHED_ROWS
        if cold:
            self._limit_mapped_memory(jobs, channels)

        def work(thread: int) -> None:
            for channel in range(thread, channels, threads):
                state, cursors = self._states[channel], self._cursors[channel]
                rings.begin(state, cursors, jobs, channels, chunk_rows, cold)
                self._finish(state, cursors, jobs, route, trade)

        if team and threads > 1:
            team.run(lambda _, thread: self._watch.guard(work, thread), threads=threads)
        else:
            work(0)

    def _limit_mapped_memory(self, jobs: Ints, channels: int) -> None:
        """Each kind of trade reads other pages of the peers' outboxes. All count as resident."""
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
        fabric, own = self._fabric, int(self.slots[self._watch.rank])
        for channel in range(fabric.channels):
            for first, stop in (0, own), (own + 1, fabric.count):
                if first < stop:
                    start = (channel * fabric.count + first) * fabric.outbox_bytes
                    length = (stop - first) * fabric.outbox_bytes
                    fabric.outboxes.madvise(mmap.MADV_DONTNEED, start, length)

    def _finish(self, state: Ints, cursors: Ints, jobs: Ints, route: Ints, trade: Trade) -> None:
        waiter, moved, since = state[rings.CHANNEL], -1, 0.0
        while outcome := rings.advance(state, cursors, jobs, route, trade.sources, trade.targets):
            if outcome == rings.HALFWAY:
                trade.halfway()
            elif outcome == rings.DAMAGED:
                slot = state[rings.CULPRIT]
                raise self._watch.damaged(route, self._rank(slot), cursors[slot, rings.RECEIVED])
            else:
                if moved != state[rings.CHUNKS_MOVED]:
                    moved, since = state[rings.CHUNKS_MOVED], time.monotonic()
                late = [rings.is_pending(state, cursors, slot) for slot in jobs[:, rings.SLOT]]
                self._watch.still_waiting(waiter, trade.jobs[late, 0].tolist(), since)
        self._watch.waiting.pop(waiter, None)

    def _rank(self, slot: int) -> int:
        return int(np.flatnonzero(self.slots == slot)[0])
