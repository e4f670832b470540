import secrets

import pytest

from qshard.storage.directory import DirectoryLedger
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.folder import FolderStore
from tests.support.etcd import EtcdCluster
from tests.support.minio import Minio


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture(params=["directory", "etcd", "store", "bucket"])
def ledger(request, tmp_path):
    if request.param == "bucket":
        store = BucketStore(request.getfixturevalue("minio").new_bucket(), "identity")
        store.write_label()
        return store
    if request.param == "store":
        (store := FolderStore(tmp_path / "ledger", "identity")).write_label()
        return store
    if request.param == "etcd":
        return request.getfixturevalue("shared_etcd").ledger
    return DirectoryLedger(tmp_path / "ledger")


@pytest.fixture
def log(ledger):
    return ledger.run_log(secrets.token_hex(8))


@pytest.fixture
def at_point(monkeypatch):
    """`at_point(name, action)` runs `action` the next time that storage passes that point."""
    actions = {}

    def fault_point(name, **_):
        actions.pop(name, lambda: None)()

    back_ends = "directory", "etcd.ledger", "store.bucket_ledger"
    for module in (*back_ends, "names", "run", "run_import", "shard_files"):
        monkeypatch.setattr(f"qshard.storage.{module}.fault_point", fault_point)
    yield actions.__setitem__
    assert not actions, "these points were never reached"
