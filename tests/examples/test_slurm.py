import json
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

import qshard
from qshard import faults, formats
from qshard.cluster.client import Client
from tests.cluster.test_checkpoints import went_on
from tests.support.clusters import ENDLESS, are_gone, fingerprint, said, small_problem
from tests.support.commands import SmallProblem, qshard_json
from tests.support.slurm import Slurm, wait_until

SCRIPT = Path(__file__).parents[2] / "examples" / "slurm" / "train.sbatch"

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs Debian's slurm-wlm and munge"),
]


@pytest.fixture
def slurm(tmp_path_factory):
    with Slurm(tmp_path_factory.mktemp("slurm"), nodes=5) as started:
        started.start()
        yield started


def printed_steps(log):
    lines = log.read_text().split("\n")[:-1] if log.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{")]


def submit(slurm, problem, folder, steps, *options, run="run"):
    command = "train", *problem.arguments, f"--run={run}", f"--steps={steps}", "--json"
    batch = "sbatch", "--parsable", "--nodes=3", "--output=out", "--error=err", *options, SCRIPT
    return slurm.run(*batch, *command, cwd=folder).strip()


def assert_like_undisturbed_run(slurm, job, problem, folder):
    history = qshard.history("run", cluster=folder / "qshard-runs" / "cluster.toml")
    steps = [each for each in history if hasattr(each, "energy")]
    slurm.run("scancel", job)
    reference_run = "--run", folder / "reference_run", "--steps", len(steps), "--ranks=2"
    expected = qshard_json("train", *problem.arguments, *reference_run)
    assert [(each.step, each.energy) for each in steps] == [
        (e["step"], e["energy"]) for e in expected
    ]


def test_a_run_outlives_a_dead_node_and_the_time_limit(slurm, tmp_path):
    problem, log = SmallProblem(tmp_path), tmp_path / "out"
    cluster = tmp_path / "qshard-runs" / "cluster.toml"
    job = submit(slurm, problem, tmp_path, 10**9, "--time=2", "--signal=B:USR1@20")
    wait_until(lambda: printed_steps(log))

    with qshard.Connection(cluster) as connection:
        batch_host, nodes = slurm.job(job)["BatchHost"], connection.client.cluster_status().nodes
        victim = next(node for node in nodes if node.rank_pids and node.name != batch_host)
        node = psutil.Process(victim.pid)
        for process in node, *node.children(recursive=True):
            process.kill()
        slurm.run("scontrol", "update", f"NodeName={victim.name}", "State=DOWN", "Reason=test")
        wait_until(
            lambda: (
                victim.name
                not in slurm.run("scontrol", "show", "hostnames", slurm.job(job)["NodeList"])
            )
        )
        before = qshard.status("run", cluster=connection).step
    wait_until(lambda: printed_steps(log)[-1]["step"] > before + 100)
    assert printed_steps(log)[-1]["active_ranks"] == 2
    assert slurm.job(job)["Restarts"] == "0"

    wait_until(lambda: slurm.job(job)["Restarts"] == "1")
    before = printed_steps(log)[-1]["step"]
    wait_until(lambda: printed_steps(log)[-1]["step"] > before + 100)
    assert "time limit is near" in log.read_text()

    assert_like_undisturbed_run(slurm, job, problem, tmp_path)


def test_the_job_is_requeued_when_the_scripts_own_node_dies(slurm, tmp_path):
    problem, log = SmallProblem(tmp_path), tmp_path / "out"
    job = submit(slurm, problem, tmp_path, 10**9)
    wait_until(lambda: printed_steps(log))
    assert not list(tmp_path.glob("qshard-runs/**/*.lock"))
    slurm.cut_power(slurm.job(job)["BatchHost"])
    before = printed_steps(log)[-1]["step"]
    wait_until(lambda: slurm.job(job)["Restarts"] == "1", 150)
    wait_until(lambda: printed_steps(log)[-1]["step"] > before + 100)
    assert_like_undisturbed_run(slurm, job, problem, tmp_path)


def test_a_requeue_keeps_a_length_that_was_changed_meanwhile(slurm, tmp_path):
    log, cluster = tmp_path / "out", tmp_path / "qshard-runs" / "cluster.toml"
    job = submit(slurm, SmallProblem(tmp_path), tmp_path, 10**8)
    wait_until(lambda: printed_steps(log))
    qshard.resume("run", steps=10**9, detach=True, cluster=cluster)
    slurm.run("scancel", "--batch", "--signal=USR1", job)
    wait_until(lambda: slurm.job(job)["Restarts"] == "1")
    before = printed_steps(log)[-1]["step"]
    wait_until(lambda: printed_steps(log)[-1]["step"] > before + 100)
    assert qshard.status("run", cluster=cluster).steps == 10**9


def test_a_job_after_a_cancelled_one_ends_with_its_commands_exit_code(slurm, tmp_path):
    problem = SmallProblem(tmp_path)
    job = submit(slurm, problem, tmp_path, 10**9, run="cancelled")
    wait_until(lambda: printed_steps(tmp_path / "out"))
    slurm.run("scancel", job)
    wait_until(lambda: not slurm.run("squeue", "-h"))
    (tmp_path / "out").unlink()
    for steps, outcome in (5, ("COMPLETED", "0:0")), (0, ("FAILED", "2:0")):
        job = submit(slurm, problem, tmp_path, steps)
        wait_until(lambda job=job: not slurm.run("squeue", "-hj", job))
        assert (slurm.job(job)["JobState"], slurm.job(job)["ExitCode"]) == outcome
    assert [each["step"] for each in printed_steps(tmp_path / "out")] == [1, 2, 3, 4, 5]


def long_problem(folder):
    problem, params = small_problem(gates=2000)
    (circuit := folder / "circuit.qasm").write_text(formats.write_qasm(problem.circuit))
    (operator := folder / "operator.txt").write_text(formats.write_operator(problem.hamiltonian))
    (start := folder / "params.txt").write_text(formats.write_params(params))
    return SimpleNamespace(arguments=(circuit, operator, "--params", start))


@pytest.mark.parametrize("slots", [1, 2])
def test_a_step_is_kept_through_a_notice_and_a_requeue(slurm, tmp_path, slots):
    """Rank 0 stops at each pause point until the next poll, which makes the second step long."""
    problem, log = long_problem(tmp_path), tmp_path / "err"
    arm = partial(faults.arm, tmp_path / "faults")
    slurm.environment |= {faults.FOLDER_VARIABLE: f"{tmp_path}/faults", "QSHARD_SLOTS": str(slots)}
    for name in "stragglers.ignored", "position.outlasts_notice":
        arm(name, "damage", times=ENDLESS)
    first = arm("rank.pause_point", "pause", times=8, rank=0, step=1)
    second = arm("rank.pause_point", "pause", times=2000, rank=0, step=2, epoch=1)

    def creep_until(condition):
        def is_met():
            for firing in [*first.firings, *second.firings][-1:]:
                with suppress(psutil.NoSuchProcess):
                    psutil.Process(firing.pid).resume()
            return condition()

        wait_until(is_met)

    job = submit(slurm, problem, tmp_path, 3)
    # The next allocation waits for its ranks only as long as this has taken.
    creep_until(lambda: len(second.firings) > 240)
    with Client(tmp_path / "qshard-runs" / "cluster.toml") as client:
        agents = {node.name: node.pid for node in client.cluster_status().nodes}
        node = psutil.Process(agents[client.status("run").ranks[-1].host]).parent()
    node.terminate()
    creep_until(lambda: are_gone([node]))
    slurm.run("scancel", "--batch", "--signal=USR1", job)
    creep_until(lambda: slurm.job(job)["Restarts"] == "1")
    wait_until(lambda: not slurm.run("squeue", "-hj", job))
    assert slurm.job(job)["ExitCode"] == "0:0", log.read_text()

    run, twin = tmp_path / "qshard-runs" / "ledger" / "runs" / "run", tmp_path / "twin"
    qshard_json("train", *problem.arguments, "--run", twin, "--steps=3", "--ranks", 2 * slots)
    with Client() as client:
        assert went_on(client, str(run)) == [True]
        history = client.history(str(run))
        assert (len(said(history, "started")), len(said(history, "handed_over"))) == (2, 1)
        assert fingerprint(client, run) == fingerprint(client, twin)
