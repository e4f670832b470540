"""Geometries and determinants whose text could mean two things."""

import math

import pytest

from qshard import InputError, load_molecule, read_hamiltonian
from qshard.chemistry.geometry import parse_geometry
from qshard.formats import parse_fcidump
from qshard.formats.determinant_text import parse_determinants


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("units bohr; H 0 0 0; H 0 0 1; units angstrom", "both as angstrom and as bohr"),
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


@pytest.mark.parametrize("keys", ["NORB=2, NELEC=2,1", "NORB=2,1, NELEC=2", "NORB=2, NELEC=1,1"])
def test_a_count_of_an_fcidump_has_one_value(keys):
    with pytest.raises(InputError, match="one number"):
        parse_fcidump(f"&FCI {keys} /\n1.0 1 1 0 0\n0.0 0 0 0 0\n")


@pytest.mark.parametrize("first", ["\N{MINUS SIGN}0.28 02", "-0.28 [1] [1]"])
def test_a_first_determinant_in_another_spelling_is_no_title(first):
    with pytest.raises(InputError, match="title or a determinant"):
        parse_determinants(f"{first} the double excitation\n0.96 20", "start.txt")


def test_a_product_that_goes_on_in_the_next_line_is_refused(tmp_path):
    (path := tmp_path / "h.txt").write_text("0.25 Z0 Z1 Z2 Z3 Z4 +\n0.5 (X0)\n(Y1)\n")
    with pytest.raises(InputError):
        read_hamiltonian(path)
