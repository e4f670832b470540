"""Orbital lists, AVAS and packed integrals, against PySCF's CASCI."""

import numpy as np
import pytest
from pyscf import ao2mo, gto, mcscf
from pyscf.mcscf import avas

import qshard
from qshard import chemistry
from qshard.chemistry.basis_sets import minimal_basis

WATER = "O 0 0 0.12; H 0 0.76 -0.47; H 0 -0.8 -0.47"


def mean_field(spin=0, basis="6-31g"):
    return gto.M(atom=WATER, basis=basis, spin=spin, verbose=0).RHF().run(conv_tol=1e-11)


@pytest.mark.parametrize(
    ("spin", "orbitals", "electrons"), [(0, [1, 8, 3, 5], 4), (2, [2, 4, 5, 9], 4)]
)
def test_a_list_of_orbitals_from_every_source(spin, orbitals, electrons):
    field = mean_field(spin)
    cas = mcscf.CASCI(field, len(orbitals), electrons)
    wanted = cas.kernel(cas.sort_mo(orbitals, base=0))[0]
    for source, options in (
        (field, {}),
        (qshard.load_molecule(field), {}),
        (WATER, {"basis": "6-31g", "spin": spin}),
    ):
        molecule = qshard.load_molecule(source, orbitals=orbitals, **options)
        assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-6)
        assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-8)


@pytest.mark.parametrize("kind", ["RHF", "UHF"])
def test_an_active_space_of_integrals_is_that_of_their_mean_field(kind):
    field = getattr(gto.M(atom=WATER, spin=2, verbose=0), kind)().run(conv_tol=1e-11)
    found, wanted = (
        qshard.load_molecule(each, active_space=(6, 5))
        for each in (qshard.load_molecule(field), field)
    )
    assert chemistry.exact_energy(found) == pytest.approx(chemistry.exact_energy(wanted), abs=1e-9)


@pytest.mark.parametrize("spin", [0, 2])
def test_avas(spin):
    field = mean_field(spin)
    count, electrons, orbitals = avas.avas(field, ["O 2p", "H 1s"], openshell_option=3)
    molecule = qshard.load_molecule(field, avas=["O 2p", "H 1s"])
    wanted = mcscf.CASCI(field, count, electrons).kernel(orbitals)[0]
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-8)
    assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-8)


@pytest.mark.parametrize(
    ("atoms", "basis", "labels", "size"),
    [
        ("Br 0 0 0; H 0 0 1.41", "lanl2dz", ["Br 4p", "H 1s"], (8, 5)),
        ("I 0 0 0; H 0 0 1.61", "lanl2dz", ["I 5p", "H 1s"], (8, 5)),
        ("I 0 0 0; H 0 0 1.61", "def2-svp", ["I 5p", "H 1s"], (8, 5)),
        ("I 0 0 0; H 0 0 1.61", "3-21g", ["I 5p", "H 1s"], (8, 5)),
        ("F 0 0 0; H 0 0 0.92", "ccecp-cc-pvdz", ["F 2s"], (2, 1)),
        ("Rb 0 0 0; H 0 0 2.37", "def2-svp", ["Rb 5s", "H 1s"], (2, 2)),
        ("K 0 0 0; Cl 0 0 2.67", "3-21g", ["K 3p"], (6, 3)),
        ("F1 0 0 0; F2 0 0 1.41", "6-31g", ["F 2p"], (10, 6)),
        ("Ne1 0 0 0; Ne2 0 0 4; ghost-Ne 0 0 8", "6-31g", ["Ne2 2p"], (6, 3)),
    ],
)
def test_avas_finds_the_shell_that_is_named(atoms, basis, labels, size):
    molecule = qshard.load_molecule(atoms, basis=basis, avas=labels)
    assert (sum(molecule.electrons), molecule.orbitals) == size
    # Valence orbitals are diffuse. Those of a core shell repel several times as strongly.
    assert np.einsum("pppp->p", molecule.two_body[0]).max() < 1.1


@pytest.mark.parametrize("shell", ["Y 4d", "Zr 4d", "Nb 4d", "Mo 4d", "La 5d", "Ta 5d", "Au 5d"])
def test_the_minimal_d_shell_is_the_valence_one(shell):
    options = {"basis": "def2-svp", "ecp": "def2-svp", "spin": None, "verbose": 0}
    atom = gto.M(atom=f"{shell.split()[0]} 0 0 0", **options)
    minimal = atom.copy().build(basis=minimal_basis(atom))
    (row,), (column,) = (each.search_ao_label(f"{shell}xy") for each in (minimal, atom))
    assert abs(gto.intor_cross("int1e_ovlp", minimal, atom)[row, column]) > 0.85


def test_avas_refuses_a_shell_inside_the_core_potential():
    with pytest.raises(qshard.InputError, match=r"core potential.*Cl 3s, Cl 3p"):
        qshard.load_molecule("Cl 0 0 0; H 0 0 1.27", basis="lanl2dz", avas="Cl 2p")


@pytest.mark.parametrize("symmetry", [4, 8, None])
def test_packed_integrals(symmetry):
    water = qshard.bundled_molecule("h2o")
    two = water.two_body[0]
    packed = ao2mo.restore(symmetry, two, 6) if symmetry else two.reshape(36, 36)
    found = qshard.Molecule.from_integrals(0, water.one_body[0], packed, (4, 4))
    np.testing.assert_array_equal(found.two_body, water.two_body)
    if symmetry == 4:
        found = qshard.Molecule.from_integrals(0, water.one_body, [packed] * 3, (4, 4))
        np.testing.assert_array_equal(found.two_body, water.two_body)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"orbitals": [3, 3]}, "different numbers"),
        ({"orbitals": [3, 40]}, "0 to 6"),
        ({"orbitals": [3, 4], "spin": 2}, "singly occupied"),
        ({"orbitals": [3, 4], "avas": "O 2p"}, "one way"),
        ({"avas": "Fe 3d"}, "no atomic orbital"),
    ],
)
def test_refusals(options, cause):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.load_molecule(WATER, **options)
