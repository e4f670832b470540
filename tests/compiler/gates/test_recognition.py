"""Composite gates lower to the same few operations however they are spelled."""

import itertools
import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.arithmetic.operations import Flip, Rotation, Sign, Unitary
from qshard.compiler.lowering.lower import lower
from qshard.formats import parse_qasm
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from tests.support.lowered import run_lowered
from tests.support.random_problems import random_unitary

DOUBLE_EXCITATION = """
cx a, b; cx c, d; cx a, c;
ry(T/8) a; cx b, a; ry(T/8) a; cx d, a; ry(T/8) a; cx b, a; ry(T/8) a; cx c, a;
ry(-T/8) a; cx b, a; ry(-T/8) a; cx d, a; ry(-T/8) a; cx b, a; ry(-T/8) a; cx c, a;
cx a, c; cx c, d; cx a, b;"""
DOUBLE_WITHOUT_MIRROR_SYMMETRY = """
cx c, d; cx a, c; h d; h a; cx c, d; cx a, b; ry(T/8) b; ry(-T/8) a; cx a, d; h d; cx d, b;
ry(T/8) b; ry(-T/8) a; cx c, b; cx c, a; ry(-T/8) b; ry(T/8) a; cx d, b; h d; cx a, d;
ry(-T/8) b; ry(T/8) a; cx a, b; cx c, a; h a; h d; cx a, c; cx c, d;"""
GIVENS = [
    "cx a, b; ry(T/2) a; cx b, a; ry(-T/2) a; cx b, a; cx a, b;",
    "cx a, b; cry(T) b, a; cx a, b;",
    "h a; cx a, b; ry(T/2) a; ry(T/2) b; cx a, b; h a;",
    "rz(pi/2) a; sdg b; sx b; s b; s a; cx b, a; ry(-T/2) b; ry(-T/2) a; cx b, a;"
    "sdg a; sdg b; inv @ sx b; s b; rz(-pi/2) a;",
]
ANGLES = ["t", "2*t + 0.3", "t*u - sin(u)", "0.7", "-5.1"]


def lowered_from(body, angle="t"):
    """Checked on every basis state of a, b, c, d, with e and f in the state 01."""
    body = body.replace("T", f"({angle})")
    header = 'OPENQASM 3; include "stdgates.inc"; input float t; input float u;'
    circuit = parse_qasm(header + "".join(f"qubit {name};" for name in "abcdef") + body)
    for index in range(32, 48):
        flips = [Gate("x", (qubit,)) for qubit in range(6) if index >> qubit & 1]
        started = Circuit(6, circuit.parameters, flips + circuit.gates)
        actual = run_lowered(lower(started), (0.9, -0.4))
        assert_allclose(actual, reference.state(started, (0.9, -0.4)), rtol=0, atol=1e-13)
    return lower(circuit)


def shapes(lowered):
    """Each operation that costs arithmetic, as its flipped qubits and number of conditions."""
    paid = [each for each in lowered.operations if not isinstance(each, Sign)]
    assert all(isinstance(each, Rotation) for each in paid), paid
    return [(each.x, len(each.conditions)) for each in paid]


def ladder(letters, angle):
    """exp(-i angle/2 letters) on the first qubits."""
    wires = list(zip("abcdef", letters, strict=False))
    into = "".join({"X": f"h {q};", "Y": f"rx(pi/2) {q};", "Z": ""}[p] for q, p in wires)
    steps = [f"cx {p}, {q};" for (p, _), (q, _) in itertools.pairwise(wires)]
    turn = f"rz({angle}) {wires[-1][0]};"
    return into + "".join([*steps, turn, *steps[::-1]]) + into.replace("pi", "-pi")


@pytest.mark.parametrize("angle", ANGLES)
@pytest.mark.parametrize("body", [DOUBLE_EXCITATION, DOUBLE_WITHOUT_MIRROR_SYMMETRY])
def test_double_excitation(body, angle):
    lowered = lowered_from(body, angle)
    assert shapes(lowered) == [(0b1111, 3)]
    assert lowered.real and sum(lowered.conserved) == 0b111111


