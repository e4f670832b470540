"""An error that will recur is refused at once, and the message says what to change."""

import asyncio
import errno
import resource
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import submission
from qshard.cluster.node import agent, supervisor
from qshard.cluster.node.limits import ForkError, lasting_cause
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.errors import AttemptError
from qshard.storage.directory import DirectoryLog, RunFolder
from qshard.storage.run import Run
from qshard.storage.view import RunView
from tests.support import commands
from tests.support.clusters import assert_matches_reference_run, role, said, steps_in, train
from tests.support.commands import SmallProblem
from tests.support.runs import create_run, flip_a_bit


def limited(kind, size):
    return {"preexec_fn": lambda: resource.setrlimit(kind, (size, size))}


def limit_ranks(node, kind, size):
    """Ranks inherit the limits of the process that forks them."""
    role(node, "node.fork_server").rlimit(kind, (size, size))


@pytest.mark.parametrize(
    ("kind", "size", "qubits", "options", "remedy"),
    [
        (resource.RLIMIT_AS, 3 << 30, 28, (), "ulimit -v"),
        (resource.RLIMIT_DATA, 3 << 30, 28, (), "ulimit -d"),
        (resource.RLIMIT_NOFILE, 40, 14, ("--ranks=16",), "ulimit -n"),
        (resource.RLIMIT_FSIZE, 1 << 20, 18, ("--run=run",), "ulimit -f"),
        (resource.RLIMIT_FSIZE, 600, 10, ("--run=run",), "ulimit -f"),
    ],
)
def test_a_limit_is_named_without_a_retry(tmp_path, arm, kind, size, qubits, options, remedy):
    if qubits == 28 and psutil.virtual_memory().available < 5 << 30:
        pytest.skip("the state would be refused for lack of memory first")
    (tmp_path / "c.qasm").write_text(f"OPENQASM 3.0; qubit[{qubits}] q; h q; t q; rx(0.3) q;")
    words = "simulate", "c.qasm", "--threads=1", *options
    [refusal] = commands.qshard(*words, expect=3, cwd=tmp_path, **limited(kind, size)).stderr.split(
        "\n"
    )[:-1]
    assert remedy in refusal


def test_a_run_that_cannot_be_read_for_lack_of_descriptors_is_a_refusal(tmp_path):
    """The limit is set once Python has started, which may itself take more."""
    create_run(RunFolder(tmp_path))
    program = (
        "import resource, runpy; resource.setrlimit(resource.RLIMIT_NOFILE, (4, 4)); "
        "runpy.run_module('qshard', run_name='__main__')"
    )
    command = [sys.executable, "-c", program, "status", tmp_path]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode == 3, refused.stderr
    assert "ulimit -n" in refused.stderr


def test_an_agent_without_descriptors_names_the_limit(standing, tmp_path, monkeypatch, capfd):
    python = tmp_path / "python"
    python.write_text(f'#!/bin/sh\nulimit -n 10\nexec "{sys.executable}" "$@"\n')
    python.chmod(0o700)
    settings = NodeSettings(
        cluster=standing().file, name="n", instance="", slots=1, coordinator=None
    )
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(python))
        agent, line = supervisor.spawn("node.agent", settings)
    with line:
        assert agent.wait() == 1
    errors = capfd.readouterr().err
    assert "ulimit -n" in errors and "Traceback" not in errors


