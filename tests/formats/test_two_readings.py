"""Geometries and determinants whose text could mean two things."""

import math

import pytest

from qshard import InputError, load_molecule, read_hamiltonian
from qshard.chemistry.geometry import parse_geometry
from qshard.formats import parse_fcidump
from qshard.formats.determinant_text import parse_determinants


def bond(comment, count="2"):
    return parse_geometry(f"{count}\n{comment}\nLi 0 0 0\nH 0 0 2").atoms[1][1][2]


@pytest.mark.parametrize(
    ("comment", "count", "is_bohr"),
    [
        ("LiH, R = 3.02 (bohr), coordinates in angstrom", "2", False),
        ("positions in angstrom, box in bohr", "2", False),
        ("unit=Angstrom; originally in bohr", "2", False),
        ("coordinates in Å, gradient in bohr", "2", False),
        ("cut off at a radius in bohr of 12", "2 angstrom", False),
        ("coordinates in bohr, converted from angstrom", "2", True),
        ("R = 1.06 angstrom, units=bohr, forces in eV/Ang", "2", True),
        ("water 1 in bohr", "2", True),
        ("LiH (bohr)", "2 au", True),
        ("SCF (a.u.)", "2 angstrom", False),
        ("SCF bohr", "2", True),
    ],
)
def test_a_unit_counts_only_if_it_is_that_of_the_positions(comment, count, is_bohr):
    assert bond(comment, count) == pytest.approx(1.058354 if is_bohr else 2, abs=1e-6)


@pytest.mark.parametrize(
    ("comment", "count"),
    [
        ("geometry in bohr, converted to angstrom", "2"),
        ("coordinates in angstrom, converted to bohr", "2"),
        ("bond length in bohr 3.02, xyz in ang", "2"),
        ("R = 3.02 (bohr)", "2"),
        ("box in bohr", "2"),
        ("units=bohr", "2 angstrom"),
        ("in angstrom", "2 bohr"),
    ],
)
def test_two_units_are_refused(comment, count):
    with pytest.raises(InputError, match="bohr"):
        bond(comment, count)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("units bohr; H 0 0 0; H 0 0 1; units angstrom", "both as bohr"),
        ("H; H 1 r; r=1; r=2", "two values"),
        ("2\n\nO 8.0 0 0 0 0.1 0 0\nH 1.0 0 0 1 0.1 0 0", "nuclear charges"),
        ("2\n\n8 8.0 0 0 0\n1 1.0 0 0 1", "nuclear charges"),
    ],
)
def test_a_geometry_that_contradicts_itself_is_refused(text, cause):
    with pytest.raises(InputError, match=cause):
        parse_geometry(text)


def test_a_lattice_has_each_coupling_once():
    with pytest.raises(InputError, match="no lattice"):
        load_molecule("hubbard 2 u=1 u=2")


@pytest.mark.parametrize(
    "text",
    [
        "-0.356 02  (the double excitation)\n0.934 20",
        "0220 -0.356 is the double excitation\n2200 0.934",
        "the main one is 2200 with 0.7\n0.72 2020",
        "-0.356 0x (mistyped as it is)\n0.934 20",
        "[1] [1] -0.356 the double excitation here\n[0] [0] 0.934",
        "0b10 0b10 -0.356 the double excitation here\n0b1 0b1 0.934",
    ],
)
def test_a_determinant_with_a_remark_is_no_title(text):
    with pytest.raises(InputError, match="line 2"):
        parse_determinants("CI vector\n" + text, "start.txt")


def test_a_title_may_hold_numbers():
    text = "The first 20 determinants of LiH at 1.6 angstrom\n1.0 220000"
    assert len(parse_determinants(text, "start.txt").rows) == 1


@pytest.mark.parametrize("value", ["-(0.36,0.48)", "-((0.36+0.48j))", "- (0.36 0.48)"])
def test_a_sign_before_a_bracket_is_not_given_to_the_real_part_alone(value):
    with pytest.raises(InputError, match="line 2"):
        parse_determinants(f"0.8 20\n{value} 02", "start.txt")


