"""The supervisors' decisions over a model of Raft, in every order, with a crash after every write.

Each decision may hear any of the others. Crashes, elections, an operator's words and faults of a
disk come from a budget, and every state that the budget reaches is visited.
"""

from functools import cache
from itertools import combinations, permutations
from typing import NamedTuple

import pytest

from qshard.cluster.etcd import rejoin
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.rejoin import MemberAction, Quorum
from qshard.cluster.etcd.reports import MemberStatus

EVERYONE = 0, 1, 2
FIRST_ENTRY = 2, "", 0
"""An entry is its term, its generation's token and its leader."""


class Member(NamedTuple):
    log: tuple = (FIRST_ENTRY,)
    term: int = 2
    generation: Generation = Generation()
    running: bool = False
    serving: bool = False
    proposal: Generation | None = None
    word: bool = False

    @property
    def position(self):
        return (self.log[-1][0], len(self.log)) if self.log else (0, 0)


class World(NamedTuple):
    crashes: int
    elections: int
    words: int
    disk_faults: int
    proposals: int = 2
    members: tuple = (Member(),) * 3
    confirmed: frozenset = frozenset([FIRST_ENTRY])
    excused: frozenset = frozenset()
    """Held only by members that were missing when an operator's word was obeyed."""

    def change(self, index, **fields):
        members = list(self.members)
        if fields.get("running") is False and members[index].serving:
            members = [one._replace(serving=False) for one in members]
        members[index] = members[index]._replace(**fields)
        return self._replace(members=tuple(members))

    def crash(self, index):
        return self.change(index, running=False, proposal=None)._replace(crashes=self.crashes - 1)


@cache
def status_of(one):
    return MemberStatus(
        "own" if one.log else "useless",
        one.position,
        one.running,
        one.generation,
        sole_survivor=one.word,
        proposal=one.proposal,
    )


@cache
def consider(me, heard, patient):
    """What a supervisor does, in which generation, and what it would propose."""
    statuses = {index: status_of(one) for index, one in heard}
    serving = [one for index, one in heard if one.serving and index != me]
    quorum = Quorum(EVERYONE, len(serving), serving[0].generation) if serving else None
    generation = rejoin.generation_to_run(statuses, quorum)
    if statuses[me].running:
        return rejoin.is_outdated(me, statuses, quorum), generation, None
    action = rejoin.decide(me, statuses, 3, quorum, patient)
    proposes = action is MemberAction.PROPOSE
    return action, generation, rejoin.next_generation(statuses, f"by {me}") if proposes else None


def supervise(world, me, others, patient):
    """The states that follow from one look at `others`. The last is that without a crash."""
    heard = tuple((index, world.members[index]) for index in sorted([me, *others]))
    action, generation, proposal = consider(me, heard, patient)
    mine = world.members[me]
    if mine.running:
        if not mine.serving and mine.log and action:
            yield world.change(me, running=False)
    elif proposal:
        if world.proposals:
            proposal = Generation(
                proposal.number, str(world.proposals), proposal.past, proposal.past_numbers
            )
            yield world.change(me, proposal=proposal)._replace(proposals=world.proposals - 1)
    elif action in (MemberAction.RESTART, MemberAction.REVIVE, MemberAction.REPLACE):
        if any(one.word for _, one in heard):
            held = {entry for _, one in heard for entry in one.log}
            world = world._replace(excused=world.excused | (world.confirmed - held))
        writes = [{"generation": generation}]
        if action is not MemberAction.RESTART:
            writes.insert(0, {"log": (), "term": 0, "generation": Generation()})
        for write in writes:
            world = world.change(me, **write)
            if world.crashes:
                yield world.crash(me)
        yield world.change(me, running=True)


