"""In a shared shard folder a cluster removes its own attempts, and no other's."""

import shutil
from contextlib import closing

import pytest

from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.shard_label import SHARD_LABEL
from qshard.storage.shard_owner import find_owner
from tests.compat.runs import stored_runs
from tests.support import commands
from tests.support.clusters import StandingCluster, train
from tests.support.etcd import eventually


@pytest.fixture
def shards(tmp_path):
    return tmp_path / "shards"


def original_with_a_run(standing, shards, mark="token"):
    """Start a cluster with the run "a". Its attempt has a token, a mark of 0.3.0, or none."""
    original = standing(shard_folder=str(shards))
    if mark == "none":
        run = shutil.copytree(stored_runs()["start-sector"], original.folder / "ledger/runs/a")
        (shards / SHARD_LABEL).unlink()  # That release gave it none.
        (run / "shards").rename(shards / "a")
    original.start(0, slots=2)
    if mark != "none":
        list(train(original.client, "a", 2, ranks=1))
    if mark == "0.3.0":
        (attempt,), ledger = shards.glob("a/*"), original.folder / "ledger"
        shutil.copytree(attempt, attempt.with_name(attempt.name.partition("+")[0] + "+0a1b2c3d"))
        (shards / ".cluster-0a1b2c3d").write_text(f"{str(ledger)!a} {ledger.stat().st_ino}\n")
    return original


def copy_of(original):
    shutil.copytree(original.folder / "ledger/runs", original.folder / "copy/ledger/runs")
    return closing(
        StandingCluster(original.folder / "copy", shard_folder=original.file.shard_folder)
    )


def test_a_restored_copy_spares_the_files_of_its_running_original(standing, shards):
    original = original_with_a_run(standing, shards)
    with copy_of(original) as copy:
        copy.start(0)
        list(copy.client.resume("a", 4))
        assert not copy.client.verify("a").problems and not original.client.verify("a").problems
        copy.client.delete("a")
        assert len([*shards.glob("a/*")]) == 1 and not original.client.verify("a").problems


@pytest.mark.parametrize("mark", ["token", "0.3.0", "none"])
def test_a_restored_copy_spares_and_names_the_files_of_an_original_that_is_down(
    standing, shards, mark
):
    original = original_with_a_run(standing, shards, mark)
    original.kill(0)
    files = {*shards.glob("a/*")}
    with copy_of(original) as copy:
        copy.start(0, slots=2)
        list(copy.client.resume("a", 4))
        said = commands.qshard("delete", "a", "--cluster", copy.path).stderr
    assert {*said.partition("remove them: ")[2].splitlines()[0].split()} == {*map(str, files)}
    original.start(0)
    assert {*shards.glob("a/*")} == files and not original.client.verify("a").problems


def test_a_copy_in_the_place_of_its_original_spares_that_one_s_files(standing, shards, tmp_path):
    cluster = original_with_a_run(standing, shards, "0.3.0")
    cluster.kill(0)
    files, ledger = {*shards.glob("a/*")}, tmp_path / "ledger"
    shutil.copytree(ledger.rename(tmp_path / "original"), ledger)
    cluster.start(0)
    list(cluster.client.resume("a", 4))
    cluster.client.delete("a")
    assert {*shards.glob("a/*")} == files


@pytest.mark.parametrize("has_own_file", [True, False])
def test_a_restored_copy_spares_the_files_of_an_etcd_at_the_same_addresses(
    standing, shards, tmp_path, has_own_file
):
    original = standing(1, "etcd", shard_folder=str(shards))
    original.start(0)
    list(train(original.client, "a", 2, ranks=1))
    original.kill(0)
    files, text = {*shards.glob("a/*")}, original.path.read_text()
    copy = shutil.copytree(original.file.data_folder, tmp_path / "copy")
    if has_own_file:
        original.path.write_text(text.replace(original.file.data_folder, str(copy)))
    original.start(0, data_folder=str(copy))
    list(original.client.resume("a", 4))
    original.client.delete("a")
    assert {*shards.glob("a/*")} == files


def test_delete_removes_files_that_were_saved_under_another_data_folder(standing, shards, tmp_path):
    cluster = standing(1, "etcd", shard_folder=str(shards))
    cluster.start(0)
    list(train(cluster.client, "a", 2, ranks=1))
    cluster.kill(0)
    own = cluster.file.data_folder
    cluster.path.write_text(cluster.path.read_text().replace(own, str(tmp_path / "elsewhere")))
    cluster.start(0, data_folder=own)
    eventually(lambda: cluster.client.cluster_status().nodes)  # Or no node is told to remove them.
    cluster.client.delete("a")
    assert not [*shards.glob("a/*")]


@pytest.mark.parametrize(("mark", "left"), [("token", 1), ("0.3.0", 1), ("none", 2)])
def test_a_ledger_with_other_coordinators_removes_the_old_files_that_it_marked(
    standing, shards, tmp_path, mark, left
):
    """As in the next SLURM job."""
    original_with_a_run(standing, shards, mark).kill(0)
    (tmp_path / "cluster.toml").unlink()
    with closing(StandingCluster(tmp_path, shard_folder=str(shards))) as successor:
        successor.start(0, slots=2)
        list(successor.client.resume("a", 4))
        assert len([*shards.glob("a/*")]) == left and not successor.client.verify("a").problems


@pytest.mark.parametrize("is_original", [True, False])
def test_only_original_etcd_files_adopt_their_mark_of_0_3_0(standing, tmp_path, is_original):
    file = standing(1, "etcd", shard_folder=str(tmp_path)).file
    member = f"127.0.0.1:{file.coordinators[0].etcd_peer_port}"
    (tmp_path / ".cluster-own").write_text(f"{member} '{file.data_folder}'\n")
    (tmp_path / ".cluster-other").write_text(f"{member} '/elsewhere'\n")
    record = GenerationRecord("name", owner="token", has_former_mark=is_original)
    owner = find_owner(file, None, record)
    owned = [
        mark for mark in ("token", "own", "other", "unknown", "") if owner.owns(tmp_path, mark)
    ]
    assert owned == ["token"] + ["own"] * is_original
