"""What a call returns, and what it leaves behind, while other commands act on its run."""

import fcntl
import logging
import os
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard import progress
from qshard.api import monitoring
from qshard.cluster.client import Client, live, submission
from qshard.cluster.client.leader import Leader, UnreachableError
from qshard.cluster.protocol import calls, orders, records
from qshard.cluster.protocol.events import Notice
from qshard.cluster.protocol.options import DEFAULTS, Options
from qshard.rank.requests import Evaluate, Prepare
from qshard.storage.directory import RunFolder
from qshard.storage.manifest import Activity
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory, Timeouts
from tests.support import commands
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    descendant,
    service_of,
    small_problem,
    train,
    until,
    until_step,
)
from tests.support.commands import SmallProblem
from tests.support.etcd import eventually
from tests.support.runs import create_run


@pytest.fixture
def inputs(tmp_path, arm):
    problem = SmallProblem(tmp_path)
    return problem.circuit, problem.hamiltonian, problem.params


def is_kind(kind):
    return lambda event: isinstance(event, Notice) and event.kind == kind


def test_an_extension_outlasts_a_resume_that_was_planning(standing, monkeypatch):
    cluster = standing()
    cluster.start(0, slots=4)
    until_step(train(cluster.client, "a", ENDLESS))
    plan = submission.PlanMaker.plan

    def plan_while_another_extends(*arguments):
        qshard.resume("a", steps=ENDLESS + 1, detach=True, cluster=cluster.path)
        return plan(*arguments)

    monkeypatch.setattr(submission.PlanMaker, "plan", plan_while_another_extends)
    cluster.client.resume("a", replan=True)
    assert cluster.client.status("a").steps == ENDLESS + 1


def test_a_solution_is_of_one_step_although_the_run_is_extended(standing, monkeypatch):
    cluster = standing()
    cluster.start(0, slots=2)
    where, exchange, ends = {"cluster": cluster.path, "ranks": 1, "threads": 1}, Leader.exchange, []

    def extend_after_the_end(self, call):
        reply = yield from exchange(self, call)
        if isinstance(call, calls.Watch) and not ends:
            ends.append(reply)
            qshard.resume("a", steps=6, cluster=cluster.path)
        return reply

    monkeypatch.setattr(Leader, "exchange", extend_after_the_end)
    found = qshard.solve("lih", run="a", steps=3, optimizer="adam", **where)
    assert (found.status.state, found.status.step) == ("done", 3)
    assert qshard.status("a", cluster=cluster.path).step == 6
    assert found.energy == pytest.approx(found.status.energy, abs=1e-10, rel=0)


def test_clear_goes_on_past_a_run_that_was_deleted_meanwhile(standing, monkeypatch):
    cluster = standing()
    cluster.start(0, slots=1)
    for name in "abc":
        train(cluster.client, name, ENDLESS, ranks=1)
    ask = Leader.ask

    def list_then_delete(leader, call, kind):
        monkeypatch.setattr(Leader, "ask", ask)
        assert isinstance(call, calls.ListQueue)
        found = ask(leader, call, kind)
        cluster.client.stop("b")
        cluster.client.delete("b")
        return found

    monkeypatch.setattr(Leader, "ask", list_then_delete)
    assert qshard.cluster_clear(cluster.path) == ["c", "a"]
    assert not cluster.client.cluster_status().queue


def test_a_queued_run_is_waited_for_after_a_refusal_has_passed(standing):
    cluster = standing()
    cluster.start(0, slots=0)
    cluster.start(1)
    until_step(train(cluster.client, "a", ENDLESS, ranks=1))
    until(events := train(cluster.client, "b", 2, ranks=1), is_kind("queued"))
    cluster.kill(1)
    until(events, is_kind("refused"))
    cluster.start(1)
    eventually(lambda: cluster.client.status("b").state != "refused")
    assert next(events).kind in ("queued", "started")
    cluster.client._backend.leader().timeouts = replace(QUICK, patience_s=1e-9)
    cluster.client.stop("a")
    until_step(events, step=2)


@pytest.mark.parametrize("error", [ZeroDivisionError, KeyboardInterrupt])
def test_a_local_run_stops_when_on_step_raises(inputs, run, error):
    def on_step(_):
        raise error

    with qshard.Connection() as connection:
        with pytest.raises(error):
            qshard.train(*inputs, run=run, steps=ENDLESS, on_step=on_step, cluster=connection)
        found = qshard.status(run)
        assert found.state == "stopped" and not connection.client.cluster_status().queue
        assert qshard.resume(run, steps=found.step + 1).state == "done"


