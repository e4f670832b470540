"""`qshard cluster import`: adding the runs in backups and superseded folders to a cluster."""

from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from qshard.cluster.coordinator.sharing import is_unshared
from qshard.cluster.etcd.importing import ImportReport, import_ledger
from qshard.cluster.etcd.sealed import describe
from qshard.cluster.etcd.sources import Folder, furthest
from qshard.cluster.etcd.stored_folders import disks_under, in_histories, open_history
from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.errors import InputError
from qshard.storage.backends import open_any_ledger, open_ledger, require_reachable
from qshard.storage.etcd.gate import GatedClient, serving_key
from qshard.storage.etcd.generation_record import GenerationRecord, read_record, update_record
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import ClusterFile


def require_clusters_ledger(cluster: ClusterFile) -> None:
    """Refuse a ledger folder that is not the coordinators', such as an empty mount point."""
    require_reachable(cluster)
    if not (folder := cluster.shared_directory):
        return
    ledger = open_ledger(cluster)
    if not ledger.cluster_log("leader").entries() or is_unshared(cluster, ledger):
        raise InputError(
            f"{folder.path} on this machine is not a ledger that the cluster uses. Check "
            "that it is mounted and that the cluster runs, or import on a coordinator's machine"
        )


def import_folders(cluster: ClusterFile, folders: Sequence[Path]) -> ImportReport:
    """Import all members' files that these folders hold, whatever was imported before."""
    require_reachable(cluster)
    disks = {disk.data: disk for folder in folders for disk in disks_under(folder)}
    whole, has_ledger = ImportReport([], {}, []), False
    for group in in_histories(list(map(describe, disks.values()))):
        with ExitStack() as stack:
            history = open_history(group, stack, cluster.timeouts)
            if history.ledger and history.has_served:
                report, has_ledger = _import_history(cluster, history, history.ledger), True
                whole.runs.extend(report.runs)
                whole.unread.update(report.unread)
                whole.missed.extend(report.missed)
                if lack := _shortfall(history):
                    whole.unread[furthest(group).path] = lack
        whole.unread.update(history.errors)
    if not (has_ledger or whole.unread):
        raise InputError("the etcd in these folders has never served, so nothing was imported")
    return whole


def _shortfall(history: StoredHistory) -> str:
    """Say why the folders may hold steps that were not read, if they may."""

    def name(*folders: Folder) -> str:
        return " and ".join(folder.path for folder in folders)

    has_no_sound_log = all(folder.is_damaged for folder in history.opened)
    return history.shortfall(name) or "its log is damaged, and may go further" * has_no_sound_log


def _import_history(cluster: ClusterFile, history: StoredHistory, old: OldLedger) -> ImportReport:
    """Import one generation. The cluster's own etcd records that, for the nodes that miss it."""
    with closing(open_any_ledger(cluster)) as ledger:
        ledger.forget_lost_names(old.names())
        if not cluster.members:
            return import_ledger(ledger, old, deletions="undone")

        def extended(record: GenerationRecord | None) -> GenerationRecord:
            if not (record and before and record.generation == before.generation):
                raise UnavailableError("etcd was restarted during the import. Import again")
            return record.extended(history.reached()).lacking(*history.record.incomplete)

        with closing(GatedClient(cluster, serving_key(cluster))) as client:
            before = read_record(client)
            report = import_ledger(ledger, old, deletions="undone")
            if not (report.unread or history.errors or _shortfall(history)):
                update_record(client, extended, client.gate)
        return report
