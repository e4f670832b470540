"""A client whose run is deleted never hears of the next run that takes the name."""

import json
import shutil
import signal
import subprocess

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    role,
    small_problem,
    steps_in,
    train,
    until_step,
)
from tests.support.commands import QSHARD, SmallProblem
from tests.support.etcd import eventually

OTHER_STEPS = 8


class Place:
    """A run's name, on a standing cluster or as a directory."""

    def __init__(self, run, cluster=None):
        self.run, self.cluster = run, cluster
        self.file = cluster and cluster.path
        self.arguments = ["--cluster", self.file] if cluster else []

    def delete(self):
        with Client(self.file) as client:
            client.stop(self.run)
            if self.cluster:
                client.delete(self.run)
            else:
                shutil.rmtree(self.run)

    def reuse(self):
        """The energies of another problem, trained under the same name."""
        self.delete()
        with Client(self.file) as client:
            return [step.energy for step in steps_in(train(client, self.run, OTHER_STEPS, ranks=2))]


@pytest.fixture(params=["standing", "private"])
def place(request, standing, run):
    if request.param == "private":
        return Place(run)
    cluster = standing(timeouts=replace(LENIENT, pause_s=600, stall_s=600))
    cluster.start(0, slots=2)
    return Place("a", cluster)


@pytest.fixture
def problem(tmp_path):
    return SmallProblem(tmp_path)


@pytest.mark.parametrize("loses_its_connection", [False, True])
def test_a_suspended_train_command_prints_nothing_of_the_next_run(
    place, problem, arm, loses_its_connection
):
    held = arm("rank.request", "hang", rank=0, step=4)
    words = "train", *problem.arguments, "--run", place.run, "--steps", ENDLESS, "--ranks", 2
    command = [*QSHARD, *map(str, (*words, "--json", *place.arguments))]
    with psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as asleep:
        try:
            eventually(lambda: held.firings)
            asleep.send_signal(signal.SIGSTOP)
            if loses_its_connection:
                role(place.cluster.nodes[0] if place.cluster else asleep, "coordinator.main").kill()
            foreign = place.reuse()
            asleep.send_signal(signal.SIGCONT)
            out, err = asleep.communicate(timeout=120)
        finally:
            if asleep.poll() is None:
                asleep.kill()
    assert not {json.loads(line)["energy"] for line in out.splitlines()} & set(foreign)
    assert asleep.returncode != 0 and "has been deleted" in err and "Done" not in err
    other = qshard.status(place.run, cluster=place.file)
    assert (other.state, other.step, other.energy) == ("done", OTHER_STEPS, foreign[-1])


@pytest.mark.parametrize("call", ["resume", "watch", "solve"])
def test_python_calls_do_not_return_the_next_runs_status(place, problem, call):
    foreign, seen = [], []

    def sleep_through_reuse(step):
        seen.append(step.energy)
        if not foreign:
            foreign.extend(place.reuse())

    common = {"on_step": sleep_through_reuse, "cluster": place.file}
    if call != "solve":
        qshard.train(*problem.arguments[:2], run=place.run, steps=1, cluster=place.file)
    with pytest.raises(qshard.InputError, match="has been deleted"):
        if call == "resume":
            qshard.resume(place.run, steps=ENDLESS, **common)
        elif call == "watch":
            qshard.watch(place.run, after_step=0, **common)
        else:
            qshard.solve("lih", run=place.run, steps=ENDLESS, **common)
    assert foreign and not set(seen) & set(foreign)


@pytest.mark.parametrize("call", ["analyze", "report", "warm_start"])
def test_a_problem_is_never_paired_with_the_next_runs_parameters(
    place, problem, monkeypatch, tmp_path, call
):
    qshard.train(*problem.arguments[:2], run=place.run, steps=1, cluster=place.file)
    fetch = Client._grown_problem  # The parameters have just been read.
    monkeypatch.setattr(Client, "_grown_problem", lambda *given: [place.reuse(), fetch(*given)][1])
    with pytest.raises(qshard.InputError, match="has been deleted"):
        if call == "analyze":
            qshard.analyze(run=place.run, cluster=place.file)
        elif call == "report":
            qshard.write_report(place.run, tmp_path / "page.html", cluster=place.file)
        else:
            warm = {"run": place.run + "-warm", "warm_start": place.run, "cluster": place.file}
            qshard.train(*problem.arguments[:2], steps=1, **warm)


def test_the_same_problem_started_again_is_another_run(place):
    with Client(place.file) as client:
        events = train(client, place.run, ENDLESS, ranks=2)
        until_step(events)
        old = events.run
        place.reuse()
        for ask in client.status, client.history, client.verify, client.resume, client.watch:
            with pytest.raises(qshard.InputError, match="now belongs to a new run"):
                ask(old)
        assert client.status(place.run).step == OTHER_STEPS


def test_a_deleted_run_is_not_brought_back(place):
    problem, params = small_problem()
    with Client(place.file) as client:
        list(train(client, place.run, 1, ranks=2))
        old = client.find(place.run)
        place.delete()
        with pytest.raises(qshard.InputError, match="has been deleted"):
            client.train(old, problem, params, qshard.OptimizerSettings(), 2)
        assert client.look_up(place.run)[1] is None
