"""Strip passes give the reference's results, with the same bits on any placement and processor."""

import hashlib
import mmap
import platform

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.operations import Rotation
from qshard.arithmetic.sector_gates import SectorGatePass, SectorStripPass
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.sector.gates import plan_gates
from qshard.kernels.registers import WIDE
from qshard.numerics.bit_tables import parities
from qshard.numerics.exact import zero_sums
from qshard.numerics.gf2 import dot
from qshard.placement.dealing import deal, split
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import bring_lowest
from qshard.state.sector import Sector
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.strips import sweep
from tests.support.gate_sweeps import applied, conserving_operation
from tests.support.instruction_sets import output_with_avx2
from tests.support.sector_gates import (
    bare_workspace,
    circuit_and_shape,
    run_gate_passes,
    use_strips,
)
from tests.sweeps.sector.test_gates import (
    CASES,
    NO_RESERVE,
    basis_state,
    both_sweeps,
    check_sweeps,
    drawn,
    drawn_with_labels,
)

WITH_STRIPS = "interleaved", "blocked open shell", "dilute", "larger total count", "three counts"


def keeping_parities(case, real, order, masks):
    """As `drawn_with_labels`, but the first 70 gates keep all these parities, and 20 more one."""
    gates = 130 << len(masks)
    given = (
        drawn_with_labels(case, real, order, gates) if order > 1 else drawn(case, real, 0, gates)
    )
    rng, circuit, shape, angles, lam = given
    kept = []
    for operation in circuit.operations:
        holding = masks if len(kept) < 70 else masks[: len(kept) < 90]
        if len(kept) < 110 and not any(dot(flipped_qubits(operation), mask) for mask in holding):
            is_rotation = isinstance(operation, Rotation)
            kept.append(replace(operation, angle=len(kept)) if is_rotation else operation)
    circuit = replace(circuit, operations=tuple(kept), angles=circuit.angles[: len(kept)])
    return rng, circuit, shape, angles[: len(kept)] * (rng.random(len(kept)) < 0.8), lam


def strip_passes(passes):
    return [member for member in passes if isinstance(member, SectorStripPass)]


@pytest.mark.parametrize("longest", [4, 40])
@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("case", CASES)
def test_any_sector_gets_the_reference_s_results(case, real, longest, monkeypatch):
    use_strips(monkeypatch, longest)
    rng, circuit, shape, angles, lam = drawn(case, real, longest)
    planned = split(shape, *[longest == 4] * 2)
    shape = planned if all(map(planned.holds, map(flipped_qubits, circuit.operations))) else shape
    assert case not in WITH_STRIPS or strip_passes(plan_gates(circuit, shape, None).forward)
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


@pytest.mark.parametrize("masks", [(0x30F,), (0x30F, 0x4D3)])
@pytest.mark.parametrize(("real", "order"), [(True, 1), (False, 1), (True, 2), (False, 4)])
@pytest.mark.parametrize("case", ["interleaved", "blocked open shell", "larger total count"])
def test_skipping_by_parities_changes_no_result(case, real, order, masks, monkeypatch):
    use_strips(monkeypatch)
    monkeypatch.setattr(sweep, "_MOST_WINDOW_WORDS", 1 << 20 if real else 0)
    rng, circuit, shape, angles, lam = keeping_parities(case, real, order, masks)
    plan = plan_gates(circuit, shape, None)
    for passes in plan.forward, plan.adjoint:
        assert any(member.parities for member in strip_passes(passes))
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


def test_labels_of_four_bits_work(monkeypatch):
    use_strips(monkeypatch, 3)
    rng, circuit, shape, angles, lam = drawn_with_labels("larger total count", True, 16)
    assert strip_passes(plan_gates(circuit, shape, None).forward)
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


@pytest.mark.parametrize("vector", [0, 1])
def test_what_a_parity_rules_out_is_neither_used_nor_lost(vector, monkeypatch):
    use_strips(monkeypatch)
    rng, circuit, shape, angles, lam = keeping_parities("blocked open shell", True, 1, (0x30F,))
    rotations = tuple(gate for gate in circuit.operations[:90] if isinstance(gate, Rotation))
    circuit = replace(circuit, operations=rotations)
    plan = plan_gates(circuit, shape, None)
    assert any(member.order_after for member in strip_passes(plan.adjoint))
    (psi,), _ = run_gate_passes(plan.forward, shape, [basis_state(circuit).real], angles, rng)
    vectors = [psi, lam.real.copy()]
    _, wanted = run_gate_passes(plan.adjoint, shape, vectors, angles, rng)
    is_odd = (lam != 0) & (parities((np.arange(len(psi)) ^ circuit.initial) & 0x30F) == 1)
    vectors[vector][is_odd] = damage = rng.normal(size=is_odd.sum())
    after, sums = run_gate_passes(plan.adjoint, shape, vectors, angles, rng)
    assert sums.tobytes() == wanted.tobytes()
    assert np.isin(damage, after[vector]).all()


