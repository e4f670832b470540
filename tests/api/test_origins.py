"""Circuits that act on a `start`, and every reader of their runs."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.adapters.qiskit import to_qiskit
from qshard.formats import write_fcidump
from tests.oracle.test_evolution import _without_start
from tests.support import commands
from tests.support.commands import qshard_json
from tests.support.evolutions import spin_on
from tests.support.losses import CIRCUIT, HUBBARD, OTHER, START

GATES, EVERY = _without_start(CIRCUIT), range(256)


def vector(cluster, *arguments, **given):
    read = qshard.simulate if arguments else qshard.analyze
    found = read(*arguments, amplitudes=EVERY, cluster=cluster, **given).amplitudes
    return np.array([found[index] for index in EVERY])


@pytest.fixture(scope="module")
def stored(cluster, tmp_path_factory):
    """The state of the circuit at other parameters, with a phase."""
    run, phase = tmp_path_factory.mktemp("stored") / "r", qshard.PauliSum.from_terms([(0.3, "")])
    return qshard.evolve((CIRCUIT, OTHER), phase, [1.0], run=run, cluster=cluster).state


@pytest.fixture(scope="module")
def trained(stored, cluster, tmp_path_factory):
    run = tmp_path_factory.mktemp("trained") / "r"
    given = {"steps": 5, "optimizer": "lbfgs", "cluster": cluster}
    return run, qshard.train(GATES, HUBBARD, START, start=stored, run=run, **given)


@pytest.mark.parametrize("optimizer", ["adam", "natural", "spsa"])
def test_a_stored_start_trains_as_its_gates_do(optimizer, stored, cluster, tmp_path):
    loss = qshard.Loss(HUBBARD, [(0.7, (GATES, START)), (2.0, (CIRCUIT, START))], variance=0.1)
    given = {"steps": 6, "optimizer": optimizer, "ranks": 2, "cluster": cluster}
    found, wanted = (
        qshard.train(GATES, loss, START, start=start, run=tmp_path / name, **given)
        for name, start in (("stored", stored), ("gates", (CIRCUIT, OTHER)))
    )
    assert_allclose(found.params, wanted.params, rtol=0, atol=1e-6)
    assert not found.failures and abs(found.params - START).max() > 1e-3


@pytest.mark.parametrize("ranks", [1, 2])
def test_gates_that_cancel_leave_the_start_as_it_is(ranks, stored, cluster, tmp_path):
    builder = qshard.CircuitBuilder(8)
    angle = builder.parameter()
    circuit = builder.rx(angle, 4).rx(-angle, 4).build()
    given = {"start": stored, "storage": "full", "ranks": ranks, "cluster": cluster}
    found = qshard.train(circuit, HUBBARD, [0.3], steps=2, run=tmp_path / "r", **given)
    wanted = qshard.evaluate(CIRCUIT, HUBBARD, OTHER, cluster=cluster).energy
    assert found.energy == pytest.approx(wanted, abs=1e-12) and not found.failures
    state = np.exp(-0.3j) * vector(cluster, CIRCUIT, OTHER)
    assert_allclose(vector(cluster, run=tmp_path / "r"), state, atol=1e-12)


def test_readers_give_the_whole_state(trained, cluster, tmp_path):
    run, status = trained
    gates = CIRCUIT.bind(OTHER).compose(GATES), status.params
    assert_allclose(vector(cluster, run=run), np.exp(-0.3j) * vector(cluster, *gates), atol=1e-12)
    assert qshard.overlap(gates, run, cluster=cluster) == pytest.approx(np.exp(-0.3j), abs=1e-12)
    found = qshard.analyze(run=run, variance=True, density_matrices=True, cluster=cluster)
    wanted = qshard.analyze(gates[0], HUBBARD, gates[1], variance=True, cluster=cluster)
    assert [found.energy, found.variance] == pytest.approx([status.energy, wanted.variance])
    spins = (
        qshard.evolve(x, HUBBARD, [1], {"s": spin_on(0)}, cluster=cluster) for x in (run, gates)
    )
    assert_allclose(*(each.values["s"] for each in spins), rtol=0, atol=1e-12)
    ours = qshard.ci_matrix(run=run, cluster=cluster)
    theirs = qshard.ci_matrix(gates[0], HUBBARD, gates[1], cluster=cluster)
    assert_allclose(ours, np.exp(-0.3j) * theirs, atol=1e-12)
    commands.qshard("report", run, "--output", tmp_path / "page.html")


def test_readers_of_a_circuit_refuse(trained, cluster, tmp_path):
    (run, _), new = trained, {"run": tmp_path / "r", "steps": 1, "cluster": cluster}
    for read in (
        lambda: qshard.trained_circuit(run, cluster=cluster),
        lambda: to_qiskit(run),
        lambda: qshard.train(GATES, HUBBARD, warm_start=run, **new),
    ):
        with pytest.raises(InputError, match="which no circuit makes"):
            read()
    commands.qshard("export", run, "--output", tmp_path / "out", expect=2)


def test_an_unsaved_result_is_refused_until_it_is_saved(stored, trained, cluster, tmp_path):
    given = {"run": (run := tmp_path / "r"), "optimizer": "lbfgs", "cluster": cluster}
    qshard.train(GATES, HUBBARD, START, start=stored, steps=2, **given)
    qshard.train(GATES, HUBBARD, START, start=stored, steps=5, save_state="never", **given)
    with pytest.raises(InputError, match="has not saved"):
        qshard.analyze(run=run, cluster=cluster)
    status = qshard.resume(run, save_state="final", cluster=cluster)
    assert status.params.tobytes() == trained[1].params.tobytes()
    for path in run.rglob("*.shard"):
        path.write_bytes(bytes(path.stat().st_size))
    assert (vector(cluster, run=run) == vector(cluster, run=trained[0])).all()
    for start in None, trained[0]:
        with pytest.raises(InputError, match="--run"):
            qshard.train(GATES, HUBBARD, START, start=start, steps=6, **given)


def test_a_simulation_keeps_its_state_and_takes_one_vector(stored, cluster, tmp_path):
    given = {"run": (run := tmp_path / "r"), "ranks": 4, "storage": "full"}
    wanted = np.exp(-0.3j) * vector(cluster, GATES, START, start=(CIRCUIT, OTHER))
    for _ in range(2):
        assert_allclose(vector(cluster, GATES, START, start=stored, **given), wanted, atol=1e-12)
    assert_allclose(vector(cluster, run=run), wanted, atol=1e-12)
    with pytest.raises(InputError, match="--run"):
        qshard.simulate(GATES, START, cluster=cluster, **given)
    forecasts = (qshard.plan(GATES, each, start=stored, ranks=2) for each in (None, HUBBARD))
    assert [each.vectors for each in forecasts] == [1, 3]


def test_an_exact_state_is_stationary_under_any_gates(cluster, tmp_path):
    exact = qshard.exact(HUBBARD, run=tmp_path / "exact", cluster=cluster)
    with qshard.open_run(
        GATES, HUBBARD, start=exact[0], run=tmp_path / "r", cluster=cluster
    ) as own:
        energy, gradient = own.value_and_gradient(0 * START)
    assert energy == pytest.approx(exact.energies[0], abs=1e-12) and abs(gradient).max() < 1e-9
    (tmp_path / "gates.qasm").write_text(qshard.write_qasm(GATES))
    (tmp_path / "FCIDUMP").write_text(write_fcidump(HUBBARD))
    words = "gates.qasm", "FCIDUMP", "--start", "exact"
    steps = qshard_json("train", *words, "--run", "t", "--steps", "1", cwd=tmp_path)
    assert steps[0]["energy"] == pytest.approx(energy, abs=1e-12)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"determinants": {"2200": 1.0}}, "either a start or determinants"),
        ({"warm_start": "other"}, "either a start or a warm start"),
        ({"pool": ["X0 Y1"]}, "fixed circuit"),
        ({"layout": [*range(8)]}, "no --layout"),
        ({"circuit": qshard.CircuitBuilder(6).build()}, "8 and 6 qubits"),
    ],
)
def test_bad_input_is_refused(changes, message, stored, cluster, tmp_path):
    given = {"circuit": GATES, "hamiltonian": HUBBARD, "start": stored, "steps": 1} | changes
    with pytest.raises(InputError, match=message):
        qshard.train(**given, run=tmp_path / "r", cluster=cluster)
