import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.errors import InputError
from qshard.formats import parse_qasm, read_circuit, write_qasm
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit, Gate, validate
from qshard.model.expression import parameter
from qshard.model.gates import GATES
from tests.support.random_problems import random_circuit, random_params, random_state

HEADER = 'OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float t;\nqubit[4] q; bit[4] c;\n'


def matrix(body):
    circuit = parse_qasm(HEADER + body)
    validate(circuit)
    return np.array([reference.state(circuit, [0.3], column) for column in np.eye(16)]).T


@pytest.mark.parametrize(
    ("body", "same"),
    [
        ("h q;", "h q[0]; h q[1]; h q[2]; h q[3];"),
        ("cx q[0], q[1:2];", "cx q[0], q[1]; cx q[0], q[2];"),
        ("cx q[{1, 0}], q[-2:];", "cx q[1], q[2]; cx q[0], q[3];"),
        ("cx q[3:-1:2], q[:1];", "cx q[3], q[0]; cx q[2], q[1];"),
        ("H q[0]; RY(PI/2) q[-1];", "h q[0]; ry(π / 2) q[3];"),
        ("rx(-2**2 + 1_0 - 6/3*.5E+1) q[0];", "rx(-4.) q[0];"),
        ("rx(arcsin(sin(t)) * ln(euler) / sqrt(4)) q[0];", "rx(0.15) q[0];"),
        ("ctrl(2) @ x q[0], q[1], q[2];", "ccx q[0], q[1], q[2];"),
        ("negctrl @ ctrl @ z q[0], q[1], q[2];", "x q[0]; ccz q[0], q[1], q[2]; x q[0];"),
        ("ctrl @ gphase(t) q[2];", "p(t) q[2];"),
        ("pow(-2) @ inv @ t q[0]; pow(0) @ x q[1];", "s q[0];"),
        ("pow(0.5) @ x q[0]; pow(0.5) @ inv @ z q[1];", "sx q[0]; s q[1];"),
        ("pow(0.5) @ rx(5 * pi) q[0];", "rx(pi / 2) q[0];"),
        ("pow(t) @ cz q[0], q[1];", "cp(pi * t) q[0], q[1];"),
        ("gate h a { x a; } h q[0];", "x q[0];"),
        (
            "gate g(t, λ) a, b { ry(t*λ) b; cx b, a; } g(2, t) q[3], q[1];",
            "ry(.6) q[1]; cx q[1], q[3];",
        ),
        (
            "gate f(x) a { s a; ry(x) a; gphase(x); } gate g(y) a, b { ctrl @ f(-y) b, a; }"
            "inv @ g(t) q[0], q[1];",
            "p(t) q[1]; cry(t) q[1], q[0]; csdg q[1], q[0];",
        ),
        ("gate g(k) a { pow(k) @ t a; } g(2) q[0];", "s q[0];"),
        (
            "const int n = 3; for int i in [1:n-1] { cx q[i], q[(i+2) % n]; }",
            "cx q[1], q[0]; cx q[2], q[1];",
        ),
        ("for int i in [0:1] for uint j in {2, 3} t q[i]; x q[3];", "s q[0:1]; x q[3];"),
        (
            "reset q; /* x q; */ h q[0]; // x q;\nbarrier; c[0] = measure q[0]; x q[1];",
            "h q[0]; x q[1];",
        ),
        ("#pragma anything\n@note 1\nx q[0];; measure q -> c;", "x q[0];"),
    ],
)
def test_spellings_with_one_meaning(body, same):
    assert_allclose(matrix(body), matrix(same), atol=1e-14, rtol=0)


@pytest.mark.parametrize(
    "gate",
    [f"{name} q[1]" for name in ("x", "y", "z", "h", "sdg", "sx", "sxdg", "p(4)", "ry(7)", "id")]
    + [f"{name} q[1]" for name in ("u(1, 2, 3)", "inv @ u(4, -2, 9)", "r(5, 1)", "gpi(1)", "vi")]
    + [f"{name} q[2], q[0]" for name in ("iswap", "inv @ iswap", "xy(7)", "ms(1, 2, 3)")]
    + [f"{name} q[2], q[0]" for name in ("cu(1, 2, 3, 4)", "negctrl @ u(3, 1, 2)", "givens(4)")]
    + [f"{name} q[2], q[0]" for name in ("cy", "swap", "rzz(1)", "crx(-9)", "inv @ csx")],
)
def test_fractional_powers_take_the_principal_branch(gate):
    values, vectors = np.linalg.eig(matrix(f"{gate};"))
    angles = np.where(np.isclose(values, -1), math.pi, np.angle(values))
    expected = vectors * np.exp(0.3j * angles) @ np.linalg.inv(vectors)
    assert_allclose(matrix(f"pow(t) @ {gate};"), expected, atol=1e-13, rtol=0)
    assert_allclose(matrix(f"pow(0.3) @ {gate};"), expected, atol=1e-13, rtol=0)


