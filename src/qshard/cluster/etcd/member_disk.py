"""A member's files: how far its Raft log goes, and whether they are the ones that it wrote."""

import os
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.cluster.etcd.database import applied_index, last_put, set_applied_index
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.labels import Seat, read_label, write_label
from qshard.cluster.etcd.wal import WriteAheadLog
from qshard.storage.disk import file_stamp, make_folder, sync_folder, write_new_file
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.etcd.ledger import matches_own_hash
from qshard.storage.ledger import NOWHERE, HighWaterMark

IN_USE = "data"
SEALED = "sealed."
"""The names of a member's files in its folder. A sealed one's ends at random."""
IMPORTED = "imported."
"""Begins the name of files that were sealed. The generation that has imported them follows."""
OWN_FILES, RETIRED_FILES = "member", "retired"
"""etcd's name for the folder that it writes, and its name in `IMPORTED` files.

The `cluster import` of 0.4.0 would otherwise find those, and start the runs deleted since.
"""

CopyVerdict: TypeAlias = Literal["vouched", "rejected"]
"""The ledger goes on with an unchecked copy of a database, or another member disputes it."""

_COPIED = "copied"
"""An empty file in a sealed folder that is no original, whatever the anchor has become since."""
_UNKNOWN = "unknown"
"""Stands for the ledger of files that have lost their label."""
_FOUNDING_TERM = 1
"""The term of the entries that a new member writes before any election."""
_MOST_FOUNDING_ENTRIES = 5


class _CheckedCopy(Struct, frozen=True):
    """The index at which the database was copied. The label's name says what was found."""

    index: int = field(name="index")


