"""A cluster is started on an old copy of its folders, and then gets the right ones in turn."""

import shutil

import pytest

from qshard.storage.run import Run
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import steps_by_name, train
from tests.support.etcd import EtcdCluster, await_no_old_folders
from tests.support.runs import commit_step, delete_run


class RevivedError(AssertionError):
    """A deleted run is back, though nothing has been lost."""


def reviving(old_copy):
    mark = pytest.mark.xfail(strict=True, raises=RevivedError, reason="an import deletes nothing")
    return pytest.param(old_copy, marks=mark)


@pytest.mark.parametrize(
    "old_copy", [*map(reviving, ["idles", "trains", "restarts"]), "trains and restarts"]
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
        if "trains" in old_copy:
            (run := Run(cluster.ledger.run_log("gone"))).begin_epoch()
            commit_step(run)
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
    wanted = with_revived if old_copy == "trains and restarts" else {"reused": 5, **kept}
    if served == with_revived != wanted:
        raise RevivedError(served)
    assert served == wanted
