"""Gets a run's ranks readable files of the states that other runs have stored."""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.coordinator.leader_runs import LeaderRuns
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.other_runs import (
    MOST_REPAIRS,
    LostTargetError,
    as_stored,
)
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.node.settings import local_shard_folder
from qshard.cluster.protocol.calls import RunRef
from qshard.errors import AttemptError, InputError, QshardError
from qshard.procedures.kinds import vectors_read_by
from qshard.rank.loss_terms import StoredVector
from qshard.storage.kept_states import kept_state, with_state
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.manifest import TEMPORARY, KeptState, RunEntry, RunSpec, identity_of
from qshard.storage.run import Run
from qshard.storage.saved_files import files_of_states
from qshard.storage.state import StateContent
from qshard.storage.state_copies import link_state


class Targets:
    """One job's starts and targets. On a private cluster it makes them files of its own run."""

    def __init__(self, job: RunJob) -> None:
        self._job, self._context = job, job.context
        self._lost: list[StoredVector] = []
        self._repairs = Counter[tuple[int, StateContent]]()
        """By the job's step and the state."""
        self._has_failed_to_copy = False

    async def find(self, are_needed: bool, were_unread: bool) -> None:
        """Name the files that the ranks will load, and have them kept.

        If some are lost, raise `LostTargetError`, so that the runner gives the job's room up. The
        next call waits until their runs have computed them again.
        """
        await self._repair()
        job, found = self._job, []
        checks = job.goal.repair_only or (were_unread and are_needed)
        if job.goal.repair_only and (kept := [x.state for x in job.entry.kept if x.readers]):
            await self._context.store.mend(job.run, kept, digests=True)
        for target in job.procedure.targets_in(job.entry.spec.settings):
            vector = target.stored
            try:
                vector = vector and await self._readable(vector, checks)
            except QshardError as error:
                if are_needed or isinstance(error, AttemptError | FencedError):
                    raise
            found.append(replace(target, stored=vector))
        if self._lost and (are_needed or job.goal.repair_only):
            raise LostTargetError(self._lost)
        job.procedure.targets, self._lost = tuple(found), []

    async def are_intact(self) -> bool:
        """Read the files that the ranks were last given."""
        vectors, store = (each.stored for each in self._job.procedure.targets), self._context.store
        return not any([await store.check(x.run, x.state, digests=True) for x in vectors if x])

    async def bring(self, seats: list[Machine]) -> None:
        """Have the ranks' machines fetch the files that they will load."""
        for target in self._job.procedure.targets:
            if (stored := target.stored) and (homes := self._context.store.homes):
                await homes.bring(stored.run, files_of_states(stored.state), seats)

    async def _repair(self) -> None:
        job, lost, self._lost = self._job, self._lost, []
        if not lost:
            return
        for vector in lost:
            if self._repairs[job.step, vector.state.content] >= MOST_REPAIRS:
                raise DamagedError(f"{LostTargetError([vector])}, though they were computed again")
        job.has_waited = True
        job.announce("queued", f"{LostTargetError(lost)}. It waits until they are computed again")
        await job.enter("queued")
        for vector in lost:
            is_repaired = await self._context.recompute(vector, job.options)
            self._repairs[job.step, vector.state.content] += is_repaired

    async def _readable(self, vector: StoredVector, checks: bool) -> StoredVector:
        """Find one state's files. If it `checks`, it reads them, and mends them from copies."""
        job, store = self._job, self._context.store
        own = kept_state(job.entry, vector.state.content)
        if own and own.source:
            await self._require_undoubted(replace(vector, run=own.source))
            if not checks or await store.mend(job.run, [own.state], digests=True):
                return self._in_own_files(vector, own)
            vector = replace(vector, run=own.source)
        lost: set[str] = set()
        found = await self._context.find(job.run, vector, lost)
        while checks and (attempt := found.state.attempt) and attempt not in lost:
            if await store.mend(found.run, [found.state], digests=True):
                break
            found = await self._context.find(job.run, vector, lost := lost | {attempt})
        if not found.state.attempt or found.state.attempt in lost:
            self._lost.append(found)
        elif self._context.is_private and (own := await self._copy(found)):
            return self._in_own_files(vector, own)
        return found

    async def _require_undoubted(self, vector: StoredVector) -> None:
        """A run with files of its own does without their source, but not against its doubt."""
        with suppress(InputError, DamagedError, UnavailableError):
            await as_stored(self._context, vector)

    async def _copy(self, vector: StoredVector) -> KeptState | None:
        job = self._job
        if self._has_failed_to_copy:
            return None
        is_temporary = TEMPORARY in job.entry.spec.labels
        if is_temporary and not await asyncio.to_thread(_share_a_disk, job.run, vector.run):
            return None  # A copy might fill the folder for temporary files, which may be memory.
        try:
            own = await asyncio.to_thread(_own_copy, job.run, vector, job.new_attempt())
        except UnavailableError as error:
            self._has_failed_to_copy = True
            job.announce("degraded", f"{error}. So keep {vector.run}, whose state this run reads")
            return None
        if own:
            await job.keep(partial(_with_copy, own))
        return own

    def _in_own_files(self, vector: StoredVector, own: KeptState) -> StoredVector:
        state = replace(own.state, phase=vector.state.phase)
        return StoredVector(self._job.run, identity_of(self._job.entry.spec), state)


async def copy_at_rest(runs: LeaderRuns, ref: RunRef, spec: RunSpec) -> None:
    """Give a private run its own files now, since its job starts only with its first point."""
    for vector in vectors_read_by(spec) if runs.context.is_private else ():
        async with runs.scheduler.changing(ref.name):
            run = await runs.existing(Run, ref)
            if not (runs.job_of(ref.name, None) or kept_state(run.entry, vector.state.content)):
                with suppress(InputError, UnavailableError):  # Its job meets that again.
                    found = await runs.context.find(ref.name, vector, ())
                    await asyncio.to_thread(_copy_into, run, ref.name, found)


def _copy_into(run: Run, name: str, vector: StoredVector) -> None:
    if vector.state.attempt:
        run.begin_epoch()
        if own := _own_copy(name, vector, run.new_attempt()):
            run.keep(partial(_with_copy, own))


def _share_a_disk(*runs: str) -> bool:
    with suppress(OSError):
        return len({Path(run).stat().st_dev for run in runs}) == 1
    return False


def _own_copy(reader: str, vector: StoredVector, attempt: str) -> KeptState | None:
    folders = local_shard_folder(vector.run), local_shard_folder(reader)
    state = link_state(vector.state, *folders, attempt)
    return KeptState(state, source=vector.run) if state else None


def _with_copy(own: KeptState, entry: RunEntry) -> tuple[KeptState, ...]:
    return with_state(entry.kept, own)
