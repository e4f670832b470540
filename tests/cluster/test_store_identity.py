"""Nodes and clients serve and reach their own store, and no copy, and no empty one."""

import asyncio
import shutil
import signal
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.client.leader import UnreachableError
from qshard.cluster.node.leader_check import LeaderCheck
from qshard.cluster.node.save_place import require_saves_in_use
from qshard.cluster.protocol.orders import LeaseMark, Welcome
from qshard.errors import InputError, QshardError
from qshard.storage.backends import open_any_ledger, require_reachable
from qshard.storage.ledger import LEASE_LOG, UnavailableError
from qshard.storage.retention import attempt_name
from qshard.storage.store.opening import open_bucket
from qshard.wire.cluster_file import write_cluster_file
from tests.compat.runs import stored_runs
from tests.support.clusters import LENIENT, StoreCluster, logged, train
from tests.support.etcd import eventually
from tests.support.minio import Minio

IMPATIENT = replace(LENIENT, connect_s=4, lease_s=2)


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def cluster(tmp_path):
    with closing(StoreCluster(tmp_path, str(tmp_path / "store"))) as made:
        yield made


def with_store(file, **changes):
    return replace(file, ledger=replace(file.store, **changes), shard_folder=None)


def test_nothing_that_is_meant_for_a_copy_reaches_the_original(cluster, tmp_path):
    """The copy names the running leader's address and instance, and an earlier entry."""
    cluster.start(0)
    list(train(cluster.client, "a", 2, ranks=1))
    lease = open_any_ledger(cluster.file).cluster_log(LEASE_LOG)
    frozen = cluster.signal(0, signal.SIGSTOP)
    copy = shutil.copytree(tmp_path / "store", tmp_path / "copy")
    copied_at = max(lease.entries())
    for process in frozen:
        process.resume()
    eventually(lambda: max(lease.entries()) > copied_at + 1)
    other = replace(with_store(cluster.file, location=str(copy)), timeouts=IMPATIENT)
    write_cluster_file(path := tmp_path / "copy.toml", other)

    with closing(Client(path)) as client, pytest.raises(UnreachableError):
        client.delete("a")
    qshard.cluster_down(path)
    assert cluster.client.status("a").step == 2

    cluster.path = path
    cluster.launch(1)
    eventually(lambda: logged("n1.*follows the leader"))
    assert [node.name for node in cluster.client.cluster_status().nodes] == ["n0"]
    with closing(Client(path)) as client:
        client.delete("a")
    assert cluster.client.status("a").step == 2


@pytest.mark.parametrize(
    ("shown", "is_shared"),
    [(("h", 7), True), (("h", 5), True), (("h", 8), False), (("other", 7), False)],
)
def test_a_coordinator_must_know_nothing_that_the_nodes_store_lacks(cluster, shown, is_shared):
    finder = Mock(mark=LeaseMark())
    finder.read_mark = lambda: setattr(finder, "mark", LeaseMark("h", 7))
    check = LeaderCheck(cluster.file, finder)
    assert asyncio.run(check.shares_store(LeaseMark(*shown))) == is_shared
    finder.read_mark = Mock(side_effect=UnavailableError("no answer"))
    assert asyncio.run(check.shares_store(LeaseMark("next", 9))) == is_shared


def test_a_leader_ends_when_its_bucket_has_lost_the_label(minio, tmp_path):
    with closing(StoreCluster(tmp_path, url := minio.new_url())) as cluster:
        cluster.start(0)
        list(train(cluster.client, "a", 2, ranks=1))
        cluster.client._backend.leader().patience_s = 5
        open_bucket(url, 60).delete("store")
        with pytest.raises(QshardError):
            next(iter(train(cluster.client, "a", 4, ranks=1)))
        eventually(lambda: logged("the coordinator ends: .* is not the cluster's store"))


def test_a_store_that_is_copied_to_the_other_kind_is_refused(minio, cluster, tmp_path):
    open_any_ledger(cluster.file).cluster_log(LEASE_LOG).append(0, b"")
    bucket, folder = minio.new_bucket(), tmp_path / "store"
    for path in filter(Path.is_file, folder.rglob("*")):
        bucket.put(str(path.relative_to(folder)), path.read_bytes())
    require_reachable(cluster.file)
    with pytest.raises(InputError, match=r"store in a folder.*cluster import"):
        require_reachable(with_store(cluster.file, location=bucket.url))

    shutil.rmtree(log := folder / "cluster/leader/log")
    log.mkdir()
    (log / "head").touch()
    with pytest.raises(InputError, match=r"store in a bucket.*cluster import"):
        require_reachable(cluster.file)


def test_a_node_that_would_save_elsewhere_does_not_join(cluster, tmp_path):
    cluster.start(0, slots=0)
    cluster.path = tmp_path / "other.toml"
    write_cluster_file(cluster.path, with_store(cluster.file, saves_on_nodes=True))
    cluster.launch(1)
    eventually(lambda: logged("refuses the leader n0.*saves_on_nodes|n1.*follows the leader"))
    assert [node.name for node in cluster.client.cluster_status().nodes] == ["n0"]
    assert not LeaderCheck(cluster.file).has_same_file(Welcome(1, shares_shards=False))


@pytest.mark.parametrize("on_nodes", [False, True])
def test_the_place_of_saves_changes_only_while_no_run_needs_it(cluster, tmp_path, on_nodes):
    def start(saves_on_nodes):
        file = with_store(cluster.file, saves_on_nodes=saves_on_nodes)
        require_saves_in_use(file, file.store, open_any_ledger(file), tmp_path)

    shards = tmp_path / ("shards" if on_nodes else "store/shards")
    run = shutil.copytree(stored_runs()["start-sector"], tmp_path / "store/runs/a")
    (shards / "emptied").mkdir(parents=True)
    for name in "deleted", "a":
        (shards / name / attempt_name("0" * 16, 1, 1, "")).mkdir(parents=True)
    start(not on_nodes), start(on_nodes), start(not on_nodes)
    shutil.copytree(run / "shards", shards / "a", dirs_exist_ok=True)
    start(on_nodes)
    with pytest.raises(InputError, match=f"amplitudes in {shards}, of a. "):
        start(not on_nodes)