def test_a_connection_keeps_nothing_of_a_run_that_has_ended(inputs, tmp_path):
    with qshard.Connection() as connection:
        qshard.train(*inputs, run=tmp_path / "a", steps=1, cluster=connection)
        qshard.verify(tmp_path / "a", repair=True, cluster=connection)
        qshard.simulate(inputs[0], inputs[2], run=tmp_path / "b", cluster=connection)
        assert not [each for each in psutil.Process().open_files() if str(tmp_path) in each.path]
        assert not list(tmp_path.rglob("live.toml"))


def test_an_interrupted_sweep_starts_nothing_afterwards(inputs, tmp_path, monkeypatch):
    plan, threads, interrupted = submission.PlanMaker.plan, [], threading.Event()
    look_up, before = Client.look_up, set(psutil.Process().children())

    def plan_slowly(*arguments):
        threads.append(threading.current_thread())
        assert interrupted.wait(120)
        return plan(*arguments)

    def interrupt_while_planning(*arguments):
        if threads and threading.current_thread() is threading.main_thread():
            raise KeyboardInterrupt
        return look_up(*arguments)

    monkeypatch.setattr(submission.PlanMaker, "plan", plan_slowly)
    monkeypatch.setattr(Client, "look_up", interrupt_while_planning)
    with pytest.raises(KeyboardInterrupt) as kept:
        qshard.sweep([inputs[1]], circuit=inputs[0], run=tmp_path / "sweep", steps=ENDLESS)
    interrupted.set()
    threads[0].join(120)
    assert set(psutil.Process().children()) <= before and not (tmp_path / "sweep").exists()
    del kept


def test_stop_shuts_out_a_command_that_is_paused(run, arm):
    with Client(timeouts=replace(QUICK, silence_s=600)) as client:
        until_step(events := train(client, run, ENDLESS, ranks=1))
        (coordinator := service_of(client, "coordinator.main")).suspend()
        try:
            qshard.stop(run)
            stopped = qshard.status(run)
        finally:
            coordinator.resume()
        with pytest.raises(qshard.QshardError, match="another coordinator has"):
            until_step(events, step=stopped.step + 1)
        found = qshard.status(run)
        assert (found.state, found.step) == ("stopped", stopped.step)


def test_of_two_starts_at_one_moment_one_trains_and_can_be_stopped(client, run, monkeypatch):
    """The second gets in between the first one's making of the file and its locking."""
    flock, others = fcntl.flock, []

    def start_another_first(file, operation):
        if operation & fcntl.LOCK_EX and not others:
            others.append(None)
            others[0] = train(other, run, ENDLESS, ranks=1)
        flock(file, operation)

    monkeypatch.setattr(fcntl, "flock", start_another_first)
    with ThreadPoolExecutor(1) as pool, Client() as other:
        with pytest.raises(live.RunInUseError):
            pool.submit(train, client, run, ENDLESS, ranks=1).result(120)
        until_step(others[0])
        assert qshard.status(run).state == "running"
        qshard.stop(run)
        assert list(others[0])[-1].kind == "ended"
    assert not Path(run, "live.toml").exists()


def test_idle_ranks_do_not_make_the_client_refuse_the_next_problem(client, monkeypatch):
    """Only the leader knows which of the memory that is in use it can get back."""
    eventually(lambda: client.cluster_status().nodes)
    monkeypatch.setattr("qshard.cluster.client.private.available_memory_bytes", lambda: 0)
    monkeypatch.setattr("qshard.forecast.sizing._MARGIN", 0)
    problem, params = small_problem()
    assert client.session(problem, Options(ranks=2)).request(Evaluate(params)).outcome.energy


@pytest.mark.parametrize("kind", [TimeoutError, InterruptedError, BrokenPipeError])
def test_a_time_limit_by_a_signal_ends_a_call(client, arm, kind):
    def too_late(*_):
        raise kind("too late")

    def send_signal():
        eventually(lambda: fault.firings)
        os.kill(os.getpid(), signal.SIGUSR1)

    fault, (problem, params) = arm("rank.request", "hang"), small_problem()
    before = signal.signal(signal.SIGUSR1, too_late)
    try:
        with Client() as patient, ThreadPoolExecutor(1) as pool:
            pool.submit(send_signal)
            with pytest.raises(kind, match="too late"):
                patient.session(problem).request(Evaluate(params))
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_an_error_of_a_pool_worker_can_be_sent_to_its_parent():
    error = records.RunGoneError(calls.RunRef("a"), is_replaced=False)
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy)) == (type(error), str(error))
    assert pickle.loads(pickle.dumps(records.HistoryGapError("gap", [1]))).events == [1]


