"""Small plans follow each other on the same rank processes, with the bits that new ones give."""

import signal

import numpy as np
import pytest

from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from tests.support.clusters import (
    QUICK,
    are_gone,
    assert_matches_reference_run,
    descendant,
    train,
)
from tests.support.etcd import eventually
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum


def evaluate(client, seed, qubits=10, **options):
    rng = np.random.default_rng(seed)
    circuit = random_circuit(rng, qubits, 40, 8, real=True)
    problem = Problem(circuit, random_pauli_sum(rng, qubits, 6, real=True))
    session = client.session(problem, Options(**{"ranks": 2, "threads": 1} | options))
    return session.request(Evaluate(random_params(rng, circuit), gradient=True))


def bits_of(result):
    return result.outcome.energy, result.outcome.gradient.tobytes()


def ranks_of(client):
    """A job server is the agent's child, and its own children are the ranks."""
    agent = descendant(client.cluster_status().nodes[0].pid)
    return {rank for server in agent.children() for rank in server.children()}


def test_kept_ranks_give_the_bits_of_new_ones(client):
    """From 20 qubits on, the vectors lie in shared memory, at addresses that the peers know."""
    sizes = 10, 20, 21, 20, 8, 20
    evaluate(client, 0, 20)
    evaluate(client, 1, 20)
    first = ranks_of(client)
    kept = [evaluate(client, seed, qubits) for seed, qubits in enumerate(sizes)]
    assert len(first) == 2 and ranks_of(client) == first
    for seed, qubits in enumerate(sizes):
        evaluate(client, 0, ranks=1)
        assert bits_of(evaluate(client, seed, qubits)) == bits_of(kept[seed])
        assert not kept[seed].retries and first.isdisjoint(ranks_of(client))


@pytest.mark.parametrize(
    "other", [{"qubits": 23}, {"ranks": 4}, {"threads": 2}, {"transport": "tcp"}], ids=str
)
def test_a_plan_that_they_do_not_suit_gets_new_ranks(client, other):
    evaluate(client, 0)
    first = ranks_of(client)
    evaluate(client, 1, **other)
    assert first and are_gone(first)


@pytest.mark.parametrize("point", ["rank.start", "rank.request", "remap.halfway", "rank.report"])
def test_a_kept_rank_that_is_killed_costs_a_retry(client, arm, point):
    expected = evaluate(client, 1)
    evaluate(client, 0)
    first, fault = ranks_of(client), arm(point, "kill", rank=1)
    found = evaluate(client, 1)
    assert {each.pid for each in fault.firings} < {p.pid for p in first}
    assert found.retries == 1 and bits_of(found) == bits_of(expected) and are_gone(first)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_rank_may_fail_between_two_runs(client, tmp_path, number):
    list(train(client, tmp_path / "first", 3))
    first = ranks_of(client)
    events = list(train(client, tmp_path / "second", 3))
    assert len(first) == 4 and ranks_of(client) == first
    assert_matches_reference_run(client, tmp_path / "second", events)
    next(iter(first)).send_signal(number)
    events = list(train(client, tmp_path / "third", 3))
    assert_matches_reference_run(client, tmp_path / "third", events)
    assert are_gone(first)


def test_runs_and_requests_in_turn_share_their_ranks(client, tmp_path):
    expected = evaluate(client, 0, ranks=4)
    first = ranks_of(client)
    events = list(train(client, tmp_path / "run", 3))
    assert_matches_reference_run(client, tmp_path / "run", events)
    assert bits_of(evaluate(client, 0, ranks=4)) == bits_of(expected)
    assert len(first) == 4 and ranks_of(client) == first


def test_a_standing_cluster_keeps_ranks_only_while_their_client_stays(standing):
    cluster = standing()
    cluster.start(0, slots=2)
    with Client(cluster.path, QUICK) as client:
        evaluate(client, 0)
        first = ranks_of(cluster.client)
        evaluate(client, 1)
        assert len(first) == 2 and ranks_of(cluster.client) == first
    eventually(lambda: are_gone(first))
