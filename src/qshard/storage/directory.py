"""The ledger as a folder, on a local or shared file system that has hard links."""

import errno
import os
import re
import secrets
import shutil
import weakref
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from qshard.faults import Where, fault_point
from qshard.permissions import FOLDER_MODE
from qshard.storage.disk import (
    disk_access,
    file_stamp,
    is_full_disk,
    make_folder,
    shown,
    sync_ancestors,
    sync_folder,
    write_new_file,
)
from qshard.storage.envelope import DAMAGED, is_intact
from qshard.storage.failures import sort_failure
from qshard.storage.ledger import (
    KEPT_ENTRIES,
    NESTED,
    NO_COPY,
    NOWHERE,
    OTHER_IS_INTACT,
    HighWaterMark,
    UnavailableError,
    UnreadableError,
    checked_name,
)
from qshard.storage.retention import Retention, collect_garbage
from qshard.storage.spare_room import require_room_for_marks
from qshard.storage.tally import LogTally

HIGH_WATER_NOTE = "cluster/leader/position"
"""In a ledger's folder: the last high-water mark, in case the log `cluster/position` is lost."""
_ENTRY_OR_DRAFT = re.compile(r"([0-9]{12})(?:\.copy|(\.[0-9a-f]+\.draft))?")
_READ_TRIES = 1000
"""A writer may drop an entry between its being listed and read."""


