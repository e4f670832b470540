"""Losses other than the energy, the metric, and the natural gradient, as users call them."""

import shutil

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError, Loss
from qshard.chemistry import jordan_wigner
from qshard.cluster.client.submission import PlanMaker
from qshard.formats import write_operator
from tests.support import losses
from tests.support.commands import qshard_json
from tests.support.losses import CIRCUIT, HUBBARD, OTHER, START


@pytest.fixture(scope="module")
def states(cluster, tmp_path_factory):
    return qshard.exact(HUBBARD, states=2, run=tmp_path_factory.mktemp("e") / "r", cluster=cluster)


def test_natural_gradient_takes_the_steps_of_the_whole_metric(cluster, tmp_path):
    point, wanted = START, []
    for _ in range(4):
        energy, gradient = losses.energy_and_gradient(point)
        wanted.append((energy, point))
        shifted = losses.metric_at(point).real + 0.02 * np.eye(len(point))
        point = point - 0.03 * np.linalg.solve(shifted, gradient)
    settings, told = {"name": "natural", "learning_rate": 0.03, "metric_shift": 0.02}, []
    where = {"run": tmp_path / "r", "cluster": cluster, "on_step": told.append}
    qshard.train(CIRCUIT, HUBBARD, START, steps=2, optimizer=settings, **where)
    found = qshard.resume(steps=4, replan=True, **where)
    assert_allclose([each.energy for each in told], [e for e, _ in wanted], rtol=0, atol=1e-10)
    assert_allclose(found.params, wanted[-1][1], rtol=0, atol=1e-10)
    assert qshard.analyze(run=tmp_path / "r", cluster=cluster).energy == pytest.approx(
        found.energy, abs=1e-10
    )


def test_a_few_coarse_products_still_descend(cluster, tmp_path):
    settings, told = {"name": "natural", "metric_products": 3, "metric_tolerance": 0.01}, []
    where = {"run": tmp_path / "r", "cluster": cluster, "on_step": told.append}
    qshard.train(CIRCUIT, HUBBARD, START, steps=6, optimizer=settings, **where)
    assert (np.diff([each.energy for each in told]) < -0.01).all()


def test_a_block_and_a_product_are_those_of_the_whole_metric(cluster):
    wanted, direction = losses.metric_at(START), np.cos(np.arange(len(START)))
    block = qshard.metric(CIRCUIT, START, block=[7, 0, 3], cluster=cluster)
    assert_allclose(block, wanted[np.ix_([7, 0, 3], [7, 0, 3])], rtol=0, atol=1e-10)
    product = qshard.metric_product(CIRCUIT, START, 1e-9 * direction, cluster=cluster)
    assert_allclose(1e9 * product, wanted @ direction, rtol=0, atol=1e-10)
    with pytest.raises(InputError, match="9 parameters, and none numbered 9"):
        qshard.metric(CIRCUIT, START, block=[9], cluster=cluster)


def test_an_angle_of_many_turns_keeps_the_metric_s_digits(cluster):
    builder = qshard.CircuitBuilder(1)
    builder.ry(builder.parameter(), 0)
    builder.rz(builder.parameter(), 0)
    found = qshard.metric(builder.build(), [1e9, -3e11], cluster=cluster)
    sine = np.sin(1e9)
    assert_allclose(
        found, np.array([[1, 1j * sine], [-1j * sine, sine**2]]) / 4, atol=1e-11, rtol=0
    )


def test_deflation_finds_the_next_state_and_a_fit_finds_a_given_one(states, cluster, tmp_path):
    circuit = qshard.build_ansatz("kupccgsd", HUBBARD, layers=4).circuit
    start = 0.3 * np.sin(np.arange(len(circuit.parameters)) ** 2.0)
    where = {"steps": 400, "optimizer": "lbfgs", "cluster": cluster, "threads": 1}
    fit = Loss(fidelities=[(-1, states[0])])
    assert qshard.train(circuit, fit, start, run=tmp_path / "fit", **where).energy < -0.9999
    assert abs(qshard.overlap(tmp_path / "fit", states[0], cluster=cluster)) > 0.9999
    deflated = Loss(HUBBARD, [(5.0, tmp_path / "fit")])
    found = qshard.train(circuit, deflated, start, run=tmp_path / "next", **where)
    assert found.energy == pytest.approx(states.energies[1], abs=2e-3)


