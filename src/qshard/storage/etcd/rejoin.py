"""When a stopped member may start, and as whom. A pure function of what the members report.

Raft is safe only if no voter has forgotten anything. A member with an old disk has: with one that
merely lags, it could elect a leader that lacks committed entries. So a member starts only where
every majority that it completes has somebody in it who holds them all.
"""

from collections.abc import Mapping
from enum import Enum
from typing import Literal

from msgspec import Struct

from qshard.storage.ledger import NOWHERE, Position

_FOUNDING_TERM = 1
"""The term of the entries that a new member writes before any election."""


class Standing(Struct, frozen=True):
    """What a supervisor says of its member."""

    disk: Literal["own", "restored", "useless"]
    """Restored: the files are copies. Useless: empty, or etcd keeps failing on them."""
    position: Position
    running: bool
    sole_survivor: bool = False
    """An operator has said to go on from this disk, whatever only the lost ones held."""
    witnessed: Position = NOWHERE
    """Some node or client has seen the ledger committed this far."""


class Quorum(Struct, frozen=True):
    """A quorum that works without the member that asks."""

    members: int
    up_to_date: int
    """How many of them have just served a linearizable read."""


class Action(Enum):
    FOUND = "starts a new etcd cluster with the others"
    RESTART = "restarts from its own disk"
    REPLACE = "drops its old identity and joins as a new member"
    REVIVE = "takes its old identity with an empty disk, to make a quorum with the survivor"
    AWAIT_QUORUM = "waits for the other members to form an up-to-date quorum"
    AWAIT_MEMBERS = "waits: too few members with data answer"
    AWAIT_FOUNDERS = "waits: this looks like a first start, but a missing member may hold a ledger"
    AWAIT_NEWEST = "waits: nodes or clients have seen later entries than any member here holds"
    AWAIT_STRAGGLERS = "waits a little for the missing members, whose data may be newer"


DEADLOCKS = Action.AWAIT_MEMBERS, Action.AWAIT_FOUNDERS, Action.AWAIT_NEWEST
"""These end only with another member, or with an operator's word."""


def decide(
    me: int, standings: Mapping[int, Standing], size: int, quorum: Quorum | None, patient: bool
) -> Action:
    """`standings` has those that answered. `patient` is false once they have waited enough."""
    if size == 1:
        return Action.RESTART
    if quorum:
        if standings[me].disk != "own":
            return Action.REPLACE
        is_spare = quorum.up_to_date >= _majority(quorum.members)
        return Action.RESTART if is_spare else Action.AWAIT_QUORUM
    survivors = [one for one in standings.values() if one.sole_survivor]
    if all(one.position[0] <= _FOUNDING_TERM for one in standings.values()):
        if len(standings) < size and not survivors:
            return Action.AWAIT_FOUNDERS
        return Action.RESTART if standings[me].disk == "own" else Action.FOUND
    if survivors := [one for one in survivors if one.disk != "useless"]:
        if standings[me].disk != "useless":
            return Action.RESTART
        return Action.REVIVE if survivors[0].running else Action.AWAIT_QUORUM
    all_answer = len(standings) == size
    own = {member: one for member, one in standings.items() if one.disk == "own"}
    if not (first := _first_majority(standings if all_answer else own, size)):
        return Action.AWAIT_MEMBERS
    if standings[first[0]].position < max(one.witnessed for one in standings.values()):
        return Action.AWAIT_NEWEST
    if patient and not all_answer:
        return Action.AWAIT_STRAGGLERS
    is_needed = all_answer and not patient and me in own and len(own) >= _majority(size)
    return Action.RESTART if me in first or is_needed else Action.AWAIT_QUORUM


def _first_majority(standings: Mapping[int, Standing], size: int) -> list[int]:
    """The fewest members that make a quorum with the newest log at its head, or none."""
    with_data = [member for member, one in standings.items() if one.disk != "useless"]
    if len(with_data) < _majority(size):
        return []
    with_data.sort(key=lambda m: (standings[m].position, standings[m].disk == "own", -m))
    newest = with_data.pop()
    with_data.sort(key=lambda m: (standings[m].running, standings[m].disk == "own"))
    return [newest, *reversed(with_data)][: _majority(size)]


def _majority(members: int) -> int:
    return members // 2 + 1