def test_a_private_cluster_that_cannot_start_is_not_waited_for(client, run, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", shutil.which("false"))
        with pytest.raises(qshard.RefusedError, match="cannot run here"):
            client.cluster_status()
    assert_matches_reference_run(client, run, list(train(client, run, 1)))


def test_a_node_outlasts_a_lack_of_memory_while_it_starts_its_processes(client, monkeypatch):
    spawn, failed = supervisor.spawn, set()

    def fail_at_first(module, settings):
        if module not in failed:
            failed.add(module)
            raise MemoryError
        return spawn(module, settings)

    monkeypatch.setattr(supervisor, "spawn", fail_at_first)
    assert client.cluster_status().coordinator.pid and len(failed) == 2


def test_a_digest_that_differs_alike_each_time_is_not_computed_twenty_times(client, run):
    list(train(client, run, 1, save_state="never"))
    forged = Run(DirectoryLog(Path(run)))
    forged.begin_epoch()
    state = replace(forged.manifest.state, digests=bytes(len(forged.manifest.state.digests)))
    forged._write("note", None, (), manifest=replace(forged.manifest, state=state))
    with pytest.raises(qshard.QshardError, match=r"after 3 failed attempts.*--replan"):
        list(client.resume(run, 2))


def test_a_folder_that_cannot_take_shard_files_is_refused_and_the_run_goes_on_later(client, run):
    list(train(client, run, 1, save_state="never"))
    Path(run, "shards").touch()
    with pytest.raises(qshard.RefusedError, match="writable"):
        list(train(client, run, 3, save_state=1))
    assert not said(client.history(run), "failed")
    Path(run, "shards").unlink()
    assert_matches_reference_run(client, run, list(client.resume(run)))


def test_a_standing_cluster_goes_on_without_the_machine_that_has_a_limit(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    list(train(cluster.client, "warm", 1, min_ranks=4))
    limit_ranks(cluster.nodes[1], resource.RLIMIT_NOFILE, 4)
    events = list(train(cluster.client, "a", 2))
    [failure] = said(events, "failed")
    assert "ulimit -n" in failure and "without n1" in failure
    assert [step.active_ranks for step in steps_in(events)] == [2, 2]
    assert_matches_reference_run(cluster.client, "a", events)

    with pytest.raises(qshard.RefusedError, match="ulimit -n"):
        list(train(cluster.client, "b", 2, min_ranks=4))
    limit_ranks(cluster.nodes[0], resource.RLIMIT_NOFILE, 4)
    with pytest.raises(qshard.RefusedError, match="ulimit -n"):
        list(train(cluster.client, "c", 2))
    assert not cluster.client.cluster_status().queue


@pytest.mark.parametrize(
    ("error", "remedy"),
    [
        (ForkError("only 3 of 8 ranks could be forked"), "ulimit -u"),
        (RuntimeError("can't start new thread"), "pids.max"),
        (OSError(errno.EROFS, "Read-only file system", "/data/shards"), "writable"),
        (OSError(errno.ENOSPC, "No space left on device", "/data/shards"), None),
        (OSError(errno.EIO, "Input/output error", "/data/shards"), None),
        (OSError(errno.EACCES, "a firewall refuses the connection"), None),
    ],
)
def test_lasting_causes_are_told_from_passing_ones(error, remedy):
    wrapped = AttemptError("it failed")
    wrapped.__cause__ = error
    assert lasting_cause(wrapped) is None if remedy is None else remedy in lasting_cause(wrapped)


def test_a_plan_that_nodes_cannot_read_gets_one_attempt(client, run, monkeypatch):
    monkeypatch.setattr(submission.PlanMaker, "plan", lambda *_: b"\x80")
    with pytest.raises(qshard.InputError, match="cannot read the plan"):
        list(train(client, run, 1))
    assert not said(client.history(run), "failed")


def test_a_command_that_inherits_an_ignored_sigchld_outlives_crashes(tmp_path, arm, run):
    faults = arm("rank.request", "kill", step=2), arm("commit.before", "kill", step=3)
    ignoring = {"preexec_fn": lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)}
    words = "train", *SmallProblem(tmp_path).arguments, "--steps=4", "--ranks=2"
    disturbed = commands.qshard_json(*words, "--run", run, **ignoring)
    assert all(fault.firings for fault in faults)
    calm = commands.qshard_json(*words, "--run", run + "2")
    assert [step["energy"] for step in disturbed] == [step["energy"] for step in calm]


def damage(run, name):
    """In both copies."""
    view = RunView(DirectoryLog(Path(run)))
    flip_a_bit(view.log, getattr(view.spec, name))


def test_a_damaged_plan_names_the_command_that_replaces_it(tmp_path, arm, run):
    training = "train", *SmallProblem(tmp_path).arguments, "--run", run
    commands.qshard(*training, "--steps=1")
    damage(run, "plan")
    for words in (
        ("verify", run),
        ("verify", run, "--repair"),
        ("resume", run),
        (*training, "--steps=2"),
    ):
        assert "resume --replan" in commands.qshard(*words, expect=1).stderr
    assert len(commands.qshard_json("resume", run, "--replan")) == 1
    commands.qshard("verify", run)


def test_train_stores_a_damaged_problem_again(client, run):
    list(train(client, run, 1))
    damage(run, "problem")
    with pytest.raises(qshard.QshardError, match="same qshard train"):
        client.resume(run, replan=True)
    events = list(train(client, run, 2))
    assert not client.verify(run).problems
    assert_matches_reference_run(client, run, events)


@pytest.mark.parametrize(
    ("error", "cause"),
    [
        (MemoryError(), "resource"),
        (RuntimeError("can't start new thread"), "limit"),
        (IndexError(), "defect"),
    ],
)
def test_an_agent_answers_a_check_of_files_that_breaks_off(standing, monkeypatch, error, cause):
    settings = NodeSettings(
        cluster=standing().file, name="n", instance="", slots=0, coordinator=None
    )
    node = agent.Agent(settings)
    node._leader = leader = Mock()
    monkeypatch.setattr(agent, "verify_shards", Mock(side_effect=error))
    asyncio.run(node._check(orders.Check(7, "a", Mock(), (0,), True)))
    (answer,) = leader.post.call_args.args
    assert (answer.ticket, answer.cause) == (7, cause)
