"""Operators and parameters as other tools save them."""

import gzip
import io
import json
import marshal
import pickle

import numpy as np
import pytest

from qshard import codec
from qshard.errors import InputError
from qshard.formats import parse_operator, read_circuit, read_hamiltonian, read_params
from qshard.model.pauli import PauliSum

TERMS = [(1.5, ""), (-2.0, "Z2"), (0.25, "X0 Y1")]
VALUES = [0.5, -1.25, 3.0]
NAMES = ["b", "t[0]", "t[1]"]


@pytest.fixture
def saved(tmp_path):
    def save(content):
        (tmp_path / "file").write_bytes(content.encode() if isinstance(content, str) else content)
        return tmp_path / "file"

    return save


def numpy_file(save, *arrays, **named):
    stream = io.BytesIO()
    save(stream, *arrays, **named)
    return stream.getvalue()


@pytest.mark.parametrize(
    "content",
    [
        "SparsePauliOp(['III', 'IYX',\n 'ZII'],\n   coeffs=[ 1.5 +0.j,  0.25+0.j, -2.  +0.j])",
        "[('III', (1.5+0j)), ('IYX', np.complex128(0.25+0j)),\n ('ZII', -2)]\n",
        'SparsePauliOp.from_list([("III", 1.5), ("IYX", 0.25), ("ZII", -2),])',
        "[('', [], 1.5), ('YX', [1, 0], (0.25+0j)), ('Z', [2], -2.0)]",
        "<SparseObservable with 3 terms on 3 qubits: (1.5+0j)() + "
        "(0.25+0j)(Y_1 X_0) + (-2+0j)(Z_2)>",
        "(0.25 * X(0)) @ Y(1) + -2 * Z(2) + 1.5 * I(0)",
        "(\n    0.25 * (X(0) @ Y(1))\n  + -2.0 * Z(2)\n  + 1.5 * I([0, 1, 2])\n)",
        "0.250*X(q(0))*Y(q(1))-2.000*Z(q(2))+1.500*I",
        "1.5+0j I + 0.25+1e-17j X0 Y1 - 2 - 0j Z2",
        "(-0.25j)(Y_0 Z_0)PauliY(wires=[1]) + X1 X(1) * 1.5 - (2)(Z2 Y0 Y0)",
        "1.5 [] + 0.25 [X 0 Y 1] - 2 [Z_2]",
        json.dumps({"": 1.5, "X0 Y1": 0.25, "Z2": -2}, indent=1),
        '{"Z2": -1, "I0": 1.5, "X0 Y1": 0.25, "Z2": -1}',
        repr(TERMS),
        "{(): np.float64(1.5), ((0, 'X'), (1, 'Y')): (0.25+0j), ((2, 'Z'),): -2}",
        "1.5\n0.25 X0 Y1\n-2 Z 2",
        "0.5 * (3 - 4 Z2) + 0.25j * X0 * X1 * Z1 * X3 * X3",
        "  (1.5) [I0]\n+ (0.25) [X0 Y1]\n-(2+0j) [Z2]",
        marshal.dumps(
            ("QubitOperator", {(): 1.5 + 0j, ((2, "Z"),): -2, ((0, "X"), (1, "Y")): 0.25})
        ),
    ],
)
def test_forms_of_one_operator(saved, content):
    assert list(read_hamiltonian(saved(content)).terms()) == TERMS


def test_what_the_tools_print_today_reads_back():
    quantum_info = pytest.importorskip("qiskit.quantum_info")
    qml = pytest.importorskip("pennylane")
    theirs = quantum_info.SparsePauliOp(["III", "IYX", "ZII"], [1.5, 0.25, -2])
    pennylanes = 0.25 * qml.X(0) @ qml.Y(1) - 2 * qml.Z(2) + 1.5 * qml.I(0)
    forms = [theirs, theirs.to_list(), theirs.to_sparse_list(), pennylanes, pennylanes.pauli_rep]
    for form in [*forms, pennylanes.simplify(), quantum_info.SparseObservable(theirs)]:
        assert list(parse_operator(repr(form)).terms()) == TERMS