@pytest.mark.parametrize(
    ("comment", "is_bohr"),
    [
        *((f"{label} (bohr)", True) for label in ("frame 1", "E = -7.88", "t=0.5", "i = 5", "0 1")),
        ("step 12 [Bohr]", True),
        ("positions and gradients in bohr", True),
        ("in bohr, not angstrom", True),
        ("bohr, not angstrom", True),
        ("units=bohr ang=104.5", True),
        ("R = 2.00 (bohr)", True),
        ("R=2 bohr", True),
        ("R = 3.78 (bohr)", False),
        ("in angstrom, not bohr", False),
        ("converted bohr to angstrom", False),
        ("Angstrom, gradient in Eh bohr^-1", False),
        ("Angstrom, dipole in e*bohr", False),
    ],
)
def test_a_comment_with_one_reading_is_read(comment, is_bohr):
    assert bond(comment) == pytest.approx(1.058354 if is_bohr else 2, abs=1e-6)


@pytest.mark.parametrize("text", ["H; H 1 r; r=1; r=1.0", "2\n\nO 2 0 0 0.1 0\nO 3 0 0 0 0.1"])
def test_a_geometry_that_only_seems_to_contradict_itself_is_read(text):
    (_, here), (_, there) = parse_geometry(text).atoms
    assert math.dist(here, there) == 1


@pytest.mark.parametrize(
    "title",
    [
        "0.74 angstrom H2 ground state",
        "0.05 threshold for printing",
        "top 10 determinants at R 1.6",
        "top 10 determinants, threshold 0.01",
        "ab initio wave function at 1.6 A",
    ],
)
@pytest.mark.parametrize("row", ["0.99 20", "0.99 0b1 0b1", "[0] [0] 0.99"])
def test_a_title_that_has_no_coefficient_with_a_determinant_is_skipped(title, row):
    assert len(parse_determinants(f"{title}\n{row}", "start.txt").rows) == 1


@pytest.mark.parametrize("name", ["a0", "a_0", "a\N{SUBSCRIPT ZERO}"])
def test_the_bohr_radius_is_known_by_its_symbol(name):
    for comment in "units={}", "LiH in {}", "LiH ({})", "coordinates: {}", "R = 2.0 {}":
        assert bond(comment.format(name)) == pytest.approx(1.058354, abs=1e-6), comment
    for comment in "{}=0.529", "isomer {}", "fcc ({} = 3.6)", "gradient in Eh/{}", "R = 3.78 {}":
        assert bond(comment.format(name)) == 2, comment
    with pytest.raises(InputError, match="bohr"):
        bond(name)


@pytest.mark.parametrize("keys", ["NORB=2, NELEC=2,1", "NORB=2,1, NELEC=2", "NORB=2, NELEC=1,1"])
def test_a_count_of_an_fcidump_has_one_value(keys):
    with pytest.raises(InputError, match="one number"):
        parse_fcidump(f"&FCI {keys} /\n1.0 1 1 0 0\n0.0 0 0 0 0\n")


def spacing(comment):
    atoms = "".join(f"H 0 0 {k}\n" for k in range(6))
    return parse_geometry(f"6\n{comment}\n{atoms}").atoms[1][1][2]


@pytest.mark.parametrize("comment", ["vacuum 5 bohr", "R_HH (a0): 1.8897", "box 20 (a0)"])
def test_another_length_does_not_put_a_chain_in_bohr(comment):
    assert spacing("spacing 1.0 Angstrom, cutoff radius 3.0 bohr") == 1
    with pytest.raises(InputError, match="leaves open"):
        spacing(comment)


