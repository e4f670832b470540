"""Requests that meet in the leader, in a forced order. It has no machines, so jobs only wait."""

import asyncio
import errno
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.call_handler import CallHandler
from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.failure import Failure, NotYetError
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.options import DEFAULTS, Options
from qshard.errors import InputError, QshardError, RefusedError
from qshard.storage.directory import DirectoryLedger, DirectoryLog
from qshard.storage.disk import disk_access
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.manifest import Activity
from qshard.storage.run import Run
from qshard.storage.view import RunView
from qshard.wire import clock
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory, Timeouts
from tests.support.clusters import said
from tests.support.runs import commit_step, create_run

DEADLINE_S = 120


class Leader:
    def __init__(self, folder):
        timeouts = Timeouts(refuse_s=1000)
        place, coordinators = SharedDirectory(str(folder)), (Coordinator("127.0.0.1", 1),)
        file = ClusterFile(
            data_folder="", coordinators=coordinators, ledger=place, timeouts=timeouts
        )
        settings = NodeSettings(cluster=file, name="n", instance="", slots=0, coordinator=0)
        ledger = self.ledger = DirectoryLedger(folder)
        self.log = ledger.run_log("a")
        run = create_run(self.log)
        self.ref, self.creation = calls.RunRef("a", run.identity), calls.Creation(run.spec)
        self.election, self.membership = Election(), Membership(timeouts)
        self.handler = CallHandler(
            settings, ledger, self.membership, self.election, lambda: ({}, "")
        )
        self.scheduler = self.handler.scheduler

    @property
    def job(self):
        return self.scheduler.job_of("a")

    @property
    def entry(self):
        return RunView(self.log).entry

    @property
    def history(self):
        return records.read(self.log, calls.FetchHistory(self.ref)).events

    async def ask(self, call):
        return await self.handler.answer(call, lambda _: None)

    def submission(self, steps=None, **options):
        goal = calls.GivenGoal(steps, options=Options(**options))
        return calls.Submit(self.ref, goal, self.creation)

    async def submit(self, steps=None, **options):
        await self.ask(self.submission(steps, **options))


@pytest.fixture
def play(tmp_path, monkeypatch):
    """`play(story, work)`: each job does `work(job)` in place of waiting for ranks."""

    async def wait(_):
        await asyncio.Event().wait()

    def play(story, work=wait):
        async def main():
            async with asyncio.timeout(DEADLINE_S):
                await story(Leader(tmp_path))

        target = "qshard.cluster.coordinator.job_runner.JobRunner.run_to_end"
        if work:
            monkeypatch.setattr(target, lambda _, job: work(job))
        asyncio.run(main())

    return play


def hold_after(monkeypatch, method):
    """Returns two events: the method has done its work, and it may return."""
    done, go, original = asyncio.Event(), asyncio.Event(), getattr(RunJob, method)

    async def held(*arguments):
        await original(*arguments)
        done.set()
        await go.wait()

    monkeypatch.setattr(RunJob, method, held)
    return done, go


def test_each_submission_changes_only_what_it_gives(play):
    async def story(leader):
        await leader.submit(10, ranks=4)
        made_first = leader.submission(priority=1)
        await leader.submit(20, spares=2)
        assert (await leader.ask(made_first)).steps == 20
        goal = records.goal_of(leader.entry)
        assert (goal.steps, goal.options.ranks, goal.options.spares) == (20, 4, 2)
        assert goal.options.priority == 1 and leader.job.goal == goal

    play(story)


def test_a_plan_for_a_storage_that_was_changed_meanwhile_is_refused(play):
    async def story(leader):
        await leader.submit(10, storage="full")
        goal = calls.GivenGoal(planned_with=DEFAULTS)
        with pytest.raises(InputError, match="while this one planned"):
            await leader.ask(calls.Submit(leader.ref, goal, leader.creation, (1, b"other")))

    play(story)


@pytest.mark.parametrize("request_", ["resume", "stop"])
def test_a_request_waits_for_the_end_of_a_run_that_is_shown_as_failed(play, monkeypatch, request_):
    failures = [QshardError("gave up")]

    async def work(_):
        if failures:
            raise failures.pop()
        await asyncio.Event().wait()

    async def story(leader):
        concluded, go = hold_after(monkeypatch, "conclude")
        await leader.submit(10)
        failed, call = leader.job, leader.submission()
        call = call if request_ == "resume" else calls.Stop(leader.ref)
        await concluded.wait()
        assert (await leader.ask(calls.Describe(leader.ref))).state == "failed"
        with pytest.raises(NotYetError):
            await leader.ask(call)
        go.set()
        await failed.ended.wait()
        await leader.ask(call)
        assert leader.entry.activity.state == ("queued" if request_ == "resume" else "failed")
        assert bool(leader.job) == (request_ == "resume")

    play(story, work)


