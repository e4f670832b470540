"""Reading the ledger from the files of stopped members, which are left as they are."""

import logging
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

from cryptography import x509

from qshard.cluster.coordinator.alarm import OVERRIDE_LOG, read_override
from qshard.cluster.coordinator.witnesses import mark_of
from qshard.cluster.etcd import witness
from qshard.cluster.etcd.importing import readable_copies
from qshard.cluster.etcd.labels import MEMBER_FOLDER
from qshard.cluster.etcd.launch import AUTHORITY_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.sealed import describe, held_folders
from qshard.cluster.etcd.sources import Folder, furthest, ledgers_in
from qshard.cluster.etcd.stored_folders import in_histories, open_history
from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.cluster.node.identity import living_nodes
from qshard.errors import InputError
from qshard.storage.containment import RunCopy
from qshard.storage.disk import disk_access
from qshard.storage.etcd.access import peer_urls
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.ledger import Log, UnavailableError
from qshard.wire.certificates import authority_pem
from qshard.wire.cluster_file import ClusterFile

_DISAGREEMENT = "the files of etcd's members differ, and too few agree. Start the cluster"

log = logging.getLogger("qshard.api")


class StoppedLedger:
    """The ledger in the node folders of a cluster's `data_folder`, until `stack` is closed."""

    def __init__(self, cluster: ClusterFile, stack: ExitStack) -> None:
        self._data_folder = cluster.data_folder
        self._opened: dict[StoredHistory, OldLedger] = {}
        self.find = cache(self._find)
        errors: list[str] = []
        for folders in in_histories(_members_of(cluster)):
            if any(_has_imported(later, folders) for later in self._opened):
                continue
            history = open_history(folders, stack, cluster.timeouts)
            if history.ledger and history.has_served:
                self._opened[history] = history.ledger
            else:
                errors += history.errors.values()
        if not self._opened:
            raise UnavailableError(errors[0] if errors else "etcd never finished its first start")
        self._latest, old = next(iter(self._opened.items()))
        log.info("Reading the etcd member in %s.", old.folder)
        cause = _cause_for_doubt(cluster, self._latest, old)
        if errors and not cause:
            cause = f"other files could not be opened ({errors[0]})"
        self.doubt = cause and (
            f"the copy in {old.folder} may lack the latest steps and runs: {cause}. To be sure, "
            f"start the cluster, or gather all coordinators' node folders in {cluster.data_folder}"
        )
        """Why any run may lack confirmed steps. Empty if the files are shown to be complete."""

    def _find(self, name: str) -> tuple[Log, str]:
        """A name's log in the copy whose run contains all the others', and any cause for doubt."""
        latest = self._opened[self._latest]
        doubt = "" if latest.has_majority(name) else _DISAGREEMENT
        runs: dict[StoredHistory, RunCopy] = {}
        for history, old in self._opened.items():
            # A backup of the same generation is no reason to bring a deleted run back.
            if runs or history is self._latest or history.generation != self._latest.generation:
                for run in readable_copies(old, name):
                    best = runs.setdefault(history, run)
                    if run is not best and run.contains(best) and not best.contains(run):
                        runs[history] = run
        if not runs:
            return latest.agreed.run_log(name), doubt
        for history, run in runs.items():
            if all(other is run or run.contains(other) for other in runs.values()):
                return run.name_log, self._doubt_about_forks(history, runs) or doubt
        folders = " and ".join(sorted(self._opened[history].folder for history in runs))
        raise InputError(
            f"{folders} hold different histories of {name}, as after a restore. Start the cluster, "
            f"or move the folders that you do not mean out of {self._data_folder}"
        )

    def _doubt_about_forks(self, chosen: StoredHistory, runs: dict[StoredHistory, RunCopy]) -> str:
        """Say so if the chosen run is longer than that of a history which may be the cluster's.

        Up to 0.3.0 a restored folder stayed in its generation, so it cannot be told from a backup.
        """
        for history, old in self._opened.items():
            is_fork = history.generation != chosen.generation
            is_fork |= history is not chosen and not history.folders[0].keeps_record
            if is_fork and not (history in runs and runs[history].contains(runs[chosen])):
                return (
                    f"it is the run in {self._opened[chosen].folder}, and {old.folder} has gone on "
                    "without some of it, as after a restore. Start the cluster, or move the "
                    f"folders that you do not mean out of {self._data_folder}"
                )
        return ""


