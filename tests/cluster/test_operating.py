"""What the operator of a long run uses, through real clients of running clusters."""

import subprocess
import time
import urllib.request

import psutil
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

import qshard as api
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    hold,
    logged,
    role,
    said,
    train,
    until,
    until_step,
)
from tests.support.commands import QSHARD, SmallProblem, qshard, qshard_json
from tests.support.etcd import eventually, free_ports


@pytest.fixture
def problem(tmp_path):
    return SmallProblem(tmp_path)


def samples_in(text, run):
    families = text_string_to_metric_families(text)
    return {
        each.labels.get("state", each.name.removeprefix("qshard_run_")): each.value
        for family in families
        for each in family.samples
        if each.labels["run"] == run
    }


def test_a_detached_run_and_its_figures(standing, problem):
    cluster = standing()
    cluster.start(0, 1, 2, 3)
    where = "--cluster", cluster.path
    words = "train", *problem.arguments, "--run=r", f"--steps={ENDLESS}", "--ranks=2", "--detach"
    for _ in range(2):
        [first] = qshard_json(*words, *where)
        assert (first["state"], first["failures"]) == ("running", 0)
    eventually(lambda: cluster.client.status("r").spares == 2)
    events = cluster.client.watch("r")
    until_step(events)
    cluster.kill(max(int(rank.host[1:]) for rank in cluster.client.status("r").ranks))
    until_step(events, retries=1)

    began = time.time()
    [now] = qshard_json("status", "r", *where)
    assert (now["failures"], now["spares"]) == (1, 1)
    steps = [each for each in cluster.client.history("r") if isinstance(each, api.Committed)]
    recent = steps[: now["step"]][-64:]
    step_s = sum(each.seconds for each in recent) / len(recent)
    assert now["committed_at"] == recent[-1].time
    assert now["steps_per_hour"] == pytest.approx(3600 / step_s)
    assert now["expected_end"] - began == pytest.approx((ENDLESS - now["step"]) * step_s, abs=200)
    text = " ".join(qshard("status", "r", *where).stdout.split())
    for row in "last commit 2", "steps an hour", "expected end", "failures 1", "spares 1":
        assert row in text

    idle = {each.name for each in cluster.client.cluster_status().nodes if not each.rank_pids}
    cluster.client.drain(idle.pop())
    found = samples_in(qshard("metrics", "r", *where).stdout, "r")
    assert [found[each] for each in ("running", "failures_total", "spares", "ranks")] == [
        1,
        1,
        0,
        2,
    ]

    [stopped] = qshard_json("stop", "r", *where)
    assert (stopped["expected_end"], stopped["spares"], stopped["failures"]) == (None, None, 1)
    goal = stopped["step"] + 3
    assert "status --watch r" in qshard("resume", "r", "--steps", goal, "--detach", *where).stderr
    eventually(lambda: cluster.client.status("r").state == "done")
    assert samples_in(api.metrics("r", cluster=cluster.path), "r")["step"] == goal


def test_detaching_reports_a_refusal_and_leaves_a_queued_run(standing, problem):
    cluster = standing()
    cluster.start(0)
    words = "train", *problem.arguments, f"--steps={ENDLESS}", "--detach", "--cluster", cluster.path
    assert "refused" in qshard(*words, "--run=big", "--ranks=2", "--min-ranks=2", expect=3).stderr
    states = [qshard_json(*words, "--run", run)[0]["state"] for run in ("first", "next", "next")]
    assert states == ["running", "queued", "queued"]


def test_a_detached_solve_gives_its_solution_later(standing):
    cluster = standing()
    cluster.start(0)
    words = "solve", "lih", "--run=lih", "--steps=3", "--no-exact", "--cluster", cluster.path
    [status] = qshard_json(*words, "--detach")
    assert status["steps"] == 3
    eventually(lambda: cluster.client.status("lih").state == "done")
    [solution] = qshard_json(*words)
    assert solution["energy"] < solution["reference_energy"]


def test_detach_and_offline_need_a_cluster(problem, tmp_path):
    run = tmp_path / "run"
    words = "train", *problem.arguments, "--run", run, "--steps=1", "--detach"
    assert "--detach needs a standing cluster" in qshard(*words, expect=2).stderr
    assert "Give --cluster" in qshard("status", run, "--offline", expect=2).stderr
    assert not run.exists()


def test_metrics_are_served_on_loopback_also_when_the_cluster_is_gone(standing):
    cluster, [port] = standing(timeouts=replace(QUICK, connect_s=4)), free_ports(1)
    cluster.start(0)
    list(train(cluster.client, "r", 3, ranks=1))

    def scrape():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://127.0.0.1:{port}/metrics", timeout=100) as answer:
            return answer.read().decode()

    words = "metrics", "r", "none", f"--port={port}", f"--cluster={cluster.path}"
    with psutil.Popen([*QSHARD, *words], stderr=subprocess.PIPE, text=True) as server:
        try:
            assert "Serving" in server.stderr.readline()
            assert [each.laddr for each in server.net_connections()] == [("127.0.0.1", port)]
            assert "cannot listen" in qshard(*words, expect=2).stderr
            text = scrape()
            assert samples_in(text, "r")["energy"] == cluster.client.status("r").energy
            assert samples_in(text, "none") == {"up": 0}
            away = cluster.path.rename(cluster.path.with_name("away"))
            assert samples_in(scrape(), "r") == {"up": 0}
            away.rename(cluster.path)
            assert samples_in(scrape(), "r")["up"] == 1
            cluster.kill(0)
            assert samples_in(scrape(), "r") == {"up": 0}
        finally:
            server.terminate()
        assert server.wait(60) == 0