@pytest.mark.parametrize("body", GIVENS)
def test_a_givens_rotation_by_pi_is_a_clifford_gate_among_others(body):
    lowered = lowered_from(f"{GIVENS[1]} {body.replace('T', 'pi')} {GIVENS[2].replace('T', 'u')}")
    assert lowered.real and 0b11 in lowered.conserved and len(shapes(lowered)) <= 3


@pytest.mark.parametrize("angle", ANGLES)
@pytest.mark.parametrize("body", GIVENS)
def test_givens(body, angle):
    lowered = lowered_from(body, angle)
    assert shapes(lowered) == [(0b11, 1)]
    assert lowered.real and 0b11 in lowered.conserved


def test_ladder_is_one_rotation():
    (rotation,) = lowered_from(ladder("XZYZZX", "T")).operations
    assert (rotation.x, rotation.z, rotation.conditions) == (0b100101, 0b011110, ())


@pytest.mark.parametrize("angle", ANGLES)
def test_eight_strings_are_one_fermionic_excitation(angle):
    signs = dict.fromkeys(["XXXY", "XXYX", "XYYY", "YXYY"], "")
    signs |= dict.fromkeys(["XYXX", "YXXX", "YYXY", "YYYX"], "-")
    body = "".join(ladder(f"{a}Z{b}{c}Z{d}", f"{sign}T/4") for (a, b, c, d), sign in signs.items())
    lowered = lowered_from(body, angle)
    assert shapes(lowered) == [(0b101101, 3)]
    assert lowered.real and lowered.operations[0].z & 0b010010 == 0b010010


@pytest.mark.parametrize("angle", ANGLES)
@pytest.mark.parametrize(
    ("body", "conditions"),
    [
        ("p(T/2) a; cx a, b; p(-T/2) b; cx a, b; p(T/2) b;", 2),
        ("rz(T/2) b; cx a, b; rz(-T/2) b; cx a, b;", 1),
    ],
)
def test_controlled_phases(body, conditions, angle):
    assert shapes(lowered_from(body, angle)) == [(0, conditions)]


def test_parallel_blocks_listed_gate_by_gate_in_turn():
    first = GIVENS[2].split(";")[:-1]
    second = GIVENS[0].replace(" a", " c").replace(" b", " d").replace("T", "u").split(";")[:-1]
    body = "".join(
        f"{p}; {q}; cz e, f; ry(u) e; cx e, f; h f;" for p, q in zip(first, second, strict=True)
    )
    rotations = [each for each in lowered_from(body).operations if isinstance(each, Rotation)]
    assert sorted(each.x for each in rotations if each.x & 0b1111) == [0b11, 0b1100]


def test_hardware_basis_of_a_real_circuit_is_real():
    ry = "sx {0}; rz(T + pi) {0}; sx {0}; rz(3*pi) {0};".format
    h = "rz(pi/2) b; sx b; rz(pi/2) b;"
    lowered = lowered_from(ry("a") + ry("b") + h + "cx a, b;" + h + ry("b") + h + ry("b"))
    assert lowered.real
    assert not any(isinstance(each, Flip | Unitary) for each in lowered.operations)


def test_layers_keep_their_one_qubit_rotations():
    entangling = "cx a, b; cx c, d; cx b, c; cz a, b; cz c, d; cz b, c; cx a, b; cx c, d;"
    layer = "ry(t) a; ry(u) b; ry(t*u) c; ry(t+u) d;" + entangling
    rotations = [each for each in lowered_from(layer * 3).operations if isinstance(each, Rotation)]
    assert [(each.x | each.z).bit_count() for each in rotations] == [1] * 12


