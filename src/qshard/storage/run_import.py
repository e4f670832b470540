"""Adding a run from another ledger to one that is in use, without losing either's history.

Objects and amplitudes are written first, under names that follow from their content. One compare
and swap then makes the change, so an import may be killed, repeated, or raced by a leader or
another import.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Literal, NamedTuple, TypeAlias

from msgspec.structs import replace

from qshard import codec
from qshard.errors import InputError, QshardError
from qshard.faults import fault_point
from qshard.storage.containment import RunCopy, origin_of
from qshard.storage.envelope import put_blob, unwrap, wrap
from qshard.storage.history import StoredEvent, page_name
from qshard.storage.kept_states import with_attempts, with_readers_of
from qshard.storage.ledger import DamagedError, FencedError, Ledger, Log
from qshard.storage.manifest import Activity, Name, RunEntry, identity_of
from qshard.storage.names import RunName, deleted_under, has_deleted
from qshard.storage.retention import UNMARKED, attempt_in_copy, attempt_order
from qshard.storage.state import StoredState
from qshard.storage.view import NoSuchRunError, entries_in

ImportOutcome: TypeAlias = Literal["present", "copied", "advanced", "mended", "forked", "deleted"]
"""The ledger had the run, none of it, its start, gaps in it, another history, or deleted it."""
Deletions: TypeAlias = Literal["undone", "kept", "kept by name"]
"""A deleted run comes back, stopped; stays deleted; or also bars other runs from its name."""
CopyState: TypeAlias = Callable[[str, str, StoredState, str], bool]
"""Copies a state's files from the run of one name to an attempt in that of another, if it can."""
HasFiles: TypeAlias = Callable[[str, RunCopy], bool]
"""Tells whether the ledger's run of this name has files of the vectors that its entry names."""

_WAITING_STATES = "queued", "running", "refused"
_FORK = re.compile(r"(\.fork[0-9]+)+$")
_LONGEST_STEM = 90
_RACES = 20
"""After losing this many in a row to the commits of a run, an import has its leader step down."""
_EPOCHS_AHEAD = 1000
"""Files for a run that goes on are named for a much later epoch, so that it does not prune them."""


class LackingFilesError(QshardError):
    """A run would give up its saved vectors for some whose files cannot be copied."""


class ImportedRun(NamedTuple):
    """What became of one run."""

    name: str
    """In the old ledger."""
    kept_as: str
    outcome: ImportOutcome
    step: int
    """The old copy's last."""

    @property
    def is_change(self) -> bool:
        return self.outcome not in ("present", "deleted")

    def __str__(self) -> str:
        what = {
            "present": "the ledger has that already",
            "copied": "it was copied",
            "advanced": "the ledger had only an earlier part, and now has all of it",
            "mended": "the ledger had lost some of those steps, and now has them",
            "forked": "the ledger has another history under that name, so this one is kept stopped",
            "deleted": "the ledger has deleted such a run, so only cluster import adds it",
        }[self.outcome]
        where = f" as {self.kept_as}" if self.kept_as != self.name else ""
        return f"{self.name} was at step {self.step}: {what}{where}"


