"""A rank that computes is never taken for failed, however long it does so without a sweep."""

import operator
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.rank import lone_work
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from qshard.sweeps.sector.gates import pairs
from tests.support.clusters import LENIENT, descendant, said, small_problem
from tests.support.etcd import eventually


def ask_for_more_than_a_pipe_holds(client, heard):
    problem, params = small_problem()
    request = Prepare(params, queries=(Amplitudes(np.arange(1 << 18) % 1024),))
    session = client.session(Problem(problem.circuit), Options(ranks=1, threads=1), heard.append)
    return session.request(request)


def test_a_job_server_does_not_wait_for_a_rank_to_read(client, arm):
    """So it still sees that the rank is paused, which a rank that only computes is not."""
    arm("rank.start", "pause")
    ask_for_more_than_a_pipe_holds(client, heard := [])
    (failure,) = said(heard, "failed")
    assert "rank 0 has been paused" in failure


def test_a_rank_gets_the_rest_of_a_request_once_it_reads(arm):
    held = arm("rank.start", "pause")
    with Client(timeouts=replace(LENIENT, pause_s=600)) as client, ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask_for_more_than_a_pipe_holds, client, [])
        descendant(eventually(lambda: held.firings)[0].pid).resume()
        result = asking.result()
    rows = result.outcome.answers[0].amplitudes.reshape(-1, 1024)
    assert not result.retries and rows.any() and (rows == rows[0]).all()


def compute(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


def test_work_in_python_counts_as_progress_up_to_a_limit(monkeypatch):
    monkeypatch.setattr(lone_work, "_LONGEST_S", 0.04)
    with lone_work.lone_work():
        compute(0.05)
        at_limit = lone_work.lone_progress()
        compute(0.05)
        assert lone_work.lone_progress() == at_limit > 0
    assert not lone_work.lone_progress()


def test_a_second_sweep_of_a_long_circuit_lists_no_pairs_again():
    actions = [pairs._Action((0,) * 4, 1, 1, 3, z, ((1, 0),), ()) for z in range(8000)]
    tables = [pairs._pairs_of(action) for action in actions]
    assert all(map(operator.is_, map(pairs._pairs_of, actions), tables))
