"""A header gives the order of the spins, and an empty cell never shifts a number."""

import pytest

from qshard import InputError
from qshard.formats.determinants import load_determinants

WANTED = {("01", "10"): 0.8, ("10", "10"): -0.6}


@pytest.fixture
def read(tmp_path):
    def read(text):
        (path := tmp_path / "start.txt").write_text(text)
        return load_determinants(path, 4, "blocked")

    return read


@pytest.mark.parametrize(
    "text",
    [
        "beta alpha coefficient\n10 01 0.8\n10 10 -0.6",
        "down,up,c\n10,01,0.8\n10,10,-0.6",
        "# c det_b det_a\n0.8 [1] [0]\n-0.6 [1] [1]",
        "BETA | ALPHA | COEFFICIENT\n10 | 01 | 0.8\n10 | 10 | -0.6",
        '[{"beta": "10", "alpha": "01", "c": 0.8}, {"beta": "10", "alpha": "10", "c": -0.6}]',
        "Beta and alpha strings of the state\nalpha beta c\n01 10 0.8\n10 10 -0.6",
        "[alpha occ-orbitals] [beta occ-orbitals] CI coefficient\n[0] [1] 0.8\n[1] [1] -0.6",
        "# Came down from a long run\n01 10 0.8\n10 10 -0.6",
    ],
)
def test_a_header_gives_the_order_of_the_spins(text, read):
    assert read(text) == load_determinants(WANTED, 4, "blocked")


@pytest.mark.parametrize(
    "above", ["# beta strings, then alpha", "dn_mask up_mask c", "# up down c\n# down up c"]
)
def test_other_text_with_the_down_spins_first_is_refused(above, read):
    with pytest.raises(InputError, match="order of the spins"):
        read(f"{above}\n10 01 0.8\n10 10 -0.6")


@pytest.mark.parametrize(
    "text",
    [
        "det,real,imag\n20,0.9,0.1\n02,,0.3",
        "det,imag,real\n20,0.1,0.9\n02,0.3,",
        "det,real,imag\n20,0.9,\n02,,-0.3",
        "det\treal\timag\n20\t0.9\t0.1\n02\t\t0.3",
        "20,0.9,0.1\n02,,0.3",
        "0.9;;20\n;-0.3;02",
    ],
)
def test_an_empty_part_of_a_coefficient_is_refused(text, read):
    with pytest.raises(InputError, match=r"line \d: .*missing"):
        read(text)


@pytest.mark.parametrize("name", ["abs", "|c|", "magnitude", "modulus"])
def test_magnitudes_are_no_coefficients(name, read):
    with pytest.raises(InputError, match="lost their signs"):
        read(f"det,{name}\n20,0.8\n02,0.6")
