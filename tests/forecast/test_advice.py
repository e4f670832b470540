"""A circuit that nearly conserves its electrons is told which gate is at fault."""

import math
import re
from itertools import combinations, pairwise

import numpy as np
import pytest

import qshard
from qshard.compiler.planner import Planner
from qshard.forecast.advice import review_storage
from qshard.model.problem import Problem
from tests.support import commands
from tests.support.random_problems import random_circuit

QUBITS = 12
DOUBLES = [
    (i, j, a, b) for i, j in [(0, 1), (2, 3), (2, 5)] for a, b in [(6, 7), (8, 11), (10, 11)]
]
SIGNS = {"XXXY": 1, "XXYX": 1, "XYXX": -1, "YXXX": -1, "YYYX": -1, "YYXY": -1, "YXYY": 1, "XYYY": 1}


def pauli_evolution(modes, letters, angle, quarter):
    i, j, a, b = modes
    chain = [*range(i, j + 1), *range(a, b + 1)]
    ladder = [f"cx q[{low}], q[{high}];" for low, high in pairwise(chain)]

    def basis(sign):
        gates = {"X": "h", "Y": f"rx({sign}{quarter})"}
        return [f"{gates[letter]} q[{mode}];" for mode, letter in zip(modes, letters, strict=True)]

    return [*basis(""), *ladder, f"rz({angle}) q[{b}];", *ladder[::-1], *basis("-")]


def uccsd_lines(stray=None, quarter="pi/2", bound=False):
    """Doubles as CX ladders, with `stray` after the fifth. Also the stray line's number."""
    lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', f"qubit[{QUBITS}] q;"]
    lines += [f"input float t{k};" for k in range(len(DOUBLES) + 1)]
    lines += [f"x q[{k}];" for k in range(6)]
    stray_line = None
    for k, modes in enumerate(DOUBLES):
        if k == 5 and stray:
            lines.append(stray)
            stray_line = len(lines)
        for letters, sign in SIGNS.items():
            angle = f"{sign / 4} * {0.1 + k / 7 if bound else f't{k}'}"
            lines += pauli_evolution(modes, letters, angle, quarter)
    return lines, stray_line


def advice_for(circuit, caplog, storage="auto"):
    caplog.clear()
    review_storage(Planner(Problem(circuit), storage=storage), warn=True)
    return caplog.text


def parsed(lines):
    return qshard.parse_qasm("\n".join(lines), "c.qasm")


@pytest.mark.parametrize("bound", [False, True])
@pytest.mark.parametrize(
    "stray",
    [
        "rx(t9) q[3];",
        "ry(t2) q[8];",
        "rx(0.3) q[0];",
        "U(0.1, 0.2, 0.3) q[7];",
        "h q[7];",
        "sx q[0];",
        "x q[2];",
        "cx q[1], q[6];",
        "cry(t9) q[1], q[6];",
    ],
)
def test_a_stray_gate_is_named_with_its_line(stray, bound, caplog):
    lines, line = uccsd_lines(stray, bound=bound)
    name = re.match(r"\w+", stray)[0]
    assert re.search(
        rf"gate \d+, {name} on .*\(c.qasm, line {line}\)", advice_for(parsed(lines), caplog)
    )


@pytest.mark.parametrize("quarter", ["1.5707963268", "1.5708"])
def test_a_short_pi_is_named_with_its_line(quarter, caplog):
    lines, _ = uccsd_lines(quarter=quarter)
    harmless = lines.index("x q[0];")
    lines.insert(harmless, f"rz({quarter}) q[1];")
    line = 1 + next(k for k, text in enumerate(lines) if text.startswith("rx"))
    advice = advice_for(parsed(lines), caplog)
    assert f"rx({quarter}) on qubit 7 (c.qasm, line {line})" in advice
    # No gate flips qubits 4 and 9, so the full vector leaves them out.
    assert "takes 16 KiB instead of 3." in advice and "17 digits" in advice


@pytest.mark.parametrize("stray", ["h q[2];", "sx q[11];"])
def test_a_clifford_gate_among_its_likes_is_named_or_one_that_does_the_same(stray, caplog):
    lines, _ = uccsd_lines(stray)
    named = int(re.search(r"line (\d+)", advice_for(parsed(lines), caplog))[1])
    assert lines.pop(named - 1) == stray
    assert Planner(Problem(parsed(lines)), storage="auto").shapes(1)[0].sector


