"""Progress inside a step: the estimate, and its way to the user."""

import json
import logging
import subprocess
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

import qshard
from qshard import chemistry, progress
from qshard.chemistry import fci
from qshard.cli import progress as display
from qshard.cluster.protocol.options import Options
from qshard.compiler.planner import make_plan
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank import progress as estimates
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from tests.support.clusters import descendant, small_problem, steps_in, train
from tests.support.commands import QSHARD
from tests.support.etcd import eventually
from tests.support.families import plan_of


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    for module in estimates, display:
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def reported(caplog):
    return [each.progress for each in caplog.records if each.name == "qshard.progress"]


def test_the_estimate_scales_the_forecast_and_then_trusts_the_last_request(clock):
    plan, timeline = make_plan(small_problem()[0], 1), estimates.Timeline(0, lambda: (0, 0))
    estimator = estimates.ProgressEstimator(Program(plan, place(plan, 1)), timeline, 1)
    seconds = {"forward": 1, "basis": 0, "hamiltonian": 2, "backward": 3}
    estimator._forecast = {name: estimates.Usage(each, 0, 0) for name, each in seconds.items()}

    def request(**seconds):
        found = []
        estimator.begin(Evaluate(np.zeros(0), gradient=True))
        for phase, length in seconds.items():
            timeline.enter(phase)
            clock.now += length / 2
            found.append(estimator.estimate(1))
            clock.now += length / 2
        estimator.end()
        return found

    first = request(forward=20, basis=0, hamiltonian=40, backward=60)
    assert first[2].phase == "hamiltonian" and first[2].left_s == pytest.approx(80, rel=0.15)
    again = request(forward=20, basis=0, hamiltonian=40, backward=60)
    assert [each.left_s for each in again] == pytest.approx([110, 100, 80, 30])
    assert again[3].share == pytest.approx(0.75) and estimator.estimate(1) is None


def test_the_estimate_follows_the_bytes_on_a_slow_network(clock):
    plan, sent = plan_of("ladder", 20, 4), SimpleNamespace(bytes=0)
    timeline = estimates.Timeline(0, lambda: (clock.now, sent.bytes))
    placement = place(plan, 4)
    estimator = estimates.ProgressEstimator(Program(plan, placement), timeline, 1)
    traffic, rank_bytes = Traffic(placement.ownership), 8 * placement.ownership.most_doubles
    estimator.begin(Evaluate(np.zeros(0), gradient=True))
    seen = {}
    for name in plan.chains[0]:
        timeline.enter(name)
        for action in placement.phases[name].actions:
            if volume := rank_bytes * traffic.sent(action, plan.phases[name])[0]:
                for _ in range(4):
                    sent.bytes, clock.now = sent.bytes + volume / 4, clock.now + volume / 4e4
                    seen[clock.now] = estimator.estimate(0)
    assert len(seen) > 20
    for moment, found in seen.items():
        assert found.share == pytest.approx(moment / clock.now, abs=0.02)
        if found.share > 0.1:
            assert found.left_s == pytest.approx(clock.now - moment, abs=0.05 * clock.now)


def test_the_estimate_weighs_each_phase_by_the_bits_that_it_last_took(clock):
    plan, counts = make_plan(small_problem()[0], 1), np.zeros(2)
    timeline = estimates.Timeline(0, lambda: (clock.now, *counts))
    estimator = estimates.ProgressEstimator(Program(plan, place(plan, 1)), timeline, 1)
    for _ in range(2):
        estimator.begin(Evaluate(np.zeros(0), gradient=True))
        left_s = []
        for phase, carried in ("forward", 60), ("basis", 0), ("hamiltonian", 90), ("backward", 30):
            timeline.enter(phase)
            counts += (100, 100 - carried) if carried else 0
            clock.now += carried
            left_s.append(estimator.estimate(0).left_s)
        estimator.end()
    assert left_s == pytest.approx([120, 120, 30, 0], abs=1e-6)


def test_a_long_step_shows_in_the_status_of_its_run(standing, arm):
    cluster = standing()
    cluster.start(0, slots=2)
    fault = arm("reduce.halfway", "hang", step=2, phase="reduction", times=1, rank=1)
    events = train(cluster.client, "run", 3, ranks=2)
    hanging = descendant(eventually(lambda: fault.firings)[0].pid)

    def progress_at_the_hang():
        """On a busy machine, earlier phases are long enough to show too."""
        seen = cluster.client.status("run").progress
        return seen if seen and (seen.step, seen.phase) == (2, "backward") else None

    seen = eventually(progress_at_the_hang)
    assert 0 < seen.share < 1 and seen.left_s > 0
    hanging.kill()
    assert len(steps_in(events)) == 3
    command = [*QSHARD, "status", "run", "--cluster", cluster.path, "--json"]
    assert json.loads(subprocess.check_output(command))["progress"] is None


def test_a_client_that_waits_for_a_request_is_told_its_progress(client, arm, caplog):
    caplog.set_level(logging.DEBUG, "qshard.progress")
    fault = arm("reduce.halfway", "hang", phase="reduction", times=1, rank=1)
    problem, params = small_problem()
    session = client.session(problem, Options(ranks=2))
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(session.request, Evaluate(params, gradient=True))
        hanging = descendant(eventually(lambda: fault.firings)[0].pid)
        eventually(lambda: "backward" in {each.phase for each in reported(caplog) if each})
        hanging.kill()
        answer.result()
    assert reported(caplog)[-1] is None


@pytest.mark.parametrize("most_without_pyscf", [0, 5000])
def test_the_exact_energy_reports_its_share(caplog, monkeypatch, most_without_pyscf):
    monkeypatch.setattr(fci, "_QUICK_DETERMINANTS", most_without_pyscf)
    caplog.set_level(logging.INFO, "qshard.progress")
    ticks = iter(range(10**6))
    monkeypatch.setattr(fci, "time", SimpleNamespace(monotonic=lambda: next(ticks)))
    chemistry.exact_energy(qshard.bundled_molecule("h2o"))
    shares = [each.share for each in reported(caplog)]
    assert shares == sorted(shares) and 0 < shares[0] < 0.5 < shares[-1] < 1


def test_a_log_gets_a_line_every_half_minute(clock, capsys):
    with display.showing_progress():
        for clock.now in range(70):
            progress.report(progress.Progress("backward", clock.now / 100, 100 - clock.now, 4))
    assert capsys.readouterr().err.splitlines() == [
        "step 4: backward, 30% done, 70 s left",
        "step 4: backward, 60% done, 40 s left",
    ]


def test_entering_a_phase_copies_none_of_the_earlier_ones():
    timeline = estimates.Timeline(0, lambda: (0, 0))
    for _ in range(20_000):
        timeline.enter("hamiltonian")
    tracemalloc.start()
    try:
        sizes = []
        for _ in range(2):  # A list that grows now and then does not do so twice in a row.
            tracemalloc.clear_traces()
            timeline.enter("hamiltonian")
            sizes.append(tracemalloc.get_traced_memory()[1])
    finally:
        tracemalloc.stop()
    assert min(sizes) < 20_000
