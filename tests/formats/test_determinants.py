"""Determinants with coefficients, as people write and save them."""

import numpy as np
import pytest

from qshard.errors import InputError
from qshard.formats.determinants import load_determinants

WANTED = {"220": 0.8, "2ab": -0.48, "2ba": 0.36}


def loaded(tmp_path, source, order="interleaved"):
    if isinstance(source, str):
        (tmp_path / "start.txt").write_bytes(source.encode())
        source = tmp_path / "start.txt"
    found = load_determinants(source, 6, order)
    return dict(zip(found.states, found.amplitudes.round(12).tolist(), strict=True))


@pytest.mark.parametrize(
    "source",
    [
        WANTED,
        "0.8 220\n-0.48 2ud\n0.36 2du\n",
        "\ufeff# CAS(4,3)\r\n\r\n220   8.0D-1\r\n2UD  \N{MINUS SIGN}0.48  # open\r\n2DU .36",
        'Roots of state 1\ndeterminant,coefficient\n"220",0.8\n"2ab",-0.48\n"2ba",0.36\n,\n',
        "det;real;imag\n220;0.8;0\n2ab;-0.48;0\n2ba;0.36;0.0\n",
        "+ 0.8 |220>\n- 0.48 |2ab>\n+ 0.36 |2ba>\n",
        "(0.8+0j)\t011\t011\n(-0.48 + 0j)\t011\t101\n0.36+0i\t101\t011\n",
        "orbital 0 first\n0.8 110 110\n-0.48 110 101\n0.36 101 110\n",
        "0.8 0b11 0b11\n-0.48 0b11 0b101\n0.36 0b101 0b11\n0 0b101 0b101",
        "[(np.float64(0.8), '0b11', '0b11'), (-0.48, '0b11', '0b101'), (0.36, '0b101', '0b11')]",
        " [alpha occ-orbitals] [beta occ-orbitals]  CI coefficient\n"
        " [0 1]  [0 1]  0.8\n [0 1]  [0 2]  -0.48\n [0 2]  [0 1]  0.36\n",
        "[(0.8, OIndexList([0, 1], dtype=int32), OIndexList([0, 1], dtype=int32)), "
        "(-0.48, array([0, 1]), array([0, 2], dtype=int32)), (0.36, [0, 2], [0, 1])]",
        "interleaved signs\n-0.8 220\n0.48 2ab\n0.36 2ba\n",
        "# orbital 0 first\n0.8 220\n-0.48 2ud\n0.36 2du\n",
        "-0.8 001111\n0.48 100111\n0.36 011011\n",
        {(3, 3): 0.8, (3, 5): -0.48, (5, 3): 0.36},
        {15: -0.8, 39: 0.48, (1, 1, 0, 1, 1, 0): 0.36},
        [(0.8, np.arange(2), [0, 1]), (-0.48, [0, 1], (0, 2)), (0.36, [0, 2], [0, 1])],
        list(WANTED.items()),
    ],
)
def test_every_spelling_gives_the_same_state(source, tmp_path):
    """a0 a1 b0 b1 and a0 a1 b0 b2 are sorted by orbital in one exchange, and a0 a2 b0 b1 in two."""
    assert loaded(tmp_path, source) == {0b001111: -0.8, 0b100111: 0.48, 0b011011: 0.36}


def test_in_blocked_order_the_signs_stay(tmp_path):
    assert loaded(tmp_path, WANTED, "blocked") == {0b011011: 0.8, 0b101011: -0.48, 0b011101: 0.36}


def test_a_truncated_vector_is_normalised_and_that_is_said(tmp_path, caplog):
    caplog.set_level("INFO", "qshard.api")
    assert loaded(tmp_path, "0.72 200\n0 0.54 020") == {3: 0.8, 12: 0.6j}
    assert "normalised from a weight of 0.81" in caplog.text


