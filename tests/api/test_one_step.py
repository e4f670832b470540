"""A call that reads a run answers for one step of it, whatever happens between its reads."""

import contextlib
import copy
import io
import itertools
import pickle
import re
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.api import exact_yardstick
from qshard.cli import runs as commands
from qshard.cluster.client.private import PrivateBackend
from qshard.cluster.protocol.records import goal_of
from tests.support.clusters import until_step

LIH, LONGER = (
    qshard.load_molecule(f"Li 0 0 0; H 0 0 {length}", active_space=(2, 3)) for length in (2.0, 2.6)
)
KINDS = {
    "plain": {"optimizer": "adam"},
    "growing": {"states": 2, "ansatz": {"name": "adapt", "batch": 1}},
    "relaxing": {"states": 2, "optimize_orbitals": True},
    "relaxed": {"optimize_orbitals": True, "steps": 200},
    "search": {"vectors": 2, "steps": 200},
}


def begin(kind, molecule, **keywords):
    (qshard.exact if kind == "search" else qshard.solve)(molecule, **keywords | KINDS[kind])


def reported(run, cluster):
    page = qshard.write_report(run, run.with_name("report.html"), cluster=cluster).read_text()
    return [*map(float, re.findall(r"-7\.\d{10}", page))]


def exported(run, cluster):
    folder = run.with_name(f"{run.name}-files")
    commands.export(str(run), folder, force=True)
    files = (folder / name for name in ("circuit.qasm", "hamiltonian.txt", "params.txt"))
    return qshard.evaluate(*files, cluster=cluster).energy


def printed_params(run, cluster):
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        commands.status(str(run), params=True)
    return np.loadtxt(printed.getvalue().splitlines(), ndmin=1).tolist()


def trained_amplitudes(run, cluster):
    circuit, params = qshard.trained_circuit(run, cluster=cluster)
    found = qshard.simulate(circuit, params, amplitudes=range(64), cluster=cluster)
    return [*found.amplitudes.values()]


def analysed(run, cluster):
    found = qshard.analyze(run=run, variance=True, density_matrices=True, cluster=cluster)
    return [found.energy, found.variance, *found.dipole_au, *found.one_rdm.ravel()]


def between(run, cluster):
    found = qshard.transition(run, run, density_matrices=True, cluster=cluster)
    return [found.overlap, *found.dipole_au, *found.one_rdm.ravel()]


def started_by(call):
    def first_energy(run, cluster):
        shutil.rmtree(new := run.with_name(f"{run.name}-warm"), ignore_errors=True)
        found = call(run=new, warm_start=run, steps=1, cluster=cluster)
        return getattr(found, "status", found).energy or 0.0

    return first_energy


READERS = {
    "analyze": analysed,
    "ci_matrix": lambda run, cluster: qshard.ci_matrix(run=run, cluster=cluster),
    "overlap": lambda run, cluster: qshard.overlap(run, run, cluster=cluster),
    "transition": between,
    "trained_circuit": trained_amplitudes,
    "export": exported,
    "status": printed_params,
    "to_casscf": lambda run, cluster: qshard.to_casscf(run, cluster=cluster).e_cas,
    "nuclear_gradient": lambda run, cluster: qshard.nuclear_gradient(run, cluster=cluster),
    "report": reported,
    "solve": started_by(lambda **keywords: qshard.solve(LIH, **keywords)),
    "exact": started_by(lambda **keywords: qshard.exact(LIH, **keywords)),
    "train": started_by(
        lambda **keywords: qshard.train(qshard.build_ansatz("uccsd", LIH).circuit, LIH, **keywords)
    ),
}
OF_STATES, OF_ORBITALS = [*READERS][:7], ["to_casscf", "nuclear_gradient"]
CASES = [
    *(("plain", "goes on", name) for name in READERS if name not in OF_ORBITALS),
    *(("plain", "is replaced", name) for name in READERS if name not in OF_ORBITALS),
    *(("relaxed", "is replaced", name) for name in OF_ORBITALS),
    *(("search", "is replaced", name) for name in OF_STATES[:4]),
    *(("growing", "goes on", name) for name in OF_STATES),
    *(("relaxing", "goes on", name) for name in ("export", "overlap", "to_casscf")),
]


