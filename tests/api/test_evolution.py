"""`evolve`, as users call it."""

import shutil

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.formats import write_fcidump, write_operator
from tests.support import commands
from tests.support.clusters import steps_in
from tests.support.commands import qshard_json
from tests.support.evolutions import free_quench, neel, spin_on, trotter_step
from tests.support.losses import CIRCUIT, HUBBARD, START
from tests.support.searches import dense_matrix

TIMES, SPIN = [0.0, 0.3, 0.7, 1.0, 1.1], {"spin": spin_on(1)}
KINDS = {
    "real": {"times": TIMES},
    "imaginary": {"times": TIMES, "imaginary": True},
    "steps": {"times": [0, 1, 3, 4, 6], "step": trotter_step(4, 0.1, 4.0)},
}


def bits(found):
    rows = found.times, found.energies, found.overlaps, found.log_norms, *found.values.values()
    return [each.tobytes() for each in rows]


@pytest.fixture(scope="module")
def quench(cluster, tmp_path_factory):
    run = tmp_path_factory.mktemp("quench") / "r"
    return qshard.evolve(neel(4), HUBBARD, TIMES, SPIN, run=run, cluster=cluster)


@pytest.mark.parametrize(("sites", "storage", "ranks"), [(10, "sector", 3), (6, "full", 2)])
def test_a_free_chain_follows_its_closed_form(sites, storage, ranks, cluster):
    times, spins = [0.1, 0.4], {str(site): spin_on(site) for site in (0, 3)}
    where = {"storage": storage, "ranks": ranks, "threads": 1, "cluster": cluster}
    found = qshard.evolve(neel(sites), qshard.hubbard(sites, u=0.0), times, spins, **where)
    overlaps, wanted = map(np.array, zip(*(free_quench(sites, t) for t in times), strict=True))
    assert_allclose(found.overlaps, overlaps, rtol=0, atol=1e-12)
    assert_allclose([*found.values.values()], wanted.T[[0, 3]], rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("kind", "save_state"), [("real", None), ("imaginary", 2), ("steps", "never")]
)
def test_an_interrupted_run_ends_with_the_same_bits(kind, save_state, cluster, tmp_path):
    given = {"observables": SPIN, "cluster": cluster, **KINDS[kind]}
    twin = qshard.evolve((CIRCUIT, START), HUBBARD, **given)

    def interrupt(step):
        if step.step == 2:
            raise KeyboardInterrupt

    given |= {"run": tmp_path / "r", "save_state": save_state}
    with pytest.raises(KeyboardInterrupt):
        qshard.evolve((CIRCUIT, START), HUBBARD, on_step=interrupt, **given)
    so_far = qshard.read_evolution(tmp_path / "r", cluster=cluster)
    assert len(so_far.times) >= 2 and (so_far.overlaps == twin.overlaps[: len(so_far.times)]).all()
    qshard.resume(tmp_path / "r", cluster=cluster)
    assert bits(qshard.evolve((CIRCUIT, START), HUBBARD, **given)) == bits(twin)
    assert not qshard.verify(tmp_path / "r", cluster=cluster).problems


def test_a_state_of_exact_only_turns_its_phase(cluster, tmp_path):
    states = qshard.exact(HUBBARD, states=2, tolerance=1e-12, run=tmp_path / "r", cluster=cluster)
    found = qshard.evolve(states[1], None, [2.0, -1.0], cluster=cluster)
    wanted = np.exp(-1j * states.energies[1] * found.times)
    assert_allclose(found.overlaps, wanted, rtol=0, atol=1e-10)


def test_the_last_state_serves_as_any_other(quench, cluster, tmp_path):
    state, where = quench.state, {"cluster": cluster}
    assert qshard.analyze(run=quench.run, **where).energy == pytest.approx(0.0, abs=1e-10)
    fidelity = qshard.evaluate(neel(4), qshard.Loss(fidelities=[(1.0, state)]), **where).energy
    assert fidelity == pytest.approx(abs(quench.overlaps[-1]) ** 2, abs=1e-12)
    back = qshard.evolve(state, HUBBARD, [-TIMES[-1]], SPIN, **where)
    assert back.values["spin"] == pytest.approx([-0.5], abs=1e-12)
    steps = steps_in(qshard.history(quench.run, **where))
    assert [step.energy for step in steps] == [*quench.energies]
    commands.qshard("report", quench.run, "--output", tmp_path / "report.html")
    assert "Observable spin" in (tmp_path / "report.html").read_text()


