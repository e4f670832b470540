"""The calls that store nothing."""

import asyncio
from weakref import WeakValueDictionary

from qshard import codec
from qshard.cluster.coordinator.job import ComputeJob
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Result
from qshard.errors import InputError, QshardError
from qshard.rank.requests import Prepare, RequestSeries

_KEPT_PLANS = 8


class Computations:
    """Runs evaluations and simulations for the clients that wait for them."""

    def __init__(self, runs: LeaderRuns) -> None:
        self._runs, self._context = runs, runs.context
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
            return await self._runs.result_of(ComputeJob(call, load), tell)
        # A second copy of the state on the one machine would gain nothing.
        async with self._turns.setdefault(call.plan_hash, asyncio.Lock()):
            return await self._runs.result_of(ComputeJob(call, load), tell)
