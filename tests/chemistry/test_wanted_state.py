"""Only the user narrows the state that is solved for, and every wish of theirs is used."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import fci, gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.adapters.pyscf import FciSolver
from qshard.api import targets
from qshard.api.notes import ChemistryNotes
from qshard.api.wanted import resolve
from qshard.chemistry import yardsticks
from qshard.chemistry.states import reference, survey

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"
METHYLENE = "C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6"
OXYGEN, NITROGEN = "O 0 0 0; O 0 0 1.21", "N 0 0 0; N 0 0 1.1"


def field_of(atoms, **options):
    return gto.M(atom=atoms, verbose=0, **options).RHF().run(conv_tol=1e-11)


def levels_of(cas, multiplicity):
    """Of that spin, from the whole matrix."""
    (one, core), shape = cas.get_h1eff(), (cas.ncas, cas.nelecas)
    addresses, matrix = fci.direct_spin1.pspace(one, cas.get_h2eff(), *shape, np=10**4)
    units = np.eye(len(matrix))[addresses]
    spin = np.array([fci.spin_op.contract_ss(each, *shape).ravel()[addresses] for each in units])
    values, vectors = np.linalg.eigh(spin)
    basis = vectors[:, abs(4 * values + 1 - multiplicity**2) < 0.1]
    return core + np.linalg.eigvalsh(basis.T @ matrix @ basis)


def solved(molecule, folder, **options):
    return qshard.solve(molecule, run=folder / "run", ansatz="adapt", threads=1, **options)


@pytest.mark.parametrize(("atom", "own_spin", "distance"), [("O", 2, 10), ("C", 2, 20)])
def test_distant_atoms_couple_their_ground_states(atom, own_spin, distance, tmp_path):
    wanted = sum(
        fci.FCI(field_of(name, spin=spin)).kernel()[0]
        for name, spin in ((atom, own_spin), ("H", 1))
    )
    found = solved(qshard.load_molecule(f"{atom} 0 0 0; H 0 0 {distance}", spin=1), tmp_path)
    assert found.exact_energy == pytest.approx(wanted, abs=1e-6)
    assert found.converged and found.energy == pytest.approx(wanted, abs=1.6e-3)


@pytest.mark.parametrize("symmetry", [False, True])
def test_the_solver_couples_distant_atoms_too(symmetry):
    field = field_of("N 0 0 0; H 0 0 12", basis="6-31g", spin=4, symmetry=symmetry)
    cas = mcscf.CASCI(field, 4, (3, 1))
    wanted = levels_of(cas, 3)[0]
    with FciSolver() as cas.fcisolver:
        assert cas.fix_spin_(ss=2).kernel()[0] == pytest.approx(wanted, abs=2e-5)


def test_a_symmetric_mean_field_fixes_the_irrep_but_not_the_charge_of_each_atom(tmp_path):
    field = field_of("Li 0 0 0; H 0 0 30", symmetry=True)
    orbitals = np.array(field_of("Li 0 0 0; H 0 0 30", symmetry=True, spin=2).mo_coeff)
    field.mo_coeff = orbitals  # Each is on one atom, so the closed shell is an ion pair.
    wanted = levels_of(mcscf.CASCI(field, 2, 2), 1)[0]
    found = solved(qshard.load_molecule(field, active_space=(2, 2)), tmp_path)
    assert found.exact_energy == pytest.approx(wanted, abs=1e-7) and found.converged


@pytest.mark.parametrize("ansatz", ["adapt", "hva"])
def test_the_exact_energy_of_a_lattice_is_the_lowest_at_its_filling(ansatz, tmp_path):
    found = qshard.solve("hubbard 4 u=-4 t=0", run=tmp_path / "run", ansatz=ansatz, steps=40)
    assert found.exact_energy == pytest.approx(-8, abs=1e-8)
    assert not found.converged or found.energy == pytest.approx(-8, abs=1.6e-3)


@pytest.mark.parametrize("exact", [None, False])
def test_a_symmetry_that_the_search_chose_wrongly_is_not_converged(exact, tmp_path, monkeypatch):
    """As in a space too large for full CI to decide, where the estimates seem to tie."""
    cation = qshard.load_molecule(WATER, charge=1, spin=1, active_space=(5, 4))
    lowest = chemistry.exact_energy(cation)
    monkeypatch.setattr(reference, "settled", lambda *_, **__: None)
    monkeypatch.setattr(reference, "_PARTNERS", 1.0)
    monkeypatch.setattr(survey, "_contenders", lambda levels: levels)
    found = solved(cation.with_reference([0, 1, 2], [0, 2]), tmp_path, exact=exact)
    assert found.energy > lowest + 0.01 and found.status.converged and not found.converged
    assert found.exact_energy == (None if exact is False else pytest.approx(lowest, abs=1e-7))


def test_full_ci_decides_where_another_symmetry_is_estimated_lower(monkeypatch):
    cation = qshard.load_molecule(WATER, charge=1, spin=1, active_space=(5, 4))
    monkeypatch.setattr(survey, "FULL_CI_DETERMINANTS", 0)
    monkeypatch.setattr(survey, "_contenders", lambda levels: levels)
    state = targets.aim_at(
        resolve(cation.with_reference([0, 1, 2], [0, 2])), True, "interleaved"
    ).state
    assert state.expectation.ceiling == pytest.approx(chemistry.exact_energy(cation), abs=1e-7)


@pytest.mark.parametrize(("irrep", "pyscfs"), [("A1", "A1"), ("E2", "E2x"), ("E1y", "E1y")])
@pytest.mark.parametrize("as_mole", [False, True])
def test_a_linear_name_holds_whatever_hartree_fock_does(irrep, pyscfs, as_mole):
    atoms = "P 0 0 0; H 0 0 1.42"
    solver = fci.addons.fix_spin(fci.FCI(field_of(atoms, spin=2, symmetry=True)), ss=0)
    solver.wfnsym, solver.spin = pyscfs, 0
    source = gto.M(atom=atoms, symmetry=True, verbose=0) if as_mole else atoms
    molecule = qshard.load_molecule(source, multiplicity=1, irrep=irrep)
    assert chemistry.exact_energy(molecule) == pytest.approx(
        solver.kernel(nelec=(8, 8))[0], abs=1e-6
    )


@pytest.mark.parametrize(
    ("atoms", "spin", "irrep"),
    [
        ("Cl 0 0 0; O 0 0 1.6", 1, "A1"),
        ("P 0 0 0; H 0 0 2.4", 0, "E1x"),
        ("S 0 0 0; H 0 0 2", 1, "E2x"),
    ],
)
def test_a_deep_core_does_not_spoil_the_energy_of_a_linear_state(atoms, spin, irrep):
    molecule = qshard.load_molecule(atoms, spin=spin, multiplicity=spin + 1, irrep=irrep)
    space = molecule.orbitals, molecule.electrons
    labels = np.array(molecule.point_group.orbitals) % 10
    blocks = fci.direct_spin1_symm.sym_allowed_indices(space[1], labels, molecule.target.irrep % 10)
    diagonal = fci.direct_spin1.make_hdiag(molecule.one_body[0], molecule.two_body[0], *space)
    ranking, places = np.ones(len(diagonal)), np.concatenate(blocks)
    ranking[places] = 0
    places, matrix = fci.direct_spin1.pspace(
        molecule.one_body[0], molecule.two_body[0], *space, ranking, len(places)
    )
    np.fill_diagonal(matrix, diagonal[places] + molecule.constant)
    assert abs(np.linalg.eigvalsh(matrix) - chemistry.exact_energy(molecule)).min() < 1e-10


def test_the_lowest_energy_is_an_eigenvalue_where_the_orbitals_are_nearly_cylindrical():
    molecule = qshard.load_molecule(
        OXYGEN, spin=2, active_space=(8, 6), multiplicity=1, irrep="E2gx"
    )
    one, (alpha, beta) = molecule.one_body.copy(), molecule.electrons
    antibonding = molecule.point_group.orbitals.index(2)
    one[:, antibonding, antibonding] += 5e-6
    matrix = fci.direct_spin1.pspace(one[0], molecule.two_body[0], 6, (alpha, beta))[1]
    found = chemistry.exact_energy(replace(molecule, one_body=one)) - molecule.constant
    assert found == pytest.approx(np.linalg.eigvalsh(matrix)[1], abs=1e-11, rel=0)


def test_the_singlets_of_oxygen_are_told_apart_in_an_active_space():
    cas = mcscf.CASCI(field_of(OXYGEN, basis="6-31g", spin=2, symmetry=True), 6, (4, 4))
    delta, _, sigma = levels_of(cas, 1)[:3]
    for irrep, wanted in ("E2g", delta), ("A1g", sigma):
        molecule = qshard.load_molecule(OXYGEN, basis="6-31g", active_space=(8, 6), irrep=irrep)
        assert chemistry.exact_energy(molecule.with_target(1)) == pytest.approx(wanted, abs=0.009)


def test_delta_is_not_given_for_sigma_where_the_orbitals_are_not_cylindrical(tmp_path):
    options = {"spin": 2, "multiplicity": 1, "irrep": "A1g", "active_space": (4, 3)}
    with pytest.raises(qshard.InputError, match="degenerate pair"):
        solved(qshard.load_molecule(OXYGEN, **options), tmp_path)
    chosen_late = qshard.load_molecule(OXYGEN, basis="6-31g", active_space=(8, 6))
    with pytest.raises(qshard.InputError, match="together with the geometry"):
        chemistry.exact_energy(chosen_late.with_target(1, "A1g"))


def test_a_pi_radical_keeps_its_hartree_fock_orbitals():
    field = field_of("O 0 0 0; H 0 0 0.97", basis="6-31g", spin=1, symmetry="C2v")
    options = {"basis": "6-31g", "spin": 1, "active_space": (5, 4)}
    wanted = mcscf.CASCI(field, 4, 5).kernel()[0]
    options["irrep"] = {2: "E1x", 3: "E1y"}[field.get_wfnsym()]
    molecule = qshard.load_molecule(field.mol.atom, **options)
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-5)


def test_a_run_refuses_an_irrep_of_another_group_with_the_same_number(tmp_path):
    delta, sigma = (
        qshard.load_molecule(NITROGEN, active_space=(6, 6), irrep=name) for name in ("B1u", "A1u")
    )
    first = solved(delta, tmp_path, steps=2)
    assert solved(delta, tmp_path).energy == first.energy
    with pytest.raises(qshard.InputError, match="another molecule, state"):
        solved(sigma, tmp_path)


def test_ccsd_t_is_no_yardstick_for_sigma_from_a_half_filled_pi_shell(tmp_path):
    options = {"spin": 2, "active_space": (4, 4), "multiplicity": 1, "irrep": "A1"}
    found = solved(qshard.load_molecule("N 0 0 0; H 0 0 1.04", **options), tmp_path, exact=False)
    assert found.converged and found.ccsd_t_energy is None
    closed = qshard.load_molecule(NITROGEN, active_space=(6, 6), irrep="A1g")
    assert yardsticks.yardstick(closed, False).ccsd_t_energy is not None


def test_ccsd_t_of_a_spin_with_no_empty_orbital():
    molecule = qshard.load_molecule(
        "Fe 0 0 0", basis="6-31g", charge=2, spin=4, active_space=(6, 5)
    )
    exact = chemistry.exact_energy(molecule)
    assert chemistry.ccsd_t_energy(molecule) == pytest.approx(exact, abs=1e-6)


@pytest.mark.parametrize("exact", [True, False])
def test_a_yardstick_that_fails_does_not_cost_the_result(exact, tmp_path, monkeypatch, caplog):
    def broken(_):
        raise np.linalg.LinAlgError("Singular matrix")

    monkeypatch.setattr(yardsticks, "target_energy", broken)
    monkeypatch.setattr(yardsticks, "_ccsd_t", broken)
    found = solved("lih", tmp_path, exact=exact)
    assert found.converged and found.error is None and "Singular" in caplog.text


@pytest.mark.parametrize(
    "atoms", ["N 0 0 0; N 0 0 2", "C 0 0 0; C 0 0 1.25", "B 0 0 0; N 0 0 1.28"]
)
@pytest.mark.parametrize("is_sorted_by_irrep", [False, True])
def test_both_spins_get_the_same_active_space_of_a_file(atoms, is_sorted_by_irrep, tmp_path):
    field = field_of(atoms, basis="6-31g", symmetry=True)
    cas = mcscf.casci.CASCI(field, 4, 4)
    order = np.argsort(field.get_orbsym() * is_sorted_by_irrep, kind="stable")
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), np.array(field.mo_coeff)[:, order])
    listed = np.argsort(order)[cas.ncore : cas.ncore + 4].tolist()
    for choice in {"active_space": (4, 4)}, {"orbitals": listed}:
        molecule = qshard.load_molecule(tmp_path / "FCIDUMP", multiplicity=1, **choice)
        assert chemistry.exact_energy(molecule) == pytest.approx(levels_of(cas, 1)[0], abs=1e-6)


def test_a_singly_filled_orbital_is_not_frozen_for_one_spin():
    with pytest.raises(qshard.InputError, match="singly occupied"):
        qshard.load_molecule("hubbard 4", active_space=(2, 2))


@pytest.mark.parametrize("molpro_orbsym", [False, True])
def test_the_constant_isym_of_pyscf_does_not_choose_the_state(molpro_orbsym, tmp_path):
    field = field_of("C 0 0 0.67; C 0 0 -0.67; H 0 0.92 1.23; H 0 -0.92 1.23; H 0 0.92 -1.23; "
                     "H 0 -0.92 -1.23", symmetry=True, spin=2)  # fmt: skip
    for cas in mcscf.CASCI(field, 2, 2), mcscf.CASCI(field, 4, 4):
        fcidump.from_mcscf(cas.run(), str(tmp_path / "FCIDUMP"), molpro_orbsym=molpro_orbsym)
        molecule = qshard.load_molecule(tmp_path / "FCIDUMP")
        if cas.ncas == 4:  # Only this space has a totally symmetric triplet.
            with pytest.raises(qshard.InputError, match="ISYM=1"):
                chemistry.exact_energy(molecule)
            molecule = molecule.with_target(irrep=5 if molpro_orbsym else 8)
        assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-7)


@pytest.mark.parametrize("symmetry", [False, True])
def test_a_cas_object_has_the_spin_of_its_solver(symmetry):
    cas = mcscf.CASCI(field_of(WATER, symmetry=symmetry), 4, 4)
    cas.fcisolver.spin, cas.fcisolver.wfnsym = 2, "B1" if symmetry else None
    for each in qshard.load_molecule(cas.run()), qshard.load_molecule(cas.fix_spin_(ss=2)):
        assert each.electrons == (3, 1)
        assert chemistry.exact_energy(each) == pytest.approx(cas.e_tot, abs=1e-7)


def test_a_solver_for_singlets_chooses_the_singlet():
    cas = mcscf.CASCI(field_of(METHYLENE), 4, 4)
    cas.fcisolver = fci.direct_spin0.FCI()
    found = chemistry.exact_energy(qshard.load_molecule(cas.run()))
    assert found == pytest.approx(cas.e_tot, abs=1e-7) and found > levels_of(cas, 3)[0]


def test_the_keywords_of_kernel_are_used_or_refused():
    cas = mcscf.CASCI(field_of(WATER, symmetry=True), 4, 4).run()
    integrals, orbsym = (cas.get_h1eff()[0], cas.get_h2eff(), 4, 4), cas.fcisolver.orbsym
    own = fci.direct_spin1_symm.FCI(cas.mol)
    excited = own.kernel(*integrals, orbsym=orbsym, wfnsym="B1")[1]
    with FciSolver() as solver:
        solver.mol = cas.mol
        for wishes in {"wfnsym": "B1", "tol": 1e-9}, {}, {"ci0": np.array(excited)}:
            wanted = fci.direct_spin1_symm.FCI(cas.mol).kernel(*integrals, orbsym=orbsym, **wishes)
            found = solver.kernel(*integrals, orbsym=orbsym, **wishes)
            assert found[0] == pytest.approx(wanted[0], abs=2e-5)
        for wishes in {"nroots": 33}, {"spin": 2}:
            with pytest.raises(qshard.InputError, match=r"from 1 to 32 states|keyword 'spin'"):
                solver.kernel(*integrals, **wishes)


def test_a_charge_or_spin_of_zero_is_a_wish_too(tmp_path):
    cation = field_of("Li 0 0 0; H 0 0 1.6", charge=1, spin=1)
    fcidump.from_scf(cation, str(tmp_path / "FCIDUMP"))
    for source in cation, cation.mol, tmp_path / "FCIDUMP":
        for wish in {"charge": 0}, {"spin": 0}:
            with pytest.raises(qshard.InputError, match="already has its"):
                qshard.load_molecule(source, **wish)
    assert qshard.load_molecule(cation, charge=1, spin=1).electrons == (2, 1)
    assert qshard.load_molecule("lih", charge=0, spin=0).electrons == (2, 2)


def test_a_run_refuses_another_warm_start_of_the_same_name(tmp_path):
    rough, fine = tmp_path / "rough" / "1.6", tmp_path / "fine" / "1.6"
    with qshard.Connection() as cluster:
        options = {"exact": True, "threads": 1, "cluster": cluster}
        qshard.solve("lih", run=rough, steps=2, **options)
        qshard.solve("lih", run=fine, steps=6, **options)
        options |= {"run": tmp_path / "run", "steps": 1}
        first = qshard.solve("lih", warm_start=rough, **options).energy
        assert qshard.solve("lih", warm_start=rough, **options).energy == first
        qshard.resume(rough, steps=4, cluster=cluster)
        for changed in fine, rough:
            with pytest.raises(qshard.InputError, match="has another"):
                qshard.solve("lih", warm_start=changed, **options)
        assert qshard.solve("lih", **options).energy == first


def test_an_isym_that_cannot_be_applied_is_refused(tmp_path):
    text = qshard.formats.write_fcidump(qshard.load_molecule("lih"))
    (tmp_path / "FCIDUMP").write_text(text.replace("&END", "ISYM=2 /"))
    with pytest.raises(qshard.InputError, match=r"ISYM=2.*--occupied"):
        solved(tmp_path / "FCIDUMP", tmp_path)


def test_the_solver_doubts_a_state_if_its_survey_missed_a_lower_one(monkeypatch):
    spaces = survey.spaces_of
    monkeypatch.setattr(survey, "spaces_of", lambda *each: [*spaces(*each)][1:2])
    cas = mcscf.CASCI(field_of(WATER, basis="6-31g"), 7, 6)
    with FciSolver() as cas.fcisolver:
        cas.fix_spin_(ss=0).kernel()
    assert not cas.converged and "above the exact one" in cas.ci.doubt


@pytest.mark.parametrize("stored", [-7.7, -8.0])
def test_an_exact_energy_that_an_earlier_release_stored_is_computed_again(
    stored, tmp_path, monkeypatch
):
    with monkeypatch.context() as earlier:
        earlier.setattr(ChemistryNotes, "remark", f"full CI energy: {stored}")
        solved("lih", tmp_path, steps=2)
    exact = chemistry.exact_energy(qshard.load_molecule("lih"))
    assert solved("lih", tmp_path).exact_energy == pytest.approx(exact, abs=1e-9)


@pytest.mark.parametrize("reorder", [True, False])
def test_the_density_matrix_has_the_order_that_is_asked_for(reorder):
    cas = mcscf.CASCI(field_of(WATER), 4, 4)
    with FciSolver() as cas.fcisolver:
        cas.kernel()
    wanted = fci.direct_spin1.make_rdm12(np.array(cas.ci), 4, 4, reorder=reorder)[1]
    for state in cas.ci, cas.ci.state:
        found = cas.fcisolver.make_rdm2(state, 4, (2, 2), reorder=reorder)
        assert found == pytest.approx(wanted, abs=1e-10)


def test_the_determinant_that_is_found_for_a_symmetric_mole_chooses_no_state(tmp_path):
    wanted = sum(fci.FCI(field_of(name, spin=k)).kernel()[0] for name, k in (("O", 2), ("H", 1)))
    found = solved(gto.M(atom="O 0 0 0; H 0 0 10", spin=1, symmetry=True, verbose=0), tmp_path)
    assert found.converged and found.exact_energy == pytest.approx(wanted, abs=1e-6)


def test_halves_of_two_pairs_make_no_excited_sigma_state_but_serve_the_ground_state():
    field = field_of(NITROGEN, symmetry=True)
    halves = [k for k, irrep in enumerate(field.get_orbsym()) if irrep in (2, 7)]
    ground = qshard.load_molecule(field, orbitals=halves, irrep="A1g")
    assert chemistry.exact_energy(ground) < field.e_tot - 0.01
    with pytest.raises(qshard.InputError, match="degenerate pair"):
        chemistry.exact_energy(ground.with_target(1, "A1u"))


def test_solve_does_not_call_an_excited_stationary_start_converged(tmp_path):
    field = field_of("H 0 0 0; H 0 0 1.5")
    highest = fci.FCI(field).kernel(nroots=4)[1][3]
    found = solved(field, tmp_path, determinants={"20": highest[0, 0], "02": highest[1, 1]})
    assert found.converged == (found.error < 1.6e-3)
    assert found.exact_energy == pytest.approx(fci.FCI(field).kernel()[0], abs=1e-8)


def test_stored_determinants_go_on_choosing_the_symmetry(tmp_path):
    water = qshard.load_molecule(WATER, active_space=(4, 4))
    first = solved(water, tmp_path, determinants={"2ab0": 0.7071, "2ba0": 0.7071}, exact=False)
    again = solved(water, tmp_path, exact=True)
    assert first.energy > chemistry.exact_energy(water) + 0.3
    assert again.converged and again.exact_energy == pytest.approx(first.energy, abs=1.6e-3)


def test_a_run_that_took_the_constant_isym_for_a_wish_goes_on(tmp_path, monkeypatch):
    path = tmp_path / "FCIDUMP"
    field = field_of("Be 0 0 0; H 0 0 1.34", spin=1, symmetry=True)
    fcidump.from_scf(field, str(path), molpro_orbsym=True)
    stored = ChemistryNotes.stored
    with monkeypatch.context() as earlier:
        earlier.setattr(
            ChemistryNotes, "stored", lambda x: stored(replace(x, is_judged_as_asked=False))
        )
        solved(qshard.load_molecule(path, irrep=1), tmp_path, steps=2)
    assert solved(path, tmp_path, steps=4).status.step == 4


@pytest.mark.parametrize(
    ("atoms", "differs"),
    [("Be 0 0 0; H 0 0 1.3", False), ("N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", True)],
)
def test_a_constant_isym_is_refused_where_it_would_choose_another_state(atoms, differs, tmp_path):
    field = field_of(atoms, spin=1, symmetry=True)
    fcidump.from_scf(field, str(tmp_path / "FCIDUMP"), molpro_orbsym=True)
    if differs:
        with pytest.raises(qshard.InputError, match=r"ISYM=1.*--irrep 1"):
            solved(tmp_path / "FCIDUMP", tmp_path)
    else:
        assert solved(tmp_path / "FCIDUMP", tmp_path).converged
