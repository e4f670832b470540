"""Machines repeat each other's work, so one with a lasting defect finishes no run."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.coordinator.seating import has_moved
from qshard.optimizers.settings import OptimizerSettings
from tests.cluster import test_unequal_machines as unequal
from tests.cluster.test_handovers import GROWING
from tests.cluster.test_replacing import Spot
from tests.cluster.test_saved_stages import simulate
from tests.support.clusters import (
    LENIENT,
    assert_matches_reference_run,
    descendant,
    fingerprint,
    logged,
    said,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually

PATIENT = replace(LENIENT, pause_s=600, refuse_s=600)
LASTING = 1000


@pytest.fixture
def machines(standing):
    def start(count):
        cluster = standing(timeouts=PATIENT)
        cluster.start(*range(count))
        return cluster

    return start


def on(count):
    return {"ranks": count, "min_ranks": count, "threads": 1}


def audit_of(client, run="a"):
    return client.look_up(run)[1].audit


@contextmanager
def at(point, change):
    """Make the change while the first rank to reach the point is held there."""

    def hold():
        (firing,) = eventually(lambda: point.firings)
        changed = change()
        with suppress(psutil.NoSuchProcess):  # The change may have ended it.
            descendant(firing.pid).resume()
        return changed

    with ThreadPoolExecutor(1) as pool:
        yield pool.submit(hold)


def test_sound_machines_pass_in_silence_and_keep_the_bits(machines, arm):
    client = machines(2).client
    repeating = arm("rank.request", "damage", times=9, request="prepare", rank=0)  # It only counts.
    events = list(train(client, "a", 130, **on(2)))
    assert len({firing.where["node"] for firing in repeating.firings}) == 2
    assert_matches_reference_run(client, "a", events, planned_ranks=2)
    assert len(said(events, "started")) == 1 and not client.status("a").failures
    assert (audit_of(client).step, audit_of(client).is_owed) == (130, False)
    assert not client.verify("a").problems


def test_ranks_that_a_fault_trial_aims_at_stay_past_an_audit_until_they_fail(machines, arm):
    client, targeted = machines(2).client, arm("ranks.targeted", "damage")
    killed = arm("rank.request", "kill", step=120, rank=0)
    first = arm("rank.request", "damage", step=1, rank=0)  # It only counts.
    events = list(train(client, "a", 130, **on(2)))
    assert targeted.firings and killed.firings[0].pid == first.firings[0].pid
    assert len(said(events, "failed")) == 1 and not audit_of(client).is_owed
    assert_matches_reference_run(client, "a", events, planned_ranks=2)


@pytest.mark.parametrize(("steps", "repetitions"), [(49, 0), (50, 1), (60, 1), (110, 2)])
def test_a_lone_machine_repeats_at_most_one_step_in_fifty(steps, repetitions, client, run, arm):
    repeating = arm("rank.request", "damage", times=9, request="prepare", rank=0)  # It only counts.
    events = list(train(client, run, steps))
    assert len(repeating.firings) == repetitions and len(said(events, "started")) == 1
    assert_matches_reference_run(client, run, events)


@pytest.mark.parametrize(
    ("onset", "steps", "doubted"), [(30, 60, "1 to 60"), (120, 140, "1.. to 140")]
)
def test_a_defect_that_begins_on_a_lone_machine_stops_the_run(onset, steps, doubted, machines, arm):
    client, breaking = machines(1).client, partial(arm, "defect.derivative", "damage", LASTING)
    with (
        at(arm("rank.request", "pause", step=onset), breaking) as defect,
        pytest.raises(qshard.QshardError, match=rf"Steps {doubted} are in doubt\. n0 computes"),
    ):
        list(train(client, "a", steps, **on(1)))
    defect.result().disarm()
    if onset > 100:
        events = list(client.resume("a", from_audit=True))
        assert_matches_reference_run(client, "a", events, planned_ranks=1)


@pytest.mark.parametrize(
    ("onset", "killed", "steps"), [(60, 40, 80), (120, 130, 140), (120, 140, 140), (0, 140, 140)]
)
def test_a_lone_machine_s_last_audit_outlasts_its_leader(onset, killed, steps, machines, arm):
    client, kill = machines(1).client, arm("commit.after", "kill", step=killed)
    if onset:
        breaking = partial(arm, "defect.derivative", "damage", LASTING)
        with (
            at(arm("rank.request", "pause", step=onset), breaking),
            pytest.raises(qshard.QshardError, match=f"to {steps} are in doubt"),
        ):
            list(train(client, "a", steps, **on(1)))
    else:
        events = list(train(client, "a", steps, **on(1)))
        assert_matches_reference_run(client, "a", events, planned_ranks=1)
        assert audit_of(client).step == steps and not said(client.resume("a"), "started")
    assert kill.firings


def test_a_lone_machine_is_audited_after_a_new_plan(machines, arm):
    client, breaking = machines(1).client, partial(arm, "defect.derivative", "damage", LASTING)
    list(train(client, "a", 60, **on(1)))
    with (
        at(arm("rank.request", "pause", step=90), breaking),
        pytest.raises(qshard.QshardError, match="are in doubt"),
    ):
        list(client.resume("a", 120, replan=True))


@pytest.mark.parametrize("is_faulty", [False, True])
def test_the_last_step_of_a_machine_that_a_tested_spare_replaces_is_repeated(
    is_faulty, standing, arm, capfd
):
    """Its defect begins after the rehearsal by which the spare was tested."""
    spot = Spot(standing)
    spot.train(spares=1)
    eventually(lambda: logged("is ready as a spare of a, and tested"))
    client, lost = spot.client, spot.workers[0]
    held = arm("rank.request", "pause", request="step", node=lost)

    def set_the_end():
        last = held.firings[0].where["step"] + 3
        if is_faulty:
            arm("defect.derivative", "damage", node=lost, step=last)
        return last, arm("rank.request", "pause", node=lost, step=last + 1)

    with at(held, set_the_end) as armed:
        last, end = armed.result()
    eventually(lambda: (end.firings and client.status("a").step == last) or audit_of(client).doubt)
    spot.cluster.kill(int(lost[1]))
    with pytest.raises(qshard.QshardError, match="in doubt") if is_faulty else nullcontext():
        spot.seen += until_step(spot.events, step=last + 1)
        client.stop("a")
        events = [*spot.seen, *spot.events, *client.resume("a", client.status("a").step + 1)]
    if not is_faulty:
        assert_matches_reference_run(client, "a", events, planned_ranks=2)
        assert not audit_of(client).deferred and not client.verify("a").problems


def test_a_defect_from_the_start_stops_the_run_and_is_named(machines, arm):
    client = machines(3).client
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    with pytest.raises(qshard.QshardError, match=r"Steps 1 to 100 are in doubt\. n1 computes"):
        list(train(client, "a", 250, **on(3)))
    assert (client.status("a").state, client.status("a").step) == ("failed", 100)
    assert [node.name for node in client.cluster_status().nodes if node.set_aside] == ["n1"]
    with pytest.raises(qshard.QshardError, match="Steps 1 to 100 are in doubt"):
        list(client.resume("a"))
    with pytest.raises(qshard.InputError, match="no audited step"):
        client.resume("a", from_audit=True)


@pytest.mark.parametrize("optimizer", ["adam", "lbfgs"])
def test_the_last_step_is_audited_also_if_the_run_converges(optimizer, machines, arm):
    client, settings = machines(2).client, OptimizerSettings(optimizer, gradient_tolerance=1e3)
    settings = settings if optimizer == "lbfgs" else OptimizerSettings()
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    with pytest.raises(qshard.QshardError, match=r"in doubt\. One of n0, n1 computes"):
        list(train(client, "a", 7, settings, **on(2)))
    status = client.status("a")
    assert status.state == "failed" and (status.step < 7) == (optimizer == "lbfgs")


def test_no_state_is_read_from_steps_that_are_in_doubt(machines, arm, tmp_path):
    cluster = machines(2)
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    with pytest.raises(qshard.QshardError, match="in doubt"):
        list(train(cluster.client, "a", 2, **on(2)))
    for read in qshard.trained_circuit, qshard.analyze:
        with pytest.raises(qshard.QshardError, match=r"no state to give, .* Steps 1 to 2 are in"):
            read(run="a", cluster=cluster.path)
    assert qshard.write_report("a", tmp_path / "a.html", cluster=cluster.path).exists()


def test_a_run_goes_on_from_its_last_audited_step_with_the_right_bits(machines, arm):
    client, breaking = machines(3).client, partial(arm, "defect.derivative", "damage", LASTING)
    with (
        at(arm("rank.request", "pause", step=120), partial(breaking, node="n2")) as defect,
        pytest.raises(qshard.QshardError, match=r"Steps 101 to 140 .* n2 .* from step 100"),
    ):
        list(train(client, "a", 140, **on(3)))
    defect.result().disarm()
    events = list(client.resume("a", from_audit=True))
    assert steps_in(events)[0].step == 101 and said(events, "rewound")
    assert_matches_reference_run(client, "a", events, planned_ranks=3)
    assert not client.verify("a").problems
    with pytest.raises(qshard.InputError, match="no step is in doubt"):
        client.resume("a", from_audit=True)
    assert client.status("a").step == 140


def test_a_circuit_that_has_grown_since_its_audit_goes_back(machines, arm):
    cluster = machines(2)
    options = {"ansatz": GROWING, "exact": False, "cluster": cluster.path, **on(2)}
    for run, steps in ("twin", 16), ("a", 4):
        qshard.solve("h2o", run=run, steps=steps, **options)
    audited_round = cluster.client.status("a").round
    breaking = partial(arm, "defect.derivative", "damage", LASTING, node="n1")
    with (
        at(arm("rank.request", "pause", step=15), breaking) as defect,
        pytest.raises(qshard.QshardError, match="Steps 5 to 16 are in doubt"),
    ):
        qshard.resume("a", steps=16, cluster=cluster.path)
    assert cluster.client.status("a").round > audited_round + 1
    defect.result().disarm()
    qshard.resume("a", from_audit=True, cluster=cluster.path)
    assert fingerprint(cluster.client, "a") == fingerprint(cluster.client, "twin")


def test_an_audit_that_is_due_leaves_a_handover_its_ranks(standing, arm):
    spot = Spot(standing)
    held = arm("rank.report", "pause", step=100, rank=0)
    events = spot.moving_at(held, lambda: list(train(spot.client, "a", 105, **on(2))))
    assert said(events, "handed_over") and len(said(events, "started")) == 1
    assert audit_of(spot.client).step == 105
    assert_matches_reference_run(spot.client, "a", events, planned_ranks=2)


def test_a_passing_error_in_the_repetition_costs_only_a_retry(machines, arm):
    client = machines(2).client
    arm("defect.angle", "damage", request="prepare")
    events = list(train(client, "a", 3, **on(2)))
    assert len(said(events, "failed")) == 1 and audit_of(client).step == 3
    assert_matches_reference_run(client, "a", events, planned_ranks=2)


def test_the_next_leader_makes_the_audit_that_is_owed(machines, arm):
    client = machines(2).client
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    killed = arm("commit.after", "kill", step=3)
    with pytest.raises(qshard.QshardError, match="computing it again gave"):
        list(train(client, "a", 3, **on(2)))
    assert killed.firings and client.status("a").state == "failed"


def test_a_defective_machine_that_leaves_without_a_successor_is_found_out(machines, arm):
    cluster = machines(2)
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    with (
        Client(cluster.path) as operator,
        at(arm("rank.request", "pause", step=3), partial(operator.drain, "n1")),
        pytest.raises(qshard.QshardError, match="Steps 1 to 3 are in doubt"),
    ):
        list(train(cluster.client, "a", 9, ranks=2))


def test_a_defective_machine_that_leaves_between_two_rounds_is_found_out(machines, arm):
    cluster = machines(2)
    options = {"ansatz": GROWING, "exact": False, "cluster": cluster.path, "ranks": 2}
    arm("defect.derivative", "damage", node="n1", step=5)
    with (
        Client(cluster.path) as operator,
        at(arm("rank.request", "pause", step=5), partial(operator.drain, "n1")),
        pytest.raises(qshard.QshardError, match="Steps 1 to 5 are in doubt"),
    ):
        qshard.solve("h2o", run="a", steps=7, **options)
    assert cluster.client.look_up("a")[1].growth.step == 5


def test_a_defective_machine_that_dies_just_after_its_test_is_found_out(machines, arm):
    """In its old seat it repeats its own error, so that test shows nothing."""
    cluster = machines(2)
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    held = arm("rank.request", "pause", step=3, node="n1")
    train(cluster.client, "a", 9, ranks=2).close()
    eventually(lambda: held.firings and cluster.client.status("a").step == 2)
    cluster.client.stop("a")
    with (
        at(arm("rank.request", "pause", step=3, node="n0"), partial(cluster.kill, 1)),
        pytest.raises(qshard.QshardError, match="Steps 1 to 2 are in doubt"),
    ):
        list(cluster.client.resume("a"))


def test_a_run_that_has_ended_on_one_machine_owes_no_audit(machines, arm):
    cluster = machines(2)
    with (
        Client(cluster.path) as operator,
        at(arm("rank.request", "pause", step=3), partial(operator.drain, "n1")),
    ):
        events = list(train(cluster.client, "a", 9, ranks=2))
    assert_matches_reference_run(cluster.client, "a", events, planned_ranks=2)
    assert not said(cluster.client.resume("a"), "started")


def test_successors_that_agree_are_not_blamed_for_a_wrong_step(machines, arm):
    client = machines(3).client
    list(train(client, "until-all-are-ready", 1, **on(3)))  # Or the job needs the one set aside.
    with_defect = arm("defect.derivative", "damage", times=LASTING)
    list(train(client, "a", 2, **on(1)))
    with_defect.disarm()
    with pytest.raises(qshard.QshardError, match="two groups of machines contradict the run"):
        list(client.resume("a", 4))
    assert not any(node.set_aside for node in client.cluster_status().nodes)
    assert (
        client.status("a").failures == 1 and "Steps 1 to 2 are in doubt" in audit_of(client).doubt
    )


def test_machines_with_unequal_shares_change_seats(standing, arm):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, memory_bytes=unequal.SMALL)
    cluster.start(1, memory_bytes=unequal.LARGE)
    events = unequal.train(cluster.client, "a", 24, 1, **on(2))
    assert "Machines hold" in said(events, "started")[0] and audit_of(cluster.client).step == 1


def test_a_simulation_gives_no_result_of_a_defective_machine(machines, arm):
    cluster = machines(3)
    arm("defect.angle", "damage", times=LASTING, node="n2")
    with pytest.raises(qshard.QshardError, match=r"state is in doubt\. n2 computes"):
        simulate(cluster, "a", ranks=3)


@pytest.mark.parametrize("times", [1, LASTING])
def test_a_simulation_s_audit_runs_a_pass_of_every_kind(times, machines, arm):
    """Only the rehearsal shows this defect, as it would one of a kernel that other stages use."""
    cluster = machines(3)
    defect = arm("handover.rehearsed", "damage", times=times, node="n2")
    failure = pytest.raises(qshard.QshardError, match=r"state is in doubt\. n2 computes")
    with failure if times > 1 else nullcontext():
        simulate(cluster, "a", ranks=3)
    assert defect.firings


def test_a_search_gives_no_result_of_a_defective_machine(machines, arm):
    cluster = machines(2)
    arm("search.applied", "damage", times=LASTING, node="n1")
    with pytest.raises(qshard.QshardError, match=r"Steps 1 to \d+ are in doubt"):
        qshard.exact(qshard.hubbard(6), run="a", tolerance=1e-3, cluster=cluster.path, **on(2))
    with pytest.raises(qshard.QshardError, match=r"no state to give, .* in doubt"):
        qshard.analyze(run="a", cluster=cluster.path)


def test_a_long_search_is_audited_at_its_first_save_after_a_hundred_steps(machines, arm):
    options = {"states": 3, "save_state": 35, "cluster": machines(2).path, **on(2)}
    breaking = partial(arm, "search.applied", "damage", LASTING, node="n1")
    with (
        at(arm("rank.request", "pause", step=30), breaking),
        pytest.raises(qshard.QshardError, match=r"Steps 1 to 10[0-5] are in doubt"),
    ):
        qshard.exact(qshard.hubbard(6), run="a", **options)


@pytest.mark.parametrize(
    ("after", "moved"),
    [
        ({"b": 1, "a": 3}, True),
        ({"a": 3, "c": 1}, False),
        ({"a": 6, "b": 2}, False),
        ({"a": 1}, True),
    ],
)
def test_a_machine_has_moved_if_it_holds_another_part_of_the_state(after, moved):
    assert has_moved({"a": 3, "b": 1}, after) == moved
