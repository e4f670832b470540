"""An option that is given is honoured, and one that is not keeps the run's stored value."""

from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.protocol.options import Options
from qshard.storage.directory import DirectoryLog
from qshard.storage.view import RunView
from tests.support import commands
from tests.support.clusters import ENDLESS, said, steps_in, train, until_step
from tests.support.commands import SmallProblem, qshard_json

UNUSUAL = {
    "ranks": 4,
    "threads": 2,
    "spares": 1,
    "min_ranks": 3,
    "transport": "tcp",
    "layout": [7, 6, 5, 4, 3, 2, 1, 0],
    "storage": "full",
    "priority": 7,
    "spare_memory_gib": 0.5,
    "rounding": "grid",
}


@pytest.fixture
def problem(tmp_path, arm):
    return SmallProblem(tmp_path)


def stored_goal(run):
    return msgspec.msgpack.decode(RunView(DirectoryLog(Path(run))).activity.job)


def test_a_refused_run_goes_on_when_min_ranks_is_lowered_to_its_default(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    events = train(cluster.client, "a", ENDLESS, min_ranks=4)
    until_step(events)
    cluster.client.stop("a")
    cluster.kill(1)
    steps = cluster.client.status("a").step + 2
    words = "resume", "a", "--cluster", cluster.path, "--steps", steps
    assert "at least 4" in commands.qshard(*words, expect=3).stderr
    assert "at least 4" in commands.qshard(*words, "--threads", 1, expect=3).stderr
    assert [step["active_ranks"] for step in qshard_json(*words, "--min-ranks", 1)] == [2, 2]
    assert said(cluster.client.history("a"), "degraded")


@pytest.mark.parametrize("interface", ["python", "command"])
def test_each_option_is_reset_by_itself_and_leaves_the_others(problem, run, interface):
    inputs = problem.circuit, problem.hamiltonian, problem.params
    expected = UNUSUAL | {"ranks_by_forecast": True}
    with qshard.Connection() as connection:
        qshard.train(*inputs, run=run, steps=1, save_state=5, cluster=connection, **UNUSUAL)
    defaults = {"spares": 0, "transport": "auto", "min_ranks": 1, "storage": "auto", "priority": 0}
    defaults["rounding"] = "auto"
    chosen = dict.fromkeys(["threads", "layout", "spare_memory_gib", "ranks"], "auto")
    for name, value in (defaults | chosen).items():
        if interface == "python":
            qshard.resume(run, **{name: value})
        else:
            commands.qshard("resume", run, f"--{name.replace('_', '-')}={value}")
        expected[name] = defaults.get(name, 1 if name == "ranks" else None)
        assert stored_goal(run)["options"] == expected, name
    assert (stored_goal(run)["steps"], stored_goal(run)["save_state"]) == (1, 5)


def test_other_defaults_do_not_reach_a_stored_run(problem, run, monkeypatch):
    from qshard.cluster.protocol import goals

    inputs = problem.circuit, problem.hamiltonian, problem.params
    qshard.train(*inputs, run=run, steps=1, ranks=2)
    before = stored_goal(run)["options"]
    later = replace(goals.DEFAULTS, threads=3, spares=2, min_ranks=2, transport="tcp")
    monkeypatch.setattr(goals, "DEFAULTS", later)
    # The leader merges, in a process that this patch does not reach.
    merged = goals.job_options_for(RunView(DirectoryLog(Path(run))).entry, Options(ranks=1), True)
    assert msgspec.to_builtins(merged) == before | {"ranks": 1}
    qshard.train(*inputs, run=run, steps=2, ranks=1)
    assert stored_goal(run)["options"] == before | {"ranks": 1}


def test_fewer_ranks_than_the_stored_minimum_are_refused_with_the_way_out(client, run):
    list(train(client, run, 1, min_ranks=4))
    with pytest.raises(qshard.RefusedError, match="keeps its --min-ranks"):
        train(client, run, 2, ranks=2)
    assert steps_in(train(client, run, 2, ranks=2, min_ranks=1))[0].active_ranks == 2


def test_train_keeps_the_optimizer_and_the_start_that_it_is_not_given(problem, run):
    files, tuning = problem.arguments[:2], ("--optimizer=sgd", "--learning-rate=0.3")
    whole = qshard_json("train", *problem.arguments, *tuning, "--run", run + "2", "--steps=4")
    parts = qshard_json("train", *problem.arguments, *tuning, "--run", run, "--steps=1")
    parts += qshard_json("train", *files, "--run", run, "--steps=2")
    parts += qshard_json("train", *files, "--run", run, "--steps=3", "--optimizer=sgd")
    assert [step["energy"] for step in parts] == [step["energy"] for step in whole[:3]]
    assert qshard.train(*files, run=run, steps=4).energy == whole[3]["energy"]
    for default in "--learning-rate=0.01", "--optimizer=adam":
        said = commands.qshard("train", *files, "--run", run, "--steps=5", default, expect=2).stderr
        assert "other inputs" in said
    with pytest.raises(qshard.InputError, match="initial parameters"):
        qshard.train(*files, np.zeros(16), run=run, steps=5)


def test_train_keeps_a_molecules_spin_order_and_penalties(run, arm):
    molecule = qshard.bundled_molecule("lih")
    circuit = qshard.AnsatzSettings("givens", spin_order="blocked").build(molecule).circuit
    first = {"spin_order": "blocked", "penalties": qshard.Penalties(number=0.5, sz=0.25)}
    with qshard.Connection() as connection:
        common = {"run": run, "cluster": connection}
        qshard.train(circuit, molecule, steps=1, **first, **common)
        assert qshard.train(circuit, molecule, steps=2, **common).step == 2
        assert qshard.train(circuit, molecule, steps=3, penalties={"sz": 0.25}, **common).step == 3
        with pytest.raises(qshard.InputError, match="other inputs"):
            qshard.train(circuit, molecule, steps=4, penalties={"sz": 0.0}, **common)


def test_solve_keeps_its_length_ansatz_and_optimizer(run, arm):
    first = "--ansatz=givens", "--layers=2", "--optimizer=adam", "--sz-penalty=0.5", "--seed=3"
    qshard_json("solve", "lih", "--run", run, "--steps=2", *first)
    assert qshard.solve("lih", run=run).status.steps == 2
    *steps, solution = qshard_json("solve", "lih", "--run", run, "--steps=3", "--layers=2")
    assert [step["step"] for step in steps] == [3]
    assert solution["status"]["optimizer"]["name"] == "adam"
    commands.qshard("solve", "lih", "--run", run, "--ansatz=uccsd", expect=2)


def test_a_saved_simulation_keeps_its_ranks(problem, run):
    inputs = problem.circuit, problem.params
    assert qshard.simulate(*inputs, run=run, ranks=2).active_ranks == 2
    assert qshard.simulate(*inputs, run=run).active_ranks == 2
    assert qshard.simulate(*inputs, run=run, ranks=1).active_ranks == 1


def test_numpy_integers_count_as_whole_numbers(problem, run):
    inputs = problem.circuit, problem.hamiltonian, problem.params
    numbers = {name: np.array(value)[()] for name, value in UNUSUAL.items() if name != "transport"}
    numbers |= {"storage": "full", "rounding": "grid"}
    status = qshard.train(*inputs, run=run, steps=np.uint8(2), save_state=np.int32(1), **numbers)
    others = {"transport": "auto", "ranks_by_forecast": True}
    assert status.step == 2 and stored_goal(run)["options"] == UNUSUAL | others
    forecasts = [
        qshard.plan(*inputs[:2], ranks=kind(3), planned_ranks=kind(4), steps=kind(9))
        for kind in (int, np.int64)
    ]
    assert repr(forecasts[0]) == repr(forecasts[1])


@pytest.mark.parametrize(
    "wrong",
    [
        {"steps": 1e3},
        {"ranks": 2.5},
        {"threads": "many"},
        {"spares": "auto"},
        {"layout": [0.5] * 8},
        {"optimizer": {"history": 5.5}},
        {"optimizer": {"rate": 0.1}},
    ],
    ids=str,
)
def test_an_option_of_the_wrong_type_is_refused_before_the_run_exists(problem, run, wrong):
    with pytest.raises(qshard.InputError):
        qshard.train(problem.circuit, problem.hamiltonian, run=run, **{"steps": 1} | wrong)
    assert not Path(run, "log").exists()
