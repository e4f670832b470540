"""`solve(states=K)` against dense diagonalisation by PySCF, and what its verdict catches."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from pyscf import fci, gto, mcscf, scf

import qshard
from qshard.api import several_states, verdict
from qshard.api.wanted import resolve
from qshard.chemistry.states import guesses
from qshard.chemistry.states.configurations import leading_configurations
from qshard.forecast import sizing
from tests.support.molecules import dense_spectrum

LIH, METHYLENE = "Li 0 0 0; H 0 0 2.4", "C 0 0 0; H 0 0.862 0.699; H 0 -0.862 0.699"


def lih(**options):
    return qshard.load_molecule(LIH, active_space=(2, 5), **options)


def dipole_between(molecule, bra, ket):
    one = fci.direct_spin1.trans_rdm1(bra, ket, molecule.orbitals, molecule.electrons)
    return np.einsum("xpq,pq", molecule.orbital_basis.dipole.integrals, one)


@pytest.fixture(scope="module")
def solved(cluster, tmp_path_factory):
    """The ground state, a second Sigma state and both components of a Pi state."""
    run = tmp_path_factory.mktemp("states") / "run"
    return qshard.solve(lih(), run=run, states=4, cluster=cluster)


def test_degenerate_states_of_several_irreps_have_their_energies_and_transitions(solved):
    energies, vectors = dense_spectrum(molecule := lih(), 4, 0)
    lengths = [np.linalg.norm(dipole_between(molecule, vectors[0], ket)) for ket in vectors[1:]]
    strengths = 2 / 3 * (energies[1:] - energies[0]) * np.square(lengths)
    assert solved.converged and solved.energy == solved.energies[0]
    assert_allclose(solved.energies, energies, atol=1e-4, rtol=0)
    assert_allclose(solved.transition_dipoles_au, lengths, atol=0.02, rtol=0)
    assert_allclose(solved.oscillator_strengths, strengths, atol=0.005, rtol=0)
    assert_allclose(solved.spins_squared, 0, atol=1e-3, rtol=0)


def test_each_state_is_analysed_and_sampled_by_its_number(solved, cluster):
    matrices = [qshard.ci_matrix(run=solved.run, state=k, cluster=cluster) for k in range(4)]
    assert_allclose(np.einsum("iab,jab", matrices, matrices), np.eye(4), atol=1e-12, rtol=0)
    found = qshard.analyze(run=solved.run, state=1, shots=4000, seed=1, cluster=cluster)
    assert found.energy == pytest.approx(solved.energies[1], abs=1e-11)
    assert max(found.counts.values()) / 4000 == pytest.approx((matrices[1] ** 2).max(), abs=0.05)
    between = qshard.transition(solved[0], solved[1], density_matrices=True, cluster=cluster)
    one, two = fci.direct_spin1.trans_rdm12(*matrices[:2], 5, (1, 1))
    assert_allclose(between.one_rdm, one, atol=1e-12, rtol=0)
    assert_allclose(between.two_rdm, two, atol=1e-12, rtol=0)
    assert_allclose(between.dipole_au, dipole_between(lih(), *matrices[:2]), atol=1e-10, rtol=0)
    with pytest.raises(qshard.InputError, match=r"has 4 states.*no state 4"):
        qshard.analyze(run=solved.run, state=4, cluster=cluster)


def test_runs_of_two_irreps_have_a_transition_only_in_the_same_orbitals(solved, cluster, tmp_path):
    molecule = lih(occupied=([0], [2]))
    other = qshard.solve(molecule, run=tmp_path / "pi", ansatz="adapt", cluster=cluster)
    found = qshard.transition(solved.run, other.run, cluster=cluster)
    assert abs(found.overlap) < 1e-12
    assert np.linalg.norm(found.dipole_au) == pytest.approx(solved.transition_dipoles_au[2], 0.01)
    moved = qshard.load_molecule("Li 0 0 0; H 0 0 2.401", active_space=(2, 5))
    qshard.solve(moved, run=tmp_path / "moved", steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match="different orbitals"):
        qshard.transition(solved.run, tmp_path / "moved", cluster=cluster)


@pytest.mark.parametrize("ansatz", ["uccsd", "lucj", "givens", "hardware-efficient"])
def test_a_fixed_circuit_gives_the_eigenstates_within_its_states(ansatz, cluster, tmp_path):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 1.1 2", spin=1)
    options = {"run": tmp_path / "run", "cluster": cluster}
    found = qshard.solve(molecule, states=3, ansatz=ansatz, steps=4, **options)
    assert not found.converged
    between = qshard.transition(found[0], found[2], operators=[molecule], cluster=cluster)
    assert_allclose([between.overlap, *between.operators], 0, atol=1e-11, rtol=0)
    assert qshard.analyze(state=2, **options).energy == pytest.approx(found.energies[2], abs=1e-11)
    assert qshard.solve(molecule, steps=6, **options).status.step == 6


def test_a_run_that_moves_to_other_ranks_ends_with_the_bits_of_its_twin(cluster, tmp_path):
    molecule = qshard.load_molecule(METHYLENE, active_space=(6, 6), irrep="A1")
    options = {"states": 2, "ansatz": {"max_angles": 30}, "cluster": cluster}
    twin = qshard.solve(molecule, run=tmp_path / "twin", steps=10, ranks=2, **options)
    qshard.solve(molecule, run=tmp_path / "moved", steps=4, ranks=2, **options)
    moved = qshard.solve(molecule, run=tmp_path / "moved", steps=10, ranks=1, **options)
    assert_array_equal(moved.status.params, twin.status.params)
    for name in "energies", "transition_dipoles_au", "spins_squared":
        assert_array_equal(getattr(moved, name), getattr(twin, name))


def test_a_scan_goes_on_from_the_circuit_of_the_last_geometry(solved, cluster, tmp_path):
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 2.45", active_space=(2, 5))
    options = {"states": 4, "steps": 1, "warm_start": solved.run, "cluster": cluster}
    found = qshard.solve(molecule, run=tmp_path / "run", **options)
    assert_allclose(found.energies, dense_spectrum(molecule, 4, 0)[0], atol=1e-3, rtol=0)


def test_averaged_orbitals_reach_pyscf_s_and_go_back_to_it(cluster, tmp_path):
    field = scf.RHF(gto.M(atom=LIH, basis="6-31g", symmetry="C2v", verbose=0)).run()
    wanted = mcscf.CASSCF(field, 2, 2).fix_spin_(0.5, 0).state_average_().run(conv_tol=1e-10)
    molecule = qshard.load_molecule(field, active_space=(2, 2))
    options = {"states": 2, "optimize_orbitals": True, "cluster": cluster}
    found = qshard.solve(molecule, run=tmp_path / "run", **options)
    assert found.converged
    assert_allclose(found.energies, wanted.e_states, atol=2e-5, rtol=0)
    assert_allclose(found.nuclear_gradient, wanted.Gradients().kernel(), atol=2e-5, rtol=0)
    returned = qshard.to_casscf(found.run, cluster=cluster)
    gradients = (cas.Gradients(state=1).kernel() for cas in (returned, wanted))
    assert_allclose(*gradients, atol=5e-5, rtol=0)


def test_the_starts_on_a_lattice_do_not_cancel_each_other_s_slopes(cluster, tmp_path):
    options = {"states": 2, "steps": 5, "exact": False, "cluster": cluster}
    assert qshard.solve("hubbard 4 u=4", run=tmp_path / "run", **options).energies[0] < -1


def test_the_variance_of_a_short_circuit_is_measured_in_its_run_s_storage(tmp_path, monkeypatch):
    plans = []

    def recording(planning, *arguments, **options):
        plans.append(planning(*arguments, **options))
        return plans[-1]

    for name in "plan_for_job", "plan_like_run":
        monkeypatch.setattr(sizing, name, partial(recording, getattr(sizing, name)))
    options = {"steps": 1, "storage": "irrep", "exact": False}
    qshard.solve("h2o", run=tmp_path / "run", ansatz="adapt", **options)
    trained, analysed = plans
    assert analysed.shape.sector == trained.shape.sector


def test_a_skipped_root_is_not_converged(cluster, tmp_path, monkeypatch):
    def without_the_second(*arguments):
        first, _, *others = guesses.lowest_guesses(*arguments)
        return [first, *others]

    monkeypatch.setattr(several_states, "lowest_guesses", without_the_second)
    found = qshard.solve(lih(), run=tmp_path / "run", states=2, cluster=cluster)
    assert found.status.converged and not found.converged
    assert "state 1 is" in found.doubt


def test_without_exact_energies_each_state_needs_its_own_evidence(monkeypatch):
    monkeypatch.setattr(guesses, "SIZES", (30,))
    molecule = qshard.load_molecule(METHYLENE, active_space=(6, 6), multiplicity=1, irrep="A1")
    energies, zeros = dense_spectrum(molecule, 4, 0)[0], np.zeros(4)

    def doubts(count, added=zeros, spins=zeros, variances=zeros):
        states = [
            SimpleNamespace(
                energy=energy,
                variance=variance,
                sector=SimpleNamespace(spin_squared=spin, electrons=(3, 3), has_left=False),
            )
            for energy, spin, variance in zip(energies + added, spins, variances, strict=True)
        ]
        question, occupied = resolve(molecule, count), ((0, 1, 2),) * 2
        return " ".join(verdict.doubts(question, states[:count], None, 1.6e-3, occupied))

    second = np.eye(4)[1]
    assert not doubts(1)
    assert "state 1 is at least" in doubts(2, added=0.05 * second)
    assert "S^2 of state 1" in doubts(2, spins=0.02 * second)
    assert "variance of state 1" in doubts(2, variances=0.01 * second)
    assert "none was skipped" in doubts(2, added=(energies[2] - energies[1]) * second)


def test_two_guesses_with_one_leading_configuration_get_starts_that_cover_both():
    states, rows = np.array([0b0011, 0b1100, 0b110000]), [[0.7, 0.6, 0.1], [0.7, -0.6, -0.2]]
    span = np.linalg.qr(np.transpose(rows))[0].T
    found = leading_configurations(
        [guesses.Guess(states, x, 0, 0, 0) for x in span], 3, "interleaved"
    )
    assert sorted(found.states) == [0b0011, 0b1100]


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"states": 0}, "from 1 to 32"),
        ({"states": 16}, "has only 15 states"),
        ({"states": 2, "determinants": {"20000": 1.0}}, "Leave out --determinants"),
        ({"states": 2, "molecule": "heisenberg 2x2"}, "use qshard exact"),
    ],
)
def test_what_cannot_be_solved_is_refused(options, cause, cluster, tmp_path):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.solve(**{"molecule": lih(), **options}, run=tmp_path / "run", cluster=cluster)


def test_a_run_keeps_its_number_of_states(solved, cluster):
    again = qshard.solve(lih(), run=solved.run, cluster=cluster)
    assert_array_equal(again.energies, solved.energies)
    with pytest.raises(qshard.InputError, match="started for 4 states"):
        qshard.solve(lih(), run=solved.run, states=3, cluster=cluster)
