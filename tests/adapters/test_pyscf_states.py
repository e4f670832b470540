"""`FciSolver` reaches the state that PySCF's attributes ask for, and gives PySCF a CI matrix."""

import numpy as np
import pytest
from pyscf import fci, gto, mcscf, mrpt

import qshard
from qshard.adapters.pyscf import FciSolver, TrainedState

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"


@pytest.fixture(scope="module", params=["on ranks", "in this process"])
def cluster(request):
    with qshard.Connection() as connection:
        yield connection if request.param == "on ranks" else None


def pair_of(atoms, orbitals, electrons, solver, kind=mcscf.CASCI, **options):
    field = gto.M(atom=atoms, basis="6-31g", verbose=0, **options).RHF().run(conv_tol=1e-11)
    own, inside = (kind(field, orbitals, electrons) for _ in range(2))
    inside.fcisolver = solver
    return own, inside


@pytest.mark.parametrize(
    ("atoms", "size", "group", "wfnsym", "ss"),
    [
        (WATER, (4, 4), True, "B1", 0),
        (WATER, (4, 4), True, 2, None),
        (WATER, (4, 4), True, "B2", 2),
        ("N 0 0 0; N 0 0 1.2", (4, 4), "D2", "B1", 0),
        ("N 0 0 0; H 0 0 1.04", (4, 4), True, "A1", 0),
        ("N 0 0 0; H 0 0 1.04", (4, 4), True, "E2x", 0),
        ("N 0 0 0; H 0 0 1.04", (4, 4), True, "E1y", 2),
    ],
)
def test_wfnsym_and_fix_spin_choose_the_state(atoms, size, group, wfnsym, ss, cluster):
    spin = 2 * ("H 0 0 1.04" in atoms)
    solver = FciSolver(cluster=cluster, ranks=1)
    own, inside = pair_of(atoms, size[0], (2, 2), solver, symmetry=group, spin=spin)
    for each in own, inside:
        each.fcisolver.wfnsym = wfnsym
        (each if ss is None else each.fix_spin_(1.0, ss)).run()
    assert inside.converged and inside.e_tot == pytest.approx(own.e_tot, abs=1e-5)
    assert abs(np.vdot(inside.ci, own.ci)) == pytest.approx(1, abs=1e-4)


@pytest.mark.parametrize("max_memory", [4000, 0])
def test_with_no_target_a_triplet_is_found_among_equal_spins(max_memory, cluster):
    solver = FciSolver(cluster=cluster, ranks=1).set(max_memory=max_memory)
    own, inside = (each.run() for each in pair_of("N 0 0 0; H 0 0 1.04", 4, (2, 2), solver, spin=2))
    assert isinstance(inside.ci, np.ndarray if max_memory else TrainedState)
    assert inside.e_tot == pytest.approx(own.e_tot, abs=1e-5)
    assert solver.spin_square(inside.ci, 4, (2, 2))[1] == pytest.approx(3, abs=1e-3)
    np.testing.assert_allclose(inside.make_rdm1s(), own.make_rdm1s(), atol=2e-3)
    assert abs(np.vdot(solver.ci_matrix(inside.ci), own.ci)) == pytest.approx(1, abs=1e-4)


def test_a_plateau_is_left_or_else_reported(cluster, caplog):
    """All of the pool's slopes nearly vanish 0.2 mHa above this state."""
    atoms, options = "N 0 0 0; N 0 0 1.12", {"cluster": cluster, "ranks": 1}
    own, inside = (x.run() for x in pair_of(atoms, 6, 6, FciSolver(**options), symmetry="D2h"))
    assert inside.converged and inside.e_tot == pytest.approx(own.e_tot, abs=1e-5)
    assert "not converged" not in caplog.text
    short = pair_of(atoms, 6, 6, FciSolver({"pool_gain": 1e-4}, **options), symmetry="D2h")[1].run()
    assert not short.converged and "mHa too high" in caplog.text


def test_a_local_minimum_is_left_from_a_perturbed_start(cluster):
    """There only the excitation of all four electrons would lower the energy."""
    atoms = "C 0 0 .7; C 0 0 -.7; H 0 0 1.76; H 0 0 -1.76"
    solver = FciSolver(cluster=cluster, ranks=1)
    own, inside = (each.run() for each in pair_of(atoms, 4, 4, solver, symmetry=True))
    assert inside.converged and inside.e_tot == pytest.approx(own.e_tot, abs=1e-5)


def test_without_an_exact_energy_the_variance_is_the_evidence(cluster, monkeypatch):
    monkeypatch.setattr("qshard.chemistry.states.survey.FULL_CI_DETERMINANTS", 0)
    monkeypatch.setattr("qshard.chemistry.states.survey.SIZES", (2, 3, 4))
    atoms, options = "H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3", {"cluster": cluster, "ranks": 1}
    own, inside = (each.run() for each in pair_of(atoms, 5, 4, FciSolver(**options)))
    assert inside.converged and inside.e_tot == pytest.approx(own.e_tot, abs=1e-4)
    short = pair_of(atoms, 5, 4, FciSolver({"max_angles": 12}, **options))[1].run()
    assert not short.converged and "variance" in short.ci.doubt


