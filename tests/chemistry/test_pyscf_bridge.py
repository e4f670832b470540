import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard import chemistry, codec
from qshard.chemistry.amplitudes import spin_orbital_integrals
from qshard.chemistry.geometry import parse_geometry
from qshard.errors import InputError
from qshard.formats import BUNDLED_MOLECULES, bundled_molecule

pyscf = pytest.importorskip("pyscf")
WATER = BUNDLED_MOLECULES["h2o"][0]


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
    first, second = (codec.encode(chemistry.molecule_from_geometry(WATER)) for _ in range(2))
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


def test_xyz_text_and_typed_geometry_agree():
    xyz = "2\r\nlithium hydride; stretched\r\nLi 0.0 0 0\r\nH\t0 0 1.6E0\r\n"
    assert parse_geometry(xyz) == parse_geometry("Li 0, 0, 0; H 0 0 1.6;")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"atoms": "H 0 0"}, "not an atom"),
        ({"atoms": "3\n\nH 0 0 0"}, "should have 3"),
        ({"atoms": "Qq 0 0 0"}, "cannot build"),
        ({"atoms": "H 0 0 0; H 0 0 0"}, "cannot build"),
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