def test_a_run_that_is_being_resumed_is_not_shown_as_stopped(play, monkeypatch):
    async def story(leader):
        written, go = hold_after(monkeypatch, "accept")
        submitting = asyncio.create_task(leader.submit(10))
        await written.wait()
        [listed] = (await leader.ask(calls.Survey(with_runs=True))).jobs
        loop, read = asyncio.get_running_loop(), records.read

        def read_and_go_on(*arguments):
            found = read(*arguments)
            loop.call_soon_threadsafe(go.set)
            return found

        monkeypatch.setattr(records, "read", read_and_go_on)
        found = await leader.ask(calls.Describe(leader.ref))
        await submitting
        assert records.status_of(found.entry, found).state == listed.state == "queued"

    play(story)


def test_a_stop_during_a_commit_is_recorded_at_that_step(play):
    committing, cancelled = threading.Event(), threading.Event()

    def commit(run, events):
        committing.set()
        assert cancelled.wait(DEADLINE_S)
        commit_step(run, events=events)

    async def work(job):
        job.announce("started", "1 rank started")
        try:
            await job.write(commit)
        finally:
            cancelled.set()

    async def story(leader):
        await leader.submit(10)
        await asyncio.to_thread(committing.wait, DEADLINE_S)
        await leader.ask(calls.Stop(leader.ref))
        assert [getattr(each, "message", "step") for each in leader.history] == [
            "1 rank started",
            "step",
            "stopped at step 1",
        ]
        assert leader.entry.events.length == 2

    play(story, work)


def test_a_failure_is_recorded_if_the_options_change_before_the_next_write(play):
    async def story(leader):
        await leader.submit(10, ranks=2)
        leader.job.failed("crash", "w1 is lost")
        await leader.submit(ranks=1)
        assert said(leader.history, "failed") == ["w1 is lost"]

    play(story)


def fail_next_lease_write(monkeypatch, error):
    errors = [error]

    async def set_queue(*_):
        if errors:
            raise errors.pop()

    monkeypatch.setattr(Election, "set_queue", set_queue)


def test_a_stop_that_was_recorded_is_not_undone_when_its_call_fails(play, monkeypatch):
    states, is_running = [], asyncio.Event()

    async def work(job):
        if await job.prepare():
            await job.begin_epoch()
            states.append("running")
            is_running.set()
            await job.ended.wait()

    async def story(leader):
        await leader.submit(10)
        await is_running.wait()
        job = leader.job
        fail_next_lease_write(monkeypatch, FencedError("replaced"))
        is_running.clear()
        with pytest.raises(FencedError):
            await leader.ask(calls.Stop(leader.ref))
        waits = [asyncio.create_task(each.wait()) for each in (job.ended, is_running)]
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        assert (states, leader.entry.activity.state) == (["running"], "stopped")

    monkeypatch.setattr("qshard.cluster.coordinator.run_job.may_be_miscompiled", lambda _: False)
    play(story, work)


def inherit_simulation(leader, folder):
    """Start the job that a new leader makes of a simulation. Return its client's call."""
    run = create_run(DirectoryLedger(folder).run_log("s"), kind="simulate")
    job = DurableJob("s", calls.Goal(0, "final", DEFAULTS), run, leader.handler._runs.context)
    leader.scheduler.start(job)
    return calls.Simulate(calls.RunRef("s", run.identity), calls.Creation(run.spec), DEFAULTS, ())


def test_a_simulation_that_the_last_leader_stopped_is_not_recorded_as_done(play, tmp_path):
    async def work(job):
        assert not await job.prepare()

    async def story(leader):
        inherit_simulation(leader, tmp_path)
        log = DirectoryLedger(tmp_path).run_log("s")
        Run(log).begin_epoch(Activity(state="stopped"))
        await leader.scheduler.job_of("s").ended.wait()
        assert RunView(log).entry.activity.state == "stopped"

    play(story, work)


def test_a_watch_goes_on_when_a_client_takes_its_inherited_simulation_back(play, tmp_path):
    async def work(job):
        if job.has_client:
            raise QshardError("the end of the client's job")
        await asyncio.Event().wait()

    async def story(leader):
        call = inherit_simulation(leader, tmp_path)
        watching = asyncio.create_task(leader.ask(calls.Watch(call.run, 0, 0)))
        inherited = leader.scheduler.job_of("s")
        while not inherited.listeners:
            await asyncio.sleep(0)
        for answer in leader.ask(call), watching:
            with pytest.raises(QshardError, match="the end of the client's job"):
                await answer

    play(story, work)


