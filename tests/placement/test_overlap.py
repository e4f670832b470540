"""The order of slices and pieces, checked at sizes that no test could run."""

from functools import cache

import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.costs import Costs
from qshard.placement.moves import PassRange, Remap, Shuffle, SpinSwap
from qshard.placement.overlap import LEAST_PIECE_BYTES, LEAST_TRANSFER_BYTES, overlapped
from qshard.placement.pipeline import ComputeSlice, PipelinedRemap, SlicedWork, Task, Wait, pipeline
from qshard.placement.placement import place
from qshard.state.layout import mask_of, members_of
from qshard.state.slices import Piece
from tests.support import random_problems as random


@cache
def plan_of(qubits, ranks):
    rng = np.random.default_rng(qubits)
    circuit = random.random_circuit(rng, qubits, 300, 9, names=["ry", "rz", "cx", "cry"])
    hamiltonian = random.random_pauli_sum(rng, qubits, 100, max_weight=4)
    return make_plan(Problem(circuit, hamiltonian), ranks)


def instructions_of(plan, placement, machines=None):
    return {
        name: overlapped(plan, name, placed.actions, placement.ownership, machines)
        for name, placed in placement.phases.items()
    }


def overlaps_of(*arguments):
    phases = instructions_of(*arguments).values()
    return [each for phase in phases for each in phase if isinstance(each, PipelinedRemap)]


def one_by_one(instructions):
    for each in instructions:
        if isinstance(each, PipelinedRemap):
            yield from one_by_one(each.actions)
        else:
            yield from range(each.start, each.stop) if isinstance(each, PassRange) else [each]


def fixed_by(overlap):
    return mask_of(bit for piece in overlap.pieces for bit in members_of(piece.fixed))


def check_every_cell(overlap):
    """Each double gets all the work once and in order, and none while it may be on the wire."""
    bits = members_of(mask_of(overlap.before.bits + overlap.after.bits) | fixed_by(overlap))
    cells = np.zeros(1, int)
    for bit in bits:
        cells = np.concatenate([cells, cells | 1 << bit])
    histories, sent, arrived = {cell: [] for cell in cells}, [], 0
    for event in overlap.events:
        match event:
            case ComputeSlice(task, (fixed, value)):
                for cell in cells[cells & fixed == value]:
                    assert not any(cell in piece for piece in sent[arrived:])
                    histories[cell].append(task.action)
            case Piece(fixed, values):
                sent.append(set(cells[np.isin(cells & fixed, values)]))
                for cell in sent[-1]:
                    histories[cell].append(overlap.remap)
            case Wait(pieces):
                assert 0 < pieces <= len(sent)
                arrived = max(arrived, pieces)
    assert arrived == len(sent)
    assert all(history == overlap.actions for history in histories.values())


@pytest.mark.parametrize(("qubits", "planned", "ranks"), [(38, 512, 512), (30, 8, 7), (26, 4, 2)])
def test_all_work_is_done_once_and_in_order(qubits, planned, ranks):
    plan = plan_of(qubits, planned)
    placement = place(plan, ranks)
    for name, instructions in instructions_of(plan, placement).items():
        assert [*one_by_one(instructions)] == [*one_by_one(placement.phases[name].actions)]
    overlaps = overlaps_of(plan, placement)
    assert overlaps
    for each in overlaps:
        check_every_cell(each)
        swapped = mask_of(low for low, _ in each.remap.swaps)
        assert not any(piece.fixed & swapped for piece in each.pieces)


def test_pieces_and_transfers_stay_large():
    plan = plan_of(34, 256)
    placement = place(plan, 256)
    overlaps = overlaps_of(plan, placement)
    assert len({len(each.pieces) for each in overlaps}) > 1
    for each in overlaps:
        for fixed, values in each.pieces:
            remap = each.remap
            size = 8 * remap.vectors * len(values) << placement.ownership.shard_bits
            assert size >> fixed.bit_count() >= LEAST_PIECE_BYTES
            assert size >> fixed.bit_count() + len(remap.swaps) >= LEAST_TRANSFER_BYTES


