"""The calls that store nothing."""

import asyncio
from collections import Counter
from typing import TypeVar
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job import ComputeJob, UnreadFilesError
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.other_runs import MOST_REPAIRS, as_stored
from qshard.cluster.coordinator.recomputation import recompute
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Result
from qshard.errors import InputError, QshardError, RefusedError
from qshard.rank.loss_terms import StoredVector
from qshard.rank.requests import Evaluate, Prepare, RequestSeries, loss_of
from qshard.storage.saved_files import files_of_states
from qshard.wire import clock

_KEPT_PLANS = 8
_MOST_UNREAD, _VERDICT_POLL_S = 3, 1.0

_Request = TypeVar("_Request", bound=Struct)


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
        if _vectors_of(call.request):
            return await self._read(call, load, tell)
        return await self._in_turn(ComputeJob(call, load), tell)

    async def _in_turn(self, job: ComputeJob, tell: Tell) -> Result:
        if not self._context.is_private:
            return await self._runs.result_of(job, tell)
        # A second copy of the state on the one machine would gain nothing.
        async with self._turns.setdefault(job.load.plan_hash, asyncio.Lock()):
            return await self._runs.result_of(job, tell)

    async def _read(self, call: calls.Compute, load: orders.Load, tell: Tell) -> Result:
        """Answer from stored states, which are computed again if ranks can get no intact copy."""
        repairs, has_tried_copies, unread_by = 0, False, Counter[str]()
        while True:
            request = await self._with_present_files(call.request)
            vectors, cause = _vectors_of(request), ""
            if not (lost := [each for each in vectors if not each.state.attempt]):
                try:
                    return await self._read_files(replace(call, request=request), load, tell)
                except QshardError as error:  # Its run may have been deleted or repaired meanwhile.
                    present, cause = (
                        _vectors_of(await self._with_present_files(request)),
                        str(error),
                    )
                    if codec.encode(present) != codec.encode(vectors):
                        continue
                    if not isinstance(error, UnreadFilesError) or repairs >= MOST_REPAIRS:
                        raise
                    readers = error.readers
                lost = [each for each in vectors if not await self._is_intact(each)]
                if readers and not lost:
                    self._note_unread(readers, cause, unread_by)
                    continue
                if has_tried_copies and not lost:  # They are intact, and out of the ranks' reach.
                    lost = vectors
            has_tried_copies = not lost
            done = [await recompute(self._runs, each, cause, call.options, tell) for each in lost]
            repairs += any(done)

    async def _is_intact(self, vector: StoredVector) -> bool:
        """Mend a vector's files from their copies, and wait for a verdict on them."""
        while True:
            try:
                return await self._context.store.mend(vector.run, [vector.state], digests=True)
            except Failure as failure:
                if self._context.is_private or not (failure.files or failure.cause == "crash"):
                    raise
            await asyncio.sleep(_VERDICT_POLL_S)

    def _note_unread(self, readers: tuple[str, ...], cause: str, counts: Counter[str]) -> None:
        """Do without a machine that keeps failing to read intact files, unless it is needed."""
        counts[name := readers[0]] += 1
        if counts[name] > _MOST_UNREAD:
            raise QshardError(f"the files are intact, but this request's ranks fail: {cause}")
        if counts[name] == _MOST_UNREAD:
            self._runs.scheduler.health.slowed(
                name, f"others read the file. {cause}", 0, clock.now()
            )

    async def _read_files(self, call: calls.Compute, load: orders.Load, tell: Tell) -> Result:
        """Answer a request that loads saved files.

        Without a shard folder, take a rank for each that wrote files, on its machine if free. If so
        many cannot hold the state, take all slots.
        """
        if not (homes := self._context.store.homes):
            return await self._in_turn(ComputeJob(call, load), tell)
        vectors = _vectors_of(call.request)
        home = _home_of(vectors)

        async def bring_files(seats: list[Machine]) -> str:
            problems = [
                await homes.bring(each.run, files_of_states(each.state), seats) for each in vectors
            ]
            return next(filter(None, problems), "")

        async def result_on(ranks: int | None) -> Result:
            job = ComputeJob(call, load, home, bring_files)
            job.options = replace(call.options, ranks=ranks, ranks_by_forecast=False)
            return await self._runs.result_of(job, tell)

        try:
            return await result_on(max(len(home), call.options.min_ranks))
        except RefusedError as refusal:
            if not refusal.is_for_memory:
                raise
        return await result_on(None)

    async def _with_present_files(self, request: _Request) -> _Request:
        """Name the files that the request's vectors have now, since a repair replaces them."""
        if not _vectors_of(request):
            return request
        if isinstance(request, RequestSeries):
            parts = [await self._with_present_files(part) for part in request.requests]
            return replace(request, requests=tuple(parts))
        if isinstance(request, Evaluate) and (loss := request.loss):
            targets = [
                replace(each, stored=each.stored and await as_stored(self._context, each.stored))
                for each in loss.targets
            ]
            return replace(request, loss=replace(loss, targets=tuple(targets)))
        assert isinstance(request, Prepare)
        bra = request.bra and await self._with_present_files(request.bra)
        stored = request.stored and await as_stored(self._context, request.stored)
        return replace(request, bra=bra, stored=stored)


def _vectors_of(request: Struct) -> list[StoredVector]:
    parts = request.requests if isinstance(request, RequestSeries) else [request]
    sides = [side for part in parts if isinstance(part, Prepare) for side in (part, part.bra)]
    targets = [
        each for part in parts if isinstance(part, Evaluate) for each in loss_of(part).targets
    ]
    return [each.stored for own in (sides, targets) for each in own if each and each.stored]


def _home_of(vectors: list[StoredVector]) -> tuple[str, ...]:
    """Name the machine of each rank that saved the first vector, and any further ones once."""
    first = vectors[0].state.nodes
    return *first, *sorted({name for each in vectors for name in each.state.nodes} - {*first})
