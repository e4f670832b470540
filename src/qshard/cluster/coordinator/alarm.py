"""The alarm that keeps a coordinator from leading a ledger which has gone back.

A snapshot leaves no trace when it is restored, so only those who were told of later entries can
know. `cluster/etcd/witness.py` has what they remember.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import NoReturn

import msgspec

from qshard.cluster.coordinator.given_testimony import GivenTestimony
from qshard.cluster.coordinator.high_water_marks import HighWaterMarks
from qshard.cluster.coordinator.witnesses import Witnesses
from qshard.cluster.etcd.advice import OBEYED_FILE, SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.node.settings import NodeSettings
from qshard.errors import QshardError
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.ledger import NOWHERE, DamagedError, Ledger, Log, UnavailableError
from qshard.storage.register import Register
from qshard.storage.spare_room import has_spare_room
from qshard.wire import clock

OVERRIDE_LOG = "alarm"
_OBJECTION_FILE = "ledger.objection"
"""In the node's folder: the testimony that has ended a leader, for the next process there."""
_LEADER = "the leader"
_CHECKS_PER_READING = 8
"""Of the last `sole-survivor`, while no witness objects."""
_REMEMBERED_FACTS = 256

log = logging.getLogger(__name__)


class RolledBackError(QshardError):
    """A node or client has seen entries that the ledger lacks."""


