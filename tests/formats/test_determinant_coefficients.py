"""No part of a determinant's coefficient is skipped."""

import pytest

from qshard import InputError
from qshard.formats.determinant_text import parse_determinants


@pytest.mark.parametrize(
    "coefficient",
    ["np.sqrt(0.64)", "-np.cos(0.3)", "np.int64(0.8)", "0.9*0.5", "0.9 * 1j", "0.8 0.1j"],
)
@pytest.mark.parametrize("line", [1, 2])
def test_what_would_need_computing_is_refused(coefficient, line):
    lines = ["0.6 02"]
    lines.insert(line - 1, f"{coefficient} 20")
    with pytest.raises(InputError, match=f"line {line}"):
        parse_determinants("\n".join(lines), "start.txt")


@pytest.mark.parametrize(
    ("line", "value"),
    [
        ("-np.float64(0.8) 20", -0.8),
        ("- 0.8 * |20>", -0.8),
        ("|20>*(0.8+0.1j)", 0.8 + 0.1j),
        ("-(0.8+0.1j) 20", -0.8 - 0.1j),
        ("20, \N{MINUS SIGN} (-0.8 + 0.1i)", 0.8 - 0.1j),
        ("-np.complex128(0.8-0.1j) 20", -0.8 + 0.1j),
    ],
)
def test_signs_stars_and_types(line, value):
    [row] = parse_determinants(line, "start.txt").rows
    assert (row.determinant, row.coefficient) == (("20",), value)
