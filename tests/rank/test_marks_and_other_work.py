"""Marks beside a product start, a watch for damage, and memory that holds only small groups."""

import numpy as np
import pytest

from qshard.model import reference
from qshard.placement.moves import PassRange
from qshard.placement.placement import place
from qshard.placement.recalls import ForwardSweep
from qshard.placement.spare import with_spare
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from tests.rank import test_product_start as product_start
from tests.rank.test_marks import actions_of, evaluated
from tests.support.marks import RANKS, case, with_all_marks
from tests.support.meshes import run_on_mesh


def test_a_journey_starts_at_the_circuit_s_product():
    problem, params = product_start.problem_of("lucj")
    plan = with_all_marks(product_start.planned("lucj"))
    assert plan.product and plan.has_marks
    kept, again = (evaluated(plan, params, RANKS, share)[0] for share in (1, 0))
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    np.testing.assert_allclose(kept, [energy, *gradient], rtol=0, atol=1e-11)
    assert kept.tobytes() == again.tobytes()


@pytest.mark.parametrize("share", [0.4, 1])
def test_a_watch_for_damage_sees_none_in_journeys_and_replays(share, tmp_path):
    _, params, _, plan = case("uccsd")
    placement = place(plan, RANKS)
    groups = ForwardSweep(plan, placement).groups(np.inf)
    placement = with_spare(plan, placement, int(8 * share * sum(own.doubles for own in groups)))
    program = Program(plan, placement)
    assert any(isinstance(own, PassRange) and own.is_forward for own in actions_of(placement))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path, is_watched=True)
        worker.handle(Evaluate(params, True))
        return worker._state.watch._has_changed

    assert not any(run_on_mesh(serve, [RANKS], transport="tcp"))


def test_memory_for_any_one_run_of_direct_passes_spares_each_of_them_a_journey():
    plan = case("uccsd")[3]
    forward = ForwardSweep(plan, placement := place(plan, RANKS))
    room, coarse = (max(own.doubles for own in forward.groups(most)) for most in (0.0, np.inf))
    assert room < coarse
    actions = actions_of(with_spare(plan, placement, 8 * room))
    runs = [own for own in actions if isinstance(own, PassRange) and own.role == "journalled"]
    assert sum(run.stop - run.start for run in runs) == len(plan.phases["backward"].direct_marks)
