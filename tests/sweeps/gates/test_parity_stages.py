"""Sweeps whose shards are named by parities of qubits, or by other Pauli strings."""

from itertools import combinations

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import basis_state
from qshard.arithmetic.operations import Flip, Rotation, Sign
from qshard.compiler.gates import parity_stages
from qshard.compiler.gates.framing import followed_by, framed
from qshard.compiler.gates.parity_stages import quietest_circuit
from qshard.compiler.gates.stage_costs import sweep_cost
from qshard.compiler.gates.stages import Stage, plan_stages, stage_starts
from qshard.compiler.gates.tiles import plan_sweep
from qshard.state.layout import Shape
from tests.support.gate_sweeps import (
    KINDS,
    applied,
    as_doubles,
    random_operation,
    random_operations,
    run_passes,
)
from tests.sweeps.gates.test_sweeps import check, one_at

MIXES = KINDS, ("rotation", "flip", "flip", "sign"), ("large unitary", "wide", "flip")


def layered(qubits, layers, between, real=False):
    """RY and, unless it is real, RZ on each qubit, with the same gates between the layers."""
    operations = []
    for layer in range(layers):
        operations += between if layer else []
        for x in (1,) if real else (1, 0):
            first = len(operations)
            operations += [Rotation(x << q, 1 << q, (), first + q) for q in range(qubits)]
    return operations


def ring(qubits):
    return [Flip(q, 1 << (q - 1) % qubits) for q in range(qubits)]


def all_pairs(qubits):
    return [Sign(1 << a | 1 << b) for a, b in combinations(range(qubits), 2)]


def in_parities(stages, shape, initial):
    circuit = quietest_circuit(framed(stages, shape, initial), shape, initial)
    assert sweep_cost(circuit) < sweep_cost(framed(stages, shape, initial))
    return circuit


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), [(9, 2), (11, 3), (13, 4), (14, 3)])
@pytest.mark.parametrize("mix", range(len(MIXES)))
def test_both_sweeps_match_numpy_and_stream_nothing(qubits, global_bits, real, mix):
    rng = np.random.default_rng([qubits, real, mix])
    operations = random_operations(rng, qubits, 120, real, MIXES[mix])
    shape, initial = Shape(qubits, real, global_bits), int(rng.integers(1 << qubits))
    passes = check(rng, shape, operations, rng.uniform(-7, 7, 120), initial, in_parities)
    assert not any(each.partner for each in passes)


