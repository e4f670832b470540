"""The leader takes every kind of durable job through failures, also one that it has never seen."""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError, QshardError
from qshard.procedures.kinds import KINDS
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from qshard.storage.directory import DirectoryLog
from qshard.storage.view import RunView
from tests.support.clusters import QUICK, descendant, said, small_problem, steps_in
from tests.support.etcd import eventually
from tests.support.recurrence import COSINE, Recurrence

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, refuse_s=600)
STEPS = 11


@pytest.fixture
def new_kind(tmp_path, monkeypatch, arm):
    """Adds its row to the table of kinds, here and in every process that the test starts."""
    (tmp_path / "site").mkdir()
    (tmp_path / "site/sitecustomize.py").write_text(
        "from tests.support.recurrence import register\nregister()\n"
    )
    for folder in tmp_path / "site", Path(__file__).parents[2]:
        monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    monkeypatch.setitem(KINDS, "recurrence", Recurrence)


def recur(client, run, steps=STEPS):
    options = Options(ranks=2, min_ranks=2, threads=1)
    return list(client.train(run, *small_problem(), None, steps, 3, options, kind="recurrence"))


def bits_of(client, run):
    entry = client.look_up(run)[1]
    digests = {name: saved.state.digest for name, saved in entry.vectors.items()}
    return [step.energy for step in steps_in(client.history(run))], entry.data, digests


def test_a_new_kind_survives_a_killed_rank_and_a_killed_leader(new_kind, standing, arm):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1)
    twin = [step.energy for step in steps_in(recur(cluster.client, "twin"))]
    wanted = [math.cos(step * math.acos(COSINE)) ** 2 for step in range(1, STEPS + 1)]
    np.testing.assert_allclose(twin, wanted, rtol=0, atol=1e-12)

    term = cluster.client.cluster_status().term
    rank = arm("rank.request", "kill", rank=1, step=6)
    leader = arm("commit.before", "kill", step=9)
    from_scratch = arm("rank.request", "damage", times=9, rank=0, request="prepare")  # Only counts.
    events = recur(cluster.client, "hit")
    assert rank.firings and leader.firings and cluster.client.cluster_status().term > term
    assert len(from_scratch.firings) == 1 and not said(events, "damaged")
    assert [step.energy for step in steps_in(events)] == twin
    assert bits_of(cluster.client, "hit") == bits_of(cluster.client, "twin")
    assert not cluster.client.verify("hit").problems


def test_every_named_vector_is_kept_verified_and_loaded_by_other_ranks(new_kind, run, tmp_path):
    with Client(timeouts=PATIENT) as client:
        recur(client, twin := str(tmp_path / "twin"))
        recur(client, run, 7)
        entry = RunView(DirectoryLog(Path(run))).entry
        assert {path.name for path in Path(run, "shards").iterdir()} == entry.attempts
        assert len(entry.attempts) == 2
        assert not said(client.resume(run, 8, options=Options(ranks=1, min_ranks=1)), "damaged")

        older = client.look_up(run)[1].vectors["older"].state
        Path(run, "shards", older.record(0).file).unlink()
        assert ["is missing" in problem for problem in client.verify(run).problems] == [True]
        assert said(client.resume(run, STEPS), "damaged")
        assert bits_of(client, run) == bits_of(client, twin)

        del KINDS["recurrence"]
        with pytest.raises(InputError, match=r"no job of the kind 'recurrence'\. Upgrade"):
            client.resume(run)


def simulate(client, run, announce=None):
    problem, params = small_problem()
    request = Prepare(params, queries=(Amplitudes(np.array([0, 5, 1023])),))
    options = Options(ranks=2, min_ranks=2, threads=1)
    result = client.simulate(run, problem, request, options, announce)
    return result.outcome.answers[0].amplitudes.tobytes()


def leave(_):
    raise QshardError("the client has gone")


def test_a_simulation_outlives_its_leader_and_ends_with_its_client(standing, arm):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1)
    client = cluster.client
    whole = simulate(client, "twin")

    def kill_leader_under(pool, simulating_client, run):
        paused = arm("rank.request", "pause", rank=0)
        simulating = pool.submit(simulate, simulating_client, run)
        eventually(lambda: paused.firings)
        if simulating_client is not client:
            simulating_client._backend.leader().before_repeating = leave
        client._backend.leader().ask(calls.ListQueue(), calls.QueuedRuns)  # It is stored by now.
        descendant(client.cluster_status().coordinator.pid).kill()
        return simulating

    with Client(cluster.path) as leaving, ThreadPoolExecutor(1) as pool:
        assert kill_leader_under(pool, client, "followed").result() == whole
        with pytest.raises(QshardError, match="has gone"):
            kill_leader_under(pool, leaving, "inherited").result()
    list(client.watch("inherited"))
    assert client.status("inherited").state == "done"
    assert bits_of(client, "inherited") == bits_of(client, "twin")
    assert simulate(client, "inherited") == whole

    arm("rank.request", "pause", rank=0)
    with pytest.raises(QshardError, match="has gone"):
        simulate(client, "left", announce=leave)
    eventually(lambda: client.status("left").state == "stopped")
    assert not client.cluster_status().queue
