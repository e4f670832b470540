"""Scopes, ranges, variables, control flow and subroutines, against the gates written out."""

import math
import tracemalloc

import pytest

from qshard.errors import InputError
from qshard.formats import parse_qasm, read_circuit

HEADER = 'OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float t;\nqubit[5] q; bit[5] c;\n'

SAME = [
    ("x q[:-2:1];", "x q[4]; x q[2];"),
    ("x q[2:-1:];", "x q[2]; x q[1]; x q[0];"),
    ("x q[1:2:];", "x q[1]; x q[3];"),
    ("x q[:-1:][0]; x q[{-1, 0x1}];", "x q[4]; x q[4]; x q[1];"),
    ("const int n = 5; x q[n / 2]; x q[(n << 1) & 3];", "x q[2]; x q[2];"),
    ("for i in [1:-1:-1] rx(i) q[0];", "rx(1) q[0]; rx(0) q[0]; rx(-1) q[0];"),
    ("for float a in {0.5, t} rx(a) q[0];", "rx(0.5) q[0]; rx(t) q[0];"),
    ("for int i in [0:1] { const int j = i + 2; x q[j]; }", "x q[2]; x q[3];"),
    ("const int i = 4; for int i in [0:0] x q[i]; x q[i];", "x q[0]; x q[4];"),
    ("for int tau in [1:1] rx(tau) q[0]; rx(tau) q[0];", "rx(1) q[0]; rx(2 * pi) q[0];"),
    ("gate g(a) r { rx(a) r; ry(t) r; } g(2) q[0];", "rx(2) q[0]; ry(t) q[0];"),
    (
        "gate f(a) r { rx(a * t) r; } gate g(b, a) r { f(a + t) r; } g(1, 3) q[0];",
        "rx((3 + t) * t) q[0];",
    ),
    (
        "gate g r { for int i in [1:2] rx(i) r; } inv @ g q[0];",
        "inv @ rx(2) q[0]; inv @ rx(1) q[0];",
    ),
    ("float p = 2; gate g r { p(1) r; } g q[0]; p(p) q[0];", "p(1) q[0]; p(2) q[0];"),
    ("float a = t; a *= 2; a += 1; rx(a) q[0];", "rx(2 * t + 1) q[0];"),
    ("int k = 7; k /= 2; x q[k]; rx(float(k) / 2) q[int(1.9)];", "x q[3]; rx(1.5) q[1];"),
    ("uint[3] m = 0b101; m[1] = 1; m[0] = 0; for int i in [0:2] if (m[i]) x q[i];", "x q[1:2];"),
    ('bit[3] s = "110"; if (s[0]) x q[0]; else if (!s[1]) x q[1]; else x q[2];', "x q[2];"),
    ("if (1 < 2 && true) if (false) x q[0]; else x q[1]; else x q[2]; x q[3];", "x q[1]; x q[3];"),
    ("if (0) for int i in {0, 1} { x q[i]; } else z q[0];", "z q[0];"),
    (
        "int k = 0; while (k < 9) { k += 1; if (k == 2) continue; if (k > 3) break; x q[k]; }",
        "x q[{1, 3}];",
    ),
    ("switch (2) { case 0 { x q[0]; } case 1, 2 { x q[1]; } default { x q[2]; } }", "x q[1];"),
    ("let a = q[3:4] ++ q[0]; cx a[2], a[0]; x q[1]; end; x q[2];", "cx q[0], q[3]; x q[1];"),
    (
        "array[float, 2, 2] a = {{1, 2}, {3, 4}}; a[0, 1] = t;"
        " rx(a[0][1]) q[0]; rx(a[-1, 0]) q[0];",
        "rx(t) q[0]; rx(3) q[0];",
    ),
    (
        "def f(qubit[2] r, float a) { cx r[1], r[0]; if (true) return; x r; } f(q[2:3], t);",
        "cx q[3], q[2];",
    ),
    (
        "def sum(readonly array[int, #dim = 1] a) -> int { int s = 0; for int v in a s += v;"
        " return s + sizeof(a); } array[int, 2] b = {1, 1}; x q[sum(b)];",
        "x q[4];",
    ),
    (
        "def chain(qubit[5] r, int k) { if (k > 0) { chain(r, k - 1); x r[k]; } } chain(q, 2);",
        "x q[1:2];",
    ),
    ("duration d = 2 * (10ns); stretch s; delay[d + s] q; box [1us] { x[d] q[0]; }", "x q[0];"),
    ("output bit r; x q[0]; r = measure q[0]; c[1:2] = measure q[1:2];", "x q[0];"),
    ("rx(pow(2, 3) + floor(1.5) + mod(7, 4) + abs(-1)) q[0];", "rx(13) q[0];"),
    (
        "const angle a = -pi / 2; rx(a / 2) q[0]; rx(-a) q[0];",
        "rx(0.75 * pi) q[0]; rx(pi / 2) q[0];",
    ),
    ("angle a = 4; rx(a + a) q[0]; rx(pi - a) q[0];", "rx(8 - 2 * pi) q[0]; rx(pi - 4) q[0];"),
    (
        "array[int, 1] a = {1}; for int i in [0:1] if (i < 1 && a[i] == 1 || i == 7) x q[i];"
        "if (true || a[9] && a[8]) z q[0]; if (false && a[9] || true) y q[0];",
        "x q[0]; z q[0]; y q[0];",
    ),
    pytest.param(
        "if (1) x q[0]; else " + "if (0) z q; else " * 3000 + "z q;", "x q[0];", id="chain"
    ),
    ("const angle[2] a = 1.4; rx(a) q[0];", "rx(pi / 2) q[0];"),
    ("const float[32] a = 0.1; rx(a) q[0];", "rx(0.10000000149011612) q[0];"),
    ("angle[4] a = 7 * (pi / 8); uint[4] two = 2; rx(a / two) q[0];", "rx(3 * pi / 8) q[0];"),
    ("angle[4] a = 7 * (pi / 8); a /= 2; rx((a + a + a) / 2) q[0];", "rx(pi / 2) q[0];"),
    ("angle[4] a = 7 * (pi / 8); angle[4] b = pi / 4; x q[a / b];", "x q[3];"),
    ("angle a = pi / 2; rx(-(a / 2)) q[0];", "rx(2 * pi - pi / 4) q[0];"),
    ('bit[8] a = "10001111"; if ((a << 1) == "00011110") x q[popcount(a << 1)];', "x q[4];"),
    (
        "uint[4] u = 9; x q[(u << 1) >> 1]; u[1] = 1; x q[(u & 9) << 1]; x q[u << 4];",
        "x q[{1, 2, 0}];",
    ),
    ("uint[4] u = 12; rx((u | 64) << 1) q[0];", "rx(152) q[0];"),
    ("switch (2) { default { x q[0]; } case 2 { x q[1]; } } z q[0];", "x q[1]; z q[0];"),
    ("switch (3) { default { x q[0]; } case 2 { x q[1]; } }", "x q[0];"),
    ("array[int, 3] a = {1, 2, 3}; let b = a[0:1]; x q[a[0]];", "x q[1];"),
    ("bit[2] d; let both = c[0:1] ++ d; x q[0]; both = measure q[0:3];", "x q[0];"),
]