def test_inputs_keep_their_order_and_registers_are_joined():
    names = [f"t{k}" for k in range(12)]
    inputs = "".join(f"input angle[32] {name};" for name in names)
    circuit = parse_qasm(
        f"{inputs} input array[float[64], 2] θ; qubit a; qreg b[2]; rx(t11) a; rx(θ[1]) b[1];"
    )
    gates = [Gate("rx", (0,), (parameter(11),)), Gate("rx", (2,), (parameter(13),))]
    assert circuit == Circuit(3, [*names, "θ[0]", "θ[1]"], gates)


def test_version_two_has_real_division_and_caret_powers():
    circuit = parse_qasm("OPENQASM 2.0; qreg q[1]; U(1/2, 2^3, -2^2) q[0];")
    assert circuit.gates[0].angles == (0.5, 8.0, -4.0)


def test_physical_qubits():
    assert parse_qasm("cx $4, $1;") == Circuit(5, [], [Gate("cx", (4, 1))])


def test_a_file_as_windows_saves_it(tmp_path):
    text = HEADER + "// ünïcode\nry(t) q[1];\n"
    (tmp_path / "c.qasm").write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert read_circuit(tmp_path / "c.qasm") == parse_qasm(text)


def nest(first, template, depth):
    return first + "".join(template.format(k + 1, k) for k in range(depth))


BAD = {
    "not defined": "foo q[0];",
    "'H' is not defined": "gate h a { x a; } H q[0];",
    "'g' is not defined": "gate g a { g a; }",
    "defined twice": "gate g a { } gate g a { }",
    "opaque": "opaque g a; g q[0];",
    "not a qubit of this gate": "gate g a { x q; }",
    "takes 1 angle": "rx q[0];",
    "takes 3 qubit": "ctrl @ cx q[0], q[1];",
    "same qubit twice": "cx q[0], q;",
    "different sizes": "cx q[0:1], q[1:3];",
    "out of range": "x q[4];",
    "not a declared qubit": "measure r -> c;",
    "not a declared input": "rx(u) q[0];",
    "declared twice": "input float t;",
    "integer division": "ry(1/2) q[0];",
    "exclusive or": "ry(2^3) q[0];",
    "divided by zero": "ry(t/0) q[0];",
    "not a finite": "ry(1e999) q[0];",
    "pow.* not a finite": "ry(9**9**9) q[0];",
    "follows a measurement": "c = measure q; ctrl @ gphase(1) q[0];",
    "not unitary": "x q[0]; reset q;",
    "control flow": "c[0] = measure q[1]; if (c[0]) x q[0];",
    "cannot include": 'include "mine.inc";',
    "expected ',' or ';'": "x q[0]\nx q[1];",
    "ends in the middle": "rx(1 +",
    "never closed": "/* x q;",
    "branch cut": "pow(0.5) @ rx(t) q[0];",
    "pow with a fraction": "pow(0.5) @ dcx q[0], q[1];",
    "at most 62": "qubit[59] r;",
    "2,000,000 gates": nest("gate g0 a { }", "gate g{0} a {{ g{1} a; g{1} a; }}", 60) + "g60 q;",
    "to more than 2,000,000": "gate g(k) a { pow(k) @ x a; } g(1e15) q[0];",
    "10,000 operations": nest("gate g0(x) a { rx(x) a; }", "gate g{0}(x) a {{ g{1}(x*x) a; }}", 60)
    + "g60(t) q;",
    "definitions are nested": nest("gate g0 a { }", "gate g{0} a {{ g{1} a; }}", 2000),
    "expression is nested": f"rx({'(' * 5000}1{')' * 5000}) q;",
    "angle is nested": f"rx(t{'*t' * 100_000}) q;",
    "1,000,000 times": "for int i in [0:9999] for int j in [0:9999] x q;",
}


