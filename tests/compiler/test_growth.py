"""Planning grows in proportion to the problem. Work is counted and memory traced, never timed."""

import sys
import tracemalloc

import numpy as np
import pytest

from benchmarks.planning_growth import CIRCUITS, operator_problem, problem
from qshard.arithmetic.operations import Flip, Rotation
from qshard.arithmetic.terms import terms_of
from qshard.compiler.gates import tile_search
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.stages import Stage, plan_stages
from qshard.compiler.gates.tiles import plan_sweep
from qshard.compiler.operators import flip_tiles
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.global_sets import choose_global_sets
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.state.layout import Shape
from qshard.sweeps.chain import Chain


def peak_bytes(function, *arguments):
    tracemalloc.start()
    try:
        function(*arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def lines_run(function, *arguments):
    count = 0

    def trace(*_):
        nonlocal count
        count += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        function(*arguments)
    finally:
        sys.settrace(before)
    return count


def lengths_passed(monkeypatch, module, name, position):
    """A list that gets the length of one argument of each call of the function."""
    lengths, function = [], getattr(module, name)

    def spy(*arguments):
        lengths.append(len(arguments[position]))
        return function(*arguments)

    monkeypatch.setattr(module, name, spy)
    return lengths


def entangling_operations(qubits, count):
    rng, operations = np.random.default_rng(count), []
    for angle in range(count // 2):
        target, control = rng.choice(qubits, 2, replace=False).tolist()
        operations += Rotation(1 << control, 1 << control, (), angle), Flip(target, 1 << control)
    return operations


@pytest.mark.parametrize("kind", CIRCUITS)
@pytest.mark.parametrize("ranks", [1, 512])
def test_four_times_the_gates_take_at_most_five_times_the_lines(kind, ranks):
    def prepare(size):
        plan = make_plan(Problem(*problem(kind, size)), ranks)
        Program(plan, place(plan, ranks))

    prepare(300)
    assert lines_run(prepare, 4000) <= 5 * lines_run(prepare, 1000)


def test_the_stage_search_needs_a_fixed_amount_of_memory_for_each_operation():
    shape = Shape(14, True, 8)
    plan_stages(entangling_operations(14, 100), shape)
    assert peak_bytes(plan_stages, entangling_operations(14, 20_000), shape) <= 500 * 20_000


def test_the_tile_search_looks_at_a_window_of_the_circuit(monkeypatch):
    lengths = lengths_passed(monkeypatch, tile_search, "best_batches", 1)
    stage = Stage(tuple(entangling_operations(20, 6000)), 0)
    plan_sweep(framed([stage], Shape(20, True, 0), 0), Shape(20, True, 0), adjoint=False)
    assert 0 < max(lengths) <= 512


def test_a_queue_lists_only_the_rows_that_were_overtaken():
    rng, pending, expected = np.random.default_rng(0), Pending.all_of(3000), list(range(3000))
    while expected:
        assert pending.first(40).tolist() == expected[:40]
        assert pending.work_left() == (len(expected), -sum(expected))
        assert len(pending.front) <= 41
        taken = [row for row in expected[:40] if rng.random() < 0.2]
        pending = pending.without(np.array(taken, np.int64))
        expected = [row for row in expected if row not in taken]
    assert not pending


def test_a_qubit_that_runs_far_ahead_leaves_a_short_queue(monkeypatch):
    """Qubit 14 meets no other, so its rotations could overtake the whole circuit."""
    operations = entangling_operations(14, 40_000)
    operations[::50] = [Rotation(1 << 14, 1 << 14, (), 0)] * 800
    lengths, without = [], Pending.without
    monkeypatch.setattr(
        Pending, "without", lambda *args: lengths.append(len(args[0].front)) or without(*args)
    )
    stages = plan_stages(operations, Shape(15, True, 4))
    assert sum(len(stage.operations) for stage in stages) == len(operations)
    assert max(lengths) < 10_000


def test_an_idle_axis_does_not_make_the_placement_read_all_later_passes():
    def lines(passes):
        needs = [0b111 << 3 * (index % 3) for index in range(passes)]
        return lines_run(choose_global_sets, needs, 10, 5, 0, None)

    assert lines(1200) <= 5 * lines(300)


def test_a_chain_finds_a_pass_without_going_through_the_others():
    class Recorder:
        length, scratch_doubles = 3, 0

        def run(self, work, passes, part):
            work.append((sweeps.index(self), *passes.indices(3)[:2]))

    sweeps, calls = [Recorder() for _ in range(1000)], []
    assert lines_run(Chain(sweeps).run, calls, slice(1501, 1506)) < 100
    assert calls == [(500, 1, 3), (501, 0, 3)]


def test_diagonal_terms_beside_many_flips_take_little_memory():
    shape, (_, operator) = Shape(24, False, 3), operator_problem(24, 0, 100_000)
    assert peak_bytes(plan_hamiltonian, operator, shape) <= 500 * 100_000


def test_tiles_that_hold_few_terms_are_chosen_within_batches(monkeypatch):
    monkeypatch.setattr(flip_tiles, "_BATCH", 64)
    monkeypatch.setattr(flip_tiles, "_LEAST_SHARE_BITS", 3)
    lengths = lengths_passed(monkeypatch, flip_tiles, "_grow_tile", 0)
    shape = Shape(40, False, 0)
    terms = terms_of(operator_problem(40, 10, 2000)[1], shape)
    groups, left = flip_tiles.fill_layout(terms, shape, 0, (40, 0, 1, 2), len(terms))
    assert sum(lengths) <= 64 * len(terms)
    assert not any((items.x & ~tile).any() for tile, _, _, items in groups)
    placed = np.concatenate([left.coefficients, *(group.items.coefficients for group in groups)])
    assert sorted(placed) == sorted(terms.coefficients) and len(left) < 100