def test_a_leader_that_is_cut_off_does_not_refuse_a_run_for_lack_of_machines(play, monkeypatch):
    is_cut_off, is_tried_again = asyncio.Event(), asyncio.Event()

    async def work(job):
        if not is_cut_off.is_set():
            await is_cut_off.wait()
            raise RefusedError("refused: 0 healthy rank slots")
        is_tried_again.set()
        await job.ended.wait()

    async def story(leader):
        await leader.submit(10)
        fail_next_lease_write(monkeypatch, UnavailableError("no answer"))
        is_cut_off.set()
        waits = [asyncio.create_task(each.wait()) for each in (leader.job.ended, is_tried_again)]
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        assert leader.job and leader.entry.activity.state == "queued"

    play(story, work)


@pytest.mark.parametrize("state", ["done", "failed"])
def test_a_run_that_its_last_leader_ended_meanwhile_gets_no_ranks(play, monkeypatch, state):
    """It has no stored state, so a job would want ranks for that."""
    launches = []

    async def launch(_, job):
        launches.append(job)
        raise RefusedError("no machines")

    async def story(leader):
        old, goal = Run(leader.log), codec.encode(calls.Goal(1, "final", DEFAULTS))
        old.begin_epoch(queued := Activity(state="queued", total_steps=1, job=goal))
        leader.election.lease = replace(leader.election.lease, queue=("a",))
        await leader.handler.inherit_queue()
        commit_step(old)
        old.note(replace(queued, state=state, message=(message := "why" * (state == "failed"))))
        while leader.job and not launches:
            await asyncio.sleep(0.01)
        assert not launches
        assert (leader.entry.activity.state, leader.entry.activity.message) == (state, message)

    monkeypatch.setattr("qshard.cluster.coordinator.job_runner.JobRunner._launch", launch)
    play(story, work=None)


def test_only_a_request_starts_a_run_that_its_last_leader_finished_meanwhile(play, monkeypatch):
    async def story(leader):
        old, goal = Run(leader.log), codec.encode(calls.Goal(1, "never", DEFAULTS))
        old.begin_epoch(queued := Activity(state="queued", total_steps=1, job=goal))
        leader.election.lease = replace(leader.election.lease, queue=("a",))
        await leader.handler.inherit_queue()
        commit_step(old)
        old.note(replace(queued, state="done"))
        states, write = [], Run._write

        def write_and_note(run, *arguments, **fields):
            write(run, *arguments, **fields)
            states.append(run.activity.state)

        monkeypatch.setattr(Run, "_write", write_and_note)
        await leader.job.ended.wait()
        assert set(states) == {"done"} and leader.entry.steps.length == 1
        await leader.submit(2)
        assert leader.entry.activity.state == "queued" and leader.job

    monkeypatch.setattr("qshard.cluster.coordinator.run_job.may_be_miscompiled", lambda _: False)
    play(story, work=None)


@pytest.mark.parametrize(("unrenewed_s", "strikes"), [(-1000, 1.5), (60, 0)])
def test_a_leader_that_was_away_blames_no_machine_for_a_broken_link(play, unrenewed_s, strikes):
    async def story(leader):
        await leader.submit(10)
        leader.membership.lease_renewed_at = clock.now() - unrenewed_s
        leader.membership.machines.update(dict.fromkeys("ab"))
        broken = Failure("link", "reset", ("a", "b"))
        leader.scheduler.runners[leader.job]._recover(leader.job, broken, clock.now())
        leader.membership.machines.clear()
        assert leader.scheduler.health.strikes("a") == strikes

    play(story)


def test_a_watcher_gets_no_error_from_a_resume_that_the_last_leader_left_half_done(play):
    async def story(leader):
        Run(leader.log).begin_epoch(Activity(state="running"))
        found = await leader.ask(calls.Watch(leader.ref, 0, 0))
        assert records.status_of(found.entry, found).state == "stopped"

    play(story)


def test_the_runs_to_clear_include_unreadable_ones_and_come_from_the_leader(play, monkeypatch):
    async def story(leader):
        await leader.submit(10)
        leader.scheduler.unreadable.add("b")
        assert (await leader.ask(calls.ListQueue())).runs == (leader.ref, calls.RunRef("b"))
        assert (await leader.ask(calls.Survey())).queue == ("a", "b")
        fail_next_lease_write(monkeypatch, FencedError("replaced"))
        with pytest.raises(FencedError):
            await leader.ask(calls.ListQueue())

    play(story)


def test_a_run_that_became_readable_is_stopped_by_its_name(play):
    async def story(leader):
        await leader.submit(10)
        await leader.ask(calls.Stop(calls.RunRef("a")))
        assert not leader.job and leader.entry.activity.state == "stopped"

    play(story)


