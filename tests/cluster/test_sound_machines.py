"""A sound machine does not stay in quarantine for another's fault."""

import pytest

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.node_health import NodeHealth
from tests.support.clusters import said, train

ALL = {"sound", "faulty", "third"}


def fail(health, cause, *culprits, times=1):
    for _ in range(times):
        news = health.failed(Failure(cause, "", culprits), ALL, 0)
    return news


def test_the_neighbour_of_a_dying_machine_is_taken_back():
    """It has lost one rank of its own, and then the dying machine's links break first."""
    health = NodeHealth(100)
    fail(health, "crash", "sound")
    fail(health, "link", "sound", "faulty")
    assert list(health.quarantined(0)) == ["sound"]
    assert fail(health, "crash", "faulty") == ["sound is used again, since the fault was at faulty"]
    assert not health.quarantined(0)
    assert "for 100 s" in fail(health, "crash", "sound", times=3)[0]


@pytest.mark.parametrize(("cause", "times"), [("link", 2), ("stall", 2), ("corruption", 3)])
def test_the_wrong_end_of_a_link_is_taken_back_when_the_fault_goes_on(cause, times):
    health = NodeHealth(100)
    fail(health, cause, "sound", "faulty", times=times)
    assert list(health.quarantined(0)) == ["sound"]
    fail(health, cause, "faulty", "third")
    assert list(health.quarantined(0)) == ["faulty"]


def test_the_sound_end_of_a_link_is_cleared_when_the_fault_has_left():
    health = NodeHealth(100)
    fail(health, "link", "faulty", "sound", times=2)
    health.succeeded(ALL - {"faulty"}, 0)
    fail(health, "crash", "sound")
    assert list(health.quarantined(0)) == ["faulty"]


def test_the_first_to_find_a_shared_disk_full_is_not_blamed(standing, arm, tmp_path):
    (tmp_path / "shards").mkdir()
    cluster = standing(shard_folder=str(tmp_path / "shards"))
    cluster.start(0, 1)
    arm("shard.writing", "disk_full", times=3, node="n1")
    events = list(train(cluster.client, "a", 1, ranks=2, min_ranks=2))
    assert len(said(events, "failed")) == 3 and not said(events, "set_aside")
