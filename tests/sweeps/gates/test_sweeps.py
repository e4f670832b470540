import numpy as np
import pytest

from qshard.arithmetic.gate_passes import DenseBlock, DropPass, GatePass, SubtileGroups, basis_state
from qshard.codec import decode, encode
from qshard.compiler.gates import tile_steps
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.gates.tiles import plan_passes, plan_sweep
from qshard.placement.global_sets import choose_global_sets
from qshard.state.layout import Shape
from tests.support.gate_sweeps import (
    KINDS,
    applied,
    as_doubles,
    backwards,
    conserving_operation,
    gradient,
    random_operations,
    run_passes,
)

SHAPES = [(6, 0), (7, 1), (9, 3), (10, 0), (11, 5), (12, 2), (14, 0), (15, 1)]


def random_state(rng, shape):
    state = rng.normal(size=1 << shape.qubits) + 0j
    if not shape.real:
        state += 1j * rng.normal(size=len(state))
    return state / np.linalg.norm(state)


def one_at(index, length):
    return (np.arange(length) == index).astype(float)


def steps_in(passes):
    return [step for each in passes for step in getattr(each, "steps", ())]


def check(rng, shape, operations, angles, initial, frame=framed):
    """Both sweeps agree with NumPy, and give the same bits in other layouts on more threads."""
    stages = plan_stages(operations, shape)
    if initial is None:
        orders = (stages, False), (backwards(stages), True)
        sweeps = [plan_passes(order, shape, adjoint=adjoint) for order, adjoint in orders]
    else:
        circuit = frame(stages, shape, initial)
        sweeps = [plan_sweep(circuit, shape, adjoint=adjoint) for adjoint in (False, True)]
    forward, adjoint = (
        decode(encode(passes), tuple[GatePass | DropPass, ...]) for passes in sweeps
    )
    if initial is None:
        state = random_state(rng, shape)
        start = end = as_doubles(state, shape)
    else:
        state = one_at(initial, 1 << shape.qubits) + 0j
        start, end = (one_at(basis_state(p, initial), 1 << shape.axes) for p in (forward, adjoint))
    for passes in forward, adjoint:
        assert all((p.tile | shape.imaginary_mask).bit_count() <= shape.shard_bits for p in passes)
    lam = random_state(rng, shape)
    results = []
    for threads in 1, 3:
        (psi,), _ = run_passes(forward, shape, [start], angles, rng, threads)
        vectors = [psi, as_doubles(lam, shape)]
        (undone, _), sums = run_passes(adjoint, shape, vectors, angles, rng, threads)
        results.append([(each + 0.0).tobytes() for each in (psi, undone, sums)])
    expected = as_doubles(applied(state, operations, angles), shape)
    np.testing.assert_allclose(psi, expected, atol=1e-13, rtol=0)
    np.testing.assert_allclose(undone, end, atol=1e-13, rtol=0)
    np.testing.assert_allclose(sums, gradient(state, lam, operations, angles), atol=1e-13, rtol=0)
    assert results[0] == results[1]
    return forward + adjoint


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("qubits", "global_bits"), [(6, 0), (9, 3)])
def test_each_kind_of_operation_on_a_dense_state(kind, real, qubits, global_bits):
    rng = np.random.default_rng([KINDS.index(kind), real, qubits])
    operations = random_operations(rng, qubits, 30, real, [kind])
    check(rng, Shape(qubits, real, global_bits), operations, rng.uniform(-7, 7, 30), None)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), SHAPES)
@pytest.mark.parametrize("kinds", [KINDS, ("rotation", "flip", "flip", "sign")])
def test_circuits_from_a_basis_state(qubits, global_bits, real, kinds):
    rng = np.random.default_rng([qubits, real, len(kinds)])
    operations = random_operations(rng, qubits, 150, real, kinds)
    shape, initial = Shape(qubits, real, global_bits), int(rng.integers(1 << qubits))
    check(rng, shape, operations, rng.uniform(-7, 7, 150), initial)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), [(6, 0), (10, 0), (11, 0), (13, 1), (14, 5)])
def test_matrices_on_three_and_four_qubits(qubits, global_bits, real):
    rng = np.random.default_rng([qubits, real])
    operations = random_operations(rng, qubits, 24, real, ["large unitary", "rotation", "flip"])
    passes = check(rng, Shape(qubits, real, global_bits), operations, rng.uniform(-7, 7, 24), 5)
    sizes = {len(step.matrix) for step in steps_in(passes) if isinstance(step, DenseBlock)}
    assert qubits - global_bits < 11 or max(sizes) == (16 if real else 32)


@pytest.mark.parametrize("kinds", [KINDS, ("rotation", "flip")])
def test_groups_in_subtiles_with_rescaling(kinds, monkeypatch):
    monkeypatch.setattr(tile_steps, "_LEAST_BITS_FOR_SUBTILES", 12)
    rng = np.random.default_rng(len(kinds))
    operations = random_operations(rng, 16, 120, False, kinds)
    angles = np.where(rng.random(120) < 0.3, np.pi, rng.uniform(-7, 7, 120))
    passes = check(rng, Shape(16, False, 0), operations, angles, 9)
    assert any(isinstance(step, SubtileGroups) for step in steps_in(passes))


def test_excitations_too_wide_for_a_shard_are_streamed():
    rng, charges = np.random.default_rng(3), [0x155, 0x2AA]
    operations = [conserving_operation(rng, charges, 10, True, place) for place in range(80)]
    passes = check(rng, Shape(10, True, 4), operations, rng.uniform(-7, 7, 80), 15)
    assert any(each.partner for each in passes)


@pytest.mark.parametrize("count", [0, 1, 2, 5])
@pytest.mark.parametrize("seed", range(6))
def test_very_short_circuits(count, seed):
    rng = np.random.default_rng([count, seed])
    shape = Shape(10, seed % 2 == 0, seed % 5)
    operations = random_operations(rng, 10, count, shape.real)
    check(rng, shape, operations, rng.uniform(-7, 7, count), int(rng.integers(1 << 10)))


@pytest.mark.parametrize("angle", [np.pi, -3 * np.pi, np.pi - 1e-9, 0.0, 2 * np.pi])
def test_tangents_do_not_overflow_at_half_turns(angle):
    rng = np.random.default_rng(5)
    operations = random_operations(rng, 7, 400, False, ["rotation"])
    angles = np.where(rng.random(400) < 0.9, angle, 1.0)
    check(rng, Shape(7, False, 0), operations, angles, 3)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), [(14, 3), (22, 4), (40, 9)])
def test_passes_need_no_more_remaps_than_the_stages(qubits, global_bits, real):
    rng = np.random.default_rng([qubits, real])
    operations = random_operations(rng, qubits, 600, real, ["rotation", "flip", "flip", "sign"])
    shape = Shape(qubits, real, global_bits)
    stages = plan_stages(operations, shape)
    for adjoint in False, True:
        passes = plan_sweep(framed(stages, shape, 0), shape, adjoint=adjoint)
        needs = [each.tile | shape.imaginary_mask for each in passes]
        tops = choose_global_sets(needs, shape.axes, global_bits, 0, None)
        assert len(stages) > 2
        assert sum(len(set(each)) > 1 for each in tops) < len(stages)
