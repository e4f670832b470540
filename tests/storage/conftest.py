import secrets

import pytest

from qshard.storage.directory import DirectoryLedger
from tests.support.etcd import EtcdCluster


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["directory", "etcd"])
def ledger(request, tmp_path):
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

    for module in ("directory", "etcd.ledger", "names", "run", "run_import", "shard_files"):
        monkeypatch.setattr(f"qshard.storage.{module}.fault_point", fault_point)
    yield actions.__setitem__
    assert not actions, "these points were never reached"
