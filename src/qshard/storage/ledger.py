"""What a ledger back end provides, and how it can fail."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol, TypeAlias, runtime_checkable

from qshard.errors import AttemptError, InputError, QshardError

KEPT_ENTRIES = 3
"""Each entry is complete in itself. The older ones are kept in case every copy of it is damaged."""
OTHER_IS_INTACT = "is intact"
"""Ends a message about one bad copy of two."""
NO_COPY = f"has no copy, but {OTHER_IS_INTACT}"
NESTED = "run-"
"""With a run's identity, this names its log within the log of its name."""
LEASE_LOG = "leader"
"""The cluster's log that says who leads."""
STORE_LABEL = "store"
"""At a store's root, the file or object that holds its identity."""
_ANY_NAME = "_"

HighWaterMark: TypeAlias = tuple[int, int]
"""The term and index of an entry in etcd's Raft log. Raft compares logs in this order."""
NOWHERE: HighWaterMark = (0, 0)


class UnavailableError(AttemptError):
    """A disk is full or failing, or etcd gave no answer. A write may or may not have happened."""


class FencedError(QshardError):
    """Another coordinator has taken over. This one must stop."""


class LaterTermError(FencedError):
    """A run has a later term than the leader. It may have come from another cluster."""

    def __init__(self, message: str, term: int = 0) -> None:
        super().__init__(message)
        self.term = term


class DamagedError(QshardError):
    """Something stored is missing or fails its checksum. The message names it."""


class UnreadableError(DamagedError, UnavailableError):
    """The disk reports an error for every copy. That lasts on a bad sector, and passes on NFS."""

    number = -1
    """Of the entry, if it is one."""


class UnsavedError(UnavailableError):
    """Amplitudes cannot be written."""


class Log(Protocol):
    """Entries numbered from 0, and named objects beside them. Both may be many megabytes.

    Any method may raise `UnavailableError`. What a method returns survives a power cut.
    """

    damaged_copies: dict[int, str]
    """Of the entries last read: a message for each that had a bad copy beside an intact one."""
    inode: int | None
    """Of a log that is a user's folder, by which ranks and agents know its run too."""

    def require_room(self) -> None:
        """Refuse a new run if it could leave no room to go on with the others, or delete them."""

    def require_right_to_write(self) -> None:
        """Raise now if this log alone is closed to this user."""

    def append(self, number: int, data: bytes) -> bool:
        """Create this entry if it is the next one, and drop all but the last `KEPT_ENTRIES`.

        A number is taken once and for ever, also after its entry was dropped. True also if the
        entry already holds `data`, so a call whose outcome is unknown can be repeated.
        """

    def entries(self) -> dict[int, bytes]:
        """The kept entries by number, each from an intact copy if it has one."""

    def put(self, name: str, data: bytes, twice: bool = False) -> None:
        """Store an object. Whoever stores the same name must store the same data.

        `twice` asks for as many copies as an entry has.
        """

    def get(self, name: str) -> bytes | None:
        """Read an object from an intact copy, if it has one."""

    def sync_objects(self) -> None:
        """Make safe the objects whose writer has died before it could."""

    def damaged_copy(self, name: str) -> str | None:
        """A message if an object that should be stored twice has just one intact copy."""

    def discard(self, name: str) -> None:
        """Remove an object, if it is there."""

    def has_objects(self) -> bool:
        """Whether it holds a problem or a plan."""

    def discard_objects(self) -> None: ...

    def drop_copies(self, of_objects: bool) -> None:
        """Make room on a full disk: drop second copies of older entries, in nested logs too.

        Only a run that is to be deleted can spare those `of_objects`.
        """

    def nested(self, identity: str) -> "Log":
        """A log of its own, for one of the runs that this log's name has pointed to."""

    def nested_identities(self) -> list[str]: ...

    def remove_nested(self, identity: str) -> None:
        """Remove a nested log with its objects. A crash may leave a part of it."""

    def discard_shards(self, identities: tuple[str, ...]) -> None:
        """What these runs have saved beside a name's log, when it was used as a run's folder."""

    def locate(self, item: int | str) -> str:
        """The path or key of an entry or object, for messages."""


@runtime_checkable
class DistantLog(Protocol):
    """A log whose accesses take long, so that several threads should read its objects."""

    reads_at_once: int


class Ledger(Protocol):
    """The logs of one cluster. Each `Log` that it returns may be used by a thread of its own."""

    high_water_file: Path | None
    """Where the last high-water mark can be noted outside every log, if anywhere."""

    def run_log(self, name: str) -> Log:
        """Open the log of a run's name. It is never removed, so none of its numbers comes again."""

    def cluster_log(self, name: str) -> Log:
        """Open a log for the cluster's own affairs, such as who leads and which jobs wait."""

    def run_logs(self) -> dict[str, int]:
        """Every name that a run has had, with the number of its log's newest entry, or -1."""

    def forget_lost_names(self, names: Iterable[str]) -> None:
        """Let those of these names be used again that are refused because their logs have gone."""

    def free_bytes(self) -> int | None:
        """Measure the room that is left, if the back end can."""

    def close(self) -> None: ...


class TalliedLedger(Ledger, Protocol):
    """A ledger that refuses a run whose log has gone back by itself."""

    def raise_tallies(self) -> None:
        """Note the end of each log that could go back by itself."""

    def lower_tallies(self) -> None:
        """Accept every run as it now is, even if it has gone back or has gone."""


class StoreLedger(TalliedLedger, Protocol):
    """The ledger of a store, which is known by its label."""

    def confirm_writes(self) -> None:
        """Call this before entries are reported. Raises `FencedError` if they may be astray."""

    def is_of_other_kind(self) -> bool:
        """Tell whether this bucket holds a folder's files, or this folder a bucket's objects."""

    def read_label(self) -> str | None:
        """Read the identity of the cluster that this store belongs to, if any."""

    def write_label(self) -> None:
        """Give the store the identity that it was opened with, unless it has one."""

    def require_atomic_writes(self) -> None:
        """Raise `InputError` if two writers can both take an entry's number."""

    def hazards(self) -> list[str]:
        """Describe the place's settings that would lose data or waste money, where they show."""


class WitnessedLedger(TalliedLedger, Protocol):
    """The ledger of a cluster with fixed coordinators, which they compare with what they knew."""

    def log_ends(self) -> dict[Path, int | None]:
        """Find the newest entry's number of each log that can be written while others cannot."""

    def high_water(self) -> HighWaterMark:
        """Read the term and index of a committed entry, in a ledger that is replicated."""

    def fingerprint(self) -> str:
        """Differs in a copy of the ledger, as far as the back end can tell."""

    def prefer(self, fingerprint: str) -> None:
        """Say before its first use which ledger to take, if its addresses lead to several."""


def is_answering(ledger: Ledger) -> bool:
    """Tell whether another name's log can be read. Then an error was of one run, or has passed."""
    try:
        ledger.run_log(_ANY_NAME).entries()
    except UnavailableError:
        return False
    return True


def is_name(name: str) -> bool:
    """Whether it is safe as one part of a path or key."""
    return bool(re.fullmatch(r"[A-Za-z0-9_][A-Za-z0-9_.+-]{0,99}", name))


def checked_name(name: str) -> str:
    if not is_name(name):
        raise InputError(
            f"{name!r} cannot name a run on a cluster. Use 1 to 100 letters, digits and _ . + -, "
            "and start with a letter or digit"
        )
    return name
