"""Trades with ranks on the same machine."""

import mmap
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.fabric import Fabric
from qshard.exchange.trade import Trade, Watch, addresses_of
from qshard.kernels.movement import direct, mail, rings
from qshard.kernels.team import Team

_MOST_CHUNK_ROWS = 1024
_GOOD_CHUNK_ROWS = 258  # one chunk of this size for each peer is better than two smaller ones
_CACHED_ROWS = 1 << 13
_ROWS_PER_CHANNEL = 1 << 13  # less is not worth waking a thread for
_SPINS = 4000
_MOST_MAPPED_BYTES = 32 << 20
_FAULT_AROUND_BYTES = 64 << 10


class SharedTransport:
    def __init__(self, fabric: Fabric, slots: Ints, watch: Watch, chunk_rows: int) -> None:
        self.slots = slots
        """Each rank's slot in the fabric, or -1 if it is reached by TCP."""
        self._fabric, self._watch = fabric, watch
        self._chunk_rows = min(chunk_rows, _MOST_CHUNK_ROWS)
        self._mapped_bytes: dict[bytes, int] = {}
        self._mail = np.frombuffer(fabric.mail, np.int64).reshape(fabric.channels, -1)
        self._outboxes = np.frombuffer(fabric.outboxes, np.int64).reshape(fabric.channels, -1)
        self._cursors = np.zeros((fabric.channels, fabric.count, mail.CURSOR_WORDS), np.int64)
        states = np.zeros((fabric.channels, mail.STATE_WORDS + 2 * mail.LINE_WORDS), np.int64)
        states[:, mail.BELLS] = addresses_of(list(self._mail))
        states[:, mail.MAIL] = states[:, mail.BELLS] + mail.LINE_WORDS * fabric.count
        states[:, mail.OUTBOXES] = addresses_of(list(self._outboxes))
        states[:, mail.OUTBOX_WORDS] = fabric.outbox_bytes // 8
        states[:, mail.SLOTS] = fabric.count
        states[:, mail.OWN_SLOT] = slots[watch.rank]
        states[:, mail.CHANNEL] = range(fabric.channels)
        states[:, mail.SPINS] = 0 if fabric.crowded else _SPINS
        self._states = states

    @property
    def bytes_sent(self) -> int:
        return int(self._states[:, mail.BYTES_SENT].sum())

    @property
    def progress(self) -> int:
        return int(self._states[:, mail.PROGRESS].sum())

    def run(self, trade: Trade, route: Ints, team: Team | None) -> None:
        jobs = trade.jobs.copy()
        jobs[:, mail.SLOT] = self.slots[jobs[:, 0]]
        channels = max(1, min(self._fabric.channels, trade.volume_rows // _ROWS_PER_CHANNEL))
        threads = min(channels, team.size if team else 1)
        begin: Callable[..., None]
        advance: Callable[..., int]
        settings: tuple[object, ...]
        if trade.partners is None:
            cold = trade.volume_rows > _CACHED_ROWS
            if cold:
                self._limit_mapped_memory(jobs, channels)
            begin, settings = rings.begin, (channels, self._fit_chunk(trade.most_peers), cold)
            advance, targets = rings.advance, trade.targets
        else:
            begin, settings = direct.begin, (route, channels)
            advance, targets = direct.advance, trade.partners

        def work(thread: int) -> None:
            for channel in range(thread, channels, threads):
                own = self._states[channel], self._cursors[channel], jobs
                begin(*own, *settings)
                self._finish(
                    partial(advance, *own, route, trade.sources, targets), channel, trade, route
                )

        if team and threads > 1:
            team.run(lambda _, thread: self._watch.guard(work, thread), threads=threads)
        else:
            work(0)

    def _fit_chunk(self, most_peers: int) -> int:
        peers = min(most_peers, self._fabric.count - 1)
        room = self._fabric.outbox_bytes // (peers * 65)  # in rows, each with its byte of flags
        return min(self._chunk_rows, max(room // 2, min(room, _GOOD_CHUNK_ROWS)) - 2)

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

    def _finish(self, advance: Callable[[], int], channel: int, trade: Trade, route: Ints) -> None:
        state, cursors = self._states[channel], self._cursors[channel]
        progress, since = -1, 0.0
        while outcome := advance():
            if outcome == mail.HALFWAY:
                trade.halfway()
            elif outcome == mail.DAMAGED:
                slot = state[mail.CULPRIT]
                peer = self.slots.tolist().index(slot)
                raise self._watch.damaged(route, peer, cursors[slot, mail.RECEIVED])
            else:
                if progress != state[mail.PROGRESS]:
                    progress, since = state[mail.PROGRESS], time.monotonic()
                peers = trade.jobs[:, 0].tolist()
                late = [peer for peer in peers if mail.is_pending(state, cursors, self.slots[peer])]
                self._watch.still_waiting(channel, late, since)
        self._watch.waiting.pop(channel, None)
