"""No function, bracket or count in an operator's file is passed over."""

import marshal
import subprocess
import sys
import textwrap
import tracemalloc
from contextlib import suppress

import pytest

from qshard.errors import InputError
from qshard.formats import parse_operator

NATURE = "Fermionic Operator\nnumber spin orbitals=2, number terms=3\n"
NATURE += "  0.7\n+ 2.0 * ( +_0 -_0 )\n+ 4.0 * ( +_1 -_1 )\n"


def terms(text):
    return {string: value for value, string in parse_operator(text).terms() if value}


@pytest.mark.parametrize(
    "text",
    [
        "np.cos(0.3) * Z(0)",
        "np.cos(0.3) [Z0]",
        '{"Z0": np.cos(0.3)}',
        "[('Z', np.cos(0.3))]",
        "SparsePauliOp(['Z'], coeffs=[np.cos(0.3)])",
        "np.cos(0.3) * a⁺(0) a(0)",
    ],
)
def test_a_numpy_function_is_named_and_a_numpy_type_is_read(text):
    with pytest.raises(InputError, match=r"np\.cos"):
        parse_operator(text)
    assert terms(text.replace("cos", "float64")) == terms(text.replace("np.cos(0.3)", "0.3"))


@pytest.mark.parametrize(
    "text",
    [
        "0.5 Z0 Z1 - 2 (X0 + X1)",
        "Z0 Z1 + X0 X1 + (X0 + X1) (Z2 + Z3)",
        "0.25 Z0 (0.5 X1 + 0.5 Z1) + 3 (0.5 X2)",
        "-0.5 (X(0) @ X(1)) + (0.5+0j) (X_1 Z_0)",
    ],
)
def test_a_wrapped_formula_keeps_its_value_or_is_refused(text):
    same = 0
    for width in range(12, len(text) + 1):
        try:
            wrapped = terms(textwrap.fill(text, width))
        except InputError as error:
            assert "a factor or a new term" in str(error)
        else:
            assert wrapped == terms(text), width
            same += 1
    assert same > 1


def test_one_term_a_line_needs_no_signs():
    assert terms("X0\nZ0 Z1\n") == {"X0": 1, "Z0 Z1": 1}
    assert terms("0.5 * Z(0)\n(0.25 * X(0)) @ Y(1)\n(2+0j)(Z_1)") == {
        "Z0": 0.5,
        "X0 Y1": 0.25,
        "Z1": 2,
    }


def test_a_spaced_imaginary_part_before_a_star_is_a_term_of_its_own():
    assert terms("2 + 1j * X0 Y0") == {"": 2, "Z0": -1}
    with pytest.raises(InputError, match="one coefficient or a sum"):
        parse_operator("1.0 + 0j * Z(0)")


def test_nature_s_constant_and_pennylane_s_tensors_are_read():
    assert terms(NATURE) == {"": 3.7, "Z0": -1, "Z1": -2}
    word = "FermiWord({(0, 0): '+', (1, 0): '-'})"
    assert terms(f"FermiSentence({{{word}: tensor(2.0, requires_grad=True)}})") == {"": 1, "Z0": -1}


def test_every_cut_of_an_operator_that_counts_its_terms_is_refused():
    for length in range(len(NATURE) - 1):
        with pytest.raises(InputError):
            parse_operator(NATURE[:length])
    with pytest.raises(InputError, match="says that it has 2 terms"):
        parse_operator("<SparseObservable with 2 terms on 1 qubit: (1+0j)(Z_0)>")


def test_the_stump_of_a_coefficient_is_no_constant():
    with pytest.raises(InputError, match="cut short"):
        parse_operator("-0.09 * I(0) + 0.17 * Z(0) + 0.1")
    assert terms("0.5 * Z(0) + 0.25") == terms("0 * I(0) + 0.5 * Z(0) + 0.25\n")