def test_a_generic_two_qubit_block_is_one_matrix():
    pairs = [f"U({k}, 0.{k}, 1.{k}) a; U(2.{k}, 1, -{k}) b;" for k in range(1, 5)]
    (operation,) = lowered_from("cx a, b;".join(pairs)).operations
    assert operation.qubits == (0, 1)


def test_matrices_that_keep_the_count_or_are_diagonal_become_rotations():
    rng = np.random.default_rng(0)
    conserving = np.diag(np.exp(1j * rng.normal(size=4)))
    diagonal = Gate("unitary", (2, 3), matrix=conserving.copy())
    conserving[1:3, 1:3] = random_unitary(rng, 1)
    circuit = Circuit(
        4, [], [Gate("x", (0,)), Gate("unitary", (2, 0), matrix=conserving), diagonal]
    )
    lowered = lower(circuit)
    assert [x for x, _ in shapes(lowered) if x] == [0b101]
    assert lowered.conserved == (0b10, 0b101, 0b1000)
    assert_allclose(run_lowered(lowered), reference.state(circuit), rtol=0, atol=1e-14)


def test_doubles_alone_show_both_spins():
    quadruples = [
        (0, 1, 2, 3),
        (1, 0, 4, 5),
        (2, 3, 5, 4),
        (0, 3, 1, 4),
        (2, 1, 0, 5),
        (0, 1, 2, 5),
    ]
    gates = [Gate("double_excitation", qubits, (math.e,)) for qubits in quadruples]
    assert lower(Circuit(6, [], gates)).conserved == (0b010101, 0b101010)


def test_rotations_that_cancel_across_clifford_gates():
    """As resynthesis leaves them: inside the block, and multiplied into neighbouring gates."""
    before = "h a; rz(0.3) a; rx(1.1) b; cx a, b; rx(-1.1) b; U(0, 0, -0.3) a;"
    after = "ry(pi/2) b; rz(0.7) b; ry(-pi/2) b; rz(2) a; cx a, b; rx(0.7) b; rz(-2) a; h a;"
    lowered = lowered_from(before + "ry(T/2) a; ry(T/2) b;" + after)
    assert shapes(lowered) == [(0b11, 1)]
    assert lowered.real


def test_routing_swaps_spelled_in_cx_are_renamings():
    first, second = "cx b, c; cx c, b; cx b, c;", "cx c, d; cx d, c; cx c, d;"
    middle = "h a; cx a, b; ry(T/2) a;" + first + second + "ry(T/2) d; cx a, d; h a;"
    lowered = lowered_from(middle)
    assert shapes(lowered) == [(0b1001, 1)]
    assert lowered.start_axes == (0, 3, 1, 2, 4, 5)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("spoiled", [False, True])
def test_conserving_blocks_in_arbitrary_bases(seed, spoiled):
    """Each block is one matrix, with the bases before and after it multiplied in."""
    rng, gates = np.random.default_rng(seed), []
    bases = [np.eye(2)[:: rng.choice([1, -1])] for _ in range(6)]
    for _ in range(15):
        a, b = rng.permutation(6)[:2].tolist()
        block = np.diag(np.exp(1j * rng.normal(size=4)))
        if rng.random() < 0.8:
            block[1:3, 1:3] = random_unitary(rng, 1)
        block = block @ np.kron(bases[b], bases[a]).conj().T
        bases[a], bases[b] = random_unitary(rng, 1), random_unitary(rng, 1)
        gates.append(Gate("unitary", (a, b), matrix=np.kron(bases[b], bases[a]) @ block))
    gates += [Gate("unitary", (k,), matrix=basis.conj().T + 0j) for k, basis in enumerate(bases)]
    if spoiled:
        gates.insert(rng.integers(15), Gate("cx", (0, 1)))
    lowered = lower(circuit := Circuit(6, [], gates))
    assert_allclose(run_lowered(lowered), reference.state(circuit), rtol=0, atol=1e-13)
    assert spoiled or sum(lowered.conserved) == 0b111111
