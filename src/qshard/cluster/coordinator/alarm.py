"""The alarm that keeps a coordinator from leading an etcd ledger which has gone back.

A snapshot leaves no trace when it is restored, so only those who were told of later entries can
know. `cluster/etcd/witness.py` has what they remember.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NoReturn

from qshard.cluster.coordinator.witnesses import Witnesses
from qshard.cluster.etcd.advice import OBEYED_FILE, SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.node.settings import NodeSettings
from qshard.errors import QshardError
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.ledger import NOWHERE, DamagedError, Ledger, Position, UnavailableError
from qshard.storage.register import Register
from qshard.wire import clock

log = logging.getLogger(__name__)


class RolledBackError(QshardError):
    """A node or client has seen entries that the ledger lacks."""


class Alarm:
    """Compares what the witnesses show with the ledger, and keeps track of how far that has got.

    `read_record` reads the ledger's record of generations.
    """

    def __init__(
        self,
        settings: NodeSettings,
        ledger: Ledger,
        read_record: Callable[[], GenerationRecord | None],
        witnesses: Witnesses,
    ) -> None:
        self.objection = ""
        """Why the last check failed, if a witness was the reason."""
        self._checked = GenerationRecord(""), Testimony()
        """The last reading of the ledger that no witness contradicted."""
        self._timeouts, self._folder = settings.cluster.timeouts, settings.etcd_folder
        self._ledger, self._read_record, self._witnesses = ledger, read_record, witnesses
        self._override_read_at, self._has_had_run = -math.inf, False
        self._is_wanted, self._next_check = asyncio.Event(), asyncio.Event()

    @property
    def record(self) -> GenerationRecord:
        return self._checked[0]

    @property
    def testimony(self) -> Testimony:
        return self._checked[1]

    def check(self) -> None:
        """Read how far the ledger has got, and raise `RolledBackError` if a witness knows better.

        Only what was heard before the reading counts, since another leader may be going on.
        """
        heard = {seen for _, seen in self._witnesses.testimonies()}
        record, position = self._read_position()
        lacking = {seen for seen in heard if not seen.is_covered_by(record, position)}
        override, now = self._witnesses.silenced_before, time.monotonic()
        if (
            any(seen.stamp >= override for seen in lacking)
            or record.generation != self.record.generation
            or now > self._override_read_at + self._timeouts.heartbeat_s
        ):
            override, self._override_read_at = self._override().value or 0, now
            self._witnesses.silenced_before = override
        lacking = {seen for seen in lacking if seen.stamp >= override}
        if lacking:
            names = self._witnesses.objection(lambda seen: seen not in lacking)
            self.objection = self._witnesses.advice(names)
            raise RolledBackError(self.objection)
        cluster, self.objection = self._witnesses.cluster, ""
        # A ledger that was founded by mistake must not be held against the real one.
        self._has_had_run = self._has_had_run or bool(self._ledger.run_logs())
        position, stamp = position if self._has_had_run else NOWHERE, max(override, _stamp_now())
        self._checked = record, Testimony(position, record.generation, stamp, cluster)

    async def admits(self, witness: str, seen: Testimony) -> bool:
        """Whether the leader may serve this witness. If its ledger falls short, its term ends."""
        self._witnesses.hear(witness, seen)
        if not self._holds(seen):
            await self.catch_up()
        return self._holds(seen)

    async def catch_up(self) -> bool:
        """Wait until `testimony` covers all that is committed now. False if etcd stays silent."""
        self._is_wanted.set()
        return await clock.wait_for(self._next_check, self._timeouts.lease_s)

    async def keep_checking(self) -> NoReturn:
        """Check at each heartbeat and on demand, for as long as this coordinator leads."""
        thread, loop = ThreadPoolExecutor(1), asyncio.get_running_loop()
        while True:
            await clock.wait_for(self._is_wanted, self._timeouts.heartbeat_s)
            self._is_wanted.clear()
            # etcd may go back under a leader, whose followers show nothing until they reconnect.
            self._witnesses.hear("the leader", self.testimony)
            this_check, self._next_check = self._next_check, asyncio.Event()
            while not this_check.is_set():
                try:
                    await loop.run_in_executor(thread, self.check)
                    this_check.set()
                except UnavailableError:
                    await asyncio.sleep(self._timeouts.heartbeat_s)

    async def keep_obeying(self) -> NoReturn:
        """Silence all earlier testimony whenever this node's member has obeyed `sole-survivor`."""
        while True:
            with suppress(QshardError, OSError):
                await asyncio.to_thread(self._obey)
            await asyncio.sleep(self._timeouts.heartbeat_s)

    def _obey(self) -> None:
        if not (word := self._folder / OBEYED_FILE).exists():
            return
        register, reading = self._override(), self._read_position()
        before = register.value or 0
        names = self._witnesses.objection(
            lambda seen: seen.stamp < before or seen.is_covered_by(*reading)
        )
        # Another leader's clock may have been ahead of this one's.
        shown = (seen.stamp for _, seen in self._witnesses.testimonies())
        register.store(1 + max(before, _stamp_now(), *shown))
        if names:
            log.warning(
                "obeys %s, and discards the later steps known to %s", SOLE_SURVIVOR_FILE, names
            )
        word.unlink()

    def _override(self) -> Register[int]:
        """Read the stamp of the last `sole-survivor`. A damaged one silences nobody."""
        register = Register(self._ledger.cluster_log("alarm"), int)
        with suppress(DamagedError):
            register.load()
        return register

    def _holds(self, seen: Testimony) -> bool:
        record, own = self._checked
        is_silenced = seen.stamp < self._witnesses.silenced_before
        is_foreign = seen.cluster not in ("", own.cluster)
        return is_silenced or is_foreign or seen.is_covered_by(record, own.position)

    def _read_position(self) -> tuple[GenerationRecord, Position]:
        """Read a position between two readings of one generation, so that it belongs to that."""
        generation = self.record.generation
        while True:
            position, record = self._ledger.position(), self._read_record()
            if record is None:
                raise UnavailableError("etcd has not imported the ledger yet")
            if record.generation == generation:
                return record, position
            generation = record.generation


def _stamp_now() -> int:
    return time.time_ns() // 1000
