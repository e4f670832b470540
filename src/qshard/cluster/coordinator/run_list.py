"""The runs of a cluster's ledger, as the leader remembers them for `cluster status`."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from qshard.cluster.protocol import records
from qshard.cluster.protocol.status import JobStatus
from qshard.errors import InputError
from qshard.procedures.kinds import may_be_read, vectors_read_by
from qshard.storage.ledger import DamagedError, Ledger, UnavailableError, is_answering
from qshard.storage.manifest import RunEntry
from qshard.storage.names import is_taken
from qshard.storage.state import StateContent
from qshard.storage.view import NoSuchRunError, RunView
from qshard.wire import clock

_QUICK_LISTING_S = 0.05
"""A listing that takes longer goes on in the background, and is not repeated for a while."""
_SLOW_LISTING_SERVES_S = 30
_LONGEST_LISTING_S = 5
_MOST_AWAITED_READS = 16
"""A caller that can do without some runs waits for no more reads than these."""


class StateUse(NamedTuple):
    """The stored states that one run has for others to read, and those that it reads."""

    held: set[StateContent]
    kept: set[StateContent]
    read: dict[StateContent, str]
    """With the run that it was given for each."""


class RunList:
    """Reads a run when the leader has changed it, so that no caller waits for thousands of reads.

    A deposed leader may still create or delete a run. Only listing the ledger finds that.
    """

    def __init__(self, ledger: Ledger) -> None:
        self.listing_s: float | None = None
        """How long the last listing took. None before the first."""
        self.left_out: set[str] = set()
        """The names that the last answer of `current` did not wait for."""
        self._ledger = ledger
        self._runs: dict[str, JobStatus] = {}
        self._newest_entries: dict[str, int] = {}
        """Of each name's log, when it was read."""
        self._uses: dict[str, StateUse] = {}
        self._changed: set[str] = set()
        self._being_read: set[str] = set()
        self._deleting: list[str] = []
        self._has_changed, self._reading = asyncio.Event(), asyncio.Lock()
        self._listing: asyncio.Task[Exception | None] | None = None
        self._list_again_at = 0.0

    def mark_changed(self, name: str) -> None:
        self._changed.add(name)
        self._has_changed.set()

    @contextmanager
    def deleting(self, name: str) -> Iterator[None]:
        """Only a deletion that has broken off is listed as failed, so that it is repeated."""
        self._deleting.append(name)
        try:
            yield
        finally:
            self._deleting.remove(name)
            self.mark_changed(name)

    async def keep_reading(self) -> None:
        """What cannot be read now is read, or reported, by `current`."""
        while True:
            with suppress(UnavailableError):
                await (self.current() if self.listing_s is None else self._read_changed())
            await self._has_changed.wait()
            self._has_changed.clear()

    async def list_afresh(self) -> None:
        """Have `current` show all that was imported until now, unless the ledger is very slow."""
        if earlier := self._listing:
            await asyncio.wait([earlier], timeout=_LONGEST_LISTING_S)
        if self._listing is None or self._listing.done():
            self._listing = asyncio.create_task(self._list())
        if self._listing is not earlier:
            await asyncio.wait([self._listing], timeout=_LONGEST_LISTING_S)

    async def current(self, every_run: bool = True) -> list[JobStatus]:
        """List the runs by name, each in the state that it has without a job.

        Without `every_run`, it leaves the unread ones out if they are many.
        """
        if self._listing is None or (self._listing.done() and clock.now() >= self._list_again_at):
            self._listing = asyncio.create_task(self._list())
        listing = self._listing
        await asyncio.wait([listing], timeout=None if self.listing_s is None else _QUICK_LISTING_S)
        if listing.done() and (error := listing.result()):
            raise error
        if every_run or len(self._changed) <= _MOST_AWAITED_READS:
            await self._read_changed()
            self.left_out = set()
        else:
            self._has_changed.set()
            self.left_out = self._changed | self._being_read
        return [self._runs[name] for name in sorted(self._runs.keys() - self.left_out)]

    async def state_uses(self) -> dict[str, StateUse]:
        """Tell which runs have or read stored states. A run that goes on may have others by now."""
        await self.list_afresh()
        await self.current()
        async with self._reading:
            return dict(self._uses)

    async def _list(self) -> Exception | None:
        began = clock.now()
        try:
            found = await asyncio.to_thread(self._ledger.run_logs)
        except UnavailableError as error:
            return error
        self.listing_s = clock.now() - began
        if self.listing_s > _QUICK_LISTING_S:
            self._list_again_at = clock.now() + _SLOW_LISTING_SERVES_S
        self._changed |= {name for name, _ in found.items() ^ self._newest_entries.items()}
        return None

    async def _read_changed(self) -> None:
        async with self._reading:
            for name in sorted(self._changed):
                self._changed.remove(name)
                self._being_read = {name}
                try:
                    newest, status = await asyncio.to_thread(self._read, name)
                except BaseException:
                    self._changed.add(name)
                    raise
                finally:
                    self._being_read = set()
                self._newest_entries.pop(name, None)
                self._runs.pop(name, None)
                if newest is not None:
                    self._newest_entries[name] = newest
                if status:
                    self._runs[name] = status

    def _read(self, name: str, has_failed: bool = False) -> tuple[int | None, JobStatus | None]:
        newest = None
        self._uses.pop(name, None)
        try:
            log = self._ledger.run_log(name)
            newest = max(log.entries(), default=None)
            if not is_taken(log):
                return newest, None
            entry = RunView(log).entry
        except UnavailableError:
            if not is_answering(self._ledger):
                raise
            if not has_failed:
                return self._read(name, has_failed=True)
            return None, JobStatus(name, "failed")  # Without a number it is read again.
        except (InputError, DamagedError) as error:
            if isinstance(error, NoSuchRunError) and name in self._deleting:
                return newest, None
            return newest, JobStatus(name, "failed")
        if use := _use_of(entry):
            self._uses[name] = use
        goal, state = records.goal_of(entry), records.resting_state(entry)
        return newest, JobStatus(
            name,
            state,
            entry.steps.length,
            entry.activity.total_steps,
            goal.options.priority if goal else 0,
            committed_at=records.committed_at(entry),
        )


def _use_of(entry: RunEntry) -> StateUse | None:
    with suppress(InputError):  # A later release's kind of run.
        held = {state.content for state in entry.states} if may_be_read(entry) else set()
        read = {vector.state.content: vector.run for vector in vectors_read_by(entry.spec)}
        if held or read:
            return StateUse(held, {each.state.content for each in entry.kept}, read)
    return None
