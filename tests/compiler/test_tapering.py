"""Tapered circuits against a NumPy interpreter, and the planner's choice."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from benchmarks.workloads.spin_models import MODELS, ising, xy
from qshard import codec
from qshard.arithmetic.operations import Flip, LoweredCircuit, Rotation, Sign, Unitary
from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import Planner, make_plan
from qshard.compiler.tapering import search
from qshard.compiler.tapering.circuits import NotTapered, tapered_circuit
from qshard.model.circuit import Gate
from qshard.model.problem import Problem
from qshard.numerics.gf2 import combine, dot, units
from qshard.state.tapering import TaperedQubit, basis_states, copies, find_stored
from tests.support.lowered import run_lowered
from tests.support.random_problems import random_unitary

QUBITS = 6


def random_operation(rng, angles, hidden):
    """A Clifford gate, or a gate that keeps the `hidden` parity of Z while there has been none."""
    a, b, c = rng.permutation(QUBITS)[:3].tolist()
    x, z, mask = (int(each) for each in rng.integers(1 << QUBITS, size=3))
    x ^= (hidden & -hidden) * dot(x, hidden)
    match int(rng.integers(12)):
        case 0 | 1:
            letter = int(rng.integers(1, 4))
            angles.append(int(rng.integers(-4, 5)) * math.pi / 2)
            return Rotation((letter & 1) << a, (letter >> 1) << a, (), len(angles) - 1)
        case 2 | 3:
            return Flip(a, int(rng.integers(2)) << b)
        case 4 | 5:
            return Sign(1 << a | int(rng.integers(2)) << b)
        case 6:
            return Sign(1 << a | 1 << b | 1 << c) if rng.integers(2) else Flip(a, 1 << b | 1 << c)
        case 7:
            odd = [dot(combine([1 << a, 1 << b], row), hidden) for row in range(4)]
            matrix = np.zeros((4, 4), complex)
            for rows in filter(len, (np.flatnonzero(np.equal(odd, value)) for value in (0, 1))):
                matrix[np.ix_(rows, rows)] = random_unitary(rng, len(rows) // 2)
            return Unitary((a, b), matrix, ((1 << c, 1),) * int(rng.integers(2)))
    angles.append(float(rng.uniform(-3, 3)))
    conditions = ((mask, int(rng.integers(2))),) if mask and not dot(mask, x) else ()
    return Rotation(x, z, conditions, len(angles) - 1)


def test_random_operations_give_the_same_amplitudes_with_their_phase(monkeypatch):
    monkeypatch.setattr(search, "FEWEST_QUBITS", 1)
    kinds = []
    for seed in range(1500):
        rng, angles = np.random.default_rng(seed), []
        hidden, initial = rng.integers(1, 1 << QUBITS, size=2).tolist()
        turned = units(int(rng.integers(1 << QUBITS)) * (seed % 2))
        angles += [math.pi / 2] * len(turned)
        operations = [Rotation(each, each, (), number) for number, each in enumerate(turned)]
        operations += [random_operation(rng, angles, hidden) for _ in range(rng.integers(2, 16))]
        axes = tuple(range(QUBITS))
        circuit = LoweredCircuit(QUBITS, initial, (*operations,), (*angles,), False, axes)
        tapering = search.find_tapering(circuit, only_z=False)
        kinds += [(each.x > 0, each.z > 0) for each in tapering]
        stored, state = run_lowered(tapered_circuit(circuit, tapering)), run_lowered(circuit)
        left = QUBITS - len(tapering)
        indices, powers = find_stored(tapering, left, np.arange(1 << QUBITS))
        found = stored[indices] * (powers >= 0) * 1j**powers / math.sqrt(len(copies(tapering)))
        assert np.abs(found - state).max() < 1e-12, seed
        states = basis_states(tapering, left, np.arange(1 << left))[:, None] ^ copies(tapering)
        assert (indices[states] == np.arange(1 << left)[:, None]).all()
        assert sorted(states.ravel()) == np.flatnonzero(powers >= 0).tolist()
    assert min(map(kinds.count, [(True, False), (False, True), (True, True)])) > 100


@pytest.mark.parametrize("wrong", [(0, 0b11, 0, False), (0, 4095, 0, True), (0, 0, 4095, False)])
def test_a_parity_that_the_circuit_does_not_keep_is_refused(wrong):
    circuit = lower(ising(12)[0])
    tapered_circuit(circuit, (TaperedQubit(0, 4095, 0, False),))
    with pytest.raises(NotTapered):
        tapered_circuit(circuit, (TaperedQubit(*wrong),))


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("ranks", [1, 8])
def test_each_parity_halves_the_state_and_no_more_is_sent(model, ranks):
    circuit, hamiltonian = model(26)
    tapered, full = (
        qshard.plan(circuit, hamiltonian, ranks=ranks, storage=each) for each in ("auto", "full")
    )
    assert (full.parities, full.disk_per_save_bytes) == ((), 8 << (26 + (not full.real)))
    assert (tapered.qubits, tapered.storage, len(tapered.parities)) == (26, "full", MODELS[model])
    assert tapered.group_saving == full.disk_per_save_bytes / tapered.disk_per_save_bytes
    assert tapered.group_saving == 2 ** MODELS[model]
    assert tapered.bytes_sent <= full.bytes_sent


@pytest.mark.parametrize("model", [ising, xy])
def test_one_stray_gate_leaves_the_plan_of_the_whole_vector(model):
    circuit, hamiltonian = model(14)
    circuit.gates.insert(60, Gate("ry", (5,), (1e-7,)))
    plans = (make_plan(Problem(circuit, hamiltonian), 2, storage=s) for s in ("auto", "full"))
    assert len(set(map(codec.encode, plans))) == 1


@pytest.mark.parametrize("model", [ising, xy])
def test_irrep_storage_tapers_idle_qubits_too(model):
    circuit, hamiltonian = model(14)
    found = qshard.plan(replace(circuit, qubits=16), hamiltonian, ranks=2, storage="irrep")
    assert (found.storage, found.group_saving) == ("full", 8)


@pytest.mark.parametrize(("qubits", "ranks"), [(12, 1), (30, 1), (36, 64)])
def test_the_whole_vector_is_not_planned_for_a_small_state_or_a_large_one(qubits, ranks):
    shapes = Planner(Problem(*ising(qubits)), storage="auto").shapes(ranks)
    assert {len(shape.tapering) for shape in shapes} == {1}


def test_no_rank_loses_its_work():
    shapes = [make_plan(Problem(*xy(10)), ranks, storage="auto").shape for ranks in (8, 16)]
    assert [(each.qubits, each.global_bits) for each in shapes] == [(9, 3), (10, 4)]
