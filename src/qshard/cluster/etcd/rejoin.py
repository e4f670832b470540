"""When a stopped member may start, and as whom. Pure functions of what the members report.

Raft is safe only if no voter has forgotten anything. A member with an old disk has: with one that
merely lags, it could elect a leader that lacks committed entries. Nothing on a disk need show that
it is old. So a member starts only beside a quorum that does not need it, or when all members have
shown their logs, or on an operator's word.
"""

from enum import Enum
from itertools import combinations

from msgspec import Struct

from qshard.cluster.etcd import reports
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.reports import Statuses
from qshard.cluster.etcd.witness import Testimony
from qshard.storage.ledger import NOWHERE


class Quorum(Struct, frozen=True):
    """A quorum that works without the member that asks."""

    voters: tuple[int | None, ...]
    """etcd's members, by their places in the cluster file."""
    up_to_date: int
    """How many of them have just served a linearizable read."""
    generation: Generation = Generation()


class MemberAction(Enum):
    """What a supervisor does about its stopped member. Each value is a line of its log."""

    FOUND = "starts a new etcd cluster with the others"
    RESTART = "restarts from its own disk"
    REPLACE = "drops its old identity and joins as a new member"
    REVIVE = "takes its old identity with an empty disk, to make a quorum with the survivor"
    PROPOSE_LEDGER = "proposes a new ledger"
    PROPOSE = "begins a new generation, from the newest log of the members that answer"
    AWAIT_QUORUM = "waits for the other members to form an up-to-date quorum"
    AWAIT_NODES = "waits a little for the nodes, which may know how far the ledger had got"
    AWAIT_MEMBERS = "waits: too few members with data answer"
    AWAIT_FOUNDERS = "waits: this looks like a first start, but a missing member may hold a ledger"
    AWAIT_NEWEST = "waits: nodes or clients have seen later entries than any member here holds"
    AWAIT_MISSING = "waits: a missing member may hold later steps, and no node can rule that out"
    AWAIT_LONGEST = "waits: the member with the longest log cannot start from it"
    AWAIT_ONE_LEDGER = "waits: the members hold different ledgers"
    AWAIT_ONE_HISTORY = "waits: files that list fewer members may have gone on beside the others"


DEADLOCKS = (
    MemberAction.AWAIT_MEMBERS,
    MemberAction.AWAIT_FOUNDERS,
    MemberAction.AWAIT_NEWEST,
    MemberAction.AWAIT_MISSING,
    MemberAction.AWAIT_LONGEST,
    MemberAction.AWAIT_ONE_LEDGER,
    MemberAction.AWAIT_ONE_HISTORY,
)
"""These end only with another machine, or with an operator's word."""


def decide(
    me: int, statuses: Statuses, size: int, quorum: Quorum | None, patient: bool
) -> MemberAction:
    """`size` is that of the cluster file. `patient` is false once they have waited enough."""
    if quorum:
        return _beside_quorum(me, statuses, quorum)
    kin = reports.of_one_ledger(statuses)
    if kin is None or me not in kin:
        return MemberAction.AWAIT_ONE_LEDGER
    if not any(one.has_listened for one in kin.values()):
        return MemberAction.AWAIT_NODES
    generation = reports.newest_generation(kin)
    if generation is None:
        return _found(me, kin, size)
    counted = reports.counted(kin, generation)
    if reports.is_split(counted):
        return MemberAction.AWAIT_ONE_HISTORY
    first, empty, needed = _first_to_start(counted, size)
    has_word = any(one.sole_survivor for one in kin.values())
    if has_word and first and len(first) + len(empty) >= needed:
        return _start_anew(me, counted, size)
    # A lone member that has added a second, which never began. Of two voters, each holds all.
    is_pair = len(_voters(counted, size)) == 2 and len(first) == len(empty) == 1
    if is_pair and len(kin) == size and not overruled(kin):
        is_due = not patient or _open_proposal(counted)
        return _start_anew(me, counted, size) if is_due else MemberAction.AWAIT_QUORUM
    own = [m for m, one in counted.items() if one.disk == "own" and one.can_start]
    if len(first if len(kin) == size else own) < needed:
        return MemberAction.AWAIT_MEMBERS
    if overruled(kin):
        return MemberAction.AWAIT_NEWEST
    if len(kin) < size:
        return MemberAction.AWAIT_MISSING
    newest = counted[first[0]].position
    if any(one.position > newest for one in counted.values()):
        return MemberAction.AWAIT_LONGEST
    # A vote may have been cast in a generation that a disk has entered, so it never goes back.
    if failed_generations(kin) or _open_proposal(counted):
        return _start_anew(me, counted, size)
    if me in first or patient:
        return MemberAction.RESTART if me in first else MemberAction.AWAIT_QUORUM
    # If one of the first hangs, the rest may try, unless they could outvote the newest log.
    behind = {m for m in (*own, *first) if counted[m].position < newest}
    if len(behind) < needed and {*own} - {*first}:
        return MemberAction.RESTART if me in own else MemberAction.AWAIT_QUORUM
    # Then they take its place in a new generation, which shuts it out.
    has_spares = sum(one.is_usable for one in counted.values()) > needed
    if has_spares and all(counted[member].running for member in first):
        return _start_anew(me, counted, size)
    return MemberAction.AWAIT_QUORUM


