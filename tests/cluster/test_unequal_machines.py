"""Machines hold shares of a state that suit their memory and cores, and the bits stay the same."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from tests.cluster.test_durable_jobs import new_kind  # noqa: F401
from tests.cluster.test_replacing import EAGER
from tests.support.clusters import ADAM, LENIENT, descendant, fingerprint, said, steps_in
from tests.support.etcd import eventually
from tests.support.random_problems import random_pauli_sum

MIB = 1 << 20
SMALL, LARGE = 475 * MIB, 590 * MIB
"""Each machine needs 378 MiB beside its share of vectors of 256 MiB."""


def inputs(qubits):
    gates = [Gate("ry", (qubit,), (parameter(qubit % 2),)) for qubit in range(qubits)]
    gates += [Gate("cx", (qubit, qubit + 1)) for qubit in range(qubits - 1)]
    hamiltonian = random_pauli_sum(np.random.default_rng(0), qubits, 6, True, 3)
    return Problem(Circuit(qubits, ["a", "b"], gates), hamiltonian), np.array([0.3, 0.7])


def train(client, run, qubits, steps, **options):
    return list(client.train(run, *inputs(qubits), ADAM, steps, 1, Options(**options)))


def test_a_state_that_fits_only_in_sum_is_saved_and_handed_to_a_spare_that_holds_its_share(
    standing, arm
):
    cluster = standing(timeouts=replace(EAGER, refuse_s=600))
    client, options = cluster.client, {"ranks": 2, "min_ranks": 2, "threads": 1}
    cluster.start(0, memory_bytes=SMALL)
    cluster.start(1, memory_bytes=LARGE, notice_s=86400)
    (started,) = said(train(client, "twin", 24, 2, **options), "started")
    assert "Machines hold" in started and "50%" not in started
    assert not client.verify("twin").problems

    held = arm("rank.pause_point", "pause", step=2, rank=0, phase="hamiltonian")
    cluster.start(2, memory_bytes=SMALL)
    cluster.start(3, memory_bytes=LARGE)
    train(client, "until-all-are-ready", 10, 1, ranks=4, min_ranks=4, threads=1)
    client.drain("n3")
    pausing = arm("handover.order", "damage", order="PauseAt")  # It only counts.
    with ThreadPoolExecutor(1) as pool, Client(cluster.path) as operator:
        training = pool.submit(train, client, "run", 24, 2, **options)
        (rank,) = eventually(lambda: held.firings)
        operator.lift("n3")
        operator.drain("n1")
        eventually(lambda: pausing.firings)
        descendant(rank.pid).resume()
    events = training.result()
    (moved,) = said(events, "handed_over")
    assert "from n1 to n3" in moved and [step.retries for step in steps_in(events)] == [0, 0]
    assert not client.verify("run").problems
    client.lift("n1")
    train(client, "until-all-are-ready", 10, 2, ranks=4, min_ranks=4, threads=1)
    assert "Machines hold" not in said(train(client, "even", 24, 2, **options), "started")[0]
    assert fingerprint(client, "run") == fingerprint(client, "twin") == fingerprint(client, "even")


def test_unequal_shares_are_loaded_from_each_machine_s_own_disk(new_kind, standing, arm):  # noqa: F811
    cluster = standing(timeouts=replace(LENIENT, refuse_s=600))
    cluster.start(0, memory_bytes=SMALL)
    cluster.start(1, memory_bytes=LARGE)
    killed = arm("rank.request", "kill", rank=1, step=3)
    from_scratch = arm("rank.request", "damage", times=9, rank=0, request="prepare")  # Only counts.
    options = Options(ranks=2, min_ranks=2, threads=1)
    events = list(cluster.client.train("a", *inputs(24), None, 3, 2, options, kind="recurrence"))
    assert all("Machines hold" in message for message in said(events, "started"))
    assert killed.firings and len(from_scratch.firings) == 1 and not said(events, "damaged")


def test_a_large_state_is_placed_for_the_cores_of_its_machines_and_takes_the_largest(standing):
    cluster = standing(timeouts=replace(LENIENT, refuse_s=600))
    cluster.start(0, cores=1)
    cluster.start(1, cores=2)
    small, large = (
        said(train(cluster.client, f"q{qubits}", qubits, 1, ranks=2, min_ranks=2), "started")[0]
        for qubits in (21, 22)
    )
    assert "Machines hold" in large and "Machines hold" not in small
    assert said(train(cluster.client, "one", 10, 1, ranks=1), "started") == ["1 rank started on n1"]
