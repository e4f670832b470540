from itertools import product

import pytest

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
        assert set(actions(EMPTY, EMPTY, patient=patient)) == {Action.AWAIT_MEMBERS}
        assert set(actions(EMPTY, EMPTY, OWN, patient=patient)) == {Action.AWAIT_MEMBERS}


def test_beside_a_quorum_only_an_own_disk_keeps_its_identity():
    assert actions(OWN, COPY, EMPTY, quorum=Quorum(3, 2)) == [Action.RESTART, *[Action.REPLACE] * 2]
    assert actions(OWN, quorum=Quorum(3, 1)) == [Action.AWAIT_QUORUM]


def test_a_bare_majority_waits_first_and_never_counts_a_copy():
    assert set(actions(OWN, OWN)) == {Action.AWAIT_STRAGGLERS}
    assert set(actions(OWN, OWN, patient=False)) == {Action.RESTART}
    assert set(actions(OWN, COPY, patient=False)) == {Action.AWAIT_MEMBERS}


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