RUN = calls.RunRef("a")


class ScriptedCluster:
    """A clock, and a coordinator that is away until `back_at` and then sends `messages`."""

    def __init__(self, back_at, messages):
        self.now, self.dials, self._back_at, self._messages = 0.0, 0, back_at, messages
        coordinators, ledger = (Coordinator("127.0.0.1", 1),), SharedDirectory("")
        file = ClusterFile(data_folder="", coordinators=coordinators, ledger=ledger)
        self.leader = Leader(file, is_starting=True, clock=self, dial=self._dial)

    def compute(self):
        call = calls.Compute("", DEFAULTS, Evaluate(small_problem()[1]))
        return self.leader.ask(call, calls.PlanWanted)

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds

    def _dial(self, *_):
        if self.now < self._back_at:
            raise ConnectionRefusedError
        self.dials, self._unsent = self.dials + 1, iter(self._messages)
        return self

    def receive(self, _):
        return next(self._unsent)

    def send(self, *_):
        pass

    close = send


def test_a_request_waits_patience_s_for_a_silent_cluster():
    assert ScriptedCluster(Timeouts().patience_s - 5, [calls.PlanWanted()]).compute()
    with pytest.raises(UnreachableError):
        ScriptedCluster(Timeouts().patience_s + 5, [calls.PlanWanted()]).compute()


@pytest.mark.parametrize("call", [calls.Describe(RUN), calls.Stop(RUN), calls.Survey()])
def test_every_command_waits_patience_s_for_a_silent_cluster(call):
    assert ScriptedCluster(Timeouts().patience_s - 5, [calls.Done()]).leader.ask(call, calls.Done)
    with pytest.raises(UnreachableError, match="no leader answered"):
        ScriptedCluster(Timeouts().patience_s + 5, [calls.Done()]).leader.ask(call, calls.Done)


def test_a_caller_with_a_timeout_of_its_own_does_not_wait_patience_s():
    cluster = ScriptedCluster(500, [calls.Done()])
    with pytest.raises(UnreachableError):
        cluster.leader.ask(calls.Survey(), calls.Done, silence_s=12)
    assert cluster.now == pytest.approx(12, abs=1, rel=0)


@pytest.mark.parametrize("silent_at", [calls.CountDrains, calls.Drain])
def test_a_drain_keeps_to_its_timeout_while_no_coordinator_leads(monkeypatch, silent_at):
    def exchange(_, call):
        if isinstance(call, silent_at):
            raise ConnectionError("it stands by")
        yield None
        return calls.DrainCount(0)

    cluster = ScriptedCluster(0, [])
    monkeypatch.setattr(Leader, "exchange", exchange)
    with qshard.Connection() as connection, pytest.raises(UnreachableError):
        monkeypatch.setattr(connection.client._backend, "leader", lambda: cluster.leader)
        qshard.cluster_drain("n0", connection, timeout=5)
    assert cluster.now == pytest.approx(10, abs=1, rel=0)


def test_a_question_ends_with_what_is_wrong_with_the_ledger_once_that_has_lasted():
    cluster = ScriptedCluster(100, [calls.Standby("starting", trouble="n1 is needed")])
    with pytest.raises(UnreachableError, match="n1 is needed"):
        cluster.leader.ask(calls.Describe(RUN), calls.Description)
    assert cluster.now == pytest.approx(100 + 2 * Timeouts().ledger_s, abs=1, rel=0)


def test_keep_alives_within_failing_tries_do_not_prolong_the_wait(monkeypatch):
    cluster, refusal = ScriptedCluster(0, []), calls.Standby("no", trouble="read-only")

    def receive(_):
        is_due = cluster.now >= cluster.beat_at
        cluster.beat_at += 8 * is_due
        return orders.KeepAlive() if is_due else refusal

    cluster.beat_at = 0
    monkeypatch.setattr(cluster, "receive", receive)
    with pytest.raises(UnreachableError, match="out of use for 60 s"):
        cluster.leader.ask(calls.Stop(RUN), calls.Done)
    assert cluster.now == pytest.approx(2 * Timeouts().ledger_s, abs=1, rel=0)