@pytest.mark.parametrize(
    "printed",
    [
        "-0.25 * I([0, 1]) + 0.5 * (Z(0) @ Z(1)) + -0.375 * X(1)",
        "-0.25 * I\n+ 0.5 * Z(0) @ Z(1)\n+ -0.375 * X(1)",
        "-0.250*I+0.500*Z(q(0))*Z(q(1))-0.375*X(q(1))",
    ],
)
def test_no_stump_in_a_print_of_pennylane_or_cirq_is_a_constant(printed):
    for stump in "-0", "-0.", "-0.37", "-0.375":
        with pytest.raises(InputError, match="cut short"):
            parse_operator(printed.partition("-0.375")[0] + stump)


@pytest.mark.parametrize(
    "text", ["1.25 * I + 0.5 Z0 - 0.25", "0.75 I + 0.5 Z(0) + 0.25", "0.5 * Z(0) + 1.25 * I - 0.25"]
)
def test_a_formula_that_no_library_printed_may_end_in_a_constant(text):
    assert terms(text) == {"": 1, "Z0": 0.5}


@pytest.mark.parametrize(
    "text",
    [
        "0.5 Z0 Z1\n0.5 Z1 Z2\n(X0 + X1 + X2)",
        "Z0 Z1\n(X0 + X1) * 0.5",
        "(Z0 + Z1)\n(X0 + X1)",
        "(X0 X1 + Y0 Y1)\n(X1 X2 + Y1 Y2)\n(X2 X3 + Y2 Y3)",
    ],
)
def test_a_bracket_whose_product_would_not_be_hermitian_is_a_term(text):
    assert terms(text) == terms(text.replace("\n", " + "))


@pytest.mark.parametrize(
    "text",
    [
        "(X0 + Z1)\n(Z0 + Z1) + (Z0 + Z1)\n(X0 + Z1)",
        "(X0 + Z1)\n(Z0 + Z1)\n(X0 + Z1)",
        "1j * (Z0\n(X0 + Y0))",
        "(X0 + 1j Y0)\n(X1 - 1j Y1) + (X0 - 1j Y0)\n(X1 + 1j Y1)",
        "Z0 Z1\n(X0 + X1) + 0.5 Z2\n(Z3 + Z4)",
    ],
)
def test_a_bracket_that_may_be_a_factor_of_a_hermitian_whole_is_refused(text):
    with pytest.raises(InputError, match="a factor or a new term"):
        parse_operator(text)


EVERY_FLIP = """
import sys
from contextlib import suppress
from qshard.errors import InputError
from qshard.formats.openfermion import parse_binary_operator
whole = sys.stdin.buffer.read()
print(len(parse_binary_operator(whole, "file").coefficients))
for bit in range(8 * len(whole)):
    (damaged := bytearray(whole))[bit // 8] ^= 1 << bit % 8
    with suppress(InputError):
        parse_binary_operator(bytes(damaged), "file")
"""


def test_no_flipped_bit_of_a_binary_operator_crashes_python():
    hops = {((0, 1), (1, 0)): 0.5 + 0j, ((1, 1), (0, 0)): 0.5 + 0j, ((0, 1), (0, 0)): 1 + 0j}
    data = marshal.dumps(("FermionOperator", hops))
    done = subprocess.run([sys.executable, "-c", EVERY_FLIP], input=data, capture_output=True)
    assert (done.returncode, done.stdout) == (0, b"3\n"), done.stderr


@pytest.mark.parametrize(
    "text",
    [
        "X0\nZ0 + Z1",
        "X0 X1 X2 X3\nZ0 + Z1",
        "Z0 Z1\nZ1 Z2\n0.5 X0 + 0.5 X1",
        "Z0\nZ1\n0.5 (X0 + X1)",
        "-0.09 * I(0)\n(0.17 * X(0)) @ Y(1)",
        "(X0 X1)\n(Z0 Z1)",
    ],
)
def test_lines_that_no_wrapping_explains_are_added(text):
    assert terms(text) == terms(text.replace("\n", " + "))


