import csv
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import psutil
import pytest

from qshard.model import reference
from tests.support.clusters import are_gone
from tests.support.commands import QSHARD, qshard, qshard_json


@pytest.fixture(scope="module")
def trained(problem, tmp_path_factory):
    run = tmp_path_factory.mktemp("runs") / "first"
    return run, qshard_json("train", *problem.arguments, "--run", run, "--steps", 6, "--ranks", 2)


def test_steps_and_status(problem, trained):
    run, steps = trained
    assert [step["step"] for step in steps] == [1, 2, 3, 4, 5, 6]
    assert {"energy", "seconds", "retries", "active_ranks", "bytes_sent"} <= set(steps[0])
    [status] = qshard_json("status", run)
    assert (status["state"], status["step"], status["energy"]) == ("done", 6, steps[-1]["energy"])
    energy = reference.expectation(problem.circuit, problem.hamiltonian, status["params"])
    np.testing.assert_allclose(status["energy"], energy, 0, 1e-10)
    assert [*map(float, qshard("status", run, "--params").stdout.split())] == status["params"]


def test_history_repeats_what_was_printed(trained):
    run, steps = trained
    assert qshard_json("history", run) == steps
    rows = csv.DictReader(qshard("history", run).stdout.splitlines())
    assert [float(row["energy"]) for row in rows] == [step["energy"] for step in steps]


def test_verify_and_report(trained, tmp_path):
    assert "Intact" in qshard("verify", trained[0]).stdout
    qshard("report", trained[0], cwd=tmp_path)
    assert f"{trained[1][-1]['energy']:.10f}" in (tmp_path / "first.html").read_text()


def test_a_changed_setting_is_refused(problem, trained):
    again = "train", *problem.arguments, "--run", trained[0], "--steps", 7
    assert "learning rate" in qshard(*again, "--learning-rate", 0.5, expect=2).stderr


def test_resume_extends_to_the_same_bits(problem, trained, tmp_path):
    qshard("train", *problem.arguments, "--run", tmp_path / "r", "--steps", 2, "--ranks", 2)
    steps = qshard_json("resume", tmp_path / "r", "--steps", 6, "--ranks", 1)
    assert [step["energy"] for step in steps] == [step["energy"] for step in trained[1][2:]]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_every_process_and_keeps_the_steps(problem, tmp_path, number):
    command = [*QSHARD, "train", *problem.arguments, "--run", tmp_path / "r", "--ranks=2", "--json"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([*command, "--steps=1000000000"], **pipes) as process:
        try:
            first = json.loads(process.stdout.readline())
            children = psutil.Process(process.pid).children(recursive=True)
            process.send_signal(number)
            rest, errors = process.communicate(timeout=120)
        finally:
            process.kill()
    assert process.returncode == 1
    assert errors.splitlines()[-1].startswith("Interrupted.") and "Traceback" not in errors
    assert len(children) > 2
    assert are_gone(children)
    [status] = qshard_json("status", tmp_path / "r")
    assert status["state"] == "stopped"
    assert status["step"] >= first["step"] + len(rest.splitlines())


def test_another_command_watches_and_stops_a_run(problem, tmp_path):
    run, pipes = tmp_path / "r", {"stdout": subprocess.PIPE, "text": True}
    train = [*QSHARD, "train", *problem.arguments, "--run", run, "--steps=1000000000"]
    watch = [*QSHARD, "status", run, "--watch", "--json"]
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        outputs, processes = [], []
        for command in train, watch:
            processes.append(stack.enter_context(subprocess.Popen(command, **pipes)))
            stack.callback(processes[-1].kill)
            assert processes[-1].stdout.readline()
            outputs.append(pool.submit(processes[-1].stdout.readlines))
        [stopped] = qshard_json("stop", run)
        assert [process.wait(120) for process in processes] == [1, 0]
        watched = json.loads(outputs[1].result()[-1])
    assert (watched["state"], watched["step"]) == ("stopped", stopped["step"])


def test_a_standing_cluster(problem, trained, tmp_path):
    cluster = "--cluster", tmp_path / "cluster.toml"
    qshard("cluster", "init", *cluster)
    try:
        [started] = qshard_json("cluster", "up", *cluster, "--nodes", 2)
        assert len(started["nodes"]) == 2
        words = "--run=remote", "--steps=6", "--ranks=2"  # The ranks at the start fix the plan.
        steps = qshard_json("train", *problem.arguments, *words, *cluster)
        assert [step["energy"] for step in steps] == [step["energy"] for step in trained[1]]
        assert qshard_json("status", "remote", "--watch", *cluster)[-1]["state"] == "done"
        assert "remote" in qshard("cluster", "status", *cluster).stdout
    finally:
        qshard("cluster", "down", *cluster)


@pytest.mark.parametrize(("closing", "lines"), [("<&- >&-", 0), ("2>&-", 2)])
def test_closed_streams_are_no_failure_and_do_not_mix(problem, tmp_path, closing, lines):
    command = *QSHARD, "train", *problem.arguments, "--run", tmp_path, "--steps", "2", "--json"
    done = subprocess.run(
        ["sh", "-c", f'"$@" {closing}', "sh", *command], capture_output=True, timeout=800
    )
    assert done.returncode == 0, done.stderr
    assert len([json.loads(line) for line in done.stdout.splitlines()]) == lines
