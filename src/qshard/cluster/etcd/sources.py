"""Which old folders a ledger still has to import, and in which order. Pure functions."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import Struct, field

from qshard.storage.etcd.generation_record import GenerationRecord, unread_name
from qshard.storage.ledger import NOWHERE, HighWaterMark


class Folder(Struct, frozen=True):
    """What the log and labels of one member's files say about them."""

    path: str
    generation: str
    """The name of its generation."""
    high_water: HighWaterMark = field(name="position")
    number: int = 0
    ledger: str = ""
    address: str = ""
    """The peer URL of the member that wrote it. Empty if an early release did not record it."""
    members: tuple[str, ...] = ()
    """The peer URLs of its generation's members. Empty like `address`."""
    imported: dict[str, HighWaterMark] = {}
    """It holds at least this much of other generations."""
    is_sealed: bool = True
    """False for the files on which its node runs etcd."""
    has_served: bool = True
    """False unless its member has seen the generation finish its first import."""
    keeps_record: bool = True
    """False for files of 0.3.0 and earlier, whose etcd has no `GenerationRecord`."""
    is_damaged: bool = False
    """Its log may have gone further than can be read."""
    is_original: bool = True
    """False for files that were put back from a copy."""
    holder: int = 0
    """The coordinator whose node has it."""
    incomplete: tuple[str, ...] = ()
    """The generations that it has gone on from without reading them whole."""

    def is_held_by(self, record: GenerationRecord) -> bool:
        """Whether it is of `record`'s own generation, or has been imported there."""
        proven = NOWHERE if self.is_damaged else self.high_water
        return record.holds_files(self.generation, self.high_water, proven)

    def may_mend(self, record: GenerationRecord) -> bool:
        """Tell whether its generation was imported from other members, who may have had damage."""
        return unread_name(self.generation, self.address) in record.imported


def uncovered(folders: Sequence[Folder], record: GenerationRecord) -> list[list[Folder]]:
    """The folders of other generations that `record` lacks, by generation, in the order to import.

    The first import decides which runs were deleted, so a generation comes before those that it
    has imported. One that is not known to have served is either the very newest, or empty.
    """
    groups: defaultdict[str, list[Folder]] = defaultdict(list)
    for folder in folders:
        if not folder.is_held_by(record):
            groups[folder.generation].append(folder)
    ancestors = _ancestors(folders)

    def precedence(group: list[Folder]) -> tuple[bool, bool, int, int, HighWaterMark]:
        is_ancestor = group[0].generation in ancestors
        has_served = any(folder.has_served for folder in group)
        copies = 0 if is_ancestor else len(group)
        return not is_ancestor, not has_served, copies, group[0].number, furthest(group).high_water

    return sorted(groups.values(), key=precedence, reverse=True)


def furthest(group: Iterable[Folder]) -> Folder:
    return max(group, key=lambda folder: folder.high_water)


def ledgers_in(folders: Sequence[Folder]) -> set[str]:
    """The identities of the ledgers that these folders hold, but for those merged into another."""
    ancestors = _ancestors(folders)
    served = (folder for folder in folders if folder.has_served and folder.high_water != NOWHERE)
    return {folder.ledger for folder in served if folder.generation not in ancestors}


def has_majority(
    group: Sequence[Folder], folders: Sequence[Folder], addresses: Sequence[str]
) -> bool:
    """Whether most members of `group`'s generation still have sound files, of it or of another.

    Each confirmed entry was on a majority, so it is then in `group`, unless disks were rolled back.
    Other files do not speak for a member whose own are damaged.
    `addresses` are those of the cluster file.
    """
    members, kept, spoiled = set(group[0].members or addresses), set(), set()
    for folder in folders:
        address = folder.address or addresses[folder.holder]
        if folder.generation == group[0].generation and folder.is_damaged:
            spoiled.add(address)
        elif not folder.is_damaged and (folder.has_served or folder in group):
            kept.add(address)
    return 2 * len((kept - spoiled) & members) > len(members)


def _ancestors(folders: Iterable[Folder]) -> set[str]:
    return {name for folder in folders for name in (*folder.imported, *folder.incomplete)}
