"""`qshard.exact` through a private cluster, and what can be done with its states."""

from pathlib import Path

import numpy as np
import pytest
from pyscf import fci

import qshard
from qshard.api.search_problem import _FIRST_PENALTY, Wanted, search_problem
from qshard.chemistry.states import guesses
from qshard.formats import write_operator
from tests.support.searches import dense_matrix, random_operator

WATER = qshard.bundled_molecule("h2o")


@pytest.fixture(autouse=True, scope="module")
def poor_guesses():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(guesses, "SIZES", (6,))
        yield


@pytest.fixture(scope="module")
def water(cluster, tmp_path_factory):
    run = tmp_path_factory.mktemp("exact") / "water"
    return qshard.exact(WATER, run=run, states=3, tolerance=1e-7, ranks=2, cluster=cluster)


@pytest.fixture(scope="module")
def singlets():
    solver = fci.addons.fix_spin(fci.direct_spin1.FCI(), shift=2.0, ss=0)
    solver.davidson_only, solver.conv_tol = True, 1e-14
    integrals = WATER.one_body[0], WATER.two_body[0], WATER.orbitals, WATER.electrons
    return solver.kernel(*integrals, nroots=8, ecore=WATER.constant)


def test_the_states_are_those_of_pyscf(water, singlets, cluster):
    energies, vectors = singlets
    np.testing.assert_allclose(water.energies, energies[:3], rtol=0, atol=1e-9)
    assert water.converged and water.spins == [0, 0, 0] and max(water.residuals) < 2e-7
    matrix = qshard.ci_matrix(run=water.run, state=2, cluster=cluster)
    assert abs(np.vdot(matrix, vectors[2])) == pytest.approx(1, abs=1e-9)
    found = qshard.analyze(
        run=water.run,
        state=1,
        density_matrices=True,
        variance=True,
        shots=99,
        ranks=3,
        cluster=cluster,
    )
    assert found.energy == pytest.approx(energies[1], abs=1e-9) and found.variance < 1e-13
    wanted = fci.direct_spin1.make_rdm1(vectors[1], WATER.orbitals, WATER.electrons)
    np.testing.assert_allclose(found.one_rdm, wanted, rtol=0, atol=1e-5)
    assert max(found.counts, key=found.counts.get) in [*found.amplitudes][:2]


def test_transitions_between_stored_states(water, singlets, cluster):
    found = qshard.transition(water[0], water[1], density_matrices=True, cluster=cluster)
    wanted = fci.direct_spin1.trans_rdm1(*singlets[1][:2], WATER.orbitals, WATER.electrons)
    np.testing.assert_allclose(abs(found.one_rdm), abs(wanted), rtol=0, atol=1e-5)
    assert abs(found.overlap) < 1e-12


def test_it_is_a_run_like_any_other(water, cluster, tmp_path):
    status = qshard.status(water.run, cluster=cluster)
    assert (status.energy, status.step, status.converged) == (
        water.energies[0],
        water.applications,
        True,
    )
    verdict = qshard.verify(water.run, cluster=cluster)
    assert verdict.files >= 3 and not verdict.problems
    page = qshard.write_report(water.run, tmp_path / "report.html", cluster=cluster).read_text()
    assert f"{water.energies[0]:.10f}" in page
    assert status.energies == water.energies
    assert (np.array(status.residuals) > np.array(water.residuals) - 1e-12).all()
    with pytest.raises(qshard.InputError, match="no circuit makes"):
        qshard.solve(WATER, run=tmp_path / "warm", warm_start=water.run, cluster=cluster)
    again = qshard.exact(WATER, run=water.run, cluster=cluster)
    assert (again.energies, again.applications) == (water.energies, water.applications)