def test_changing_weights_or_a_target_s_parameters_plans_nothing(states, monkeypatch):
    plans, plan = [], PlanMaker.plan
    monkeypatch.setattr(PlanMaker, "plan", lambda *given: plans.append(1) or plan(*given))
    psi, _, matrix = losses.dense(START)
    energy, ground = np.vdot(psi, matrix @ psi).real, np.linalg.eigh(matrix)[1][:, 0]
    spread = np.linalg.norm(matrix @ psi) ** 2 - energy**2
    with qshard.Connection() as own:
        for weight, other in (3.0, OTHER), (0.0, OTHER), (-1e6, START), (2.0, OTHER):
            pairs = [(weight, states[0]), (0.5, (CIRCUIT, other))]
            loss = Loss(HUBBARD, pairs, variance=weight + 1, energy=weight - 2)
            wanted = (weight - 2) * energy + (weight + 1) * spread
            wanted += weight * abs(np.vdot(ground, psi)) ** 2
            wanted += 0.5 * abs(np.vdot(losses.dense(other)[0], psi)) ** 2
            found = qshard.evaluate(CIRCUIT, loss, START, gradient=True, cluster=own)
            assert found.energy == pytest.approx(wanted, abs=1e-10, rel=1e-11)
    assert len(plans) == 1


def test_a_loss_is_part_of_its_run_and_needs_its_target_s_run(cluster, tmp_path):
    ground = qshard.exact(HUBBARD, run=tmp_path / "ground", cluster=cluster)

    def train(weight, steps, run="r", **options):
        loss, run = Loss(HUBBARD, [(weight, ground[0])], 0.1), tmp_path / run
        return qshard.train(CIRCUIT, loss, START, run=run, steps=steps, cluster=cluster, **options)

    whole = train(3, 6, "whole", ranks=2)
    assert not whole.failures
    train(3, 3, ranks=2)
    with pytest.raises(InputError, match="other weights or states in its loss"):
        train(4, 6)
    with pytest.raises(InputError, match="started with other inputs"):
        qshard.train(CIRCUIT, HUBBARD, START, run=tmp_path / "r", steps=6, cluster=cluster)
    for file in (tmp_path / "ground/shards").glob("*/*.shard"):
        file.write_bytes(b"")  # The run's own links share that.
    assert qshard.resume(tmp_path / "r", steps=4, cluster=cluster).step == 4
    assert not qshard.verify(tmp_path / "ground", cluster=cluster).problems
    links = cluster.client.look_up(str(tmp_path / "r"))[1].kept[0].state.attempt
    for file in [*tmp_path.glob("ground/shards/*/*.shard"), *tmp_path.glob(f"r/*/{links}/*.shard")]:
        file.unlink()
    assert qshard.resume(tmp_path / "r", steps=5, cluster=cluster).step == 5
    assert not qshard.verify(tmp_path / "ground", cluster=cluster).problems
    resumed = train(3, 6, ranks=1)
    assert (resumed.energy, resumed.params.tobytes()) == (whole.energy, whole.params.tobytes())
    shutil.rmtree(tmp_path / "ground")
    assert qshard.resume(tmp_path / "r", steps=7, cluster=cluster).step == 7
    shutil.rmtree(tmp_path / "r/shards")
    with pytest.raises(InputError, match=r"needs a state of .*ground"):
        qshard.resume(tmp_path / "r", steps=8, cluster=cluster)


