"""The policy between a job's gauges and its quarantines, on a virtual clock."""

from types import SimpleNamespace

import numpy as np
import pytest

from qshard.cluster.coordinator.claim import Claim, ClaimState
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.pace import PaceMeter, Sample
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.straggler_policy import StragglerPolicy
from qshard.cluster.node.gauges import pack_link_times
from qshard.cluster.protocol.gauge import Gauge, Totals
from qshard.state.ownership import Ownership
from qshard.wire import clock


class Machine:
    zone = ""

    def __init__(self, name):
        self.name, self.mendings, self.mended_at = name, 0, -np.inf
        self.outages = []


def group_of(machines):
    names, counts = {each.name for each in machines}, dict.fromkeys(machines, 1)
    return SimpleNamespace(counts=counts, names=names, ranks=3, worked_s=1.0, burdens=[1] * 3)


class Steps:
    """A job on three machines, with steps of a second and a spare for any of them."""

    def __init__(self, monkeypatch, claims=()):
        self.now, self.health = 0.0, NodeHealth(set_aside_s=120)
        monkeypatch.setattr(clock, "now", lambda: self.now)
        allocator = SimpleNamespace(claims=claims)
        self.policy = StragglerPolicy(self.health, allocator, lambda *_: 3, heartbeat_s=1)
        self.job = SimpleNamespace(
            key="job", is_request=False, steps_left=1000, announce=lambda *_: None
        )

    def until_one_is_set_aside(self, names, most=40):
        """The last of `names` computes 2.5 times as long. None if it stays."""
        machines, passes_s = [*map(Machine, names)], np.array([0.4, 0.4, 1.0])
        group = group_of(machines)
        self.policy.launched(machines, launch_s=1.0)
        for step in range(1, most):
            self.now += 1
            totals = (Totals(step, step, step * own, step * 0.4, 0, 0, 0, 0) for own in passes_s)
            group.gauges = [Gauge(1, each, bytes(3)) for each in totals].copy
            if self.policy.should_move(self.job, group):
                assert names[-1] in self.health.quarantined(self.now)
                return step
        return None


def test_the_evidence_against_a_machine_outlasts_an_audit(monkeypatch):
    """It is so little slower that no stretch between two audits could show that."""
    steps, seats = Steps(monkeypatch), [*map(Machine, "abc")]
    for audits in range(8):
        seats = [*seats[1:], seats[0]]
        steps.policy.launched(seats, launch_s=1.0, is_reseated=audits > 0)
        group, passes_s = group_of(seats), [0.9 if each.name == "c" else 0.6 for each in seats]
        for step in range(1, 15):
            steps.now += 1
            totals = (Totals(step, step, step * own, step * 0.6, 0, 0, 0, 0) for own in passes_s)
            group.gauges = [Gauge(1, each, bytes(3)) for each in totals].copy
            steps.policy.should_move(steps.job, group)
    assert [*steps.health.quarantined(steps.now)] == ["c"]


def test_each_replacement_doubles_the_evidence_that_the_next_needs(monkeypatch):
    steps = Steps(monkeypatch)
    first = steps.until_one_is_set_aside("abc")
    assert 1.5 * first <= steps.until_one_is_set_aside("abd") <= 2 * first


@pytest.mark.parametrize(
    ("state", "is_excused"), [(ClaimState.HOLDING, True), (ClaimState.IDLE, False)]
)
def test_another_job_excuses_a_machine_only_while_it_works(monkeypatch, state, is_excused):
    own = Claim(state=ClaimState.HOLDING, counts=dict.fromkeys("abc", 1))
    steps = Steps(monkeypatch, [own, Claim(state=state, counts={"c": 2})])
    assert (steps.until_one_is_set_aside("abc") is None) == is_excused


@pytest.mark.parametrize(("step_s", "slow_steps"), [(4, range(1, 5)), (2, range(6, 20))])
def test_slow_cores_are_judged_by_how_much_longer_the_steps_take(monkeypatch, step_s, slow_steps):
    """Steps of 2 s have little arithmetic. It then takes 2.7 times as long on one machine."""
    steps, machines, totals = Steps(monkeypatch), [*map(Machine, "abc")], np.zeros((3, 8))
    group = group_of(machines)
    steps.policy.launched(machines, launch_s=0.1)
    for step in range(-7, 20):
        group.worked_s, slow_s = (step_s, 0.8) if step > 0 else (2, 0.3)
        steps.now += group.worked_s
        totals[:, :4] += [(group.worked_s, 1, own, 0.3) for own in (0.3, 0.3, slow_s)]
        group.gauges = [Gauge(1, Totals(*each), bytes(3)) for each in totals.tolist()].copy
        if steps.policy.should_move(steps.job, group):
            break
    assert step in slow_steps and steps.health.quarantined(steps.now).keys() == {"c"}


