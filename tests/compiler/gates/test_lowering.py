"""Lowering changes neither amplitudes nor gradients, and what it claims about a circuit is true."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from qshard import codec
from qshard.arithmetic.operations import LoweredCircuit, Rotation
from qshard.compiler.lowering.angles import AngleTable
from qshard.compiler.lowering.folding import fold_constants
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.split_circuit import primitive_gates
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES
from tests.support.lowered import run_lowered
from tests.support.random_problems import (
    random_circuit,
    random_conserving_circuit,
    random_gate,
    random_params,
    random_pauli_sum,
)

MIXTURES = {
    "any": None,
    "cliffords": ["h", "s", "sx", "cx", "cz", "x", "y", "rz", "ry", "swap"],
    "few kinds": ["cx", "ry", "rz", "h"],
    "controlled": ["cx", "cz", "h", "cp", "crx", "t", "s"],
    "diagonal": ["cx", "rz", "cp", "p", "crz"],
    "pairs": ["rxx", "ryy", "rzz", "givens", "xx_plus_yy", "rz", "iswap"],
    "matrices": ["h", "s", "cx", "ccx", "unitary", "x"],
}


def assert_same_state(circuit, params=(), atol=1e-12):
    lowered = lower(circuit)
    vector = run_lowered(lowered, params)
    assert_allclose(vector, reference.state(circuit, params), rtol=0, atol=atol)
    occupied = np.flatnonzero(vector)
    for mask in lowered.conserved:
        assert set(np.bitwise_count(occupied & mask)) == {(lowered.initial & mask).bit_count()}
    if lowered.real:
        assert not run_lowered(replace(lowered, phase=0.0), params).imag.any()
    return lowered


def enclose_tail_in_cliffords(rng, circuit):
    names = rng.choice(["cx", "cx", "cz", "h", "s", "sx"], rng.integers(1, 12))
    frame = [random_gate(rng, circuit.qubits, 0, str(name), modifiers=False) for name in names]
    start = max(0, len(circuit.gates) - int(rng.integers(1, 5)))
    circuit.gates[start:start] = frame
    circuit.gates += [replace(gate, inverse=True) for gate in reversed(frame)]


@pytest.mark.parametrize("name", GATES)
def test_every_gate_with_controls_and_inverses(name):
    rng = np.random.default_rng(list(name.encode()))
    for _ in range(12):
        circuit = random_circuit(rng, 7, 2, parameters=2, names=[name])
        assert_same_state(circuit, random_params(rng, circuit))


@pytest.mark.parametrize("mixture", MIXTURES)
def test_random_circuits(mixture):
    rng = np.random.default_rng(list(mixture.encode()))
    for trial in range(300):
        sizes = (int(rng.integers(*bounds)) for bounds in ((2, 7), (0, 30), (0, 3)))
        circuit = random_circuit(rng, *sizes, names=MIXTURES[mixture], dense=trial % 3 > 0)
        if trial % 2:
            enclose_tail_in_cliffords(rng, circuit)
        assert_same_state(circuit, random_params(rng, circuit))


def test_real_circuits_stay_real():
    rng = np.random.default_rng(1)
    for _ in range(300):
        circuit = random_circuit(rng, int(rng.integers(2, 7)), 25, 2, real=True)
        assert assert_same_state(circuit, random_params(rng, circuit)).real


def test_conserving_circuits_have_charges_on_all_qubits():
    rng = np.random.default_rng(2)
    for _ in range(100):
        circuit = random_conserving_circuit(rng, 8, 25, 3)
        circuit.gates = [replace(gate, controls=()) for gate in circuit.gates]
        assert sum(assert_same_state(circuit, random_params(rng, circuit)).conserved) == 0xFF


@pytest.mark.parametrize(
    ("pairs", "spins"),
    [
        ([(0, 1), (2, 3), (4, 5), (6, 7)], (0x55, 0xAA)),
        ([(0, 4), (1, 5), (2, 6), (3, 7)], (15, 240)),
    ],
)
def test_excitations_of_whole_pairs_keep_the_spins_apart(pairs, spins):
    filled, *empty = pairs
    gates = [Gate("x", (qubit,)) for qubit in filled]
    gates += [Gate("fermionic_double", (*pair, *filled), (0.3,)) for pair in empty]
    assert assert_same_state(Circuit(8, [], gates)).conserved == spins


def test_two_spins_are_found_in_any_order_of_the_qubits():
    filled, *empty = (0, 2), (1, 7), (3, 5), (4, 6)
    gates = [Gate("x", (qubit,)) for qubit in filled]
    gates += [Gate("double_excitation", (*pair, *filled), (0.3,)) for pair in empty]
    assert list(map(int.bit_count, assert_same_state(Circuit(8, [], gates)).conserved)) == [4, 4]


def test_gradients_survive_merging():
    rng = np.random.default_rng(3)
    for names in MIXTURES.values():
        circuit, hamiltonian = (
            random_circuit(rng, 4, 40, 2, names=names),
            random_pauli_sum(rng, 4, 9),
        )
        enclose_tail_in_cliffords(rng, circuit)
        params, lowered = random_params(rng, circuit), lower(circuit)

        def energy(at, lowered=lowered, hamiltonian=hamiltonian):
            vector = run_lowered(lowered, at)
            return np.vdot(vector, reference.apply_terms(hamiltonian, vector)).real

        slopes = [(energy(params + d) - energy(params - d)) / 2e-6 for d in 1e-6 * np.eye(2)]
        assert_allclose(slopes, reference.gradient(circuit, hamiltonian, params), rtol=0, atol=1e-6)


def test_empty_circuit():
    assert lower(Circuit(3)).operations == ()
    assert_same_state(Circuit(1, [], [Gate("gphase", (), (0.3,))]))


def test_five_clifford_gates_on_fifteen_qubits():
    names_and_qubits = ("h", (0,)), ("cx", (0, 1)), ("x", (0,)), ("s", (0,)), ("x", (0,))
    assert_same_state(Circuit(15, [], [Gate(*gate) for gate in names_and_qubits]))


def test_150000_controlled_phases():
    angles = np.random.default_rng(4).uniform(-3, 3, 150_000).tolist()
    opening = [Gate("h", (qubit,)) for qubit in range(3)]
    phases = [Gate("cp", (k % 2, 2), (angle,)) for k, angle in enumerate(angles)]
    totals = [Gate("cp", (k, 2), (math.fsum(angles[k::2]),)) for k in range(2)]
    lowered = lower(Circuit(3, [], opening + phases))
    expected = reference.state(Circuit(3, [], opening + totals))
    assert_allclose(run_lowered(lowered), expected, rtol=0, atol=1e-12)


@pytest.mark.parametrize("error", [1e-9, 5e-14])
def test_angles_near_a_quarter_turn_are_not_rounded_beyond_the_budget(error):
    gates = [Gate("h", (0,)), *[Gate("rz", (0,), (math.pi / 2 + error,))] * 4000]
    assert_same_state(Circuit(1, [], gates), atol=2e-12)


def test_huge_angles_are_kept():
    gates = [Gate("ry", (0,), (1e6 * math.pi,)), Gate("rx", (1,), (1e12,)), Gate("cx", (0, 1))]
    assert_same_state(Circuit(2, [], gates))


def test_swaps_and_leading_flips_cost_nothing():
    gates = [Gate("x", (0,)), Gate("swap", (0, 1)), Gate("cx", (1, 2)), Gate("swap", (0, 2))]
    lowered = assert_same_state(Circuit(3, [], gates))
    assert (lowered.operations, lowered.initial, lowered.start_axes) == ((), 0b011, (1, 2, 0))


def test_masks_reach_beyond_bit_31():
    gates = [Gate("x", (39,)), Gate("fermionic_double", (1, 33, 35, 39), (0.4,))]
    lowered = lower(Circuit(40, [], gates))
    (rotation,) = lowered.operations
    assert (lowered.initial, rotation.x) == (1 << 39, 1 << 1 | 1 << 33 | 1 << 35 | 1 << 39)
    assert rotation.z & ~rotation.x == (1 << 33) - (1 << 2) | (1 << 39) - (1 << 36)


def test_result_is_stored_and_no_rotations_share_an_angle():
    lowered = lower(random_circuit(np.random.default_rng(5), 6, 200, 3))
    data = codec.encode(lowered)
    assert codec.encode(codec.decode(data, LoweredCircuit)) == data
    indices = [each.angle for each in lowered.operations if isinstance(each, Rotation)]
    assert indices == list(range(len(lowered.angles)))


@pytest.mark.parametrize("names", [None, ["h", "s", "sx", "cx", "cz", "t", "rz", "ry", "y", "cp"]])
def test_folding_constants_keeps_the_state(names):
    rng, changed = np.random.default_rng(6), 0
    for trial in range(200):
        circuit = random_circuit(rng, 3, 40, trial % 2, names=names)
        gates, params = primitive_gates(circuit), random_params(rng, circuit)
        folded = fold_constants(gates, AngleTable())
        changed += folded is not gates
        actual = reference.state(replace(circuit, gates=folded), params)
        assert_allclose(actual, reference.state(circuit, params), rtol=0, atol=1e-13)
    assert changed > 10


def test_random_strings_on_all_qubits_get_few_changes_of_basis():
    rng = np.random.default_rng(0)
    words = ("".join(rng.choice(list("XYZ"), 24)) for _ in range(200))
    gates = [
        Gate("pauli_rotation", tuple(range(24)), (rng.uniform(0.1, 3),), paulis=w) for w in words
    ]
    assert len(lower(Circuit(24, (), gates)).operations) < 220
