"""Many requests on one planned problem."""

import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.drift import DriftCheck, drift_check_of
from qshard.arrays import Floats
from qshard.cluster.client.backend import ClusterBackend
from qshard.cluster.client.submission import MakePlan
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Notice, Result
from qshard.cluster.protocol.options import JobOptions
from qshard.errors import RefusedError
from qshard.rank.loss_terms import points_in
from qshard.rank.requests import Evaluate, Prepare, Probe, RequestSeries, loss_of, points_of

PLANNED_ANEW = (
    "the run's own split does not fit in memory, so this is planned anew. The last digits may "
    "differ from those on other ranks"
)
_MOST_UNASKED_BYTES = 1 << 18
"""A new plan of up to this size is sent without asking whether the leader has it."""


class _Planned(NamedTuple):
    """An encoded plan with what follows from it."""

    plan: bytes
    plan_hash: str
    drift: DriftCheck | None


class Session:
    """Evaluates one plan many times.

    Its ranks stay alive between requests, unless another job needs their room. Any thread may make
    requests. The `fallback` takes those whose plan does not fit in memory.
    """

    def __init__(
        self,
        backend: ClusterBackend,
        plan: MakePlan,
        options: JobOptions,
        announce: Callable[[Notice], None] | None,
        fallback: "Session | None" = None,
    ) -> None:
        self._backend, self._make_plan, self._options = backend, plan, options
        self._announce, self._fallback = announce, fallback
        self._planned: dict[tuple[bool, bool], _Planned] = {}
        """By the arguments of `plan`. The first thread to finish planning decides for all."""

    def request(self, request: Evaluate | Prepare | RequestSeries | Probe) -> Result:
        """Retried through failures."""
        try:
            return self._request(request)
        except RefusedError as refusal:
            if not (self._fallback and refusal.is_for_memory):
                raise
        result = self._fallback.request(request)
        if self._announce:
            self._announce(Notice("replanned", PLANNED_ANEW, 0, time.time()))
        return result

    def _request(self, request: Evaluate | Prepare | RequestSeries | Probe) -> Result:
        started = time.perf_counter()
        two_vectors = _needs_two_vectors(request) or (True, False) in self._planned
        for strict in False, True:
            if is_new := (two_vectors, strict) not in self._planned:
                made = self._make_plan(two_vectors, strict)
                planned = _Planned(made, codec.content_hash(made), drift_check_of(made))
                self._planned.setdefault((two_vectors, strict), planned)
            plan, plan_hash, drift = self._planned[two_vectors, strict]
            if drift is None or drift.holds_at(_points_in(request), loss_of(request).overweight):
                break
        unasked = plan if is_new and len(plan) <= _MOST_UNASKED_BYTES else b""
        call = calls.Compute(plan_hash, self._options, request, unasked)
        leader = self._backend.leader()
        result = leader.ask(call, object, self._announce)
        if not isinstance(result, Result):
            result = leader.ask(replace(call, plan=plan), Result, self._announce)
        return with_setup_since(started, result)


def _points_in(request: Evaluate | Prepare | RequestSeries | Probe) -> list[Floats]:
    return [*points_of(request), *points_in(loss_of(request).targets)]


def _needs_two_vectors(request: Evaluate | Prepare | RequestSeries | Probe) -> bool:
    if isinstance(request, RequestSeries):
        return any(map(_needs_two_vectors, request.requests))
    if isinstance(request, Evaluate):
        return request.gradient or request.variance
    return isinstance(request, Probe)


def with_setup_since(started: float, result: Result) -> Result:
    return replace(result, setup_seconds=max(0.0, time.perf_counter() - started - result.seconds))
