"""Losses, the natural gradient and a client's optimizer keep their bits when processes die."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import qshard
from tests.support.clusters import ENDLESS, QUICK, fingerprint, said, steps_in
from tests.support.etcd import eventually
from tests.support.losses import CIRCUIT, HUBBARD, OTHER, START, descend

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, refuse_s=600)
STEPS = 9


@pytest.fixture
def two_machines(standing):
    """They have no shard folder, so ranks fetch a target's files from each other."""
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1)
    with qshard.Connection(cluster.path) as connection:
        yield cluster, {"cluster": connection, "ranks": 2, "min_ranks": 2, "threads": 1}


def whole_loss(where):
    ground = qshard.exact(HUBBARD, run="ground", **where | {"ranks": 1, "min_ranks": 1})
    return qshard.Loss(HUBBARD, [(3.0, ground[0]), (0.5, (CIRCUIT, OTHER))], variance=0.1)


def test_a_client_s_run_survives_its_ranks_its_leader_and_itself(two_machines, arm):
    cluster, where = two_machines
    loss = whole_loss(where)
    with qshard.open_run(CIRCUIT, loss, run="twin", **where) as objective:
        twin = descend(objective, STEPS)
    assert not cluster.client.status("twin").failures

    term, faults = cluster.client.cluster_status().term, []
    blows = {
        1: lambda: arm("remap.halfway", "kill", rank=1, phase="backward"),
        2: lambda: arm("memory.amplitude", "damage", rank=0, vector="kept-2"),
        3: lambda: arm("commit.before", "kill", step=4),
        5: lambda: arm("commit.after", "kill", step=6),
    }

    def strike(step):
        faults.extend([blows[step]()] if step in blows else [])
        if step == 7:
            raise KeyboardInterrupt

    with (
        pytest.raises(KeyboardInterrupt),
        qshard.open_run(CIRCUIT, loss, run="hit", **where) as own,
    ):
        descend(own, STEPS, strike)
    assert all(each.firings for each in faults) and cluster.client.cluster_status().term > term + 1
    before = cluster.client.history("hit")
    assert len(steps_in(before)) == 7 and len(said(before, "failed")) >= 2
    with qshard.open_run(CIRCUIT, loss, run="hit", **where) as objective:
        assert descend(objective, STEPS) == twin
    assert steps_in(cluster.client.history("hit"))[:7] == steps_in(before)
    assert fingerprint(cluster.client, "hit") == fingerprint(cluster.client, "twin")
    assert not cluster.client.verify("hit").problems
    assert cluster.client.look_up("hit")[1].audit.step == STEPS


def test_a_program_that_only_replays_ends_its_run_with_the_last_audit(two_machines):
    cluster, where = two_machines
    with qshard.open_run(CIRCUIT, HUBBARD, run="r", **where) as own:
        first = descend(own, 3)
        cluster.client.stop("r")
    assert cluster.client.status("r").state == "stopped"
    with qshard.open_run(CIRCUIT, HUBBARD, run="r", **where) as objective:
        assert descend(objective, 3) == first
    assert cluster.client.status("r").state == "done"
    assert cluster.client.look_up("r")[1].audit.step == 3


def test_a_program_hears_that_the_last_audit_has_failed(two_machines, arm):
    cluster, where = two_machines
    arm("defect.derivative", "damage", times=ENDLESS, node="n1")
    for _ in range(2):  # The second only replays.
        with (
            pytest.raises(qshard.QshardError, match="Steps 1 to 3 are in doubt"),
            qshard.open_run(CIRCUIT, HUBBARD, run="r", **where) as objective,
        ):
            descend(objective, 3)
    assert cluster.client.status("r").state == "failed"


def test_natural_gradient_on_a_loss_survives_its_ranks_and_its_leader(two_machines, arm):
    cluster, where = two_machines
    loss, optimizer = whole_loss(where), {"name": "natural", "metric_products": 2}
    twin = qshard.train(CIRCUIT, loss, START, run="twin", steps=5, optimizer=optimizer, **where)
    assert not twin.failures
    faults = [
        arm("remap.halfway", "kill", rank=1, step=2),
        arm("memory.amplitude", "damage", rank=0, step=3, vector="kept-1"),
        arm("commit.before", "kill", step=4),
    ]
    qshard.train(CIRCUIT, loss, START, run="hit", steps=5, optimizer=optimizer, **where)
    assert all(each.firings for each in faults)
    assert fingerprint(cluster.client, "hit") == fingerprint(cluster.client, "twin")


def test_idle_ranks_give_way_and_a_second_program_gets_the_first_one_s_answers(two_machines, arm):
    _, where = two_machines

    def program():
        with qshard.open_run(CIRCUIT, HUBBARD, run="r", **where) as objective:
            return descend(objective, 6)

    with qshard.open_run(CIRCUIT, HUBBARD, run="r", **where) as objective:
        first, _ = objective.value_and_gradient(START)
        found = qshard.evaluate(CIRCUIT, HUBBARD, START, **where)  # It needs every slot.
        assert found.energy == pytest.approx(first, abs=1e-10)
        eventually(lambda: qshard.status("r", cluster=where["cluster"]).state == "done")
    with ThreadPoolExecutor(2) as pool:
        one, other = (each.result() for each in [pool.submit(program), pool.submit(program)])
    assert one == other and one[0][0] == first
    assert [step.energy for step in steps_in(qshard.history("r", cluster=where["cluster"]))] == [
        value for value, _ in one
    ]