def test_fermionic_operators_in_every_form(saved):
    expected = codec.encode(PauliSum.from_terms([(-1, "X0 X1"), (-1, "Y0 Y1")]))
    binary = marshal.dumps(("FermionOperator", {((0, 0), (1, 1)): 2, ((1, 0), (0, 1)): 2}))
    for content in (gzip.compress(binary), "# [X0]\n2 [0 1^] +\n2 [1 0^]"):
        assert codec.encode(read_hamiltonian(saved(content))) == expected


@pytest.mark.parametrize(
    "text", ["SparsePauliOp(['Z'],\n coeffs=[0.33333333+0.j])", "0.333*Z(q(0))"]
)
def test_coefficients_that_printing_has_rounded_are_reported(text, caplog):
    assert parse_operator(text).coefficients == pytest.approx([1 / 3], abs=1e-3)
    assert "rounded" in caplog.text


def test_terms_without_coefficients_and_the_zero_operator():
    assert list(parse_operator("[Z0]\n[Z1] + [Z2]").terms()) == [(1, f"Z{k}") for k in range(3)]
    assert list(parse_operator("QubitOperator:\n0").terms()) == []


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("1 [X0] +\n2 [X1][X2]", "line 2: nothing stands before"),
        ("2 [X1]\n  [X2]", "line 2: nothing stands before"),
        ("2 [0^] [0]", "line 1: nothing stands before"),
        ("0.5 XXI\n0.25 IZZ", "which end of a label"),
        ('{"XXI": 0.5}', "which end of a label"),
        ('{"terms": 3}', "holds JSON"),
        ("SparsePauliOp(['XI', ..., 'ZZ'], coeffs=[1, ..., 2])", "left out in printing"),
        ("[('XI', 1),\n('ZZZ', 2)]", "line 2: the label 'ZZZ' is not 2"),
        ("[('XI', 1), ('ZZ', 2", "cut short"),
        ("[('XI', 1j)]", "not Hermitian"),
        ("0.5\nX0\n0.25\nZ1", "line 2: nothing stands before"),
        ('{"X0": 1,\n"Z0" 2}', "line 2: "),
        ('{"X0": len("a")}', "not of terms"),
        ("0.5 X0 0.25 Z1", "missing before '0.25'"),
        ("X(0) +\nZ('a')", "line 2: .*numbered qubit"),
        ("X(0) @ Hadamard(1)", "'Hadamard"),
        ("X0 * Y0", "not Hermitian"),
        ("2 * (X0 + Z0", "cut short"),
        ("OPENQASM 2.0;\nqreg q[1];", "holds an OpenQASM circuit"),
        ("2\nhydrogen\nH 0 0 0\nH 0 0 0.7", "XYZ format"),
        (marshal.dumps(("QubitOperator", {(): 1.0}))[:-4], "binary format, but is damaged"),
        (marshal.dumps(("BosonOperator", {})), "map it to qubits"),
        (pickle.dumps(TERMS), "pickle"),
        (numpy_file(np.save, np.eye(2)), "a NumPy array"),
    ],
)
def test_refused_operators_are_named(saved, content, cause):
    with pytest.raises(InputError, match=cause):
        read_hamiltonian(saved(content))


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("0.5 [X0 Y1]", "holds an operator"),
        (" &FCI NORB=2", "holds an FCIDUMP"),
        ('{"cirq_type": "Circuit"}', "holds JSON"),
        (b"QISKIT\x0d\x02", "QPY"),
    ],
)
def test_refused_circuits_are_named(saved, content, cause):
    with pytest.raises(InputError, match=cause):
        read_circuit(saved(content))


