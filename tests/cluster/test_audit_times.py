"""When audits are put off, on a virtual clock."""

import pytest

from qshard.cluster.coordinator.audit_times import AuditTimes
from qshard.wire import clock

SILENCE_S = 8


class Steps:
    """A training on two machines, with steps of a second."""

    def __init__(self, monkeypatch):
        self.now, self.step, self.audited_step, self.times = 0.0, 0, 0, AuditTimes()
        monkeypatch.setattr(clock, "now", lambda: self.now)

    def until_due(self, at_each_step=lambda: None):
        """Return the step after which an audit begins, or None if a thousand bring none."""
        for _ in range(1000):
            self.now, self.step = self.now + 1, self.step + 1
            at_each_step()
            self.times.note_commit()
            if self.times.is_due(self.audited_step, self.step, False, SILENCE_S):
                self.times.start()
                return self.step
        return None

    def finish_audit(self, seconds, launches=1):
        self.now, self.audited_step = self.now + seconds, self.step
        self.times.stop(launches)


@pytest.mark.parametrize(("launches", "seconds"), [(1, 10), (2, 5)])
def test_a_dear_audit_puts_the_next_off(launches, seconds, monkeypatch):
    """Ranks whose files are at home must start a second time."""
    steps = Steps(monkeypatch)
    assert steps.until_due() == 100
    steps.finish_audit(seconds, launches)
    assert 400 < steps.until_due() < 500


@pytest.mark.parametrize("wait", ["queued", "displaced", "paused", "refused", "failed"])
def test_a_wait_for_ranks_is_no_cost_of_an_audit(wait, monkeypatch):
    steps = Steps(monkeypatch)
    steps.until_due()
    steps.times.note(wait)
    steps.finish_audit(3600)
    assert steps.until_due() == 200


def test_an_audit_that_is_cut_short_is_paid_for_before_it_goes_on(monkeypatch):
    steps = Steps(monkeypatch)
    steps.until_due()
    steps.now += 3.5
    steps.times.note("failed")
    assert 140 < steps.until_due() < 160


def test_disturbances_put_an_audit_off_but_not_for_ever(monkeypatch):
    steps = Steps(monkeypatch)
    for _ in range(2):
        before = steps.step
        step = steps.until_due(lambda: steps.times.note("handed_over"))
        assert step and step > before + 100 + SILENCE_S
        steps.finish_audit(1)