def test_a_string_with_the_wrong_weight_leads_to_its_excitation(caplog):
    lines, _ = uccsd_lines()
    wrong = [k for k, text in enumerate(lines) if "t6)" in text]
    lines[wrong[2]] = lines[wrong[2]].replace("0.25", "0.3")
    assert int(re.search(r"line (\d+)", advice_for(parsed(lines), caplog))[1]) - 1 in wrong


def test_a_spin_flip_is_named_although_the_total_count_is_kept(caplog):
    builder = qshard.CircuitBuilder(QUBITS).x(0).x(1).x(2).x(3)
    pairs = [(a, b) for a, b in combinations(range(QUBITS), 2) if b - a == 2]
    for pair in *pairs, (4, 5), *pairs:
        builder.givens(builder.parameter(), *pair)
    advice = advice_for(builder.build(), caplog, "sector")
    assert f"gate {4 + len(pairs)}, givens on qubits 4, 5, does not conserve" in advice
    assert f"{math.comb(12, 4) / math.comb(6, 2) ** 2:.1f} times the memory" in advice


def test_nothing_is_said_of_other_circuits(caplog):
    ancilla = uccsd_lines("ry(t9) q[12];")[0]
    ancilla[2] = "qubit[13] q;"
    rng = np.random.default_rng(0)
    others = [random_circuit(rng, 8, 60, 5, real=real) for real in (True, False) * 10]
    for circuit in parsed(uccsd_lines()[0]), parsed(ancilla), *others:
        assert not advice_for(circuit, caplog)
    assert not advice_for(parsed(uccsd_lines("rx(t9) q[3];")[0]), caplog, "full")


@pytest.mark.parametrize(("width", "measured"), [(1, False), (1, True), (2, True)])
def test_the_bonds_between_a_lattice_s_halves_are_no_mistake(width, measured, caplog):
    bonds = [(k, k + width) for k in range(QUBITS - width)] + [(0, 1), (10, 11)]
    builder = qshard.CircuitBuilder(QUBITS).x(0).x(3).x(7).x(8)
    for bond in bonds * 3:
        builder.givens(builder.parameter(), *bond)
    hopping = qshard.PauliSum.from_terms((1.0, f"{p}{a} {p}{b}") for a, b in bonds for p in "XY")
    problem = Problem(builder.build(), hopping if measured else None)
    review_storage(Planner(problem, storage="auto"), warn=True)
    assert not caplog.text


@pytest.mark.parametrize("preparation", ["singlets", "rotations"])
def test_gates_without_which_nothing_would_move_are_no_mistake(preparation, caplog):
    builder = qshard.CircuitBuilder(QUBITS)
    for k in range(0, QUBITS, 2):
        if preparation == "singlets":
            builder.x(k).x(k + 1).h(k).cx(k, k + 1)
        else:
            builder.ry(builder.parameter(), k).ry(builder.parameter(), k + 1)
    for bond in list(pairwise(range(QUBITS))) * 6:
        angle = builder.parameter()
        builder.rxx(angle, *bond).ryy(angle, *bond).rzz(angle, *bond)
    assert not advice_for(builder.build(), caplog)


def test_an_edited_circuit_gets_no_wrong_line(caplog):
    circuit = parsed(uccsd_lines("rx(t9) q[3];")[0])
    del circuit.gates[0]
    advice = advice_for(circuit, caplog)
    assert "rx on qubit 3" in advice and "line" not in advice


def test_the_commands_warn_or_refuse_with_the_same_gate(tmp_path):
    lines, line = uccsd_lines("rx(t9) q[3];")
    files = tmp_path / "c.qasm", tmp_path / "h.txt"
    files[0].write_text("\n".join(lines))
    files[1].write_text("1.0 [Z0]")
    for words in ("plan", "--ranks=2"), ("train", "--steps=1", "--run", tmp_path / "run"):
        refused = commands.qshard(words[0], *files, *words[1:], "--storage=sector", expect=2)
        for done in refused, commands.qshard(words[0], *files, *words[1:]):
            assert f"c.qasm, line {line})" in done.stderr
