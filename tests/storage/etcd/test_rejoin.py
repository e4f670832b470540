from itertools import product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qshard.cluster.etcd import offline_copy, witness
from qshard.cluster.etcd.advice import describe_trouble
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.rejoin import (
    MemberAction,
    Quorum,
    copies_a_database,
    decide,
    is_outdated,
    next_generation,
    overruled,
)
from qshard.cluster.etcd.reports import MemberStatus, counted

EMPTY = MemberStatus("useless", (0, 0), False)
OWN = MemberStatus("own", (5, 100), False)
COPY = MemberStatus("restored", (5, 100), False)
FOUNDER = MemberStatus("own", (1, 3), True)
TOLD = replace(OWN, sole_survivor=True)
SECOND = Generation().successor("token", (5, 100), 1)
THREE = 0, 1, 2


def knowing(status, position, ledger=""):
    return replace(status, testimonies=(witness.Testimony(position, ledger, "node w"),))


def actions(*statuses, size=3, quorum=None, patient=True):
    """Each hears the others first, as a supervisor does."""
    answers = dict(enumerate(statuses))
    views = {me: dict(sorted(answers.items(), key=lambda item: item[0] == me)) for me in answers}
    return [decide(me, view, size, quorum, patient) for me, view in views.items()]


def after_the_proposal(*statuses, size=3):
    """What each does once the first has proposed a generation, as it must."""
    first, *others = actions(*statuses, size=size, patient=False)
    assert first in (MemberAction.PROPOSE, MemberAction.PROPOSE_LEDGER)
    assert set(others) <= {MemberAction.AWAIT_QUORUM}
    proposal = next_generation(dict(enumerate(statuses)), "token")
    statuses = [replace(one, generation=proposal) if one.running else one for one in statuses]
    return actions(replace(statuses[0], proposal=proposal), *statuses[1:], size=size)


def test_a_cluster_is_founded_only_when_all_members_are_known_to_be_empty():
    assert after_the_proposal(EMPTY, EMPTY, FOUNDER)[:2] == [MemberAction.FOUND] * 2
    for patient in (True, False):
        assert set(actions(EMPTY, EMPTY, patient=patient)) == {MemberAction.AWAIT_FOUNDERS}
        for holder in OWN, replace(EMPTY, has_remains=True):
            assert set(actions(EMPTY, EMPTY, holder, patient=patient)) == {
                MemberAction.AWAIT_MEMBERS
            }


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("disk", [EMPTY, COPY])
def test_no_quorum_is_begun_until_the_nodes_are_heard_and_none_objects(size, disk):
    others = [disk] * (size - 1)
    early = [replace(disk, has_listened=False)] * size
    assert set(actions(*early, size=size)) == {MemberAction.AWAIT_NODES}
    for head in knowing(disk, (5, 101)), knowing(disk, (2, 9), "another ledger"):
        assert set(actions(head, *others, size=size)) == {MemberAction.AWAIT_NEWEST}
        told = replace(head, sole_survivor=True)
        assert overruled(dict(enumerate([told, *others]))) == [*head.testimonies]
        starts = MemberAction.FOUND if disk is EMPTY else MemberAction.RESTART
        assert after_the_proposal(told, *others, size=size)[0] is starts


def test_beside_a_quorum_only_an_own_disk_keeps_its_identity():
    assert actions(OWN, COPY, EMPTY, quorum=Quorum(THREE, 2)) == [
        MemberAction.RESTART,
        *[MemberAction.REPLACE] * 2,
    ]
    assert actions(OWN, quorum=Quorum(THREE, 1)) == [MemberAction.AWAIT_QUORUM]
    assert actions(OWN, quorum=Quorum((1, 2), 2)) == [MemberAction.REPLACE]


@pytest.mark.parametrize("disk", ["own", "restored", "useless"])
def test_the_disk_of_another_ledger_waits(disk):
    other = replace(OWN, disk=disk, generation=Generation(ledger="other"))
    assert actions(other, quorum=Quorum(THREE, 2)) == [MemberAction.AWAIT_ONE_LEDGER]
    assert set(actions(OWN, OWN, other, patient=False)) == {MemberAction.AWAIT_ONE_LEDGER}
    proposal = next_generation(dict(enumerate([TOLD, OWN, other])), "token")
    assert actions(replace(TOLD, proposal=proposal), OWN, other) == [
        *[MemberAction.RESTART] * 2,
        MemberAction.AWAIT_ONE_LEDGER,
    ]


@pytest.mark.parametrize(("size", "present"), [(3, 2), (5, 3), (5, 4)])
def test_without_a_member_only_an_operators_word_lets_the_others_start(size, present):
    others = [OWN] * (present - 1)
    heads = OWN, knowing(OWN, (5, 100)), replace(OWN, running=True)
    for head, patient in product(heads, (True, False)):
        assert set(actions(head, *others, size=size, patient=patient)) == {
            MemberAction.AWAIT_MISSING
        }
    assert after_the_proposal(TOLD, *others, size=size).count(MemberAction.RESTART) == size // 2 + 1


