"""The supervisors' decisions over a model of Raft, in every order, with a crash after every write.

Each decision may hear any of the others. Crashes, elections, an operator's words and faults of a
disk come from a budget, and every state that the budget reaches is visited.
"""

from functools import cache
from itertools import combinations, permutations
from typing import NamedTuple

import pytest

from qshard.cluster.etcd import rejoin, sources
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.member_status import MemberStatus, folders_of
from qshard.cluster.etcd.rejoin import MemberAction, Quorum
from qshard.storage.etcd.generation_record import GenerationRecord

EVERYONE = 0, 1, 2
ADDRESSES = "a", "b", "c"


class Files(NamedTuple):
    generation: Generation = Generation()
    high_water: tuple = (0, 0)
    term: int = 1
    steps: frozenset = frozenset()
    imported: tuple | None = None
    """The record's items, once the first import is complete."""


FIRST = Files(Generation(token="first"), (2, 1), 2, frozenset(["first step"]), ())


class Member(NamedTuple):
    files: Files = FIRST
    sealed: tuple = ()
    running: bool = False
    serving: bool = False
    ticket: int = 2
    """How many proposals were left when it was drawn."""
    used_ticket: str = ""
    proposal: object = None
    draft: Files | None = None
    """What it has read as a founder, and is about to write."""
    word: bool = False


class World(NamedTuple):
    crashes: int
    elections: int
    words: int
    disk_faults: int
    proposals: int = 2
    members: tuple = (Member(),) * 3
    confirmed: frozenset = FIRST.steps
    was_told: bool = False
    excused: frozenset = frozenset()
    """The steps that only missing members held when an operator's word was obeyed."""

    def change(self, index, **fields):
        members = list(self.members)
        if fields.get("running") is False and members[index].serving:
            members = [member._replace(serving=False) for member in members]
        members[index] = members[index]._replace(**fields)
        return self._replace(members=tuple(members))

    def stop(self, index):
        return self.change(index, running=False, used_ticket="")

    def crash(self, index):
        crashed = self.stop(index).change(index, proposal=None, draft=None, ticket=self.proposals)
        return crashed._replace(crashes=self.crashes - 1)


def folder_of(index, files, is_sealed=True):
    """The files stand in for their own path."""
    generation, imported = files.generation, files.imported
    described = (
        generation.token,
        files.high_water,
        generation.number,
        "",
        ADDRESSES[index],
        ADDRESSES,
    )
    return sources.Folder(files, *described, dict(imported or ()), is_sealed, imported is not None)


@cache
def status_of(index, member):
    files = member.files
    in_use = [folder_of(index, files, is_sealed=False)] if files.high_water[1] else []
    return MemberStatus(
        member.running,
        generation=files.generation,
        high_water=files.high_water,
        has_served=files.imported is not None,
        is_intact=bool(in_use),
        folders=(*in_use, *(folder_of(index, sealed) for sealed in member.sealed)),
        addresses=ADDRESSES,
        sole_survivor=member.word,
        ticket=f"{index}.{member.ticket}",
        used_ticket=member.used_ticket,
        proposal=member.proposal,
    )


def record_of(files):
    return GenerationRecord(files.generation.token, dict(files.imported or ()))


def with_imports(files, folders, needs_majority=False):
    """None if the import has to wait."""
    record, steps = record_of(files), files.steps
    for group in sources.uncovered(folders, record):
        if not sources.uncovered(group, record):
            continue
        old = sources.furthest(group)
        if (
            old.has_served
            and needs_majority
            and not sources.has_majority(group, folders, ADDRESSES)
        ):
            return None
        record = record.extended(old.imported | {old.generation: old.high_water})
        steps |= old.path.steps
    return files._replace(steps=steps, imported=tuple(sorted(record.imported.items())))


def supervise(world, me, others):
    """The states that follow from one look at `others`. The last is that without a crash."""
    statuses = {index: status_of(index, world.members[index]) for index in sorted([me, *others])}
    mine, serving = world.members[me], tuple(m for m in others if world.members[m].serving)
    quorum = Quorum(statuses[serving[0]].generation, ADDRESSES, serving) if serving else None
    generation = rejoin.generation_to_run(statuses, 3, quorum)
    if mine.proposal and (quorum or rejoin.standing_proposal(statuses, 3) != mine.proposal):
        yield world.change(me, proposal=None, draft=None)
    elif not mine.running:
        action = rejoin.decide(me, statuses, 3, quorum, is_patient=False)
        yield from act(world, me, action, statuses, generation)
    elif not mine.serving and generation not in (None, mine.files.generation):
        yield world.stop(me)
    elif mine.proposal and not rejoin.obstacle_to_founding(statuses, 3):
        sealed = [folder for folder in folders_of(statuses) if folder.is_sealed]
        if rejoin.have_all_followed(statuses, mine.proposal):
            draft = with_imports(Files(generation), sealed, not rejoin.has_word(statuses))
            if rejoin.has_word(statuses):
                held = (folder.path.steps for folder in folders_of(statuses))
                world = world._replace(excused=world.excused | world.confirmed.difference(*held))
            yield world.change(me, draft=draft)


