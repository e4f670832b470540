"""The batch script's own logic, with stand-ins for SLURM's commands and for qshard."""

import os
import signal
import subprocess
from contextlib import suppress

import pytest

from tests.examples.test_slurm import SCRIPT
from tests.support.slurm import wait_until

STAND_INS = {
    "scontrol": 'echo "scontrol $*" >>calls; echo NodeAddr=127.0.0.1',
    "scancel": "[ -e hung ] || kill $(cat srun.pid)",
    "srun": "echo $$ >srun.pid; exec sleep 600 >/dev/null 2>&1",
    "qshard": """
echo "qshard $*" >>calls
if [ -e slow ] && echo "$*" | grep -qf slow; then touch waiting; exec sleep 600; fi
case "$*" in
"cluster status"*.toml) [ ! -e slow ] ;;
"cluster init"*) [ ! -e "$3" ] && touch "$3" ;;
*--wait-for*) until [ -s srun.pid ]; do sleep 0.05; done; [ ! -e early ] && cat status ;;
status*) echo '{"step":9,"steps":4000}' ;;
train*) if [ -e long ]; then touch training; exec sleep 600; fi; exit 7 ;;
esac""",
}
COMMAND = "train c.qasm h.txt --steps 1500 --run a --priority=3 --storage full --replan --json"
AS_STORED = "train c.qasm h.txt --run a --json --steps 4000"


@pytest.fixture
def start(tmp_path):
    for name, text in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "qshard-runs").mkdir()
    started = []

    def start(restarts, queue="", job_id=5):
        (tmp_path / "status").write_text(f'{{"queue":[{queue}]}}')
        for name in "calls", "srun.pid":
            (tmp_path / name).write_text("")
        job = {"JOB_ID": job_id, "JOB_NUM_NODES": 3, "JOB_NODELIST": "n", "RESTART_COUNT": restarts}
        environment = {f"SLURM_{name}": str(value) for name, value in job.items()}
        environment |= {"SLURMD_NODENAME": "n", "PATH": f"{tmp_path}:{os.environ['PATH']}"}
        command = "bash", SCRIPT, *COMMAND.split()
        started.append(subprocess.Popen(command, cwd=tmp_path, env=environment, process_group=0))
        return started[-1]

    yield start
    for each in started:
        with suppress(ProcessLookupError):
            os.killpg(each.pid, signal.SIGKILL)
        each.wait()


def calls_in(folder):
    return (folder / "calls").read_text()


def test_a_restart_leaves_a_queued_runs_length_and_options_as_they_are(start, tmp_path):
    for restarts, queue, sent in [
        (0, "", COMMAND),
        (1, "", COMMAND),
        (2, '"a"', AS_STORED),
    ]:
        assert start(restarts, queue).wait() == 7
        assert f"qshard {sent} --cluster" in calls_in(tmp_path)
        assert ("cluster clear" in calls_in(tmp_path)) == (restarts == 0)


def test_a_job_that_was_requeued_while_it_started_still_stops_older_runs(start, tmp_path):
    (tmp_path / "early").touch()
    assert start(0).wait() == 1
    (tmp_path / "early").unlink()
    assert start(1, '"cancelled"').wait() == 7
    assert "cluster clear" in calls_in(tmp_path) and COMMAND in calls_in(tmp_path)


@pytest.mark.parametrize("left_by_other", ['"b"', ""])
@pytest.mark.parametrize(("own", "sent"), [('"a"', AS_STORED), ("", COMMAND)])
def test_another_job_may_run_between_two_starts(start, tmp_path, own, sent, left_by_other):
    for restarts, queue, job_id in (0, "", 5), (0, own, 6), (1, left_by_other, 5):
        assert start(restarts, queue, job_id).wait() == 7
        assert "cluster clear" in calls_in(tmp_path)
    assert f"qshard {sent} --cluster" in calls_in(tmp_path)


def test_a_new_job_with_an_old_id_inherits_nothing(start, tmp_path):
    for restarts in 0, 1, 0:
        assert start(restarts, '"a"').wait() == 7
    assert "cluster clear" in calls_in(tmp_path) and COMMAND in calls_in(tmp_path)


def test_a_hung_node_does_not_prevent_the_requeue(start, tmp_path):
    for name in "hung", "long":
        (tmp_path / name).touch()
    job = start(0)
    wait_until((tmp_path / "training").exists)
    job.send_signal(signal.SIGUSR1)
    job.wait(100)
    assert "scontrol requeue 5" in calls_in(tmp_path)


@pytest.mark.parametrize("call", ["wait-for 1", "cluster clear", "wait-for 2", "^status"])
def test_the_time_limit_requeues_a_job_that_still_waits_for_its_cluster(
    start, tmp_path, capfd, call
):
    (tmp_path / "slow").write_text(call)
    (tmp_path / "qshard-runs" / "job-5.submitted").touch()
    job = start(1)
    wait_until((tmp_path / "waiting").exists)
    job.send_signal(signal.SIGUSR1)
    job.wait(60)
    assert "scontrol requeue 5" in calls_in(tmp_path)
    assert "time limit is near" in capfd.readouterr().out


@pytest.mark.parametrize("is_linked", [False, True])
def test_an_upgraded_store_holds_its_own_amplitudes(start, tmp_path, is_linked):
    """Release 0.5.0 has left a link in the stores that it took over."""
    home = tmp_path / "qshard-runs"
    for folder in "ledger/runs/a", "shards/a":
        (home / folder).mkdir(parents=True)
    (home / "shards/a/0.shard").write_text("amplitudes")
    if is_linked:
        (home / "ledger/shards").symlink_to("../shards")
        (home / "jobs.toml").touch()
    assert start(0).wait() == start(1).wait() == 7
    (tmp_path / "project").mkdir()
    moved = (home / "ledger").rename(tmp_path / "project/store")
    assert (moved / "shards/a/0.shard").read_text() == "amplitudes"


def test_the_runs_and_amplitudes_of_an_earlier_release_become_the_store(start, tmp_path):
    home = tmp_path / "qshard-runs"
    for folder in "ledger/runs/a", "shards/a":
        (home / folder).mkdir(parents=True)
    (home / "job-4-0.toml").touch()
    (home / "cluster.toml").symlink_to("job-4-0.toml")
    assert start(0).wait() == 7
    assert f"cluster init {home}/jobs.toml --store {home}/ledger " in calls_in(tmp_path)
    assert (home / "ledger/shards/a").samefile(home / "shards/a")
    assert (home / "cluster.toml").samefile(home / "jobs.toml")
    assert start(1).wait() == 7 and "cluster init" not in calls_in(tmp_path)


@pytest.mark.parametrize("option", ["--from-audit", "--rounding none", "--spare-memory-gib=2"])
def test_a_restart_does_not_give_again_what_has_taken_effect(start, tmp_path, monkeypatch, option):
    monkeypatch.setitem(globals(), "COMMAND", f"resume a {option}")
    for restarts, queue, sent in (0, "", COMMAND), (1, '"a"', "resume a"):
        assert start(restarts, queue).wait() == 0
        assert f"qshard {sent} --cluster" in calls_in(tmp_path)
