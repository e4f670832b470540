"""A node's sealed folders: files of other generations, kept until its own member has imported them.

A folder is sealed by a rename, and no etcd runs on it again. Once imported, it stays under another
name for one more generation.
"""

import os
import secrets
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import xxhash
from msgspec.structs import replace

from qshard.cluster.etcd.database import lone_member, stored_values
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import IMPORTED, IN_USE, RETIRED_FILES, SEALED, MemberDisk
from qshard.cluster.etcd.sources import Folder
from qshard.faults import fault_point
from qshard.storage.disk import sync_folder
from qshard.storage.etcd.gate import SERVING_PREFIX, shows_service
from qshard.storage.etcd.generation_record import FORMER_LEDGER, GenerationRecord
from qshard.storage.ledger import UnavailableError


def held_folders(member_folder: Path) -> list[Path]:
    """The files in use, if there are any, and the sealed ones."""
    return [*member_folder.glob(IN_USE), *sorted(member_folder.glob(f"{SEALED}*"))]


def describe(disk: MemberDisk, is_at_rest: bool = True) -> Folder:
    """Read a member's log and labels. Damage is looked for only in files that are at rest."""
    high_water, generation, record = disk.high_water(), disk.generation, disk.record
    seat = disk.seat or _seat_of_early_release(disk)
    is_damaged = is_at_rest and (disk.applied_index() > high_water[1] or disk.has_broken_log())
    if is_damaged:  # Files that hold anything never pass for empty.
        high_water = high_water[0], max(high_water[1], disk.checked_index(), 1)
    folder = Folder(
        str(disk.data),
        generation.token,
        high_water,
        number=generation.number,
        ledger=generation.ledger,
        address=seat.address,
        members=generation.addresses or seat.voters,
        imported=record.imported if record else {},
        incomplete=record.incomplete if record else (),
        is_sealed=disk.data.name != IN_USE,
        has_served=record is not None,
        is_damaged=is_damaged,
        is_original=disk.is_original(),
    )
    if generation.addresses:
        return folder

    # Up to 0.3.0, the files of a restored member went on under the same label with other members.
    def name_of(token: str) -> str:
        words = generation.ledger, token, *sorted(seat.voters)
        return xxhash.xxh3_64_hexdigest(" ".join(words).encode())

    token, past = generation.token, list(generation.past)
    while past and high_water <= past[-1][1]:  # Nothing was written in the one that it entered.
        token, _ = past.pop()
    imported = {name_of(earlier): end for earlier, end in past}
    imported[FORMER_LEDGER + generation.ledger] = high_water
    return replace(
        folder, generation=name_of(token), imported=imported, has_served=True, keeps_record=False
    )


def _seat_of_early_release(disk: MemberDisk) -> Seat:
    lone = lone_member(disk.database)
    return Seat("".join(lone), lone)


def _may_hold_record(disk: MemberDisk) -> bool:
    """False only if sound files show that the end of their first import never reached them."""
    if disk.log.is_broken() or disk.log.copied_index:
        return True
    try:
        segments = disk.files.glob("wal/*.wal")
        is_in_log = any(SERVING_PREFIX in segment.read_bytes() for segment in segments)
        keys = (key for key, _, _ in stored_values(disk.database))
        return is_in_log or any(map(shows_service, keys))
    except (OSError, UnavailableError):
        return True