class DirectoryLog:
    """A `Log` in a folder, which is created by the first write. Each entry is stored twice.

    It is refused if it has gone back behind its `tally`.
    """

    inode: int | None = None

    def __init__(self, folder: Path, tally: LogTally | None = None) -> None:
        self.damaged_copies: dict[int, str] = {}
        self._folder, self._tally = folder.absolute(), tally
        self._entries, self._objects = self._folder / "log", self._folder / "objects"
        self._has_entries = False
        """From then on a folder that has gone was deleted, and no write makes it again."""
        self._has_appended = False

    def require_room(self) -> None:
        """Anyone can make room on a disk."""

    def require_right_to_write(self) -> None:
        with disk_access("write in", self._folder / "log"):
            if not os.access(self._entries, os.W_OK):
                raise OSError(errno.EACCES, os.strerror(errno.EACCES), self._entries)
            if self._tally:
                require_room_for_marks(self._tally.ledger)

    def append(self, number: int, data: bytes) -> bool:
        """Write a draft, see that the number is next, then link the draft to it.

        A writer may sleep between the last two for so long that its number is taken and dropped.
        So whoever drops an entry first removes the drafts for it, and the late link fails.
        """
        path = self._path(number)
        draft, second_draft = _draft_of(path), _draft_of(path)
        where: Where = {"number": number, "log": self._folder.name}
        where["of_run"] = int(NESTED in self._folder.name)
        with disk_access("write", self.locate(number)):
            if number == 0 and not self._has_entries:
                make_folder(self._entries)
                sync_ancestors(self._entries)
            try:
                fault_point("ledger.writing", **where)
                self._write_drafts(data, draft, second_draft)
                entries, drafts = self._listing()
                fault_point("ledger.placing", **where)
                if max(entries, default=-1) == number - 1:
                    with suppress(FileExistsError, FileNotFoundError):
                        os.link(draft, path)
                # Reading back also covers NFS, where a link that worked can report an error.
                if _read(path) != data:
                    return False
                with suppress(FileNotFoundError):
                    second_draft.rename(_copy_of(path))
            finally:
                draft.unlink(missing_ok=True)
                second_draft.unlink(missing_ok=True)
            self._has_entries = self._has_appended = True
            fault_point("ledger.written", **where)
            sync_folder(self._entries)
            for name, wanted in drafts.items():
                if wanted < number:
                    (self._entries / name).unlink(missing_ok=True)
            for old in entries:
                if old <= number - KEPT_ENTRIES:
                    # In this order, a copy without its entry always means that the entry was lost.
                    _copy_of(self._path(old)).unlink(missing_ok=True)
                    self._path(old).unlink(missing_ok=True)
        if self._tally:
            self._tally.note(number)
        return True

    def entries(self) -> dict[int, bytes]:
        reached = self._tally.read() if self._tally else -1
        with disk_access("read", self._folder / "log"):
            for _ in range(_READ_TRIES):
                self.damaged_copies = {}
                if not self._entries.is_dir():
                    if self._tally and _is_empty(self._folder):
                        self._tally.require_unused(reached, self._folder)
                    return {}
                numbers = sorted(self._listing()[0])[-KEPT_ENTRIES:]
                found = {}
                for number in numbers:
                    data, fault = self._read_entry(number, is_newest=number == numbers[-1])
                    if data is not None:
                        found[number] = data
                    if fault:
                        self.damaged_copies[number] = fault
                if len(found) == len(numbers):
                    _sync_for_reader(self._entries)
                    self._has_entries |= bool(found)
                    if self._tally:
                        self._tally.require(reached, numbers, self._folder)
                    return found
        raise UnavailableError(f"an entry in {self._folder / 'log'} is listed but cannot be read")

    def put(self, name: str, data: bytes, twice: bool = False) -> None:
        path = self._objects / checked_name(name)
        drafts = {_draft_of(path): each for each in [path, _copy_of(path)][: 1 + twice]}
        with disk_access("write", self.locate(name)):
            if not self._has_entries:
                make_folder(self._objects)
            elif not self._objects.is_dir():
                self._objects.mkdir(FOLDER_MODE, exist_ok=True)
                sync_folder(self._objects.parent)
            try:
                first, *others = drafts
                write_new_file(first, data, *others)
                for draft, place in drafts.items():
                    draft.replace(place)
            finally:
                for draft in drafts:
                    draft.unlink(missing_ok=True)
            sync_folder(self._objects)

    def get(self, name: str) -> bytes | None:
        with disk_access("read", self.locate(name)):
            return self._read_twice(name, self._objects / checked_name(name))[0]

    def sync_objects(self) -> None:
        with disk_access("sync", self._folder / "objects"):
            _sync_for_reader(self._objects)

    def damaged_copy(self, name: str) -> str | None:
        with disk_access("read", self.locate(name)):
            try:
                data, fault = self._read_twice(name, path := self._objects / checked_name(name))
            except UnreadableError:
                return None
            if data and is_intact(name, data) and not (fault or _copy_of(path).exists()):
                return f"{self.locate(name)} {NO_COPY}"
            return fault

    def discard(self, name: str) -> None:
        with disk_access("remove", self.locate(name)):
            _copy_of(path := self._objects / checked_name(name)).unlink(missing_ok=True)
            path.unlink(missing_ok=True)

    def has_objects(self) -> bool:
        with disk_access("list", self._folder):
            return any(self._objects.glob("[0-9a-f]" * 64))

    def discard_objects(self) -> None:
        _remove_folder(self._objects)

    def drop_copies(self, of_objects: bool) -> None:
        with disk_access("remove copies in", self._folder):
            for folder in self._folder, *self._folder.glob(f"{NESTED}*"):
                drop_older_copies(folder / "log")
                if of_objects:
                    _drop_copies((folder / "objects").glob("*.copy"))

    def nested(self, identity: str) -> "DirectoryLog":
        name = checked_name(NESTED + identity)
        return type(self)(self._folder / name, self._tally and self._tally.nested(name))

    def nested_identities(self) -> list[str]:
        with disk_access("list", self._folder):
            return sorted(
                path.name.removeprefix(NESTED) for path in self._folder.glob(f"{NESTED}*")
            )

    def remove_nested(self, identity: str) -> None:
        name = checked_name(NESTED + identity)
        if self._tally:
            self._tally.nested(name).remove()
        _remove_folder(self._folder / name)

    def discard_shards(self, identities: tuple[str, ...]) -> None:
        # A link came with a copy of a run, and leads to the files of its original.
        with disk_access("remove", shards := self._folder / "shards"):
            if not shards.is_symlink():
                collect_garbage(shards, Retention(identities))

    def locate(self, item: int | str) -> str:
        within = f"log/{item:012d}" if isinstance(item, int) else f"objects/{item}"
        return str(self._folder / within)

    def _path(self, number: int) -> Path:
        return self._entries / f"{number:012d}"

    def _write_drafts(self, data: bytes, draft: Path, second_draft: Path) -> None:
        """Write both drafts.

        On a full disk, store a writer's first entry once, in the room of older entries' copies.
        Only that entry shuts out the writer before, whose uncommitted files may fill the disk.
        """
        try:
            write_new_file(draft, data, second_draft)
        except OSError as error:
            if self._has_appended or not is_full_disk(error):
                raise
            draft.unlink(missing_ok=True)
            second_draft.unlink(missing_ok=True)
            drop_older_copies(self._entries)
            write_new_file(draft, data)

    def _read_entry(self, number: int, is_newest: bool) -> tuple[bytes | None, str | None]:
        """The newest is not passed over: its disk may recover, and a step would be dropped."""
        try:
            return self._read_twice(number, self._path(number))
        except UnreadableError as error:
            if not is_newest:
                return b"", None
            refusal = UnreadableError(
                f"{error}. If that lasts, put an empty file in its place and remove its copy, "
                "to go on from the entry before"
            )
            refusal.number = number
            raise refusal from error

    def _read_twice(self, item: int | str, path: Path) -> tuple[bytes | None, str | None]:
        """The better copy, and what is wrong with the other.

        The second may be absent: the writer died first, or was of an earlier release.
        """
        try:
            first, second = _read_both(item, path)
        except OSError as error:
            if sort_failure(error) != "bad":
                raise
            raise UnreadableError(f"cannot read {self.locate(item)}: {error.strerror}") from error
        if second is None or first == second:
            return first, None
        if first is not None and is_intact(item, first):
            return first, f"{self.locate(item)}.copy {DAMAGED}, but {path.name} {OTHER_IS_INTACT}"
        fault = "is missing" if first is None else DAMAGED
        message = f"{self.locate(item)} {fault}, but its copy {OTHER_IS_INTACT}"
        return second, message if is_intact(item, second) else None

    def _listing(self) -> tuple[set[int], dict[str, int]]:
        """The entries' numbers, and the number that each draft is for."""
        matches = [
            m for path in self._entries.iterdir() if (m := _ENTRY_OR_DRAFT.fullmatch(path.name))
        ]
        return {int(m[1]) for m in matches if not m[2]}, {m[0]: int(m[1]) for m in matches if m[2]}