@pytest.mark.parametrize(
    ("source", "cause"),
    [
        ("0.8 220\n0.6 0b11 0b11", "line 2: this determinant is given twice; see .*line 1"),
        (
            "0.8 220\n0.6 2aa",
            r"line 2: this determinant has 3\+1 electrons, and the first has 2\+2",
        ),
        ("0.8 001111\n0.6 000111", "has 3 electrons, and the first has 4"),
        ("0.8 2200\n0.6 2020", "line 1: 2200 has 4 orbitals, and the circuit has 3"),
        ("1 11 11", "11 has 2 orbitals"),
        ("1 0b1001 0b11", "fills orbital 3, but the last is 2"),
        ("1 [0 3] [0 1]", "not a rising list of orbitals from 0 to 2"),
        ("0.8 220\n0.6 110011", "all determinants by their orbitals, or all by their qubits"),
        ("1 220\n-1 202", "add up to 2,"),
        ("0.5 220\n-0.3 202", "add up to 0.34,"),
        ("0,8;220\n0,6;202", "write decimals with a point"),
        ("0.8 220\n0.6 2x0", "line 2: expected a coefficient and a determinant"),
        ("0.3 2xy0z\n0.9 220", "line 1: expected a coefficient and a determinant"),
        ("0.3 2uxd\n0.9 220", "line 1: expected a coefficient and a determinant"),
        ("0.3 uxd\n0.9 220", "line 1: expected a coefficient and a determinant"),
        ("0.8 220\n(0.6) 202", r"line 2: \(0.6\) may be a negative number"),
        ("220 0.7 0.49\n202 -0.3 0.09", "weights beside its coefficients"),
        ("220 0.72 0.52\n202 0.33 0.11", "weights beside its coefficients"),
        ("interleaved sign\n1 220", "line 1: write .*'interleaved signs' on a line of its own"),
        ("Orbital 0 first, interleaved signs\n1 220", "line 1: write 'orbital 0 first'"),
        ("# interleaved signs\n1 220", "line 1: take the # off"),
        ("# orbital 0 first\n1 110 110", "line 1: take the # off"),
        ("a b 2 0.3\n0.9 220", "line 1: expected a coefficient and a determinant"),
        ("nan 220\n1 202", "line 1: .*not a finite number"),
        ("0.9,220\n#REF!,202", "line 2: '#REF!' is not a number"),
        ("#WERT!;202\n0.9;220", "line 1: '#WERT!' is not a number"),
        ("determinant weight\n220 0.8\n202 0.1", "may hold weights"),
        ("# det CI^2\n220 0.8\n202 0.1", "may hold weights"),
        ("220 0.8\n202 0.2", "may hold weights"),
        ("220 0.86\n202 0.07\n022 0.01", "may hold weights"),
        ("0,220,1.0", "an index or a real part"),
        ("# nothing", "has no line with a coefficient"),
        ({}, "1 to 100,000 determinants"),
        ({"220": "much"}, "determinant 0: expected a determinant and a finite coefficient"),
        ({"2x0": 1}, "not a determinant such as"),
        ({-3: 1}, "not a determinant such as"),
        (np.eye(3), "not as a ndarray"),
    ],
)
def test_bad_input_is_refused_with_its_cause(source, cause, tmp_path):
    with pytest.raises(InputError, match=cause):
        loaded(tmp_path, source)


@pytest.mark.parametrize(
    ("source", "cause"),
    [
        ("0.8 220\n0.6 2ud", "configuration state functions"),
        ("0.8 110 110\n0.6 101 110", "orbital 0 first"),
        ("0.8 111100\n0.6 110011", "orbital 0 first"),
        ("0.8 2du\n0.6 2ud", None),
        ("0.8 011 011\n0.6 101 011", None),
    ],
)
def test_what_other_programs_mean_otherwise_is_refused(source, cause, tmp_path):
    if cause is None:
        assert sorted(map(abs, loaded(tmp_path, source).values())) == [0.6, 0.8]
        return
    with pytest.raises(InputError, match=cause):
        loaded(tmp_path, source)
