import hashlib
import mmap
import platform
from itertools import pairwise
from math import comb

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.angle_combinations import AngleCombinations
from qshard.arithmetic.operations import Rotation, Sign
from qshard.arithmetic.sector_gates import PhasedRotation, SectorGatePass, as_direct_pass
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.sector import gate_tiles
from qshard.compiler.sector.detection import find_sector
from qshard.compiler.sector.gates import plan_gates
from qshard.kernels.registers import WIDE
from qshard.kernels.team import allocate
from qshard.numerics.exact import to_floats, zero_sums
from qshard.numerics.gf2 import combine, union
from qshard.placement.dealing import deal, split
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import mask_of, members_of
from qshard.state.sector import Sector
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.gates import sweep
from qshard.sweeps.sector.gates.direct import DirectSweep
from tests.support.gate_sweeps import applied, as_doubles, conserving_operation, gradient
from tests.support.instruction_sets import output_with_avx2
from tests.support.sector_gates import bare_workspace, circuit_and_shape, run_gate_passes
from tests.support.sectors import random_sector_state

NO_RESERVE = 0x4000
"""Linux's MAP_NORESERVE: only the pages that are touched count as memory."""
CASES = {
    "interleaved": (12, [0x555, 0xAAA], [3, 3]),
    "blocked open shell": (14, [0x7F, 0x3F80], [4, 2]),
    "empty spin": (12, [0x555, 0xAAA], [0, 3]),
    "full spin": (12, [0x555, 0xAAA], [2, 6]),
    "dilute": (16, [0x5555, 0xAAAA], [1, 2]),
    "total count": (13, [0x1FFF], [6]),
    "larger total count": (16, [0xFFFF], [8]),
    "three counts": (12, [0xF, 0xF0, 0xF00], [2, 1, 2]),
    "free qubits": (13, [0x155, 0x2AA], [2, 3]),
    "total count and free qubits": (12, [0x3DE], [4]),
    "smallest": (6, [0x15, 0x2A], [1, 2]),
}


def drawn(case, real, seed, gates=80):
    """A random generator, a circuit, its shape, angles, and a lam in the sector."""
    rng, (qubits, charges, ones) = np.random.default_rng([seed, real, *case.encode()]), CASES[case]
    chosen = (rng.permutation(members_of(mask))[:n] for mask, n in zip(charges, ones, strict=True))
    initial = mask_of(np.concatenate(list(chosen)).tolist())
    operations = [conserving_operation(rng, charges, qubits, real, n) for n in range(gates)]
    circuit, shape = circuit_and_shape(qubits, operations, initial, charges, real)
    return rng, circuit, shape, rng.uniform(-7, 7, gates), random_sector_state(rng, shape)


def drawn_with_labels(case, real, order, gates=120):
    """As `drawn`, with random labels and only the gates that keep them."""
    rng, circuit, shape, angles, _ = drawn(case, real, order, gates * order)
    labels = (order - 1, *rng.integers(order, size=shape.qubits - 1).tolist())
    sector = replace(shape.sector, labels=labels)
    shape = replace(shape, sector=replace(sector, irrep=sector.label_of(circuit.initial)))
    kept = [each for each in circuit.operations if not sector.label_of(flipped_qubits(each))]
    kept = [
        replace(each, angle=number) if isinstance(each, Rotation) else each
        for number, each in enumerate(kept[:gates])
    ]
    circuit = replace(circuit, operations=tuple(kept), angles=circuit.angles[: len(kept)])
    return rng, circuit, shape, angles[: len(kept)], random_sector_state(rng, shape)


def with_z_rotations(circuit, rng):
    """In place of every other operation."""
    operations = list(circuit.operations)
    for place in range(0, len(operations), 2):
        qubits = rng.choice(circuit.qubits, 1 + (place % 3 == 0), replace=False)
        operations[place] = Rotation(0, mask_of(qubits.tolist()), (), place)
    return replace(circuit, operations=tuple(operations))


def basis_state(circuit):
    return (np.arange(1 << circuit.qubits) == circuit.initial) + 0j


