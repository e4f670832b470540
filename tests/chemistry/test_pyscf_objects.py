import numpy as np
import pyscf.pbc.gto
import pytest
from numpy.testing import assert_allclose
from pyscf import ao2mo, fci, gto, mcscf, qmmm, scf, sgx, solvent

from qshard import chemistry
from qshard.errors import InputError
from qshard.model import reference
from tests.support.molecules import hubbard_chain

load = chemistry.molecule_from_pyscf


def water(**options):
    atoms = "O 0 0 0.12; H 0 0.76 -0.47; H 0.02 -0.74 -0.48"
    return gto.M(atom=atoms, basis="6-31g", verbose=0, **options)


def cation():
    return water(charge=1, spin=1)


def cell():
    return pyscf.pbc.gto.M(
        atom="He 0 0 0; He 0.2 1 1.3; H 1.5 0 0; H 1.5 0 0.8",
        a=np.eye(3) * 3,
        basis="gth-dzv",
        pseudo="gth-pade",
        mesh=[15] * 3,
        verbose=0,
    )


def in_electric_field(field):
    operator = field.get_hcore() + 0.02 * field.mol.intor("int1e_r")[2]
    field.get_hcore = lambda *_: operator
    return field


def with_dispersion(field):
    field.do_disp, field.get_dispersion = lambda *_: True, lambda *_: -0.004
    return field


def close(found, expected, atol=1e-8):
    assert_allclose(found, expected, atol=atol, rtol=0)


HARTREE_FOCK = {
    "symmetry": lambda: water(symmetry=True).RHF(),
    "rohf": lambda: cation().ROHF(),
    "rohf with more beta": lambda: water(charge=1, spin=-1).ROHF(),
    "uhf": lambda: cation().UHF(),
    "fitted": lambda: water().RHF().density_fit(),
    "fitted uhf": lambda: cation().UHF().density_fit(),
    "second order": lambda: water().RHF().newton(),
    "fitted hessian": lambda: water().RHF().newton().density_fit(),
    "x2c": lambda: water().RHF().sfx2c1e(),
    "field": lambda: in_electric_field(water().RHF()),
    "point charges": lambda: qmmm.mm_charge(water().RHF(), [(0, 0, 3.0)], [0.5]),
    "dispersion": lambda: with_dispersion(water().RHF()),
    "pcm": lambda: cation().UHF().PCM(),
    "fitted pcm": lambda: water().RHF().density_fit().PCM(),
    "cosmo": lambda: cation().ROHF().ddCOSMO(),
    "frozen solvent": lambda: solvent.PCM(water().RHF(), dm=water().RHF().get_init_guess()),
    "cartesian": lambda: water(cart=True).RHF(),
    "cell": lambda: cell().RHF(),
    "cell without ewald": lambda: cell().UHF(exxdiv=None),
    "fitted cell": lambda: cell().RHF().density_fit(),
}


@pytest.mark.parametrize("make", HARTREE_FOCK.values(), ids=HARTREE_FOCK)
def test_the_reference_energy_is_the_mean_fields(make):
    field = make().run(conv_tol=1e-11)
    before = np.array(field.mo_coeff), field.e_tot
    for size in (field.mol.nelectron - 2, 6), (field.mol.nelectron, 6):
        close(chemistry.reference_energy(load(field, size)), field.e_tot, 1e-7)
    assert np.array_equal(before[0], field.mo_coeff) and before[1] == field.e_tot


@pytest.mark.parametrize(
    "make",
    [
        *map(HARTREE_FOCK.get, ["fitted", "x2c", "field", "point charges"]),
        lambda: water().RKS(xc="b3lyp"),
        lambda: scf.addons.smearing(water().RHF(), sigma=0.1),
    ],
)
def test_integrals_are_pyscfs_with_their_signs(make):
    field = make().run()
    field.mo_coeff = field.mo_coeff * np.resize([1, -1, -1], 13)
    space, molecule = mcscf.CASCI(field, 5, 6), load(field, (6, 5))
    one, constant = space.get_h1eff()
    close(molecule.constant, constant)
    close(molecule.one_body[0], one)
    close(molecule.two_body[0], ao2mo.restore(1, space.get_h2eff(), 5))


def test_an_ffsim_state_has_ffsims_energy():
    ffsim = pytest.importorskip("ffsim")
    field = gto.M(atom="H 0 0 0; H 0 0 1; H 0 1.1 2; H 0.4 0 3", verbose=0).RHF().run()
    field.mo_coeff = field.mo_coeff * [-1, 1, -1, -1]
    state = ffsim.random.random_state_vector(36, seed=1)
    operator = ffsim.linear_operator(ffsim.MolecularData.from_scf(field).hamiltonian, 4, (2, 2))
    qubits = ffsim.qiskit.ffsim_vec_to_qiskit_vec(state, 4, (2, 2))
    hamiltonian = chemistry.jordan_wigner(load(field), "blocked")
    found = hamiltonian.constant + np.vdot(qubits, reference.apply_terms(hamiltonian, qubits))
    close(found, np.vdot(state, operator @ state), 1e-10)