class SealedFolders:
    """The sealed folders in one member's folder, for any number of threads."""

    def __init__(self, member_folder: Path) -> None:
        self._folder = member_folder
        self._described: dict[Path, Folder] = {}
        self._is_stuck = False
        """The files in use could not be renamed, as on a disk that has turned read-only."""
        self._lock = threading.RLock()
        """A listing must not miss a folder that is being renamed."""

    def beside(self, disk: MemberDisk, is_running: bool) -> list[Folder]:
        """The sealed folders, after the files in use unless those are blank."""
        with self._lock:
            is_blank = not disk.has_history() if is_running else disk.is_blank()
            in_use = [] if is_blank else [describe(disk, is_at_rest=False)]
            if in_use and self._is_stuck and not is_running:
                in_use = [replace(describe(disk), is_sealed=True)]
            return in_use + self.listed()

    def listed(self) -> list[Folder]:
        with self._lock:
            return list(map(self._describe, sorted(self._folder.glob(f"{SEALED}*"))))

    def seal(self, disk: MemberDisk) -> None:
        """Seal the files in use. Blank ones are removed, and stuck ones are read in place."""
        with self._lock:
            if disk.is_blank():
                disk.set_aside()
                return
            self._is_stuck = True
            for reserve in disk.files.glob("wal/*.tmp"):
                reserve.unlink()
            disk.move_to(self._folder / (SEALED + secrets.token_hex(4)))
            self._is_stuck = False
        fault_point("generation.sealed")

    def retire(self, disk: MemberDisk, folders: Sequence[Folder]) -> None:
        """Seal the files in use, or remove them if they hold only an import that never ended.

        Otherwise each interrupted start would leave one more copy. `folders` are all nodes'.
        """
        with self._lock:
            mine = describe(disk)
            kin = (folder for folder in (mine, *folders) if folder.generation == mine.generation)
            if (record := disk.record) and not mine.is_damaged:
                with suppress(OSError):
                    self._remove_imported(record)
                    self._remove_outdated(record)
            if any(folder.has_served for folder in kin) or _may_hold_record(disk):
                self.seal(disk)
            else:
                self._is_stuck = True
                disk.set_aside(is_spare=True)
                self._is_stuck = False

    def make_room(self, disk: MemberDisk, record: GenerationRecord, is_spare: bool) -> Path | None:
        """Seal the files in use, or set them aside if the quorum that has `record` covers them."""
        with self._lock:
            mine = describe(disk)
            if mine.is_held_by(record) and not mine.may_mend(record):
                return disk.set_aside(is_spare)
            self.seal(disk)
            return None

    def covered(self, disk: MemberDisk, record: GenerationRecord) -> list[Folder]:
        """Remove outdated sealed folders, and list the others that the files in use hold whole."""
        self._remove_outdated(record)
        own = disk.high_water()
        held = (old for old in self.listed() if old.is_held_by(record))
        return [old for old in held if old.generation != record.generation or old.high_water <= own]

    def give_up(
        self, folder: Folder, disk: MemberDisk, record: GenerationRecord, is_kept: bool
    ) -> Path | None:
        """Put away a folder that `disk` covers. If it `is_kept` for good, return its new place.

        Those that were put away in a generation which `record` has imported whole are removed.
        """
        for segment in disk.files.glob("wal/*.wal"):  # etcd may apply before it syncs.
            with segment.open("rb") as file:
                os.fdatasync(file.fileno())
        sync_folder(disk.files)
        fault_point("generation.dropping")
        with self._lock:
            self._remove_imported(record)
            self._described.pop(path := Path(folder.path), None)
            files = MemberDisk(self._folder, path.name)
            if is_kept:
                return files.set_aside()
            place = self._folder / f"{IMPORTED}{record.generation}.{secrets.token_hex(4)}"
            files.move_to(place)
            with suppress(FileNotFoundError):
                (place / files.files.name).rename(place / RETIRED_FILES)
            return None

    def _remove_imported(self, record: GenerationRecord) -> None:
        for earlier in [*self._folder.glob(f"{IMPORTED}*")]:
            if earlier.name.split(".")[1] in record.imported.keys() - record.incomplete:
                MemberDisk(self._folder, earlier.name).set_aside(is_spare=True)

    def _remove_outdated(self, record: GenerationRecord) -> None:
        """Remove sealed folders that `record` holds whole, and so does a later sealed one.

        They are left by generations that served and ended before they had given them up. Like an
        imported folder, each has then been read back in two generations, and both are still here.
        """
        with self._lock:
            whole = [
                old
                for old in self.listed()
                if old.is_held_by(record)
                and not (old.is_damaged or old.may_mend(record))
                and old.generation not in (record.generation, *record.incomplete)
            ]
            later = [GenerationRecord("", one.imported) for one in whole if one.keeps_record]
            for old in whole:
                if old.keeps_record and any(map(old.is_held_by, later)):
                    self._described.pop(path := Path(old.path), None)
                    MemberDisk(self._folder, path.name).set_aside(is_spare=True)

    def _describe(self, path: Path) -> Folder:
        if not (folder := self._described.get(path)):
            folder = describe(disk := MemberDisk(self._folder, path.name))
            if not disk.log.read_error:  # That may pass.
                self._described[path] = folder
        return folder
