"""What supervisors report of their members, and which of those reports count."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.witness import Testimony
from qshard.storage.ledger import NOWHERE, Position

FOUNDING_TERM = 1
"""The term of the entries that a new member writes before any election."""


class MemberStatus(Struct, frozen=True):
    """What a supervisor says of its member."""

    disk: Literal["own", "restored", "useless"]
    """Restored: the files are copies, or damaged. Useless: etcd cannot run on them here."""
    position: Position
    running: bool
    generation: Generation = Generation()
    """The one that the disk has entered."""
    applied: int = 0
    """The index up to which a restored database has applied the log."""
    snapshot: int = 0
    """The index of its last snapshot. A member that is further behind is sent the database."""
    is_echo: bool = False
    """Its database came from another member, and has not yet been found like everybody's."""
    is_trusted: bool = True
    """False for such a copy, unless its source was found sound or the ledger went on with it."""
    has_remains: bool = False
    """The files hold something, even if the log cannot be read."""
    voters: tuple[str, ...] = ()
    """The peer URLs in etcd's own list of members, if the disk has recorded it."""
    addresses: tuple[str, ...] = ()
    """The peer URLs in this supervisor's cluster file."""
    sole_survivor: bool = False
    """An operator has said to go on from the disks that are here, whatever the others hold."""
    testimonies: tuple[Testimony, ...] = ()
    has_listened: bool = True
    """False until the nodes that are alive have had time to testify."""
    proposal: Generation | None = None
    """A generation that this supervisor has begun, and that has no quorum yet."""
    can_start: bool = True
    """False for a while after a start that failed, as on a full disk."""
    failure: str = ""
    """For people: why etcd last failed, or what else is wrong with it."""
    waiting: str = ""
    """For people: what it waits for, if that takes another machine or an operator."""
    is_serving: bool = False
    """It has lately shown that it holds all committed entries."""
    is_known: bool = True
    """False if its supervisor could not look. It then counts as missing, and says only why."""

    @property
    def state(self) -> str:
        """For people."""
        if not self.running:
            return "stopped" if self.is_known else "in an unknown state"
        return "running" if self.is_serving else "not serving"

    @property
    def has_history(self) -> bool:
        return self.position[0] > FOUNDING_TERM

    @property
    def is_usable(self) -> bool:
        return self.disk != "useless" and self.can_start

    @property
    def author(self) -> Generation:
        """The generation that wrote its last entry."""
        return self.generation.author_of(self.position)


Statuses: TypeAlias = Mapping[int, MemberStatus]
"""Of the members that answer, by their places in the cluster file."""


def places(voters: Iterable[str], addresses: Sequence[str]) -> tuple[int | None, ...]:
    """In the cluster file. None stands for a member that the file no longer has."""
    return tuple(addresses.index(url) if url in addresses else None for url in voters)


def of_one_ledger(statuses: Statuses) -> Statuses | None:
    """Without the members of other ledgers. None unless an operator has said which is meant."""
    holders = [one for one in statuses.values() if one.has_history]
    ledgers = {one.generation.ledger for one in holders}
    if len(ledgers) > 1:
        ledgers = {one.generation.ledger for one in holders if one.sole_survivor}
        if len(ledgers) != 1:
            return None
    return {
        member: one
        for member, one in statuses.items()
        if not one.has_history or one.generation.ledger in ledgers
    }


def newest_generation(statuses: Statuses) -> Generation | None:
    """The latest in which an entry was written. That took an election, and so a majority."""
    holders = [one for one in statuses.values() if one.has_history]
    votes = Counter(one.author.name for one in holders)
    newest = max(
        holders,
        key=lambda one: (one.author.number, votes[one.author.name], one.author.name, one.position),
        default=None,
    )
    return newest.author if newest else None


def is_outgrown(one: MemberStatus, voters: int) -> bool:
    """Whether its files list so few members that they could elect beside a quorum of `voters`.

    Members that the cluster file no longer has cannot take part, and may have been removed already.
    """
    voters = min(voters, len(one.addresses) or voters)
    return bool(one.voters) and len(one.voters) // 2 + voters // 2 + 2 <= voters


def counted(statuses: Statuses, generation: Generation) -> dict[int, MemberStatus]:
    """As they count in `generation`.

    A disk that the cluster went on without counts as empty, and so does what its node saw. A
    database that is ahead of every log would skip the entries that are written next. Files from
    before etcd grew could begin a ledger of their own.
    """
    found = {
        member: one
        if one.position == NOWHERE or generation.continues(one.generation, one.position)
        else replace(one, disk="useless", position=NOWHERE, testimonies=())
        for member, one in statuses.items()
    }
    sound = [one for one in found.values() if one.is_usable and one.applied <= one.position[1]]
    (_, last_index), voters = max(
        ((one.position, len(one.voters)) for one in sound), default=(NOWHERE, 0)
    )
    return {
        member: one
        if one.applied <= last_index and not is_outgrown(one, voters)
        else replace(one, disk="useless")
        for member, one in found.items()
    }


def is_split(statuses: Statuses) -> bool:
    """Whether the newest log is from before etcd grew, while others here are from after that.

    Its files were rolled back, and then ran by themselves. Neither side has the other's entries.
    Fewer others than it lists are left over from a shrink. More may be too, but that does not show.
    """
    if (member := newest_usable(statuses)) is None:
        return False
    newest, own = statuses[member], (one for one in statuses.values() if one.disk == "own")
    return sum(is_outgrown(newest, len(one.voters)) for one in own) >= max(len(newest.voters), 1)


def newest_usable(statuses: Statuses) -> int | None:
    return max(
        (member for member, one in statuses.items() if one.is_usable),
        key=lambda m: (statuses[m].position, statuses[m].disk == "own", -m),
        default=None,
    )


def objections(statuses: Statuses, ledger: str | None, position: Position) -> list[Testimony]:
    """Of those who have seen more than this much of this ledger, or any of another."""
    return [
        each
        for one in statuses.values()
        for each in one.testimonies
        if each.position > (position if each.ledger in (None, ledger) else NOWHERE)
    ]