def failed_generations(statuses: Statuses) -> int:
    """How many were entered since the last in which an entry was written."""
    kin = reports.of_one_ledger(statuses) or {}
    generation = reports.newest_generation(kin)
    return _highest_number(kin, generation.ledger) - generation.number if generation else 0


def generation_to_run(statuses: Statuses, quorum: Quorum | None) -> Generation | None:
    """The one in which members start, and outside which they stop. None while there is none."""
    if quorum:
        return quorum.generation
    kin = reports.of_one_ledger(statuses) or {}
    return _open_proposal(kin) or reports.newest_generation(kin)


def is_outdated(me: int, statuses: Statuses, quorum: Quorum | None) -> bool:
    """Whether a running member must stop. A member of another ledger is no reason for that."""
    if not quorum and reports.of_one_ledger(statuses) is None:
        return False
    wanted = generation_to_run(statuses, quorum)
    return wanted is None or wanted.name != statuses[me].generation.name


def is_hopeless(statuses: Statuses) -> bool:
    """Whether there is a ledger here, but no disk from which an operator's word could start it."""
    kin = reports.of_one_ledger(statuses) or {}
    generation = reports.newest_generation(kin)
    counted = reports.counted(kin, generation).values() if generation else ()
    return {one.disk for one in counted} == {"useless"}


def next_generation(statuses: Statuses, token: str) -> Generation:
    """What `MemberAction.PROPOSE` and `MemberAction.PROPOSE_LEDGER` propose."""
    kin = reports.of_one_ledger(statuses) or {}
    if (generation := reports.newest_generation(kin)) is None:
        return Generation(ledger=token)
    counted = reports.counted(kin, generation)
    start = max(one.position for one in counted.values() if one.is_usable)
    return generation.successor(token, start, _highest_number(kin, generation.ledger) + 1)


def overruled(statuses: Statuses) -> list[Testimony]:
    """Those who have seen entries that no member here holds."""
    kin = reports.of_one_ledger(statuses) or {}
    if (generation := reports.newest_generation(kin)) is None:
        return reports.objections(kin, None, NOWHERE)
    counted = reports.counted(kin, generation)
    usable = (one.position for one in counted.values() if one.disk != "useless")
    return reports.objections(counted, generation.ledger, max(usable, default=NOWHERE))


def survivor(statuses: Statuses, generation: Generation) -> int:
    """The member beside which `MemberAction.REVIVE` starts."""
    newest = reports.newest_usable(reports.counted(statuses, generation))
    assert newest is not None
    return newest


def voters_to_revive(statuses: Statuses, generation: Generation) -> tuple[str, ...]:
    """The members with which `MemberAction.REVIVE` must start, since etcd compares the lists."""
    newest = statuses[survivor(statuses, generation)]
    return newest.voters or newest.addresses


def copies_a_database(
    me: int, statuses: Statuses, quorum: Quorum | None, action: MemberAction
) -> bool:
    """Whether the member may be sent the leader's database, and not the entries that it lacks."""
    is_far_behind = any(one.snapshot > statuses[me].position[1] for one in statuses.values())
    restarts = quorum is not None and action is MemberAction.RESTART
    return action is MemberAction.REPLACE or (restarts and is_far_behind)


def majority(members: int) -> int:
    return members // 2 + 1


def _beside_quorum(me: int, statuses: Statuses, quorum: Quorum) -> MemberAction:
    mine, generation = statuses[me], quorum.generation
    if mine.has_history and mine.generation.ledger != generation.ledger:
        return MemberAction.AWAIT_ONE_LEDGER
    is_past = generation.continues(mine.generation, mine.position)
    is_voter = me in quorum.voters and not reports.is_outgrown(mine, len(quorum.voters))
    if mine.disk != "own" or not is_past or not is_voter:
        return MemberAction.REPLACE
    is_spare = quorum.up_to_date >= majority(len(quorum.voters))
    return MemberAction.RESTART if is_spare else MemberAction.AWAIT_QUORUM


