"""Decides when a stopped member may start, and as whom, from what the members report.

Pure functions of what the members report.

Raft is safe only if no voter has forgotten anything, and nothing on a disk need show that it is
old. So a member runs on its old files only beside a quorum that does not need it. Without one,
the members found a new generation, and import what their folders hold.
"""

from enum import Enum

from msgspec import Struct

from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.member_status import MemberStatus, Proposal, Statuses, folders_of
from qshard.cluster.etcd.sources import ledgers_in
from qshard.cluster.etcd.witness import LEDGER_DIGITS


class Quorum(Struct, frozen=True):
    """A quorum that serves without the member that asks."""

    generation: Generation
    voters: tuple[str, ...]
    """The peer URLs of etcd's members. One is missing while it is given a new identity."""
    up_to_date: tuple[int, ...]
    """The members that have just served a linearizable read."""


class MemberAction(Enum):
    """What a supervisor does about its stopped member. Each value is a line of its log."""

    RESTART = "restarts from its own disk"
    REPLACE = "drops its old identity and joins as a new member"
    PROPOSE = "proposes a new generation"
    FOUND = "seals its files, and starts a new generation with the others"
    AWAIT_IMPORT = "waits for the generation that the others are founding"
    AWAIT_QUORUM = "waits for the other members to form an up-to-date quorum"
    AWAIT_MISSING = "waits: a missing member may hold later steps, and no node can rule that out"
    AWAIT_ONE_LEDGER = "waits: the members hold different ledgers"
    AWAIT_FOLDER = "waits: all members are empty, but the cluster has had runs"
    AWAIT_PERMIT = "waits: all members are empty, and nobody has said that the cluster is new"


DEADLOCKS = (
    MemberAction.AWAIT_MISSING,
    MemberAction.AWAIT_ONE_LEDGER,
    MemberAction.AWAIT_FOLDER,
    MemberAction.AWAIT_PERMIT,
)
"""These end only with another machine, or with an operator's word."""


def decide(
    me: int, statuses: Statuses, size: int, quorum: Quorum | None, is_patient: bool
) -> MemberAction:
    """Choose what member `me` of `size` does. While it is patient, running members may regroup."""
    if quorum:
        return _beside_quorum(me, statuses, quorum)
    if proposal := standing_proposal(statuses, size):
        is_invited = statuses[me].ticket in proposal.tickets
        return MemberAction.FOUND if is_invited else MemberAction.AWAIT_IMPORT
    if obstacle := obstacle_to_founding(statuses, size):
        return obstacle
    regrouping = sum(status.running and status.has_served for status in statuses.values())
    deciding = (m for m, status in statuses.items() if not (status.running or status.is_restarting))
    if me != min(deciding) or (is_patient and regrouping >= majority(size)):
        return MemberAction.AWAIT_QUORUM
    return MemberAction.PROPOSE


def obstacle_to_founding(statuses: Statuses, size: int) -> MemberAction | None:
    """Why these members may not go on by themselves, as one of `DEADLOCKS`."""
    if has_word(statuses) and len(statuses) >= majority(size):
        return None
    are_empty = all(status.is_unused or not status.folders for status in statuses.values())
    have_all_answered, folders = len(statuses) == size, folders_of(statuses)
    if have_all_answered and are_empty and any(one.former_folder for one in statuses.values()):
        return MemberAction.AWAIT_FOLDER
    if len(ledgers_in(folders)) > 1:
        return MemberAction.AWAIT_ONE_LEDGER
    if not have_all_answered:
        return MemberAction.AWAIT_MISSING
    may_found = folders or any(status.may_found for status in statuses.values())
    return None if may_found else MemberAction.AWAIT_PERMIT


def new_proposal(statuses: Statuses, addresses: tuple[str, ...], token: str) -> Proposal:
    """A generation of the members' ledger, or of a new one if they hold none."""
    folders = folders_of(statuses)
    # A first generation may have served for a moment, before any member noted that.
    ledgers = ledgers_in(folders) or {folder.ledger for folder in folders if not folder.has_served}
    ledger = min(ledgers, default=token)
    digits = ledger[:LEDGER_DIGITS] if len(ledger) > LEDGER_DIGITS else ""
    generation = Generation(
        number=max((folder.number + 1 for folder in folders), default=0),
        token=digits + token[len(digits) :],
        ledger=ledger,
        addresses=addresses,
    )
    return Proposal(generation, tuple(status.ticket for status in statuses.values()))


def standing_proposal(statuses: Statuses, size: int) -> Proposal | None:
    """The proposal that all follow. One lapses once too many members have restarted since."""
    needed = min(majority(size), len(statuses))
    proposals = (status.proposal for status in statuses.values() if status.proposal)
    viable = (one for one in proposals if sum(map(one.includes, statuses.values())) >= needed)
    return max(viable, key=lambda proposal: proposal.generation.token, default=None)


def have_all_followed(statuses: Statuses, proposal: Proposal) -> bool:
    """Whether all have sealed their old files, and those that can have entered the generation."""
    in_use = {folder.generation for folder in folders_of(statuses) if not folder.is_sealed}
    invited = filter(proposal.includes, statuses.values())
    have_entered = all(one.generation == proposal.generation or one.failure for one in invited)
    return have_entered and in_use <= {proposal.generation.token}


def generation_to_run(statuses: Statuses, size: int, quorum: Quorum | None) -> Generation | None:
    """The generation in which members start, and outside which they stop."""
    leading = quorum or standing_proposal(statuses, size)
    return leading.generation if leading else None


def has_served(statuses: Statuses, mine: MemberStatus) -> bool:
    """Whether any member has seen the generation of `mine` finish its first import."""
    kin = (status for status in statuses.values() if status.generation == mine.generation)
    return any(status.has_served for status in kin)


def is_far_behind(me: int, statuses: Statuses) -> bool:
    """Whether the member may be sent the leader's database, and not the entries that it lacks."""
    return any(status.snapshot > statuses[me].high_water[1] for status in statuses.values())


def has_word(statuses: Statuses) -> bool:
    return any(status.sole_survivor for status in statuses.values())


def majority(members: int) -> int:
    return members // 2 + 1


def _beside_quorum(me: int, statuses: Statuses, quorum: Quorum) -> MemberAction:
    mine = statuses[me]
    folders = folders_of({member: statuses[member] for member in (me, *quorum.up_to_date)})
    foreign = (ledgers_in(folders) & ledgers_in(mine.folders)) - {quorum.generation.ledger}
    if foreign and not mine.sole_survivor:
        return MemberAction.AWAIT_ONE_LEDGER
    is_voter = mine.generation == quorum.generation and mine.addresses[me] in quorum.voters
    if not (mine.is_intact and is_voter):
        return MemberAction.REPLACE
    is_spare = len(quorum.up_to_date) >= majority(len(quorum.voters))
    return MemberAction.RESTART if is_spare else MemberAction.AWAIT_QUORUM