def elect(world, leader, voter):
    """The leader's first entry is written by it alone, and then committed."""
    a, b = world.members[leader], world.members[voter]
    is_linked = a.running and b.running and a.generation.name == b.generation.name
    if not (is_linked and a.log and a.position >= b.position):
        return
    term = max(a.term, b.term) + 1
    log = (*a.log, (term, a.generation.token, leader))
    idle = tuple(one._replace(serving=False) for one in world.members)
    world = world._replace(elections=world.elections - 1, members=idle)
    yield (world := world.change(leader, log=log, term=term).change(voter, term=term))
    assert world.confirmed - world.excused <= set(log), f"a confirmed entry is lost: {world}"
    # Raft takes entries with the same term and index for the same, and all before them too.
    alike = max(
        (n + 1 for n, (x, y) in enumerate(zip(log, b.log, strict=False)) if x[0] == y[0]), default=0
    )
    assert b.log[:alike] == log[:alike], f"the logs have diverged: {world}"
    for index in leader, voter:
        world = world.change(index, log=log, serving=True, proposal=None, word=False)
    yield world._replace(confirmed=frozenset(log), excused=frozenset())


def successors(world):
    for me, mine in enumerate(world.members):
        rest = [index for index in EVERYONE if index != me]
        for others in (*combinations(rest, 1), rest):
            for patient in True, False:
                yield from supervise(world, me, others, patient)
        if world.crashes and (mine.running or mine.proposal):
            yield world.crash(me)
        if world.words and not mine.serving:
            yield world.change(me, word=True)._replace(words=world.words - 1)
        if world.disk_faults and not mine.running:
            faulty = world._replace(disk_faults=world.disk_faults - 1)
            yield faulty.change(me, log=(FIRST_ENTRY,), term=2, generation=Generation())
            yield faulty.change(me, log=(), term=0, generation=Generation())
    for leader, voter in permutations(EVERYONE, 2) if world.elections else ():
        yield from elect(world, leader, voter)


@cache
def assert_recovers(disks, confirmed, excused):
    """After a power cut all return, and need no operator unless one was obeyed before."""
    world = World(0, 1, 0, 0, -1, disks, confirmed, excused)
    for _ in range(4):
        for me in EVERYONE:
            rest = [index for index in EVERYONE if index != me]
            world = [world, *supervise(world, me, rest, True)][-1]
    outcomes = [each for pair in permutations(EVERYONE, 2) for each in elect(world, *pair)]
    logs = [one.log for one in disks if one.log]
    written = [log for log in logs if any(token for _, token, _ in log)]
    # A generation that was written in supersedes the logs that went another way.
    kept = [
        log
        for log in logs
        if all(log == new[: len(log)] or new == log[: len(new)] for new in written)
    ]
    assert outcomes or len(kept) < 2, f"no quorum starts from {disks}"


def explore(start):
    consider.cache_clear()
    assert_recovers.cache_clear()
    seen, waiting = {start}, [start]
    while waiting:
        world = waiting.pop()
        disks = tuple(Member(*one[:3]) for one in world.members)
        assert_recovers(disks, world.confirmed, world.excused)
        for following in successors(world):
            if following not in seen:
                seen.add(following)
                waiting.append(following)
    return len(seen)


@pytest.mark.parametrize(
    "budget",
    [
        pytest.param(World(crashes=2, elections=2, words=0, disk_faults=1), id="old or empty disk"),
        pytest.param(World(1, 1, words=1, disk_faults=0, proposals=1), id="word"),
        pytest.param(World(1, 1, 1, 0), id="two proposals", marks=pytest.mark.slow),
        pytest.param(World(1, 2, 1, 0, 1), id="word and two terms", marks=pytest.mark.slow),
        pytest.param(World(1, 1, 1, 1, 1), id="word and disk", marks=pytest.mark.slow),
    ],
)
def test_no_order_of_decisions_and_crashes_loses_a_confirmed_entry(budget):
    print(count := explore(budget), "states")
    assert count > 1000


def test_the_search_fails_if_a_proposal_counts_as_history(monkeypatch):
    def any_proposal(statuses):
        return next((one.proposal for one in statuses.values() if one.proposal), None)

    monkeypatch.setattr(Generation, "author_of", lambda self, position: self)
    monkeypatch.setattr(rejoin, "_open_proposal", any_proposal)
    with pytest.raises(AssertionError, match="no quorum starts"):
        explore(World(1, 1, words=1, disk_faults=0, proposals=1))
