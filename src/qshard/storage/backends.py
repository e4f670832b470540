"""From a cluster file to its ledger."""

from pathlib import Path

from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import Ledger
from qshard.wire.cluster_file import ClusterFile, SharedDirectory


def open_ledger(cluster: ClusterFile) -> Ledger:
    assert isinstance(cluster.ledger, SharedDirectory)
    return DirectoryLedger(Path(cluster.ledger.path))
