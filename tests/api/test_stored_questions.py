"""A call goes on with its stored run exactly if that answers its question."""

import shutil
from contextlib import chdir

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.api import losses
from qshard.api.orbitals import orbitals_of
from qshard.chemistry import OrbitalBasis
from tests.support.readers import ONE, STRONG, fit, gates, lose_vectors, search

TERMS = [(1.0, "X0 X1"), (0.7, "Z0"), (0.4, "X1 X2"), (0.3, "Z2")]
CIRCUIT = qshard.build_ansatz("kupccgsd", STRONG).circuit
POINT = np.full(len(CIRCUIT.parameters), 0.1)


@pytest.fixture(scope="module")
def private():
    with qshard.Connection() as connection:
        yield connection


@pytest.fixture
def tmp_path(tmp_path_factory):
    """It outlives the test, since the shared cluster's processes may have started in it."""
    return tmp_path_factory.mktemp("questions")


@pytest.fixture
def on(private, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return {"cluster": private, **ONE}


def values(circuit, loss, points, on, **more):
    with qshard.open_run(circuit, loss, run="own", **on, **more) as objective:
        return [objective.value(np.full(len(circuit.parameters), 0.1 * k)) for k in range(points)]


def test_a_start_s_phase_counts_wherever_a_result_depends_on_it(on):
    operator, zeros = qshard.PauliSum.from_terms(TERMS), qshard.CircuitBuilder(3).build()
    for run, shift in ("a", 0.0), ("b", 2.0):
        qshard.evolve(zeros, operator + shift, [1.0], run=run, **on)
    assert qshard.overlap("a", "b", **on) == pytest.approx(np.exp(-2j), abs=1e-12)
    turn = (builder := qshard.CircuitBuilder(3)).ry(builder.parameter(), 0).build()
    for call in (
        lambda state: qshard.evolve(state, operator, [0.5], run="evolved", **on),
        lambda state: qshard.simulate(turn, [0.5], start=state, run="simulated", **on),
    ):
        call("a")
        with pytest.raises(qshard.InputError, match="started with another"):
            call("b")
    for state in "ab":
        qshard.spectrum(state, operator, hamiltonian=operator, run="spectrum", steps=2, **on)
        loss = qshard.Loss(fidelities=[(1.0, state)])
        qshard.train(turn, loss, [0.5], run="trained", steps=2, **on)


def test_a_start_and_a_target_are_read_at_one_step(on, monkeypatch):
    qshard.train(CIRCUIT, STRONG, POINT, run="live", steps=1, **on)
    load_states, steps = losses.load_states, [1]

    def load_and_train(*arguments):
        found = load_states(*arguments)
        with monkeypatch.context() as patch:
            patch.setattr(losses, "load_states", load_states)
            steps.append(steps[-1] + 3)
            qshard.resume("live", steps=steps[-1], **on)
        return found

    monkeypatch.setattr(losses, "load_states", load_and_train)
    loss, given = qshard.Loss(fidelities=[(1.0, "live")]), {"start": "live", **on}
    idle = (builder := qshard.CircuitBuilder(8)).rz(builder.parameter(), 0).build()
    found = [
        qshard.evaluate(idle, loss, [0.0], **given).energy,
        qshard.train(idle, loss, [0.0], run="trained", steps=1, **given).energy,
        *values(idle, loss, 1, on, start="live"),
    ]
    assert len(steps) > 3 and found == pytest.approx([1.0] * 3, abs=1e-12)


def rounded(molecule, change):
    return replace(molecule, one_body=molecule.one_body * (1 + change))


def test_a_molecule_s_last_digits_refuse_no_call_but_a_change_of_the_result_does(on):
    molecule, field = qshard.load_molecule("lih"), qshard.PauliSum.from_terms([(1.0, "Z0")])
    circuit = qshard.build_ansatz("uccsd", molecule).circuit
    state = circuit, [0.1] * len(circuit.parameters)
    calls = (
        lambda given: values(circuit, given, 2, on),
        lambda given: qshard.train(circuit, given, state[1], run="t", steps=2, **on).energy,
        lambda given: qshard.evolve(state, given, [0.5], run="e", **on).energies[0],
        lambda given: qshard.spectrum(state, field, hamiltonian=given, run="s", **on).status.step,
    )
    for call in calls:
        assert call(molecule) == call(rounded(molecule, 1e-14))
        with pytest.raises(qshard.InputError, match="this run was started with"):
            call(rounded(molecule, 1e-9))


def test_a_weight_narrows_what_counts_as_rounding(on):
    values(CIRCUIT, qshard.Loss(STRONG, energy=1e4), 1, on)
    with pytest.raises(qshard.InputError, match="Hamiltonian differs"):
        values(CIRCUIT, qshard.Loss(rounded(STRONG, 1e-13), energy=1e4), 1, on)


def test_optimised_orbitals_that_a_processor_rounds_otherwise_refuse_no_reader(on, monkeypatch):
    water = qshard.load_molecule("O 0 0 0; H 0 0.8 0.6; H 0 -0.7 0.6", active_space=(2, 2))
    qshard.exact(water, run="ground", optimize_orbitals=True, **on)
    relaxed = OrbitalBasis.relaxed

    def rounding_otherwise(*arguments):
        return replace(found := relaxed(*arguments), mo_coeff=found.mo_coeff * (1 + 2**-50))

    for steps in 2, 4:
        qshard.evolve("ground", None, [0.5], run="evolved", **on)
        qshard.greens_function("ground", [0], run="green", steps=steps, **on)
        monkeypatch.setattr(OrbitalBasis, "relaxed", rounding_otherwise)
    assert orbitals_of(on["cluster"].client.problem("evolved"))


@pytest.mark.parametrize("role", ["target", "start"])
@pytest.mark.parametrize("is_stored", [False, True])
def test_a_program_keeps_a_state_whose_run_is_trained_further_or_removed(
    role, is_stored, on, caplog
):
    def train(run, steps):
        if is_stored:
            return fit(run, "ground", on["cluster"], steps)
        return qshard.train(CIRCUIT, STRONG, POINT, run=run, steps=steps, **on)

    def program(state, points, weight=2.0):
        if role == "start":
            return values(gates(), qshard.Loss(STRONG, energy=weight), points, on, start=state)
        return values(CIRCUIT, qshard.Loss(STRONG, [(weight, state)]), points, on)

    search("ground", on["cluster"])
    train("source", 2)
    twin = program("source", 4)
    shutil.rmtree("own")
    program("source", 2)
    train("source", 4), train("other", 4)
    assert program("source", 3) == twin[:3]
    assert "the state that source had at step 2" in caplog.text
    for refused in ("other", 4), ("source", 4, 3.0):
        with pytest.raises(qshard.InputError, match="this run was started with"):
            program(*refused)
    shutil.rmtree("source")
    assert program("source", 4) == twin
    train("source", 3)
    with pytest.raises(qshard.InputError, match="this run was started with"):
        program("source", 4)


def test_a_program_takes_no_copy_for_its_target_but_follows_a_move(on, tmp_path):
    def program(target, points):
        return values(CIRCUIT, qshard.Loss(STRONG, [(2.0, target)]), points, on)

    qshard.train(CIRCUIT, STRONG, POINT, run="source", steps=1, **on)
    first = program("source", 1)
    for copy in "copy", "elsewhere/source":
        shutil.copytree("source", copy)
        assert program(copy, 1) == first
        qshard.resume(copy, steps=3, **on)
        with pytest.raises(qshard.InputError, match="this run was started with"):
            program(copy, 2)
    with pytest.raises(qshard.InputError, match="there is no run at"):
        program("mistyped/source", 2)
    qshard.resume("source", steps=2, **on)
    twin = program("source", 2)
    for name in "source", "own":
        shutil.copytree(name, tmp_path / "project" / name)
    shutil.move("source", "moved")
    assert program("moved", 2) == twin
    with chdir("project"):
        assert program("source", 2) == twin


def test_a_program_s_run_from_a_stored_start_saves_its_lowest_state_on_request(on):
    search("ground", on["cluster"])
    for points in 1, 3:
        loss = qshard.Loss(STRONG, energy=-1.0)
        lowest = -min(values(gates(), loss, points, on, start="ground"))
        with pytest.raises(qshard.InputError, match="resume --save-state final"):
            qshard.analyze(run="own", **on)
        qshard.resume("own", save_state="final", **on)
        assert qshard.analyze(run="own", **on).energy == pytest.approx(lowest, abs=1e-12)
    lose_vectors("own", on["cluster"])
    assert qshard.analyze(run="own", **on).energy == pytest.approx(lowest, abs=1e-12)