def both_sweeps(plan, circuit, shape, angles, lam, rng):
    """psi after the circuit, psi and lam after the adjoint, and the gradient."""
    start = as_doubles(basis_state(circuit), shape)
    combinations = AngleCombinations(plan.combinations, len(angles))
    count, angles = len(angles), combinations.after(angles)
    (psi,), _ = run_gate_passes(plan.forward, shape, [start], angles, rng)
    back, sums = run_gate_passes(plan.adjoint, shape, [psi, as_doubles(lam, shape)], angles, rng)
    combinations.pass_back(sums)
    return psi, *back, to_floats(sums[:count])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("case", CASES)
def test_sweeps_equal_the_reference_with_the_same_bits_on_any_placement(
    case, real, seed, monkeypatch
):
    rng, circuit, shape, angles, lam = drawn(case, real, seed)
    planned = split(shape, seed % 2, seed // 2)
    shape = planned if all(map(planned.holds, map(flipped_qubits, circuit.operations))) else shape
    check_sweeps(rng, circuit, shape, angles, lam, seed, monkeypatch)


@pytest.mark.parametrize(("real", "order"), [(True, 2), (False, 4), (True, 8)])
@pytest.mark.parametrize("case", CASES)
def test_sweeps_on_one_irrep_do_so_too(case, real, order, monkeypatch):
    rng, circuit, shape, angles, lam = drawn_with_labels(case, real, order)
    circuit = circuit if real else with_z_rotations(circuit, rng)
    planned = split(shape, order // 4, order // 2 % 2)
    shape = planned if all(map(planned.holds, map(flipped_qubits, circuit.operations))) else shape
    monkeypatch.setattr(gate_tiles, "_FEWEST_SHARING", 0)
    monkeypatch.setattr(gate_tiles, "_FEWEST_SHUFFLED", 0 if real else 1 << 30)
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("case", ["interleaved", "total count", "free qubits"])
def test_direct_passes_on_one_irrep_equal_the_reference(case, real):
    rng, circuit, shape, angles, lam = drawn_with_labels(case, real, 4)
    circuit = replace(circuit, operations=tuple(filter(_is_excitation, circuit.operations)))
    plan, start = plan_gates(circuit, shape, None), basis_state(circuit)
    turns = [turn for each in plan.forward for turn in each.rotations]
    direct = tuple(as_direct_pass(turn, shape.imaginary_mask) for turn in turns)
    plan = plan._replace(forward=direct, adjoint=direct[::-1])
    psi, _, _, sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
    final = applied(start, circuit.operations, angles)
    slopes = gradient(start, lam, circuit.operations, angles)
    np.testing.assert_allclose(psi, as_doubles(final, shape), atol=1e-13, rtol=0)
    np.testing.assert_allclose(sums, slopes, atol=1e-13, rtol=0)
    assert np.abs(slopes).max() > 1e-3


def test_an_irrep_with_long_runs_and_few_shuffles_equals_its_plain_sector(monkeypatch):
    """Its tiles have several runs in a row, and columns that a thread takes in turn."""
    rng, spins = np.random.default_rng(3), [0x3F, 0x3FFFC0]
    sector = Sector(*spins, ((3, 8),), (1, *rng.integers(2, size=21).tolist()))
    sector = replace(sector, irrep=sector.label_of(0x3FC7))
    operations = [conserving_operation(rng, spins, 22, True, n) for n in range(300)]
    operations = [
        each for each in filter(_is_excitation, operations) if not sector.label_of(each.x)
    ]
    circuit, shape = circuit_and_shape(22, operations, 0x3FC7, spins, True)
    plain, shape = replace(shape, sector=Sector(*spins, ((3, 8),))), replace(shape, sector=sector)
    angles, start = rng.uniform(-7, 7, 300), basis_state(circuit).real
    monkeypatch.setattr(gate_tiles, "_FEWEST_SHUFFLED", 0)
    monkeypatch.setattr(sweep, "_CACHED_DOUBLES", 0)
    monkeypatch.setattr(sweep, "_LANE_SPECTATORS", 4)
    forward = plan_gates(circuit, shape, None).forward
    turns = tuple(turn for each in forward for turn in each.rotations if not turn.x & spins[1])
    assert turns
    forward += (SectorGatePass(tile=spins[0], rotations=turns),)  # copies adjacent blocks together
    found, expected = (
        run_gate_passes(forward, own, [start], angles, rng)[0][0] for own in (shape, plain)
    )
    assert found.tobytes() == expected.tobytes()
    assert np.count_nonzero(found) > sector.size / 2

    passes = [each for each in forward if each.lowest]
    shuffles = sum(b.lowest != a.order_after[: len(b.lowest)] for a, b in pairwise(passes))
    assert 0 < shuffles < len(passes) / 2
    assert min(len(each.lowest) for each in passes[len(passes) // 2 :]) >= 8
    assert any(len(each.lowest) < (each.tile & spins[1]).bit_count() for each in passes)


def test_an_order_that_would_move_a_labelled_block_is_refused():
    _, _, shape, _, _ = drawn("interleaved", True, 0, 3)
    shape = replace(shape, sector=replace(shape.sector, labels=(1, 1) + (0,) * 10))
    low, _, high = members_of(shape.sector.column_axes)[:3]
    each = SectorGatePass(tile=1 << low | 1 << high, rotations=(), order_after=(high, low))
    with pytest.raises(AssertionError, match="other places"):
        sweep.SectorGateSweep(
            [each], Binding(sector_layout(shape, range(12)), shape, deal(shape, 1), False)
        )


def _is_excitation(operation):
    return isinstance(operation, Rotation) and operation.x and operation.conditions


def check_sweeps(rng, circuit, shape, angles, lam, lane_spectators, monkeypatch):
    plan, start = plan_gates(circuit, shape, None), basis_state(circuit)
    psi, psi_back, lam_back, sums = both_sweeps(plan, circuit, shape, angles, lam, rng)

    final = applied(start, circuit.operations, angles)
    slopes = gradient(start, lam, circuit.operations, angles)
    np.testing.assert_allclose(psi, as_doubles(final, shape), atol=1e-13, rtol=0)
    np.testing.assert_allclose(sums, slopes, atol=1e-13, rtol=0)
    np.testing.assert_allclose(psi_back, as_doubles(start, shape), atol=1e-13, rtol=0)
    assert lam_back @ lam_back == pytest.approx(1, abs=1e-13)
    assert lam_back[circuit.initial] == pytest.approx(np.vdot(final, lam).real, abs=1e-13)

    monkeypatch.setattr(sweep, "_CACHED_DOUBLES", 0)
    monkeypatch.setattr(sweep, "_LANE_SPECTATORS", lane_spectators)
    other_psi, *_, other_sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
    assert other_psi.tobytes() == psi.tobytes()
    assert other_sums.tobytes() == sums.tobytes()


@pytest.mark.parametrize("scale", [1, 1e9])
@pytest.mark.parametrize("case", CASES)
def test_z_rotations_become_the_axes_of_excitations(case, scale):
    rng, circuit, shape, angles, lam = drawn(case, False, 7, gates=160)
    circuit, start = with_z_rotations(circuit, rng), basis_state(circuit)
    operations = circuit.operations
    angles[::4] *= scale
    plan = plan_gates(circuit, shape, None)
    assert any(isinstance(turn, PhasedRotation) for each in plan.forward for turn in each.rotations)

    psi, psi_back, _, sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
    final = applied(start, operations, angles)
    np.testing.assert_allclose(psi, as_doubles(final, shape), atol=1e-13, rtol=0)
    np.testing.assert_allclose(psi_back, as_doubles(start, shape), atol=1e-13, rtol=0)
    np.testing.assert_allclose(sums, gradient(start, lam, operations, angles), atol=1e-13, rtol=0)
    other_psi, *_, other_sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
    assert other_psi.tobytes() + other_sums.tobytes() == psi.tobytes() + sums.tobytes()


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("case", [each for each in CASES if each != "total count and free qubits"])
def test_rotating_in_place_gives_the_reference_and_the_bits_of_a_copy(case, real, monkeypatch):
    """The case that is left out has free qubits among its columns."""
    rng, circuit, shape, angles, lam = drawn(case, real, 5)
    circuit = circuit if real else with_z_rotations(circuit, rng)
    monkeypatch.setattr(gate_tiles, "_IN_PLACE_STATES", range(1 << 20))
    monkeypatch.setattr(gate_tiles, "_FEWEST_SIDE_IN_PLACE", 1)
    monkeypatch.setattr("qshard.compiler.sector.gates._IN_PLACE_COST", 0)
    plan = plan_gates(circuit, shape, None)
    assert all(each.runs_in_place(shape.sector.column_axes) for each in plan.forward + plan.adjoint)
    check_sweeps(rng, circuit, shape, angles, lam, 9, monkeypatch)

    in_place = both_sweeps(plan, circuit, shape, angles, lam, rng)
    monkeypatch.setattr(SectorGatePass, "runs_in_place", lambda *_: False)
    copied = both_sweeps(plan, circuit, shape, angles, lam, rng)
    for part in 0, -1:
        assert in_place[part].tobytes() == copied[part].tobytes()


def test_many_free_qubits_do_not_shrink_the_tiles_or_the_rows():
    """One idle qubit is all that this circuit conserves."""
    operations = [Rotation(2 << k % 21, 2 << k % 21, (), k) for k in range(63)]
    circuit, shape = circuit_and_shape(22, operations, 0, [1], True)
    sector = find_sector(circuit, 22, np.array([0b11, 0b101]))
    assert sector.row_axes.bit_count() == 11
    assert len(plan_gates(circuit, replace(shape, sector=sector), None).forward) <= 4


def test_a_few_counted_qubits_beside_many_free_ones_are_the_rows():
    circuit, _ = circuit_and_shape(24, [], 0b11, [0x500015, 0xA8000A], True)
    sector = find_sector(circuit, 24, np.zeros(1, np.int64))
    assert sector.row_axes.bit_count() == 5 and sector.size < (1 << 24) // 6


def test_a_gate_wider_than_the_usual_tile_gets_a_tile_of_its_own():
    rng, _, shape, angles, lam = drawn("interleaved", True, 0, 3)
    wide = Rotation(0xFFF, 1, tuple((1 | 1 << k, int(k >= 6)) for k in range(1, 12)), 1)
    operations = [conserving_operation(rng, [0x555], 12, True, n) for n in (0, 2)]
    operations.insert(0, wide)
    circuit, _ = circuit_and_shape(12, operations, 0x3F, [0x555, 0xAAA], True)
    plan = plan_gates(circuit, shape, None)
    psi, *_ = both_sweeps(plan, circuit, shape, angles, lam, rng)
    assert plan.forward[0].tile == 0xFFF
    final = applied(basis_state(circuit), operations, angles)
    np.testing.assert_allclose(psi, final.real, atol=1e-14, rtol=0)


@pytest.mark.parametrize("real", [True, False])
def test_tiles_of_rows_alone_copy_adjacent_blocks_together(real):
    """Only a sector this wide has jobs of several blocks."""
    rng, charges = np.random.default_rng(real), [0x3F, 0x3FFFC0]
    operations = [conserving_operation(rng, charges[:1], 6, real, n) for n in range(20)]
    circuit, shape = circuit_and_shape(22, operations, 0x3FC7, charges, real)
    shape = replace(shape, sector=Sector(*charges, ((3, 8),)))
    passes = [
        replace(each, tile=0x3F, lowest=(), order_after=(), unflipped=0, initial=0)
        for each in plan_gates(circuit, shape, None).forward
    ]
    binding = Binding(sector_layout(shape, range(22)), shape, deal(shape, 1), False)
    psi, angles = allocate(binding.ownership.doubles_of(0)), rng.uniform(-7, 7, 20)
    matrix = psi[: binding.ownership.stored_doubles].reshape(-1, comb(16, 8))
    matrix[:] = before = rng.normal(size=matrix.shape)
    sweep.SectorGateSweep(passes, binding).run(bare_workspace(2, [psi], angles, zero_sums(20)))

    rows, signs = strings(6, 3), [each for each in operations if isinstance(each, Sign)]
    # The passes leave out the signs of CZ and Z, which they take to act first.
    undone = [each for each in signs if each.qubits.bit_count() <= 2]
    unitary = np.array([applied(np.eye(64)[k] + 0j, undone + operations, angles) for k in rows])
    unitary = unitary[:, rows].T * applied(np.ones(64, complex), undone, angles)[7]
    blocks = (
        [[unitary.real]] if real else [[unitary.real, -unitary.imag], [unitary.imag, unitary.real]]
    )
    np.testing.assert_allclose(matrix, np.block(blocks) @ before, atol=1e-13, rtol=0)


def test_blocks_with_other_free_columns_are_not_taken_for_adjacent(monkeypatch):
    """In this layout, two columns are as far apart as their lanes."""
    order = [12, 14, 19, 20, 21, 22, 15, 16, 17, 18, 23, 13, *range(12)]
    operations = [Rotation(0b11, 1 | 1 << 21 | 1 << 19 | 1 << 12, ((0b11, 1),), 0)]
    circuit, shape = circuit_and_shape(24, operations, 0x155555, [(1 << 21) - 1], True)
    shape = replace(shape, sector=find_sector(circuit, 24, np.zeros(1, np.int64), 0xFFF))
    (planned,) = plan_gates(circuit, shape, None).forward
    passes = [SectorGatePass(tile=0x9FF, rotations=planned.rotations, free=7 << 21)]
    binding = Binding(sector_layout(shape, order), shape, deal(shape, 1), False)
    start, results = np.random.default_rng(0).normal(size=binding.ownership.doubles_of(0)), []
    for together, threads in (1, 1), (4, 1), (4, 8):
        monkeypatch.setattr(sweep, "_MOST_BLOCKS", together)
        work = bare_workspace(threads, [start.copy()], np.ones(1), zero_sums(1))
        sweep.SectorGateSweep(passes, binding).run(work)
        results.append(work.psi)
    assert all(np.array_equal(each, results[0]) for each in results)


@pytest.mark.parametrize("vector", [0, 1])
def test_damage_in_blocks_that_are_skipped_stays_for_the_checks(vector):
    rng, circuit, shape, angles, lam = drawn("blocked open shell", True, 0, gates=3)
    plan, start = plan_gates(circuit, shape, None), basis_state(circuit).real
    skipped = plan.forward[-1].unflipped & ~union(each.tile for each in plan.forward)
    place = next(k for k in np.flatnonzero(lam) if (k ^ circuit.initial) & skipped)
    (psi,), _ = run_gate_passes(plan.forward, shape, [start], angles, rng)
    vectors = [psi, psi.copy()]
    vectors[vector][place] = 0.5
    after, _ = run_gate_passes(plan.adjoint, shape, vectors, angles, rng)
    assert np.linalg.norm(after[vector] - start) == pytest.approx(0.5, abs=1e-13)


def test_qubits_that_start_global_stay_so_unless_gates_need_them():
    _, circuit, shape, _, _ = drawn("interleaved", True, 1)
    shape, top = split(shape, 1, 1), 0b11 << 10
    others = tuple(each for each in circuit.operations if not flipped_qubits(each) & top)
    plan = plan_gates(replace(circuit, operations=others), shape, top)
    assert {each.global_axes for each in plan.forward} == {top}
    plan = plan_gates(circuit, shape, top)
    assert not any(each.tile & each.global_axes for each in plan.forward)
    assert plan.forward[-1].global_axes == plan.last_global_mask


def test_indices_and_offsets_above_31_bits():
    """Ten of 36 qubits move. The others pin the state to the end of a matrix of 2.4e9 doubles."""
    rng, small = np.random.default_rng(5), [0x1F, 0x3E0]
    axes = [*range(5), *range(18, 23)]
    pinned = (0x7F << 11) | (0x7F << 29)

    def spread(mask):
        return combine([1 << axis for axis in axes], mask)

    operations = [conserving_operation(rng, small, 10, True, n) for n in range(60)]
    operations = [each for each in operations if isinstance(each, Rotation)]
    wide = [
        Rotation(
            spread(each.x),
            spread(each.z) | (3 << 34),
            (*((spread(mask), value) for mask, value in each.conditions), (1 << 33, 1)),
            each.angle,
        )
        for each in operations
    ]
    charges = [(1 << 18) - 1, ((1 << 18) - 1) << 18]
    circuit, shape = circuit_and_shape(36, wide, spread(0x63) | pinned, charges, True)
    shape = replace(shape, sector=Sector(charges[1], charges[0], ((9, 9),)))
    passes = [
        replace(each, tile=spread(0x3FF), lowest=(), order_after=())
        for each in plan_gates(circuit, shape, None).forward
    ]
    ownership, angles = deal(shape, 1), rng.uniform(-7, 7, 60)
    memory = mmap.mmap(-1, 8 * ownership.doubles_of(0), flags=mmap.MAP_PRIVATE | NO_RESERVE)
    psi = np.frombuffer(memory)
    offsets = ownership.offsets_in(
        0, np.array([spread(k) | pinned for k in range(1 << 10)]), tuple(range(36))
    )
    psi[offsets[0x63]] = 1.0
    bound = sweep.SectorGateSweep(passes, Binding(tuple(range(36)), shape, ownership, False))
    bound.run(bare_workspace(1, [psi], angles, zero_sums(60)))

    final = applied((np.arange(1 << 10) == 0x63) + 0j, operations, angles).real
    assert offsets[0x63] > 1 << 31
    np.testing.assert_allclose(np.where(offsets < 0, 0, psi[offsets]), final, atol=1e-14, rtol=0)


def fingerprint():
    digest = hashlib.sha256()
    for case, real in ("interleaved", False), ("larger total count", True), ("free qubits", False):
        rng, circuit, shape, angles, lam = drawn(case, real, 0)
        circuit = with_z_rotations(circuit, rng) if case == "interleaved" else circuit
        plan = plan_gates(circuit, shape, None)
        psi, *_, sums = both_sweeps(plan, circuit, shape, angles, lam, rng)
        digest.update(psi.tobytes() + sums.tobytes())
    return digest.hexdigest()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_gives_the_same_bits():
    assert output_with_avx2("tests.sweeps.sector.test_gates") == ["False", fingerprint()]


if __name__ == "__main__":
    sweep._CACHED_DOUBLES = 0  # so that it also runs the transpositions
    print(WIDE, fingerprint())


def test_a_direct_pass_loses_nothing_that_another_thread_adds():
    class Shared(np.ndarray):
        """Another thread adds 1 as a row is looked up, and again between NumPy's read and write."""

        def __getitem__(self, row):
            add_one(found := super().__getitem__(row))
            return found

        def __iadd__(self, other):
            result = np.asarray(self) + other
            add_one(self)
            np.copyto(self, result)
            return self

    def add_one(row):
        added.append(1)
        np.asarray(row)[0] += 1

    added = []
    _, circuit, shape, angles, _ = drawn_with_labels("interleaved", True, 4)
    circuit = replace(circuit, operations=tuple(filter(_is_excitation, circuit.operations)))
    turns = (turn for each in plan_gates(circuit, shape, None).forward for turn in each.rotations)
    direct = as_direct_pass(next(turn for turn in turns if turn.angle >= 0), 0)
    binding = Binding(sector_layout(shape, range(12)), shape, deal(shape, 1), True)
    zeros = [allocate(binding.ownership.doubles_of(0)) for _ in range(2)]
    sums = zero_sums(len(angles))
    DirectSweep(direct, binding).run(bare_workspace(1, zeros, angles, sums.view(Shared)))
    assert sums[direct.rotation.angle, 0] == len(added) > 0
