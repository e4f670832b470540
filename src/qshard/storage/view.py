"""Reading a run, while it goes on or afterwards."""

import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any, TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.storage.envelope import format_of, get_blob
from qshard.storage.history import (
    REWOUND,
    Receipt,
    Series,
    StepRecord,
    StoredAnswer,
    StoredEvent,
    page_name,
    read_page,
)
from qshard.storage.ledger import NESTED, NO_COPY, DamagedError, DistantLog, Log
from qshard.storage.manifest import Activity, Manifest, Name, RunEntry, RunSpec, SavedState
from qshard.storage.register import Register

Row = TypeVar("Row")
Item = TypeVar("Item")

_FIRST_WITH_TWO_BLOBS = 4
_IDENTITY = re.compile("[0-9a-f]{16}")
"""A user's folder may also hold others, such as run-1."""


class NoSuchRunError(InputError):
    """The name points to no run."""


class Gap(Struct, frozen=True):
    """A page of history that has no intact copy."""

    series: str
    first: int
    last: int
    """Rows count from 1."""
    cause: str

    def __str__(self) -> str:
        series = "notices" if self.series == "events" else self.series
        return f"the history has lost {series} {self.first} to {self.last}: {self.cause}"


def entries_in(log: Log) -> Register[RunEntry | Name]:
    return Register(log, cast(type[RunEntry | Name], RunEntry | Name))


def _place_of(log: Log, levels: int = 1) -> str:
    """Give the path or address so many levels above a log's entries, for messages."""
    return log.locate(0).rsplit("/", levels)[0]


def load_name(log: Log, register: Register[RunEntry | Name]) -> RunEntry | Name:
    """The newest entry of a name's log. If that log is lost, the run is found by its own.

    A run gets its second entry only once it has the name, so it is no interrupted creation.
    """
    stored = register.load()
    name = stored or Name()
    if isinstance(name, RunEntry) or name.identity:
        return name
    place = _place_of(log)
    others = filter(_IDENTITY.fullmatch, log.nested_identities())
    logs = {each: log.nested(each) for each in others if each not in name.deleted}
    newest = {each: max(own.entries(), default=-1) for each, own in logs.items()}
    if stored is None:  # A creation gives the name an entry before it stores anything.
        emptied = log, *(logs[each] for each in logs if newest[each] < 0)
        if any(each.has_objects() for each in emptied) and register.load() is None:
            raise DamagedError(f"{place} is missing or empty, but there are objects of a run")
    begun = [each for each in logs if newest[each] > 0]
    if (register.load() if begun else register.value) != stored:
        return load_name(log, register)
    if not begun:
        return name
    if len(begun) > 1:
        runs = " and ".join(NESTED + each for each in begun)
        raise DamagedError(f"{place} has lost which of {runs} is the run. Move the others away")
    register.damaged[register.number] = f"{place} has lost its entries that name {NESTED}{begun[0]}"
    return name._replace(identity=begun[0])


