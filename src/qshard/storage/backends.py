"""From a cluster file to its ledger."""

from collections.abc import Callable
from pathlib import Path

from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import Ledger
from qshard.wire.cluster_file import ClusterFile, SharedDirectory, SiteEtcd


def open_ledger(
    cluster: ClusterFile, before_reporting: Callable[[], None] = lambda: None
) -> Ledger:
    """Does not wait for etcd: it is first reached when a log is used.

    The cluster's own etcd calls `before_reporting` after each read or write of a run's log.
    """
    choice = cluster.ledger
    if isinstance(choice, SharedDirectory):
        return DirectoryLedger(Path(choice.path))
    # TLS takes long to import, and most runs never need it.
    from qshard.storage.etcd.access import own_client, site_client
    from qshard.storage.etcd.ledger import EtcdLedger
    from qshard.storage.etcd.voters import Voters

    if isinstance(choice, SiteEtcd):
        return EtcdLedger(site_client(choice, cluster.timeouts.ledger_s), choice.prefix)
    return EtcdLedger(own_client(cluster), "/qshard", before_reporting, Voters(cluster))
