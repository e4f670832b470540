import numpy as np
import pytest
from pyscf import gto, lib
from scipy.spatial.distance import pdist

from qshard.chemistry.geometry import parse_geometry
from qshard.errors import InputError

ATOMS = [("Li", (0.0, 0.0, 0.0)), ("H", (0.0, 2e-6, 1.6))]


@pytest.mark.parametrize(
    "text",
    [
        "Li 0, 0, 0; H 0 2e-6 1.6;",
        "2\r\nlithium hydride; stretched\r\nLi 0.0 0 0\r\nH\t0 .000002 1.6E0\r\n",
        "2\ngdb 7\nLi 0 0 0 0.4\nH 0 2*^-6 1.6 -0.4\n1405.1 2.0 3.5 4.5\n[LiH]\t[LiH]\n",
        '2\nProperties=species:S:1:pos:R:3:forces:R:3 pbc="F F F" Lattice="9 0 0 0 9 0 0 0 9"\n'
        "Li 0 0 0 0 0 0.1\nH 0 2.0D-06 1.6 0 0 -0.1\n",
        "2\n0 1\nLi 0 0 0 # the metal\nH,0,2e-6,1.6\n\n",
        "2\n0 1 LiH, gradient in Eh/bohr\nLi(1) 0 0 0\nH(2) 0 2e-6 1.6\n",
        "2\ngeometry: E = -7.86 a.u., energy in au, dipole (a.u.)\nLi 0 0 0\nH 0 2e-6 1.6\n",
        "2\nPM6 geometry pm3 absorbs at 300 nm, saved at 3 pm\nLi 0 0 0\nH 0 2e-6 1.6\n",
        "0,1\nLi(Fragment=1) 0 0 0\nH(Fragment=2) 0 2e-6 R\n\nR=1.6\n",
        "* xyz 0 1\nLi 0 0 0\nH 0 2e-6 1.6\n*\n",
        "0 1  # singlet\nLi 0 0 0\nH 0 2e-6 1.6\nunits angstrom\nsymmetry c1\nno_com\n",
    ],
)
def test_spellings_of_one_geometry(text, caplog):
    assert parse_geometry(text).atoms == ATOMS and not caplog.text


@pytest.mark.parametrize("ghost", ["ghost-H", "@H", "Gh(H)", "H:", "H-Bq"])
def test_ghost_atoms(ghost):
    assert parse_geometry(f"He 0 0 0; {ghost} 0 0 0").atoms[1][0] == "ghost-H"


@pytest.mark.parametrize(
    ("comment", "charge", "spin"),
    [
        ("0 3 CH2", 0, 2),
        ("-1 2 superoxide", -1, 1),
        ("+2 1 -38.4", 2, 0),
        ("0.0 3 O2", 0, 2),
        ("0,5", 0, 4),
        ("Charge: +1, Spin multiplicity: 2", 1, 1),
        ("chrg=-1 uhf=3", -1, 3),
        ('{"charge": -1, "multiplicity": 2}', -1, 1),
        ("{'mult': 4, 'charge': 1}", 1, 3),
        ("1,3-butadiene", None, None),
        ("10 10 10", None, None),
    ],
)
def test_charge_and_multiplicity_in_the_comment(comment, charge, spin, caplog):
    geometry = parse_geometry(f"1\n{comment}\nC 0 0 0")
    assert (geometry.charge, geometry.spin) == (charge, spin) and "warning" not in caplog.text


@pytest.mark.parametrize(
    "start",
    [
        "2 au\n0 1 HH",
        "2 bohr\nunits=bohr",
        "units bohr",
        "0 1\nunit au",
        "2\nunits=au",
    ],
)
def test_positions_in_bohr(start):
    atoms = parse_geometry(f"{start}\nH 0 0 0\nH 0 0 1.4").atoms
    assert atoms[1][1] == pytest.approx((0, 0, 1.4 * lib.param.BOHR), abs=1e-12)


def test_a_z_matrix_has_pyscfs_shape_and_handedness():
    plain = "C; O 1 1.4; H 1 1.1 2 109; F 1 1.3 2 108 3 120; H 2 0.96 1 105 3 -60"
    named = "C1; O2 C1 r; H3 C1 1.1 O2 109; F 1 1.3 2 108 H3 120; H 2 0.96 1 105 3 -d; r=1.4; d=60"
    expected = np.array([place for _, place in gto.from_zmatrix(plain)])
    for text in plain, f"0 1\n{named}":
        found = np.array([place for _, place in parse_geometry(text).atoms])
        assert pdist(found) == pytest.approx(pdist(expected), abs=1e-10)
        assert np.linalg.det(found[1:4]) == pytest.approx(np.linalg.det(expected[1:4]))


@pytest.mark.parametrize(
    "dummy", ["C; O 1 1.2; S 1 1.6 2 180", "C; O 1 1.2; X 1 1 2 90; S 1 1.6 3 90 2 180"]
)
def test_a_linear_z_matrix(dummy):
    places = [place for _, place in parse_geometry(dummy).atoms]
    assert pdist(places) == pytest.approx([1.2, 1.6, 2.8])


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("H 0 0 0 H 0 0 1", "not an atom"),
        ("2\n\nH 0,0 0,0 0,0\nH 0,0 0,0 0,7", "not an atom"),
        ("1\n\nH 0 0 0\nH 0 0 1", "should have 1 atoms, but has 2"),
        ("1\n\nH 0 0 0\n1\n\nH 0 0 1", "several geometries"),
        ('1\nLattice="2 0 0 0 2 0 0 0 2"\nHe 0 0 0', "periodic"),
        ("1\nProperties=species:S:1:mass:R:1:pos:R:3\nHe 4 0 0 0", "Properties"),
        ("2\n\nF 9.0 0 0 0\nH 1.0 0 0 0.9", "nuclear charges"),
        ("2\n\nF 0 0.0 0.0 0.0\nH -1 0.0 0.3 0.9", "frozen atoms"),
        ("1\nHe, coordinates in picometres\nHe 0 0 0", "picometres.*--unit"),
        ("Xe 0 0 0; H 0 0 1; H 0 0 1e-5", "atoms 1 and 3 are in the same place"),
        ("0.5 1 1 1 1\n-1.0 1 1 0 0", "FCIDUMP, it lacks its header"),
        ("O; H 1 1; H 1 1", "not a line of a Z-matrix"),
        ("O; H 2 1", "not a line of a Z-matrix"),
        ("O; H 1 r", "not a line of a Z-matrix"),
        ("C; O 1 1; O 1 1 2 180; H 3 1 1 100 2 0", "three atoms in a line"),
        ("charge=1; H 0 0 0", "sets 'charge'"),
        ("0 1; He 0 0 0; --; 0 1; He 0 0 3", "fragments"),
        (" ; ", "no atoms"),
    ],
)
def test_bad_geometries(text, cause):
    with pytest.raises(InputError, match=cause):
        parse_geometry(text)
