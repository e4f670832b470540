import numpy as np
import pyscf.fci
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from qshard import chemistry, codec, load_molecule
from qshard.chemistry import hartree_fock
from qshard.chemistry.amplitudes import spin_orbital_integrals
from qshard.errors import InputError
from qshard.formats import BUNDLED_MOLECULES, bundled_molecule

WATER = BUNDLED_MOLECULES["h2o"][0]


def bits_of(molecule):
    """Encode all its values. Its surroundings are a function that has computed nothing yet."""
    return codec.encode(replace(molecule, surroundings=None))


@pytest.mark.parametrize("name", BUNDLED_MOLECULES)
def test_bundled_molecules_match_their_geometry_and_pyscf(name):
    atoms, (electrons, orbitals) = BUNDLED_MOLECULES[name]
    field = pyscf.M(atom=atoms, verbose=0).RHF().run(conv_tol=1e-12)
    expected = [field.e_tot, field.CASCI(orbitals, electrons).run().e_tot]
    made = chemistry.molecule_from_geometry(atoms, active_space=(electrons, orbitals))
    for molecule in (made, bundled_molecule(name)):
        energies = [chemistry.reference_energy(molecule), chemistry.exact_energy(molecule)]
        assert_allclose(energies, expected, atol=1e-8, rtol=0)


def test_a_second_call_gives_the_same_bits():
    first, second = (bits_of(chemistry.molecule_from_geometry(WATER)) for _ in range(2))
    assert first == second


def test_an_open_shell_mean_field():
    field = pyscf.M(atom="O 0 0 0; H 0 0 0.97", spin=1, verbose=0).ROHF().run()
    molecule = chemistry.molecule_from_pyscf(field, (7, 5))
    assert molecule.electrons == (4, 3)
    assert_allclose(chemistry.reference_energy(molecule), field.e_tot, atol=1e-10, rtol=0)


@pytest.mark.parametrize("method", ["MP2", "CCSD"])
def test_amplitudes_give_pyscfs_correlation_energy(method):
    field = pyscf.M(atom=WATER, verbose=0).RHF().run(conv_tol=1e-12)
    molecule = chemistry.molecule_from_pyscf(field)
    t = getattr(chemistry, f"{method.lower()}_amplitudes")(molecule)
    integrals = spin_orbital_integrals(molecule)[1][np.ix_(t.filled, t.empty, t.filled, t.empty)]
    energy = np.einsum("iajb,ijab", integrals, t.doubles) / 2
    if method == "CCSD":
        crossed = integrals - integrals.swapaxes(1, 3)
        energy += np.einsum("iajb,ia,jb", crossed, t.singles, t.singles) / 2
    assert_allclose(energy, getattr(field, method)().run().e_corr, atol=1e-7, rtol=0)


@pytest.mark.parametrize(
    ("atoms", "basis", "spin"),
    [
        ("C 0 0 0; H 0 0 1.12", "6-31g", 1),
        ("S 0 0 0; H 0 0 1.34", "sto-3g", 1),
        ("N 0 0 0; H 0 0 1.04", "6-31g", 0),
        ("C 0 0 0", "cc-pvdz", 2),
        ("O 0 0 0", "6-31g", 0),
        ("H 0 0 0; H 0 1.2 0; H 1.2 0 0; H 1.2 1.2 0", "6-31g", 0),
        ("H 0 0 0; H 0 0 0.74; ghost-He 0 0 2", "6-31g", 0),
        ("H 0 0 0", "cc-pvdz", 1),
        ("; ".join(f"H 0 0 {0.7 * k:.1f}" for k in range(8)), "6-31++g", 0),
    ],
)
def test_hartree_fock_is_as_low_as_pyscfs_without_symmetry(atoms, basis, spin):
    field = pyscf.M(atom=atoms, basis=basis, spin=spin, verbose=0).RHF().run(conv_tol=1e-11)
    molecule = chemistry.molecule_from_geometry(atoms, basis, spin=spin)
    assert molecule.orbitals == field.mo_coeff.shape[1]
    assert field.e_tot - 0.1 < chemistry.reference_energy(molecule) < field.e_tot + 1e-6


