"""From a cluster file to its ledger."""

from pathlib import Path

from qshard.errors import InputError
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import WitnessedLedger
from qshard.wire.cluster_file import ClusterFile, SharedDirectory, SiteEtcd


def require_reachable(cluster: ClusterFile) -> None:
    """Refuse a ledger that is a folder which this machine does not have."""
    place = cluster.ledger
    if isinstance(place, SharedDirectory) and not Path(place.path).is_dir():
        raise InputError(f"this machine does not have the cluster's ledger, {place.path}")


def open_ledger(cluster: ClusterFile) -> WitnessedLedger:
    """Open the ledger of a cluster without a store. An etcd is first reached when a log is used."""
    assert not cluster.store
    choice = cluster.ledger
    if isinstance(choice, SharedDirectory):
        return DirectoryLedger(Path(choice.path))
    # TLS takes long to import, and most runs never need it.
    from qshard.storage.etcd.access import site_client
    from qshard.storage.etcd.gate import GatedClient, serving_key
    from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
    from qshard.storage.etcd.voters import Voters

    if isinstance(choice, SiteEtcd):
        return EtcdLedger(site_client(choice, cluster.timeouts.ledger_s), choice.prefix)
    return EtcdLedger(GatedClient(cluster, serving_key(cluster)), OWN_PREFIX, Voters(cluster))
