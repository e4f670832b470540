"""The client's side of a run whose optimizer it owns."""

from collections.abc import Callable

from msgspec.structs import replace

from qshard.arithmetic.drift import drift_check_of
from qshard.arrays import Floats
from qshard.cluster.client.backend import ClusterBackend
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Notice
from qshard.errors import InputError
from qshard.storage.history import StoredAnswer


class Proposer:
    """Has the leader create or find the run, and then sends it one point after another.

    `replan` replaces the run's plan by one that is right at a point.
    """

    def __init__(
        self,
        backend: ClusterBackend,
        opening: calls.Propose,
        announce: Callable[[Notice], None] | None,
        replan: Callable[[calls.RunRef, Floats], None],
    ) -> None:
        self._backend, self._announce, self._replan = backend, announce, replan
        self.run = self._ask(opening).run
        entry = backend.read(calls.Describe(self.run), calls.Description).entry
        assert entry
        self.known_steps = entry.steps.length
        """Those that the run had when it was opened."""
        self._call: calls.Propose | None = replace(
            opening, run=self.run, creation=calls.Creation(entry.spec)
        )
        self._read_drift()

    def answers(self, step: int, point: Floats, wants_gradient: bool) -> tuple[StoredAnswer, ...]:
        """Return some answers from this step on. If the run lacks it, it is made at the point."""
        if not (call := self._call):
            raise InputError("the run is closed. Use its objective inside the with block")
        if step > self.known_steps and self._drift and not self._drift.holds_at([point]):
            self._ask(call)
            self._replan(self.run, point)
            self._read_drift()
        return self._ask(replace(call, step=step, point=point, wants_gradient=wants_gradient)).rows

    def close(self, waits: bool) -> None:
        """Take no more points. If it `waits`, the run ends first, and frees its ranks."""
        call, self._call = self._call, None
        if call and waits:
            self._ask(replace(call, is_last=True))

    def _read_drift(self) -> None:
        plan = self._backend.read(calls.FetchObject(self.run, "plan"), calls.Blob).data
        self._drift = drift_check_of(plan)

    def _ask(self, call: calls.Propose) -> calls.Answers:
        return self._backend.leader().ask(call, calls.Answers, self._announce)