@pytest.mark.parametrize(
    ("system", "keywords", "cause"),
    [
        ("lih", {}, "another Hamiltonian"),
        (WATER.with_target(3), {}, "another filling, spin or symmetry"),
        (WATER, {"states": 2}, "another --states"),
        (WATER, {"vectors": 9, "tolerance": 0.1}, "another --vectors and --tolerance"),
    ],
)
def test_a_run_is_not_resumed_with_other_inputs(water, cluster, system, keywords, cause):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.exact(system, run=water.run, cluster=cluster, **keywords)


@pytest.mark.parametrize(
    ("system", "keywords", "error", "cause"),
    [
        ("hubbard 2", {"states": 5}, qshard.InputError, "only 4 states"),
        (WATER, {"states": 2, "vectors": 4}, qshard.InputError, "at least 8"),
        (WATER, {"electrons": (1, 1)}, qshard.InputError, "is for an operator"),
        (WATER, {"storage": "half"}, qshard.InputError, "cannot use half"),
        (random_operator(6, "XZ"), {"electrons": (1, 1)}, qshard.InputError, "does not keep"),
        ("hubbard 6x4", {}, qshard.RefusedError, "not enough memory"),
    ],
)
def test_what_cannot_be_done_is_refused_before_it_starts(
    cluster, tmp_path, system, keywords, error, cause
):
    with pytest.raises(error, match=cause):
        qshard.exact(system, run=tmp_path / "run", cluster=cluster, **keywords)
    assert not (tmp_path / "run").exists()


def test_an_operator_file_is_searched_in_one_sector(cluster, tmp_path, singlets):
    path = tmp_path / "water.txt"
    path.write_text(write_operator(qshard.chemistry.jordan_wigner(WATER)))
    found = qshard.exact(path, run=tmp_path / "run", electrons=WATER.electrons, cluster=cluster)
    assert found.energies == pytest.approx([singlets[0][0]], abs=1e-9, rel=0)


def test_two_vectors_make_their_state_when_it_is_first_read(cluster, tmp_path):
    operator, run = random_operator(7, "XYZ", terms=25), tmp_path / "run"
    values, vectors = np.linalg.eigh(dense_matrix(operator))
    found = qshard.exact(operator, run=run, vectors=2, ranks=2, cluster=cluster)
    assert found.energies == pytest.approx(values[:1], abs=1e-9, rel=0)
    assert not [*run.glob("shards/*/*")]
    state = qshard.analyze(run=run, amplitudes=range(128), largest=0, cluster=cluster)
    assert abs(np.vdot(vectors[:, 0], [*state.amplitudes.values()])) == pytest.approx(1, abs=1e-9)
    assert qshard.status(run, cluster=cluster).step == 2 * found.applications


def test_a_search_does_not_doubt_its_own_spin_order(caplog):
    """Orbitals 0 and 2 fill the qubits that orbitals 0 and 1 do in the other order."""
    levels = np.diag([-2.0, 1.0, -1.0, 2.0])
    molecule = qshard.Molecule.from_integrals(0.0, levels, np.zeros((4,) * 4), (2, 2))
    problem = search_problem(molecule.with_reference([0, 1], [0, 1]), Wanted())
    assert problem.space.reference == 0b110011
    assert "spin order" not in caplog.text


def test_two_vectors_find_a_state_that_lies_far_above_other_spins_and_momenta(cluster, tmp_path):
    delta = qshard.load_molecule("Li 0 0 0; H 0 0 1.6", irrep="E2x")
    found = qshard.exact(delta, run=tmp_path / "run", vectors=2, cluster=cluster)
    wanted = qshard.chemistry.exact_energy(delta.with_target(1))
    assert found.energies == pytest.approx([wanted], abs=1e-9, rel=0)
    assert found.spins == [0]


