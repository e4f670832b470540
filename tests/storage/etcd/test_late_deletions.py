"""A cluster is started on an old copy of its folders, and then gets the right ones in turn."""

import shutil

import pytest

from qshard.cluster.coordinator.election import Lease
from qshard.storage.containment import RunCopy
from qshard.storage.directory import DirectoryLedger
from qshard.storage.register import Register
from qshard.storage.run import Run
from qshard.storage.run_import import RunImport
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import steps_by_name, train
from tests.support.etcd import EtcdCluster, await_no_old_folders
from tests.support.runs import commit_step, delete_run


class RevivedError(AssertionError):
    """A deleted run is back, though nothing has been lost."""


def reviving(old_copy):
    mark = pytest.mark.xfail(strict=True, raises=RevivedError, reason="it may have been wanted")
    return pytest.param(old_copy, marks=mark)


@pytest.mark.parametrize(
    "old_copy", ["idles", "trains", reviving("restarts"), "trains and restarts", "is led"]
)
def test_their_deletions_hold_unless_the_old_copy_has_gone_on(tmp_path, old_copy):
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
        cluster.stop(0)
        cluster.folders[0] = right[0]
        cluster.start(0)
        cluster.await_serving(0)
        await_no_old_folders(cluster)
        served = steps_by_name(cluster.ledger)
    kept = {"gone": 3} if "trains" in old_copy else {}
    with_revived = {"gone": 2, "reused": 2, "reused.fork1": 5} | kept
    wanted = (
        with_revived if old_copy in ("trains and restarts", "is led") else {"reused": 5, **kept}
    )
    if served == with_revived != wanted:
        raise RevivedError(served)
    assert served == wanted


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
