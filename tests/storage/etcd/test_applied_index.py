"""Cold starts at which a lagging member's database claims entries that it never applied."""

import os
import re
import shutil
import signal

import pytest

from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.names import is_taken
from tests.storage.etcd.test_damaged_members import await_applied, overwrite
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_member import hand_leadership_to
from tests.storage.etcd.test_unread_folders import give_word, serves_without_a_word
from tests.support.etcd import (
    EtcdCluster,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import begun_run, delete_run


@pytest.fixture
def cluster(tmp_path):
    """Member 2 is stopped, lacks three steps and a deletion, and has a flipped applied index."""
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        begun_run(cluster.ledger.run_log("deleted"))
        commit_steps(cluster, 2)
        hand_leadership_to(cluster, 0)
        await_applied(cluster, 2)
        cluster.stop(2)
        commit_steps(cluster, 3)
        delete_run(cluster.ledger.run_log("deleted"))
        disk = MemberDisk(cluster.folders[2])
        for found in re.finditer(b"consistent_index", disk.database.read_bytes()):
            overwrite(disk.database, found.end() + 5, lambda old: bytes([old[0] ^ 1]))
        assert disk.applied_index() > 1 << 16
        yield cluster


@pytest.mark.parametrize("has_later_term", [False, True])
def test_a_flipped_index_does_not_make_a_lagging_copy_the_newest(cluster, has_later_term):
    if has_later_term:
        disk = MemberDisk(cluster.folders[0])
        term, _ = disk.position()
        for index in 0, 1:
            os.kill(cluster.members[index].pid, signal.SIGKILL)
        eventually(lambda: disk.position()[0] > term)
    assert serves_without_a_word(cluster)
    assert saved_steps(cluster) == 5
    assert not is_taken(cluster.ledger.run_log("deleted"))


def test_a_flipped_index_does_not_cover_a_member_that_returns_later(cluster):
    cluster.stop(0, 1)
    shutil.rmtree(cluster.folders[0])
    cluster.start(0, 2)
    eventually(cluster.folders[0].exists)
    give_word(cluster)
    assert saved_steps(cluster) == 2
    cluster.start(1)
    cluster.await_serving(1)
    await_no_old_folders(cluster)
    assert saved_steps(cluster) == 5
