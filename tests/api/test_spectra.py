"""`spectrum`, `greens_function` and their shortcuts, as users call them."""

import shutil

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.formats import write_fcidump, write_operator
from qshard.procedures.response_records import ResponseRecord
from qshard.storage.containment import RunCopy
from qshard.storage.directory import RunFolder
from qshard.storage.view import RunView
from tests.support import commands
from tests.support.commands import qshard_json
from tests.support.evolutions import neel, spin_on
from tests.support.losses import CIRCUIT, HUBBARD, START
from tests.support.searches import dense_matrix

Z = np.array([0.3 + 0.2j, -2 - 1j, 4 + 0.05j])
CHAIN = qshard.hubbard(6, u=4.0)


def bits(found):
    parts = (
        (x.poles, x.weights, *(own for _, own in x.others.values())) for x in found.recurrences
    )
    return [each.tobytes() for own in parts for each in own]


@pytest.fixture(scope="module")
def ground(cluster, tmp_path_factory):
    return qshard.exact(CHAIN, run=tmp_path_factory.mktemp("ground") / "r", cluster=cluster)[0]


@pytest.fixture(scope="module")
def green(ground, cluster, tmp_path_factory):
    run = tmp_path_factory.mktemp("green") / "r"
    return qshard.greens_function(ground, [0, 2], steps=40, run=run, cluster=cluster)


def test_free_electrons_have_the_inverse_of_their_hopping(cluster, tmp_path):
    hopping = np.diag(0.3 * np.cos(np.arange(7))) - np.eye(7, k=1) - np.eye(7, k=-1)
    chain = qshard.Molecule.from_integrals(1.5, hopping, np.zeros((7,) * 4), (3, 4))
    state = qshard.exact(chain, tolerance=1e-13, run=tmp_path / "r", cluster=cluster)[0]
    wanted = np.linalg.inv(Z[:, None, None] * np.eye(7) - hopping)
    found = qshard.greens_function(state, columns=[3], steps=10, ranks=3, cluster=cluster)
    assert_allclose(found.at(Z), wanted[:, :, [3]], rtol=0, atol=1e-10)
    found = qshard.greens_function(state, [5, 1], diagonal=True, steps=10, cluster=cluster)
    assert_allclose(found.at(Z), wanted[:, [5, 1], [5, 1]], rtol=0, atol=1e-10)
    assert_allclose(found.removal[5].poles, np.linalg.eigvalsh(hopping)[:3], rtol=0, atol=1e-10)


@pytest.mark.parametrize("save_state", [None, "never"])
def test_more_steps_extend_a_run_to_the_same_bits(save_state, ground, green, cluster, tmp_path):
    given = {"run": tmp_path / "r", "save_state": save_state, "cluster": cluster}
    short = qshard.greens_function(ground, [0, 2], steps=15, **given)
    assert len(short.recurrences[0].poles) == 15 and short.status.step == 8
    errors = abs(short.at(Z) - green.at(Z))
    assert errors.max() > 1e-3 and (errors <= short.error_at(Z) + green.error_at(Z)).all()
    assert qshard.resume(tmp_path / "r", steps=30, cluster=cluster).step == 12
    assert bits(qshard.greens_function(ground, [0, 2], steps=40, **given)) == bits(green)
    assert bits(qshard.greens_function(ground, [0, 2], steps=15, **given)) == bits(short)
    assert bits(qshard.read_spectrum(tmp_path / "r", cluster=cluster)) == bits(green)
    assert not qshard.verify(tmp_path / "r", cluster=cluster).problems


def test_an_interrupted_run_ends_with_the_same_bits(ground, green, cluster, tmp_path):
    def interrupt(step):
        if step.step == 6:
            raise KeyboardInterrupt

    given = {"steps": 40, "run": tmp_path / "r", "cluster": cluster}
    with pytest.raises(KeyboardInterrupt):
        qshard.greens_function(ground, [0, 2], on_step=interrupt, **given)
    assert bits(qshard.read_spectrum(tmp_path / "r", cluster=cluster))[:3] == bits(green)[:3]
    qshard.resume(tmp_path / "r", cluster=cluster)
    assert bits(qshard.greens_function(ground, [0, 2], **given)) == bits(green)


def saved_in(run):
    return {name: each.state for name, each in RunView(RunFolder(run)).entry.vectors.items()}


@pytest.mark.parametrize("recurrence", [0, -1], ids=["of another plan", "of the last plan"])
@pytest.mark.parametrize("repairs", [True, False], ids=["repair", "more steps"])
def test_a_damaged_file_costs_only_its_own_recurrence(
    repairs, recurrence, ground, green, cluster, tmp_path
):
    shutil.copytree(green.run, run := tmp_path / "r")
    before = saved_in(run)
    name = sorted(each for each in before if each.startswith("psi"))[recurrence]
    path = next(run.rglob(f"{before[name].attempt}/*.shard"))
    path.write_bytes(b"\xff" * path.stat().st_size)
    if repairs:
        assert qshard.verify(run, repair=True, cluster=cluster).repaired
        after = saved_in(run)
        assert {k: own.digest for k, own in after.items()} == {
            k: own.digest for k, own in before.items()
        }
        changed = {each for each in before if after[each].attempt != before[each].attempt}
        assert changed == {name, name.replace("psi", "lam")}
    else:
        qshard.resume(run, steps=50, save_state="never", cluster=cluster)
        assert len(saved_in(run)) == len(before) - 2
    assert not qshard.verify(run, cluster=cluster).problems
    found = qshard.greens_function(ground, [0, 2], steps=50, run=run, cluster=cluster)
    assert bits(found) == bits(qshard.greens_function(ground, [0, 2], steps=50, cluster=cluster))


