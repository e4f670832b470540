"""When audits are put off, on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator.audits import Audits
from qshard.procedures.procedure import Ask, Commit
from qshard.rank.requests import Prepare
from qshard.storage.advance import Advance
from qshard.storage.audit import Audit
from qshard.wire import clock
from tests.cluster.test_straggler_policy import Machine

SILENCE_S = 8


class Steps:
    """A training on two machines, with steps of a second."""

    def __init__(self, monkeypatch):
        self.now = 0.0
        monkeypatch.setattr(clock, "now", lambda: self.now)
        proof = Ask(Prepare(()), digests={"psi": 1})
        self.job = SimpleNamespace(
            step=0,
            home=(),
            entry=SimpleNamespace(audit=Audit(is_owed=True)),
            goal=SimpleNamespace(repair_only=False),
            load=SimpleNamespace(plan=b"", plan_hash=""),
            procedure=SimpleNamespace(loads_vectors=False, proof_plan="", proof=lambda _: proof),
        )
        self.group = SimpleNamespace(
            counts=dict.fromkeys(map(Machine, "ab"), 1),
            placed=SimpleNamespace(shares=()),
            silence_s=SILENCE_S,
        )
        self.audits = Audits(self.job)

    def until_due(self, at_each_step=lambda: None):
        """Return the step after which an audit begins, or None if a thousand bring none."""
        for _ in range(1000):
            self.now += 1
            at_each_step()
            is_due = self.audits.is_due_after(Commit(Advance(), is_step=True), self.group)
            self.job.step += 1
            if is_due and self.audits.begin(self.group):
                return self.job.step
        return None

    def finish_audit(self, seconds):
        self.now += seconds
        asyncio.run(self.audits.carry_out(self.group))


@pytest.mark.parametrize(("home", "seconds"), [((), 10), (("a", "b"), 5)])
def test_a_dear_audit_puts_the_next_off(home, seconds, monkeypatch):
    """Ranks whose files are at home must start a second time."""
    steps = Steps(monkeypatch)
    steps.job.home = home
    assert steps.until_due() == 100
    steps.finish_audit(seconds)
    assert 400 < steps.until_due() < 500


@pytest.mark.parametrize("wait", ["queued", "displaced", "paused", "refused", "failed"])
def test_a_wait_for_ranks_is_no_cost_of_an_audit(wait, monkeypatch):
    steps = Steps(monkeypatch)
    steps.until_due()
    steps.audits.note(wait)
    steps.finish_audit(3600)
    assert steps.until_due() == 200


def test_disturbances_put_an_audit_off_but_not_for_ever(monkeypatch):
    steps = Steps(monkeypatch)
    for _ in range(2):
        before = steps.job.step
        step = steps.until_due(lambda: steps.audits.note("handed_over"))
        assert step and step > before + 100 + SILENCE_S
        steps.finish_audit(1)
