"""Many requests on one planned problem."""

import time
from collections.abc import Callable

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.client.backend import ClusterBackend
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Notice, Result
from qshard.cluster.protocol.options import JobOptions
from qshard.rank.requests import Evaluate, Prepare, Probe, RequestSeries

_MOST_UNASKED_BYTES = 1 << 18
"""A new plan of up to this size is sent without asking whether the leader has it."""


class Session:
    """Its ranks stay alive between requests, unless another job needs their room.

    `plan` makes the encoded plan, with one vector or with the two that a gradient needs.
    """

    def __init__(
        self,
        backend: ClusterBackend,
        plan: Callable[[bool], bytes],
        options: JobOptions,
        announce: Callable[[Notice], None] | None,
    ) -> None:
        self._backend, self._make_plan, self._options = backend, plan, options
        self._announce = announce
        self._plan = b""
        self._plan_hash = ""
        self._has_two_vectors = False

    def request(self, request: Evaluate | Prepare | RequestSeries | Probe) -> Result:
        """Retried through failures."""
        started = time.perf_counter()
        two_vectors = _needs_two_vectors(request)
        is_new = not self._plan or two_vectors > self._has_two_vectors
        if is_new:
            self._plan, self._has_two_vectors = self._make_plan(two_vectors), two_vectors
            self._plan_hash = codec.content_hash(self._plan)
        unasked = self._plan if is_new and len(self._plan) <= _MOST_UNASKED_BYTES else b""
        call = calls.Compute(self._plan_hash, self._options, request, unasked)
        leader = self._backend.leader()
        result = leader.ask(call, object, self._announce)
        if not isinstance(result, Result):
            result = leader.ask(replace(call, plan=self._plan), Result, self._announce)
        return with_setup_since(started, result)


def _needs_two_vectors(request: Evaluate | Prepare | RequestSeries | Probe) -> bool:
    if isinstance(request, RequestSeries):
        return any(map(_needs_two_vectors, request.requests))
    if isinstance(request, Evaluate):
        return request.gradient or request.variance
    return isinstance(request, Probe)


def with_setup_since(started: float, result: Result) -> Result:
    return replace(result, setup_seconds=max(0.0, time.perf_counter() - started - result.seconds))