@pytest.mark.parametrize(
    "content",
    [
        numpy_file(np.save, np.float32(VALUES)),
        numpy_file(np.save, np.array([VALUES]).T),
        numpy_file(np.savez_compressed, weights=VALUES),
        numpy_file(np.savez, t=VALUES[1:], b=VALUES[0]),
        numpy_file(np.savetxt, [VALUES]),
        json.dumps(VALUES, indent=1),
        json.dumps({"step": 4, "params": VALUES}),
        json.dumps({"t": VALUES[1:], "b": VALUES[0]}),
        repr(np.array(VALUES, np.float32)),
        str(np.array([VALUES]).T),
        repr(list(np.array(VALUES))),
        "0.5,-1.25,3\n",
        "{Parameter(b): np.float64(0.5), 't[1]': 3,\n ParameterVectorElement(t[0]): -1.25}",
        '"0.5"; "-1.25"; "3";\n;;\n',
        "0.5,\n-1.25,\n3,\n",
        "t[1] = 3\nb: 0.5\nt[0],-1.25\n",
        "t[1],b,t[0]\n3,0.5,-1.25\n",
        "theta\n0.5\n-1.25\n3\n",
        ",value\n0,0.5\n1,-1.25\n2,3.0\n",
        ",0\n0,0.5\n1,-1.25\n2,3\n",
        "\t0\n0\t0.5\n1\t-1.25\n2\t3.0\n",
        "0\n0.5\n-1.25\n3.0\n",
        "0,1,2\n0.5,-1.25,3.0\n",
        ",0,1,2\n0,0.5,-1.25,3.0\n",
        ",t[1],b,t[0]\n0,3.0,0.5,-1.25\n",
        ",0\nt[1],3.0\nb,0.5\nt[0],-1.25\n",
        "name;value\nt[1];3.0\nb;0.5\nt[0];-1.25\n",
        ",name,value\n0,t[1],3.0\n1,b,0.5\n2,t[0],-1.25\n",
        '"","x"\n"1",0.5\n"2",-1.25\n"3",3\n',
        "value,name\n3.0,t[1]\n0.5,b\n-1.25,t[0]\n",
        '{"0":0.5,"1":-1.25,"2":3.0}',
    ],
)
def test_forms_of_the_same_parameters(saved, content):
    assert read_params(saved(content), NAMES).tolist() == VALUES


@pytest.mark.parametrize("delimiter", [" ", ",", "\t"])
def test_the_header_that_numpy_writes_names_the_values(tmp_path, delimiter):
    path, header = tmp_path / "values", "a run\n" + delimiter.join(NAMES[::-1])
    np.savetxt(path, [VALUES[::-1]], delimiter=delimiter, header=header)
    assert read_params(path, NAMES).tolist() == VALUES
    np.savetxt(path, VALUES[::-1], header=header)
    assert read_params(path, NAMES).tolist() == VALUES


def test_a_first_value_of_zero_is_no_header(saved):
    assert read_params(saved("0\n0.5\n1.5\n"), NAMES).tolist() == [0, 0.5, 1.5]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("1,5", "one number or two"),
        ("1,5;2,5", "one number or two"),
        ("0,5\n1,5\n", "one number or two"),
        ("0.1 0.2\n0.3 0.4", "line 1: .*table"),
        ("[[1, 2], [3, 4]]", "table"),
        (",0\n2,3.0\n0,0.5\n1,-1.25", "line 2: .*index column"),
        (",value\n0,\n1,\n2,\n", "line 2: a value is missing"),
        ("name,value,error\nb,0.5,0.1", "two columns"),
        (",a,b\n0,1.0,2.0\n1,3.0,4.0", "table"),
        ("0.1,,0.2", "not a number"),
        ("nan\n1\n2", "line 1: .*not a finite"),
        ("pi\n1\n2", "line 1: 'pi' may state the values' unit"),
        ("[1, 2, ..., 9]", "left out in printing"),
        ("[1, 2,", "cut short"),
        ("[1, NaN]", "not a finite"),
        ('{"b": 1, "b": 2}', "given twice"),
        ('{"b": 1, "t": [2]}', r"no value for the parameter 't\[1\]'"),
        ('{"params": ["1"]}', "must be a number"),
        (numpy_file(np.save, np.ones((2, 3))), "flat list"),
        (numpy_file(np.save, [1j]), "must be real"),
        (numpy_file(np.save, np.array([{}], object)), "as a NumPy file"),
        (numpy_file(np.save, VALUES)[:-3], "as a NumPy file"),
        ("0.5 [X0]", "holds an operator"),
    ],
)
def test_refused_parameters_name_the_cause(saved, content, cause):
    with pytest.raises(InputError, match=cause):
        read_params(saved(content), NAMES)
