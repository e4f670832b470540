"""Several jobs on one standing cluster, and what an operator sees and does."""

import json
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.protocol.options import Options
from qshard.rank.requests import Evaluate
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    assert_matches_reference_run,
    descendant,
    fingerprint,
    reference_run,
    said,
    small_problem,
    steps_in,
    train,
    until,
    until_step,
)
from tests.support.commands import QSHARD
from tests.support.etcd import eventually


@pytest.fixture
def cluster(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    return cluster


def evaluate(client, notices=None, **options):
    problem, params = small_problem()
    announce = None if notices is None else notices.append
    session = client.session(problem, Options(threads=1, **options), announce)
    return session.request(Evaluate(params))


def states(client):
    return {job.run: job.state for job in client.cluster_status().jobs}


def notice(kind):
    return lambda event: getattr(event, "kind", None) == kind


def stop_and_compare(client, run, planned_ranks):
    client.stop(run)
    events = list(client.resume(run, client.status(run).step + 2))
    assert_matches_reference_run(client, run, events, planned_ranks=planned_ranks)


def test_more_runs_than_slots_all_finish_with_the_bits_that_each_has_alone(cluster):
    runs = {f"r{n}": train(cluster.client, f"r{n}", 30, ranks=1 + n % 2) for n in range(7)}
    for number, (name, events) in enumerate(runs.items()):
        assert_matches_reference_run(
            cluster.client, name, list(events), planned_ranks=1 + number % 2
        )


def test_a_death_in_one_job_disturbs_no_other_on_its_machine(cluster):
    client = cluster.client
    one, other = (train(client, name, ENDLESS, ranks=2) for name in ("one", "other"))
    until_step(one), until_step(other)
    victims, before = client.status("one").ranks, client.status("other").ranks
    descendant(victims[0].pid).send_signal(signal.SIGKILL)
    until(one, notice("failed")), until_step(one)
    until_step(other, step=client.status("other").step + 2)
    assert client.status("other").ranks == before and not said(client.history("other"), "failed")
    for name in "one", "other":
        stop_and_compare(client, name, 2)


@pytest.mark.parametrize(
    ("victim", "size"), [("machine", 1), ("agent", 1), ("machine", 2), ("ranks", 2)]
)
def test_one_crash_under_three_jobs_puts_no_machine_in_quarantine(standing, victim, size):
    cluster = standing(timeouts=replace(LENIENT, pause_s=600))
    cluster.start(0, slots=3 * (size - 1))
    cluster.start(1, slots=3)
    cluster.start(2, slots=0)
    client = cluster.client
    list(train(client, "until-all-are-ready", 1, ranks=3 * size))
    runs = {name: train(client, name, ENDLESS, ranks=size) for name in "abc"}
    for events in runs.values():
        until_step(events)
    ranks = [client.status(name).ranks[-1] for name in runs]
    assert [rank.host for rank in ranks] == ["n1"] * 3
    if victim == "ranks":
        processes = [descendant(rank.pid) for rank in ranks]
        for process in processes:
            process.suspend()
        for process in processes:
            process.kill()
    elif victim == "agent":
        descendant(client.cluster_status().nodes[1].pid).kill()
    else:
        cluster.signal(1, signal.SIGSTOP)
        cluster.kill(1)
        cluster.start(1, slots=3)
    for events in runs.values():
        until(events, notice("failed"))
    for name, events in runs.items():
        until_step(events)
        assert not said(client.history(name), "set_aside")
    for events in runs.values():
        until_step(events, active_ranks=size)


def test_a_request_takes_idle_slots_or_runs_between_two_steps(cluster):
    client = cluster.client
    events = train(client, "long", ENDLESS, ranks=3)
    until_step(events)
    before = client.status("long").ranks
    beside = evaluate(client, ranks=1)
    assert client.status("long").ranks == before
    between = evaluate(client, ranks=4)
    assert (beside.active_ranks, between.active_ranks) == (1, 4)
    assert beside.outcome.energy == pytest.approx(between.outcome.energy, abs=1e-12)
    until(events, notice("paused")), until_step(events, active_ranks=3)
    stop_and_compare(client, "long", 3)


def test_a_request_of_a_lower_priority_waits_for_the_run(cluster):
    client, notices = cluster.client, []
    until_step(train(client, "long", ENDLESS))
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(evaluate, client, notices, ranks=1, priority=-1)
        eventually(lambda: said(notices, "queued"))
        assert not answer.done()
        client.stop("long")
        assert answer.result().active_ranks == 1


def test_a_run_that_is_displaced_goes_on_with_the_same_bits(cluster):
    client = cluster.client
    low = train(client, "low", ENDLESS)
    until_step(low)
    high = list(train(client, "high", 5, priority=1))
    assert [step.active_ranks for step in steps_in(high)] == [4] * 5
    until(low, notice("displaced")), until_step(low, active_ranks=4)
    stop_and_compare(client, "low", 4)


def test_small_runs_pass_a_large_one_but_cannot_starve_it(cluster):
    client = cluster.client
    until_step(train(client, "first", ENDLESS, ranks=1))
    large = train(client, "large", 5, ranks=4, min_ranks=4)
    until(large, notice("queued"))
    later = train(client, "later", ENDLESS, ranks=1)
    until_step(later)
    assert states(client) == {"first": "running", "large": "queued", "later": "running"}
    client.stop("first")
    list(large)
    assert fingerprint(client, "large") == reference_run(5)
    until(later, notice("displaced")), until_step(later)
    stop_and_compare(client, "later", 1)


def test_spares_are_kept_from_later_runs_and_stand_in_for_any(standing):
    cluster = standing()
    cluster.start(0, 1, 2)
    client = cluster.client
    runs = {name: train(client, name, ENDLESS, ranks=1, spares=1) for name in "abc"}
    until_step(runs["a"]), until_step(runs["b"]), until(runs["c"], notice("queued"))
    victim = next(name for name in "ab" if client.status(name).ranks[0].host != "n0")
    cluster.kill(int(client.status(victim).ranks[0].host[1:]))
    until(runs[victim], notice("failed")), until_step(runs[victim])
    assert states(client) == {"a": "running", "b": "running", "c": "queued"}


def test_a_drained_machine_stays_free_under_the_next_leader_until_it_is_lifted(cluster):
    client = cluster.client
    events = train(client, "run", ENDLESS)
    until_step(events, active_ranks=4)
    qshard.cluster_drain("n1", cluster.path)
    until_step(events, active_ranks=2)
    descendant(client.cluster_status().coordinator.pid).kill()
    seen = until(events, lambda event: said([event], "adopted") or said([event], "failed"))
    assert seen[-1].kind == "adopted"
    until_step(events, step=client.status("run").step + 3)
    found = qshard.cluster_status(cluster.path, wait_for=2)
    assert [node.drained for node in found.nodes] == [False, True] and found.drained == ("n1",)
    assert found.jobs[0].machines == {"n0": 2}
    qshard.cluster_lift("n1", cluster.path)
    until_step(events, active_ranks=4)
    with pytest.raises(qshard.InputError, match="no node n7"):
        qshard.cluster_drain("n7", cluster.path)
    stop_and_compare(client, "run", 4)


def test_an_operator_can_lift_a_quarantine(cluster, arm):
    arm("rank.request", "kill", times=3, node="n1", rank=2)
    events = train(cluster.client, "run", ENDLESS)
    until(events, notice("set_aside")), until_step(events, active_ranks=2)
    assert "keeps failing" in qshard.cluster_status(cluster.path).nodes[1].set_aside
    subprocess.run([*QSHARD, "cluster", "lift", "n1", "--cluster", cluster.path], check=True)
    until_step(events, active_ranks=4)
    assert not qshard.cluster_status(cluster.path).nodes[1].set_aside


def test_a_job_that_crashes_everywhere_leaves_no_machine_in_quarantine(cluster, arm):
    until_step(train(cluster.client, "sound", ENDLESS))
    cluster.client.stop("sound")
    arm("rank.request", "kill", times=1000, step=1)
    with pytest.raises(qshard.QshardError, match="gave up"):
        list(train(cluster.client, "crashing", 5, ranks=1))
    assert len(said(cluster.client.history("crashing"), "set_aside")) >= 2
    assert [node.set_aside for node in cluster.client.cluster_status().nodes] == ["", ""]


@pytest.mark.parametrize("kind", ["evaluate", "train"])
def test_a_run_that_keeps_failing_makes_room_between_its_attempts(standing, arm, kind):
    cluster = standing(timeouts=replace(LENIENT, settle_s=2))
    cluster.start(0, 1, slots=2)
    full = arm("shard.writing", "disk_full", times=1000)
    until(events := train(cluster.client, "a", 1, ranks=4, save_state=1), notice("failed"))
    if kind == "evaluate":
        evaluate(cluster.client, ranks=4)
    else:
        list(train(cluster.client, "b", 2, ranks=4, priority=1, save_state="never"))
    full.disarm()
    assert len(steps_in(events)) == 1


def test_status_follows_each_run_from_its_start_to_its_deletion(cluster):
    def rows():
        jobs = qshard.cluster_status(cluster.path).jobs
        return [(job.run, job.state, job.step, job.steps) for job in jobs]

    client = cluster.client
    list(train(client, "short", 2))
    assert rows() == [("short", "done", 2, 2)]
    list(client.resume("short", 3))
    until_step(train(client, "long", ENDLESS, priority=2))
    assert rows()[1] == ("short", "done", 3, 3)
    command = [*QSHARD, "cluster", "status", "--cluster", cluster.path]
    shown = subprocess.check_output(command, text=True)
    assert "4 on n0, n1" in shown and "directory, healthy" in shown and "3 of 3" in shown
    found = json.loads(subprocess.check_output([*command, "--json"]))
    assert found["jobs"][0]["priority"] == 2 and found["ledger"]["free_bytes"] > 0
    assert all(0 < node["reserved_bytes"] < node["memory_bytes"] for node in found["nodes"])
    assert qshard.cluster_clear(cluster.path) == ["long"]
    qshard.delete("short", cluster=cluster.path)
    assert [row[:2] for row in rows()] == [("long", "stopped")]


def test_status_names_a_member_of_the_ledger_that_is_lost(standing):
    cluster = standing(3, "etcd")
    cluster.start(0, 1, 2)

    def members():
        return list(qshard.cluster_status(cluster.path).ledger.members.values())

    eventually(lambda: members() == ["running"] * 3)
    cluster.kill(2)
    eventually(lambda: members() == ["running", "running", "unreachable"])


def test_a_cluster_from_python_alone(tmp_path):
    file = tmp_path / "lab.toml"
    qshard.cluster_init(file, data_folder=tmp_path / "nodes")
    try:
        assert len(qshard.cluster_up(file, nodes=1, slots=2).nodes) == 1
        problem, params = small_problem()
        found = qshard.evaluate(problem.circuit, problem.hamiltonian, params, cluster=file, ranks=2)
        assert found.active_ranks == 2
    finally:
        qshard.cluster_down(file)


def test_a_run_and_a_request_that_each_lose_a_machine_do_not_wait_for_each_other(standing, arm):
    fault = arm("rank.request", "hang", request="evaluate", rank=0)
    cluster = standing(timeouts=replace(LENIENT, stall_s=600))
    cluster.start(0, slots=0)
    cluster.start(1, 2, 3, 4)
    client, answers = cluster.client, []
    list(train(client, "until-all-are-ready", 1, min_ranks=4))
    until_step(train(client, "run", ENDLESS, ranks=2, min_ranks=2))
    threading.Thread(
        target=lambda: answers.append(evaluate(client, ranks=2, min_ranks=2, priority=1)),
        daemon=True,
    ).start()
    eventually(lambda: fault.firings)
    cluster.kill(*(int(max(job.machines)[1:]) for job in client.cluster_status().jobs))
    assert eventually(lambda: answers)[0].active_ranks == 2
    step = client.status("run").step
    eventually(lambda: client.status("run").step > step)
    stop_and_compare(client, "run", 2)


def test_a_run_that_starts_its_ranks_again_leaves_another_runs_spares(standing):
    cluster = standing()
    cluster.start(0, slots=4)
    until_step(train(cluster.client, "first", ENDLESS, ranks=1, spares=2))
    until_step(events := train(cluster.client, "later", ENDLESS, ranks="all"))
    descendant(cluster.client.status("later").ranks[0].pid).kill()
    until(events, lambda event: said([event], "failed"))
    assert until_step(events)[-1].active_ranks == 1
    assert cluster.client.status("first").spares == 2
