"""`qshard cluster import OLD_FILE`: copying another cluster's runs into a store.

The old cluster is only read. The import may be killed and repeated.
"""

from contextlib import closing, suppress
from pathlib import Path

from qshard.cluster.client.local_witnesses import doubt_about
from qshard.cluster.etcd.importing import ImportReport, merge_lease, steps_in_doubt
from qshard.errors import InputError
from qshard.procedures.kinds import vectors_read_by
from qshard.storage.backends import open_any_ledger, require_reachable, shared_shards
from qshard.storage.containment import RunCopy
from qshard.storage.ledger import LEASE_LOG, DamagedError, Ledger, UnavailableError
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.retention import attempt_order
from qshard.storage.run_import import ImportedRun, LackingFilesError, RunImport, abandoned_attempts
from qshard.storage.shard_files import verify_shards
from qshard.storage.state import StateContent, StoredState
from qshard.storage.state_copies import copy_state
from qshard.storage.tally import LogTally
from qshard.storage.view import NoSuchRunError
from qshard.wire.cluster_file import ClusterFile, read_cluster_file

_TRIES = 3
"""For a run that replaces its amplitudes while they are copied."""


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
            names = sorted({*source.run_logs(), *_tallied_names(old)})
        except UnavailableError as error:
            advice = f". If that cluster is down, import its data folder, {old.data_folder}"
            raise InputError(f"{error}{advice * bool(old.members)}") from error
        if doubt := doubt_about(source, old):
            report.unread[str(old_path)] = f"its ledger may lack the latest steps, since {doubt}"
        move = _Move(old, cluster, source, target, f"the cluster of {old_path}")
        for name in names:
            imported, problems = move.bring(name)
            report.runs.extend(filter(None, [imported]))
            if problems:
                report.unread[name] = "; ".join(problems)
        for name, source_name in move.stranded_readers().items():
            report.unread.setdefault(
                name, f"it reads a state that {source_name} no longer has here"
            )
        if not (report.runs or report.unread):
            raise InputError(
                f"the cluster of {old_path} has no run, so nothing was imported. If it should have "
                "some, check that this machine has its ledger mounted"
            )
        merge_lease(target, source.cluster_log(LEASE_LOG), report.runs, takes_drains=False)
    return report


class _Move:
    """Brings one cluster's runs into another, and finds what did not arrive."""

    def __init__(
        self, old: ClusterFile, new: ClusterFile, source: Ledger, target: Ledger, origin: str
    ) -> None:
        self._old, self._new, self._source, self._target = old, new, source, target
        self._runs = RunImport(
            target, origin, deletions="undone", copy_state=self._copy, has_files=self._has_files
        )
        self._whole: set[tuple[str, str]] = set()
        """The runs and attempts whose files have been seen to be in the new cluster."""
        self._left_behind: set[StateContent] = set()
        self._arrived: set[StateContent] = set()
        self._read: list[tuple[str, str, StateContent]] = []
        """Each reader, with the name of its source and the state."""

    def bring(self, name: str) -> tuple[ImportedRun | None, list[str]]:
        """Import one run. Return what became of it, and what it lacks."""
        imported, problems, attempts = None, [], None
        for _ in range(_TRIES):
            try:
                copy = RunCopy(self._source.run_log(name))
            except NoSuchRunError:
                break
            except (DamagedError, InputError) as error:
                return imported, [str(error)]
            if attempts == (attempts := copy.entry.attempts):
                break
            try:
                added = self._runs.add(name, copy)
            except LackingFilesError as error:
                problems = [f"{error}. {self._advice}"]
                continue
            imported = imported if imported and imported.kept_as == added.kept_as else added
            imported = imported._replace(step=added.step)
            if not (problems := self._lacks(name, copy, added.kept_as)):
                break
        return imported, problems

    def stranded_readers(self) -> dict[str, str]:
        """Find the runs that read a state which the old cluster has, and the new one lacks."""
        lacking = self._left_behind - self._arrived
        return {reader: source for reader, source, content in self._read if content in lacking}

    def _lacks(self, name: str, copy: RunCopy, kept_as: str) -> list[str]:
        """Give an imported run the files that it still lacks, and name all that is missing."""
        kept = RunCopy(self._target.run_log(kept_as))
        problems = [*kept.losses(), *filter(None, [steps_in_doubt(copy, kept)])]
        theirs = {state.file_hashes: state for state in copy.entry.states if state.attempt}
        copied = [
            self._copy(name, kept_as, theirs[own.file_hashes], own.attempt)
            for own in kept.entry.states
            if own.attempt and own.file_hashes in theirs
        ]
        if not all(copied):
            problems.append(f"{kept_as} lacks amplitudes that could not be copied. {self._advice}")
        if shards := shared_shards(self._new, kept_as):
            for attempt in abandoned_attempts(kept.entry, shards.names()):
                (shards / attempt).remove()
        self._left_behind |= {state.content for state in copy.entry.states}
        self._arrived |= {state.content for state in kept.entry.states}
        with suppress(InputError):  # A later release's kind of run.
            self._read += [(name, x.run, x.state.content) for x in vectors_read_by(copy.spec)]
        return problems

    @property
    def _advice(self) -> str:
        repair = "qshard verify --repair computes them again"
        if not self._new.shares_shards:
            return f"This store saves on its nodes, so {repair}"
        if self._old.shares_shards:
            return f"They are damaged or missing there, so {repair}"
        return f"Repeat the import on each machine that has some, or {repair}"

    def _has_files(self, name: str, run: RunCopy) -> bool:
        """Tell whether a run here has a vector to lose. On nodes, it has only what it has saved."""
        states = [saved.state for saved in run.entry.vectors.values()]
        if shards := shared_shards(self._new, name):
            return any(not verify_shards(shards, state) for state in states)
        imported = max((x.epoch for x in run.events() if x.kind == "imported"), default=0)
        return any((attempt_order(x.attempt or "") or (0, 0))[0] > imported for x in states)

    def _copy(self, name: str, kept_as: str, state: StoredState, attempt: str) -> bool:
        if (kept_as, attempt) not in self._whole:
            shards = shared_shards(self._new, kept_as)
            if not (shards and copy_state(state, _homes_of(self._old, name), shards, attempt)):
                return False
            self._whole.add((kept_as, attempt))
        return True


def _tallied_names(cluster: ClusterFile) -> list[str]:
    """List the runs that a ledger folder has had, so that one whose folder is missing is named."""
    folder = cluster.shared_directory
    return LogTally.names_in(Path(folder.path)) if folder else []


def _homes_of(cluster: ClusterFile, run: str) -> list[FilePlace]:
    """List where this machine may find a run's shard files."""
    if shared := shared_shards(cluster, run):
        return [shared]
    return [DiskPlace(node / run) for node in sorted(Path(cluster.data_folder).glob("*/shards"))]
