"""A training whose optimizer is the user's own program. Each of its evaluations is a step."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState
from qshard.procedures.procedure import Actions, Ask, AwaitClient, Commit, JointAnswer
from qshard.procedures.training import Training
from qshard.rank.requests import Evaluate
from qshard.storage.history import StoredAnswer, point_hash
from qshard.storage.manifest import Manifest

KIND = "client"


class ProposedPoint(NamedTuple):
    """The point that a client wants evaluated as a certain step."""

    step: int
    point: Floats
    wants_gradient: bool


class ClientSteps(Training):
    """The job of `open_run`. It is complete whenever its client has no point waiting.

    The ledger has every answer, from which the client's program rebuilds its optimizer.
    """

    command = "open_run"
    proposal: ProposedPoint | None = None

    @classmethod
    def needs_lam(cls, optimizer: OptimizerSettings | None) -> bool:
        return True

    @property
    def is_complete(self) -> bool:
        return not (self.proposal and self.proposal.step == self.step + 1)

    def actions(self, stops: Sequence[int]) -> Actions:
        yield from self._repair_saved()
        yield from self._save_result()
        while self.has_steps_left or (not self.repair_only and (yield AwaitClient())):
            assert self.proposal
            _, point, wants_gradient = self.proposal
            answer = yield Ask(Evaluate(point, wants_gradient, loss=self._loss))
            yield self._commit_of(point, answer)

    def _commit_of(self, point: Floats, answer: JointAnswer) -> Commit:
        """The result is the lowest point, since only the client knows which ones were trials."""
        no_state = OptimizerState(point, np.zeros((0, len(point))), ())
        advance = self.commit_of(point, answer._replace(optimizer_blocks=[no_state])).advance
        manifest = advance.manifest
        assert manifest
        manifest = replace(
            manifest, result=manifest.best, optimizer_owners=(), optimizer_owner="client"
        )
        stored = StoredAnswer(point_hash(point), manifest.energy, answer.outcome.gradient)
        return Commit(replace(advance, manifest=manifest, answer=stored), is_step=True)

    def _has_gradient(self, last: Manifest) -> bool:
        return last.gradient_sum is not None