def act(world, me, action, statuses, generation):
    mine = world.members[me]
    if action is MemberAction.PROPOSE and world.proposals:
        proposal = rejoin.new_proposal(statuses, ADDRESSES, str(world.proposals))
        yield world.change(me, proposal=proposal)._replace(proposals=world.proposals - 1)
    if action is MemberAction.FOUND:
        world = world.change(me, ticket=world.proposals, used_ticket=statuses[me].ticket)
    if action in (MemberAction.FOUND, MemberAction.REPLACE):
        sealed = (*mine.sealed, mine.files) if mine.files.high_water[1] else mine.sealed
        for write in {"sealed": sealed, "files": Files()}, {"files": Files(generation)}:
            world = world.change(me, **write)
            if world.crashes:
                yield world.crash(me)
    if action in (MemberAction.FOUND, MemberAction.REPLACE, MemberAction.RESTART):
        yield world.change(me, running=True)


def elect(world, leader, voter):
    """The leader alone writes any import and a step, and then they are committed."""
    first, second = world.members[leader], world.members[voter]
    files, generation = first.files, first.files.generation
    if not (first.running and second.running and second.files.generation == generation):
        return
    drafts = [member.draft for member in world.members if member.draft]
    known = [one for one in (files, *drafts) if one.generation == generation and one.steps]
    if files.high_water < second.files.high_water or not known:
        return
    late = [folder_of(leader, sealed) for sealed in first.sealed if first.serving]
    term, written = max(files.term, second.files.term) + 1, with_imports(known[0], late)
    steps = written.steps | {(generation.token, term)}
    written = written._replace(high_water=(term, files.high_water[1] + 1), term=term, steps=steps)
    idle = tuple(member._replace(serving=False) for member in world.members)
    world = world._replace(elections=world.elections - 1, members=idle)
    world = world.change(leader, files=written).change(
        voter, files=second.files._replace(term=term)
    )
    yield world
    assert world.confirmed - world.excused <= steps, f"a confirmed step is hidden: {world}"
    for index in leader, voter:
        old = [folder_of(index, sealed) for sealed in world.members[index].sealed]
        groups = sources.uncovered(old, record_of(written))
        kept = tuple(folder.path for group in groups for folder in group)
        world = world.change(index, files=written, sealed=kept, serving=True)
        world = world.change(index, proposal=None, draft=None, word=False)
    yield world._replace(confirmed=world.confirmed | steps, excused=world.excused - steps)


def successors(world):
    for me, mine in enumerate(world.members):
        rest = [index for index in EVERYONE if index != me]
        for others in (*combinations(rest, 1), rest):
            yield from supervise(world, me, others)
        if world.crashes and (mine.running or mine.proposal):
            yield world.crash(me)
        if world.words and not mine.serving:
            yield world.change(me, word=True)._replace(words=world.words - 1, was_told=True)
        if world.disk_faults and not (mine.running or mine.proposal):
            faulty = world._replace(disk_faults=world.disk_faults - 1)
            faulty = faulty.change(me, ticket=world.proposals)
            yield from (faulty.change(me, files=files, sealed=()) for files in (FIRST, Files()))
    for leader, voter in permutations(EVERYONE, 2) if world.elections else ():
        yield from elect(world, leader, voter)


@cache
def assert_recovers(disks, confirmed, may_need_word):
    """After a power cut all return, and every confirmed step is served."""
    world = World(0, 1, 0, 0, -1, disks, confirmed).change(0, word=may_need_word)
    for me in EVERYONE * 4:
        world = [world, *supervise(world, me, [index for index in EVERYONE if index != me])][-1]
    assert list(elect(world, 0, 1)), f"no quorum starts from {disks}"


def explore(start):
    assert_recovers.cache_clear()
    seen, waiting = {start}, [start]
    while waiting:
        world = waiting.pop()
        disks = tuple(Member(member.files, member.sealed) for member in world.members)
        has_lost_a_disk = world.disk_faults < start.disk_faults
        assert_recovers(disks, world.confirmed, world.was_told and has_lost_a_disk)
        for following in successors(world):
            if following not in seen:
                seen.add(following)
                waiting.append(following)
    return len(seen)


@pytest.mark.parametrize(
    "budget",
    [
        pytest.param(World(crashes=2, elections=2, words=0, disk_faults=1), id="old or empty disk"),
        pytest.param(World(crashes=1, elections=1, words=1, disk_faults=0), id="word"),
        pytest.param(World(1, 2, 1, 0, 1), id="word and two terms"),
        pytest.param(World(1, 1, 1, 1, 1), id="word and disk"),
    ],
)
def test_no_order_of_decisions_and_crashes_loses_a_confirmed_entry(budget):
    print(count := explore(budget), "states")
    assert count > 1000


def test_the_search_fails_if_a_majority_may_found_a_generation(monkeypatch):
    monkeypatch.setattr(rejoin, "obstacle_to_founding", lambda *_: None)
    with pytest.raises(AssertionError, match="a confirmed step is hidden"):
        explore(
            World(
                crashes=1,
                elections=2,
                words=0,
                disk_faults=1,
                proposals=1,
                members=(Member(running=True),) * 3,
            )
        )
