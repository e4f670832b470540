"""Starts at which a member's database is wrong about the entries that it has applied."""

import os
import re
import shutil
import signal
from contextlib import ExitStack

import pytest

from qshard.cluster.etcd import folder_copy, launch, witness
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.names import is_taken
from qshard.storage.view import RunView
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
    stored_values,
)
from tests.support.runs import begun_run, delete_run


def claim_index(disk, index):
    for found in re.finditer(b"consistent_index", disk.database.read_bytes()):
        overwrite(disk.database, found.end(), lambda _: index.to_bytes(8))
    assert disk.applied_index() == index


@pytest.fixture(params=["checked", "unchecked"])
def either_index(request, monkeypatch):
    """A log may not show how far its database has got, as after it was sent a snapshot."""
    if request.param == "unchecked":
        monkeypatch.setattr(MemberDisk, "checked_index", MemberDisk.applied_index)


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
        claim_index(disk, disk.applied_index() + (1 << 16))
        yield cluster


@pytest.mark.parametrize("has_later_term", [False, True])
def test_a_flipped_index_does_not_make_a_lagging_copy_the_newest(
    cluster, either_index, has_later_term
):
    if has_later_term:
        disk = MemberDisk(cluster.folders[0])
        term, _ = disk.high_water()
        for index in 0, 1:
            os.kill(cluster.members[index].pid, signal.SIGKILL)
        eventually(lambda: disk.high_water()[0] > term)
    assert serves_without_a_word(cluster)
    assert saved_steps(cluster) == 5
    assert not is_taken(cluster.ledger.run_log("deleted"))


def test_a_flipped_index_covers_no_witness_and_no_member_that_returns_later(cluster, either_index):
    seen = witness.Testimony(cluster.ledger.high_water(), read_record(cluster.client).generation)
    cluster.stop(0, 1)
    shutil.rmtree(cluster.folders[0])
    cluster.start(0, 2)
    eventually(cluster.folders[0].exists)
    give_word(cluster)
    assert saved_steps(cluster) == 2
    assert not seen.is_covered_by(read_record(cluster.client), cluster.ledger.high_water())
    cluster.start(1)
    cluster.await_serving(1)
    await_no_old_folders(cluster)
    assert saved_steps(cluster) == 5
    assert seen.is_covered_by(read_record(cluster.client), cluster.ledger.high_water())


def test_a_flipped_index_that_returns_late_brings_no_deleted_run_back(cluster):
    cluster.stop(0, 1)
    cluster.start(0, 1)
    give_word(cluster)
    cluster.start(2)
    cluster.await_serving(2)
    await_no_old_folders(cluster)
    assert saved_steps(cluster) == 5
    assert not is_taken(cluster.ledger.run_log("deleted"))


@pytest.mark.parametrize("start", ["cold", "warm"])
@pytest.mark.parametrize("claim", ["the first entry", "one more", "the whole log", "far more"])
def test_a_lone_member_applies_its_log_whatever_its_index_claims(tmp_path, claim, start):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as alone:
        disk = MemberDisk(alone.folders[0])
        commit_steps(alone, 1)
        delete_run(alone.ledger.run_log("run"))
        commit_steps(alone, 2)
        await_applied(alone, 0)
        earlier, applied = disk.database.read_bytes(), disk.applied_index()
        commit_steps(alone, 3)
        expected = stored_values(alone.client, 0, "/qshard")
        os.kill(pid := alone.members[0].pid, signal.SIGSTOP)
        os.waitid(os.P_PID, pid, os.WSTOPPED)
        disk.database.write_bytes(earlier)
        claims = {"the first entry": 1, "one more": applied + 1, "far more": 1 << 16}
        claim_index(disk, claims.get(claim, disk.high_water()[1]))
        if start == "warm":
            os.kill(pid, signal.SIGKILL)
        elif not serves_without_a_word(alone):
            assert claim == "far more"
            give_word(alone)
        assert stored_values(alone.client, 0, "/qshard") == expected


def test_a_flipped_index_is_not_believed_where_the_log_lacks_the_last_value(tmp_path, monkeypatch):
    """Member 2 was sent a database, and has only in its log what was written since."""
    monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 20)
    with EtcdCluster(tmp_path, **PATIENT) as cluster, ExitStack() as stack:
        cluster.stop(2)
        commit_steps(cluster, 30)
        for _ in range(25):  # They store nothing, and the last snapshot is among them.
            cluster.ledger.run_log("run").discard("absent")
        monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 10**5)
        for index in 0, 1:  # They forget the entries before that snapshot.
            os.kill(pid := cluster.members[index].pid, signal.SIGKILL)
            eventually(lambda index=index, pid=pid: cluster.members[index].pid not in (None, pid))
        cluster.await_serving(0, 1)
        cluster.start(2)
        cluster.await_serving(2)
        disk = MemberDisk(cluster.folders[2])
        assert disk.high_water() and disk.log.copied_index
        earlier = disk.database.read_bytes()
        commit_steps(cluster, 3)
        await_applied(cluster, 2)
        cluster.stop(2)
        disk.database.write_bytes(earlier)
        claim_index(disk, disk.high_water()[1])
        copy = folder_copy.open_copy(disk.data, stack, cluster.file.timeouts)
        assert RunView(OldLedger([copy], 3).agreed.run_log("run")).step == 33


def test_a_folder_that_ends_with_a_deletion_is_read_without_a_copy(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as alone, ExitStack() as stack:
        disk = MemberDisk(alone.folders[0])
        commit_steps(alone, 1)
        delete_run(alone.ledger.run_log("run"))
        eventually(lambda: disk.applied_index() == disk.high_water()[1])
        alone.stop(0)
        monkeypatch.setattr(folder_copy, "_replayed", lambda *_: pytest.fail("it was copied"))
        copy = folder_copy.open_copy(disk.data, stack, alone.file.timeouts)
        assert copy.listing.high_water == disk.high_water()
