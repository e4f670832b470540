"""How far a ledger has got, in terms by which a witness can later tell that it has gone back.

The cluster's own etcd has its Raft log and its generations for that. Any other ledger gets a log
to which the leader adds an entry now and then, and before it reports anything.
"""

import secrets
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.cluster.etcd.witness import LEDGER_DIGITS, Testimony, recall, remember
from qshard.storage.disk import is_full_disk, leave_to_backup
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.ledger import (
    NOWHERE,
    DamagedError,
    FencedError,
    HighWaterMark,
    Ledger,
    StoreLedger,
    UnavailableError,
    UnreadableError,
    WitnessedLedger,
)
from qshard.storage.register import Register
from qshard.storage.spare_room import has_spare_room

_KEPT_GENERATIONS = 64
_NEW, _UPGRADED_EMPTY, _UPGRADED_WITH_RUNS = "wxy"
"""Begin a ledger's identity, in the order in which its snapshots can follow each other."""


class HighWaterMarks(Protocol):
    """Tells the alarm where a ledger stands."""

    resting_heartbeats: int
    """Between two of the leader's checks, while nobody asks for one."""

    def read(self) -> tuple[GenerationRecord, HighWaterMark]:
        """Read the record of generations, and the high-water mark in the present one."""

    def advance(self) -> None:
        """Make the next reading cover all that is committed. Only one thread may call this."""

    def accept_runs(self) -> None:
        """Accept every run as it now is, even if it has gone back."""


class RaftMarks:
    """The `HighWaterMarks` of the cluster's own etcd, whose record `read_record` reads."""

    resting_heartbeats = 1

    def __init__(
        self, ledger: WitnessedLedger, read_record: Callable[[], GenerationRecord | None]
    ) -> None:
        self._ledger, self._read_record, self._generation = ledger, read_record, ""

    def read(self) -> tuple[GenerationRecord, HighWaterMark]:
        """Read a mark between two readings of one generation, so that it belongs to that."""
        generation = self._generation
        while True:
            high_water, record = self._ledger.high_water(), self._read_record()
            if record is None:
                raise UnavailableError("etcd has not imported the ledger yet")
            if record.generation == generation:
                return record, high_water
            generation = self._generation = record.generation

    def advance(self) -> None:
        """Do nothing, since each commit moves the high-water mark."""

    def accept_runs(self) -> None:
        self._ledger.lower_tallies()


class CountedRecord(GenerationRecord, frozen=True):
    """The record of a ledger in which a generation is one coordinator's unbroken row of entries.

    Each generation's name begins with the ledger's identity.
    """

    forgotten: HighWaterMark = field(name="forgotten", default=NOWHERE)
    """The end of the last generation that has left `imported`."""
    term: int = field(name="term", default=1)
    """Of its marks. It rises when the log is lost, since the entries are numbered anew."""

    def covers(
        self, generation: str, high_water: HighWaterMark, own_high_water: HighWaterMark = NOWHERE
    ) -> bool:
        """Tell whether it holds that mark. Another ledger is for `SharingProof` to notice.

        One that was led before it had an identity may be a snapshot of another such ledger.
        """
        is_foreign = generation[:LEDGER_DIGITS] != self.generation[:LEDGER_DIGITS]
        may_be_its_past = _NEW < self.generation[:1] <= generation[:1]
        is_held = GenerationRecord.covers(self, generation, high_water, own_high_water)
        return is_held or (is_foreign and not may_be_its_past) or high_water <= self.forgotten

    def succeeded_at(self, end: HighWaterMark) -> "CountedRecord":
        """Make the record of a generation that follows this one's `end`."""
        ends = [*self.imported.items(), (self.generation, end)]
        return replace(
            self,
            generation=_generation_after(self.generation),
            imported=dict(ends[-_KEPT_GENERATIONS:]),
            forgotten=max([self.forgotten, *dict(ends[:-_KEPT_GENERATIONS]).values()]),
        )


class _GenerationNote(Struct, frozen=True):
    """The first entry of the newest generation. A second write for each mark would be dear."""

    record: CountedRecord = field(name="record")
    high_water: HighWaterMark = field(name="position")

    def successor(self) -> CountedRecord:
        """Make the record that follows a lost log. All of this generation counts as held."""
        term = self.record.term
        return replace(self.record.succeeded_at((term, sys.maxsize)), term=term + 1)


