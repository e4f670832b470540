"""`qshard cluster import OLD_FILE`: copying another cluster's runs into a store.

The old cluster is only read. The import may be killed and repeated.
"""

import logging
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from qshard.cluster.etcd.importing import ImportReport, merge_lease
from qshard.errors import InputError
from qshard.storage.backends import open_any_ledger, require_reachable, shared_shards
from qshard.storage.containment import RunCopy
from qshard.storage.disk import disk_access
from qshard.storage.ledger import LEASE_LOG, DamagedError, UnavailableError
from qshard.storage.manifest import identity_of
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.run_import import RunImport
from qshard.storage.shard_files import verify_shards
from qshard.storage.state import StoredState
from qshard.storage.view import NoSuchRunError
from qshard.wire.cluster_file import ClusterFile, read_cluster_file

_CHUNK_BYTES = 4 << 20

log = logging.getLogger("qshard.api")


def import_cluster(cluster: ClusterFile, old_path: Path) -> ImportReport:
    """Add the runs of the cluster with this file, their amplitudes, and its queue."""
    if not cluster.store:
        raise InputError(
            f"{old_path} is no folder, and a whole cluster can be imported only into a store. "
            "Make one with: qshard cluster init --store"
        )
    require_reachable(old := read_cluster_file(old_path))
    report = ImportReport([], {}, [])
    with closing(open_any_ledger(old)) as source, closing(open_any_ledger(cluster)) as target:
        try:
            names = sorted(source.run_logs())
        except UnavailableError as error:
            advice = f". If that cluster is down, import its data folder, {old.data_folder}"
            raise InputError(f"{error}{advice * bool(old.members)}") from error
        runs = RunImport(target, f"the cluster of {old_path}", deletions="undone")
        for name in names:
            try:
                copy = RunCopy(source.run_log(name))
            except NoSuchRunError:
                continue
            except (DamagedError, InputError) as error:
                report.unread[name] = str(error)
                continue
            report.runs.append(imported := runs.add(name, copy))
            kept = RunCopy(target.run_log(imported.kept_as))
            if losses := kept.losses():
                report.unread[name] = "; ".join(losses)
            shards = shared_shards(cluster, imported.kept_as)
            states = [saved.state for saved in kept.entry.vectors.values() if saved.state.attempt]
            if shards and identity_of(kept.spec) == identity_of(copy.spec):
                homes = _homes_of(old, name)
                states = [state for state in states if not _copy_state(state, homes, shards)]
            elif not imported.is_change:
                continue
            if states:
                advice = "qshard verify --repair computes them"
                log.warning("%s lacks amplitudes. %s.", imported.kept_as, advice)
        if not (report.runs or report.unread):
            raise InputError(
                f"the cluster of {old_path} has no run, so nothing was imported. If it should have "
                "some, check that this machine has its ledger mounted"
            )
        merge_lease(target, source.cluster_log(LEASE_LOG), report.runs, takes_drains=False)
    return report


def _homes_of(cluster: ClusterFile, run: str) -> list[FilePlace]:
    """List where this machine may find a run's shard files."""
    if shared := shared_shards(cluster, run):
        return [shared]
    return [DiskPlace(node / run) for node in sorted(Path(cluster.data_folder).glob("*/shards"))]


def _copy_state(state: StoredState, homes: Sequence[FilePlace], target: FilePlace) -> bool:
    """Give `target` a state's files, unless it has them. False if some cannot be found."""
    if not verify_shards(target, state):
        return True
    sources: dict[str | None, FilePlace] = {}
    for home in homes:
        faulty = {fault.shard for fault in verify_shards(home, state)}
        sources |= {each.file: home for each in state.records() if each.shard not in faulty}
    if len(sources) < state.shards:
        return False
    (folder := target / str(state.attempt)).remove()  # What an interrupted import has left.
    with (
        disk_access("copy shard files to", str(folder)),
        folder.filling(),
        suppress(FileNotFoundError),  # A cluster that still runs removes its older saves.
    ):
        for name, home in sources.items():
            _copy_file(home / str(name), target / str(name))
        return True
    folder.remove()
    return False


def _copy_file(source: FilePlace, target: FilePlace) -> None:
    chunk = memoryview(bytearray(_CHUNK_BYTES))
    with source.reading(lambda: None) as file, target.writing(lambda: None) as write:
        while count := file.readinto(chunk):
            write(chunk[:count])
