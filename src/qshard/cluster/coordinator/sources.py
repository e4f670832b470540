"""Finds the states that runs read, and has their runs keep them for as long as they are read.

A state is known by its content. On a standing cluster its run keeps it for each reader. Nothing
orders the changes to a private cluster's folders, so there a reader has its own files (`targets`).
"""

import asyncio
import logging
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.coordinator.leader_runs import LeaderRuns
from qshard.cluster.coordinator.other_runs import as_stored, require_repairable
from qshard.cluster.coordinator.run_list import StateUse
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.errors import InputError, QshardError, RefusedError
from qshard.procedures.kinds import may_be_read, vectors_read_by
from qshard.rank.loss_terms import StoredVector
from qshard.storage.kept_states import kept_state, with_reader, with_readers
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.manifest import KeptState, RunEntry
from qshard.storage.run import Run
from qshard.storage.state import StateContent
from qshard.storage.view import NoSuchRunError, RunView
from qshard.wire import clock

_ENDING_POLL_S = 0.1

log = logging.getLogger(__name__)


class Sources:
    """The leader's view of which run reads which state."""

    def __init__(self, runs: LeaderRuns) -> None:
        self._runs, self._context = runs, runs.context
        self._submitted = Counter[tuple[str, StateContent]]()
        """The readers that may not exist yet, with their states."""
        self._named: dict[StateContent, str] = {}
        """The folders in which a private cluster's calls have last named each state."""

    @asynccontextmanager
    async def kept_for(
        self, reader: str, creation: calls.Creation, is_needed: bool = False
    ) -> AsyncIterator[None]:
        """Have the states of a run kept before it is submitted. Do not hold its lock yet.

        If one is missing, this refuses a new run, and any other for which it `is_needed`.
        """
        vectors = vectors_read_by(creation.spec)
        await self._release_in(reader)
        if self._context.is_private:
            self._named |= {each.state.content: each.run for each in creation.sources}
        try:
            with self._submitting(reader, vectors):
                entry = await self._entry_of(reader) if vectors else None
                for vector in vectors:
                    if not (entry and _has_own_copy(entry, vector)):
                        with suppress(*() if is_needed or not entry else (InputError,)):
                            await self.find(reader, vector)
                yield
        except (InputError, RefusedError):
            await self.release(vectors)
            raise

    async def find(
        self, reader: str, vector: StoredVector, lost: Collection[str] = ()
    ) -> StoredVector:
        """Name the files that a reader's state has now, in whichever run has it.

        A run whose files are among the `lost` attempts will do only if it can compute them again.
        """
        errors: list[QshardError] = []
        async for name in self._places_of(reader, vector):
            try:
                found = await as_stored(self._context, replace(vector, run=name))
                if found.state.attempt in lost:
                    view = await self._runs.existing(RunView, RunRef(name))
                    require_repairable(name, view.entry, found.state)
                if not self._context.is_private:
                    await self._keep(reader, found)
                    found = await as_stored(self._context, found)  # It may have gone before that.
                return found
            except FencedError:
                raise
            except QshardError as error:
                is_a_guess = self._context.is_private and errors
                if isinstance(error, UnavailableError) and not is_a_guess:
                    raise
                errors.append(error)
        kind = InputError if isinstance(errors[0], InputError | DamagedError) else QshardError
        raise kind(f"this run needs a state of {vector.run}, but {errors[0]}") from errors[0]

    async def require_unread(self, name: str) -> None:
        """Refuse to delete a run whose states are read. The caller holds its lock."""
        if not ((entry := await self._entry_of(name)) and may_be_read(entry)):
            return
        uses, readers = await self._uses(), set[str]()
        for content in {state.content for state in entry.states}:
            readers |= _readers_in(uses, name, content)
        for kept in entry.kept:
            readers |= await self._living_readers(kept)
        if readers:
            verb, them = ("reads", "that") if len(readers) == 1 else ("read", "those")
            raise InputError(
                f"{name} has a state that {', '.join(sorted(readers))} {verb}. Delete {them} first"
            )

    async def read_by(self, name: str) -> list[StoredVector]:
        """List the states that the run of this name reads, if there is one."""
        with suppress(InputError, DamagedError, UnavailableError):  # It must be deleted even so.
            return vectors_read_by((await self._runs.existing(RunView, RunRef(name))).spec)
        return []

    async def release(self, vectors: Iterable[StoredVector]) -> None:
        """Remove those of these states that were kept only for readers that are gone.

        What this misses goes when the state's own run is next submitted, or with that run.
        """
        for vector in () if self._context.is_private else vectors:
            with _if_possible():
                async for name in self._places_of("", vector):
                    entry = await self._entry_of(name)
                    if entry and kept_state(entry, vector.state.content):
                        await self._release_in(name)
                        break

    async def _release_in(self, name: str) -> None:
        """Have a run give up what it keeps for readers that are gone. Do not hold its lock."""
        if self._context.is_private:
            return
        with _if_possible():
            if (entry := await self._entry_of(name)) and entry.kept:
                async with self._changing(name):
                    await self._drop_absent_readers(name)

    async def _drop_absent_readers(self, name: str) -> None:
        entry, readers = (await self._runs.existing(RunView, RunRef(name))).entry, {}
        for kept in entry.kept:
            content = kept.state.content
            living = await self._living_readers(kept)
            # An import may have brought a reader under another name.
            living = living or _readers_in(await self._uses(), name, content)
            if living != {*kept.readers}:
                readers[content] = sorted(living)
        if readers:
            await self._write(name, partial(with_readers, readers=readers))

    async def _keep(self, reader: str, vector: StoredVector) -> None:
        async def write() -> None:
            async with self._changing(vector.run):
                await self._write(vector.run, partial(with_reader, content=content, reader=reader))

        content, entry = vector.state.content, await self._entry_of(vector.run)
        kept = entry and kept_state(entry, content)
        if self._submitted[reader, content] or not (kept and reader in kept.readers):
            await asyncio.shield(write())  # The lock must outlast the write.

    async def _write(self, name: str, change: Callable[[RunEntry], tuple[KeptState, ...]]) -> None:
        """Change what a run keeps, without shutting out its job. The caller holds its lock."""
        if job := self._runs.job_of(name, None):
            return await job.keep(change)
        run, term = await self._runs.existing(Run, RunRef(name)), self._context.term
        before = run.entry.attempts
        await asyncio.to_thread(run.keep, change, term)
        self._runs.surveyor.mark_changed(name)
        if before - run.entry.attempts:
            while {*run.retention().named} - run.entry.attempts:
                await asyncio.to_thread(run.annotate, term)
            pruning = self._context.store.prune(name, run.retention(), saved=run.saved)
            await pruning.wait(self._context.ledger_s)
        return None

    @asynccontextmanager
    async def _changing(self, name: str) -> AsyncIterator[None]:
        """Hold a run's lock, at a time when it has no job that is ending."""
        await self._runs.scheduler.has_whole_queue.wait()
        while True:
            async with self._runs.scheduler.changing(name):
                if not ((job := self._runs.job_of(name, None)) and job.is_ending):
                    yield
                    return
            await clock.wait_for(job.ended, _ENDING_POLL_S)

    @contextmanager
    def _submitting(self, reader: str, vectors: list[StoredVector]) -> Iterator[None]:
        pairs = Counter((reader, each.state.content) for each in vectors)
        self._submitted += pairs
        try:
            yield
        finally:
            self._submitted -= pairs

    async def _living_readers(self, kept: KeptState) -> set[str]:
        """Leave out the readers that are surely absent. One that is damaged may be mended."""
        content, living = kept.state.content, set()
        for reader in kept.readers:
            if not self._submitted[reader, content]:
                try:
                    view = await self._runs.existing(RunView, RunRef(reader))
                    if all(each.state.content != content for each in vectors_read_by(view.spec)):
                        continue
                except NoSuchRunError:
                    continue
                except (InputError, DamagedError):
                    pass
            living.add(reader)
        return living

    async def _places_of(self, reader: str, vector: StoredVector) -> AsyncIterator[str]:
        """Yield the runs that may have a state, first the one that the reader was given."""
        yield vector.run
        content = vector.state.content
        if self._context.is_private:
            names = await asyncio.to_thread(_folders_near, Path(reader), Path(vector.run))
            names = [*filter(None, [self._named.get(content)]), *names]
        else:
            uses = await self._uses()
            names = sorted(name for name, use in uses.items() if content in use.held)
            names.sort(key=lambda name: content not in uses[name].kept)
        for name in dict.fromkeys(names):
            if name not in (reader, vector.run):
                yield name

    async def _uses(self) -> dict[str, StateUse]:
        assert self._runs.surveyor.runs
        return await self._runs.surveyor.runs.state_uses()

    async def _entry_of(self, name: str) -> RunEntry | None:
        with suppress(InputError, DamagedError):
            return (await self._runs.existing(RunView, RunRef(name))).entry
        return None