def test_a_generation_continues_just_the_logs_that_it_holds():
    first, third = Generation(), SECOND.successor("third", (7, 200), 2)
    rival = first.successor("rival", (5, 80), 1)
    assert third.continues(first, (5, 100)) and not third.continues(first, (5, 101))
    assert third.continues(SECOND, (7, 200)) and not third.continues(SECOND, (7, 201))
    assert third.continues(rival, (5, 80)) and not third.continues(rival, (5, 81))
    assert not SECOND.successor("from an older disk", (5, 50), 2).continues(first, (5, 60))
    assert not first.continues(Generation(ledger="other"), (2, 5))


@pytest.mark.parametrize("numbers", [(0,), ()], ids=["as stored now", "as stored before"])
def test_a_generation_in_which_nothing_was_written_outranks_no_log(numbers):
    abandoned = replace(OWN, generation=replace(SECOND, past_numbers=numbers), waiting="b waits")
    further = replace(OWN, position=(6, 300), waiting="a waits")
    statuses = further, abandoned, further
    assert after_the_proposal(*statuses).count(MemberAction.RESTART) == 2
    proposal = next_generation(dict(enumerate(statuses)), "next")
    assert (proposal.number, proposal.start) == (2, (6, 300))
    assert describe_trouble(dict(enumerate(statuses))) == "a waits"


@pytest.mark.parametrize("tokens", ["ab", "ba"])
def test_of_rival_generations_the_one_that_was_written_in_outlives_a_lost_disk(tokens):
    abandoned, used = (
        replace(OWN, generation=Generation().successor(token, (5, 100), 1)) for token in tokens
    )
    further = replace(used, position=(6, 300))
    assert actions(EMPTY, abandoned, further)[1:] == [MemberAction.RESTART] * 2


def test_offline_reading_prefers_a_longer_log_to_an_abandoned_generation():
    abandoned, further = (
        SimpleNamespace(is_original=lambda: True, position=lambda at=at: at, generation=generation)
        for at, generation in [((5, 100), SECOND), ((6, 300), Generation())]
    )
    assert offline_copy._newest_first([abandoned, further])[0] is further


def test_a_waiting_member_of_another_ledger_stops_no_running_one():
    running, other = replace(OWN, running=True), replace(OWN, generation=Generation(ledger="other"))
    assert not is_outdated(0, {0: running, 2: other}, None)
    assert is_outdated(2, {0: running, 2: replace(other, running=True)}, Quorum(THREE, 2))


def test_a_bare_majority_never_counts_a_copy():
    assert set(actions(OWN, COPY, patient=False)) == {MemberAction.AWAIT_MEMBERS}


def test_an_operators_word_founds_a_cluster_without_a_member_but_empties_no_disk():
    told = replace(EMPTY, sole_survivor=True)
    assert after_the_proposal(told, EMPTY) == [MemberAction.FOUND] * 2
    assert after_the_proposal(told, OWN) == [MemberAction.AWAIT_QUORUM, MemberAction.RESTART]


def test_an_operators_word_founds_nothing_with_a_minority():
    told = replace(EMPTY, sole_survivor=True)
    assert {*actions(told), *actions(told, EMPTY, size=5)} == {MemberAction.AWAIT_FOUNDERS}


def test_peers_share_a_key_only_within_a_generation_of_one_ledger_at_the_same_addresses():
    others = Generation(ledger="other"), Generation(number=1), Generation(token="rival")
    keys = {each.peer_key(b"secret", "abc") for each in (Generation(), *others)}
    assert len({*keys, Generation().peer_key(b"secret", "abd")}) == 5
    assert Generation().peer_key(b"secret", "cba") in keys


@pytest.mark.parametrize("snapshot", [100, 101])
def test_a_member_that_is_behind_anothers_snapshot_expects_a_copy(snapshot):
    ahead = replace(OWN, position=(5, 200), running=True, snapshot=snapshot)
    statuses = {0: OWN, 1: ahead, 2: ahead}
    expects = copies_a_database(0, statuses, Quorum(THREE, 2), MemberAction.RESTART)
    assert expects == (snapshot > OWN.position[1])


def test_empty_members_never_outnumber_what_a_survivor_needs():
    assert actions(TOLD, EMPTY, size=5) == [MemberAction.AWAIT_MEMBERS] * 2
    decided = after_the_proposal(*[EMPTY] * 4, replace(TOLD, running=True), size=5)
    assert decided[:4] == [MemberAction.REVIVE] * 2 + [MemberAction.AWAIT_QUORUM] * 2


