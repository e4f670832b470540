"""The decisions of stopped members, and the choice of the folders to import."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from qshard.cluster.etcd import rejoin
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.member_status import MemberStatus
from qshard.cluster.etcd.rejoin import MemberAction, Quorum
from qshard.cluster.etcd.sources import Folder, has_majority, uncovered
from qshard.storage.etcd.generation_record import GenerationRecord

THREE, FIVE = tuple("abc"), tuple("abcde")
FIRST = Generation(token="first", ledger="ours", addresses=THREE)
FILES = Folder("data", "first", (5, 100), ledger="ours", members=THREE, is_sealed=False)
EMPTY = MemberStatus(addresses=THREE)
COPY = replace(EMPTY, generation=FIRST, high_water=(5, 100), has_served=True, folders=(FILES,))
OWN = replace(COPY, is_intact=True)
RUNNING = replace(OWN, running=True)
TOLD = replace(OWN, sole_survivor=True)
FOREIGN = replace(COPY, folders=(replace(FILES, generation="theirs", ledger="other"),))


def with_tickets(*statuses):
    return {me: replace(one, ticket=one.ticket or str(me)) for me, one in enumerate(statuses)}


def actions(*statuses, size=3, quorum=None, is_patient=True):
    """What the stopped ones do."""
    heard = with_tickets(*statuses)
    stopped = (me for me, status in heard.items() if not status.running)
    return [rejoin.decide(me, heard, size, quorum, is_patient) for me in stopped]


def proposing(first, *others):
    proposal = rejoin.new_proposal(with_tickets(first, *others), THREE, "new")
    return replace(first, proposal=proposal)


def assert_all_found(first, *others, size=3):
    waiting = [MemberAction.AWAIT_QUORUM] * len(others)
    assert actions(first, *others, size=size) == [MemberAction.PROPOSE, *waiting]
    assert set(actions(proposing(first, *others), *others, size=size)) == {MemberAction.FOUND}


@pytest.mark.parametrize("statuses", [[EMPTY] * 3, [OWN] * 3, [COPY, EMPTY, OWN], [OWN]])
def test_all_members_together_found_a_generation_whatever_their_disks(statuses):
    assert_all_found(*statuses, size=len(statuses))


def test_a_generation_keeps_its_ledgers_identity_and_a_first_start_draws_one():
    later, first = (proposing(EMPTY, one, EMPTY).proposal.generation for one in (OWN, EMPTY))
    assert (later.ledger, later.number, first.ledger, first.number) == ("ours", 1, "new", 0)


@pytest.mark.parametrize("disk", [OWN, EMPTY])
@pytest.mark.parametrize(("size", "present"), [(3, 2), (5, 3), (5, 4)])
def test_without_a_member_only_an_operators_word_lets_the_others_start(size, present, disk):
    others = [disk] * (present - 1)
    for head in disk, RUNNING:
        decided = actions(head, *others, size=size, is_patient=False)
        assert set(decided) == {MemberAction.AWAIT_MISSING}
    assert_all_found(replace(disk, sole_survivor=True), *others, size=size)


def test_an_operators_word_founds_nothing_with_a_minority():
    assert actions(TOLD) == actions(TOLD, RUNNING, size=5) == [MemberAction.AWAIT_MISSING]


def test_a_running_majority_gets_time_to_elect_a_leader():
    assert actions(OWN, RUNNING, RUNNING) == [MemberAction.AWAIT_QUORUM]
    assert actions(OWN, RUNNING, RUNNING, is_patient=False) == [MemberAction.PROPOSE]


def test_beside_a_quorum_only_an_own_disk_of_its_generation_keeps_its_identity():
    def action(status, voters=THREE, up_to_date=(1, 2)):
        (only,) = actions(status, RUNNING, RUNNING, quorum=Quorum(FIRST, voters, up_to_date))
        return only

    earlier = replace(OWN, generation=replace(FIRST, token="earlier"))
    assert action(OWN) is MemberAction.RESTART
    assert {action(COPY), action(EMPTY), action(earlier)} == {MemberAction.REPLACE}
    assert action(OWN, up_to_date=(1,)) is MemberAction.AWAIT_QUORUM
    assert action(OWN, voters=THREE[1:]) is MemberAction.REPLACE


def test_the_disk_of_another_ledger_waits_unless_it_is_to_be_merged():
    quorum, told = Quorum(FIRST, THREE, (1, 2)), replace(FOREIGN, sole_survivor=True)
    assert actions(FOREIGN, RUNNING, RUNNING, quorum=quorum) == [MemberAction.AWAIT_ONE_LEDGER]
    assert set(actions(OWN, OWN, FOREIGN, is_patient=False)) == {MemberAction.AWAIT_ONE_LEDGER}
    assert rejoin.generation_to_run(with_tickets(RUNNING, FOREIGN), 3, None) is None
    assert actions(told, RUNNING, RUNNING, quorum=quorum) == [MemberAction.REPLACE]
    assert_all_found(OWN, OWN, told)
    merged = replace(OWN, folders=(replace(FILES, imported={"theirs": (5, 100)}),))
    assert_all_found(merged, merged, FOREIGN)


def test_a_member_that_has_restarted_never_starts_empty_in_the_same_generation_again():
    founder, restarted = proposing(OWN, OWN, OWN), replace(EMPTY, ticket="another")
    assert actions(founder, OWN, restarted)[1:] == [MemberAction.FOUND, MemberAction.AWAIT_IMPORT]
    assert actions(founder, restarted, replace(EMPTY, ticket="third"))[0] is MemberAction.PROPOSE


def test_nothing_is_imported_until_all_have_sealed_and_those_that_can_have_entered():
    proposal = proposing(OWN, OWN, OWN).proposal
    entered = replace(EMPTY, generation=proposal.generation)

    def may_import(third):
        return rejoin.have_all_followed(with_tickets(entered, entered, third), proposal)

    assert may_import(entered) and may_import(replace(EMPTY, failure="has a full disk"))
    assert not may_import(EMPTY) and not may_import(replace(OWN, ticket="another"))


@pytest.mark.parametrize("snapshot", [100, 101])
def test_a_member_that_is_behind_anothers_snapshot_expects_a_copy(snapshot):
    statuses = with_tickets(OWN, replace(RUNNING, snapshot=snapshot))
    assert rejoin.is_far_behind(0, statuses) == (snapshot > 100)


def test_peers_share_a_key_only_within_a_generation_at_the_same_addresses():
    rival = replace(FIRST, token="rival")
    keys = FIRST.peer_key(b"k", "ab"), FIRST.peer_key(b"k", "ac"), rival.peer_key(b"k", "ab")
    assert len({*keys, FIRST.peer_key(b"k", "ba")}) == 3


def test_only_folders_that_go_beyond_the_record_are_imported():
    beyond, own = replace(FILES, high_water=(5, 101)), replace(FILES, generation="new")
    overwritten = replace(FILES, high_water=(4, 120))
    record = GenerationRecord("new", {"first": (5, 100)})
    assert uncovered([FILES, beyond, overwritten, own], record) == [[beyond]]


def test_a_generation_is_imported_before_those_that_it_has_imported():
    fork = replace(FILES, generation="fork", number=7)
    heir = replace(FILES, generation="heir", number=3, imported={"fork": (5, 1), "first": (5, 1)})
    unnoted = replace(FILES, generation="unnoted", number=4, has_served=False)
    for folders in permutations([FILES, FILES, fork, heir, unnoted]):
        groups = uncovered(folders, GenerationRecord("new"))
        assert groups == [[unnoted], [heir], [fork], [FILES, FILES]]


def test_majorities_are_of_the_old_generations_members_that_still_have_sound_files():
    mine = replace(FILES, address="a")

    def is_enough(other, members=THREE):
        group = [replace(mine, members=members)]
        return has_majority(group, [*group, other], FIVE)

    lagging = replace(FILES, generation="earlier", address="b")
    assert is_enough(lagging) and is_enough(mine, members=("a",))
    assert is_enough(replace(lagging, address="", holder=1))
    assert not is_enough(lagging, members=FIVE) and not is_enough(mine)
    for change in {"is_damaged": True}, {"has_served": False}, {"address": "d"}:
        assert not is_enough(replace(lagging, **change))


def test_a_ledger_keeps_its_identity_if_it_ends_before_a_member_has_seen_it_serve():
    unnoted = Folder("data", "first", (2, 16), ledger="ours", has_served=False)
    statuses = with_tickets(MemberStatus(folders=(unnoted,)))
    assert rejoin.new_proposal(statuses, THREE, "new").generation.ledger == "ours"
