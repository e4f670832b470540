"""A cluster is started on an old copy of its folders, and then gets the right ones in turn."""

import shutil
from unittest.mock import Mock, patch

import pytest

from qshard.cluster.coordinator.election import Lease
from qshard.cluster.etcd import late_deletions
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.containment import RunCopy
from qshard.storage.directory import DirectoryLedger
from qshard.storage.register import Register
from qshard.storage.run import Run
from qshard.storage.run_import import RunImport
from qshard.storage.view import RunView
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import steps_by_name, train
from tests.support.etcd import EtcdCluster, await_no_old_folders, eventually
from tests.support.runs import commit_step, delete_run


@pytest.mark.parametrize(
    "old_copy", ["idles", "trains", "restarts", "trains and restarts", "is led", "starts beside it"]
)
def test_their_deletions_hold_and_what_may_be_wanted_is_set_aside(tmp_path, old_copy):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        for name in "gone", "reused":
            train(cluster.ledger, name, 2)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        right, spare = [*cluster.folders], shutil.ignore_patterns("*.tmp")
        old = [
            shutil.copytree(one, tmp_path / f"old{n}", ignore=spare) for n, one in enumerate(right)
        ]
        restart(cluster)
        for name in "gone", "reused":
            delete_run(cluster.ledger.run_log(name))
        train(cluster.ledger, "reused", 5)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        cluster.folders[:] = old
        restart(cluster)
        cluster.await_serving(0, 1, 2)
        if "trains" in old_copy:
            (run := Run(cluster.ledger.run_log("gone"))).begin_epoch()
            commit_step(run)
        if old_copy == "is led":
            (leases := Register(cluster.ledger.cluster_log("leader"), Lease)).load()
            leases.store(Lease(term=1, leader=0))
        if "restarts" in old_copy:
            restart(cluster)
        cluster.await_serving(0, 1, 2)
        if old_copy == "starts beside it":
            eventually(lambda: all(MemberDisk(folder).record for folder in old))
        returning = cluster.everyone if old_copy == "starts beside it" else [0]
        cluster.stop(*returning)
        cluster.folders[0] = right[0]
        if old_copy == "starts beside it":
            (right[1] / "data").rename(old[1] / "sealed.right")
            (old[0] / "data").rename(right[0] / "sealed.old")
        cluster.start(*returning)
        cluster.await_serving(0)
        await_no_old_folders(cluster)
        served = steps_by_name(cluster.ledger)
        forks = [RunView(cluster.ledger.run_log(name)) for name in served if "fork" in name]
    aside = {"gone.fork1": 2 + ("trains" in old_copy), "reused.fork1": 2}
    aside = {"idles": {}, "trains": {"gone.fork1": 3}}.get(old_copy, aside)
    assert served == {"reused": 5} | aside
    assert all(fork.activity.state == "stopped" for fork in forks)


def test_a_step_that_lands_before_the_deletion_is_set_aside_too(tmp_path, monkeypatch):
    def add_and_be_overtaken(*arguments, **options):
        monkeypatch.undo()
        kept = RunImport.add(*arguments, **options)
        commit_step(run)
        return kept

    train(old := DirectoryLedger(tmp_path / "old"), "a", 2)
    ledger = DirectoryLedger(shutil.copytree(tmp_path / "old", tmp_path / "ledger"))
    delete_run(old.run_log("a"))
    (run := Run(ledger.run_log("a"))).begin_epoch()
    monkeypatch.setattr(RunImport, "add", add_and_be_overtaken)
    history = Mock(ledger=Mock(agreed=old, names=lambda: {"a"}, folder="old"))
    with patch.object(late_deletions, "read_record", return_value=None):
        (notice,) = late_deletions.repeat_deletions(history, None, ledger)
    assert "kept as a.fork1" in notice and steps_by_name(ledger) == {"a.fork1": 3}


@pytest.mark.parametrize("deleted", ["an earlier import", "a fork"])
def test_a_deletion_that_a_run_has_outlived_does_not_bar_it(tmp_path, deleted):
    """The copy was made after the deletion, and lacks what the run has done since."""
    train(backup := DirectoryLedger(tmp_path / "backup"), "a", 2)

    def bring_back():
        return RunImport(cluster.ledger, "", "undone").add("a", RunCopy(backup.run_log("a")))

    def go_on(order, steps, ledger):
        (run := Run(ledger.run_log("a"))).begin_epoch()
        run.acknowledge(order)
        for _ in range(steps):
            commit_step(run)

    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        bring_back()
        if deleted == "a fork":
            go_on("one order", 1, cluster.ledger)
            go_on("another", 1, backup)
        else:
            delete_run(cluster.ledger.run_log("a"))
        delete_run(cluster.ledger.run_log(bring_back().kept_as))
        cluster.stop(0)
        right, spare = cluster.folders[0], shutil.ignore_patterns("*.tmp")
        old = shutil.copytree(right, tmp_path / "old", ignore=spare)
        restart(cluster)
        if deleted != "a fork":
            bring_back()
        go_on("the right order", 5, cluster.ledger)
        cluster.stop(0)
        cluster.folders[0] = old
        restart(cluster)
        if deleted == "a fork":
            go_on("the wrong order", 1, cluster.ledger)
        cluster.await_serving(0)
        (right / "data").rename(old / "sealed.late")
        await_no_old_folders(cluster)
        wanted = {"a": 4, "a.fork1": 8} if deleted == "a fork" else {"a": 7}
        assert steps_by_name(cluster.ledger) == wanted