@pytest.mark.parametrize(("program", "gates"), SAME)
def test_programs_give_the_gates_that_they_run(program, gates):
    assert parse_qasm(HEADER + program) == parse_qasm(HEADER + gates)


@pytest.mark.parametrize("name", ["Tau", "tau", "EULER", "PI"])
def test_an_input_is_never_taken_for_a_constant(name):
    inside = parse_qasm(f"input float {name}; gate g a {{ rx({name}) a; }} qubit q; g q;")
    assert inside == parse_qasm(f"input float {name}; qubit q; rx({name}) q;")
    with pytest.raises(InputError, match=name):
        parse_qasm(f"gate g a {{ rx({name}) a; }} input float {name}; qubit q; g q;")


@pytest.mark.parametrize(
    ("program", "cause"),
    [
        ("x q[::2];", "step is missing"),
        ("x q[0:5];", "out of range"),
        ("for int i in [0:] x q[i];", "both of its ends"),
        ("for int i in [0:1] { const int j = 1; } x q[j];", "'j' is not a declared"),
        ("for int i in [0:1] { qubit r; }", "only allowed outside"),
        ("if (t > 0) x q[0];", "depends on an input"),
        ("if (c[0]) x q[0];", "has no value"),
        ("int k = 0; k = measure q[0]; rx(k) q[1];", "result of a measurement"),
        ('bit b = "0"; let d = b; d = measure q[0]; if (b) x q[1];', "result of a measurement"),
        (
            'bit a = "0"; bit b = "0"; let d = a ++ b; d = measure q[0:1]; if (b) x q[2];',
            "result of a measurement",
        ),
        (
            "let d = c[0:1]; let e = d; c = 0; measure q[0] -> e[0]; if (c[0]) x q[1];",
            "result of a measurement",
        ),
        ("let d = c[0:1]; c = 0; d[0] = 1; if (c[0]) x q[1];", "assigned through one"),
        ("bit[2000] w = 0; w[1999] = 1; rx(w + 0.5) q[0];", "too large"),
        ("OPENQASM 2.0;", "already said OPENQASM 3"),
        ("float a = 1; gate g r { rx(a) r; }", "cannot see the variable 'a'"),
        ("gate g r { reset r; }", "not allowed in a gate"),
        ("float a = 1 / 2;", "integer division"),
        ("int k = 0.5;", "not an integer"),
        ("uint[2] k = 4;", "does not fit"),
        ("t = 1;", "cannot be assigned"),
        ("k = 1;", "not a declared variable"),
        ("input int layers;", "parameters are real numbers"),
        ("duration d = 1ns; rx(d) q[0];", "is a duration"),
        ("def f(qubit[2] r) { } f(q);", "takes 2 qubit"),
        ("def f() { f(); } f();", "nested more than"),
        ("break;", "outside any loop"),
        ("defcal x $0 { }", "pulse-level"),
        ("extern f(int) -> int;", "outside the file"),
        ("x $0;", "cannot be mixed"),
    ],
)
def test_what_cannot_be_known_or_is_wrong_is_refused(program, cause):
    with pytest.raises(InputError, match=f"line 5: .*{cause}"):
        parse_qasm(HEADER + program)