@pytest.mark.parametrize("replans", [False, True])
def test_a_run_goes_on_without_its_files(replans, ground, green, cluster, tmp_path):
    shutil.copytree(green.run, run := tmp_path / "r")
    for path in run.rglob("*.shard"):
        path.write_bytes(bytes(path.stat().st_size))
    assert qshard.verify(run, repair=True, cluster=cluster).repaired
    qshard.resume(run, steps=50, replan=replans, ranks=1 + replans, cluster=cluster)
    found = qshard.read_spectrum(run, cluster=cluster)
    twin = qshard.greens_function(ground, [0, 2], steps=50, cluster=cluster)
    assert_allclose(found.at(Z + 3j), twin.at(Z + 3j), rtol=0, atol=1e-10)
    assert replans or bits(found) == bits(twin)


def test_the_plan_that_holds_the_others_is_verified_and_backed_up(green, cluster, tmp_path):
    shutil.copytree(green.run, run := tmp_path / "r")
    copy = RunCopy(RunFolder(run))
    root = ResponseRecord.of(copy.entry).root
    assert root != copy.spec.plan and root in copy.blob_names
    for path in run.rglob(f"*{root}*"):
        path.unlink()
    assert any(root in each for each in qshard.verify(run, cluster=cluster).problems)
    with pytest.raises(qshard.QshardError, match="--replan"):
        qshard.resume(run, steps=50, cluster=cluster)
    qshard.resume(run, steps=50, replan=True, cluster=cluster)
    assert not qshard.verify(run, cluster=cluster).problems


def test_a_recurrence_that_ends_early_has_its_exact_poles(cluster, tmp_path):
    pair = qshard.hubbard(2, u=3.0)
    state = qshard.exact(pair, run=tmp_path / "r", cluster=cluster)[0]
    found = qshard.spectrum(state, {"spin": spin_on(0), "none": 0 * spin_on(0)}, cluster=cluster)
    assert_allclose([*found.poles, *found.weights], [1.0, 0.2], rtol=0, atol=1e-12)
    assert found.status.state == "done" and not len(found.parts["none"].poles)


def test_a_full_shell_has_only_electrons_to_remove(cluster):
    builder = qshard.CircuitBuilder(4)
    builder.x(0), builder.x(2)
    given = {"hamiltonian": qshard.hubbard(2), "spin_order": "interleaved", "cluster": cluster}
    found = qshard.greens_function(builder.build(), **given)
    assert_allclose(found.at(Z), np.linalg.inv(Z[:, None, None] * np.eye(2) + [[0, 1], [1, 0]]))


