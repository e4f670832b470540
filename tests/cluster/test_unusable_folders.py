"""Commands that go through many runs, some of whose folders the leader cannot use."""

import urllib.request

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol import calls
from qshard.wire.cluster_file import Timeouts, write_cluster_file
from tests.cluster.test_following import ScriptedCluster
from tests.cluster.test_operating import samples_in
from tests.support.clusters import QUICK, train
from tests.support.commands import SmallProblem
from tests.support.etcd import free_ports

FOLDER_S = 2 * Timeouts().ledger_s
PATIENT = replace(QUICK, connect_s=600, silence_s=600, lease_s=600, pause_s=600, stall_s=600)


def spoil(cluster, run):
    """Its newest entry gives an error that is no sign of damage, and so might pass."""
    (cluster.folder / "ledger/runs" / run / "log/000000000099").mkdir()


def client_file(cluster, **timeouts):
    path = cluster.folder / "client.toml"
    write_cluster_file(path, replace(cluster.file, timeouts=replace(PATIENT, **timeouts)))
    return path


def test_a_scrape_does_not_wait_for_a_runs_folder(standing):
    cluster, [port] = standing(timeouts=PATIENT), free_ports(1)
    cluster.start(0)
    for name in "bad", "good":
        list(train(cluster.client, name, 1, ranks=1))
    spoil(cluster, "bad")
    patient = client_file(cluster, ledger_s=8e4, patience_s=8e4)
    with qshard.serving_metrics("bad", "good", port=port, cluster=patient):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://127.0.0.1:{port}/metrics", timeout=100) as answer:
            text = answer.read().decode()
    assert samples_in(text, "bad") == {"up": 0} and samples_in(text, "good")["step"] == 1


def test_a_sweep_goes_past_a_point_whose_folder_is_out_of_use(standing, tmp_path):
    cluster, problem = standing(timeouts=PATIENT), SmallProblem(tmp_path)
    cluster.start(0)

    def sweep(steps, file):
        points = dict.fromkeys(["bad", "good"], problem.hamiltonian)
        settings = {"run": "s", "steps": steps, "cluster": file, "ranks": 1, "threads": 1}
        return qshard.sweep(points, circuit=problem.circuit, **settings)

    spoil(cluster, sweep(1, cluster.path)[0].run)
    bad, good = sweep(2, client_file(cluster, ledger_s=0.25))
    assert (bad.state, good.state, good.step) == ("failed", "done", 2)
    assert "the run's folder has been out of use" in bad.message


def clear_with(monkeypatch, names, trouble_of):
    """Clears a scripted queue. Returns the error and the seconds that it took."""
    cluster, sent = ScriptedCluster(0, []), []

    def receive(_):
        match sent[-1]:
            case calls.ListQueue():
                return calls.QueuedRuns(tuple(calls.RunRef(name, name) for name in names))
            case calls.Identify(name):
                return calls.Identified(calls.RunRef(name, name))
        return trouble_of(sent[-1].run.name, cluster.now) or calls.Done()

    monkeypatch.setattr(cluster, "send", lambda call, _: sent.append(call))
    monkeypatch.setattr(cluster, "receive", receive)
    client = Client()
    monkeypatch.setattr(client, "_backend", StandingBackend(None, cluster.leader))
    with pytest.raises(qshard.QshardError, match="not every run was stopped") as raised:
        client.clear()
    return str(raised.value), cluster.now


READ_ONLY = calls.Standby("no", "read-only", is_of_run=True)


def test_clear_waits_in_full_for_only_one_folder(monkeypatch):
    message, seconds = clear_with(
        monkeypatch, "abcdefg", lambda name, _: name not in "ad" and READ_ONLY
    )
    assert message.count("read-only") == 5 and message.endswith("Stopped: d, a")
    assert FOLDER_S < seconds < FOLDER_S + 10


def test_clear_still_waits_for_a_new_leader_after_it_has_given_up_a_folder(monkeypatch):
    def trouble_of(name, now):
        return READ_ONLY if name == "b" else now < FOLDER_S + 30 and calls.Standby()

    assert clear_with(monkeypatch, "ab", trouble_of)[0].endswith("Stopped: a")