def _has_own_copy(entry: RunEntry, vector: StoredVector) -> bool:
    return bool((kept := kept_state(entry, vector.state.content)) and kept.source)


def _readers_in(uses: dict[str, StateUse], source: str, content: StateContent) -> set[str]:
    """Find the runs that were given a state of `source`, or that can find it nowhere else."""
    holders = {name for name, use in uses.items() if content in use.held} - {source}
    return {
        name
        for name, use in uses.items()
        if content in use.read and name != source
        if use.read[content] == source or not holders - {name}
    }


def _folders_near(reader: Path, source: Path) -> list[str]:
    """List the runs that a source may have become, if it or a folder above it was renamed."""
    tails = [Path(*source.parts[first:]) for first in range(len(source.parts) - 1, 0, -1)]
    folders = [parent / tail for parent in reader.parents for tail in tails]
    for parent in source.parent, reader.parent:
        with suppress(OSError):
            folders += sorted(parent.iterdir())
    found = []
    for folder in folders:
        with suppress(OSError):
            if (folder / "log").is_dir() and (folder / "shards").is_dir():
                found.append(str(folder.resolve()))
    return found


@contextmanager
def _if_possible() -> Iterator[None]:
    try:
        yield
    except (InputError, DamagedError, UnavailableError) as error:
        log.warning("cannot remove the states that no run reads yet: %s", error)