def test_a_call_that_worked_for_long_between_two_troubles_is_tried_again(monkeypatch):
    refusal = calls.Standby("no", trouble="n1 is needed")
    script = iter([refusal, *[orders.KeepAlive()] * 100, refusal, calls.Done()])
    cluster = ScriptedCluster(0, [])

    def receive(_):
        cluster.now += 1
        return next(script)

    monkeypatch.setattr(cluster, "receive", receive)
    assert cluster.leader.ask(calls.Stop(RUN), calls.Done)


def test_a_log_that_cannot_be_written_does_not_start_a_request_again(caplog, monkeypatch):
    class Broken(logging.Handler):
        def emit(self, record):
            raise BrokenPipeError

    caplog.set_level(logging.DEBUG, progress.log.name)
    monkeypatch.setattr(progress.log, "handlers", [Broken()])
    cluster = ScriptedCluster(0, [progress.Progress("forward"), calls.PlanWanted()])
    assert cluster.compute() and cluster.dials == 1


def test_a_command_that_was_replaced_does_not_take_its_run_back(run, arm):
    with Client(timeouts=replace(QUICK, silence_s=600)) as first:
        until_step(events := train(first, run, ENDLESS, ranks=1))
        (coordinator := service_of(first, "coordinator.main")).suspend()
        try:
            with Client() as second:
                until_step(second.resume(run))
        finally:
            coordinator.kill()
        step = qshard.status(run).step
        with pytest.raises(qshard.QshardError, match="taken this run over"):
            until_step(events, step=step + 1)
        assert qshard.status(run).step == step


def test_a_resume_that_read_the_run_before_its_first_goal_follows_it(client, run, monkeypatch):
    until_step(train(client, run, ENDLESS, ranks=1))
    ref, entry = client.look_up(run)
    just_created = replace(entry, activity=Activity())
    monkeypatch.setattr(client, "look_up", lambda _: (ref, just_created))
    assert client.resume(run).steps == ENDLESS


def test_a_refused_call_leaves_another_threads_run_going(client, run):
    until_step(events := train(client, run, ENDLESS, ranks=1))
    with pytest.raises(qshard.RefusedError, match="--min-ranks"):
        client.resume(run, options=Options(min_ranks=4))
    until_step(events, step=client.status(run).step + 5)


def test_a_call_that_has_ended_leaves_a_later_resume_going(client, run, monkeypatch):
    exchange, later = Leader.exchange, []

    def resume_after_the_end(self, call):
        reply = yield from exchange(self, call)
        if isinstance(call, calls.Watch) and not later:
            later.append(client.resume(run, ENDLESS))
        return reply

    monkeypatch.setattr(Leader, "exchange", resume_after_the_end)
    list(train(client, run, 2, ranks=1))
    until_step(later[0], step=client.status(run).step + 5)


def test_a_simulation_that_was_replaced_does_not_take_its_run_back(client, run, arm):
    problem, params = small_problem()
    fault = arm("epoch.after", "pause")
    with Client(timeouts=replace(QUICK, silence_s=600)) as first, ThreadPoolExecutor(1) as pool:
        simulating = pool.submit(first.simulate, run, problem, Prepare(params))
        coordinator = descendant(eventually(lambda: fault.firings)[0].pid)
        try:
            client.simulate(run, problem, Prepare(params))
        finally:
            coordinator.kill()
        with pytest.raises(qshard.QshardError, match="taken this run over"):
            simulating.result()


@pytest.mark.parametrize("has_command", [False, True])
def test_on_a_full_disk_stop_fails_only_if_a_command_may_have_the_run(run, arm, has_command):
    create_run(RunFolder(Path(run))).begin_epoch(Activity(state="running"))
    if has_command:
        Path(run, "live.toml").touch()
    fault = arm("ledger.writing", "disk_full", times=100)
    commands.qshard("stop", run, expect=int(has_command))
    assert fault.firings


def test_a_scrape_does_not_wait_out_a_ledger_without_a_quorum(monkeypatch):
    def keep_alives():
        while cluster.now < 100:
            cluster.sleep(1)
            yield orders.KeepAlive(trouble="etcd has no quorum")
        yield calls.Error("the ledger failed", 1)

    cluster = ScriptedCluster(0, keep_alives())
    monkeypatch.setattr(
        Client, "status", lambda *_: cluster.leader.ask(calls.Describe(RUN), object)
    )
    assert monitoring._readable(["a", "b"], None) == {"a": None, "b": None}
    assert cluster.now == 11