@pytest.mark.parametrize(("atoms", "spacing"), [(4, 3.5), (4, 6.5), (6, 4.2), (8, 4.6), (10, 5.5)])
@pytest.mark.parametrize("source", [str, lambda text: pyscf.M(atom=text, verbose=0)])
def test_a_stretched_chain_is_as_low_as_its_bonding_pairs(atoms, spacing, source):
    text = "; ".join(f"H 0 0 {k * spacing}" for k in range(atoms))
    field, bonds = pyscf.M(atom=text, verbose=0).RHF(), np.kron(np.eye(atoms // 2), [[1], [1]])
    paired = field.energy_tot(
        2 * bonds @ np.linalg.solve(bonds.T @ field.get_ovlp() @ bonds, bonds.T)
    )
    assert paired - 0.01 < chemistry.reference_energy(load_molecule(source(text))) < paired + 1e-8


@pytest.mark.parametrize(
    ("atoms", "spin"),
    [
        ("N 0 0 0; N 0 0 2.2", 0),
        ("O 0 0 0; H 0 2.4 1.8; H 0 -2.4 1.8", 0),
        ("H 0 0 0; H 0 0 3; H 0 0 6; H 0 0 9; H 0 0 12", 1),
    ],
)
def test_pyscf_finds_no_instability_in_a_stretched_reference(atoms, spin):
    system = pyscf.M(atom=atoms, spin=spin, verbose=0)
    field = hartree_fock.solve_with_free_symmetry(pyscf, system)
    plain = system.RHF().set(mo_coeff=np.asarray(field.mo_coeff), mo_occ=field.mo_occ)
    assert plain.stability(return_status=True)[2]
    assert field.e_tot < system.RHF().run().e_tot + 1e-7


@pytest.mark.parametrize("method", ["RHF", "UHF"])
def test_a_mean_field_for_which_diis_fails_reaches_no_saddle_point(method, monkeypatch):
    monkeypatch.setitem(hartree_fock._SETTINGS, "max_cycle", 2)
    system = pyscf.M(atom="; ".join(f"H 0 0 {5 * k}" for k in range(4)), verbose=0)
    expected = {"RHF": -1.1981, "UHF": 4 * -0.46658}[method]
    found = chemistry.reference_energy(load_molecule(getattr(system, method)()))
    assert found == pytest.approx(expected, abs=1e-4)


def test_a_slight_instability_does_not_cost_oxygen_its_symmetry():
    system = pyscf.M(atom="O 0 0 0; O 0 0 1.21", spin=2, verbose=0)
    for molecule in load_molecule(system), load_molecule(system.atom, spin=2):
        assert chemistry.reference_energy(molecule) == pytest.approx(
            system.RHF().kernel(), abs=1e-7
        )


def test_a_mole_keeps_the_symmetry_that_it_asks_for():
    system = pyscf.M(atom="N 0 0 0; N 0 0 2", symmetry=True, verbose=0)
    found = chemistry.reference_energy(load_molecule(system))
    assert_allclose(found, system.RHF().run().e_tot, atol=1e-7, rtol=0)


def test_symmetry_is_kept_where_it_costs_nothing():
    nitrogen = chemistry.molecule_from_geometry("N 0.1 0.2 0.3; N 0.7 0.8 1", active_space=(6, 6))
    assert np.count_nonzero(nitrogen.two_body) < nitrogen.two_body.size / 4


def test_a_nearly_symmetric_geometry_is_not_made_symmetric():
    atoms = "H 0 0 0; H 0 0 1; H 0 0 2.2; H 0 0 3.200008"
    expected = pyscf.fci.FCI(pyscf.M(atom=atoms, verbose=0).RHF().run()).kernel()[0]
    found = chemistry.exact_energy(chemistry.molecule_from_geometry(atoms))
    assert_allclose(found, expected, atol=1e-10, rtol=0)


@pytest.mark.parametrize(
    ("atoms", "basis", "potential"),
    [
        ("Br 0 0 0; H 0 0 1.41", "LANL2DZ", {"Br": "lanl2dz"}),
        ("I1 0 0 0; H 0 0 1.61", "def2-svp", {"I": "def2-svp"}),
        ("53 0 0 0; H 0 0 1.61", "ma-def2-svp", {"I": "def2-svp"}),
        ("Cl 0 0 0; H 0 0 1.29", "def2-svp", {}),
        ("F 0 0 0; H 0 0 0.92", "ccecp-cc-pvdz", "ccecp"),
        ("F 0 0 0; H 0 0 0.92", "bfd-vdz", "bfd"),
        ("F 0 0 0; H 0 0 0.92", "sbkjc", {"F": "sbkjc"}),
        ("Zn 0 0 0", "aug-cc-pvdz-pp", "cc-pvdz-pp"),
        ("Cl 0 0 0; H 0 0 1.29; ghost-Cl 0 0 4", "unc-lanl2dz", {"Cl": "lanl2dz"}),
        ("F 0 0 0; H 0 0 0.92", "6-31g(d,p)", {}),
    ],
)
def test_a_valence_basis_brings_its_core_potential(atoms, basis, potential):
    field = pyscf.M(atom=atoms, basis=basis, ecp=potential, verbose=0).RHF().run(conv_tol=1e-11)
    molecule = chemistry.molecule_from_geometry(atoms, basis, active_space=(2, 2))
    assert_allclose(chemistry.reference_energy(molecule), field.e_tot, atol=1e-7, rtol=0)


def test_a_valence_basis_that_names_no_potential_is_refused():
    with pytest.raises(InputError, match="core functions for I"):
        chemistry.molecule_from_geometry("I 0 0 0; H 0 0 1.6", "minao", active_space=(2, 2))


@pytest.mark.parametrize("unit", ["bohr", "angstrom"])
def test_pennylanes_molecule_keeps_its_unit_charge_and_basis(unit):
    qchem = pytest.importorskip("pennylane").qchem
    places, atoms = np.array([[0, 0, 0], [0, 0.1, 2.0]]), ["Li", "H"]
    source = qchem.Molecule(atoms, places, charge=1, mult=2, basis_name="6-31g", unit=unit)
    options = {"basis": "6-31g", "charge": 1, "spin": 1, "unit": unit, "verbose": 0}
    expected = pyscf.M(atom=[*zip(atoms, places, strict=True)], **options).RHF().kernel()
    assert chemistry.reference_energy(load_molecule(source)) == pytest.approx(expected, abs=1e-7)
    for normalize in True, False:
        own = qchem.Molecule(["H", "H"], places, alpha=np.ones((2, 3)), normalize=normalize)
        with pytest.raises(InputError, match="its own basis"):
            load_molecule(own)
    load_molecule(qchem.Molecule(["H", "H"], places, normalize=False))


@pytest.mark.parametrize(
    "atoms",
    [
        [("Li", (0, 0, 0)), ("H", np.array([0, 0, 1.6]))],
        [["Li", 0, 0, 0], [1, 0, 0, 1.6]],
        ("Li 0 0 0", "H 0 0 1.6"),
    ],
)
def test_lists_of_atoms(atoms):
    assert bits_of(load_molecule(atoms)) == bits_of(load_molecule("Li 0 0 0; H 0 0 1.6"))


def test_charge_and_multiplicity_come_from_the_xyz_comment_unless_given():
    text = "2\ncharge=1 multiplicity=2\nLi 0 0 0\nH 0 0 2\n"
    assert chemistry.molecule_from_geometry(text).electrons == (2, 1)
    assert chemistry.molecule_from_geometry(text, charge=0, spin=0).electrons == (2, 2)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"atoms": "H 0 0"}, "not an atom"),
        ({"atoms": "3\n\nH 0 0 0"}, "should have 3"),
        ({"atoms": "Qq 0 0 0"}, "not an element"),
        ({"atoms": "H 0 0 0; H 0 0 0"}, "same place"),
        ({"charge": 12}, "cannot build .*: .+"),
        ({"charge": 10}, "no electrons"),
        ({"active_space": ((2, 2), 4)}, "an active space is"),
        ({"basis": "gth-dzvp"}, "GTH pseudopotential"),
        ({"basis": "nothing"}, "cannot build"),
        ({"spin": 1}, "cannot build"),
        ({"active_space": (7, 6)}, "do not fit"),
        ({"active_space": (8, 3)}, "do not fit"),
        ({"basis": "cc-pvtz"}, "choose an active space"),
    ],
)
def test_bad_molecules(options, cause):
    with pytest.raises(InputError, match=cause):
        chemistry.molecule_from_geometry(**{"atoms": WATER} | options)
