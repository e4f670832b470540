"""Takes each call of a client to the part of the leader that answers it."""

import asyncio
import logging
import os
from collections.abc import Callable, Coroutine
from functools import partial
from typing import NoReturn

from qshard.cluster.coordinator.computations import Computations
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.inherited_queue import InheritedQueue
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.coordinator.ledger_watch import keep_warning
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.proposals import answer_proposal
from qshard.cluster.coordinator.recomputation import recompute_for_a_run
from qshard.cluster.coordinator.run_changes import RunChanges
from qshard.cluster.coordinator.run_job import RunContext
from qshard.cluster.coordinator.run_questions import RunQuestions
from qshard.cluster.coordinator.scheduler import Scheduler
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.coordinator.survey import Surveyor
from qshard.cluster.coordinator.targets import copy_at_rest
from qshard.cluster.node.limits import limits_as_refusals
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Process
from qshard.errors import InputError, QshardError
from qshard.storage.ledger import (
    DamagedError,
    LaterTermError,
    Ledger,
    UnreadableError,
)
from qshard.storage.names import RunName
from qshard.storage.shard_owner import UNSHARED, ShardOwner

log = logging.getLogger(__name__)


class CallHandler:
    """Answers each call of a client, from the ledger or through the scheduler."""

    def __init__(
        self,
        settings: NodeSettings,
        ledger: Ledger | None,
        membership: Membership,
        election: Election,
        ledger_news: Callable[[], tuple[dict[str, str], str]],
        owner: ShardOwner = UNSHARED,
    ) -> None:
        self.scheduler = scheduler = Scheduler(settings, membership, election)
        store, timeouts = ShardStore(settings, membership, owner), settings.cluster.timeouts
        surveyor = Surveyor(
            settings, ledger, membership, election, scheduler, ledger_news, store.homes
        )
        scheduler.on_removal = surveyor.mark_changed
        context = RunContext(
            store,
            election.lease.term,
            timeouts.ledger_s,
            settings.private,
            lambda vector, options: recompute_for_a_run(self._runs, vector, options),
            lambda reader, vector, lost: self._changes.sources.find(reader, vector, lost),
        )
        context = context._replace(log_of=ledger.run_log) if ledger else context
        self._runs = runs = LeaderRuns(ledger, scheduler, surveyor, context)
        self._election, self._queue = election, InheritedQueue(runs, election, timeouts.settle_s)
        self._changes, self._computations = RunChanges(runs), Computations(runs)

        def members() -> dict[str, str]:
            return ledger_news()[0]

        self._questions = RunQuestions(runs, Process(settings.name, os.getpid()), members)
        self.keep_warning = partial(keep_warning, members, scheduler.runners, timeouts)

    async def inherit_queue(self, on_adopting: Callable[[], object] = lambda: None) -> None:
        await self._queue.start(on_adopting)

    async def keep_trying_unreadable(self) -> NoReturn:
        await self._queue.keep_trying_unreadable()

    async def keep_removing_deleted(self) -> None:
        """Remove the files that nothing needs, and copy those that are short of a home."""
        runs, homes = self._runs, self._runs.context.store.homes
        mending = [homes.keep_mending(runs.files_of, runs.scheduler.job_of)] if homes else []
        await asyncio.gather(self._changes.keep_removing_deleted(), *mending)

    async def keep_reading_runs(self) -> None:
        assert self._runs.surveyor.runs
        await self._runs.surveyor.runs.keep_reading()

    async def answer(self, call: calls.Call, tell: Tell) -> calls.Reply:
        """Answer a client's call, unless the client leaves first.

        A change to the queue is then still completed.
        """
        if not (
            isinstance(call, calls.Describe | calls.Watch) and self.scheduler.job_of(call.run.name)
        ):
            await self.scheduler.has_whole_queue.wait()
        try:
            with limits_as_refusals():
                return await self._answer(call, tell)
        except LaterTermError as error:
            await self._election.skip_to(error.term)
            raise
        except UnreadableError as error:  # Another leader would read the same disk.
            raise DamagedError(str(error)) from error

    async def _answer(self, call: calls.Call, tell: Tell) -> calls.Reply:
        match call:
            case calls.Describe():
                return await self._questions.describe(call)
            case calls.FetchObject() | calls.FetchHistory() | calls.FetchAnswers():
                return await asyncio.to_thread(records.read, self._runs.log_of(call.run.name), call)
            case calls.Submit():
                await self._changes.require_room(call)
                return await _completed(self._changes.submit(call))
            case calls.Watch():
                return await self._questions.watch(call, tell)
            case calls.Identify():
                identity = await asyncio.to_thread(RunName(self._runs.log_of(call.name)).identity)
                return calls.Identified(RunRef(call.name, identity))
            case calls.Stop():
                return await _completed(self._changes.stop(call))
            case calls.Remark():
                return await _completed(self._changes.remark(call))
            case calls.Delete():
                return await _completed(self._changes.delete(call.run))
            case calls.Verify():
                return await self._questions.verify(call.run)
            case calls.Compute():
                return await self._computations.compute(call, tell)
            case calls.Simulate():
                return await self._changes.attend(call, tell)
            case calls.Propose():
                return await self._propose(call, tell)
            case calls.Survey():
                return await self._runs.surveyor.survey(call)
            case calls.ListQueue():
                return await self._questions.list_queue()
            case calls.CountDrains():
                return calls.DrainCount(self.scheduler.drain_count)
            case calls.Drain() | calls.Lift():
                await self.scheduler.set_drained(call)
                return calls.Done()
        raise InputError(f"the leader does not answer {type(call).__name__}")

    async def _propose(self, call: calls.Propose, tell: Tell) -> calls.Answers:
        """Answer a program. When it opens its run, have the states that this reads kept."""
        if call.step or call.is_last:
            return await answer_proposal(self._runs, call, tell)
        async with self._changes.sources.kept_for(call.run.name, call.creation):
            answers = await answer_proposal(self._runs, call, tell)
        await copy_at_rest(self._runs, answers.run, call.creation.spec)
        return answers


async def _completed(change: Coroutine[None, None, calls.Reply]) -> calls.Reply:
    """Await a change that goes on even if the client leaves.

    An error that nobody is then told of is logged.
    """

    def log_error(task: asyncio.Task[calls.Reply]) -> None:
        if not task.cancelled() and (error := task.exception()):
            defect = None if isinstance(error, QshardError) else error
            log.warning("a call failed after its client had left: %s", error, exc_info=defect)

    changing = asyncio.create_task(change)
    try:
        return await asyncio.shield(changing)
    except asyncio.CancelledError:
        changing.add_done_callback(log_error)
        raise
