"""Opens a cluster file's ledger, and the amplitudes that its machines share."""

from pathlib import Path

from qshard.errors import InputError
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import Ledger, UnavailableError, WitnessedLedger
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.shard_label import require_shard_label
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.bucket_place import BucketPlace
from qshard.storage.store.folder import FolderStore
from qshard.storage.store.opening import open_bucket, open_store, require_store
from qshard.wire.cluster_file import ClusterFile, SharedDirectory, SiteEtcd


def require_reachable(cluster: ClusterFile) -> None:
    """Refuse a ledger that is a folder which this machine does not have, or a wrong store."""
    if cluster.store:
        require_store(cluster.store, open_store(cluster.store, cluster.timeouts))
    if (place := cluster.shared_directory) and not Path(place.path).is_dir():
        raise InputError(f"this machine does not have the cluster's ledger, {place.path}")


def require_shard_place(cluster: ClusterFile) -> None:
    """Raise `UnavailableError` unless this machine finds the place that all share for amplitudes.

    Only then may files be written there, or be taken for missing.
    """
    try:
        if (store := cluster.store) and cluster.shares_shards:
            if open_store(store, cluster.timeouts).read_label() != store.identity:
                advice = "Is the endpoint right?" if store.is_bucket else "Is it mounted?"
                raise UnavailableError(f"{store.location} is not the cluster's store. {advice}")
        elif cluster.shard_folder:
            require_shard_label(Path(cluster.shard_folder))
    except UnavailableError as error:  # Whatever its number, it is no lasting limit of the machine.
        raise UnavailableError(str(error)) from None


def keep_ledgers_room(cluster: ClusterFile) -> None:
    """Raise `UnavailableError` if amplitudes have left a store's ledger too little room."""
    if (store := cluster.store) and cluster.shard_folder:
        FolderStore(Path(store.location), store.identity).keep_reserve()
    elif store and store.has_shards_in_bucket:
        bucket = open_bucket(store.location, cluster.timeouts.silence_s)
        BucketStore(bucket, store.identity).keep_reserve()


def shards_in_bucket(cluster: ClusterFile, run: str) -> FilePlace | None:
    """Find a run's amplitudes, or with no name the folder of all runs', if a bucket has them."""
    if not (cluster.store and cluster.store.has_shards_in_bucket):
        return None
    bucket = open_bucket(cluster.store.location, cluster.timeouts.silence_s)
    return BucketPlace(bucket, "shards", cluster.timeouts.silence_s) / run


def shared_shards(cluster: ClusterFile, run: str) -> FilePlace | None:
    """Find where all machines reach a run's amplitudes. None if they are on the nodes' disks."""
    folder = cluster.shard_folder
    return DiskPlace(Path(folder, run)) if folder else shards_in_bucket(cluster, run)


def open_any_ledger(cluster: ClusterFile) -> Ledger:
    return open_store(cluster.store, cluster.timeouts) if cluster.store else open_ledger(cluster)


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
