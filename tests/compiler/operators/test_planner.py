from itertools import accumulate, combinations, groupby, pairwise
from operator import or_

import numpy as np
import pytest

from qshard import codec
from qshard.arithmetic.operator_passes import ElectronPass, FramePass, PauliPass
from qshard.arithmetic.rotated_full import TurnPass
from qshard.chemistry import jordan_wigner
from qshard.compiler.operators.covering import covering_design
from qshard.compiler.operators.planner import HamiltonianPlan, plan_hamiltonian
from qshard.model.pauli import PauliSum
from qshard.placement.global_sets import choose_global_sets
from qshard.state.layout import Shape, mask_of
from tests.support.operators import random_molecule


def molecule_of(orbitals, spin_order="interleaved"):
    return jordan_wigner(random_molecule(np.random.default_rng(0), orbitals), spin_order)


def legs_of(passes, shape, start):
    """The share of a vector in each remap, from the global qubits `start` and back to them."""
    needs = [each.needed_axes(shape) for each in passes]
    needs.append(((1 << shape.axes) - 1) & ~mask_of(start))
    stored = [each.global_axes for each in passes] + [0]
    tops = choose_global_sets(needs, shape.axes, shape.global_bits, 0, start, stored)
    tops = [set(start), *(set(each[-1]) for each in tops)]
    return [1 - 0.5 ** len(a - b) for a, b in pairwise(tops) if a != b]


@pytest.mark.parametrize(
    ("qubits", "global_bits", "spin_order", "real", "most_sent", "most_passes"),
    [
        (38, 9, "interleaved", True, 8.9, 55),
        (38, 9, "blocked", False, 8.9, 55),
        (38, 10, "interleaved", True, 10.5, 55),
        (24, 1, "interleaved", True, 1.5, 12),
        (24, 2, "blocked", True, 2.25, 14),
    ],
)
@pytest.mark.parametrize("is_filled", [False, True])
def test_a_closed_tour_sends_little(
    qubits, global_bits, spin_order, real, most_sent, most_passes, is_filled
):
    shape, start = Shape(qubits, real, global_bits), tuple(range(qubits - global_bits, qubits))
    operator = molecule_of(qubits // 2, spin_order) * (1 / 32)  # as large as a real one
    plan = plan_hamiltonian(operator, shape, entry_global_mask=mask_of(start), is_filled=is_filled)
    kinds = {type(each) for each in plan.passes}
    assert FramePass in kinds and PauliPass not in kinds
    assert global_bits != 9 or (TurnPass in kinds) == is_filled
    assert sum(isinstance(each, ElectronPass) for each in plan.passes) <= most_passes
    assert plan.cleanup <= 1e-12
    assert qubits < 38 or max(each.tile.bit_count() for each in plan.passes) <= shape.shard_bits - 3
    first, *others = legs_of(plan.passes, shape, start)
    assert first + 2 * sum(others) <= most_sent


def test_half_of_a_large_tours_passes_can_run_in_slices_beside_a_remap():
    shape, home = Shape(38, True, 9), 511 << 29
    passes = plan_hamiltonian(
        molecule_of(19), shape, entry_global_mask=home, is_filled=False
    ).passes
    passes, sliced = [each for each in passes if isinstance(each, ElectronPass)], 0
    for stop, run in groupby(passes, lambda each: each.global_axes or home):
        tiles = [each.tile | stop for each in run]
        ends = (accumulate(order, or_) for order in (tiles, tiles[::-1]))
        sliced += min(len(tiles), sum(used.bit_count() <= 35 for end in ends for used in end))
    assert 2 * sliced >= len(passes)


def test_an_open_tour_has_the_same_passes_and_starts_at_home():
    bonds = [(a, b) for a in range(18) for b in range(a)]
    operator, home = PauliSum.from_terms([(1.0, f"X{a} X{b}") for a, b in bonds]), 0b1111 << 14
    closed, opened = (
        plan_hamiltonian(operator, Shape(18, True, 4), entry_global_mask=home, tour=tour).passes
        for tour in ("closed", "open")
    )
    assert sorted(each.tile for each in closed) == sorted(each.tile for each in opened)
    assert closed[0].tile & home and not closed[-1].tile & home
    assert opened[-1].tile & home and not opened[0].tile & home


@pytest.mark.parametrize(
    ("qubits", "global_bits", "most_bits"),
    [(16, 1, 2), (20, 1, 4), (24, 3, 4), (30, 8, 9), (34, 6, 9)],
)
def test_plans_leave_room_for_more_shards(qubits, global_bits, most_bits):
    shape = Shape(qubits, True, global_bits)
    plan = plan_hamiltonian(molecule_of(qubits // 2), shape, tour="closed")
    assert max(each.tile.bit_count() for each in plan.passes) <= qubits - most_bits


def test_a_plan_is_deterministic_and_can_be_stored():
    first, second = (
        plan_hamiltonian(molecule_of(11), Shape(22, False, 3), tour="closed") for _ in range(2)
    )
    stored = codec.encode(first)
    assert stored == codec.encode(second) == codec.encode(codec.decode(stored, HamiltonianPlan))


@pytest.mark.parametrize(("size", "kept"), [(1e-17, False), (1e-11, True)])
def test_only_rounding_residue_is_cleaned_up(size, kept):
    breaking = PauliSum.from_terms([(size, "X0 Y1 Y2 X3"), (size, "X0 X1 X2 X3")])
    operator = molecule_of(7) * 1e-3 + breaking
    plan = plan_hamiltonian(operator, Shape(14, True, 0))
    general = [each for each in plan.passes if isinstance(each, PauliPass)]
    assert [set(each.terms.x.tolist()) for each in general] == [{0b1111}] * kept
    assert plan.cleanup <= 1e-12


def test_a_spin_lattice_takes_few_passes():
    bonds = [(k, k + 1) for k in range(28) if k % 4 < 3] + [(k, k + 4) for k in range(24)]
    operator = PauliSum.from_terms([(1.0, f"{p}{a} {p}{b}") for a, b in bonds for p in "XYZ"])
    assert len(plan_hamiltonian(operator, Shape(28, True, 0)).passes) <= 4


@pytest.mark.parametrize(
    ("points", "size", "members", "fewest"),
    [(12, 8, 2, 3), (10, 6, 2, 4), (14, 7, 2, 6), (19, 10, 2, 6), (19, 9, 2, 7), (19, 16, 4, 5)],
)
def test_the_search_finds_the_smallest_covering_designs(points, size, members, fewest):
    sets = np.array([mask_of(each) for each in combinations(range(points), members)])
    blocks = np.array(covering_design(sets, size))
    assert len(blocks) == fewest
    assert np.bitwise_count(blocks).max() <= size
    assert (sets[:, None] & ~blocks == 0).any(axis=1).all()