def test_no_stored_double_depends_on_where_calls_end(monkeypatch):
    """The adjoint leaves more and more strips behind, as qubits become unflipped."""
    use_strips(monkeypatch)
    rng, spins, operations = np.random.default_rng(2), [0x5555, 0xAAAA], []
    for reached in 0x0FF0, 0x3FFC, 0xFFFF:
        own = [spin & reached for spin in spins]
        gates = [conserving_operation(rng, own, 16, True, 0) for _ in range(60)]
        flips = [(gate, flipped_qubits(gate)) for gate in gates]
        operations += [gate for gate, flip in flips if not (flip & ~reached or dot(flip, 0xFF))]
    circuit, shape = circuit_and_shape(16, operations, 0xFF, spins, True)
    passes = plan_gates(circuit, shape, None).adjoint
    assert len({member.idle for member in passes if member.parities}) > 2
    layout = bring_lowest(sector_layout(shape, range(16)), passes[0].lowest)
    bound = sweep.StripSweep(passes, Binding(layout, shape, ownership := deal(shape, 1), True))
    together = rng.normal(size=(2, ownership.doubles_of(0)))
    apart = together.copy()
    bound.run(bare_workspace(2, together, np.ones(1), zero_sums(1)))
    for number in range(len(passes)):
        bound.run(bare_workspace(1, apart, np.ones(1), zero_sums(1)), slice(number, number + 1))
    assert np.array_equal(together, apart)


def test_long_strips_that_are_reordered_give_the_amplitudes_of_blocks(monkeypatch):
    """Only a sector this large has full batches of strips, and tiles that are taken early."""
    rng, spins = np.random.default_rng(1), [0x55555, 0xAAAAA]
    drawn_gates = (conserving_operation(rng, spins, 20, True, number) for number in range(300))
    operations = [gate for gate in drawn_gates if not dot(flipped_qubits(gate), 0x3FF)]
    circuit, shape = circuit_and_shape(20, operations, 0x3FF, spins, True)
    use_strips(monkeypatch, 120)
    strips = plan_gates(circuit, shape, None).forward
    assert any(member.order_after and member.parities for member in strips)
    blocks = [SectorGatePass(tile=member.tile, rotations=member.rotations) for member in strips]
    start, angles = basis_state(circuit).real, rng.uniform(-7, 7, 300)
    found, wanted = (
        run_gate_passes(own, shape, [start], angles, rng)[0] for own in (strips, blocks)
    )
    assert np.array_equal(found, wanted)
    assert np.count_nonzero(found) > 0.49 * shape.sector.size


def test_keys_and_offsets_above_31_bits():
    """Two electrons move at the end of a matrix of 2.4e9 doubles."""
    initial, spins = 0xFF << 28 | 0xFF << 10 | 1 << 18 | 1, [(1 << 18) - 1 << 18, (1 << 18) - 1]
    small, wide = (
        [Rotation(3 << bit, 1 << bit, ((3 << bit, 1),), k) for k, bit in enumerate((0, second))]
        for second in (2, 18)
    )
    circuit, shape = circuit_and_shape(36, wide, initial, spins, True)
    shape, layout = replace(shape, sector=Sector(*spins, ((9, 9),))), tuple(range(36))
    turns = tuple(
        turn for own in plan_gates(circuit, shape, None).forward for turn in own.rotations
    )
    only = SectorStripPass(tile=3 << 18 | 0xFFF, lowest=layout[:12], rotations=turns)
    ownership, angles = deal(shape, 1), np.array([0.7, 2.0])
    psi = np.frombuffer(mmap.mmap(-1, 8 * ownership.doubles_of(0), mmap.MAP_PRIVATE | NO_RESERVE))
    offsets = ownership.offsets_in(0, initial ^ np.array([0, 3, 3 << 18, 3 << 18 | 3]), layout)
    psi[offsets[0]] = 1.0
    passes = [only.confined((1 << 36) - 1, initial)]
    bound = sweep.StripSweep(passes, Binding(layout, shape, ownership))
    bound.run(bare_workspace(1, [psi], angles, zero_sums(2)))
    wanted = applied(np.eye(16)[5] + 0j, small, angles).real[[5, 6, 9, 10]]
    assert offsets.min() > 1 << 31
    np.testing.assert_allclose(psi[offsets], wanted, atol=1e-15, rtol=0)


def fingerprint():
    digest = hashlib.sha256()
    with pytest.MonkeyPatch.context() as monkeypatch:
        use_strips(monkeypatch)
        for case, order in ("larger total count", 1), ("blocked open shell", 2):
            rng, circuit, shape, angles, lam = keeping_parities(case, True, order, (0x30F,))
            plan = plan_gates(circuit, shape, None)
            psi, *_, sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
            digest.update(psi.tobytes() + sums.tobytes())
    return digest.hexdigest()


@pytest.mark.skipif(platform.machine() != "x86_64" or not WIDE, reason="needs AVX-512 to compare")
def test_avx2_gives_the_same_bits():
    assert output_with_avx2(__name__) == [fingerprint()]


if __name__ == "__main__":
    print(fingerprint())
