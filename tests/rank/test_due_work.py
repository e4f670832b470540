"""A rank's time in passes, beside the forecast for its own part of them."""

import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.moves import PassRange
from qshard.placement.placement import place, placements
from qshard.rank.due_work import DueWork
from qshard.rank.program import Program
from qshard.state.ownership import Ownership
from tests.support.sectors import conserving_circuit, spin_qubits


@pytest.fixture(scope="module")
def program():
    """Three ranks hold the shards of a full vector unevenly."""
    circuit = conserving_circuit(np.random.default_rng(0), spin_qubits(7), (3, 3), 200)
    plan = make_plan(Problem(circuit), 3, storage="full")
    return Program(plan, place(plan, 3))


def forward_passes(program):
    actions = program.placement.phases["forward"].actions
    return [("forward", action) for action in actions if isinstance(action, PassRange)]


def test_passes_that_leave_most_ranks_idle_do_not_count(program):
    first = forward_passes(program)[0]
    assert DueWork(program, 0).spent_and_due_s({first: (1, 5.0)}) == (0, 0)


def test_what_is_due_grows_with_the_repeats_and_not_with_the_time_spent(program):
    work, key = DueWork(program, 0), forward_passes(program)[-1]
    spent_s, due_s = work.spent_and_due_s({key: (1, 5.0)})
    assert spent_s == 5 and due_s > 0
    assert work.spent_and_due_s({key: (2.5, 7.0)}) == (7, pytest.approx(2.5 * due_s))


def test_a_rank_with_more_shards_is_due_more_time(program):
    passes, ownership = {forward_passes(program)[-1]: (1, 1.0)}, program.placement.ownership
    due_s = np.array([DueWork(program, rank).spent_and_due_s(passes)[1] for rank in range(3)])
    shards = np.array([len(ownership.shards_of(rank)) for rank in range(3)])
    assert len(set(shards)) > 1
    assert due_s / due_s.sum() == pytest.approx(shards / shards.sum())


def test_fewer_cores_excuse_a_rank_only_as_far_as_its_share_is_smaller(program):
    ownership = Ownership(program.plan.shape.axes - 2, (0, 2, 3, 4), cores=(4, 2, 1))
    unequal = Program(program.plan, placements(program.plan, [ownership])[0])
    passes = {forward_passes(unequal)[-1]: (1, 1.0)}
    due_s = [DueWork(unequal, rank).spent_and_due_s(passes)[1] for rank in range(3)]
    assert due_s == pytest.approx([due_s[0]] * 3) and due_s[0] > 0
