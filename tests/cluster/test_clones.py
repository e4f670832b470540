"""A block-level clone of a ledger, beside its original's shard files."""

import shutil

import pytest

from qshard.cluster.coordinator.clones import CloneGuard
from qshard.storage.directory import DirectoryLedger
from qshard.storage.shard_owner import ShardOwner, find_owner
from qshard.storage.tally import read_tally, write_tally
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory, Timeouts
from tests.support.clusters import train
from tests.support.etcd import eventually

ORIGINAL = ShardOwner("original")


NO_MOUNT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only leaders keep the note"
)


@pytest.mark.parametrize(
    ("is_clone", "sees_note"),
    [(False, True), (True, True), pytest.param(True, False, marks=NO_MOUNT)],
)
def test_only_the_original_removes_its_shard_files(standing, tmp_path, is_clone, sees_note):
    """The clone has the path and the anchor of its original, which has only idled since."""
    cluster = standing(shard_folder=str(shards := tmp_path / "shards"))
    ledger, clone = tmp_path / "ledger", tmp_path / "clone"
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1, save_state="final"))
    cluster.kill(0)
    shutil.copytree(ledger, clone)
    at_cloning = max(DirectoryLedger(clone).cluster_log("leader").entries())
    cluster.start(0, slots=4)
    eventually(lambda: any(read_tally(note) > at_cloning for note in shards.glob(".lease-*")))
    cluster.kill(0)
    for name in ("runs", "cluster", "reached") if is_clone else ():
        shutil.rmtree(ledger / name)
        (clone / name).rename(ledger / name)
    for note in () if sees_note else shards.glob(".lease-*"):  # As a leader without the mount.
        note.unlink()
    files = {*shards.rglob("*.shard")}
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 2, save_state="final"))
    cluster.client.delete("a")
    assert files and {*shards.rglob("*.shard")} == (files if is_clone else set())


def test_a_clone_keeps_its_new_token(tmp_path):
    ledger, guard = DirectoryLedger(tmp_path / "ledger"), CloneGuard(str(tmp_path), Timeouts())
    ledger.cluster_log("leader").append(0, b"")
    write_tally(tmp_path / ".lease-original", 0)
    assert guard.owner_of(ledger, ORIGINAL) == ORIGINAL
    write_tally(tmp_path / ".lease-original", 1)
    own = guard.owner_of(ledger, ORIGINAL)
    ledger.cluster_log("leader").append(1, b"")
    assert guard.owner_of(ledger, ORIGINAL) == own != ORIGINAL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a restored copy")
def test_a_ledger_owns_its_shard_files_after_a_hard_linked_backup(tmp_path):
    place, coordinators = SharedDirectory(str(tmp_path)), (Coordinator("127.0.0.1", 1),)
    file = ClusterFile(data_folder="", shard_folder="s", coordinators=coordinators, ledger=place)
    before = find_owner(file, ledger := DirectoryLedger(tmp_path), None)
    made_at = (anchor := tmp_path / "anchor").stat().st_ctime_ns
    while anchor.stat().st_ctime_ns == made_at:  # The kernel's clock is coarse.
        (backup := tmp_path / "backup").unlink(missing_ok=True)
        backup.hardlink_to(anchor)
    assert find_owner(file, ledger, None) == before
