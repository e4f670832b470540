"""Every process of a private cluster fails, at chosen points, and the bits stay the same."""

import shutil
import signal
import subprocess
import sys
import threading

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.coordinator.job_runner import MAX_RETRIES
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError, QshardError
from qshard.optimizers.settings import OptimizerSettings
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    QUICK,
    are_gone,
    assert_matches_reference_run,
    descendant,
    said,
    service_of,
    small_problem,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually


@pytest.mark.impatient("stall_s")
def test_faults_at_each_point_cost_a_retry_and_no_bit(client, run, arm):
    faults = {
        1: arm("rank.start", "kill", rank=2),
        2: arm("remap.halfway", "kill", rank=1, step=2),
        4: arm("rank.report", "kill", rank=3, step=4),
        6: arm("rank.request", "pause", rank=0, step=6),
        8: arm("rank.request", "hang", rank=2, step=8),
        10: arm("memory.amplitude", "damage", rank=1, step=10),
        12: arm("shard.writing", "disk_full", step=12),
        14: arm("commit.before", "disk_full", step=14),
    }
    events = list(train(client, run, 16, save_state=12))
    assert all(len(fault.firings) == 1 for fault in faults.values())
    assert {step.step for step in steps_in(events) if step.retries} >= set(faults)
    failures = "\n".join(said(client.history(run), "failed"))
    for cause in "rank 1 was killed", "rank 0 has been paused", "held up by rank 2", "No space":
        assert cause in failures
    assert_matches_reference_run(client, run, events)


def test_a_lone_rank_that_runs_ahead_of_the_commits_loses_no_step(client, run, arm):
    list(train(client, run, 1))
    arm("rank.request", "kill", step=4)
    arm("commit.before", "disk_full", step=7)
    events = list(train(client, run, 10, ranks=1))
    assert [step.step for step in steps_in(events) if step.retries] == [4, 7]
    assert_matches_reference_run(client, run, events)


def test_the_coordinator_dies_around_its_commits_and_in_recovery(client, run, arm):
    faults = [
        arm("commit.before", "kill", step=1),
        arm("commit.after", "kill", step=3),
        arm("rank.request", "kill", step=5),
        arm("recovery", "kill"),
    ]
    events = list(train(client, run, 8))
    assert all(fault.firings for fault in faults)
    assert len(steps_in(events)) == 8
    assert {step.step for step in steps_in(events) if step.retries} >= {1, 4, 5}
    assert sum("leader" in each for each in said(client.history(run), "failed")) >= 3
    assert_matches_reference_run(client, run, events)


def test_a_commit_whose_outcome_is_unknown_is_applied_once(client, run, arm):
    fault = arm("ledger.written", "io_error", times=3, number=5)
    events = list(train(client, run, 8))
    assert fault.firings and len(steps_in(events)) == 8
    assert_matches_reference_run(client, run, events)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.impatient("silence_s")
def test_each_service_is_replaced(client, run, number):
    events = train(client, run, ENDLESS)
    seen = until_step(events)
    for module in "node.fork_server", "job server", "node.agent", "coordinator.main":
        if module == "job server":
            victim = descendant(eventually(lambda: client.status(run).ranks)[0].pid).parent()
        else:
            victim = service_of(client, module)
        victim.send_signal(number)
        eventually(lambda victim=victim: are_gone([victim]))
        seen += until_step(events, step=client.status(run).step + 2)
    client.stop(run)
    assert_matches_reference_run(client, run, [*seen, *events])


def test_a_forgotten_command_does_not_adopt_another_run_in_its_folder(client, run):
    events = train(client, run, ENDLESS)
    until_step(events)
    coordinator = descendant(client.status(run).coordinator.pid)
    coordinator.kill()
    eventually(lambda: are_gone([coordinator]))
    shutil.rmtree(run)
    with Client() as other:
        list(train(other, run, 2, OptimizerSettings("sgd")))
    with pytest.raises(InputError, match="other inputs"):
        list(events)


