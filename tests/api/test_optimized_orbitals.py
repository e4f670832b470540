"""`solve(optimize_orbitals=True)` against PySCF's CASSCF, and what it refuses."""

import pickle

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose
from pyscf import gto, mcscf, mrpt, scf
from pyscf.tools import fcidump

import qshard
from qshard.api import relaxation
from qshard.chemistry import active_irreps
from qshard.chemistry.pyscf_import import single_threaded_pyscf

LIH = "Li 0.1 0.2 0; H 1.0 1.2 1.1"
WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
METHYLENE = "C 0 0 0.1; H 0 0.99 -0.33; H 0 -0.99 -0.33"


@pytest.fixture(autouse=True)
def one_thread():
    with single_threaded_pyscf("these tests"):
        yield


def mean_field(atom, basis="6-31g", change=lambda field: field, **keywords):
    system = gto.M(atom=atom, basis=basis, verbose=0, **keywords)
    return change(scf.RHF(system)).run(conv_tol=1e-12)


def solve(source, space, run, cluster, **options):
    molecule = qshard.load_molecule(source, active_space=space)
    options = {"optimize_orbitals": True, **options}
    return qshard.solve(molecule, run=run, cluster=cluster, **options)


def casscf(field, space):
    return mcscf.CASSCF(field, space[1], space[0]).run(conv_tol=1e-11)


@pytest.fixture(scope="module")
def lih(tmp_path_factory, cluster):
    field, run = mean_field(LIH, symmetry=True), tmp_path_factory.mktemp("lih")
    return field, run, solve(field, (2, 2), run, cluster)


@pytest.mark.parametrize(
    ("system", "space", "ansatz"),
    [
        ({"atom": LIH}, (2, 2), "adapt"),
        ({"atom": LIH, "symmetry": True}, (2, 5), {"name": "uccsd", "spin_order": "blocked"}),
        ({"atom": METHYLENE, "spin": 2, "symmetry": True}, (6, 6), "adapt"),
        ({"atom": METHYLENE, "spin": 2}, (2, 2), "uccsd"),
        ({"atom": LIH, "spin": 1, "charge": 1}, (1, 3), "uccsd"),
        (
            {"atom": "Na 0 0 0; H 0 0 2", "basis": "lanl2dz", "ecp": {"Na": "lanl2dz"}},
            (2, 2),
            "uccsd",
        ),
    ],
)
def test_energy_dipole_and_gradient_are_those_of_casscf(system, space, ansatz, tmp_path, cluster):
    field = mean_field(**system)
    found, cas = solve(field, space, tmp_path, cluster, ansatz=ansatz), casscf(field, space)
    assert found.converged
    assert -1e-8 < found.energy - cas.e_tot < 1e-4
    assert_allclose(found.exact_energy, cas.e_tot, rtol=0, atol=1e-6)
    assert_allclose(found.energy, found.status.energy, rtol=0, atol=1e-10)
    dipole = field.dip_moment(dm=cas.make_rdm1(), unit="AU", verbose=0)
    assert_allclose(found.dipole_au, dipole, rtol=0, atol=1e-3)
    assert_allclose(found.nuclear_gradient, cas.nuc_grad_method().kernel(), rtol=0, atol=1e-4)


@pytest.mark.parametrize("ansatz", ["uccsd", "adapt"])
@pytest.mark.parametrize("is_adapted", [True, False])
def test_a_circuit_and_its_orbitals_keep_the_same_symmetry(
    ansatz, is_adapted, tmp_path, cluster, monkeypatch
):
    """Water's orbitals gain 37 mHa if they fall out of C2v, which rounding is enough to start."""
    monkeypatch.setattr(active_irreps, "has_pyscf", lambda: False)
    field = mean_field(WATER)
    if not is_adapted:  # No active integral shows this mixture of empty orbitals.
        turn = np.linalg.qr(np.random.default_rng(0).normal(size=(6, 6)))[0]
        field.mo_coeff[:, 7:] = field.mo_coeff[:, 7:] @ turn
    found = solve(field, (4, 4), tmp_path, cluster, ansatz=ansatz)
    assert found.converged and found.error < 1e-4
    if is_adapted:
        symmetric = casscf(mean_field(WATER, symmetry=True), (4, 4))
        assert found.energy == pytest.approx(symmetric.e_tot, abs=1e-5)