class BareMarks:
    """The `HighWaterMarks` of a ledger that has only its logs."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._own = self._open()
        self._note_file = ledger.high_water_file
        self._ends_at_failure: object = None
        """Where the ledger's other logs ended when `advance` began to fail."""
        self._noted = ""
        """The last generation that this object has seen to be in the log `generation`."""

    def read(self) -> tuple[GenerationRecord, HighWaterMark]:
        while not (record := _intact_record(register := self._open())):
            if not self._was_led():  # It is new, or is not mounted.
                return CountedRecord(""), NOWHERE
            origin = _UPGRADED_WITH_RUNS if self._ledger.run_logs() else _UPGRADED_EMPTY
            record = self._recovered() or _first_record(origin)
            if register.number < 0 and not has_spare_room(self._ledger):
                return record, NOWHERE  # Only a leader can delete a run to make room.
            try:
                with suppress(FencedError):
                    self._store(register, record)
            except UnavailableError as error:
                if not is_full_disk(error.__cause__):
                    raise
                return record, NOWHERE
        return record, _high_water_of(register)

    def peek(self) -> tuple[GenerationRecord, HighWaterMark]:
        """Read a ledger that has runs as its next leader would, but write nothing."""
        record = _intact_record(register := self._open()) or self._recovered()
        return record or _first_record(_UPGRADED_WITH_RUNS), _high_water_of(register)

    def advance(self) -> None:
        """Add an entry. A ledger that takes no writes has no new steps, and must stay readable.

        Raises `UnavailableError` if its lease or a run shows that it does take others.
        """
        while True:
            try:
                if self._own.is_ours and self._own.value:
                    self._store(self._own, self._own.value)
                elif record := _intact_record(self._own):
                    self._store(self._own, record.succeeded_at(_high_water_of(self._own)))
                self._ends_at_failure = None
                return
            except FencedError:
                continue
            except UnavailableError as error:
                self._own = self._open()
                if not is_full_disk(error.__cause__) and self._has_rest_gone_on():
                    raise
                return

    def _store(self, register: Register[CountedRecord], record: CountedRecord) -> None:
        """Add an entry. Note its mark in a file, or else its generation in another log."""
        register.store(record)
        if self._note_file:
            with suppress(OSError):
                (path := self._note_file).parent.mkdir(exist_ok=True)
                leave_to_backup(path)
                remember(path, Testimony(_high_water_of(register), record.generation))
        elif self._noted != record.generation:
            with suppress(FencedError, UnavailableError):
                notes, high_water = self._notes(), _high_water_of(register)
                if not notes.value or notes.value.high_water < high_water:
                    notes.store(_GenerationNote(record, high_water))
                self._noted = record.generation

    def _notes(self) -> Register[_GenerationNote]:
        notes = Register(self._ledger.cluster_log("generation"), _GenerationNote)
        with suppress(DamagedError):
            notes.load()
        return notes

    def _recovered(self) -> CountedRecord | None:
        """Make the record with which a lost log goes on from its last mark, if it was noted."""
        if not self._note_file:
            return note.successor() if (note := self._notes().value) else None
        if not (last := recall(self._note_file)).generation:
            return None
        generation, (term, _) = _generation_after(last.generation), last.high_water
        return CountedRecord(generation, forgotten=last.high_water, term=term + 1)

    def _has_rest_gone_on(self) -> bool:
        ends = self._other_ends()
        self._ends_at_failure = self._ends_at_failure or ends
        return ends != self._ends_at_failure

    def _other_ends(self) -> tuple[object, ...]:
        return (max(self._ledger.cluster_log("leader").entries(), default=-1),)

    def _was_led(self) -> bool:
        return bool(self._ledger.cluster_log("leader").entries())

    def _open(self) -> Register[CountedRecord]:
        return Register(self._ledger.cluster_log("position"), CountedRecord)


class StoreMarks(BareMarks):
    """The `HighWaterMarks` of a store.

    It gets its identity after its first lease, so an emptied one counts as its own past.
    """

    resting_heartbeats = 20
    """A check is six requests, and a bucket charges for each."""
    _ledger: StoreLedger

    def advance(self) -> None:
        self._ledger.confirm_writes()
        super().advance()

    def accept_runs(self) -> None:
        self._ledger.lower_tallies()


class CountedMarks(BareMarks):
    """The `HighWaterMarks` of a folder or a site's etcd, with fixed coordinators."""

    resting_heartbeats = 1
    _ledger: WitnessedLedger

    def found(self) -> None:
        """Give a new ledger its identity. Call this before the first lease is written."""
        if not self._was_led():
            with suppress(FencedError):
                self._store(self._open(), self._recovered() or _first_record(_NEW))

    def accept_runs(self) -> None:
        self._ledger.lower_tallies()

    def _other_ends(self) -> tuple[object, ...]:
        return *super()._other_ends(), self._ledger.log_ends()


def _first_record(origin: str) -> CountedRecord:
    return CountedRecord(origin + secrets.token_hex(8)[1:])


def _generation_after(generation: str) -> str:
    return generation[:LEDGER_DIGITS] + secrets.token_hex(4)


def _intact_record(register: Register[CountedRecord]) -> CountedRecord | None:
    """Load the record, or None if it is lost. A disk that reports an error may yet give it."""
    try:
        return register.load()
    except UnreadableError:
        raise
    except DamagedError:
        return None


def _high_water_of(register: Register[CountedRecord]) -> HighWaterMark:
    return register.value.term if register.value else 1, register.number