class RunFolder(DirectoryLog):
    """The log of a name that is a user's folder, which may be removed and made again at any time.

    It keeps the folders that it first reads open, and reaches its files only through them. So
    nothing that it writes or removes later is in another folder of the same name. That also holds
    for its nested logs, since a copy that is put in the folder's place has the same identity.
    """

    def __init__(self, folder: Path, tally: LogTally | None = None) -> None:
        if not tally and _is_in_a_ledger(real := Path(os.path.realpath(folder))):
            tally = LogTally.of_name(real)
        super().__init__(folder, tally)

    def append(self, number: int, data: bytes) -> bool:
        if self._has_left():
            raise UnavailableError(f"cannot write {self.locate(number)}: its folder has gone")
        return super().append(number, data)

    def entries(self) -> dict[int, bytes]:
        if self._has_left():
            return {}
        if self._entries.parent == self._folder:
            with disk_access("read", self._folder), suppress(FileNotFoundError, NotADirectoryError):
                folder = self._keep_open(self._folder)
                self._entries, self._objects = self._keep_open(folder / "log"), folder / "objects"
                self.inode = self._entries.stat().st_ino
                self._objects = self._keep_open(self._objects)
        return super().entries()

    def _has_left(self) -> bool:
        """A run that was moved ends, because new ranks would look for it by the old path."""
        if self._entries.parent == self._folder:
            return False
        with disk_access("read", self._folder), suppress(FileNotFoundError, NotADirectoryError):
            return not self._entries.samefile(self._folder / "log")
        return True

    def _keep_open(self, folder: Path) -> Path:
        descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY)
        weakref.finalize(self, os.close, descriptor)
        return Path(f"/proc/self/fd/{descriptor}")


class DirectoryLedger:
    """A `Ledger` in a folder that only its owner can enter."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder.absolute()
        self.high_water_file: Path | None = self._folder / HIGH_WATER_NOTE
        with disk_access("create", folder):
            make_folder(self._folder, mode=0o700)

    def run_log(self, name: str) -> DirectoryLog:
        folder = self._folder / "runs" / checked_name(name)
        return DirectoryLog(folder, LogTally.of_name(folder))

    def cluster_log(self, name: str) -> DirectoryLog:
        return DirectoryLog(self._folder / "cluster" / checked_name(name))

    def run_logs(self) -> dict[str, int]:
        return newest_entries(self._folder / "runs")

    def free_bytes(self) -> int:
        with disk_access("measure", self._folder):
            return shutil.disk_usage(self._folder).free

    def high_water(self) -> HighWaterMark:
        return NOWHERE

    def fingerprint(self) -> str:
        with disk_access("create", anchor := self._folder / "anchor"):
            if not anchor.exists():
                with suppress(FileExistsError):
                    write_new_file(anchor, b"")
                sync_folder(self._folder)
            return file_stamp(anchor)

    def log_ends(self) -> dict[Path, int | None]:
        """Find the newest entry's number in the folder of each name and of each run."""
        return {folder: _newest_entry(folder) for folder, _ in self._tallied_logs()}

    def lower_tallies(self) -> None:
        for folder, tally in self._tallied_logs():
            tally.lower_to(_newest_entry(folder))
        self.forget_lost_names(LogTally.names_in(self._folder))

    def forget_lost_names(self, names: Iterable[str]) -> None:
        """Let those of these names be used again whose folders have gone."""
        for name in names:
            with disk_access("read", folder := self._folder / "runs" / name):
                if _is_empty(folder):
                    LogTally.of_name(folder).remove()

    def raise_tallies(self) -> None:
        """Note the end of each log whose tally is missing, late or from another folder."""
        for folder, tally in self._tallied_logs():
            with suppress(OSError):
                for _ in range(2):  # The first note may replace a later one of the log's writer.
                    if (newest := _newest_entry(folder) or 0) > max(0, tally.read()):
                        sync_folder(folder / "log")
                        tally.note(newest)

    def prefer(self, fingerprint: str) -> None:
        """Do nothing, since a folder has one address."""

    def close(self) -> None:
        """Do nothing, since nothing is held open."""

    def _tallied_logs(self) -> Iterator[tuple[Path, LogTally]]:
        for name in self.run_logs():
            yield (folder := self._folder / "runs" / name), (tally := LogTally.of_name(folder))
            with suppress(OSError):  # Such a folder cannot be served either.
                for own in folder.glob(f"{NESTED}*"):
                    yield own, tally.nested(own.name)