def test_checks_that_wait_for_a_disk_hold_up_no_other_call_and_end_with_theirs(play, monkeypatch):
    waiting = []

    async def hang(*_, **__):
        waiting.append(asyncio.current_task())
        await asyncio.Event().wait()

    async def story(leader):
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        verifying = asyncio.create_task(leader.ask(calls.Verify(leader.ref)))
        while not waiting:
            await asyncio.sleep(0.01)
        assert (await leader.ask(calls.Describe(leader.ref))).entry
        verifying.cancel()
        await asyncio.wait(waiting)

    monkeypatch.setattr(ShardStore, "check", hang)
    monkeypatch.setattr(records, "verdict_of", lambda log, run, check_files: check_files(None))
    play(story)


def test_a_run_whose_end_cannot_be_written_stays_queued_under_this_leader(play, monkeypatch):
    def append(*_):
        with disk_access("write", "a"):
            raise OSError(errno.EROFS, "read-only", "a")

    async def work(job):
        job.has_started = True
        monkeypatch.setattr(DirectoryLog, "append", append)
        raise QshardError("gave up")

    async def story(leader):
        leading = asyncio.create_task(leader.scheduler.run())
        await leader.submit(10)
        while leader.job and not leading.done():
            await asyncio.sleep(0.01)
        assert not leading.done()
        assert (await leader.ask(calls.Describe(leader.ref))).state == "queued"
        with pytest.raises(NotYetError, match="waits until"):
            await leader.ask(calls.Watch(leader.ref, 0, 0))
        assert leader.scheduler.unreadable == {"a"}

    play(story, work)


def test_a_stop_that_waits_for_a_disk_holds_up_no_other_run(play, monkeypatch):
    async def story(leader):
        concluded, go = hold_after(monkeypatch, "conclude")
        await leader.submit(10)
        stopping = asyncio.create_task(leader.ask(stop := calls.Stop(leader.ref)))
        await concluded.wait()
        assert not leader.scheduler.changing("a").locked()
        await leader.ask(calls.Delete(calls.RunRef("b")))
        for call in stop, leader.submission(), calls.Delete(leader.ref):
            with pytest.raises(NotYetError, match="still ending"):
                await leader.ask(call)
        go.set()
        await stopping
        assert not leader.job and leader.entry.activity.state == "stopped"

    play(story)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_run_that_is_being_deleted_is_not_listed_as_failed(play, monkeypatch, is_interrupted):
    """One whose deletion broke off is, so that somebody repeats that."""
    pruning, go = asyncio.Event(), asyncio.Event()

    async def wait(round_, _):
        pruning.set()
        await go.wait()
        round_.failures = ["lost"] * is_interrupted

    async def listed(leader):
        status = await leader.ask(calls.Survey(with_runs=True))
        return [(each.run, each.state) for each in status.jobs]

    async def story(leader):
        assert await listed(leader) == [("a", "stopped")]
        deleting = asyncio.create_task(leader.ask(calls.Delete(leader.ref)))
        await pruning.wait()
        assert await listed(leader) == []
        go.set()
        await asyncio.gather(deleting, return_exceptions=True)
        assert await listed(leader) == [("a", "failed")] * is_interrupted

    monkeypatch.setattr("qshard.cluster.coordinator.membership.Round.wait", wait)
    play(story)


def queue_runs(leader, *names):
    for name in names:
        run, goal = create_run(leader.ledger.run_log(name)), calls.Goal(1, "final", DEFAULTS)
        run.begin_epoch(Activity(state="queued", total_steps=1, job=codec.encode(goal)))


def test_a_submission_that_waits_for_the_ledger_holds_up_no_other_run(play, monkeypatch):
    async def story(leader):
        other = create_run(leader.ledger.run_log("b"))
        accepted, go = hold_after(monkeypatch, "accept")
        first = asyncio.create_task(leader.submit(10))
        await accepted.wait()
        accepted.clear()
        call = calls.RunRef("b", other.identity), calls.GivenGoal(10), calls.Creation(other.spec)
        second = asyncio.create_task(leader.ask(calls.Submit(*call)))
        await accepted.wait()
        go.set()
        await asyncio.gather(first, second)
        assert {job.run for job in leader.scheduler.jobs} == {"a", "b"}

    play(story)


def test_a_new_leader_starts_running_jobs_before_it_reads_those_that_wait(play):
    async def story(leader):
        queue_runs(leader, *"bcd")
        lease = replace(leader.election.lease, queue=("b", "c", "d"), waiting=("b", "d"))
        leader.election.lease, early, asked = lease, [], []

        def on_adopting():
            early.extend(job.run for job in leader.scheduler.jobs)
            asked.append(asyncio.create_task(leader.ask(calls.ListQueue())))

        await leader.handler.inherit_queue(on_adopting)
        assert early == ["c"]
        assert [run.name for run in (await asked[0]).runs] == ["b", "c", "d"]

    play(story)
