"""The reply to a request is lost, other clients act, and then the request comes again."""

import shutil
from pathlib import Path

import pytest

import qshard
from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.options import Options
from qshard.rank.requests import Prepare
from tests.support.clusters import (
    ENDLESS,
    assert_matches_reference_run,
    descendant,
    said,
    small_problem,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually


@pytest.fixture
def lose_reply(monkeypatch):
    """`lose_reply(kind, meanwhile)`, for the next call of that kind."""
    pending, exchange = {}, Leader.exchange

    def lossy(self, call):
        meanwhile = pending.pop(type(call), None)
        try:
            reply = yield from exchange(self, call)
        except OSError:
            pending.update({type(call): meanwhile} if meanwhile else {})
            raise
        if meanwhile is None:
            return reply
        meanwhile()
        raise ConnectionResetError

    monkeypatch.setattr(Leader, "exchange", lossy)
    yield pending.__setitem__
    assert not pending


@pytest.fixture(params=["same leader", "next leader"])
def cluster(request, standing):
    """`other` is a second client, and `hand_over` ends the leader if the test is about that."""

    def hand_over():
        if request.param == "next leader":
            descendant(cluster.other.cluster_status().coordinator.pid).kill()

    cluster = standing()
    cluster.start(0, slots=4)
    with Client(cluster.path) as cluster.other:
        cluster.hand_over = hand_over
        yield cluster


def await_step(client, run, step):
    eventually(lambda: client.status(run).step >= step)


@pytest.mark.parametrize("steps", [3, 80])
def test_the_client_is_told_every_step(cluster, lose_reply, steps):
    lose_reply(calls.Submit, lambda: [await_step(cluster.other, "a", 3), cluster.hand_over()])
    events = list(train(cluster.client, "a", steps))
    assert [step.step for step in steps_in(events)] == list(range(1, steps + 1))
    assert said(events, "started")
    assert_matches_reference_run(cluster.client, "a", events)


@pytest.mark.parametrize("how", ["starts", "joins", "resumes", "replans"])
def test_a_run_that_was_stopped_meanwhile_stays_stopped(cluster, lose_reply, how):
    if how != "starts":
        until_step(train(cluster.other, "a", ENDLESS))
    if how == "resumes":
        cluster.other.stop("a")
    lose_reply(calls.Submit, lambda: [cluster.other.stop("a"), cluster.hand_over()])
    if how == "starts":
        events = train(cluster.client, "a", ENDLESS)
    else:
        events = cluster.client.resume("a", replan=how == "replans")
    assert cluster.other.status("a").state == "stopped"
    assert said(list(events), "ended")
    assert len(said(cluster.other.history("a"), "replanned")) == (how == "replans")


def test_a_goal_that_was_changed_meanwhile_stays_changed(cluster, lose_reply):
    lose_reply(calls.Submit, lambda: [cluster.other.resume("a", ENDLESS + 1), cluster.hand_over()])
    train(cluster.client, "a", ENDLESS)
    assert cluster.other.status("a").steps == ENDLESS + 1


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_run_that_was_deleted_meanwhile_is_not_created_again(cluster, lose_reply, is_reused):
    def delete():
        cluster.other.stop("a")
        cluster.other.delete("a")
        if is_reused:
            list(train(cluster.other, "a", 1))
        cluster.hand_over()

    lose_reply(calls.Submit, delete)
    with pytest.raises(qshard.InputError, match="has been deleted"):
        train(cluster.client, "a", ENDLESS)
    jobs = cluster.other.cluster_status(with_runs=True).jobs
    assert [(job.state, job.step) for job in jobs] == [("done", 1)] * is_reused


def test_a_simulation_that_was_deleted_meanwhile_is_not_created_again(cluster, lose_reply):
    lose_reply(calls.Simulate, lambda: [cluster.other.delete("a"), cluster.hand_over()])
    problem, params = small_problem()
    with pytest.raises(qshard.InputError, match="has been deleted"):
        cluster.client.simulate("a", type(problem)(problem.circuit), Prepare(params), Options())
    assert not cluster.other.cluster_status().runs


@pytest.mark.parametrize("is_at_rest", [False, True])
def test_a_run_that_was_resumed_meanwhile_is_not_stopped_again(cluster, lose_reply, is_at_rest):
    until_step(train(cluster.other, "a", ENDLESS))
    if is_at_rest:
        cluster.other.stop("a")
    lose_reply(calls.Stop, lambda: [cluster.other.resume("a"), cluster.hand_over()])
    cluster.client.stop("a")
    assert cluster.other.status("a").state in ("queued", "running")


@pytest.mark.parametrize("lifts", [False, True])
def test_a_drain_or_lift_does_not_undo_a_later_one(cluster, lose_reply, lifts):
    first, later = ("lift", "drain") if lifts else ("drain", "lift")
    lose_reply(
        calls.Lift if lifts else calls.Drain,
        lambda: [getattr(cluster.other, later)("n0"), cluster.hand_over()],
    )
    getattr(cluster.client, first)("n0")
    assert cluster.other.cluster_status().drained == ("n0",) * lifts


def test_a_drain_is_not_made_again_after_its_token_has_been_forgotten(cluster, lose_reply):
    lose_reply(
        calls.Drain, lambda: [*(cluster.other.lift("n0") for _ in range(257)), cluster.hand_over()]
    )
    cluster.client.drain("n0")
    assert not cluster.other.cluster_status().drained


@pytest.mark.parametrize("point", ["run.creating", "run.naming", "epoch.before", "epoch.after"])
def test_a_submission_that_its_leader_left_half_done_is_completed(standing, arm, point):
    fault, cluster = arm(point, "kill"), standing()
    cluster.start(0, slots=4)
    events = list(train(cluster.client, "a", 3))
    assert fault.firings and len(steps_in(events)) == 3
    assert_matches_reference_run(cluster.client, "a", events)


def test_a_private_client_is_told_every_step(client, run, lose_reply):
    lose_reply(calls.Submit, lambda: await_step(client, run, 3))
    events = list(train(client, run, 5))
    assert [step.step for step in steps_in(events)] == [1, 2, 3, 4, 5]


def test_a_private_run_that_was_stopped_meanwhile_stays_stopped(client, run, lose_reply):
    lose_reply(calls.Submit, lambda: qshard.stop(run))
    train(client, run, ENDLESS)
    assert client.status(run).state == "stopped"


def test_a_folder_that_was_removed_meanwhile_is_not_made_again(client, run, lose_reply):
    lose_reply(calls.Submit, lambda: [qshard.stop(run), shutil.rmtree(run)])
    with pytest.raises(qshard.InputError, match="has been deleted"):
        train(client, run, ENDLESS)
    assert not Path(run).exists()


def test_a_private_run_that_was_resumed_meanwhile_is_not_stopped_again(client, run, lose_reply):
    until_step(train(client, run, ENDLESS))
    lose_reply(calls.Stop, lambda: until_step(client.resume(run)))
    qshard.stop(run)
    assert client.status(run).state == "running"


@pytest.mark.parametrize("replan", [False, True])
def test_a_submission_whose_write_failed_changes_no_goal(standing, arm, monkeypatch, replan):
    cluster = standing()
    cluster.start(0, slots=4)
    until_step(events := train(cluster.client, "a", ENDLESS))
    fault, leader = arm("epoch.before", "io_error"), cluster.client._backend.leader()
    with monkeypatch.context() as patch, pytest.raises(ConnectionError):
        patch.setattr(leader, "ask", leader.ask_once)
        cluster.client.resume("a", ENDLESS + 1, replan=replan)
    until_step(events, step=cluster.client.status("a").step + 2)
    assert fault.firings and cluster.client.status("a").steps == ENDLESS


def test_a_creator_is_told_the_steps_that_another_client_asked_for_first(standing, arm):
    arm("epoch.before", "io_error")
    cluster = standing()
    cluster.start(0, slots=4)
    cluster.leader()
    leader = cluster.client._backend.leader()
    ask = leader.ask

    def ask_twice(call, kind):
        if isinstance(call, calls.Submit):
            with pytest.raises(ConnectionError):
                leader.ask_once(call, kind)
            qshard.resume("a", steps=3, cluster=cluster.path)
        return ask(call, kind)

    leader.ask = ask_twice
    assert [step.step for step in steps_in(train(cluster.client, "a", 5))] == [1, 2, 3, 4, 5]
