"""The calls that store nothing."""

import asyncio
from weakref import WeakValueDictionary

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.job import ComputeJob
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Result
from qshard.errors import InputError, QshardError
from qshard.rank.requests import Prepare, RequestSeries, StoredVector
from qshard.storage.view import RunView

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
        prepared = (part for part in parts if isinstance(part, Prepare))
        vectors = [
            side.stored for part in prepared for side in (part, part.bra) if side and side.stored
        ]
        for vector in vectors:
            await self._require_stored(vector)
        if not self._context.is_private:
            home = () if self._context.store.is_shared or not vectors else vectors[0].state.nodes
            if home:  # Ranks must be on the machines that have the files.
                call = replace(call, options=replace(call.options, ranks=len(home)))
            return await self._runs.result_of(ComputeJob(call, load, home), tell)
        # A second copy of the state on the one machine would gain nothing.
        async with self._turns.setdefault(call.plan_hash, asyncio.Lock()):
            return await self._runs.result_of(ComputeJob(call, load), tell)

    async def _require_stored(self, vector: StoredVector) -> None:
        """Let ranks read only files that a run's record names."""
        view = await self._runs.existing(RunView, calls.RunRef(vector.run, vector.identity))
        if all(saved.state != vector.state for saved in view.entry.vectors.values()):
            raise QshardError(f"the run {vector.run} has replaced that state's files. Ask again")
