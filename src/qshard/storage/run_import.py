"""Adding a run from another ledger to one that is in use, without losing either's history.

Objects are written first, under names that follow from their content. One compare and swap then
makes the change, so an import may be killed, repeated, or raced by a leader or another import.
"""

import re
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import Literal, NamedTuple, TypeAlias

from msgspec.structs import replace

from qshard import codec
from qshard.errors import InputError
from qshard.faults import fault_point
from qshard.storage.containment import RunCopy, origin_of
from qshard.storage.envelope import put_blob, unwrap, wrap
from qshard.storage.history import StoredEvent, page_name
from qshard.storage.ledger import DamagedError, FencedError, Ledger, Log
from qshard.storage.manifest import Activity, Name, RunEntry, identity_of
from qshard.storage.names import RunName, deleted_under, has_deleted
from qshard.storage.view import NoSuchRunError, entries_in

ImportOutcome: TypeAlias = Literal["present", "copied", "advanced", "mended", "forked", "deleted"]
"""The ledger had the run, none of it, its start, gaps in it, another history, or deleted it."""
Deletions: TypeAlias = Literal["undone", "kept", "kept by name"]
"""A deleted run comes back, stopped; stays deleted; or also bars other runs from its name."""

_WAITING_STATES = "queued", "running", "refused"
_FORK = re.compile(r"(\.fork[0-9]+)+$")
_LONGEST_STEM = 90
_RACES = 20
"""After losing this many in a row to the commits of a run, an import has its leader step down."""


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
    identities that the source itself has deleted under a name.
    """

    def __init__(
        self,
        ledger: Ledger,
        source: str,
        deletions: Deletions = "kept",
        end_term: Callable[[], None] = lambda: None,
        deleted_in_source: Callable[[str], set[str]] = lambda _: set(),
    ) -> None:
        self._ledger, self._source, self._deletions = ledger, source, deletions
        self._end_term, self._deleted_in_source = end_term, deleted_in_source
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
                if behind := [kept_as for kept_as, live in kin.items() if old.contains(live)]:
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

        The pages are copied once. Raises `FencedError` if the run is then no longer contained.
        """
        copied = self._written_to(live.log, old)
        fault_point("import.advancing")
        races = 0
        while old.still_contains(live):
            with suppress(FencedError):
                live.replace_with(self._advanced(old_name, old, kept_as, live, copied))
                return "advanced"
            if (races := races + 1) % _RACES == 0:
                self._end_term()
        raise FencedError(f"{kept_as} has changed during its import")

    def _advanced(
        self, old_name: str, old: RunCopy, kept_as: str, live: RunCopy, entry: RunEntry
    ) -> RunEntry:
        """Make the entry that follows the live run's, from the old run's copied `entry`."""
        message = f"{self._source} had step {old.step} of this run, and the ledger step {live.step}"
        if old.has_same_work(live):
            entry = _with_own_work(entry, live)
        entry = _with_notice(entry, message)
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
            epoch=max(live.next_epoch, old.next_epoch),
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
            entry = _with_notice(self._written_to(log, old), message)
            entry = replace(entry, spec=spec, activity=activity, epoch=old.next_epoch)
            with suppress(FencedError):  # An earlier try got this far.
                entries_in(log).store(entry)

        RunName(self._ledger.run_log(kept_as)).fill(vacant.vacancy, identity_of(spec), write_run)
        return outcome

    def _written_to(self, log: Log, old: RunCopy) -> RunEntry:
        """Copy a run's objects to `log`, and return its entry with the names that they have there.

        The log may have pages of another history, so these get a suffix of their own.
        """
        entry = old.entry
        suffix = f"-{codec.content_hash(codec.encode(entry))[:16]}"
        _copy_blobs(old, old.blob_names, log)
        copied = {name: replace(series, suffix=suffix) for name, series in old.series.items()}
        for name, series in old.series.items():
            for page in range(series.pages):
                item = page_name(name, series, page)
                with suppress(DamagedError):  # The gap stays, and `verify` names it.
                    rows = unwrap(old.log, item, old.log.get(item))
                    new_item = page_name(name, copied[name], page)
                    log.put(new_item, wrap(new_item, rows), twice=True)
        return replace(entry, change="epoch", **copied)


def _with_notice(entry: RunEntry, message: str) -> RunEntry:
    """Add an import's notice. Not through `extended`: pages get only rows that were committed."""
    notice = StoredEvent("imported", message, step=entry.steps.length, epoch=entry.epoch)
    return replace(entry, events=replace(entry.events, recent=(*entry.events.recent, notice)))


def _with_own_work(entry: RunEntry, live: RunCopy) -> RunEntry:
    """Keep the files and the history of a run that gains only orders. No import copies files."""
    own = live.entry
    if _last_saved_step(own) >= _last_saved_step(entry):
        entry = replace(entry, saved=own.saved, other_vectors=own.other_vectors, data=own.data)
    if not live.gaps:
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
    """Fill gaps in the live run's steps from the old run. False if that has none of them."""
    pages = live.lost_pages_in(old)
    for page, rows in pages.items():
        item = page_name("steps", live.entry.steps, page)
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