def newest_entries(runs: Path) -> dict[str, int]:
    """Do as `Ledger.run_logs`, for the folder that holds the names' logs."""
    folders: list[Path] = []
    with disk_access("list", runs), suppress(FileNotFoundError):
        folders = sorted(runs.iterdir())
    found = {folder.name: _newest_entry(folder) for folder in folders}
    return {name: number for name, number in found.items() if number is not None}


def drop_older_copies(entries: Path) -> None:
    """Make room on a full disk: leave a second copy only to the newest entry in a log's folder."""
    _drop_copies(sorted(entries.glob("*.copy"))[:-1])


def _drop_copies(copies: Iterable[Path]) -> None:
    for copy in copies:
        if _read(copy) == _read(copy.with_suffix("")):
            copy.unlink(missing_ok=True)


def _newest_entry(folder: Path) -> int | None:
    """Find the newest entry of a name's log.

    None if there is no run, and -1 if that log is lost or cannot be listed.
    """
    try:
        with suppress(FileNotFoundError, NotADirectoryError):
            matches = (_ENTRY_OR_DRAFT.fullmatch(each.name) for each in (folder / "log").iterdir())
            if numbers := [int(match[1]) for match in matches if match and not match[2]]:
                return max(numbers)
        return -1 if any(each.name.startswith(NESTED) for each in folder.iterdir()) else None
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError:  # Whoever reads the run is told why, and the others are listed all the same.
        return -1


def require_same_run(folder: Path, inode: int | None) -> None:
    """Raise unless the folder still has a `RunFolder`'s inode.

    A backup that takes a run's place has the same identity.
    """
    if inode is not None:
        with disk_access("open", shown(folder / "log")):
            if (folder / "log").stat().st_ino != inode:
                raise UnavailableError(f"another run has been put in the place of {shown(folder)}")


def has_shards_elsewhere(run: Path) -> bool:
    """Whether the folder is a run in a standing cluster's ledger, whose nodes keep its files."""
    return _is_in_a_ledger(run) and not (run / "shards").exists()


def _is_empty(folder: Path) -> bool:
    with suppress(FileNotFoundError, NotADirectoryError):
        return not any(folder.iterdir())
    return True


def _is_in_a_ledger(run: Path) -> bool:
    return run.parent.name == "runs" and os.path.isdir(run.parents[1] / "cluster" / "leader")  # noqa: PTH112


def _sync_for_reader(folder: Path) -> None:
    """The writer may have died between link and sync. Some read-only media have no sync.

    ext4 syncs without an error if it was mounted read-only, and gives EROFS once it has failed.
    """
    try:
        sync_folder(folder)
    except OSError as error:
        if error.errno == errno.EROFS:
            advice = "it has failed, and may show steps that it has not stored. Mount it again"
            raise OSError(errno.EROFS, f"{error.strerror}: {advice}") from error
        if error.errno != errno.EINVAL:
            raise


def _draft_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.{secrets.token_hex(8)}.draft")


def _copy_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.copy")


def _remove_folder(folder: Path) -> None:
    """Another coordinator may be removing it too."""
    with disk_access("remove", folder):
        while folder.exists():
            with suppress(FileNotFoundError):
                shutil.rmtree(folder)


def _read_both(item: int | str, path: Path) -> list[bytes | None]:
    """A file that cannot be read counts as damaged, provided that the other is intact."""
    copies: list[bytes | None] = []
    failure = None
    for each in path, _copy_of(path):
        try:
            copies.append(_read(each))
        except OSError as error:
            copies.append(b"")
            failure = error
    if failure and not any(data and is_intact(item, data) for data in copies):
        raise failure
    return copies


def _read(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            return None
        raise