def test_orbitals_keep_their_order_when_an_excited_determinant_is_filled():
    field = water().RHF().run()
    field.mo_occ[[4, 6]] = 0, 2
    molecule = load(field, (4, 4))
    assert molecule.occupied == ((0, 3), (0, 3))
    close(chemistry.reference_energy(molecule), field.energy_tot())


def test_a_mean_field_that_was_not_run_stays_so():
    field = cation().UHF()
    close(chemistry.reference_energy(load(field)), cation().UHF().run(conv_tol=1e-11).e_tot)
    assert field.mo_coeff is None and field.conv_tol == 1e-9


@pytest.mark.parametrize(
    "make",
    [
        lambda: mcscf.CASSCF(water().RHF().run(), 4, 4),
        lambda: mcscf.CASSCF(cation().ROHF().density_fit().run(), 3, 3),
        lambda: mcscf.CASSCF(water().RHF().run(), 2, 2).approx_hessian(),
        lambda: mcscf.CASCI(water().RHF().run(), 3, 4).run(mo_coeff=water().RKS().run().mo_coeff),
        lambda: mcscf.UCASCI(cation().UHF().run(), 4, 3),
        lambda: solvent.PCM(mcscf.CASCI(water().RHF().PCM().run(), 4, 4)),
        lambda: solvent.PCM(mcscf.CASSCF(water().RHF().run(), 2, 2)),
    ],
)
def test_the_exact_energy_is_the_cas_objects(make):
    space = make().run()
    close(chemistry.exact_energy(load(space)), space.e_tot, 1e-6)


@pytest.mark.parametrize("method", [scf.RHF, scf.UHF])
def test_a_lattice_model(method):
    ring, system = hubbard_chain(6, 2.0, (3, 3), periodic=True), gto.M(verbose=0)
    one, two = ring.one_body[0], ring.two_body[0]
    system.nelectron, system.incore_anyway = 6, True
    field = method(system)
    field.get_hcore, field.get_ovlp, field._eri = lambda *_: one, lambda *_: np.eye(6), two
    close(chemistry.exact_energy(load(field)), fci.direct_spin1.kernel(one, two, 6, 6)[0])


def test_approximate_coulomb_and_exchange_terms_give_way_to_exact_ones(caplog):
    for field in water().RHF().density_fit(only_dfj=True), sgx.sgx_fit(water().RHF()):
        molecule = load(field.run(), (4, 4))
        close(chemistry.reference_energy(molecule), water().RHF().energy_tot(field.make_rdm1()))
    assert caplog.text.count("exact integrals") == 2


def with_own_potential():
    field = water().RHF()
    field.get_veff = lambda mol, density, *_: 1.01 * water().RHF().get_veff(mol, density)
    return field.run()


def with_foreign_orbitals():
    field = water().RHF().run()
    field.mo_coeff = water(unit="bohr").RHF().run().mo_coeff
    return field


@pytest.mark.parametrize(
    ("make", "cause"),
    [
        (lambda: cell().GHF(), "periodic"),
        (lambda: water().DHF(), "spinor"),
        (lambda: water().RHF().run().MP2(), "MP2 is not a molecule"),
        (lambda: np.eye(2), "ndarray is not a molecule"),
        (lambda: mcscf.CASCI(water().RHF(), 2, 2), "no orbitals"),
        (with_own_potential, "a term outside get_hcore"),
        (with_foreign_orbitals, "orthonormal"),
    ],
)
def test_what_is_no_molecule_is_refused_by_name(make, cause):
    with pytest.raises(InputError, match=cause):
        load(make())


def test_doubtful_objects_are_used_with_a_warning(caplog):
    load(water().RHF().run(max_cycle=1), (2, 2))
    load(gto.M(atom="Cl 0 0 0; H 0 0 1.3", basis="lanl2dz", verbose=0), (2, 2))
    assert all(each in caplog.text for each in ("not converged", "no `ecp`"))


def test_a_half_filled_shell_of_a_singlet_is_no_triplet():
    oxygen = gto.M(atom="O 0 0 0; O 0 0 1.2", verbose=0)
    assert load(scf.addons.frac_occ(oxygen.RHF()).run()).electrons == (8, 8)


def test_a_symmetry_in_which_hartree_fock_fails_is_lowered():
    atoms = {"atom": "O 0 0 0; H 0 0 0.98", "basis": "6-31g", "spin": 1, "verbose": 0}
    molecule = load(gto.M(symmetry=True, **atoms))
    close(chemistry.reference_energy(molecule), gto.M(**atoms).RHF().run().e_tot, 1e-7)