def test_a_scan_that_lowers_the_symmetry_gets_the_excitations_that_this_allows(cluster):
    solver = FciSolver("uccsd", cluster=cluster, ranks=1)
    scanners = [each.as_scanner() for each in pair_of("H 0 0 0; H 0 0 1", 4, 2, solver)]
    for atoms in "H 0 0 0; H 0 0 1", "H 0 0 0; H 0 0 1.1":
        assert scanners[1](atoms) == pytest.approx(scanners[0](atoms), abs=1e-7)
    own, inside = pair_of("H 0 0 0; H 0 0 1.1", 4, 2, solver)
    field = own.mol.intor("int1e_r")[2] * 0.05 + own.get_hcore()
    for each in own, inside:
        each.get_hcore = lambda *_: field
    assert inside.kernel()[0] == pytest.approx(own.kernel()[0], abs=1e-7)


def test_a_scan_follows_a_crossing_of_two_spins(cluster):
    def methylene(y, z):
        return f"C 0 0 0; H 0 {y} {z}; H 0 {-y} {z}"

    solver = FciSolver(cluster=cluster, ranks=1)
    own, inside = pair_of(methylene(0.6, 1.0), 2, 2, solver)
    scanner, spins = inside.as_scanner(), []
    for atoms in methylene(0.6, 1.0), methylene(1.05, 0.3):
        found = scanner(atoms)
        own = pair_of(atoms, 2, 2, solver)[0]
        assert found == pytest.approx(own.kernel()[0], abs=1e-5)
        spins.append(round(fci.spin_square(scanner.ci, 2, 2)[1]))
    assert spins == [1, 3]


USES = {
    "NEVPT2": (mcscf.CASCI, lambda cas: mrpt.NEVPT(cas.run()).kernel()),
    "spin_square": (mcscf.CASCI, lambda cas: mcscf.spin_square(cas.run())[0]),
    "solvent": (mcscf.CASCI, lambda cas: cas.ddCOSMO().kernel()[0]),
    "newton": (mcscf.CASSCF, lambda cas: cas.newton().kernel()[0]),
    "checkpoint": (mcscf.CASSCF, lambda cas: cas.run(chk_ci=True).e_tot),
    "as a source": (mcscf.CASCI, lambda cas: qshard.load_molecule(cas.PCM().run()).constant),
}


@pytest.mark.parametrize("name", USES)
def test_pyscfs_routines_take_the_state_as_their_own(name, cluster):
    kind, use = USES[name]
    solver = FciSolver(cluster=cluster, ranks=1)
    own, inside = pair_of("Li 0 0 0; H 0 0 2.2", 2, (1, 1), solver, kind)
    assert use(inside) == pytest.approx(use(own), abs=1e-5)


def test_a_state_keeps_its_irrep_when_orbitals_change_places(cluster):
    """The last circuit's excitations, and PySCF's `orbsym`, are then of other symmetries."""
    solver = FciSolver(cluster=cluster, ranks=1)
    own, inside = pair_of(WATER, 4, 4, solver, symmetry=True)
    for each in own, inside:
        each.fcisolver.wfnsym = "A2"
        each.run()
    swapped = np.array(inside.mo_coeff)
    swapped[:, [3, 4, 5, 6]] = swapped[:, [4, 3, 6, 5]]
    assert inside.kernel(swapped)[0] == pytest.approx(own.e_tot, abs=1e-5)


def test_a_symmetry_is_not_ignored_for_want_of_labels(cluster):
    inside = pair_of(WATER, 4, 4, FciSolver(cluster=cluster).set(wfnsym="B1"))[1]
    with pytest.raises(qshard.InputError, match="symmetry=True"):
        inside.run()


def test_ranks_and_this_process_find_the_same_circuit_and_orbitals():
    atoms = "H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3"
    with FciSolver() as here, FciSolver(ranks=2) as there:
        one, two = (pair_of(atoms, 3, 2, x, mcscf.CASSCF)[1].run() for x in (here, there))
    assert (one.ci.analysis.active_ranks, one.ci.circuit) == (0, two.ci.circuit)
    assert two.ci.analysis.active_ranks and one.e_tot == pytest.approx(two.e_tot, abs=1e-8)
    np.testing.assert_allclose(one.make_rdm1(), two.make_rdm1(), atol=1e-4, rtol=0)


@pytest.mark.parametrize("ansatz", ["adapt", {"spin_order": "blocked", "pool": "qubit-excitation"}])
@pytest.mark.parametrize("orbitals", [1, 2, 3])
def test_every_filling_of_a_few_orbitals_with_random_integrals(orbitals, ansatz):
    random = np.random.default_rng(orbitals)
    one, factors = random.normal(size=(orbitals,) * 2), random.normal(size=(4, orbitals, orbitals))
    one, factors = one + one.T, factors + factors.transpose(0, 2, 1)
    two = np.einsum("kpq,krs->pqrs", factors, factors) / 20
    for electrons in np.ndindex(orbitals + 1, orbitals + 1):
        if sum(electrons):
            solver, shape = FciSolver(ansatz), (orbitals, electrons)
            energy, ci = solver.kernel(one, two, *shape)
            wanted = fci.direct_spin1.kernel(one, two, *shape)[0]
            assert solver.converged and energy == pytest.approx(wanted, abs=1e-5)
            assert fci.direct_spin1.energy(one, two, ci, *shape) == pytest.approx(energy, abs=1e-3)
            matrices = fci.direct_spin1.make_rdm12(np.array(ci), *shape)
            np.testing.assert_allclose(solver.make_rdm12(ci, *shape)[1], matrices[1], atol=1e-2)


@pytest.mark.parametrize("options", [{"steps": 0}, {"steps": 2.5}, {"threads": -1}])
def test_bad_options_are_refused_though_no_ranks_would_read_them(options):
    with pytest.raises(qshard.InputError, match=next(iter(options))):
        FciSolver(**options).kernel(np.eye(2), np.ones((2,) * 4), 2, (1, 1))