def test_orbitals_keep_an_unasked_point_group_where_leaving_it_gains_nothing(tmp_path, cluster):
    """Without it, ADAPT-VQE loses an active orbital of N2, and ends 36 mHa higher."""
    field = mean_field("N 0 0 0; N 0 0 1.1")
    found = solve(field, (6, 6), tmp_path, cluster, ansatz="adapt")
    assert found.energy == pytest.approx(casscf(field, (6, 6)).e_tot, abs=5e-4)


@pytest.mark.parametrize(
    ("atoms", "ansatz"),
    [(WATER, "uccsd"), ("S 0 0 0.103; H 0 0.9616 -0.8239; H 0 -0.9616 -0.8239", "adapt")],
)
def test_an_unasked_point_group_does_not_hold_orbitals_at_a_saddle(
    atoms, ansatz, tmp_path, cluster
):
    cas = mcscf.CASSCF(mean_field(atoms, symmetry=True), 4, 4)
    core = {"A1": 2, "B1": 1} if atoms == WATER else {"A1": 4, "B1": 2, "B2": 1}
    cas.run(cas.sort_mo_by_irrep({"A1": 2, "B2": 2}, core), conv_tol=1e-11)
    found = solve(mean_field(atoms), (4, 4), tmp_path, cluster, ansatz=ansatz)
    assert found.converged and found.energy == pytest.approx(cas.e_tot, abs=1e-4, rel=0)
    dipole = cas._scf.dip_moment(dm=cas.make_rdm1(), unit="AU", verbose=0)
    assert_allclose(found.dipole_au, dipole, rtol=0, atol=1e-3)
    assert_allclose(found.nuclear_gradient, cas.nuc_grad_method().kernel(), rtol=0, atol=1e-4)


def test_a_run_whose_orbitals_changed_places_goes_on_with_them(tmp_path, cluster, monkeypatch):
    field, path = mean_field(WATER, "sto-3g"), tmp_path / "FCIDUMP"
    fcidump.from_scf(field, str(path))
    whole = solve(path, (4, 4), tmp_path / "whole", cluster)
    assert whole.energy < casscf(mean_field(WATER, "sto-3g", symmetry=True), (4, 4)).e_tot - 0.03
    solve(path, (4, 4), tmp_path / "parts", cluster, steps=2)
    monkeypatch.delattr(relaxation, "stable_order")
    assert solve(path, (4, 4), tmp_path / "parts", cluster, steps=200).energy == whole.energy


def test_a_run_of_an_earlier_release_keeps_its_orbitals_in_their_places(
    tmp_path, cluster, monkeypatch
):
    field = mean_field(WATER, "sto-3g")
    with monkeypatch.context() as earlier:
        earlier.setattr(relaxation, "ORBITAL_ORDER", "unknown")
        earlier.setattr(active_irreps, "has_pyscf", lambda: False)
        before = solve(field, (4, 4), tmp_path, cluster).energy
    assert solve(field, (4, 4), tmp_path, cluster).energy == before


def test_orbitals_without_labels_keep_an_irrep_that_is_asked_for(tmp_path, cluster):
    """With a Pi orbital in place of the empty one, the second state would be far lower."""
    mole = gto.M(atom="B 0 0 0; H 0 0 1.23", symmetry=True, verbose=0)
    fields = scf.hf.RHF(mole).run(), scf.RHF(mole).run()
    plain, labelled = (
        qshard.solve(
            qshard.load_molecule(field, orbitals=[2, 5], irrep="A1"),
            run=tmp_path / type(field).__name__,
            states=2,
            optimize_orbitals=True,
            cluster=cluster,
        )
        for field in fields
    )
    assert plain.converged and labelled.converged
    assert_allclose(plain.energies, labelled.energies, rtol=0, atol=1e-5)


def test_orbitals_do_not_choose_between_two_mirror_images(tmp_path, cluster):
    """Two electrons of water would be 8 mHa lower in either bond."""
    found = solve(mean_field(WATER), (2, 2), tmp_path, cluster)
    cas = mcscf.CASSCF(mean_field(WATER, symmetry=True), 2, 2)
    cas.run(cas.sort_mo_by_irrep({"A1": 2}, {"A1": 2, "B1": 1, "B2": 1}), conv_tol=1e-11)
    assert found.energy == pytest.approx(cas.e_tot, abs=1e-5, rel=0)
    assert_allclose(found.dipole_au[:2], 0, atol=1e-8)


