"""A new leader goes on with the ranks of the last one, and no step is computed twice."""

import signal
import time

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.adoption import Orphans
from qshard.cluster.protocol.orders import BegunStep, KeptRanks
from qshard.storage.backends import open_ledger
from qshard.storage.view import RunView
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    are_gone,
    assert_matches_reference_run,
    descendant,
    said,
    steps_in,
    train,
    until,
    until_step,
)
from tests.support.etcd import eventually

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, settle_s=30)


def start(standing, ledger="directory", slots=2):
    """The coordinators have no ranks."""
    cluster = standing(3, ledger, PATIENT)
    cluster.start(0, 1, 2, slots=0)
    cluster.start(3, 4, slots=slots)
    return cluster


def assert_undisturbed(cluster, run, seen, leaders_lost=1):
    history = cluster.client.history(run)
    assert [len(said(history, kind)) for kind in ("started", "adopted")] == [1, leaders_lost]
    assert not said(history, "failed") and not any(step.retries for step in steps_in(history))
    assert not cluster.client.verify(run).problems
    assert_matches_reference_run(cluster.client, run, seen)


@pytest.mark.parametrize(
    ("ledger", "blow"), [("directory", signal.SIGSTOP), ("etcd", signal.SIGKILL)]
)
def test_the_running_step_outlives_the_leaders_machine(standing, arm, ledger, blow):
    """A second run of that step would pause again, and never end."""
    fault = arm("rank.report", "pause", times=2, rank=0, step=2)
    cluster = start(standing, ledger)
    events = train(cluster.client, "a", 3, save_state=1)
    slow = descendant(eventually(lambda: fault.firings)[0].pid)
    eventually(lambda: cluster.client.status("a").step)
    coordinator = descendant(cluster.client.cluster_status().coordinator.pid)
    cluster.signal(leader := cluster.leader(), signal.SIGSTOP)
    processes = cluster.signal(leader, blow)
    slow.resume()
    if blow == signal.SIGSTOP:  # The client would wait for it, so it wakes once it is replaced.
        eventually(lambda: RunView(open_ledger(cluster.file).run_log("a")).step == 3)
        for process in processes:
            process.resume()
    seen = list(events)
    eventually(lambda: are_gone([coordinator]))
    assert len(fault.firings) == 1
    assert_undisturbed(cluster, "a", seen)


@pytest.mark.parametrize("point", ["commit.before", "commit.after"])
def test_steps_that_the_ranks_finished_are_committed_once_each(standing, arm, point):
    """The last step too, and with the files that were saved for the leader that was lost."""
    for step in 1, 3, 5 if point == "commit.before" else 4:
        arm(point, "kill", step=step)
    cluster = start(standing)
    assert_undisturbed(cluster, "a", list(train(cluster.client, "a", 5, save_state=1)), 3)


def test_two_runs_are_adopted_and_a_third_still_waits_for_their_slots(standing):
    cluster = start(standing, slots=4)
    events = {run: train(cluster.client, run, ENDLESS, min_ranks=4) for run in "ab"}
    seen = {run: until_step(events[run]) for run in "ab"}
    waiting = train(cluster.client, "c", 2, min_ranks=4)
    pids = [cluster.client.status(run).ranks for run in "ab"]
    descendant(cluster.client.cluster_status().coordinator.pid).kill()
    for run in "ab":
        seen[run] += until_step(events[run], step=cluster.client.status(run).step + 3)
    assert [cluster.client.status(run).ranks for run in "ab"] == pids
    assert cluster.client.status("c").state == "queued"
    for run in "ab":
        cluster.client.stop(run)
        assert_undisturbed(cluster, run, [*seen[run], *events[run]])
    assert_matches_reference_run(cluster.client, "c", list(waiting))


def test_ranks_that_lost_a_neighbour_meanwhile_are_replaced(standing, arm):
    faults = arm("rank.request", "pause", rank=0, step=3), arm("commit.after", "pause", step=2)
    cluster = start(standing)
    events = train(cluster.client, "a", 4)
    for process in [descendant(eventually(lambda f=f: f.firings)[0].pid) for f in faults]:
        process.kill()
    seen = list(events)
    assert len(said(seen, "started")) == 2 and said(seen, "failed")
    assert_matches_reference_run(cluster.client, "a", seen)


@pytest.mark.parametrize(("jump_s", "loses_rank"), [(7600, False), (7600, True), (-7600, False)])
def test_a_jump_of_the_date_changes_no_steps_seconds(
    standing, arm, tmp_path, monkeypatch, jump_s, loses_rank
):
    """Python processes that start after the jump add it to the date that they read."""
    jump = tmp_path / "jump"
    jump.write_text("0")
    (tmp_path / "sitecustomize.py").write_text(
        f"import time\njump_s, date = float(open({str(jump)!r}).read()), time.time\n"
        "time.time = lambda: date() + jump_s\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    fault = arm("rank.report", "pause", rank=3, step=2)
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1, slots=2)
    started = time.monotonic()
    events = train(cluster.client, "a", 3)
    slow = descendant(eventually(lambda: fault.firings)[0].pid)
    until_step(events)
    stopped = time.monotonic()
    eventually(lambda: time.monotonic() > stopped + 3)
    jump.write_text(str(jump_s))
    descendant(cluster.client.cluster_status().coordinator.pid).kill()
    slow.kill() if loses_rank else slow.resume()
    list(events)
    seconds = [step.seconds for step in steps_in(cluster.client.history("a"))]
    assert seconds[1] > 3 and sum(seconds) < time.monotonic() - started


def test_ranks_are_adopted_from_an_agent_that_is_slow_to_find_the_new_leader(standing):
    cluster = standing(timeouts=replace(QUICK, silence_s=30))
    cluster.start(0, 1, slots=2)
    events = train(cluster.client, "a", ENDLESS)
    until_step(events, step=2)
    before = cluster.client.cluster_status()
    agent = descendant(before.nodes[1].pid)
    agent.suspend()
    descendant(before.coordinator.pid).kill()
    assert cluster.client.cluster_status().term > before.term
    elected = time.monotonic()
    eventually(lambda: time.monotonic() > elected + 3 * QUICK.settle_s)
    agent.resume()
    seen = until(events, lambda event: said([event], "adopted") or said([event], "failed"))
    assert seen[-1].kind == "adopted"


@pytest.mark.parametrize(
    ("given", "committed", "begun"),
    [
        ([(4, 5), (4, 5)], 5, []),
        ([(4, 5), (4, 5)], 3, [4, 5]),
        ([(4, 5), (4, 5, 6)], 4, [5, 6]),
        ([(4, 5), (4, 5, 6)], 5, [6]),
        ([(4, 5), (4, 5)], 2, None),
        ([(4, 5), (4, 5, 6)], 6, None),
    ],
)
def test_which_steps_are_adopted(given, committed, begun):
    kept = (KeptRanks(1, 1, None, (), tuple(BegunStep(n, n, None, 0) for n in g)) for g in given)
    found = Orphans(dict(enumerate(kept))).steps_after(committed)
    assert (found and [each.step for each in found]) == begun


def test_a_shortage_that_the_last_leader_did_not_record_is_recorded(standing, arm):
    arm("rank.request", "kill", node="n4", step=2, times=1000)
    arm("commit.before", "kill", step=2)
    cluster = start(standing)
    list(train(cluster.client, "a", 2))
    history = cluster.client.history("a")
    assert steps_in(history)[-1].active_ranks == 2 and said(history, "adopted")
    assert "2 of 4" in said(history, "degraded")[-1]
