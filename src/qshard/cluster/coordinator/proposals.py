"""Answers a client that owns a run's optimizer: from the ledger, or by the run's next step.

Such a run has a job only while points keep coming. Any point may therefore have to queue one.
"""

import asyncio

from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.coordinator.failure import NotYetError
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell, has_receipt
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Committed, Event
from qshard.cluster.protocol.goals import goal_for
from qshard.errors import QshardError
from qshard.procedures.client_steps import ClientSteps, ProposedPoint
from qshard.progress import Progress
from qshard.storage.audit import require_undoubted
from qshard.storage.run import Run


async def answer_proposal(runs: LeaderRuns, call: calls.Propose, tell: Tell) -> calls.Answers:
    ref = call.run
    while True:
        job = runs.job_of(ref.name, ref.identity) if ref.identity else None
        if not (job and call.step == job.step + 1):
            async with runs.scheduler.changing(ref.name):
                run = await runs.open(ref, call.creation)
                ref, job = calls.RunRef(ref.name, run.identity), runs.job_of(ref.name, run.identity)
                require_undoubted(ref.name, run.entry.audit.doubt)
                if 0 < call.step <= run.step:
                    return calls.Answers(ref, await asyncio.to_thread(run.answers, call.step))
                if not (job or call.step or await _is_to_be_ended(call, run)):
                    return calls.Answers(ref, ())
                if call.step > run.step + 1:
                    raise QshardError(
                        f"{ref.name} has gone back to step {run.step}. Run the program again"
                    )
                if job and call.step > job.step + 1:
                    raise NotYetError(f"the job of {ref.name} is behind its ledger")
                job = job or await asyncio.shield(_queued(runs, call, run))
        assert isinstance(job, DurableJob)
        await _attend(runs, job, call, tell)
        if call.step and call.step == job.step:
            return calls.Answers(ref, job.entry.answers.recent[-1:])
        if (call.step > job.step or call.is_last) and job.error:
            raise job.error
        if call.is_last:
            return calls.Answers(ref, ())


async def _is_to_be_ended(call: calls.Propose, run: Run) -> bool:
    """Tell whether a program ends whose run was cut short after the last answer."""
    is_open = call.is_last and run.step > 0 and run.activity.state != "done"
    return is_open and not await _was_stopped(call, run)


async def _was_stopped(call: calls.Propose, run: Run) -> bool:
    """Tell whether somebody has stopped the run since this client last queued it."""
    receipts = await asyncio.to_thread(run.receipts)
    return has_receipt(receipts[:-1], call.request) and run.activity.state == "stopped"


async def _queued(runs: LeaderRuns, call: calls.Propose, run: Run) -> DurableJob:
    if await _was_stopped(call, run):
        raise QshardError(f"{call.run.name} was stopped. Run the program again to go on with it")
    goal = goal_for(run.entry, call.goal, runs.context.is_private)
    job = DurableJob(call.run.name, goal, run, runs.context)
    await job.accept(call.request, None, run.spec.plan)
    runs.scheduler.start(job)
    _propose(runs, job, call)
    await runs.scheduler.store_queue()
    return job


def _propose(runs: LeaderRuns, job: DurableJob, call: calls.Propose) -> None:
    """Give a job the point, unless it is already at work on that step. Without one, let it end."""
    procedure, runner = job.procedure, runs.scheduler.runners.get(job)
    assert isinstance(procedure, ClientSteps)
    if runner is None or job.is_ending:
        return
    if call.step == job.step + 1 and procedure.is_complete:
        procedure.proposal = ProposedPoint(call.step, call.point, call.wants_gradient)
    claim, job.has_client = runner.reservation.claim, True
    job.is_in_the_way = lambda: not call.step or bool(claim.must)
    job.called.set()


async def _attend(runs: LeaderRuns, job: DurableJob, call: calls.Propose, tell: Tell) -> None:
    """Pass a job's notices on, until it has committed the call's step, or has ended."""
    committed = asyncio.Event()

    def listen(event: Event | Progress) -> None:
        if not isinstance(event, Committed):
            tell(event)
        elif event.step == call.step:
            committed.set()

    if 0 < call.step <= job.step:
        return
    _propose(runs, job, call)
    job.listeners.append(listen)
    waits = [asyncio.create_task(event.wait()) for event in (committed, job.ended)]
    try:
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
    finally:
        job.listeners.remove(listen)
        for wait in waits:
            wait.cancel()