class MemberDisk:
    """The folder of one member. etcd's own files are in `data`, which has this `name`."""

    def __init__(self, folder: Path, name: str = IN_USE) -> None:
        self.folder = folder.absolute()
        self.data = self.folder / name
        is_retired = os.path.isdir(self.data / RETIRED_FILES)  # noqa: PTH112
        self.files = self.data / (RETIRED_FILES if is_retired else OWN_FILES)
        self.database = self.files / "snap/db"
        self._generation_file = self.data / "generation"
        """Among etcd's files, so that it is rolled back and set aside with them."""
        self._anchor = self.folder / "anchor"
        self._anchor_stamp = self.folder / "anchor.stamp"
        self._log_folder = self.files / "wal"
        self.log = WriteAheadLog(self._log_folder)
        self._log_folder_stamp = self._stamp_log_folder()
        self.highest = NOWHERE
        """That `high_water` has found since etcd was last started on these files."""
        self.is_disowned = False
        """Stands in for `disown` while the disk takes no writes."""

    @property
    def generation(self) -> Generation:
        if found := read_label(self._generation_file, Generation):
            # 0.3.0 takes a later release's label for damaged, and replaces it.
            if found.ledger == _UNKNOWN and not found.addresses and (record := self.record):
                voters = seat.voters if (seat := self.seat) else ()
                return replace(found, token=record.generation, addresses=voters)
            return found
        # Files whose label is damaged count as another ledger's, and so are left alone.
        unlabelled = Generation(token=f"member {self.log.member_id}", ledger=_UNKNOWN)
        if self._generation_file.with_suffix(".copy").exists():
            return unlabelled
        # Earlier releases kept one copy without a checksum, and none in the first generation.
        try:
            return msgspec.json.decode(self._generation_file.read_bytes(), type=Generation)
        except FileNotFoundError:
            return Generation()
        except (OSError, ValueError):
            return unlabelled

    @property
    def seat(self) -> Seat | None:
        return read_label(self.data / "seat", Seat)

    @property
    def record(self) -> GenerationRecord | None:
        """The generation's record as this member last served it. None if it never has."""
        return read_label(self.data / "record", GenerationRecord)

    def note_record(self, record: GenerationRecord) -> None:
        write_label(self.data / "record", record)

    def enter_generation(self, generation: Generation) -> None:
        write_label(self._generation_file, generation)

    def take_seat(self, seat: Seat) -> None:
        write_label(self.data / "seat", seat)

    def unchecked_copy(self) -> int:
        """The index at which the database came from another member. 0 if that was checked."""
        self.high_water()
        checked = read_label(self.data / "checked", _CheckedCopy)
        return self.log.copied_index * (self.log.copied_index > (checked.index if checked else 0))

    def note_checked(self, index: int) -> None:
        write_label(self.data / "checked", _CheckedCopy(index))

    def mark_copy(self, verdict: CopyVerdict) -> None:
        if index := self.unchecked_copy():
            write_label(self.data / verdict, _CheckedCopy(index))

    def has_copy(self, verdict: CopyVerdict) -> bool:
        found = read_label(self.data / verdict, _CheckedCopy)
        return found is not None and 0 < found.index == self.unchecked_copy()

    def is_original(self) -> bool:
        """False for files put back from a copy."""
        try:
            is_anchored = self._anchor_stamp.read_bytes() == self._stamp()
            is_marked = any((self.data / name).exists() for name in (_COPIED, RETIRED_FILES))
            return is_anchored and not (self.is_disowned or is_marked)
        except OSError:
            return False

    def adopt(self) -> None:
        """Call before etcd runs on these files."""
        self._forget()
        make_folder(self.folder, mode=0o700)
        if not self.is_original():
            for sealed in self.folder.glob(f"{SEALED}*"):
                (sealed / _COPIED).touch()
                sync_folder(sealed)
            self._anchor_stamp.unlink(missing_ok=True)
            self._anchor.unlink(missing_ok=True)
            write_new_file(self._anchor, b"")
            write_new_file(self._anchor_stamp, self._stamp())
            self.is_disowned = False
        # etcd would make these without syncing their names.
        for folder in self.data, self.files, self.database.parent:
            make_folder(folder, mode=0o700)

    def disown(self) -> None:
        """The files were seen to go back or to be damaged, so they count as a restored copy."""
        self._anchor_stamp.unlink(missing_ok=True)
        sync_folder(self.folder)

    def set_aside(self, is_spare: bool = False) -> Path | None:
        """Make room for a new member. Returns where the old files are, unless they were blank.

        By rename, so that a crash cannot leave half of them. `is_spare` files are a fresh copy of
        what a running quorum holds. Those are not kept, or joining in vain would fill the disk.
        """
        discarded = self.folder / "discarded"
        shutil.rmtree(discarded, ignore_errors=True)
        kept = None if is_spare or self.is_blank() else self._next_place()
        with suppress(FileNotFoundError):
            self.move_to(kept or discarded)
        shutil.rmtree(discarded, ignore_errors=True)
        return kept

    def move_to(self, place: Path) -> None:
        self.data.rename(place)
        self._forget()
        sync_folder(self.folder)

    def is_replaced(self) -> bool:
        """Whether the log was moved or overwritten. Ask only if etcd has not run on this object."""
        return self._stamp_log_folder() != self._log_folder_stamp

    def has_log(self) -> bool:
        return self._log_folder.exists()

    def has_broken_log(self) -> bool:
        """Tell whether the log has a hole that a power cut in its last write does not explain."""
        if not self.log.is_broken():
            return False
        return not (0 < self.applied_index() <= self.high_water()[1] and self.log.is_torn())

    def has_history(self) -> bool:
        """Whether the log goes beyond the first election."""
        return self.high_water()[0] > _FOUNDING_TERM

    def is_blank(self) -> bool:
        """Whether the files hold nothing of a ledger, not even where etcd cannot read it."""
        return (
            not self.has_history()
            and self.applied_index() <= _MOST_FOUNDING_ENTRIES
            and not self.log.is_broken()
        )

    def high_water(self) -> HighWaterMark:
        found = self.log.high_water()
        self.highest = max(self.highest, found)
        return found

    def applied_index(self) -> int:
        return applied_index(self.database)

    def checked_index(self) -> int:
        """Find how far the log shows the database to have got, since its index has no checksum.

        That is the entry which wrote its last value, or a deletion right after it. Any later ones
        that it has applied have at most deleted something, and may be repeated. An intact value
        that the log lacks is older than the log. If the value is damaged, the index stands.
        """
        applied, log = self.applied_index(), WriteAheadLog(self._log_folder)
        writes = log.find_puts(*put) if (put := last_put(self.database)) else []
        written = max((index for index in writes if index <= applied), default=applied)
        if put and not writes and self._predates_log(put[1]):
            written = 0
        return max(written, min(applied, log.snapshot[1]))

    def correct_index(self) -> None:
        set_applied_index(self.database, self.checked_index())

    def _predates_log(self, value: bytes) -> bool:
        """Tell whether a sound log lacks an intact value, under any key. A key has no hash."""
        log = WriteAheadLog(self._log_folder)
        is_absent = matches_own_hash(value) and not log.find_puts(b"", value)
        return is_absent and log.snapshot[1] > 0 and not log.is_broken()

    def _forget(self) -> None:
        self.log, self.highest = WriteAheadLog(self._log_folder), NOWHERE

    def _stamp_log_folder(self) -> list[str]:
        stamps = []
        with suppress(OSError):
            stamps.append(file_stamp(self._log_folder))
            stamps += map(file_stamp, sorted(self._log_folder.glob("*.wal")))
        return stamps

    def _next_place(self) -> Path:
        places = (self.folder / f"superseded{f'.{n}' * (n > 1)}" for n in count(1))
        return next(place for place in places if not place.exists())

    def _stamp(self) -> bytes:
        return f"{file_stamp(self._anchor)}\n".encode()