def test_lost_files_are_computed_again(quench, cluster, tmp_path):
    shutil.copytree(quench.run, run := tmp_path / "r")
    for path in run.rglob("*.shard"):
        path.write_bytes(bytes(path.stat().st_size))
    assert qshard.verify(run, cluster=cluster).problems
    qshard.verify(run, repair=True, cluster=cluster)
    assert not qshard.verify(run, cluster=cluster).problems
    assert qshard.overlap(run, quench.state, cluster=cluster) == pytest.approx(1, abs=1e-12)


def test_a_lost_page_costs_only_its_own_rows(cluster, tmp_path):
    whole = qshard.evolve(
        neel(4), HUBBARD, 0.01 * np.arange(135), SPIN, run=tmp_path, cluster=cluster
    )
    for path in tmp_path.rglob("answers-00000000*"):
        path.write_bytes(b"")
    with pytest.raises(qshard.HistoryGapError, match="lost rows 1 to 64") as raised:
        qshard.read_evolution(tmp_path, cluster=cluster)
    for kept, rows in zip(bits(raised.value.result), bits(whole), strict=True):
        assert kept == rows[len(rows) * 64 // 135 :]


def test_a_new_plan_changes_no_row(quench, cluster, tmp_path):
    shutil.copytree(quench.run, run := tmp_path / "r")
    with pytest.raises(InputError, match="steps are its times"):
        qshard.resume(run, steps=9, cluster=cluster)
    qshard.resume(run, replan=True, storage="full", cluster=cluster)
    assert bits(qshard.read_evolution(run, cluster=cluster)) == bits(quench)
    assert qshard.overlap(run, quench.state, cluster=cluster) == pytest.approx(1, abs=1e-12)


def test_the_forecast_has_the_vectors_and_the_cost_of_time():
    chain = qshard.hubbard(6, u=4.0)
    forecast = qshard.plan(neel(6), chain, evolve=True, ranks=1)
    cooling = qshard.plan(neel(6), chain, evolve=True, imaginary=True, ranks=1)
    assert (forecast.vectors, forecast.real, cooling.real) == (4, False, True)
    states = [k for k in range(4096) if (k & 0x555).bit_count() == (k & 0xAAA).bit_count() == 3]
    matrix = dense_matrix(qshard.chemistry.jordan_wigner(chain, "interleaved"), np.array(states))
    half_width = np.ptp(np.linalg.eigvalsh(matrix)) / 2
    assert half_width < forecast.steps_per_unit_time < 1.5 * half_width


def test_a_determinant_evolves_in_the_sector_of_its_spins():
    water, builder = qshard.load_molecule("h2o"), qshard.CircuitBuilder(12)
    for qubit in range(8):
        builder.x(qubit)
    forecast = qshard.plan(builder.build(), water, evolve=True, ranks=1)
    assert 2.35 < forecast.steps_per_unit_time < 3 * 2.35  # By PySCF's dense matrix.


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"times": []}, "times must be"),
        ({"times": [1j]}, "imaginary=True"),
        ({"times": [np.nan]}, "times must be"),
        ({"times": [1e12]}, "Check the units"),
        ({"times": [2, 1], "imaginary": True}, "must rise"),
        ({"times": [0.5], "step": neel(4)}, "must be whole"),
        ({"times": [1], "step": CIRCUIT}, "has parameters"),
        ({"times": [1], "step": neel(3)}, "qubits"),
        ({"hamiltonian": None}, "needs a Hamiltonian"),
        ({"observables": [spin_on(0)]}, "dictionary"),
        ({"observables": {"spin": spin_on(9)}}, "qubit"),
        ({"storage": "half"}, "cannot use half"),
    ],
)
def test_bad_input_is_refused(changes, message, cluster):
    given = {"state": neel(4), "hamiltonian": HUBBARD, "times": TIMES} | changes
    with pytest.raises(InputError, match=message):
        qshard.evolve(**given, cluster=cluster)


@pytest.mark.parametrize(
    "changes",
    [
        {"times": TIMES[:-1]},
        {"hamiltonian": qshard.hubbard(4, u=3.0)},
        {"state": (CIRCUIT, START)},
        {"imaginary": True},
        {"observables": {"spin": spin_on(2)}},
    ],
)
def test_a_run_refuses_another_question(changes, quench, cluster):
    given = {"state": neel(4), "hamiltonian": HUBBARD, "times": TIMES, "observables": SPIN}
    with pytest.raises(InputError, match="--run"):
        qshard.evolve(**given | changes, run=quench.run, cluster=cluster)


