"""`qshard cluster import`, beside a leader that is at work."""

from contextlib import suppress

import psutil
import pytest

import qshard as api
from qshard.cluster.client import Client
from qshard.errors import InputError
from tests.cluster.test_backups import bring_down, copy
from tests.support.clusters import descendant, fingerprint, reference_run, said, train, until_step
from tests.support.commands import qshard
from tests.support.etcd import eventually


def test_backups_are_imported_while_the_same_run_trains(standing, arm, tmp_path, request):
    cluster, node = standing(1, "etcd"), tmp_path / "nodes/n0"
    client = cluster.client

    def import_backup(name):
        return qshard("cluster", "import", tmp_path / name, "--cluster", cluster.path).stdout

    # The first backup is in the middle of the run, the second at its end, and the third beyond.
    held = arm("commit.before", "hang", step=4)
    cluster.start(0, slots=4)
    until_step(train(client, "a", 70), step=3)
    eventually(lambda: held.firings)
    cluster.kill(0)
    copy(node, tmp_path / "early")
    (tmp_path / "early/etcd/unused").touch()  # As a member leaves it that has not yet seen the run.
    cluster.start(0, slots=4)
    eventually(lambda: client.status("a").state == "done")
    bring_down(cluster)
    copy(node, tmp_path / "finished")
    cluster.start(0, slots=4)
    list(train(client, "a", 75))
    bring_down(cluster)
    copy(node, tmp_path / "longer")

    copy(tmp_path / "early", node)
    client = Client(cluster.path)  # The first one refuses a ledger that lacks its steps.
    request.addfinalizer(client.close)
    held = arm("commit.before", "pause", step=6)
    cluster.start(0, slots=4)
    (firing,) = eventually(lambda: held.firings)
    assert "a was at step 70: the ledger had only an earlier part" in import_backup("finished")
    with suppress(psutil.NoSuchProcess):  # Its supervisor may have replaced it by now.
        descendant(firing.pid).resume()
    assert said(client.history("a"), "imported")
    list(train(client, "a", 80))
    assert fingerprint(client, "a") == reference_run(80)

    assert "is kept stopped as a.fork1" in import_backup("longer")
    assert "has that already as a.fork1" in import_backup("longer")
    list(train(cluster.client, "a.fork1", 80))
    assert fingerprint(client, "a.fork1") == reference_run(80)
    for name in "a", "a.fork1":
        qshard("verify", name, "--cluster", cluster.path)
        qshard("delete", name, "--cluster", cluster.path)

    assert "a was at step 3: it was copied" in import_backup("early")
    assert (client.status("a").state, client.status("a").step) == ("stopped", 3)
    list(client.resume("a", 70))
    assert fingerprint(client, "a")[0] == reference_run(80)[0][:70]
    qshard("verify", "a", "--cluster", cluster.path)


def test_nothing_is_imported_into_an_empty_mount_point_or_a_stale_copy(standing, tmp_path):
    cluster, ledger = standing(), tmp_path / "ledger"
    cluster.start(0, slots=0)
    cluster.client.cluster_status()
    cluster.kill(0)
    copy(ledger, tmp_path / "stale")
    cluster.start(0, slots=0)
    cluster.client.cluster_status()
    (tmp_path / "empty").mkdir()
    unshared = "not a ledger that the cluster uses"
    for name, refusal in {"empty": unshared, "stale": unshared, "ledger": "not a folder"}.items():
        copy(cluster.path, file := tmp_path / f"{name}.toml")
        file.write_text(file.read_text().replace(str(ledger), str(tmp_path / name)))
        with pytest.raises(InputError, match=refusal):
            api.cluster_import(tmp_path / "backup", file)
    assert not any((tmp_path / "empty").iterdir())
