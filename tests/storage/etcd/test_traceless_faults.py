"""Faults that leave no trace on any disk that the members have."""

import shutil

import pytest
from msgspec.structs import replace

from qshard.storage.disk import file_stamp
from qshard.storage.etcd.generation_record import read_record
from qshard.wire.cluster_file import OwnEtcd
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_unread_folders import serves_without_a_word
from tests.support.etcd import EtcdCluster, await_news, commit_steps, saved_steps


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def alone(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        yield cluster


def clone_of(cluster):
    """Stop the member, and copy its disk as if block by block."""
    cluster.stop(0)
    clone = shutil.copytree(cluster.folders[0], cluster.folders[0].with_name("clone"))
    (clone / "anchor.stamp").write_text(f"{file_stamp(clone / 'anchor')}\n")
    return clone


@known_issue("the only copy of the later step is gone, and nobody knows of it")
def test_a_lone_member_that_was_rolled_back_serves_no_old_step(alone):
    snapshot = clone_of(alone)
    alone.start(0)
    commit_steps(alone, 1)
    alone.folders[0] = snapshot
    assert not serves_without_a_word(alone) or saved_steps(alone) == 2


def test_a_start_on_an_empty_folder_with_no_note_founds_no_ledger(alone, tmp_path):
    alone.use(replace(alone.file, ledger=OwnEtcd(needs_permit=True)))
    alone.folders[0] = tmp_path / "unmounted"
    since = len(alone.news)
    restart(alone)
    await_news(alone, "qshard cluster found|starts a new generation", since)
    assert "qshard cluster found" in alone.news[-1] and not (alone.folders[0] / "data").exists()


@known_issue("it has all that its original would have after a restart")
def test_a_clone_does_not_own_the_shard_files_of_an_original_that_has_not_run_since(alone):
    owner = read_record(alone.client).owner
    alone.folders[0] = clone_of(alone)
    alone.start(0)
    alone.await_serving(0)
    assert read_record(alone.client).owner != owner