class RunImport:
    """Imports runs into `ledger`. `source` says in their notices where they came from.

    `end_term` makes the leader stop committing for a moment. `deleted_in_source` gives the
    identities that the source itself has deleted under a name. Without `copy_state` the runs'
    files stay where they are.
    """

    def __init__(
        self,
        ledger: Ledger,
        source: str,
        deletions: Deletions = "kept",
        end_term: Callable[[], None] = lambda: None,
        deleted_in_source: Callable[[str], set[str]] = lambda _: set(),
        copy_state: CopyState | None = None,
        has_files: HasFiles = lambda *_: True,
    ) -> None:
        self._ledger, self._source, self._deletions = ledger, source, deletions
        self._end_term, self._deleted_in_source = end_term, deleted_in_source
        self._copy_state, self._has_files = copy_state, has_files
        self._names: defaultdict[str, set[str]] = defaultdict(set)
        for name in ledger.run_logs():
            self._names[_stem(name)].add(name)

    def add(self, name: str, old: RunCopy, is_own: bool = False) -> ImportedRun:
        """Change the ledger until one of its runs contains `old`.

        If that `is_own`, the ledger's run of this name, another run must contain it.
        """
        outcome: ImportOutcome = "present"
        while True:
            # In this order, a rival that adds the run is either seen or takes the same name.
            free_name, vacant = self._free_name(name)
            kin = self._kin(name)
            if is_own:
                kin.pop(name, None)
            for kept_as, live in kin.items():
                if live.contains(old):
                    _copy_blobs(old, live.blob_names, live.log)
                    return ImportedRun(name, kept_as, outcome, old.step)
            with suppress(FencedError, NoSuchRunError):
                if behind := [kept_as for kept_as, live in kin.items() if old.can_replace(live)]:
                    outcome = self._advance(name, old, behind[0], kin[behind[0]])
                    continue
                if outcome != "mended" and any(_mend(live, old) for live in kin.values()):
                    outcome = "mended"
                    continue
                was_deleted = self._was_deleted(name, old, is_fork=free_name != name)
                if was_deleted and self._deletions != "undone":
                    return ImportedRun(name, name, "deleted", old.step)
                outcome = self._create(name, old, free_name, vacant, was_deleted)

    def _was_deleted(self, name: str, old: RunCopy, is_fork: bool) -> bool:
        """Tell whether the ledger has deleted this run, or a fork that was made of it.

        A fork whose deletion the source shows too does not count, since the run has outlived it.
        """
        if has_deleted(self._ledger.run_log(name), old.spec):
            return True
        mark = "" if self._deletions == "kept by name" else _origin_mark(old)
        for candidate in self._names[_stem(name)] if is_fork or mark else [name]:
            deleted = deleted_under(self._ledger.run_log(candidate))
            if mark and deleted:
                deleted -= self._deleted_in_source(candidate)
            if any(identity.startswith(mark) for identity in deleted):
                return True
        return False

    def _kin(self, name: str) -> dict[str, RunCopy]:
        """The readable runs under this name, and under those that its forks get."""
        runs = {}
        for candidate in dict.fromkeys([name, *sorted(self._names[_stem(name)])]):
            with suppress(DamagedError, InputError):
                runs[candidate] = RunCopy(self._ledger.run_log(candidate))
        return runs

    def _advance(self, old_name: str, old: RunCopy, kept_as: str, live: RunCopy) -> ImportOutcome:
        """Replace a run by one that contains it. The new epoch shuts out whoever trains it.

        Pages and files are copied once. Raises `FencedError` if the run is then no longer
        contained, or has pruned files that its new entry would name.
        """
        copied = self._written_to(live.log, old, live)
        if old.has_same_work(live):
            copied = _with_own_vectors(copied, live.entry)
        own = {state.attempt or "" for state in copied.states} & live.entry.attempts
        if self._copy_state:
            epoch = (max(live.next_epoch, old.next_epoch) // _EPOCHS_AHEAD + 2) * _EPOCHS_AHEAD
            mark = UNMARKED if live.log is live.name_log else identity_of(live.spec)
            rename = partial(attempt_in_copy, identity=mark, epoch=epoch)
            with_files, is_whole = self._with_files(old_name, kept_as, copied, rename, own)
            if not (is_whole or old.manifest) and self._has_files(kept_as, live):
                raise LackingFilesError(
                    f"its amplitudes could not be copied, so {kept_as} keeps its own, and stays at "
                    f"step {live.step} of {old.step}"
                )
            if with_files.attempts != copied.attempts:
                copied = replace(with_files, epoch=epoch + 1)
        fault_point("import.advancing")
        races = 0
        while old.still_contains(live):
            has_pruned = (
                not own <= live.entry.attempts or old.epoch < copied.epoch <= live.next_epoch
            )
            if self._copy_state and has_pruned:
                break
            with suppress(FencedError):
                live.replace_with(self._advanced(old_name, old, kept_as, live, copied))
                return "advanced"
            if (races := races + 1) % _RACES == 0:
                self._end_term()
        raise FencedError(f"{kept_as} has changed during its import")

    def _with_files(
        self, name: str, kept_as: str, entry: RunEntry, rename: Callable[[str], str], own: set[str]
    ) -> tuple[RunEntry, bool]:
        """Copy all but the `own` attempts. Return the entry that names them, and if all came."""
        if not self._copy_state:
            return entry, True
        states = {x.attempt: x for x in entry.states if x.attempt and x.attempt not in own}
        names = {attempt: rename(attempt) for attempt in states}
        copied = [self._copy_state(name, kept_as, states[each], names[each]) for each in states]
        return with_attempts(entry, names), all(copied)

    def _advanced(
        self, old_name: str, old: RunCopy, kept_as: str, live: RunCopy, entry: RunEntry
    ) -> RunEntry:
        """Make the entry that follows the live run's, from the old run's copied `entry`."""
        message = f"{self._source} had step {old.step} of this run, and the ledger step {live.step}"
        if old.has_same_work(live):
            entry = _with_own_work(entry, live)
        entry = _with_notice(with_readers_of(live.entry, entry), message, old)
        spec = replace(entry.spec, identity=live.spec.identity, origin=live.spec.origin)
        # That a fork was stopped is no order, so it does not pass from one name to another.
        has_new_orders = old.entry.receipts.length > live.entry.receipts.length
        activity = entry.activity
        if _FORK.search(old_name) and not has_new_orders:
            activity = live.activity
        if live.spec.origin and spec.identity != old.spec.identity:
            activity = activity if live.activity.state in _WAITING_STATES else _stopped(activity)
        return replace(
            entry,
            spec=spec,
            epoch=max(live.next_epoch, old.next_epoch, entry.epoch),
            term=max(live.entry.term, entry.term),
            activity=activity,
        )

    def _free_name(self, name: str) -> tuple[str, Name]:
        """Take this name if no run has it, and otherwise its forks' first free name."""
        forks = (f"{_stem(name)}.fork{number}" for number in count(1))
        candidate = name
        while True:
            self._names[_stem(name)].add(candidate)
            with suppress(DamagedError, InputError):
                if not (vacant := RunName(self._ledger.run_log(candidate)).read()).identity:
                    return candidate, vacant
            candidate = next(forks)

    def _create(
        self, name: str, old: RunCopy, kept_as: str, vacant: Name, was_deleted: bool
    ) -> ImportOutcome:
        """Store a run under a free name. It is stopped if that is not its own, or it was deleted.

        A run that this ledger has deleted gets a new identity, since a deletion holds for ever.
        """
        outcome: ImportOutcome = "copied" if kept_as == name else "forked"
        message = f"in {self._source}, {ImportedRun(name, kept_as, outcome, old.step)}"
        spec, activity = old.spec, old.activity
        if outcome == "forked" or was_deleted:
            spec = replace(
                spec, identity=_new_identity(old, kept_as, vacant), origin=origin_of(spec)
            )
            activity = replace(_stopped(activity), message=message)

        def write_run(log: Log) -> None:
            log.require_room()
            entry = _with_notice(self._written_to(log, old), message, old)
            rename = partial(attempt_in_copy, identity=identity_of(spec))
            entry, _ = self._with_files(name, kept_as, entry, rename, set())
            entry = replace(entry, spec=spec, activity=activity, epoch=old.next_epoch)
            with suppress(FencedError):  # An earlier try got this far.
                entries_in(log).store(entry)

        RunName(self._ledger.run_log(kept_as)).fill(vacant.vacancy, identity_of(spec), write_run)
        return outcome

    def _written_to(self, log: Log, old: RunCopy, live: RunCopy | None = None) -> RunEntry:
        """Copy a run's objects to `log`, and return its entry with the names that they have there.

        The log may have pages of another history, so these get a suffix of their own.
        The `live` run that it replaces gives the pages of answers that it has lost.
        """
        entry = old.entry
        suffix = f"-{codec.content_hash(codec.encode(entry))[:16]}"
        _copy_blobs(old, old.blob_names, log)
        copied = {name: replace(series, suffix=suffix) for name, series in old.series.items()}
        for name, series in old.series.items():
            for page in range(series.pages):
                can_lend = live and name == "answers" and page < live.entry.answers.pages
                for run in filter(None, (old, live if can_lend else None)):
                    item, new_item = (page_name(name, x[name], page) for x in (run.series, copied))
                    with suppress(DamagedError):  # The gap stays, and `verify` names it.
                        rows = unwrap(run.log, item, run.log.get(item))
                        log.put(new_item, wrap(new_item, rows), twice=True)
                        break
        return replace(entry, change="epoch", **copied)


def abandoned_attempts(entry: RunEntry, names: Iterable[str]) -> list[str]:
    """Pick out the files of an import that the run has overtaken, which it would never prune."""
    orders = {name: attempt_order(name) or (0, 0) for name in names}
    return [name for name, (epoch, _) in orders.items() if epoch > entry.epoch + _EPOCHS_AHEAD // 2]


def _with_notice(entry: RunEntry, message: str, old: RunCopy) -> RunEntry:
    """Add an import's notice. Not through `extended`: pages get only rows that were committed."""
    event = partial(StoredEvent, step=entry.steps.length, epoch=entry.epoch)
    damage = (event("damage", f"{x}. Going on from step {old.step}") for x in old.lost_entries)
    recent = *entry.events.recent, *damage, event("imported", message)
    return replace(entry, events=replace(entry.events, recent=recent))


def _with_own_vectors(entry: RunEntry, own: RunEntry) -> RunEntry:
    if _last_saved_step(own) < _last_saved_step(entry):
        return entry
    vectors = {"saved": own.saved, "other_vectors": own.other_vectors, "former": own.former}
    return replace(entry, data=own.data, **vectors)


def _with_own_work(entry: RunEntry, live: RunCopy) -> RunEntry:
    """Keep the files and the history of a run that gains only orders."""
    own = live.entry
    entry = _with_own_vectors(entry, own)
    if not (live.gaps or live.lost_answers):
        entry = replace(entry, steps=own.steps, events=own.events, answers=own.answers)
    return replace(entry, checkpoint=own.checkpoint or entry.checkpoint)


def _last_saved_step(entry: RunEntry) -> int:
    return max((saved.step for saved in entry.vectors.values()), default=-1)


def _stopped(activity: Activity) -> Activity:
    is_waiting = activity.state in _WAITING_STATES
    return (
        replace(activity, state="stopped", coordinator=None, ranks=()) if is_waiting else activity
    )


def _mend(live: RunCopy, old: RunCopy) -> bool:
    """Fill gaps in the live run's steps and answers from the old run. False if that has none."""
    pages = live.lost_pages_in(old)
    for item, rows in pages.items():
        live.log.put(item, wrap(item, codec.encode(rows)), twice=True)
    return bool(pages)


def _copy_blobs(old: RunCopy, names: list[str], log: Log) -> None:
    """Store a problem and plans, where only the old run has an intact copy."""
    for content_hash in names:
        with suppress(DamagedError):
            put_blob(log, old.blob(content_hash))


def _new_identity(old: RunCopy, name: str, vacant: Name) -> str:
    """Make an identity that is the same at each try, so that none leaves anything behind."""
    own_part = codec.content_hash(codec.encode((old.entry, name, vacant.vacancy)))[:10]
    return _origin_mark(old) + own_part


def _origin_mark(old: RunCopy) -> str:
    """Give the digits that begin each identity which an import makes for this run."""
    return codec.content_hash(origin_of(old.spec).encode())[:6]


def _stem(name: str) -> str:
    return _FORK.sub("", _FORK.sub("", name)[:_LONGEST_STEM])