def test_an_unasked_point_group_does_not_hold_nine_orbitals_at_a_saddle(tmp_path, cluster):
    """The symmetric CASSCF of these 15,876 determinants bounds every circuit in its orbitals."""
    atoms = "C 0 0 0; O 0 0 1.13"
    found = solve(mean_field(atoms), (10, 9), tmp_path, cluster)
    assert found.energy < casscf(mean_field(atoms, symmetry="C2v"), (10, 9)).e_tot - 0.005


def test_an_unasked_point_group_does_not_hold_a_large_space_either(tmp_path, cluster, monkeypatch):
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: False)
    found = solve(mean_field(WATER), (4, 4), tmp_path, cluster)
    assert found.energy < casscf(mean_field(WATER, symmetry=True), (4, 4)).e_tot - 0.03


def test_orbitals_that_leave_the_point_group_are_judged_without_it(tmp_path, cluster):
    field = mean_field(WATER, symmetry=True)
    found = solve(field, (4, 4), tmp_path, cluster, ansatz="givens", steps=2)
    matrices = qshard.analyze(run=tmp_path, density_matrices=True, cluster=cluster)
    cas = mcscf.CASCI(mean_field(WATER), 4, 4).fix_spin_(ss=0)
    wanted = cas.kernel(np.array(matrices.orbital_basis.mo_coeff))[0]
    assert_allclose(found.exact_energy, wanted, rtol=0, atol=1e-10)


def test_a_parity_that_only_the_circuit_keeps_is_not_stored(tmp_path, cluster):
    field, ansatz = mean_field("N 0 0 0; N 0 0 1.3", symmetry=True), {"threshold": 0.05}
    irrep, sector = (
        solve(field, (6, 6), tmp_path / storage, cluster, ansatz=ansatz, steps=2, storage=storage)
        for storage in ("irrep", "sector")
    )
    assert irrep.status.energy == pytest.approx(sector.status.energy, abs=1e-10)


def test_adapt_relaxes_orbitals_for_which_the_pool_promises_nothing(tmp_path, cluster):
    field = mean_field("Li 0 0 0; H 0 0 2.2", "aug-cc-pvdz", symmetry=True)
    found = solve(field, (2, 5), tmp_path, cluster, ansatz="adapt")
    assert found.energy < -7.9930594  # PySCF's CASSCF from the same orbitals.


def test_a_stored_run_becomes_a_casscf_object_for_nevpt2(lih, cluster):
    field, run, found = lih
    cas = qshard.to_casscf(run, cluster=cluster)
    assert cas.converged
    assert_allclose(cas.mo_coeff[:, :3], found.mo_coeff, rtol=0, atol=1e-12)
    one_body, constant = cas.get_h1eff()
    energy = constant + cas.fcisolver.energy(one_body, cas.get_h2eff(), cas.ci, 2, (1, 1))
    assert_allclose([energy, cas.e_tot], found.energy, rtol=0, atol=1e-10)
    wanted = mrpt.NEVPT(casscf(field, (2, 2))).kernel()
    assert_allclose(mrpt.NEVPT(cas).kernel(), wanted, rtol=0, atol=1e-6)
    with pytest.raises(qshard.RefusedError, match="needs the whole CI vector"):
        mrpt.NEVPT(qshard.to_casscf(run, max_memory=1e-4, cluster=cluster)).kernel()


def test_a_run_that_goes_on_is_judged_in_its_new_orbitals(lih, tmp_path, cluster):
    field, run, whole = lih
    early = solve(field, (2, 2), tmp_path, cluster, steps=1)
    assert early.nuclear_gradient is None
    assert early.exact_energy > whole.exact_energy + 1e-6
    with pytest.raises(qshard.InputError, match="different orbitals"):
        qshard.overlap(run, tmp_path, cluster=cluster)
    late = solve(field, (2, 2), tmp_path, cluster, steps=200, optimize_orbitals=None)
    assert late.status.manifest["orbitals"] == whole.status.manifest["orbitals"]
    assert late.status.params.tobytes() == whole.status.params.tobytes()
    assert_allclose(late.exact_energy, whole.exact_energy, rtol=0, atol=1e-9)


def test_a_run_is_not_taken_for_another_question(lih, cluster):
    field, run, _ = lih
    with pytest.raises(qshard.InputError, match="started with --optimize-orbitals"):
        solve(field, (2, 2), run, cluster, optimize_orbitals=False)
    moved = field.copy().reset(field.mol.set_geom_("Li 0.1 0.2 1; H 1.0 1.2 2.1", inplace=False))
    with pytest.raises(qshard.InputError, match="other positions"):
        solve(moved, (2, 2), run, cluster)