def _found(me: int, statuses: Statuses, size: int) -> MemberAction:
    """No member here has a log of any ledger."""
    # Fewer could make no quorum, and would only shut out a log that is about to return.
    if not (any(one.sole_survivor for one in statuses.values()) and 2 * len(statuses) > size):
        if overruled(statuses):
            return MemberAction.AWAIT_NEWEST
        if any(one.has_remains for one in statuses.values()):
            return MemberAction.AWAIT_MEMBERS
        if len(statuses) < size:
            return MemberAction.AWAIT_FOUNDERS
    if not (proposal := _open_proposal(statuses)):
        return _if_speaker(me, statuses, MemberAction.PROPOSE_LEDGER)
    has_begun = statuses[me].disk == "own" and statuses[me].generation == proposal
    return MemberAction.RESTART if has_begun else MemberAction.FOUND


def _start_anew(me: int, statuses: Statuses, size: int) -> MemberAction:
    """In a new generation. Members with no data make up the majority, if the others are too few."""
    if not (proposal := _open_proposal(statuses)):
        return _if_speaker(me, statuses, MemberAction.PROPOSE)
    first, empty, needed = _first_to_start(statuses, size, proposal)
    if me in first:
        return MemberAction.RESTART
    head = statuses[first[0]]
    is_ready = head.running and head.generation == proposal
    is_needed = me in empty[: needed - len(first)]
    return MemberAction.REVIVE if is_needed and is_ready else MemberAction.AWAIT_QUORUM


def _open_proposal(statuses: Statuses) -> Generation | None:
    """A proposal holds while the newest usable log here is the very one that it goes on from."""
    proposals = [one.proposal for one in statuses.values() if one.proposal]
    proposals.sort(key=lambda each: each.name, reverse=True)
    if (generation := reports.newest_generation(statuses)) is None:
        return next((each for each in proposals if not each.past), None)
    counted = reports.counted(statuses, generation)
    newest = max((one.position for one in counted.values() if one.is_usable), default=None)
    highest = _highest_number(statuses, generation.ledger)
    for each in proposals:
        is_next = each.start == newest and each.author_of(newest).name == generation.name
        if (is_next or each.name == generation.name) and each.number >= highest:
            return each
    return None


def _highest_number(statuses: Statuses, ledger: str) -> int:
    """Of the generations that were entered, whether or not anything was written in them."""
    entered = (one.generation for one in statuses.values())
    return max((each.number for each in entered if each.ledger == ledger), default=0)


def _if_speaker(me: int, statuses: Statuses, action: MemberAction) -> MemberAction:
    """One supervisor speaks for all. Those whose etcd runs make no decisions."""
    stopped = [m for m, one in statuses.items() if not one.running and one.can_start]
    return action if me == min(stopped, default=me) else MemberAction.AWAIT_QUORUM


def _first_to_start(
    statuses: Statuses, size: int, proposal: Generation | None = None
) -> tuple[list[int], list[int], int]:
    """At most a majority, with the newest log at its head. Then the voters that have no data,
    and how many make a majority."""
    voters = _voters(statuses, size)
    needed = majority(len(voters))
    if (newest := reports.newest_usable(statuses)) is None:
        return [], [], needed
    others = {m: one for m, one in statuses.items() if m != newest and m in voters}
    usable = sorted(
        (m for m, one in others.items() if one.is_usable),
        key=lambda m: (others[m].running, others[m].disk == "own", others[m].position, -m),
        reverse=True,
    )
    if proposal and len(usable) >= needed:
        usable = _take_turns({m: others[m] for m in usable}, needed - 1, statuses, proposal)
    empty = [m for m, one in others.items() if one.disk == "useless" and one.can_start]
    empty.sort(key=lambda member: (not others[member].running, member))
    return [newest, *usable][:needed], empty, needed


def _take_turns(
    usable: Statuses, count: int, statuses: Statuses, proposal: Generation
) -> list[int]:
    """Each generation that fails is followed by one with another choice. The chosen come first."""
    ranked = sorted(
        usable, key=lambda m: (usable[m].disk == "own", usable[m].position, -m), reverse=True
    )
    choices = list(combinations(ranked, count))
    has_word = any(one.sole_survivor for one in statuses.values())
    turn = proposal.number - proposal.author_of(proposal.start).number - has_word
    chosen = choices[turn % len(choices)]
    started = {m for m, one in usable.items() if one.running and one.generation == proposal}
    return sorted(ranked, key=lambda m: (m not in started, m not in chosen))


def _voters(statuses: Statuses, size: int) -> tuple[int | None, ...]:
    newest = reports.newest_usable(statuses)
    if newest is None or not statuses[newest].voters:
        return tuple(range(size))
    return reports.places(statuses[newest].voters, statuses[newest].addresses)
