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
        monkeypatch.setattr(Audits, "_proofs", [proof])
        self.job = SimpleNamespace(
            step=0,
            home=(),
            entry=SimpleNamespace(audit=Audit(is_owed=True)),
            goal=SimpleNamespace(repair_only=False),
            procedure=SimpleNamespace(loads_vectors=False),
        )
        self.group = SimpleNamespace(
            counts=dict.fromkeys(map(Machine, "ab"), 1),
            names={*"ab"},
            placed=SimpleNamespace(shares=()),
            silence_s=SILENCE_S,
            worked_s=1.0,
            is_worth_saving=lambda _: False,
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


def test_an_audit_that_is_cut_short_is_paid_for_before_it_goes_on(monkeypatch):
    steps = Steps(monkeypatch)
    steps.until_due()
    steps.now += 3.5
    steps.audits.note("failed")
    assert 140 < steps.until_due() < 160


def test_disturbances_put_an_audit_off_but_not_for_ever(monkeypatch):
    steps = Steps(monkeypatch)
    for _ in range(2):
        before = steps.job.step
        step = steps.until_due(lambda: steps.audits.note("handed_over"))
        assert step and step > before + 100 + SILENCE_S
        steps.finish_audit(1)