@pytest.mark.parametrize(("ledger", "coordinators"), [("directory", 1), ("etcd", 3)])
def test_a_run_is_read_after_cluster_down(standing, tmp_path, ledger, coordinators):
    cluster = standing(coordinators, ledger)
    cluster.start(*range(coordinators))
    list(train(cluster.client, "r", 70, ranks=1))
    where = "r", "--cluster", cluster.path
    online = qshard("history", *where).stdout
    params = qshard("status", *where, "--params").stdout
    if ledger == "etcd":
        assert "is running" in qshard("status", *where, "--offline", expect=2).stderr
    api.cluster_down(cluster.path)
    for index in range(coordinators):
        cluster.nodes.pop(index).wait(60)

    def stored():
        files = (path for each in ("nodes", "ledger") for path in (tmp_path / each).rglob("*"))
        return {path: path.stat().st_mtime_ns for path in files}

    before = stored()
    assert qshard("history", *where, "--offline").stdout == online
    [status] = qshard_json("status", *where, "--offline")
    assert (status["state"], status["step"]) == ("done", 70)
    qshard("export", *where, "--offline", "--output", tmp_path / "out")
    assert (tmp_path / "out/params.txt").read_text() == params
    qshard("report", *where, "--offline", "--output", tmp_path / "r.html")
    assert "70 of 70" in (tmp_path / "r.html").read_text()
    with api.Connection(cluster.path, offline=True) as connection:
        with pytest.raises(api.InputError, match="only be read"):
            api.resume("r", steps=71, cluster=connection)
        with pytest.raises(api.InputError, match="no run"):
            api.status("other", cluster=connection)
    assert stored() == before
    assert "etcd" not in [child.name() for child in psutil.Process().children()]

    cluster.start(*range(coordinators))
    assert api.resume("r", steps=71, cluster=cluster.path).step == 71


def test_a_late_report_is_the_cause_and_not_the_link_that_its_machine_closed(standing, arm, capfd):
    """The agent stands still for a moment, as if its way to the leader were congested."""
    cluster = standing(timeouts=replace(QUICK, pause_s=100, stall_s=100, silence_s=100))
    held = arm("rank.request", "pause", node="n1", step=2)
    broken = arm("reduce.halfway", "io_error", node="n1", step=2)
    cluster.start(0, 1)
    events = train(cluster.client, "r", 3, ranks=2, min_ranks=2)
    [firing] = eventually(lambda: held.firings)
    agent = role(cluster.nodes[1], "node.agent")
    hold(agent)
    psutil.Process(firing.pid).resume()
    eventually(lambda: broken.firings and logged(r"n0 membership: n0 reports a failure \(link\)"))
    time.sleep(0.5)  # The least time by which the true report is later.
    cluster.client.status("r")  # However slow the leader is, its timers of that time have run.
    agent.resume()
    [cause] = said(until(events, lambda event: event.step == 3), "failed")
    assert cause.startswith("n1: rank 1: ") and "Input/output error" in cause
    lines = [line for line in capfd.readouterr().err.splitlines() if "Input/output" in line]
    for writer in "n1 rank_loop: r, epoch", "n1 agent: reports", "n0 membership: n1 reports":
        assert any(writer in line for line in lines)


def test_reports_that_are_not_the_cause_are_logged(standing, arm, capfd):
    """Both machines fail, and the second one's report comes after the attempt was given up."""
    cluster = standing(timeouts=replace(QUICK, pause_s=100, stall_s=100, silence_s=100))
    held = arm("rank.request", "pause", step=2, times=2)
    cluster.start(0, 1)
    events = train(cluster.client, "r", 3, ranks=2, min_ranks=2)
    eventually(lambda: len(held.firings) == 2)
    ranks = {each.host: psutil.Process(each.pid) for each in cluster.client.status("r").ranks}
    agent = role(cluster.nodes[1], "node.agent")
    hold(agent)
    ranks["n1"].kill()
    ranks["n1"].wait(60)
    ranks["n0"].kill()
    [cause] = said(until(events, lambda event: said([event], "failed")), "failed")
    agent.resume()
    assert cause.startswith("n0: ")
    assert not said(events, "failed")
    log = capfd.readouterr().err
    for writer in "n1 agent:", "n0 membership: n1":
        assert f"{writer} reports a failure (crash): rank 1 " in log


def test_a_run_shows_that_its_ledger_would_not_survive_one_more_loss(standing):
    cluster = standing(3, "etcd", QUICK)
    cluster.start(0, 1, 2)
    events = train(cluster.client, "a", ENDLESS, ranks=1, save_state="never")
    until_step(events)
    eventually(lambda: cluster.client.status("a").ledger_spares == 1)
    cluster.kill(lost := (cluster.leader() + 1) % 3)
    (warning,) = said(until(events, lambda event: said([event], "ledger")), "ledger")
    assert f":{cluster.file.coordinators[lost].etcd_client_port} is unreachable" in warning
    assert 'qshard_run_ledger_spares{run="a"} 0.0' in api.metrics("a", cluster=cluster.path)
    for command in ("status", "a"), ("cluster", "status"):
        shown = subprocess.check_output([*QSHARD, *command, "--cluster", cluster.path], text=True)
        assert "would not survive the loss of one more member" in shown