@pytest.mark.parametrize("seed", range(40))
def test_tiles_fit_and_need_no_more_remaps_than_the_stages(seed):
    rng = np.random.default_rng(seed)
    qubits = int(rng.integers(12, 21))
    shape = Shape(qubits, seed % 2 == 0, int(rng.integers(2, (qubits - 3) // 2)))
    operations = random_operations(rng, qubits, 150, shape.real, MIXES[seed % 3])
    circuit = quietest_circuit(framed(plan_stages(operations, shape), shape, 0), shape, 0)
    for adjoint in False, True:
        passes = plan_sweep(circuit, shape, adjoint=adjoint)
        assert max(each.tile.bit_count() for each in passes) <= shape.shard_bits
        assert len(stage_starts(passes, shape)) < len(circuit.stages)


def test_a_ring_of_cx_gates_forces_no_remaps_and_no_more_passes(monkeypatch):
    monkeypatch.setattr(parity_stages, "_WIDEST_BEAM", 1)
    shape = Shape(38, False, 9)
    stages = plan_stages(layered(38, 16, ring(38)), shape, greedy=True)
    circuits = framed(stages, shape, 0), in_parities(stages, shape, 0)
    by_qubits, by_parities = (plan_sweep(each, shape, adjoint=False) for each in circuits)
    assert 2 * len(stage_starts(by_parities, shape)) <= len(stage_starts(by_qubits, shape)) + 1
    assert len(by_parities) <= len(by_qubits)
    assert max(each.tile.bit_count() for each in by_parities) <= shape.shard_bits - 3


@pytest.mark.parametrize("real", [True, False])
def test_a_change_of_basis_can_follow(real):
    rng, shape = np.random.default_rng(int(real)), Shape(12, real, 3)
    operations = random_operations(rng, 12, 100, real)
    basis, angles = random_operations(rng, 12, 60, real, ["flip", "sign"]), rng.uniform(-7, 7, 100)
    circuit = in_parities(plan_stages(operations, shape), shape, 77)
    longer = followed_by(circuit, plan_stages(basis, shape), shape)
    passes = plan_sweep(longer, shape, adjoint=False)
    start = one_at(basis_state(passes, 0), 1 << shape.axes)
    (psi,), _ = run_passes(passes, shape, [start], angles, rng)
    expected = applied(one_at(77, 1 << 12) + 0j, operations + basis, angles)
    np.testing.assert_allclose(psi, as_doubles(expected, shape), atol=1e-13, rtol=0)


def in_turned_frames(stages, shape, initial):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(parity_stages, "_FEWEST_TURNED_QUBITS", 0)
        circuit = in_parities(stages, shape, initial)
    given, own = (
        sum(len(stage.gates) for stage in each.stages)
        for each in (framed([Stage(tuple(circuit.operations), 0)], shape, initial), circuit)
    )
    assert own > given, "no name needed a quarter turn"
    return circuit


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), [(11, 2), (12, 3), (14, 4)])
def test_layers_with_cz_on_all_pairs_match_numpy(qubits, global_bits, real):
    rng = np.random.default_rng([qubits, real])
    operations = layered(qubits, 8, all_pairs(qubits), real)
    shape, initial = Shape(qubits, real, global_bits), int(rng.integers(1 << qubits))
    check(rng, shape, operations, rng.uniform(-7, 7, len(operations)), initial, in_turned_frames)


@pytest.mark.parametrize("seed", range(24))
def test_other_gates_may_lie_between_turned_stages(seed):
    """The sign of the start, and gates with conditions, need the frame turned back exactly."""
    rng, real = np.random.default_rng(seed), seed % 2 == 0
    shape, initial = Shape(11 + seed % 3, real, 2 + seed // 12), int(rng.integers(1 << 11))
    operations = []
    for place in range(200):
        kind = rng.choice(KINDS) if place % 70 < 3 else "pauli"
        operations.append(random_operation(rng, kind, shape.qubits, real, place))
    passes = check(rng, shape, operations, rng.uniform(-7, 7, 200), initial, in_turned_frames)
    assert not any(each.partner for each in passes)


@pytest.mark.parametrize("seed", range(12))
def test_turned_stages_need_no_further_remaps(seed):
    rng = np.random.default_rng(seed)
    qubits = int(rng.integers(13, 25))
    shape = Shape(qubits, seed % 2 == 0, int(rng.integers(2, (qubits - 5) // 2)))
    operations = random_operations(rng, qubits, 200, shape.real, ["pauli"])
    circuit = in_turned_frames(plan_stages(operations, shape), shape, 0)
    for adjoint in False, True:
        passes = plan_sweep(circuit, shape, adjoint=adjoint)
        assert max(each.tile.bit_count() for each in passes) <= shape.shard_bits
        assert len(stage_starts(passes, shape)) < len(circuit.stages)


@pytest.mark.parametrize(("between", "full_remaps"), [(all_pairs, 8), (ring, 6)])
def test_pauli_strings_save_remaps_at_38_qubits(between, full_remaps, monkeypatch):
    """Parities take 15 and 8. The first remap sends almost nothing."""
    monkeypatch.setattr(parity_stages, "_WIDEST_BEAM", 1)
    shape = Shape(38, False, 9)
    stages = plan_stages(layered(38, 16, between(38)), shape, greedy=True)
    circuit = quietest_circuit(framed(stages, shape, 0), shape, 0)
    assert sweep_cost(circuit) < full_remaps + 0.5
