"""An offline read by a user who may not enter the parent of the nodes' folders."""

import errno
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from qshard.cluster.client.local_witnesses import doubt_about
from qshard.cluster.etcd.offline_copy import StoppedLedger
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import ClusterFile, Coordinator, OwnEtcd, SharedDirectory


@pytest.fixture
def cluster_with(tmp_path, monkeypatch):
    def glob(path, pattern):
        if path == closed:
            raise OSError(errno.EACCES, os.strerror(errno.EACCES), path)
        return real_glob(path, pattern)

    closed, real_glob = tmp_path / "closed/nodes", Path.glob
    monkeypatch.setattr(Path, "glob", glob)
    coordinators = (Coordinator("127.0.0.1", 1, 2, 3, 4),)
    return lambda kind: ClusterFile(data_folder=str(closed), coordinators=coordinators, ledger=kind)


def test_a_ledger_folder_is_read_without_them(cluster_with, tmp_path):
    assert not doubt_about(DirectoryLedger(tmp_path), cluster_with(SharedDirectory(str(tmp_path))))


def test_the_clusters_own_etcd_is_refused_with_the_cause(cluster_with):
    with ExitStack() as stack, pytest.raises(UnavailableError, match="nodes: Permission denied"):
        StoppedLedger(cluster_with(OwnEtcd()), stack)