def test_an_agent_that_dies_after_a_long_start_is_waited_for(run, arm):
    fault = arm("fork_server.loading", "hang")
    with Client(timeouts=replace(LENIENT, refuse_s=0.001)) as client:
        events = train(client, run, 2)
        eventually(lambda: fault.firings and client.cluster_status().nodes)
        service_of(client, "node.agent").kill()
        assert_matches_reference_run(client, run, list(events))


def test_a_watcher_in_another_process_outlasts_the_coordinator(client, run):
    events, seen = train(client, run, ENDLESS), []
    owner = threading.Thread(target=seen.extend, args=(events,))
    owner.start()
    with Client() as other:
        watched = other.watch(run, after_step=0)
        heard = until_step(watched)
        descendant(other.status(run).coordinator.pid).kill()
        heard += until_step(watched, retries=1)
        other.stop(run)
        owner.join()
        assert steps_in([*heard, *watched]) == steps_in(seen)


def test_retries_are_bounded(client, run, arm):
    fault = arm("rank.request", "kill", times=10 * MAX_RETRIES, rank=0, step=2)
    with pytest.raises(QshardError, match="gave up"):
        list(train(client, run, 3))
    assert len(fault.firings) == MAX_RETRIES + 1
    assert (client.status(run).state, client.status(run).step) == ("failed", 1)
    fault.disarm()
    assert_matches_reference_run(client, run, list(client.resume(run)))


def test_a_paused_command_that_wakes_after_it_was_replaced_changes_nothing(run, arm):
    with Client(timeouts=QUICK) as new, Client(timeouts=Timeouts(silence_s=600)) as old:
        old_events = train(old, run, ENDLESS)
        until_step(old_events)
        fault = arm("commit.before", "pause")
        (firing,) = eventually(lambda: fault.firings)
        paused = descendant(firing.pid)
        events = list(train(new, run, firing.where["step"] + 3))
        assert len(steps_in(events)) == 4
        paused.resume()
        with pytest.raises(QshardError, match="another coordinator"):
            list(old_events)
        assert new.status(run).state == "done"
        assert_matches_reference_run(new, run, events)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_nothing_outlives_the_command_and_the_same_one_resumes(client, run, number):
    program = (
        "import sys; from tests.support.clusters import *\n"
        "for event in train(Client(), sys.argv[1], ENDLESS): print(event.step, flush=True)"
    )
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with psutil.Popen([sys.executable, "-c", program, run], **pipes) as command:
        while int(command.stdout.readline()) < 3:
            pass
        processes = command.children(recursive=True)
        command.send_signal(number)
    assert len(processes) == 8
    eventually(lambda: are_gone(processes))
    status = client.status(run)
    assert status.state == "stopped" and status.step >= 3 and status.coordinator is None
    assert_matches_reference_run(client, run, list(train(client, run, status.step + 2)))


def test_a_simulation_goes_on_from_its_last_saved_stage(client, run, tmp_path, arm):
    problem, params = small_problem()
    request, options = (
        Prepare(params, queries=(Amplitudes(np.array([0, 5, 1023])),)),
        Options(ranks=4),
    )
    whole = client.simulate(str(tmp_path / "whole"), problem, request, options)
    assert whole.bytes_sent

    arm("ledger.written", "kill", number=4, of_run=1)  # The third is the trial stage's.
    heard = []
    resumed = client.simulate(run, problem, request, options, heard.append)
    assert len(said(heard, "started")) == 2

    saved = client.simulate(run, problem, request, options)
    assert saved.bytes_sent < whole.bytes_sent / 2
    next(tmp_path.glob("run/shards/*/000002.shard")).unlink()
    repaired = client.simulate(run, problem, request, options, heard.append)
    assert "000002.shard is missing" in said(heard, "damaged")[0]
    assert not client.verify(run).problems
    for result in resumed, saved, repaired:
        assert (
            result.outcome.answers[0].amplitudes.tobytes()
            == whole.outcome.answers[0].amplitudes.tobytes()
        )