@pytest.mark.parametrize(
    ("part", "mendings", "stays"), [(0.1, 0, True), (0.4, 0, False), (0.4, 1, True)]
)
def test_a_smaller_share_or_a_copy_excuses_a_slower_link(monkeypatch, part, mendings, stays):
    def sample(*_):
        slowness, busy_s = [[1, 1, 1], [1, 1, 4.0]], [[0.1] * 3, [0.9] * 3]
        return Sample(np.ones(3), np.array(slowness), np.array(busy_s))

    monkeypatch.setattr(PaceMeter, "sample", sample)
    steps, machines = Steps(monkeypatch), [*map(Machine, "abc")]
    group = group_of(machines)
    group.placed, group.parts = SimpleNamespace(shares=True), [0.4, 0.4, part]
    group.worked_s, group.gauges, machines[2].mendings = 1.0, list, mendings
    steps.policy.launched(machines, launch_s=0.1)
    for _ in range(40):
        steps.now += 1
        steps.policy.should_move(steps.job, group)
    assert ("c" not in steps.health.quarantined(steps.now)) == stays


@pytest.mark.parametrize(
    ("bounds", "inwards_ns", "stays"),
    [((0, 2, 5, 8), 5, True), ((0, 2, 5, 8), 20, False), ((0, 2, 4, 6), 5, False)],
    ids=["early", "slow both ways", "slow outwards"],
)
def test_a_rank_that_waits_for_fuller_ones_has_no_slow_link(monkeypatch, bounds, inwards_ns, stays):
    """The early one's figures are those of three equal machines on two cores."""
    steps, machines = Steps(monkeypatch), [*map(Machine, "abc")]
    group = group_of(machines)
    group.placed = SimpleNamespace(ranks=3, rank_bytes=1, machine_bytes=1, shares=())
    group.placed.ownership = Ownership(17, bounds)
    group.burdens = RankGroup("job", group.counts, group.placed, None, None).burdens
    totals = np.array([[1, 1, 0.22, 0.06, 0.62, 0.96, 5e7, 5e7]] * 3)
    totals[1:, 2:] = 0.33, 0.09, 0.54, 0.45, 8e7, 8e7
    ns = {(1, 2): (18, 18), (0, 2): (inwards_ns, 4), (0, 1): (inwards_ns, 4)}
    times = [pack_link_times(np.array(to), 1e-9 * np.array(each)) for to, each in ns.items()]
    steps.policy.launched(machines, launch_s=0.1)
    for step in range(1, 60):
        steps.now += 1
        group.gauges = [Gauge(1, Totals(*step * totals[at]), times[at]) for at in range(3)].copy
        steps.policy.should_move(steps.job, group)
    assert steps.health.quarantined(steps.now).keys() == (set() if stays else {"a"})


def steps_until_flapping_ends(monkeypatch, silent, stalled_s=6.0, ranks_left=3):
    """Every tenth step these machines are silent for 6 s. Return the step that sets one aside."""
    steps, machines = Steps(monkeypatch), [*map(Machine, "abc")]
    policy, group = steps.policy, group_of(machines)
    policy._possible_ranks, group.gauges = lambda *_: ranks_left, ([None] * 3).copy
    policy.launched(machines, launch_s=1.0)
    for step in range(1, 100):
        group.worked_s = 1.0 + stalled_s * (step % 10 == 0)
        steps.now += group.worked_s
        for machine in machines if step % 10 == 0 else ():
            machine.outages += [(steps.now, 6.0)] * (machine.name in silent)
        if policy.should_move(steps.job, group):
            assert list(steps.health.quarantined(steps.now)) == [silent]
            return step
    return None


def test_a_machine_whose_link_flaps_is_left_out_at_its_second_outage(monkeypatch):
    assert steps_until_flapping_ends(monkeypatch, "b") == 20


@pytest.mark.parametrize(
    "case",
    [{"silent": "abc"}, {"silent": "b", "stalled_s": 0.0}, {"silent": "b", "ranks_left": 1}],
    ids=["the leader is cut off", "no step waits", "too few would be left"],
)
def test_outages_that_leaving_out_would_not_mend_set_nobody_aside(monkeypatch, case):
    assert steps_until_flapping_ends(monkeypatch, **case) is None