class Alarm:
    """Compares what the witnesses show with the ledger, and keeps track of how far that has got."""

    def __init__(
        self,
        settings: NodeSettings,
        ledger: Ledger,
        marks: HighWaterMarks,
        witnesses: Witnesses,
    ) -> None:
        self.objection = ""
        """Why the last check failed, if a witness was the reason."""
        self.complaint = ""
        """Why the leader's last check failed, if the ledger was the reason."""
        self._failing_since = math.inf
        self._checked = GenerationRecord(""), Testimony(), NOWHERE
        """The last reading of the ledger that no witness contradicted."""
        self._timeouts, self._word = settings.cluster.timeouts, witnesses.word
        if settings.cluster.members:  # Its member obeys first.
            self._word = self._word.with_name(OBEYED_FILE)
        self._ledger, self._marks, self._witnesses = ledger, marks, witnesses
        self._objection_file = Path(settings.folder, _OBJECTION_FILE)
        self._checks, self._has_had_run = count(), False
        self._is_wanted, self._next_check = asyncio.Event(), asyncio.Event()
        self._given = GivenTestimony(ledger.cluster_log("stamps"))
        self._has_news = False
        self._recorded: deque[object] = deque(maxlen=_REMEMBERED_FACTS)

    @property
    def record(self) -> GenerationRecord:
        return self._checked[0]

    @property
    def testimony(self) -> Testimony:
        return self._checked[1]

    def inherit_objection(self) -> None:
        """Hear the witnesses that ended this node's last leader, before they have called again."""
        with suppress(OSError, msgspec.DecodeError):
            stored = self._objection_file.read_bytes()
            for witness, seen in msgspec.json.decode(stored, type=list[tuple[str, Testimony]]):
                self._witnesses.hear(witness, seen)
            self._objection_file.unlink()

    def check(self, is_leading: bool = False) -> None:
        """Read how far the ledger has got, and raise `RolledBackError` if a witness knows better.

        Only what was heard before the reading counts, since another leader may be going on.
        """
        heard = {seen for _, seen in self._witnesses.testimonies()}
        record, high_water = self._marks.read()
        if self.record.generation and not record.generation:
            raise UnavailableError("the ledger is empty all of a sudden. Check the way to it")
        self._witnesses.generation = record.generation
        heard = set(filter(self._witnesses.concerns, heard))
        lacking = {seen for seen in heard if not seen.is_covered_by(record, high_water)}
        override = self._witnesses.silenced_before
        if (
            any(seen.stamp >= override for seen in lacking)
            or record.generation != self.record.generation
            or next(self._checks) % _CHECKS_PER_READING == 0
        ):
            override = self._witnesses.silenced_before = self._read_override().value or 0
        lacking = {seen for seen in lacking if seen.stamp >= override}
        if lacking:
            names = self._witnesses.objection(lambda seen: seen not in lacking)
            self.objection = self._witnesses.advice(names)
            raise RolledBackError(self.objection)
        cluster, self.objection = self._witnesses.cluster, ""
        # A ledger that was founded by mistake must not be held against the real one.
        self._has_had_run = self._has_had_run or bool(self._ledger.run_logs())
        shown, last = high_water if self._has_had_run else NOWHERE, self.testimony
        seen = Testimony(shown, record.generation, last.stamp, cluster)
        if seen != last or last.stamp < override:
            is_stored = is_leading and shown != NOWHERE and has_spare_room(self._ledger)
            stamped = self._given.stamped if is_stored else self._given.unstored
            seen = stamped(seen, max(override, last.stamp + 1, _stamp_now()))
        self._checked = record, seen, high_water

    async def await_consent(self) -> None:
        """Wait, as the holder of the lease, until no witness objects to the ledger."""
        told = ""
        while True:
            try:
                await asyncio.to_thread(self.check)
                await asyncio.to_thread(self._check_as_leader)
            except QshardError as error:
                self.complaint = str(error)
            else:
                self.complaint = ""
                return
            if self.complaint != told:
                log.warning("waiting for the ledger: %s", told := self.complaint)
            await asyncio.sleep(self._timeouts.heartbeat_s)

    async def admits(self, witness: str, seen: Testimony) -> bool:
        """Whether the leader may serve this witness. If its ledger falls short, its term ends."""
        is_held = await self._comes_to_hold(witness, seen)
        if is_held and self._given.needs_reading(seen):
            try:
                seen = await asyncio.to_thread(self._given.examined, seen)
            except UnavailableError:
                return False
            return await self._comes_to_hold(witness, seen)
        return is_held

    async def catch_up(self, fact: object = None, is_in_haste: bool = False) -> bool:
        """Wait until `testimony` covers all that is committed now. False if that takes long.

        The time for which checks have been failing counts as waited. A caller that `is_in_haste`
        waits less, and not at all while they fail.

        If it need cover only one `fact`, and has done so before, the ledger is merely checked.
        """
        is_news = fact is None or fact not in self._recorded
        self._has_news |= is_news
        self._is_wanted.set()
        timeout_s = max(self._timeouts.lease_s, self._timeouts.ledger_s)
        if is_in_haste:
            timeout_s = 0.0 if self.complaint else min(timeout_s, self._timeouts.silence_s) / 2
        failing_s = max(0.0, clock.now() - self._failing_since)
        is_covered = await clock.wait_for(self._next_check, max(0.0, timeout_s - failing_s))
        if is_covered and is_news and fact is not None:
            self._recorded.append(fact)
        return is_covered

    async def keep_checking(self, record: Callable[[Testimony], Awaitable[None]]) -> NoReturn:
        """Check at intervals and on demand, for as long as this coordinator leads.

        A check for news ends only once `record` has had the nodes write its result down.
        """
        thread, loop = ThreadPoolExecutor(1), asyncio.get_running_loop()
        resting_s = self._marks.resting_heartbeats * self._timeouts.heartbeat_s
        while True:
            await clock.wait_for(self._is_wanted, resting_s)
            has_news, self._has_news = self._has_news, False
            self._is_wanted.clear()
            # It may go back under a leader, whose followers show nothing until they reconnect.
            self._witnesses.hear(_LEADER, self.testimony)
            this_check, self._next_check = self._next_check, asyncio.Event()
            while not this_check.is_set():
                try:
                    await loop.run_in_executor(thread, self._check_as_leader)
                    if has_news:
                        await record(self.testimony)
                    self.complaint, self._failing_since = "", math.inf
                    this_check.set()
                except UnavailableError as error:
                    self._failing_since = min(self._failing_since, clock.now())
                    if self.complaint != str(error):
                        self.complaint = str(error)
                        log.warning("reports no step until it can note its position: %s", error)
                    await asyncio.sleep(self._timeouts.heartbeat_s)

    async def keep_obeying(self) -> NoReturn:
        """Silence all earlier testimony whenever this node is given a `sole-survivor`."""
        while True:
            with suppress(QshardError, OSError):
                await asyncio.to_thread(self._obey)
            await asyncio.sleep(self._timeouts.heartbeat_s)

    async def _comes_to_hold(self, witness: str, seen: Testimony) -> bool:
        self._witnesses.hear(witness, seen)
        if not self._holds(seen):
            await self.catch_up()
        return self._holds(seen)

    def _check_as_leader(self) -> None:
        self._marks.advance()
        try:
            self.check(is_leading=True)
        except RolledBackError:
            heard = [each for each in self._witnesses.testimonies() if each[0] != _LEADER]
            with suppress(OSError):
                self._objection_file.write_bytes(msgspec.json.encode(heard))
            raise

    def _obey(self) -> None:
        if not self._word.exists():
            return
        register, reading = self._read_override(), self._marks.read()
        before = register.value or 0
        names = self._witnesses.objection(
            lambda seen: seen.stamp < before or seen.is_covered_by(*reading)
        )
        self._marks.accept_runs()
        # Another leader's clock may have been ahead of this one's.
        heard = (seen for _, seen in self._witnesses.testimonies())
        shown = (seen.stamp for seen in heard if self._witnesses.concerns(seen))
        register.store(1 + max(before, _stamp_now(), *shown))
        if names:
            log.warning(
                "obeys %s, and discards the later steps known to %s", SOLE_SURVIVOR_FILE, names
            )
        self._word.unlink()

    def _read_override(self) -> Register[int]:
        return read_override(self._ledger.cluster_log(OVERRIDE_LOG))

    def _holds(self, seen: Testimony) -> bool:
        record, _, high_water = self._checked
        is_silenced = seen.stamp < self._witnesses.silenced_before
        is_foreign = not self._witnesses.concerns(seen)
        return is_silenced or is_foreign or seen.is_covered_by(record, high_water)


def read_override(alarm_log: Log) -> Register[int]:
    """Read the stamp of the last `sole-survivor`. A damaged one silences nobody."""
    register = Register(alarm_log, int)
    with suppress(DamagedError):
        register.load()
    return register


def _stamp_now() -> int:
    return time.time_ns() // 1000