@pytest.mark.parametrize("patient", [True, False])
def test_no_quorum_starts_behind_what_was_witnessed(patient):
    for ahead, ledger in product([(5, 101), (6, 90)], ["", None]):
        head = knowing(OWN, ahead, ledger)
        for others in [OWN], [OWN, EMPTY], [OWN, OWN]:
            assert set(actions(head, *others, patient=patient)) == {MemberAction.AWAIT_NEWEST}
        assert actions(head, OWN, MemberStatus("own", ahead, False))[2] is MemberAction.RESTART
        assert set(after_the_proposal(replace(head, sole_survivor=True), OWN)) == {
            MemberAction.RESTART
        }


def test_three_old_logs_of_five_do_not_outvote_a_fourth():
    newest = replace(TOLD, position=(5, 101))
    decided = after_the_proposal(OWN, OWN, OWN, newest, size=5)
    assert decided.count(MemberAction.RESTART) == 3 and decided[3] is MemberAction.RESTART


@pytest.mark.parametrize("trouble", [{"can_start": False}, {"disk": "useless"}, {"running": True}])
def test_the_newest_log_is_not_outvoted_because_its_member_fails_or_hangs(trouble):
    newest = replace(OWN, position=(5, 101), **trouble)
    decided = actions(OWN, OWN, newest, patient=False)
    assert MemberAction.PROPOSE not in decided and decided[:2].count(MemberAction.RESTART) < 2


def test_a_member_that_cannot_start_holds_up_nobody_who_has_its_entries():
    behind = replace(OWN, position=(5, 90))
    assert actions(behind, OWN, replace(OWN, can_start=False))[:2] == [MemberAction.RESTART] * 2


def test_a_log_that_the_cluster_went_on_without_is_never_started_again():
    current = MemberStatus("own", (6, 120), False, generation=SECOND)
    for position in (5, 101), (6, 120), (9, 500):
        diverged = knowing(MemberStatus("own", position, False), position)
        assert actions(diverged, quorum=Quorum(THREE, 2, SECOND)) == [MemberAction.REPLACE]
        assert actions(diverged, current, current) == [
            MemberAction.AWAIT_QUORUM,
            *[MemberAction.RESTART] * 2,
        ]
        assert set(actions(diverged, current, patient=False)) == {MemberAction.AWAIT_MEMBERS}
    assert actions(OWN, quorum=Quorum(THREE, 2, SECOND)) == [MemberAction.RESTART]


def test_a_whole_cluster_restored_from_copies_starts():
    assert actions(COPY, COPY, COPY).count(MemberAction.RESTART) == 2


def test_a_restored_database_that_is_ahead_of_every_log_is_not_started():
    ahead, newest = replace(COPY, applied=150), replace(COPY, position=(5, 150))
    assert actions(ahead, COPY, COPY) == [MemberAction.AWAIT_QUORUM, *[MemberAction.RESTART] * 2]
    assert actions(ahead, size=1) == [MemberAction.AWAIT_MEMBERS]
    assert actions(ahead, newest, EMPTY)[:2] == [MemberAction.RESTART] * 2


def test_majorities_are_of_etcds_own_members_and_not_of_the_files():
    def listing(voters):
        return replace(OWN, voters=tuple(voters), addresses=tuple("abc"))

    assert actions(*[listing("abcde")] * 3) == [MemberAction.RESTART] * 3
    assert actions(listing("a"), EMPTY, EMPTY)[0] is MemberAction.RESTART
    moved = replace(listing("axy"), sole_survivor=True)
    assert set(actions(moved, EMPTY, EMPTY)) == {MemberAction.AWAIT_MEMBERS}


@pytest.mark.parametrize("size", [3, 5])
def test_the_first_quorum_always_holds_the_newest_log(size):
    kinds = [EMPTY, MemberStatus("restored", (4, 900), False), OWN]
    kinds += [MemberStatus("own", (4, 950), running) for running in (False, True)]
    majority = size // 2 + 1
    for statuses in product(kinds, repeat=size):
        if sum(s.running for s in statuses) >= majority or statuses.count(EMPTY) >= majority:
            continue
        decided = zip(statuses, actions(*statuses, size=size), strict=True)
        voters = [one for one, action in decided if one.running or action is MemberAction.RESTART]
        assert len(voters) == majority and EMPTY not in voters
        assert max(one.position for one in voters) == max(one.position for one in statuses)


@pytest.mark.parametrize(("size", "disk"), [(3, "own"), (5, "useless")])
def test_a_list_of_three_is_outgrown_only_while_the_cluster_file_has_five(size, disk):
    """After a power cut in a shrink, or when a growth is undone, the lists differ too."""
    five = tuple("abcde")
    statuses = {
        member: MemberStatus("own", (2, 9), False, voters=five[:listed], addresses=five[:size])
        for member, listed in enumerate([5, 5, 3])
    }
    assert counted(statuses, Generation())[2].disk == disk