@pytest.mark.parametrize("lattice", [qshard.heisenberg(8), HUBBARD], ids=["spins", "electrons"])
def test_the_structure_factor_is_that_of_a_dense_matrix(lattice, cluster, tmp_path):
    state = qshard.exact(lattice, run=tmp_path / "r", cluster=cluster)[0]
    states = np.array([k for k in range(256) if k.bit_count() == 4])
    operator = getattr(lattice, "hamiltonian", None) or qshard.chemistry.jordan_wigner(lattice)
    levels, vectors = np.linalg.eigh(dense_matrix(operator, states))
    spins = 0.5 - (states[:, None] >> np.arange(8) & 1)
    spins = (spins[:, 1::2] - spins[:, ::2]) / 2 if lattice is HUBBARD else spins
    places = np.array([(k // 2, k % 2) for k in range(spins.shape[1])])
    momenta = [(0.7, np.pi), (np.pi, np.pi)]
    found = qshard.structure_factor(state, momenta, positions=places, steps=80, cluster=cluster)
    for momentum, part in zip(momenta, found.parts.values(), strict=True):
        image = spins @ np.exp(1j * places @ momentum) / np.sqrt(len(places)) * vectors[:, 0]
        wanted = (abs(image @ vectors) ** 2 / (Z[:, None] - levels + levels[0])).sum(axis=1)
        assert_allclose(part.at(Z), wanted, rtol=0, atol=1e-8)


def test_absorption_has_the_transition_dipoles_of_exact_states(cluster, tmp_path):
    water = qshard.load_molecule("O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59", active_space=(4, 4))
    states = qshard.exact(water, states=6, run=tmp_path / "r", cluster=cluster)
    found, seen = qshard.absorption(states[0], steps=60, cluster=cluster), 0
    for number in range(1, 6):
        square = (
            qshard.transition(states[0], states[number], cluster=cluster).dipole_au ** 2
        ).sum()
        gap = states.energies[number] - states.energies[0]
        strength = found.oscillator_strengths[abs(found.poles - gap) < 1e-8].sum()
        assert strength == pytest.approx(2 / 3 * gap * square, abs=1e-9)
        seen += square > 1e-3
    assert seen and found.poles[0] > 0.1


def test_a_trained_run_responds_without_its_penalties(cluster, tmp_path):
    given = {"steps": 1, "penalties": {"spin_squared": 3.0}, "cluster": cluster}
    params = qshard.train(CIRCUIT, HUBBARD, params=START, run=tmp_path / "r", **given).params
    found = qshard.spectrum(tmp_path / "r", spin_on(1), cluster=cluster)
    wanted = qshard.spectrum((CIRCUIT, params), spin_on(1), hamiltonian=HUBBARD, cluster=cluster)
    assert_allclose(found.at(Z), wanted.at(Z), rtol=0, atol=1e-10)


def test_the_forecast_is_that_of_the_run(cluster):
    forecast = qshard.plan(CHAIN, exact=True, greens_function=[0, 2, 3], ranks=2)
    assert (forecast.vectors, forecast.disk_per_save_bytes) == (5, 8 * 15 * 20)
    chain, steps = qshard.hubbard(10, u=4.0), []
    forecast = qshard.plan(neel(10), chain, spectrum=spin_on(1), ranks=2)
    given = {"ranks": 2, "threads": 1, "on_step": steps.append, "cluster": cluster}
    qshard.spectrum(neel(10), spin_on(1), hamiltonian=chain, steps=50, **given)
    assert forecast.vectors == 2  # Only the sums of trips are sent besides.
    assert 0 < steps[-1].bytes_sent - 10 * forecast.bytes_sent < 0.1 * forecast.bytes_sent
    assert qshard.plan(CHAIN, exact=True, greens_function=[0]).machines_needed == 1


@pytest.mark.parametrize(
    ("call", "changes", "message"),
    [
        ("greens_function", {"orbitals": [6]}, "must be some of"),
        ("greens_function", {"orbitals": [1, 1]}, "each once"),
        ("greens_function", {"orbitals": [1], "columns": [2]}, "columns must be"),
        ("greens_function", {"spin": 0}, "up"),
        ("greens_function", {"steps": 0}, "steps"),
        ("greens_function", {"state": neel(6)}, "no Hamiltonian"),
        ("greens_function", {"hamiltonian": qshard.heisenberg(12)}, "no electrons"),
        ("spectrum", {"operator": spin_on(9)}, "qubit 19"),
        ("spectrum", {"operator": {}}, "dictionary"),
        ("structure_factor", {"momenta": [(1, 2)]}, "vectors of one length"),
        ("structure_factor", {"momenta": [1], "positions": [0, 1]}, "6 sites"),
        ("absorption", {}, "needs the dipole"),
    ],
)
def test_bad_input_is_refused(call, changes, message, ground, cluster):
    with pytest.raises(InputError, match=message):
        getattr(qshard, call)(**{"state": ground} | changes, cluster=cluster)


def test_a_run_refuses_another_question_and_has_no_state(ground, green, cluster):
    for changes in {"orbitals": [0]}, {"spin": "down"}, {"hamiltonian": qshard.hubbard(6, u=3.0)}:
        with pytest.raises(InputError, match="another --run"):
            qshard.greens_function(
                ground, **{"orbitals": [0, 2]} | changes, run=green.run, cluster=cluster
            )
    for read in lambda run, **x: qshard.analyze(run=run, **x), qshard.trained_circuit:
        with pytest.raises(InputError, match="holds spectra"):
            read(green.run, cluster=cluster)


def test_the_commands_give_the_same(ground, green, cluster, tmp_path):
    options = "--orbitals", "0,2", "--steps", "40", "--frequencies", "0.3", "--width", "0.2"
    found = qshard_json("greens-function", ground.run.name, "--run", green.run, *options)[-1]
    assert (np.array(found["values"][0]) @ [1, 1j] == green.at(Z[0])).all()
    commands.qshard("report", green.run, "--output", tmp_path / "page.html")
    assert "Spectral function of orbital 2" in (tmp_path / "page.html").read_text()

    (tmp_path / "neel.qasm").write_text(qshard.write_qasm(neel(4)))
    (tmp_path / "FCIDUMP").write_text(write_fcidump(HUBBARD))
    (tmp_path / "spin.txt").write_text(write_operator(spin_on(1)))
    words = "spectrum", "neel.qasm", "spin.txt", "--hamiltonian", "FCIDUMP", "--run", "r"
    wanted = qshard.spectrum(neel(4), spin_on(1), hamiltonian=HUBBARD, steps=9, cluster=cluster)
    printed = commands.qshard(*words, "--steps", "9", cwd=tmp_path).stdout
    assert f"{wanted.poles[0]:.10f}" in printed and "step 1/1" in printed
