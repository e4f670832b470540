"""Plans that take more memory, or can use fewer ranks, than those of release 0.3.0."""

import pytest

from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import make_plan
from qshard.placement.placement import most_ranks
from tests.compiler.gates.test_angle_errors import FREE, RULES, TINY, turn, with_repeats
from tests.compiler.pinned import PROBLEMS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bound adds up their sizes")
def test_rounding_errors_that_cancel_between_blocks_cost_no_sector():
    unit = [turn("rx", TINY), FREE, turn("rx", -TINY), FREE]
    assert lower(with_repeats(unit, 2000), RULES).counted_qubits == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its tiles hold a spin's orbitals")
def test_a_plan_of_26_qubits_for_one_rank_can_move_to_16():
    make, ranks, storage = PROBLEMS["strips"]
    assert most_ranks(make_plan(make(), ranks, storage=storage)) >= 16