@pytest.fixture(scope="module")
def begun(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("begun")

    def copy_of(kind, run):
        if not (folder / kind).exists():
            begin(kind, LIH, run=folder / kind, steps=2, cluster=cluster)
        return shutil.copytree(folder / kind, run)

    return copy_of


@contextlib.contextmanager
def before_read(number, run, change, backend=PrivateBackend):
    """Make a change just before the run is read for the `number`-th time. Yields the reads."""
    reads = []

    def counting(method):
        def read(backend, call, *rest, **keywords):
            if call.run.name == str(run):
                reads.append(call)
                if len(reads) == number:
                    change(run)
            return method(backend, call, *rest, **keywords)

        return read

    with pytest.MonkeyPatch.context() as patch:
        for name in "read", "describe":
            patch.setattr(backend, name, counting(getattr(backend, name)))
        yield reads


def options_of(run, cluster):
    stored = goal_of(cluster.client.snapshot(str(run)).entry)
    return qshard.status(run).steps, stored.steps, stored.save_state, stored.options


def agree(one, other):
    return np.shape(one) == np.shape(other) and np.allclose(one, other, rtol=0, atol=1e-11)


@pytest.mark.parametrize(("kind", "fate", "name"), CASES)
def test_an_answer_belongs_to_one_step(cluster, begun, tmp_path, monkeypatch, kind, fate, name):
    def change(run):
        if fate == "goes on":
            qshard.resume(run, steps=20 if kind == "growing" else 3, cluster=cluster)
        else:
            shutil.rmtree(run)
            begin(kind, LONGER, run=run, steps=1, cluster=cluster)

    monkeypatch.setattr(qshard, "Connection", lambda *_, **__: contextlib.nullcontext(cluster))
    read, twin = READERS[name], begun(kind, tmp_path / "twin")
    options = options_of(twin, cluster)
    before, rounds = read(twin, cluster), qshard.status(twin).round
    assert np.size(before) and options_of(twin, cluster) == options
    change(twin)
    after = read(twin, cluster)
    assert kind != "growing" or qshard.status(twin).round > rounds
    for number in itertools.count(2):
        run = begun(kind, tmp_path / str(number))
        refusals = [qshard.InputError] * (fate == "is replaced")
        with before_read(number, run, change) as reads, contextlib.suppress(*refusals):
            found = read(run, cluster)
            assert agree(found, before) or agree(found, after), f"changed before read {number}"
        if len(reads) < number:
            assert number > 2
            break


def test_a_results_state_stays_at_its_step(cluster, tmp_path):
    early, late = (
        qshard.solve(LIH, run=tmp_path / "run", steps=steps, cluster=cluster) for steps in (1, 9)
    )
    energy = qshard.transition(early[0], early[0], operators=[LIH], cluster=cluster).operators[0]
    assert agree(energy, early.energy)
    assert abs(qshard.overlap(early[0], late[0], cluster=cluster)) < 1 - 1e-8
    assert agree(qshard.overlap(late[0], qshard.RunState(early.run), cluster=cluster), 1)


@pytest.mark.parametrize("kind", ["plain", "relaxing", "search"])
def test_a_result_keeps_its_step_outside_its_fields(cluster, tmp_path, kind):
    call = qshard.exact if kind == "search" else qshard.solve
    found = call(LIH, run=tmp_path / "run", cluster=cluster, **KINDS[kind] | {"steps": 2})
    assert "snapshot" not in found.__struct_fields__
    copies = (make(found) for make in (copy.copy, copy.deepcopy, replace))
    for each in found, pickle.loads(pickle.dumps(found)), *copies:
        assert each.snapshot.entry.steps.length == found.status.step


def test_a_results_state_is_not_that_of_another_run_of_its_name(
    cluster, tmp_path_factory, monkeypatch
):
    found, tmp_path = [], tmp_path_factory.mktemp("folders")  # The cluster may start in it.
    for repulsion in 1, 8:
        (tmp_path / str(repulsion)).mkdir()
        monkeypatch.chdir(tmp_path / str(repulsion))
        found.append(qshard.exact(f"hubbard 4 u={repulsion}", run="run", cluster=cluster))
    assert 0.79 < abs(qshard.overlap(found[0][0], found[1][0], cluster=cluster)) < 0.8
    shutil.rmtree("run")
    qshard.exact("hubbard 4 u=2", run="run", cluster=cluster)
    with pytest.raises(qshard.InputError, match="deleted"):
        qshard.overlap(found[1][0], found[1][0], cluster=cluster)


def test_the_parameters_of_several_states_prepare_the_lowest(cluster, tmp_path):
    found = qshard.solve(LIH, run=tmp_path / "run", states=2, steps=3, cluster=cluster)
    circuit, params = qshard.trained_circuit(found.run, cluster=cluster)
    assert agree(qshard.evaluate(circuit, LIH, params, cluster=cluster).energy, found.energy)
    assert printed_params(found.run, cluster) == params.tolist()


def test_reading_a_search_leaves_its_options_alone(cluster, tmp_path):
    own = {"vectors": 2, "steps": 400, "priority": 5, "ranks": 2, "save_state": "never"}
    found = qshard.exact("heisenberg 8", run=tmp_path / "run", cluster=cluster, **own)
    before = options_of(found.run, cluster)
    energy = qshard.analyze(run=found.run, priority=-1, ranks=1, cluster=cluster).energy
    assert energy == pytest.approx(found.energies[0], abs=1e-9)
    assert options_of(found.run, cluster) == before


@pytest.mark.parametrize("states", [None, 2])
def test_a_stopped_solve_begins_no_search(cluster, tmp_path, mocker, states):
    for module in "yardsticks", "exact_yardstick":
        mocker.patch(f"qshard.api.{module}.is_exact_quick", return_value=False)
    submissions = mocker.spy(cluster.client, "train")
    found = qshard.solve(
        LIH,
        run=tmp_path / "run",
        states=states,
        ansatz="uccsd",
        optimizer={"name": "adam", "gradient_tolerance": 0.0},
        steps=10**9,
        exact=True,
        on_step=lambda step: step.step == 1 and qshard.stop(tmp_path / "run", cluster=cluster),
        cluster=cluster,
    )
    assert (found.status.state, submissions.call_count) == ("stopped", 1)


def test_a_search_that_another_solve_has_ended_is_made_again(cluster, tmp_path, mocker):
    def overtaken(connection, events, on_step):
        list(events)
        mocker.stop(following)
        found.append(qshard.solve(LIH, **same))
        return exact_yardstick.follow(connection, events, on_step)

    for module in "yardsticks", "exact_yardstick":
        mocker.patch(f"qshard.api.{module}.is_exact_quick", return_value=False)
    found, following = [], mocker.patch.object(exact_yardstick, "follow", side_effect=overtaken)
    same = {"run": tmp_path / "run", "states": 2, "steps": 2, "exact": True, "cluster": cluster}
    assert qshard.solve(LIH, **same).exact_energies.tolist() == found[0].exact_energies.tolist()


def test_a_search_that_a_reader_left_beyond_its_length_still_converges(cluster, tmp_path, mocker):
    def interrupted(connection, events, on_step):
        until_step(events)
        events.close()
        raise KeyboardInterrupt

    same = {"run": tmp_path / "run", "vectors": 2, "cluster": cluster}
    first = qshard.exact("heisenberg 14", **same)
    qshard.exact("heisenberg 14", steps=first.applications, **same)
    mocker.patch("qshard.api.stored_states.follow", interrupted)
    with pytest.raises(KeyboardInterrupt):
        qshard.analyze(run=first.run, cluster=cluster)
    again = qshard.exact("heisenberg 14", **same)
    assert again.converged and again.status.steps == first.applications