@pytest.mark.parametrize("ansatz", ["uccsd", "hardware-efficient"])
def test_a_trained_run_is_the_first_start(cluster, tmp_path, water, ansatz):
    trained, steps = tmp_path / "trained", []
    solved = qshard.solve(WATER, run=trained, ansatz=ansatz, steps=4, exact=False, cluster=cluster)
    found = qshard.exact(
        WATER, run=tmp_path / "run", warm_start=trained, on_step=steps.append, cluster=cluster
    )
    assert found.energies == pytest.approx(water.energies[:1], abs=1e-8, rel=0)
    if ansatz == "uccsd":
        spin_squared = qshard.analyze(run=trained, cluster=cluster).sector.spin_squared
        penalised = solved.energy + _FIRST_PENALTY * spin_squared / 2
        assert steps[0].energy == pytest.approx(penalised, abs=1e-10, rel=0)
        early = qshard.exact(
            WATER, run=tmp_path / "early", warm_start=trained, steps=4, cluster=cluster
        )
        assert not early.converged and 0 < early.energies[0] - water.energies[0] < 1e-5
    wanted = np.vdot(*(qshard.ci_matrix(run=run, cluster=cluster) for run in (trained, water.run)))
    assert qshard.overlap(trained, water[0], ranks=2, cluster=cluster) == pytest.approx(
        wanted, abs=1e-10
    )


def test_a_lost_file_is_named_and_computed_again(cluster, tmp_path, caplog):
    run = tmp_path / "run"
    qshard.exact(WATER, run=run, cluster=cluster)
    before = qshard.ci_matrix(run=run, cluster=cluster)
    next(Path(run).glob("shards/*/*.shard")).unlink()
    assert qshard.ci_matrix(run=run, cluster=cluster).tobytes() == before.tobytes()
    assert "is missing. The states are computed again" in caplog.text
    next(Path(run).glob("shards/*/*.shard")).unlink()
    assert qshard.verify(run, repair=True, cluster=cluster).repaired
    assert qshard.ci_matrix(run=run, cluster=cluster).tobytes() == before.tobytes()


@pytest.mark.parametrize(
    ("exact", "steps", "is_searched"),
    [(None, 2, False), (None, 3, True), (True, 1, True), (False, 3, False)],
)
def test_solve_asks_the_ranks_if_that_costs_little(
    cluster, tmp_path, monkeypatch, singlets, exact, steps, is_searched
):
    monkeypatch.setattr("qshard.chemistry.fci.CHEAP_DETERMINANTS", 0)
    monkeypatch.setattr("qshard.api.exact_yardstick._ENOUGH_STEPS", 3)
    options = {"run": tmp_path, "exact": exact, "steps": steps, "cluster": cluster}
    found = qshard.solve(WATER, **options)
    assert found.exact_energy == (
        pytest.approx(singlets[0][0], abs=1e-8, rel=0) if is_searched else None
    )
    assert (found.ccsd_t_energy is None) == is_searched and not [*tmp_path.glob("exact-*")]
    monkeypatch.delattr("qshard.api.search_runs.start_search")  # The run has recorded the energy.
    assert qshard.solve(WATER, **options).exact_energy == found.exact_energy


def test_a_lower_state_of_higher_spin_is_pointed_out(cluster, tmp_path, caplog):
    oxygen = qshard.load_molecule("O 0 0 0; O 0 0 1.2", active_space=(8, 6))
    assert qshard.exact(oxygen, run=tmp_path, cluster=cluster).spins == [0]
    assert "--multiplicity 3 chooses it" in caplog.text


def test_a_plan_counts_the_vectors_of_a_search():
    one, three = (qshard.plan("hubbard 4x4", exact=True, states=k, ranks=2) for k in (1, 3))
    assert (one.vectors, three.vectors, one.storage) == (2, 9, "sector")
    more = three.memory_per_rank_bytes - one.memory_per_rank_bytes
    assert more == pytest.approx(7 * one.disk_per_save_bytes / 2, rel=0.1)
    two_saves_with_copies = 4 * three.vectors * three.disk_per_save_bytes
    assert three.disk_per_machine_bytes == pytest.approx(two_saves_with_copies / 2, rel=0.1)
