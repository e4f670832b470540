"""The calls that store nothing."""

import asyncio
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.job import ComputeJob, UnreadFilesError
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.recomputation import recompute
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Result
from qshard.errors import InputError, QshardError, RefusedError
from qshard.procedures.kinds import procedure_at
from qshard.rank.requests import Prepare, RequestSeries, StoredVector
from qshard.storage.directory import has_shards_elsewhere
from qshard.storage.saved_files import files_of_states
from qshard.storage.view import RunView

_KEPT_PLANS = 8
_MOST_REPAIRS = 3
"""For one request."""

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
        repairs, has_tried_copies, store = 0, False, self._context.store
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
                    if not isinstance(error, UnreadFilesError) or repairs >= _MOST_REPAIRS:
                        raise
                lost = [v for v in vectors if not await store.mend(v.run, [v.state], digests=True)]
                if has_tried_copies and not lost:  # They are intact, and out of the ranks' reach.
                    lost = vectors
            has_tried_copies = not lost
            done = [await recompute(self._runs, each, cause, call.options, tell) for each in lost]
            repairs += any(done)

    async def _read_files(self, call: calls.Compute, load: orders.Load, tell: Tell) -> Result:
        """Without a shard folder, take a rank for each that wrote files, on its machine if free.

        If so many cannot hold the state, take all slots.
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
        assert isinstance(request, Prepare)
        bra = request.bra and await self._with_present_files(request.bra)
        stored = request.stored and await self._as_stored(request.stored)
        return replace(request, bra=bra, stored=stored)

    async def _as_stored(self, vector: StoredVector) -> StoredVector:
        """Let ranks read only files that a run's record names. Amid a repair it may name none."""
        is_folder = self._context.is_private
        if is_folder and await asyncio.to_thread(has_shards_elsewhere, Path(vector.run)):
            raise InputError(
                f"the cluster of {vector.run} keeps its amplitudes elsewhere. To read them, start "
                "the cluster and give the run's name and --cluster"
            )
        view = await self._runs.existing(RunView, calls.RunRef(vector.run, vector.identity))
        for saved in view.entry.vectors.values():
            if (saved.state.shape, saved.state.digest) == (vector.state.shape, vector.state.digest):
                return replace(vector, state=saved.state)
        if vector.state.digest in procedure_at(view.entry).awaited_digests:
            return replace(vector, state=replace(vector.state, attempt=None, file_hashes=b""))
        raise QshardError(f"the run {vector.run} has replaced that state's files. Ask again")


def _vectors_of(request: Struct) -> list[StoredVector]:
    parts = request.requests if isinstance(request, RequestSeries) else [request]
    prepared = (part for part in parts if isinstance(part, Prepare))
    return [side.stored for part in prepared for side in (part, part.bra) if side and side.stored]


def _home_of(vectors: list[StoredVector]) -> tuple[str, ...]:
    """Name the machine of each rank that saved the first vector, and any further ones once."""
    first = vectors[0].state.nodes
    return *first, *sorted({name for each in vectors for name in each.state.nodes} - {*first})
