"""Trades with ranks on the same machine."""

import time
from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.trade import Trade, Watch, addresses_of
from qshard.kernels.movement import rings
from qshard.kernels.team import Team

_MOST_CHUNK_ROWS = 1024
_ROWS_PER_CHANNEL = 1 << 13  # less is not worth waking a thread for
_SPINS = 4000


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
        self._words = np.frombuffer(fabric.memory, np.int64)
        areas = self._words.reshape(fabric.count, fabric.channels, -1)
        self._cursors = np.zeros((fabric.channels, fabric.count, rings.CURSOR_WORDS), np.int64)
        states = np.zeros((fabric.channels, rings.STATE_WORDS + 2 * rings.LINE_WORDS), np.int64)
        states[:, rings.AREAS] = addresses_of(list(areas[0]))
        states[:, rings.SLOT_WORDS] = areas[0].size
        states[:, rings.OUTBOX] = fabric.mail_bytes // 8
        states[:, rings.OUTBOX_WORDS] = fabric.outbox_bytes // 8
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
        # Two chunks for each peer, with room for their headers and flags.
        fitting_rows = self._fabric.outbox_bytes // (2 * peers * 65) - 2
        chunk_rows = max(1, min(self._chunk_rows, fitting_rows))
        channels = max(1, min(self._fabric.channels, trade.volume_rows // _ROWS_PER_CHANNEL))
        threads = min(channels, team.size if team else 1)

        def work(thread: int) -> None:
            for channel in range(thread, channels, threads):
                state, cursors = self._states[channel], self._cursors[channel]
                rings.begin(state, cursors, jobs, channels, chunk_rows)
                self._finish(state, cursors, jobs, route, trade)

        if team and threads > 1:
            team.run(lambda _, thread: self._watch.guard(work, thread), threads=threads)
        else:
            work(0)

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
