import gzip

import numpy as np
import pytest

from qshard import codec
from qshard.errors import InputError
from qshard.formats import (
    parse_operator,
    read_hamiltonian,
    read_params,
    write_operator,
    write_params,
)
from qshard.formats.text import read_text
from tests.support.random_problems import random_pauli_sum


@pytest.mark.parametrize(
    "text",
    [
        "-1.5 [] +\n0.25 [X0 Y11] +\n-1.0 [Z2]",
        "QubitOperator:\n(-1.5+0j) [] +\n(0.25-0j) [X0 Y11] +\n(-1+1e-17j) [Z2]\n\n",
        "# made by hand\n-15D-1[]+2.5E-1 * [ y11\tx0 ] - [Z2]",
        "\N{MINUS SIGN}1.5 []\nnp.float64(0.25) [X0 Y11]\n- 1 [Z2]",
        "(-1.5 + 0j) [] + (0.25+1j) [X0 Y11] + -1j [X0 Y11] + -1 [Z2]",
    ],
)
def test_spellings_of_one_operator(text):
    assert list(parse_operator(text).terms()) == [(-1.5, ""), (-1.0, "Z2"), (0.25, "X0 Y11")]


def test_a_fermion_operator_is_mapped():
    terms = parse_operator("FermionOperator:\n1 [] +\n2 [0^ 2] +\n2 [2^ 0]").terms()
    assert list(terms) == [(1.0, ""), (1.0, "X0 Z1 X2"), (1.0, "Y0 Z1 Y2")]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("1 [X0] +\n0,5 [X1]", "line 2: '0,5' is not a coefficient"),
        ("1 [X0] +\n0.1 0.2 [X1]", "line 2: .* not a coefficient"),
        ("1 [X0] +\n\nnan [X1]", "line 3: .* not a finite"),
        ("1 [X0] +\n1 [X1 Z1]", "line 2: a qubit occurs twice"),
        ("1 [X0] +\n1 [X1 +\n1 [X2]", "line 2: '\\+' is not X, Y or Z"),
        ("1 [X0] +\n1 [X1", "line 2: expected a term"),
        ("1 [X0] +\n", "line 1: .* cut short"),
        ("0.5j [X0]", "not Hermitian"),
        ("1 [0^ 1]", "not Hermitian"),
        ("BosonOperator:\n1 [0^ 0]", "map it to qubits"),
        ("0 0 0 0 -53.0", "neither an FCIDUMP header"),
        ("\n", "is empty"),
    ],
)
def test_bad_operators(text, message):
    with pytest.raises(InputError, match=f"^h.txt.*{message}"):
        parse_operator(text, "h.txt")


def test_a_written_operator_reads_back_from_gzip(tmp_path):
    operator = random_pauli_sum(np.random.default_rng(1), 62, 100)
    text = write_operator(operator).replace("\n", "\r\n")
    (tmp_path / "h").write_bytes(gzip.compress(text.encode("utf-8-sig")))
    assert codec.encode(read_hamiltonian(tmp_path / "h")) == codec.encode(operator)


def test_unreadable_files(tmp_path):
    packed = gzip.compress(bytes(2 << 20))
    for data, cause in [(packed, "more than 1 MiB"), (packed[:30], "ended"), (b"\n\xff", "line 2")]:
        (tmp_path / "file").write_bytes(data)
        with pytest.raises(InputError, match=cause):
            read_text(tmp_path / "file", 1 << 20)
    with pytest.raises(InputError, match="No such file"):
        read_text(tmp_path / "missing")


def test_params(tmp_path):
    path, values = tmp_path / "params.txt", np.random.default_rng(2).normal(size=9)
    path.write_text(f"# start\n{write_params(values)}\n 1D-1 \n")
    assert read_params(path).tolist() == [*values, 0.1]
    path.write_text("1\n0,5\n")
    with pytest.raises(InputError, match=r"line 2: .* with a point"):
        read_params(path)