@pytest.mark.parametrize("constant", [0.0, -300.0])
def test_imaginary_time_stops_before_a_row_that_rounding_has_spoiled(constant, cluster, tmp_path):
    highest = qshard.CircuitBuilder(2).h(0).h(1).build()
    field = qshard.PauliSum.from_terms([(5.0, "X0"), (1.0, "X1")]) + constant
    for _ in range(2):
        with pytest.raises(InputError, match="at the time 3, rounding errors"):
            qshard.evolve(
                highest, field, [0.5, 3, 10], imaginary=True, run=tmp_path / "r", cluster=cluster
            )
        kept = qshard.read_evolution(tmp_path / "r", cluster=cluster)
        assert kept.energies == pytest.approx([6 + constant], abs=1e-10)


def test_a_chain_s_highest_spin_stays_right_in_every_row_that_is_kept(cluster, tmp_path):
    bonds = [(0.25, f"{p}{k} {p}{k + 1}") for k in range(7) for p in "XYZ"]
    builder, times = qshard.CircuitBuilder(8), np.arange(1, 20) / 2
    for qubit in range(8):
        builder.ry(1.1, qubit)
    given = builder.build(), qshard.PauliSum.from_terms(bonds), times
    with pytest.raises(InputError, match="another spin"):
        qshard.evolve(*given, imaginary=True, run=tmp_path / "r", cluster=cluster)
    kept = qshard.read_evolution(tmp_path / "r", cluster=cluster)
    assert len(kept.times) >= 3
    assert kept.log_norms == pytest.approx(-1.75 * kept.times, abs=1e-10)
    assert abs(np.array([kept.energies - 1.75, kept.overlaps - 1])).max() < 1e-10


def test_rounding_adds_up_for_as_long_as_a_small_gap_takes_to_show(cluster):
    start = qshard.CircuitBuilder(2).x(0).h(0).h(1).build()
    field = qshard.PauliSum.from_terms([(7.0, "X0"), (0.01, "X1")])
    with pytest.raises(InputError, match="at the time 500,"):
        qshard.evolve(start, field, [100, 500], imaginary=True, cluster=cluster)


def test_a_start_near_the_lowest_state_cools_beside_a_large_observable(cluster):
    field = qshard.PauliSum.from_terms([(-100.0, "Z0"), (-1.0, "Z1"), (0.2, "X1")])
    start, observed = qshard.CircuitBuilder(2).build(), {"large": 50 * field}
    found = qshard.evolve(start, field, [20], observed, imaginary=True, cluster=cluster)
    assert found.energies == pytest.approx([-100 - np.sqrt(1.04)], abs=1e-10)


def test_a_start_that_overlaps_the_lowest_state_cools_for_long(cluster, tmp_path):
    found = qshard.evolve(neel(4), HUBBARD, [1, 60, 100], SPIN, imaginary=True, cluster=cluster)
    lowest = qshard.exact(HUBBARD, run=tmp_path / "exact", cluster=cluster).energies[0]
    assert found.energies[1:] == pytest.approx([lowest] * 2, abs=1e-10)


def test_the_command_gives_the_same(quench, tmp_path):
    (tmp_path / "neel.qasm").write_text(qshard.write_qasm(neel(4)))
    (tmp_path / "FCIDUMP").write_text(write_fcidump(HUBBARD))
    (tmp_path / "spin.txt").write_text(write_operator(spin_on(1)))
    options = "--run", "r", "--times", "0:1:2", "--observable", "spin.txt"
    found = qshard_json("evolve", "neel.qasm", "FCIDUMP", *options, cwd=tmp_path)[-1]
    assert found["values"]["spin.txt"] == pytest.approx(quench.values["spin"][[0, 3]], abs=1e-12)
    back = qshard_json("evolve", "r", "--run", "back", "--times", "-1", cwd=tmp_path)[-1]
    assert back["energies"] == pytest.approx(quench.energies[:1], abs=1e-12)  # H is the run's.
    words = "plan", "neel.qasm", "FCIDUMP", "--evolve", "--ranks", "1"
    assert qshard_json(*words, cwd=tmp_path)[-1]["vectors"] == 4


def test_imaginary_time_names_coefficients_that_are_too_large_for_its_bound(cluster):
    start, pair = qshard.CircuitBuilder(2).x(0).build(), qshard.heisenberg(2, j=3e8)
    with pytest.raises(InputError, match="larger units") as refusal:
        qshard.evolve(start, pair, [2e-8], imaginary=True, cluster=cluster)
    assert "little or nothing" not in str(refusal.value)