@pytest.mark.parametrize(
    ("storage", "name", "sites"), [("full", "hardware-efficient", 9), ("sector", "givens", 11)]
)
def test_the_forecast_has_the_vectors_and_the_bytes(storage, name, sites, cluster):
    molecule = qshard.hubbard(sites, u=4.0)
    ansatz = qshard.build_ansatz(name, molecule, layers=4 if storage == "full" else 14)
    point = 0.3 + 0.5 * np.sin(np.arange(len(ansatz.params)))
    loss = Loss(molecule, [(1.0, (ansatz.circuit, point / 2))], variance=0.5)
    options = {"ranks": 4, "storage": storage}
    forecast = qshard.plan(ansatz.circuit, loss, **options)
    for _ in range(2):  # The first also makes the target.
        found = qshard.evaluate(
            ansatz.circuit, loss, point, gradient=True, cluster=cluster, **options
        )
    assert forecast.vectors == 3 and forecast.bytes_sent == pytest.approx(
        found.bytes_sent, rel=0.02
    )
    natural = {"name": "natural", "metric_products": 4}
    longer = qshard.plan(ansatz.circuit, loss, optimizer=natural, **options)
    assert longer.step_seconds > forecast.step_seconds and longer.bytes_sent > 3 * found.bytes_sent


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({}, "without fidelities needs a hamiltonian"),
        ({"fidelities": [(1, "r")], "variance": 1}, "a variance needs a hamiltonian"),
        ({"fidelities": [("r", 1.0)]}, "the weight comes first"),
        ({"fidelities": (1.0, "run")}, "a list of pairs"),
        ({"hamiltonian": HUBBARD, "variance": float("nan")}, "must be a real number"),
        ({"hamiltonian": HUBBARD, "energy": 1j}, "must be a real number"),
    ],
)
def test_a_senseless_loss_is_refused(fields, message):
    with pytest.raises(InputError, match=message):
        Loss(**fields)


def test_what_a_loss_cannot_do_is_refused_with_the_way_out(cluster, tmp_path):
    loss, where = Loss(HUBBARD, variance=1), {"run": tmp_path / "r", "steps": 1, "cluster": cluster}
    with pytest.raises(InputError, match="need a fixed circuit"):
        qshard.train(CIRCUIT, loss, pool=qshard.build_pool("fermionic", HUBBARD), **where)
    with pytest.raises(InputError, match="cannot use half storage"):
        qshard.train(CIRCUIT, HUBBARD, optimizer="natural", storage="half", **where)
    with pytest.raises(InputError, match="only the natural gradient has a metric shift"):
        qshard.train(CIRCUIT, HUBBARD, optimizer={"metric_shift": 0.1}, **where)
    with pytest.raises(InputError, match="have 8 and 3 qubits"):
        smaller = qshard.CircuitBuilder(3).build()
        qshard.evaluate(CIRCUIT, Loss(fidelities=[(1, smaller)]), START, cluster=cluster)


def test_the_commands_take_a_loss_and_give_the_metric(states, tmp_path):
    (tmp_path / "c.qasm").write_text(qshard.write_qasm(CIRCUIT))
    (tmp_path / "h.txt").write_text(write_operator(jordan_wigner(HUBBARD)))
    np.savetxt(tmp_path / "x.txt", START)

    def last_line(*words):
        return qshard_json(*words, "--params", "x.txt", cwd=tmp_path)[-1]

    terms = "--fidelity", f"-2:1:{states.run}", "--variance", "0.5", "--energy-weight", "0"
    psi, _, matrix = losses.dense(START)
    wanted = -2 * abs(qshard.overlap(states[1], (CIRCUIT, START))) ** 2
    wanted += 0.5 * (np.linalg.norm(matrix @ psi) ** 2 - np.vdot(psi, matrix @ psi).real ** 2)
    training = "--run", "r", "--steps", "1", "--optimizer", "natural", "--metric-products", "2"
    for words in ["evaluate"], ["train", *training]:
        found = last_line(*words, "c.qasm", "h.txt", *terms)
        assert found["energy"] == pytest.approx(wanted, abs=1e-10)
    found = last_line("metric", "c.qasm")
    matrix = np.array(found["real"]) + 1j * np.array(found["imaginary"])
    assert_allclose(matrix, losses.metric_at(START), rtol=0, atol=1e-10)