class RunView:
    """The run as its newest intact entry had it at the last `refresh`. Writes nothing.

    It is made from the log of a name, and stays with the run that the name points to then.
    """

    def __init__(self, log: Log) -> None:
        self.log = self._name_log = log
        """The run's own."""
        self.gaps: list[Gap] = []
        """Those that this object has had to skip."""
        self.progress = 0
        """Rises while it goes through many objects, so that another thread can time each."""
        self._register = self._name = entries_in(log)
        self._named = name = load_name(log, self._name)
        if isinstance(name, Name) and name.identity:
            self.log = log.nested(name.identity)
            self._register = entries_in(self.log)
            if self._register.load() is None and self._name.load() == name:
                raise DamagedError(f"{_place_of(self.log)} is missing or empty")
        _ = self.entry

    def refresh(self) -> None:
        self._register.load()
        _ = self.entry

    @property
    def inode(self) -> int | None:
        """The inode of a run that is a user's folder."""
        return self._name_log.inode

    @property
    def entry(self) -> RunEntry:
        if not isinstance(entry := self._register.value, RunEntry):
            raise NoSuchRunError(f"there is no run at {_place_of(self._name_log, 2)}")
        return entry

    @property
    def spec(self) -> RunSpec:
        return self.entry.spec

    @property
    def manifest(self) -> Manifest | None:
        return self.entry.manifest

    @property
    def step(self) -> int:
        """The last committed step, or 0."""
        return self.entry.steps.length

    @property
    def epoch(self) -> int:
        return self.entry.epoch

    @property
    def series(self) -> dict[str, Series[Any]]:
        entry = self.entry
        return {
            "steps": entry.steps,
            "events": entry.events,
            "receipts": entry.receipts,
            "answers": entry.answers,
        }

    @property
    def next_epoch(self) -> int:
        """The first that neither this entry nor a damaged one after it can have begun."""
        return self.epoch + 1 + self._register.number - max(self._register.kept)

    @property
    def activity(self) -> Activity:
        return self.entry.activity

    @property
    def saved(self) -> SavedState | None:
        return self.entry.saved

    @property
    def blob_names(self) -> list[str]:
        """The hashes of the problem, the plans and the snapshots that it needs."""
        previous_plan = self.entry.growth.previous_plan if self.entry.growth else ""
        audit, former = self.entry.audit, self.entry.former
        plans = *self.entry.plans, previous_plan, audit.plan, *(former.plans if former else ())
        names = self.spec.problem, *plans, audit.snapshot, *audit.deferred
        return [*dict.fromkeys(filter(None, names))]

    def blob(self, content_hash: str) -> bytes:
        """The problem or the plan, as `spec` names them."""
        return get_blob(self.log, content_hash)

    def going_through(self, work: Callable[[Item], Row], items: Iterable[Item]) -> Iterator[Row]:
        """Do some work on each of many objects, and yield its results in their order."""
        at_once = self.log.reads_at_once if isinstance(self.log, DistantLog) else 1
        with ExitStack() as stack:
            each = stack.enter_context(ThreadPoolExecutor(at_once)).map if at_once > 1 else map
            for result in each(work, items):
                self.progress += 1
                yield result

    def history(self, after: int = 0) -> list[StepRecord]:
        """The steps after step `after`, each once and in order."""
        return self._rows("steps", self.entry.steps, StepRecord, after)

    def events(self, after: int = 0) -> list[StoredEvent]:
        """List all but the first `after`. One of a step that was given up gets the last kept."""
        events, last_kept = self._rows("events", self.entry.events, StoredEvent, after), self.step
        for place, event in reversed([*enumerate(events)]):
            if event.step > last_kept:
                events[place] = replace(event, step=last_kept)
            elif event.kind == REWOUND:
                last_kept = event.step
        return events

    def replanned_at(self) -> int:
        """The step of the last `Run.replan`, or 0. With notices lost, the latest that it can be.

        A step that the present plan has computed is taken to be after it.
        """
        known_gaps = len(self.gaps)
        events = self.events()
        latest = max((each.step for each in events if each.kind == "replan"), default=0)
        if gaps := self.gaps[known_gaps:]:
            later = self.events(gaps[-1].last)
            is_plan_used = self.manifest is not None and self.manifest.plan == self.spec.plan
            bound = min(later[0].step if later else self.step, self.step - is_plan_used)
            latest = max(latest, bound)
        return latest

    def receipts(self) -> list[Receipt]:
        return self._rows("receipts", self.entry.receipts, Receipt, 0)

    def answers(self, step: int) -> tuple[StoredAnswer, ...]:
        """Read the run's answers, from this step to the end of its page."""
        series = self.entry.answers
        page, first = divmod(step - 1, series.page_rows)
        if page >= series.pages:
            return series.recent[step - 1 - series.pages * series.page_rows :]
        try:
            return tuple(read_page(self.log, "answers", series, page, StoredAnswer)[first:])
        except DamagedError as error:
            remedy = "Give open_run replay=False, and start from the run's best parameters"
            remedy = remedy if self.manifest else "Compute it again in another run"
            raise DamagedError(f"the answer of step {step} is lost: {error}. {remedy}") from error

    def verify(self) -> list[str]:
        """Read all that the ledger holds of this run, and name what is wrong with it."""
        self.gaps = []
        self.history()
        self.events()
        self.receipts()
        self._rows("answers", self.entry.answers, StoredAnswer, 0)
        faults = [
            *dict.fromkeys([*self._name.damaged.values(), *self._register.damaged.values()]),
            *map(str, self.gaps),
            *(fault for each in self._bad_copies().items() if (fault := self._as_damage(*each))),
        ]
        for content_hash in self.blob_names:
            try:
                self.blob(content_hash)
            except DamagedError as error:
                faults += [str(error)] * self._still_needs(content_hash)
        return faults

    def _still_needs(self, content_hash: str) -> bool:
        """Tell whether the run names a blob even now. Jobs discard snapshots and old plans."""
        return content_hash in RunView(self._name_log).blob_names

    def _as_damage(self, item: str, fault: str) -> str | None:
        """Excuse a missing copy of a blob of formats 1 to 3, and of a page of formats 1 and 2."""
        if not fault.endswith(NO_COPY):
            return fault
        is_blob = item in self.blob_names
        is_early_blob = is_blob and format_of(self.log.get(item) or b"") < _FIRST_WITH_TWO_BLOBS
        return None if is_early_blob or self.log is self._name_log else fault

    def _bad_copies(self) -> dict[str, str]:
        """List the faults of the objects that have just one intact copy."""
        pages = (
            page_name(name, series, page)
            for name, series in self.series.items()
            for page in range(series.pages)
        )
        items = *self.blob_names, *pages
        faults = [*self.going_through(self.log.damaged_copy, items)]
        return {item: fault for item, fault in zip(items, faults, strict=True) if fault}

    def _rows(self, name: str, series: Series[Row], kind: Any, after: int) -> list[Row]:
        rows: list[Row] = []
        full = series.page_rows

        def read(page: int) -> list[Row] | Gap:
            try:
                return read_page(self.log, name, series, page, kind)[max(0, after - page * full) :]
            except DamagedError as error:
                return Gap(name, page * full + 1, (page + 1) * full, str(error))

        for found in self.going_through(read, range(after // full, series.pages)):
            if isinstance(found, Gap):
                self.gaps.append(found)
            else:
                rows += found
        return [*rows, *series.recent[max(0, after - series.pages * full) :]]