@pytest.mark.parametrize("cause", BAD)
def test_bad_programs_name_file_line_and_cause(cause):
    with pytest.raises(InputError, match=f"^c.qasm, line 7: .*{cause}"):
        parse_qasm(f"{HEADER}/* two\nlines */\n{BAD[cause]}", "c.qasm")


def test_the_deepest_nesting_allowed_is_read():
    angle = f"{'sin(' * 62}x{')' * 62}"
    gates = nest(f"gate g0(x) a {{ rx({angle}) a; }}", "gate g{0}(x) a {{ inv @ g{1}(x) a; }}", 63)
    loops = "".join(f"for int i{k} in [0:0] " for k in range(16))
    assert len(parse_qasm(f"{HEADER}{gates}{loops} g63(t) q[0];").gates) == 1


def test_damaged_programs_are_read_or_refused():
    rng = np.random.default_rng(1)
    program = """const int n = 2 ; gate g ( a ) b , d { ctrl ( 1 ) @ pow ( a ) @ h b , d ; }
        for int i in [ 0 : n ] { g ( sin ( t ) / 2 ** i ) q [ i % 2 ] , q [ { 2 , 3 } ] ; }
        def f ( qubit [ 2 ] r , int k ) -> int { x r [ k ] ; return k + 1 ; }
        let a = q [ 0 : 1 ] ; array [ float , 2 ] v = { 1 , t } ; uint [ 4 ] m = 0 ;
        while ( m < 2 ) { if ( m [ 0 ] == 1 ) break ; else m += f ( a , m ) ; v [ m ] *= 2 ; }
        switch ( m ) { case 1 { box { delay [ 1 ns ] q ; } } default { } }
        rx ( - 1.5 * n ) q ; c [ 0 ] = measure q [ 0 ] ;"""
    words = (HEADER + program).split()
    assert parse_qasm(HEADER + program).gates
    refused = 0
    for _ in range(4000):
        damaged = list(words)
        for place in rng.integers(len(words), size=rng.integers(1, 3)):
            damaged[place] = rng.choice(["", "", "0", "$1", "1e999", "²", rng.choice(words)])
        try:
            validate(parse_qasm(" ".join(damaged)))
        except InputError as error:
            assert str(error).startswith("<text>, line")
            refused += 1
    assert 0 < refused < 4000


@pytest.mark.parametrize("seed", range(4))
def test_written_circuits_read_back(seed):
    rng = np.random.default_rng(seed)
    circuit = random_circuit(rng, 6, 300, 5)
    circuit.parameters[:] = ["θ[0]", "θ[0", "q", "1 x;", "pi"]
    params, start = random_params(rng, circuit), random_state(rng, 6)
    result = reference.state(parse_qasm(write_qasm(circuit)), params, start)
    assert_allclose(result, reference.state(circuit, params, start), atol=1e-12, rtol=0)


def test_qiskit_reads_what_is_written():
    pytest.importorskip("qiskit_qasm3_import")
    from qiskit import qasm3, quantum_info

    circuit = random_circuit(np.random.default_rng(5), 5, 80)
    theirs = quantum_info.Statevector(qasm3.loads(write_qasm(circuit))).data
    assert_allclose(theirs, reference.state(circuit), atol=1e-11, rtol=0)


@pytest.mark.parametrize("version", ["qasm2", "qasm3"])
def test_qiskits_exports_give_its_state(version):
    qiskit = pytest.importorskip("qiskit")
    module = pytest.importorskip(f"qiskit.{version}")
    from qiskit.circuit.random import random_circuit as their_random_circuit

    circuit = their_random_circuit(6, 40, max_operands=4, seed=3)
    ours = reference.state(parse_qasm(module.dumps(circuit)))
    theirs = qiskit.quantum_info.Statevector(circuit).data
    phase = np.vdot(ours, theirs)  # Qiskit drops the global phases of definitions.
    assert_allclose(ours * phase / abs(phase), theirs, atol=1e-10, rtol=0)


def test_every_fixed_gate_but_the_fermionic_ones_is_built_in():
    for name, row in GATES.items():
        if row.qubits is not None and not row.fermionic:
            qubits = ", ".join(f"q[{k}]" for k in range(row.qubits))
            read = parse_qasm(f"qubit[5] q; {name}({', '.join(['1'] * row.angles)}) {qubits};")
            assert read == CircuitBuilder(5).add(name, range(row.qubits), [1] * row.angles).build()