def _has_imported(history: StoredHistory, folders: list[Folder]) -> bool:
    """Tell whether a history holds all that these folders of another generation do."""
    is_named = folders[0].generation in history.record.imported
    return is_named and all(folder.is_held_by(history.record) for folder in folders)


def _members_of(cluster: ClusterFile) -> list[Folder]:
    """The folders of the members that last ran with its secret, or else at its addresses."""
    data_folder, addresses = Path(cluster.data_folder), peer_urls(cluster)
    with disk_access("list", data_folder):
        members = sorted(data_folder.glob(f"*/{MEMBER_FOLDER}"))
    found = (MemberDisk(member, data.name) for member in members for data in held_folders(member))
    stored = {disk: describe(disk) for disk in found if disk.has_log() or disk.applied_index()}
    disks = [disk for disk in stored if _has_secret(disk, cluster)] or [
        disk for disk in stored if stored[disk].address in addresses
    ]
    if not disks:
        others = [f" {disk.folder} last ran with another secret and address." for disk in stored]
        raise InputError(
            f"no node in {data_folder} has this cluster's etcd files.{''.join(others[:1])} Run "
            "this on a coordinator's machine, with the cluster file that its node had"
        )
    if running := sorted(living_nodes(data_folder).keys() & {d.folder.parent.name for d in disks}):
        raise InputError(
            f"the node {running[0]} is running, and etcd's files cannot be copied while they "
            "change. Leave out --offline, or end the node first"
        )
    folders = [stored[disk] for disk in disks]
    if len(ledgers := ledgers_in(folders)) > 1:
        places = {folder.ledger: folder.path for folder in folders if folder.ledger in ledgers}
        raise InputError(
            f"{' and '.join(places.values())} hold different ledgers. Move the nodes' folders "
            f"that you do not mean out of {data_folder}"
        )
    return folders


def _has_secret(disk: MemberDisk, cluster: ClusterFile) -> bool:
    """Whether a member's certificates, which it writes at each start, follow from this secret."""
    with suppress(OSError, ValueError):
        texts = (disk.folder / AUTHORITY_FILE).read_bytes(), authority_pem(cluster.key)
        stored, wanted = (x509.load_pem_x509_certificate(text).public_key() for text in texts)
        return stored == wanted
    return False


def _witnesses_of(cluster: ClusterFile, old: OldLedger) -> dict[str, witness.Testimony]:
    """Read what the node folders remember, but for what a coordinator would not heed.

    If none has the mark of this file's secret, the cluster had another, and all marks count.
    """
    files = sorted(Path(cluster.data_folder).glob(f"*/{witness.HIGH_WATER_FILE}"))
    heard, own = {path.parent.name: witness.recall(path) for path in files}, mark_of(cluster)
    if any(seen.cluster == own for seen in heard.values()):
        heard = {node: seen for node, seen in heard.items() if seen.cluster in ("", own)}
    silenced_before = 0
    with suppress(UnavailableError):
        silenced_before = read_override(old.agreed.cluster_log(OVERRIDE_LOG)).value or 0
    return {node: seen for node, seen in heard.items() if seen.stamp >= silenced_before}


def _cause_for_doubt(cluster: ClusterFile, history: StoredHistory, old: OldLedger) -> str:
    """Why these files may be behind. A member cannot know what the others did after it stopped."""
    newest, errors = furthest(history.folders), list(history.errors.values())
    shown = old.proven if old.high_water >= newest.high_water else newest.high_water
    for node, seen in _witnesses_of(cluster, old).items():
        if not seen.is_covered_by(history.record, shown):
            return f"the node {node} has seen later entries"
    here, voters = len(history.folders), len(newest.members or cluster.coordinators)
    if here < voters:
        return f"this machine has the files of only {here} of etcd's {voters} members"
    if 2 * sum(folder.is_damaged for folder in history.folders) > voters:
        return "its log is damaged" if voters == 1 else "most members' logs are damaged"
    if old.high_water < newest.high_water:
        return f"the newest log is of no use{''.join(f' ({error})' for error in errors[:1])}"
    if 2 * (here - len(errors)) <= voters:
        return f"too few members' files could be opened ({errors[0]})"
    return ""