def test_an_endless_loop_is_refused(monkeypatch):
    monkeypatch.setattr("qshard.formats.qasm.inlining.MAX_GATES", 1000)
    with pytest.raises(InputError, match="more than 1,000 gates"):
        parse_qasm(HEADER + "while (true) { }")


def test_a_range_of_bits_is_never_listed():
    tracemalloc.start()
    parse_qasm("qubit q; bit[1000000] c; c[0:999999] = measure q; measure q -> c[:-1:];")
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 1 << 20


def test_the_library_of_version_two_implies_that_version():
    circuit = parse_qasm('include "qelib1.inc"; qreg q[4/2]; rx(1/2 * pi^2) q[1];')
    assert circuit.gates[0].angles == (math.pi**2 / 2,)


def test_included_files_are_found_beside_the_file_that_names_them(tmp_path):
    (tmp_path / "lib").mkdir()
    (tmp_path / "main.qasm").write_text('include "lib/outer.inc"; qubit q; flip(q);')
    (tmp_path / "lib/outer.inc").write_text('include "inner.inc";\ndef flip(qubit a) { g a; }')
    (tmp_path / "lib/inner.inc").write_text("gate g a { x a; }")
    assert read_circuit(tmp_path / "main.qasm") == parse_qasm("qubit q; x q;")
    for inner, cause in [("\n", r"outer.inc, line 2: .*'g'"), ('include "outer.inc";', "twice")]:
        (tmp_path / "lib/inner.inc").write_text(inner)
        with pytest.raises(InputError, match=cause):
            read_circuit(tmp_path / "main.qasm")


def test_repeats_that_are_arguments_count_against_the_limit(monkeypatch):
    monkeypatch.setattr("qshard.formats.qasm.inlining.MAX_GATES", 1000)
    gate = "gate g(n) r { pow(n) @ rx(1) r; } "
    assert len(parse_qasm(HEADER + gate + "pow(30) @ g(30) q[0];").gates) == 900
    for twice in "pow(30) @ g(30) q[0:1];", "gate f(n) r { pow(n) @ g(n) r; } f(30) q[0:1];":
        with pytest.raises(InputError, match="more than 1,000 gates"):
            parse_qasm(HEADER + gate + twice)


@pytest.mark.parametrize("version", ["OPENQASM 3.0;", ""])
def test_an_included_file_s_version_is_its_own(tmp_path, version):
    (tmp_path / "old.inc").write_text("OPENQASM 2.0; gate g a { rx(1/2) a; }")
    program = 'include "old.inc"; qubit[2] q; g q[0]; if (3 / 2 == 1) x q[1];'
    (tmp_path / "main.qasm").write_text(version + program)
    assert read_circuit(tmp_path / "main.qasm") == parse_qasm("qubit[2] q; rx(0.5) q[0]; x q[1];")