def test_a_slow_link_gets_smaller_pieces():
    plan = plan_of(24, 8)
    placement = place(plan, 8)

    def most_pieces(gbit_s):
        costs, actions = Costs.of_machine(1, gbit_s * 1e9 / 8), placement.phases["backward"].actions
        found = overlapped(plan, "backward", actions, placement.ownership, None, costs)
        return max(len(getattr(each, "pieces", [each])) for each in found)

    assert most_pieces(100) == most_pieces(25) < most_pieces(10) < most_pieces(1) == 16


def test_small_remaps_and_those_inside_a_machine_go_whole():
    small, large = plan_of(20, 4), plan_of(30, 8)
    assert not overlaps_of(small, place(small, 4))
    placement = place(large, 8)
    assert not overlaps_of(large, placement, [0] * 8)
    on_two = overlaps_of(large, placement, [0] * 4 + [1] * 4)
    top = large.shape.axes - 1
    assert on_two
    assert all(top in dict(each.remap.swaps).values() for each in on_two)


def side_of(rng, bits, nearest_first):
    depths = sorted(rng.integers(1, 1 + len(bits), 3).tolist() if bits else [])
    tasks = [Task(Shuffle((n,), bits, 1), depth, rng.uniform()) for n, depth in enumerate(depths)]
    return SlicedWork(bits, tuple(tasks[:: -1 if nearest_first else 1]))


@pytest.mark.parametrize("seed", range(40))
def test_any_two_sides_make_a_pipeline(seed):
    rng = np.random.default_rng(seed)
    before, after = (tuple(rng.permutation(6)[: rng.integers(5)].tolist()) for _ in range(2))
    sides = side_of(rng, before, False), side_of(rng, after, True)
    overlap = pipeline(Remap(((7, 9),), 1), int(rng.integers(1, 5)), *sides)
    check_every_cell(overlap)
    for wire in 0.1, 1, 10:
        most = min(wire, sum(side.nanoseconds for side in sides))
        assert -1e-12 <= overlap.saved_nanoseconds(wire) <= most + 1e-12


@pytest.mark.parametrize("seed", range(20))
def test_each_piece_of_a_spin_swap_is_its_own_transposition(seed):
    rng = np.random.default_rng(seed)
    before, after = (tuple((4 + rng.permutation(4))[: rng.integers(5)].tolist()) for _ in range(2))
    sides = side_of(rng, before, False), side_of(rng, after, True)
    swap = SpinSwap(tuple((bit, bit + 4) for bit in range(4)), 1)
    overlap = pipeline(swap, int(rng.integers(1, 5)), *sides)
    check_every_cell(overlap)
    for fixed, values in overlap.pieces:
        assert fixed >> 4 == fixed & 15
        assert {each >> 4 | (each & 15) << 4 for each in values} == set(values)


def test_a_slow_wire_hides_all_but_the_first_and_the_last_slice():
    before = SlicedWork(
        (9, 8), (Task(PassRange(0, 1, ()), 1, 10.0), Task(PassRange(1, 2, ()), 2, 4.0))
    )
    after = SlicedWork((7, 6), (Task(PassRange(2, 3, ()), 2, 8.0),))
    overlap = pipeline(Remap(((5, 10),), 1), 4, before, after)
    assert overlap.saved_nanoseconds(1000) == pytest.approx(10 / 2 + 4 * 3 / 4 + 8 * 3 / 4)


def test_a_slow_wire_hides_all_of_the_work_that_bridges_two_remaps():
    remap, nothing = Remap(((5, 10),), 1), SlicedWork((), ())
    first, second = (SlicedWork((9,), (Task(PassRange(0, 1, ()), 1, 8.0),), k) for k in (0, 1))
    both = pipeline(remap, 1, nothing, first), pipeline(remap, 1, second, nothing)
    assert [overlap.saved_nanoseconds(1000) for overlap in both] == [4, 4]
    events = both[0].events + both[1].events
    assert [event.part.value for event in events if isinstance(event, ComputeSlice)] == [0, 1 << 9]
    assert [*one_by_one(both)] == [remap, 0, remap]