@pytest.mark.parametrize("order", [1, -1])
def test_no_width_turns_the_products_of_a_long_line_into_sums(order):
    products = [[f"{p}{k + j}" for j, p in enumerate("XZY" * 4)][::order] for k in range(3)]
    text = " + ".join(map(" ".join, products))
    for width in range(20, 100):
        with suppress(InputError):
            assert terms(textwrap.fill(text, width)) == terms(text), width


@pytest.mark.parametrize("name", ["float_", "int_", "asarray", "real"])
def test_numpy_s_names_that_change_no_value_are_read(name):
    assert terms(f"np.{name}(2) * Z0") == {"Z0": 2}


@pytest.mark.parametrize("as_pairs", [False, True])
def test_a_long_literal_is_read_without_a_syntax_tree_of_the_whole(as_pairs):
    given = {f"X{k % 30} Z{30 + k // 30 % 30} Y{60 + k // 900 % 2}": k + 0.5 for k in range(1800)}
    entries = [f"({x!r}, {s!r})" if as_pairs else f"{s!r}: {x!r}" for s, x in given.items()] * 15
    text = ("[{}]" if as_pairs else "{{{}}}").format(",\n".join(entries))
    tracemalloc.start()
    try:
        found, peak = terms(text), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert found == {string: 15 * value for string, value in given.items()}
    assert peak < 50 * len(text)
    with pytest.raises(InputError, match=f"line {len(entries)}:"):
        parse_operator(text[:-1] + " ?" + text[-1])


@pytest.mark.parametrize("longer", ["", " + 0.125 Z10 Z11 Z12 Z13 Z14 Z15 Z16 Z17 Z18 Z19"])
@pytest.mark.parametrize(
    "text",
    [
        "0.5 (X0)\n(Y1)",
        "0.5 (X0 X1)\n\n  (Z0 Z1)",
        "Z2 - X0\n(Y1)",
        "0.5 * X(0)\n((Y(1)) @ Z(2))",
        "Z2 + 0.5 X0\n(0.25 Y1)",
        "0.5 (X0\nY1)",
        "X0\nY1 +\nZ2",
        "(X0 + X1)\n(Y2)",
        "(X0)\n(Y1) + Z2",
        "Z1 + 2 (X0\nY1)",
        " ".join(f"X{k}" for k in range(20)) + "\nY20\n0.5 Z0",
        "(X0)\n(Y1)\n+ Z2",
        "X0 Y1 Z2 X3 Y4 Z5 X6\nY7",
        "X0 X1\nZ2 + Z3 + Z4",
        "Z0 Z1\nZ2 Z3\nZ0 Z2\nZ2 + Z3",
        "Z0 Z1 Z2 Z3\nX4 + X5\n0.5 Y0",
        "Z(0) @ Z(1) @ Z(2) @ Z(3)\nX(4) + X(5)",
        "X0 X1 X2 X3 X4 X5 X6 X7\nZ8 Z9\nZ9 Z10",
        "Z0 Z1\nZ2 Z3\nX0 + X1",
    ],
)
def test_a_product_that_was_broken_by_hand_is_not_split(text, longer):
    with pytest.raises(InputError, match="a factor or a new term"):
        parse_operator(text + longer)


@pytest.mark.parametrize(
    "text",
    [
        "(X0 X1) * 0.5\n(Z2 Z3) * 0.25",
        "0.5 * (X(0) + X(1))\n(0.25 * X(0)) @ Y(1)",
        "0.5 Z0\n(0.25 X1)",
        "(-0.5 * I)\n(0.25 * X0)",
        "X(0) Z(1) Z(3) X(5)\nZ(4) X(5)",
        "0.5 * (Z0 Z1\nZ1 Z2)",
    ],
)
def test_lines_are_added_where_the_file_shows_that_they_are_terms(text):
    assert terms(text) == terms(text.replace("\n", " + "))
