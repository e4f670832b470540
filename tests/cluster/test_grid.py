"""A run with a grid reports its bound, and keeps its bits on other ranks and through faults."""

from itertools import product

import numpy as np
import pytest

import qshard
from qshard.arithmetic.grid_steps import BUDGET
from qshard.cluster.protocol.options import Options
from qshard.compiler import rounding
from qshard.model import reference
from qshard.model.problem import Problem
from tests.cluster.test_checkpoints import ForcedSave, lose_with_its_disk, went_on
from tests.cluster.test_replacing import Spot
from tests.support.clusters import ADAM, fingerprint, said, steps_in, until_step
from tests.support.commands import SmallProblem, qshard_json
from tests.support.etcd import eventually
from tests.support.grids import case
from tests.support.kept_states import scrambled
from tests.support.random_problems import random_pauli_sum


def problem_of(storage):
    if storage == "sector":
        return case("doubled")[:2]
    rng, circuit = np.random.default_rng(0), scrambled(14, 8)
    params = rng.uniform(-1, 1, len(circuit.parameters))
    return Problem(circuit, random_pauli_sum(rng, 14, 6, max_weight=2)), params


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_a_handover_a_checkpoint_and_a_lost_machine_change_no_bit(storage, standing, arm):
    spot, (problem, params) = Spot(standing), problem_of(storage)
    client, options = spot.client, Options(ranks=2, threads=1, storage=storage, rounding="grid")

    def train(run):
        return client.train(run, problem, params, ADAM, 5, "final", options)

    clean = steps_in(train("clean"))
    wanted = reference.expectation(problem.circuit, problem.hamiltonian, params)
    assert clean[0].energy == pytest.approx(wanted, abs=clean[0].rounding_bound)
    assert all(0 < step.rounding_bound <= BUDGET for step in clean)

    moving = arm("rank.pause_point", "pause", rank=0, step=2, phase="backward")
    save = ForcedSave(arm, step=3, phase="backward")
    last = arm("rank.pause_point", "hang", rank=0, step=4, phase="hamiltonian")
    events = train("a")
    seen = spot.moving_at(moving, lambda: until_step(events, step=2))
    assert said(seen, "handed_over")
    lose_with_its_disk(spot.cluster, save.make().where["node"])
    seen += until_step(events, step=3)
    assert went_on(client) == [True]
    lose_with_its_disk(spot.cluster, eventually(lambda: last.firings)[0].where["node"])
    seen += events
    assert steps_in(seen)[-1].active_ranks == 1
    assert fingerprint(client, "a") == fingerprint(client, "clean")
    bounds = [step.rounding_bound for step in steps_in(client.history("a"))]
    assert bounds == [step.rounding_bound for step in clean]


def test_a_run_keeps_its_grid_on_1_7_and_16_ranks_until_it_is_planned_anew(run):
    (problem, params), other = problem_of("full"), run + "2"
    inputs, options = (problem.circuit, problem.hamiltonian, params), {"rounding": "grid"}
    with qshard.Connection() as connection:
        options["cluster"] = connection
        whole = qshard.train(*inputs, run=other, steps=4, ranks=8, **options)
        for steps, ranks in enumerate((8, 1, 7, 16), 1):
            found = qshard.train(*inputs, run=run, steps=steps, ranks=ranks, **options)
            options["rounding"] = "none"
        assert found.params.tobytes() == whole.params.tobytes()
        assert 0 < found.rounding_bound == whole.rounding_bound <= BUDGET
        qshard.resume(run, steps=5, ranks=8, replan=True, cluster=connection)
    bounds = [step["rounding_bound"] for step in qshard_json("history", run) if "energy" in step]
    assert all(bounds[:4]) and bounds[4:] == [0]


def test_auto_rounds_only_a_large_state_on_several_ranks(monkeypatch):
    problem, params = problem_of("full")

    def bound(**options):
        inputs = problem.circuit, problem.hamiltonian, params
        return qshard.evaluate(*inputs, gradient=True, **options).rounding_bound

    assert not bound(ranks=2)
    monkeypatch.setattr(rounding, "FEWEST_ROUNDED_BYTES", 1 << 10)
    assert bound(ranks=2) and not bound(ranks=1) and not bound(ranks=2, rounding="none")
    with pytest.raises(qshard.InputError, match="--rounding is 'always', but must be auto"):
        bound(rounding="always")


def test_the_command_gives_the_bound_with_its_result(tmp_path):
    words = "evaluate", *SmallProblem(tmp_path).arguments, "--ranks=4", "--gradient"
    (rounded,), (plain,) = (qshard_json(*words, f"--rounding={own}") for own in ("grid", "none"))
    assert 0 == plain["rounding_bound"] < rounded["rounding_bound"] <= BUDGET
    assert 0 < abs(np.subtract(rounded["gradient"], plain["gradient"])).max() <= BUDGET


def test_each_round_of_a_growing_circuit_has_a_grid_and_the_same_choices(tmp_path):
    molecule = qshard.bundled_molecule("lih")

    def grown(name, **options):
        options |= {"ansatz": "adapt", "exact": False, "cluster": connection}
        solution = qshard.solve(molecule, run=tmp_path / name, **options)
        steps = steps_in(connection.client.history(str(tmp_path / name)))
        return solution.status, np.array([(step.energy, step.rounding_bound) for step in steps])

    with qshard.Connection() as connection:
        status, rounded = grown("a", steps=12, ranks=4, rounding="grid", storage="sector")
        grown("b", steps=5, ranks=4, rounding="grid", storage="sector")
        _, moved = grown("b", steps=12, ranks=3)
        unrounded, plain = grown("c", steps=12, ranks=4, rounding="none", storage="sector")
    assert status.round == unrounded.round > 1 and rounded[2:, 1].all()
    assert moved.tobytes() == rounded.tobytes()
    np.testing.assert_allclose(rounded[:, 0], plain[:, 0], rtol=0, atol=1e-9)


def test_pennylane_s_device_rounds_only_if_it_is_told_to(monkeypatch):
    qml = pytest.importorskip("pennylane")
    monkeypatch.setattr(rounding, "FEWEST_ROUNDED_BYTES", 1 << 10)

    def circuit():
        for layer, wire in product(range(3), range(10)):
            qml.RY(0.1 + wire + layer, wire)
            qml.CZ([wire, (wire + 3) % 10])
        return qml.expval(qml.X(0) @ qml.X(9) + qml.Z(4))

    usual, none, auto = (
        qml.QNode(circuit, qml.device("qshard.qubit", ranks=4, rounding=choice))()
        for choice in (None, "none", "auto")
    )
    assert usual == none != auto == pytest.approx(none, abs=BUDGET)