def test_an_fcidump_relaxes_among_its_own_orbitals(lih, tmp_path, cluster):
    field, _, wanted = lih
    fcidump.from_scf(field, str(tmp_path / "FCIDUMP"))
    found = solve(tmp_path / "FCIDUMP", (2, 2), tmp_path / "run", cluster)
    assert found.converged and found.nuclear_gradient is None and found.dipole_au is None
    cas = mcscf.CASCI(scf.RHF(field.mol.copy().build(symmetry=False)), 2, 2)
    energy = cas.set(canonicalization=False).kernel(field.mo_coeff @ found.mo_coeff)[0]
    assert_allclose([found.energy, energy], wanted.energy, rtol=0, atol=1e-8)


@pytest.mark.parametrize("change", [lambda field: field.density_fit("weigend"), scf.sfx2c1e])
def test_another_hamiltonian_has_a_gradient_only_with_its_mean_field(change, tmp_path, cluster):
    field = mean_field(LIH, change=change)
    found, cas = solve(field, (2, 2), tmp_path, cluster), casscf(field, (2, 2))
    assert_allclose(found.energy, cas.e_tot, rtol=0, atol=1e-8)
    assert found.nuclear_gradient is None
    gradient = qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)
    assert_allclose(gradient, cas.nuc_grad_method().kernel(), rtol=0, atol=3e-6)


@pytest.mark.parametrize(
    "options",
    [
        {"ansatz": "lucj", "penalties": {"spin_squared": 0.3, "number": 1.0}},
        {"optimizer": "spsa"},
        {"optimizer": "adam", "ansatz": "givens"},
    ],
)
def test_a_step_has_the_energy_of_its_stored_orbitals(options, tmp_path, cluster):
    field = mean_field(LIH)
    found = solve(field, (4, 4), tmp_path, cluster, steps=6, **options)
    matrices = qshard.analyze(run=tmp_path, density_matrices=True, cluster=cluster)
    cas = mcscf.CASCI(field, 4, 4).set(mo_coeff=matrices.orbital_basis.mo_coeff)
    terms = qshard.load_molecule(cas)
    energy = terms.constant + np.sum(terms.one_body[0] * matrices.one_rdm)
    energy += np.sum(terms.two_body[0] * matrices.two_rdm) / 2
    penalty = 0.3 * found.spin_contamination * ("penalties" in options)
    assert_allclose([found.energy, found.status.energy - penalty], energy, rtol=0, atol=1e-10)


def changed(field):
    molecule = qshard.load_molecule(field, active_space=(2, 2))
    return replace(molecule, one_body=1.01 * molecule.one_body)


def pickled(field):
    return pickle.loads(pickle.dumps(qshard.load_molecule(field, active_space=(2, 2))))


@pytest.mark.parametrize(
    ("source", "options", "cause"),
    [
        (lambda field: "hubbard 2x2 u=4", {}, "a lattice has sites"),
        (lambda field: field.mol.copy().build(spin=2).UHF().run(), {}, "same for both spins"),
        (lambda field: field.mol.RHF().PCM().run(), {}, "solvent"),
        (lambda field: mcscf.CASSCF(field, 2, 2, frozen=[0]), {}, "no `frozen`"),
        (changed, {}, "from those of its source"),
        (pickled, {}, "was pickled"),
        (lambda field: field, {"storage": "full"}, "with full storage"),
        (lambda field: field, {"ansatz": "hardware-efficient"}, "keeps each spin's electrons"),
    ],
)
def test_what_cannot_relax_is_refused_before_it_starts(source, options, cause, tmp_path, cluster):
    with pytest.raises(qshard.InputError, match=cause):
        solve(source(mean_field(LIH, "sto-3g")), None, tmp_path / "run", cluster, **options)
    assert not (tmp_path / "run").exists()


def test_too_many_integrals_are_refused(lih, tmp_path, cluster, monkeypatch):
    monkeypatch.setattr(relaxation, "MOST_INTEGRAL_BYTES", 1000)
    with pytest.raises(qshard.RefusedError, match="to optimise 11 orbitals of 3 irreps"):
        solve(lih[0], (2, 2), tmp_path, cluster)
