"""The calls whose job ends when their client leaves."""

import asyncio
from weakref import WeakValueDictionary

from qshard import codec
from qshard.cluster.coordinator.job import ComputeJob, Job
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell, has_receipt
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.coordinator.simulation import SimulationJob
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Result
from qshard.errors import InputError, QshardError
from qshard.rank.requests import Prepare, RequestSeries

_KEPT_PLANS = 8


class Computations:
    """Runs evaluations and simulations for the clients that wait for them."""

    def __init__(self, runs: LeaderRuns) -> None:
        self._runs, self._scheduler, self._context = runs, runs.scheduler, runs.context
        self._plans: dict[str, orders.Load] = {}
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def compute(self, call: calls.Compute, tell: Tell) -> Result | calls.PlanWanted:
        parts = call.request.requests if isinstance(call.request, RequestSeries) else [call.request]
        if any(isinstance(each, Prepare) and (each.save_as or each.start) for each in parts):
            raise InputError("only a run can save a state or start from one")
        if call.plan and codec.content_hash(call.plan) != call.plan_hash:
            raise QshardError("the plan does not have the hash that it was sent under")
        load = self._plans.pop(call.plan_hash, None)
        if load is None and not call.plan:
            return calls.PlanWanted()
        if len(self._plans) >= _KEPT_PLANS:
            del self._plans[next(iter(self._plans))]
        load = self._plans[call.plan_hash] = load or orders.Load(call.plan_hash, call.plan)
        if not self._context.is_private:
            return await self._run_for_client(ComputeJob(call, load), tell)
        # A second copy of the state on the one machine would gain nothing.
        async with self._turns.setdefault(call.plan_hash, asyncio.Lock()):
            return await self._run_for_client(ComputeJob(call, load), tell)

    async def simulate(self, call: calls.Simulate, tell: Tell) -> Result:
        while True:
            async with self._scheduler.changing:  # The run may be being deleted.
                run = await self._runs.open(call.run, call.creation)
                receipts = await asyncio.to_thread(run.receipts)
                if has_receipt(receipts[:-1], call.request) and run.activity.state == "stopped":
                    raise QshardError(f"{call.run.name} was stopped")
                if (other := self._scheduler.job_of(call.run.name)) is None:
                    job, new_plan = SimulationJob(call, run, self._context), call.new_plan
                    job.queries = call.preparation.queries
                    if new_plan and codec.content_hash(new_plan[1]) == run.spec.plan:
                        new_plan = None
                    if not has_receipt(receipts, call.request):
                        await job.accept(call.request, new_plan, run.spec.plan)
                    break
            await other.ended.wait()
        return await self._run_for_client(job, tell)

    async def _run_for_client(self, job: Job, tell: Tell) -> Result:
        """Run a job that is of no use without its client."""
        try:
            job.listeners.append(tell)
            self._scheduler.start(job)
            await job.ended.wait()
        finally:
            if not job.ended.is_set():
                await self._scheduler.suspend(job)
                if isinstance(job, RunJob):
                    await job.record_notices()
                self._scheduler.remove(job)
                job.ended.set()
        if job.result is None:
            raise job.error or QshardError(f"{job.run} was stopped")
        return job.result