@pytest.mark.parametrize("first", ["\N{MINUS SIGN}0.28 02", "-0.28 [1] [1]"])
def test_a_first_determinant_in_another_spelling_is_no_title(first):
    with pytest.raises(InputError, match="title or a determinant"):
        parse_determinants(f"{first} the double excitation\n0.96 20", "start.txt")


def test_a_product_that_goes_on_in_the_next_line_is_refused(tmp_path):
    (path := tmp_path / "h.txt").write_text("0.25 Z0 Z1 Z2 Z3 Z4 +\n0.5 (X0)\n(Y1)\n")
    with pytest.raises(InputError):
        read_hamiltonian(path)


@pytest.mark.parametrize(
    ("comment", "is_bohr"),
    [
        *((f"LiH{unit}", True) for unit in (" in atomic units", " in a.u.", " (a.u.)", " bohr")),
        *((comment, True) for comment in ("LiH+, units=au", "unit=B", "LiH R = 2.0 a.u.")),
        *((comment, False) for comment in ("LiH, r=3.78 au", "E (a.u.)", "energy in a.u.")),
        *((comment, False) for comment in ("LiH Au", "LiH in Au", "LiH -7.88 (a.u.)")),
        *((comment, False) for comment in ("ENERGY (a.u.)", "LiH AU", "converted from bohr")),
        *((comment, False) for comment in ("E = -7.88 (a.u.)", "-7.88 [au]", "time 20 (a.u.)")),
    ],
)
def test_atomic_units_are_bohr_if_nothing_else_can_have_them(comment, is_bohr):
    assert bond(comment) == pytest.approx(1.058354 if is_bohr else 2, abs=1e-6)


@pytest.mark.parametrize(
    "comment",
    [
        *("LiH STO-3G in atomic units", "LiH 6-31G* (a.u.)", "LiH, cc-pVDZ, au", "R = 2 in a.u."),
        *("charge=0 mult=1 in a.u.", "mult=1, charge=0 in a.u.", "0 1 bohr", "0 1 LiH (a.u.)"),
        *("R(Li-H) = 2.0 a.u.", "LiH at 2.0 a.u.", "R=2.0, atomic units", "charge 0 mult 1 in au"),
    ],
)
def test_a_basis_or_a_state_does_not_take_the_unit(comment):
    assert bond(comment) == pytest.approx(1.058354, abs=1e-6)
    for other in "charge = 0 a.u.", "STO-3G -7.88 (a.u.)", "LiH 6-31G, energy in a.u.":
        assert bond(other) == 2


@pytest.mark.parametrize("comment", ["-1 2 bohr", "charge=-1 mult=2 in a.u."])
def test_a_state_beside_a_unit_is_kept(comment):
    geometry = parse_geometry(f"2\n{comment}\nLi 0 0 0\nH 0 0 2")
    assert (geometry.charge, geometry.spin) == (-1, 1)
    assert bond(comment) == pytest.approx(1.058354, abs=1e-6)


@pytest.mark.parametrize(
    "comment",
    [
        *("lithium hydride in atomic units", "stretched LiH (au)"),
        *("LiH RHF/STO-3G in a.u.", "LiH conformer-2 (a.u.)"),
        *("SCF (a.u.)", "MP2 (a.u.)", "RHF au", "HF STO-3G a.u.", "cc-pVDZ (a.u.)"),
        "LiH M06-2X/def2-TZVP (a.u.)",
    ],
)
def test_atomic_units_among_unknown_words_are_refused(comment):
    with pytest.raises(InputError, match="leaves open"):
        bond(comment)


@pytest.mark.parametrize(
    "comment",
    ["charge, multiplicity = -1, 2", "LiH charge/mult: -1 2", "charge=-1, 2S+1 = 2"],
)
def test_a_charge_and_a_multiplicity_are_read_under_a_joint_name(comment):
    geometry = parse_geometry(f"2\n{comment}\nLi 0 0 0\nH 0 0 2")
    assert (geometry.charge, geometry.spin) == (-1, 1)
