from itertools import product

import pytest
from msgspec.structs import replace

from qshard.storage.etcd.rejoin import Action, Quorum, Standing, decide

EMPTY = Standing("useless", (0, 0), False)
OWN = Standing("own", (5, 100), False)
COPY = Standing("restored", (5, 100), False)
FOUNDER = Standing("own", (1, 3), True)


def actions(*standings, size=3, quorum=None, patient=True):
    answers = dict(enumerate(standings))
    return [decide(me, answers, size, quorum, patient) for me in answers]


def test_a_cluster_is_founded_only_when_all_members_are_known_to_be_empty():
    assert actions(EMPTY, EMPTY, FOUNDER)[:2] == [Action.FOUND] * 2
    for patient in (True, False):
        assert set(actions(EMPTY, EMPTY, patient=patient)) == {Action.AWAIT_FOUNDERS}
        assert set(actions(EMPTY, EMPTY, OWN, patient=patient)) == {Action.AWAIT_MEMBERS}


def test_beside_a_quorum_only_an_own_disk_keeps_its_identity():
    assert actions(OWN, COPY, EMPTY, quorum=Quorum(3, 2)) == [Action.RESTART, *[Action.REPLACE] * 2]
    assert actions(OWN, quorum=Quorum(3, 1)) == [Action.AWAIT_QUORUM]


def test_a_bare_majority_waits_first_and_never_counts_a_copy():
    assert set(actions(OWN, OWN)) == {Action.AWAIT_STRAGGLERS}
    assert set(actions(OWN, OWN, patient=False)) == {Action.RESTART}
    assert set(actions(OWN, COPY, patient=False)) == {Action.AWAIT_MEMBERS}


def test_an_operators_word_founds_a_cluster_without_a_member_but_empties_no_disk():
    told = replace(EMPTY, sole_survivor=True)
    assert actions(told, EMPTY) == [Action.FOUND] * 2
    assert set(actions(told, OWN)) == {Action.AWAIT_MEMBERS}


@pytest.mark.parametrize("patient", [True, False])
def test_no_quorum_starts_behind_what_was_witnessed(patient):
    for ahead in (5, 101), (6, 90):
        witness = replace(OWN, witnessed=ahead)
        for others in [OWN], [OWN, EMPTY], [OWN, OWN]:
            assert set(actions(witness, *others, patient=patient)) == {Action.AWAIT_NEWEST}
        assert actions(witness, OWN, Standing("own", ahead, False))[2] is Action.RESTART
        assert set(actions(replace(witness, sole_survivor=True), OWN)) == {Action.RESTART}
    assert set(actions(replace(OWN, witnessed=(5, 100)), OWN, patient=False)) == {Action.RESTART}


def test_three_old_logs_of_five_do_not_outvote_a_fourth():
    decided = actions(OWN, OWN, OWN, Standing("own", (5, 101), False), size=5, patient=False)
    assert decided.count(Action.RESTART) == 3 and decided[3] is Action.RESTART


def test_a_whole_cluster_restored_from_copies_starts():
    assert actions(COPY, COPY, COPY).count(Action.RESTART) == 2


@pytest.mark.parametrize("size", [3, 5])
def test_the_first_quorum_always_holds_the_newest_log(size):
    kinds = [EMPTY, Standing("restored", (4, 900), False), OWN]
    kinds += [Standing("own", (4, 950), running) for running in (False, True)]
    majority = size // 2 + 1
    for standings in product(kinds, repeat=size):
        if sum(s.running for s in standings) >= majority or standings.count(EMPTY) >= majority:
            continue
        decided = zip(standings, actions(*standings, size=size), strict=True)
        voters = [one for one, action in decided if one.running or action is Action.RESTART]
        assert len(voters) == majority and EMPTY not in voters
        assert max(one.position for one in voters) == max(one.position for one in standings)
