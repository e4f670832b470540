"""Cases in which a command once gave another state than the wanted one, or a figure of another."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose
from pyscf import fci, gto, mcscf

import qshard
from qshard.adapters.pyscf import FciSolver
from qshard.api import exact_yardstick, search_problem, yardsticks
from qshard.api.targets import aim_at
from qshard.api.wanted import resolve
from qshard.chemistry import symmetry
from qshard.chemistry.fci import target_energies, target_energy
from qshard.chemistry.states import reference, survey
from qshard.procedures.exact import SearchRecord, stored_states
from tests.oracle.dense_states import DenseSpace
from tests.support.searches import dense_matrix

HYDROXYL, OXYGEN = "O 0 0 0; H 0 0 0.97", "O 0 0 0; O 0 0 1.21"
APART, TRIANGLE = "C 0 0 0; O 0 0 30", "H 0 0 0; H 0.9 0 0; H 0.45 0.77942 0"


@pytest.fixture
def where(tmp_path, cluster):
    return {"run": tmp_path / "run", "cluster": cluster, "threads": 1}


def dense(atoms, orbitals, electrons, **options):
    mole = gto.M(atom=atoms, symmetry=True, verbose=0, **options)
    return DenseSpace.in_orbitals(mole, orbitals.mo_coeff, orbitals.ncore, electrons)


def hydroxyl(irrep):
    return qshard.load_molecule(HYDROXYL, basis="6-31g", spin=1, active_space=(7, 5), irrep=irrep)


def distant_atoms():
    return qshard.load_molecule(APART, active_space=(6, 6), multiplicity=3, irrep="A2")


def uneven_oxygen(irrep, raised_by=5e-4):
    molecule = qshard.load_molecule(
        OXYGEN, spin=2, active_space=(6, 4), multiplicity=1, irrep=irrep
    )
    one, antibonding = molecule.one_body.copy(), molecule.point_group.orbitals.index(2)
    one[:, antibonding, antibonding] += raised_by
    return replace(molecule, one_body=one)


@pytest.mark.parametrize(("command", "limit"), [(qshard.solve, 1e-4), (qshard.exact, 1e-9)])
def test_the_second_sigma_state_of_a_radical_is_no_delta_state(command, limit, where):
    found = command(hydroxyl("A1"), states=2, **where)
    space = dense(HYDROXYL, qshard.analyze(**where).orbital_basis, (4, 3), basis="6-31g", spin=1)
    sigma, delta = space.levels(2, "A1")
    assert found.converged and delta < sigma[1] - 0.01
    assert_allclose(found.energies, sigma[:2], atol=limit, rtol=0)
    assert_allclose(command(hydroxyl("A1"), **where).energies, found.energies, atol=0, rtol=0)


def test_a_search_measures_the_momentum_that_its_guesses_promised(where, monkeypatch):
    monkeypatch.setattr("qshard.api.wanted.first_intruder", lambda *_: None)
    with pytest.raises(qshard.InputError, match="state 1 would have another angular momentum"):
        qshard.exact(hydroxyl("A1"), states=2, **where)


def test_a_delta_state_that_relaxes_to_a_sigma_state_is_refused(where):
    boron = qshard.load_molecule(
        "B 0 0 0; B 0 0 1.6", basis="6-31g", active_space=(2, 3), irrep="E2gx"
    )
    with pytest.raises(qshard.InputError, match=r"Lz\^2 is 0.00, not 4"):
        qshard.solve(boron, optimize_orbitals=True, **where)


def test_each_component_of_a_pi_state_is_the_one_that_was_named(tmp_path, cluster):
    found = {
        name: qshard.exact(hydroxyl(name), run=tmp_path / name, cluster=cluster)
        for name in ("B1", "B2", "A1")
    }
    assert found["B1"].energies == pytest.approx(found["B2"].energies, abs=1e-10, rel=0)
    assert abs(qshard.overlap(found["B1"][0], found["B2"][0], cluster=cluster)) < 1e-10
    x, y = (
        abs(qshard.transition(found[name][0], found["A1"][0], cluster=cluster).dipole_au)
        for name in ("B1", "B2")
    )
    assert_allclose([x, y], [[0.2, 0, 0], [0, 0.2, 0]], atol=1e-10, rtol=0.05)


@pytest.mark.parametrize("spin", [0, 1])
def test_states_in_different_orbitals_of_one_space_have_the_same_elements(spin, tmp_path, cluster):
    atoms = "Li 0 0 0.3; H 0 0.4 1.9; He 1.5 0 0"
    field = gto.M(atom=atoms, charge=-spin, spin=spin, verbose=0).RHF().run()
    cas, turn = mcscf.CASCI(field, 4, 2 + spin), np.random.default_rng(0).normal(size=(4, 4))
    first = qshard.exact(cas, states=2, run=tmp_path / "first", cluster=cluster)
    cas.mo_coeff = field.mo_coeff[:, [1, 0, *range(2, 7)]]
    cas.mo_coeff[:, 2:6] = cas.mo_coeff[:, 2:6] @ np.linalg.qr(turn)[0]
    second = qshard.exact(cas, states=2, run=tmp_path / "second", cluster=cluster)
    for ket in 0, 1:
        same, across = (
            qshard.transition(first[0], run[ket], cluster=cluster) for run in (first, second)
        )
        sign = np.sign(same.dipole_au @ across.dipole_au)
        assert_allclose(sign * across.dipole_au, same.dipole_au, atol=1e-9, rtol=0)
        assert sign * across.overlap == pytest.approx(same.overlap, abs=1e-10)
    with pytest.raises(qshard.InputError, match="orbitals"):
        qshard.transition(first[0], second[1], density_matrices=True, cluster=cluster)


def test_distant_atoms_have_all_their_sigma_states(where):
    molecule = distant_atoms()
    levels = dense(APART, molecule.orbital_basis, (4, 2)).levels(3, "A2")[0]
    found = qshard.exact(molecule, states=len(levels), **where)
    assert_allclose(found.energies, levels, atol=1e-9, rtol=0)
    with pytest.raises(qshard.InputError, match=f"has only {len(levels)} states"):
        resolve(molecule, len(levels) + 1)


@pytest.mark.parametrize("command", [qshard.solve, qshard.exact])
def test_a_run_that_an_earlier_release_aimed_at_a_higher_state_is_refused(
    command, where, monkeypatch
):
    with monkeypatch.context() as earlier:
        earlier.setattr(symmetry, "_splitting_turns", lambda *_: [])
        earlier.setattr(search_problem, "NEGLIGIBLE_SHARE", np.inf)
        command(distant_atoms(), steps=1, **where)
    with pytest.raises(qshard.InputError, match="earlier release"):
        command(distant_atoms(), **where)


@pytest.mark.parametrize("irrep", [None, "A1"])
def test_a_residual_is_that_of_the_whole_hamiltonian(irrep, where):
    mole = gto.M(atom=TRIANGLE, spin=1, symmetry=True, verbose=0)
    molecule = qshard.load_molecule(mole, irrep=irrep)
    molecule = replace(molecule, one_body=molecule.one_body + 2e-6)
    found = qshard.exact(molecule, **where)
    space = DenseSpace(molecule.constant, molecule.one_body[0], molecule.two_body[0], (2, 1))
    energy, residual, _ = space.moments(qshard.ci_matrix(**where))
    assert_allclose([*found.energies, *found.residuals], [energy, residual], atol=1e-11, rtol=0)
    assert residual > 1e-6 if irrep else abs(energy - space.levels(2, None)[0][0]) < 1e-10


@pytest.mark.parametrize(("axis", "ranks"), [("X", 1), ("Y", 3)])
def test_the_variances_of_rough_states_are_measured(axis, ranks, where):
    terms = [(-1.0, f"Z{k} Z{k + 1}") for k in range(7)] + [(-1.0, f"{axis}{k}") for k in range(8)]
    matrix = dense_matrix(chain := qshard.PauliSum.from_terms(terms))
    found = qshard.exact(chain, states=3, tolerance=1e-3, ranks=ranks, **where)
    for state, residual in enumerate(found.residuals):
        analysis = qshard.analyze(state=state, variance=True, amplitudes=range(256), **where)
        psi = np.array([analysis.amplitudes[k] for k in range(256)])
        true = np.linalg.norm(matrix @ psi - found.energies[state] * psi)
        assert_allclose([residual, analysis.variance**0.5], true, atol=1e-11, rtol=0)


@pytest.mark.parametrize("vectors", [2, 4, 12])
@pytest.mark.parametrize("is_warm", [False, True])
def test_an_unfinished_search_gives_only_upper_bounds(vectors, is_warm, where, monkeypatch):
    monkeypatch.setattr("qshard.chemistry.states.guesses.SIZES", (10,))
    atoms, options = "N 0 0 0; H 0 0 1.04", {"basis": "6-31g", "spin": 2}
    molecule = qshard.load_molecule(
        atoms, active_space=(4, 7), multiplicity=1, irrep="A2", **options
    )
    lowest, bounds = target_energy(molecule), []
    warm = (
        is_warm and qshard.solve(molecule, steps=8, **where | {"run": f"{where['run']}-warm"}).run
    )
    for steps in 3, 10, 18, 24:
        found = qshard.exact(
            molecule, steps=steps, vectors=vectors, warm_start=warm or None, **where
        )
        assert found.energies == (found.status.energies or [])
        bounds += found.energies
    assert min(bounds, default=0) > lowest - 1e-9
    assert not is_warm or (len(bounds) == 4 and bounds[-1] < lowest + 1e-4)
    found = qshard.exact(molecule, steps=2000, **where)
    twin = qshard.exact(
        molecule,
        vectors=vectors,
        warm_start=warm or None,
        **where | {"run": f"{where['run']}-twin"},
    )
    assert (found.energies, found.applications) == (twin.energies, twin.applications)


def test_a_very_weak_field_does_not_stall_a_search(where):
    terms = [(-1.0, f"Z{k} Z{k + 1}") for k in range(8)] + [(1e-9, f"Y{k}") for k in range(9)]
    found = qshard.exact(qshard.PauliSum.from_terms(terms), states=4, **where)
    assert_allclose(found.energies, [-8, -8, -6, -6], atol=2e-8, rtol=0)


def test_a_singlet_far_above_other_spins_exists_in_large_units():
    star = qshard.load_molecule("hubbard bonds=0-1,0-2,0-3 t=27000 u=80000")
    integrals = star.one_body[0], star.two_body[0]
    with FciSolver(spin_penalty=1.0) as solver:
        energy = solver.kernel(*integrals, 4, (2, 2))[0]
    assert solver.converged
    assert energy == pytest.approx(
        DenseSpace(0, *integrals, (2, 2)).levels(1, None)[0][0], abs=2e-5, rel=0
    )


def test_a_lattice_s_states_may_have_any_spin(where, caplog):
    found = qshard.solve("hubbard 4 u=4", states=2, **where)
    assert found.converged and found.spins_squared.round(1).tolist() == [0, 2]
    assert found.spin_contamination < 0.01 and "contamination" not in caplog.text


@pytest.mark.parametrize("command", [qshard.solve, qshard.exact])
def test_several_states_are_told_of_a_lower_spin_too(command, where, caplog):
    molecule = qshard.load_molecule("C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6", active_space=(4, 4))
    command(molecule, states=2, steps=1, **where)
    gap = target_energy(molecule.with_target(1)) - target_energy(molecule.with_target(3))
    assert f"triplet of symmetry B1 lies about {1000 * gap:.3g} mHa below" in caplog.text


def test_a_search_takes_a_cas_object_with_several_roots(where):
    field = gto.M(atom="Li 0 0 0; H 0 0 1.6", verbose=0).RHF().run()
    cas = mcscf.CASSCF(field, 2, 2).fix_spin_(shift=1.0, ss=0).state_average_([0.5, 0.5]).run()
    assert_allclose(qshard.exact(cas, states=2, **where).energies, cas.e_states, atol=1e-8, rtol=0)


@pytest.mark.parametrize("ansatz", ["uccsd", "adapt"])
def test_a_warm_start_of_several_states_begins_no_higher(ansatz, tmp_path, cluster):
    before, now = (
        qshard.load_molecule(f"Li 0 0 0; H 0 0 {r}", active_space=(2, 5)) for r in (2.5, 2.6)
    )
    options, steps = {"ansatz": ansatz, "cluster": cluster}, []
    source = qshard.solve(before, run=tmp_path / "before", **options).run
    for name, start in ("cold", None), ("warm", source):
        qshard.solve(
            now,
            run=tmp_path / name,
            states=3,
            warm_start=start,
            steps=1,
            on_step=steps.append,
            **options,
        )
    assert steps[1].energy < steps[0].energy + 1e-7


def test_ranks_find_the_exact_energy_in_nearly_cylindrical_orbitals(where, monkeypatch):
    for module in yardsticks, exact_yardstick:
        monkeypatch.setattr(module, "is_exact_quick", lambda _: False)
    monkeypatch.delattr(exact_yardstick, "target_energies")
    molecule, penalties = uneven_oxygen("A1g"), {"lz": 0.13}
    found = qshard.solve(molecule, steps=1, penalties=penalties, **where)
    assert found.exact_energy == pytest.approx(target_energies(molecule, 1)[0], abs=1e-10, rel=0)


@pytest.mark.parametrize("irrep", ["E2gx", "A1g"])
def test_no_penalty_moves_a_state_in_nearly_cylindrical_orbitals(irrep, where):
    ansatz = {"name": "adapt", "pool_gain": 1e-11, "pool_gradient": 1e-7}
    found = qshard.solve(uneven_oxygen(irrep), ansatz=ansatz, **where)
    assert found.converged and abs(found.error) < 2e-8
    assert found.state == f"singlet of symmetry {irrep}"
    assert qshard.analyze(**where).energy == pytest.approx(found.energy, abs=1e-10, rel=0)
    assert qshard.solve(uneven_oxygen(irrep), **where).energy == found.energy
    with pytest.raises(qshard.InputError, match="has 1 state"):
        qshard.analyze(state=1, **where)


def test_the_usual_ansatz_gives_way_where_its_penalty_would_move_the_state(where):
    molecule = uneven_oxygen("A1g")
    found = qshard.solve(molecule, ansatz={"pool_gain": 1e-11, "pool_gradient": 1e-7}, **where)
    assert found.converged and abs(found.energy - target_energy(molecule)) < 2e-8
    assert qshard.solve(molecule, **where).energy == found.energy


@pytest.mark.parametrize(
    "choices",
    [
        {"ansatz": "uccsd"},
        {"ansatz": "uccsd", "states": 2},
        {"ansatz": "adapt", "penalties": {"spin_squared": 0.1}},
    ],
)
def test_a_penalty_that_would_move_the_state_is_refused(choices, where):
    with pytest.raises(qshard.InputError, match=r"would move the energy\. Use the ansatz adapt"):
        qshard.solve(uneven_oxygen("A1g"), **choices, **where)


def test_a_penalty_holds_orbitals_that_only_rounding_has_made_uneven(where):
    molecule = uneven_oxygen("A1g", 1e-8)
    found = qshard.solve(molecule, ansatz="uccsd", **where)
    assert found.energy > target_energy(molecule) - 1e-10


def test_pyscf_s_solver_refuses_that_penalty_too():
    molecule, mole = uneven_oxygen("A1g"), gto.M(atom=OXYGEN, spin=2, symmetry=True, verbose=0)
    solver = FciSolver("uccsd", mol=mole).set(orbsym=molecule.point_group.orbitals, wfnsym="A1g")
    with pytest.raises(qshard.InputError, match="would move the energy"):
        solver.kernel(molecule.one_body[0], molecule.two_body[0], 4, molecule.electrons)


def test_no_penalty_moves_the_state_of_pyscf_s_solver():
    molecule, mole = uneven_oxygen("A1g"), gto.M(atom=OXYGEN, spin=2, symmetry=True, verbose=0)
    problem = molecule.one_body[0], molecule.two_body[0], molecule.orbitals, molecule.electrons
    with FciSolver(mole, spin_penalty=0.1) as solver:
        solver.set(orbsym=molecule.point_group.orbitals, wfnsym="A1g")
        for solve in solver.kernel, solver.kernel, solver.approx_kernel:  # The later ones go on.
            energy, _ = solve(*problem, ecore=molecule.constant)
            assert solver.converged and abs(energy - target_energy(molecule)) < 2e-8


@pytest.mark.parametrize(
    ("atoms", "spin", "electrons"), [("C 0 0 0; N 0 0 1.4", 1, 9), ("B 0 0 0; C 0 0 1.4", 1, 7)]
)
def test_beyond_full_ci_the_lowest_symmetry_is_trained(atoms, spin, electrons, monkeypatch):
    monkeypatch.setattr(survey, "SIZES", (16, 32, 64))
    monkeypatch.setattr(reference, "settled", lambda *_, **__: None)
    question = resolve(qshard.load_molecule(atoms, spin=spin, active_space=(electrons, 8)))
    aim = aim_at(question, False, "interleaved")
    assert target_energy(aim.system) < target_energy(question.system) + 1.6e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only full CI could rank them")
def test_beyond_full_ci_a_symmetry_that_is_estimated_too_high_is_found(monkeypatch):
    monkeypatch.setattr(survey, "SIZES", (1,))
    monkeypatch.setattr(reference, "settled", lambda *_, **__: None)
    aim = aim_at(question := resolve(band_beside_a_site()), False, "interleaved")
    assert target_energy(aim.system) < target_energy(question.system) + 1.6e-3


def band_beside_a_site():
    """One electron is lowest in a band, whose sites each lie far above a single other one."""
    one = np.zeros((8, 8))
    one[1:, 1:] = 1.2 * np.eye(7) - 0.2
    return qshard.Molecule.from_integrals(0, one, np.zeros((8,) * 4), (1, 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the selected CI shows no trace")
def test_without_an_exact_energy_only_the_lowest_state_has_converged(where, monkeypatch):
    monkeypatch.setattr(survey, "SIZES", (1,))
    found = qshard.solve(molecule := band_beside_a_site(), exact=False, **where)
    assert not found.converged or found.energy < target_energy(molecule) + 1.6e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a small residual is no proof")
def test_a_search_whose_start_nearly_lacks_the_lowest_state_finds_it(where):
    """The lowest state is put where the random start is smallest."""
    flat = qshard.PauliSum.from_terms([(1e-9, "Z7")])
    qshard.exact(flat, tolerance=0.01, **where)
    start = qshard.analyze(amplitudes=range(256), **where).amplitudes
    masks, rarest = np.arange(256), min(start, key=lambda state: abs(start[state]))
    weights = -((-1.0) ** np.bitwise_count(masks & rarest)) / 256
    well = qshard.PauliSum.from_masks([0] * 256, masks.tolist(), weights.tolist(), 0.0)
    found = qshard.exact(well, tolerance=0.01, **where | {"run": f"{where['run']}-well"})
    assert found.energies[0] == pytest.approx(-1, abs=0.01)


@pytest.mark.parametrize(
    ("lattice", "options"),
    [
        ("hubbard 2 u=4 t=0", {}),
        ("hubbard 4 u=4 t=0", {"states": 7, "ranks": 3}),
        ("hubbard 5 u=4 t=0", {"vectors": 2}),
        ("hubbard 5 u=4 t=0", {"vectors": 4}),
        ("hubbard bonds=0-1,1-2,2-3,3-0 u=0", {"vectors": 2}),
        ("hubbard bonds=0-1,1-2,2-3,3-0 u=0", {"states": 5}),
        ("hubbard bonds=0-1,1-2,3-4,4-5 u=3", {"states": 3, "tolerance": 1e-4}),
        (
            "hubbard bonds=0-1,2-3 u=1e-6 electrons=1,2",
            {"states": 24, "vectors": 30, "tolerance": 0.01},
        ),
    ],
)
def test_equal_levels_of_a_lattice_have_pure_spins(lattice, options, where):
    found = qshard.exact(molecule := qshard.load_molecule(lattice), **options, **where)
    space = DenseSpace(0, molecule.one_body[0], molecule.two_body[0], molecule.electrons)
    count, limit = len(found.energies), 1e-6 if "tolerance" in options else 1e-10
    states = np.array([qshard.ci_matrix(state=k, **where).ravel() for k in range(count)])
    assert_allclose(found.energies, space.levels(None, None)[0][:count], atol=limit, rtol=0)
    assert_allclose(states @ states.T, np.eye(count), atol=1e-10, rtol=0)
    spins = qshard.exact(molecule, **where).spins
    for state, energy, spin in zip(states, found.energies, spins, strict=True):
        assert space.moments(state)[0] == pytest.approx(energy, abs=1e-10, rel=0)
        assert np.linalg.norm(space.spin @ state - spin * (spin + 1) * state) < 1e-5


def test_two_separate_chains_of_spins_make_a_singlet_and_a_triplet(where):
    found = qshard.exact("heisenberg bonds=0-1,1-2,3-4,4-5", states=2, **where)
    assert sorted(found.spins) == [0, 1]
    assert_allclose(found.energies, [-2, -2], atol=1e-10, rtol=0)


@pytest.mark.xfail(strict=True, raises=qshard.InputError, reason="only the client compares them")
def test_large_states_of_one_geometry_have_a_transition(tmp_path, cluster, monkeypatch):
    monkeypatch.setattr("qshard.chemistry.nonorthogonal.MOST_STRINGS", 5)
    found = [qshard.exact(hydroxyl(x), run=tmp_path / x, cluster=cluster) for x in ("E1x", "E2x")]
    assert qshard.transition(found[0][0], found[1][0], cluster=cluster).dipole_au.any()


@pytest.mark.parametrize("command", [qshard.solve, qshard.exact])
def test_a_run_in_which_an_earlier_release_turned_only_the_labels_is_refused(command, where):
    turned, other = hydroxyl("E1y"), hydroxyl("E1x")
    command(replace(turned, orbital_basis=other.orbital_basis, request=None), steps=1, **where)
    with pytest.raises(qshard.InputError, match="the other component"):
        command(turned, **where)


def test_a_symmetry_without_a_guess_is_searched_too(where, monkeypatch):
    """Four electrons on distant sites are lowest apart, where each has an open shell."""
    monkeypatch.setattr("qshard.chemistry.states.guesses._MOST_ARRANGEMENTS", 2)
    repulsion = qshard.load_molecule("hubbard 4 u=1").two_body[0]
    molecule = qshard.Molecule.from_integrals(0, np.zeros((4, 4)), repulsion, (2, 2))
    assert qshard.exact(molecule, **where).energies == pytest.approx([0], abs=1e-10)


def test_two_electrons_in_half_of_a_pi_pair_make_no_sigma_state(where):
    field = gto.M(atom="N 0 0 0; N 0 0 1.1", basis="6-31g", symmetry=True, verbose=0).RHF().run()
    molecule = qshard.load_molecule(field, orbitals=[6, 7], irrep="A1g")
    assert qshard.exact(molecule, **where).converged
    cas = mcscf.CASCI(field, 2, 2)
    with FciSolver().set(nroots=2, wfnsym="A1g") as cas.fcisolver:
        for ask in cas.kernel, lambda: resolve(molecule, 2):
            with pytest.raises(qshard.InputError, match="state 1 would have another angular"):
                ask()


def test_an_atom_in_a_linear_group_has_an_axis(where):
    field = gto.M(atom="F", basis="6-31g", spin=1, symmetry="Coov", verbose=0).RHF().run()
    molecule = qshard.load_molecule(field, active_space=(7, 5), irrep="E1x")
    assert qshard.exact(molecule, **where).energies[0] < field.e_tot + 0.05


def test_a_weak_hopping_still_couples_the_spins(where):
    assert qshard.exact("hubbard 6 u=0.5 t=0.000001", **where).spins == [0]


def test_a_right_run_in_fewer_symmetries_goes_on(tmp_path, cluster, monkeypatch):
    ions = qshard.load_molecule("Li 0 0 0; F 0 0 50", active_space=(6, 7))
    atoms = qshard.load_molecule(
        "C 0 0 0; F 0 0 30", active_space=(7, 6), multiplicity=4, irrep="E1x"
    )

    def energies():
        found = qshard.exact(ions, run=tmp_path / "ions", cluster=cluster)
        return found.energies, qshard.solve(atoms, run=tmp_path / "atoms", cluster=cluster).energy

    with monkeypatch.context() as earlier:
        earlier.setattr(symmetry, "_splitting_turns", lambda *_: [])
        earlier.setattr(search_problem, "NEGLIGIBLE_SHARE", np.inf)
        before = energies()
    assert energies() == before


@pytest.mark.parametrize("options", [{"vectors": 2}, {"states": 3, "save_state": "never"}])
def test_the_residual_of_a_rough_state_that_is_not_saved_lacks_the_penalty(options, where):
    chain = qshard.load_molecule("hubbard bonds=0-1,1-2,2-3,3-4 t=1 u=8", multiplicity=2)
    found = qshard.exact(chain, tolerance=1e-4, **options, **where)
    space = DenseSpace(0, chain.one_body[0], chain.two_body[0], chain.electrons)
    for k, figures in enumerate(zip(found.energies, found.residuals, strict=True)):
        true = space.moments(qshard.ci_matrix(state=k, **where))[:2]
        assert_allclose(figures, true, atol=1e-10, rtol=0)


@pytest.mark.parametrize(
    "options",
    [
        {"vectors": 2},
        {"save_state": "never"},
        {"save_state": "never", "vectors": 2},
        {"save_state": "never", "states": 2, "storage": "full"},
        {"save_state": "never", "storage": "irrep"},
        {"save_state": "never", "storage": "irrep", "vectors": 2},
        {"save_state": "never", "storage": "irrep", "states": 2},
    ],
)
def test_a_residual_has_the_true_part_of_a_broken_symmetry(options, where):
    molecule = qshard.load_molecule(TRIANGLE, spin=1, irrep="A1")
    molecule = replace(molecule, one_body=molecule.one_body + 2e-6)
    found = qshard.exact(molecule, **options, **where)
    assert bool(stored_states(found.snapshot.entry)) == ("save_state" not in options)
    assert_allclose(found.residuals, true_residuals(molecule, found, where), atol=1e-10, rtol=0)


def true_residuals(molecule, found, where):
    space = DenseSpace(0, molecule.one_body[0], molecule.two_body[0], molecule.electrons)
    states = (qshard.ci_matrix(state=k, **where) for k in range(len(found.energies)))
    return [space.moments(state)[1] for state in states]


def test_a_search_that_saves_nothing_needs_no_room_for_other_irreps(where, tmp_path):
    chain = "; ".join(f"H 0 0 {k}" for k in range(6))
    molecule = qshard.load_molecule(chain, irrep="A1g")
    molecule = replace(molecule, one_body=molecule.one_body + 1e-6)
    options = {"storage": "irrep", "ranks": 2}
    found = qshard.exact(molecule, save_state="never", **options, **where)
    assert where["cluster"].client.problem(found.snapshot).space.labels
    assert_allclose(found.residuals, true_residuals(molecule, found, where), atol=1e-10, rtol=0)
    qshard.exact(molecule, steps=3, **options, **where | {"run": tmp_path / "parts"})
    again = {"run": tmp_path / "parts", "ranks": 1, "steps": 1000, "save_state": "never"}
    assert qshard.exact(molecule, **where | again).residuals == found.residuals


def test_the_saved_states_of_an_earlier_release_s_search_are_measured(where, monkeypatch):
    """That release reported the residual of H plus the penalty."""
    chain = qshard.load_molecule("hubbard 4 u=1.6055", multiplicity=1)
    found = qshard.exact(chain, states=2, vectors=8, **where)
    record = SearchRecord.of(found.snapshot.entry)
    roots = [replace(root, energy=root.energy + 1e-6, residual=1.0) for root in record.latest.roots]
    older = replace(record, polishes=False, latest=replace(record.latest, roots=roots))
    monkeypatch.setattr(SearchRecord, "of", lambda _: older)
    again = qshard.exact(chain, **where)
    assert_allclose(again.energies, found.energies, atol=1e-10, rtol=0)
    assert_allclose(again.residuals, true_residuals(chain, found, where), atol=1e-10, rtol=0)


def test_a_search_s_result_names_its_run_from_any_folder(tmp_path_factory, cluster, monkeypatch):
    results, tmp_path = [], tmp_path_factory.mktemp("folders")  # The cluster may start in it.
    for name, lattice in ("one", "hubbard 2 u=3"), ("other", "hubbard 2 u=1"):
        (tmp_path / name).mkdir()
        monkeypatch.chdir(tmp_path / name)
        results.append(qshard.exact(lattice, run="run", cluster=cluster))
    energy = qshard.analyze(run=results[0].run, cluster=cluster).energy
    assert energy == pytest.approx(-1, abs=1e-10, rel=0)


@pytest.mark.parametrize("u", [1.6, 1.6055])
def test_a_triplet_that_the_penalty_lifts_to_a_singlet_does_not_stay_in_it(u, where):
    chain = qshard.load_molecule(f"hubbard 4 u={u}", multiplicity=1)
    found = qshard.exact(chain, states=2, vectors=8, **where)
    space = DenseSpace(0, chain.one_body[0], chain.two_body[0], chain.electrons)
    for k in range(2):
        true = space.moments(qshard.ci_matrix(state=k, **where))[1]
        assert max(true, found.residuals[k]) < 2e-10


@pytest.mark.parametrize("change", [1e-9, 0.1, 0.1j])
def test_a_solver_s_state_in_orbitals_that_are_no_rotation_of_its_own(change):
    cas = mcscf.CASCI(gto.M(atom="H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3", verbose=0).RHF().run(), 4, 4)
    overlaps = np.eye(4)[[1, 0, 2, 3]] + change * np.arange(16).reshape(4, 4) / 4
    with FciSolver() as cas.fcisolver:
        found = cas.fcisolver.transform_ci_for_orbital_rotation(cas.run().ci, 4, (2, 2), overlaps)
    wanted = fci.direct_spin1.FCI().transform_ci_for_orbital_rotation(
        np.array(cas.ci), 4, (2, 2), overlaps
    )
    assert_allclose(found, wanted, atol=1e-10, rtol=0)


def test_an_irrep_that_only_a_triple_excitation_has_is_found(where):
    molecule = qshard.load_molecule("Li 0 0 0", spin=1, irrep="Au")
    p_shell = DenseSpace(
        molecule.constant,
        molecule.one_body[0, 2:, 2:],
        molecule.two_body[0, 2:, 2:, 2:, 2:],
        (2, 1),
    )
    lowest = pytest.approx(p_shell.levels(2, None)[0][0], abs=1e-9, rel=0)
    assert qshard.exact(molecule, **where).energies[0] == lowest
    found = qshard.solve(molecule, ansatz="adapt", **where | {"run": f"{where['run']}-trained"})
    assert found.converged and found.exact_energy == lowest


def test_halves_of_two_pi_pairs_make_no_delta_state_for_the_solver():
    mole = gto.M(atom="C 0 0 0; N 0 0 1.449", basis="6-31g", spin=1, symmetry=True, verbose=0)
    field = mole.RHF().run()
    cas, irreps = mcscf.CASCI(field, 3, 3), field.get_orbsym()[5:8]
    integrals = cas.get_h1eff()[0], cas.get_h2eff(), 3, 3
    with FciSolver(mol=mole, spin_penalty=0.1).set(wfnsym="E2y") as cas.fcisolver:
        for ask in cas.kernel, lambda: cas.fcisolver.kernel(*integrals, orbsym=irreps):
            with pytest.raises(qshard.InputError, match="degenerate pair"):
                ask()


@pytest.mark.parametrize(("ss", "ansatz"), [(2, "uccsd"), (2, "lucj"), (6, "lucj")])
def test_a_solver_s_state_of_higher_spin_keeps_its_energy_at_a_lower_sz(ss, ansatz):
    field = gto.M(atom=[("H", (0, 0, 1.3 * k)) for k in range(6)], verbose=0).RHF().run()
    cas = mcscf.CASCI(field, 6, 6)
    with FciSolver(ansatz, steps=3) as cas.fcisolver:
        state = cas.fix_spin_(ss=ss).run().fcisolver.ci_matrix(cas.ci, (3, 3)).ravel()
    space = DenseSpace.in_orbitals(field.mol, field.mo_coeff, 0, (3, 3))
    assert_allclose(state.conj() @ space.hamiltonian @ state, cas.e_cas, atol=1e-10, rtol=0)


@pytest.mark.parametrize(("sites", "count"), [(2, 2), (2, 3), (3, 3)])
def test_several_states_of_a_small_lattice_leave_the_saddle_of_their_starts(sites, count, where):
    assert qshard.solve(f"hubbard {sites} u=4", states=count, **where).converged


def test_a_tolerance_that_rounding_does_not_allow_is_said_to_be_missed(where, caplog):
    assert qshard.exact("hubbard 6 u=4", tolerance=1e-15, **where).residuals[0] < 1e-11
    assert "above --tolerance" in caplog.text


@pytest.mark.parametrize("seed", range(3))
def test_a_trace_of_another_spin_that_found_states_force_is_accepted(seed, where):
    rng = np.random.default_rng(seed)
    bonds = (f"{p}-{q}:{1 + 1e-5 * rng.random()}" for q in range(7) for p in range(q))
    options = {"states": 35, "vectors": 41, "tolerance": 1e-4, "steps": 300}
    found = qshard.exact(f"heisenberg bonds={','.join(bonds)} down=3", **options, **where)
    assert found.converged and found.spins == [0.5] * 14 + [1.5] * 14 + [2.5] * 6 + [3.5]


def test_a_solver_s_transformation_may_be_a_list_but_must_be_square():
    cas = mcscf.CASCI(gto.M(atom="H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3", verbose=0).RHF().run(), 4, 4)
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(4, 4)))[0]
    with FciSolver() as cas.fcisolver:
        turned = partial(cas.fcisolver.transform_ci_for_orbital_rotation, cas.run().ci, 4, (2, 2))
        for given in rotation, 1.1 * rotation, np.array([rotation, rotation.T]):
            wanted = fci.addons.transform_ci(np.array(cas.ci), (2, 2), given)
            assert_allclose(turned(given.tolist()), wanted, atol=1e-10, rtol=0)
        for unfit in rotation[:, :3], [[1, 0], [0]], None:
            with pytest.raises(qshard.InputError, match="transformation"):
                turned(unfit)
