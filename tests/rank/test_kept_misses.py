"""A handover neither turns too small a modulus into damage, nor hides damage."""

import pytest

from qshard.errors import CorruptionError
from qshard.rank import keeping
from qshard.rank.evaluation import CheckedEvaluation
from qshard.rank.health import MissedError, confirmed
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from tests.rank.test_kept_states import MovingOnce, as_if_large, evaluated, numbers_in  # noqa: F401
from tests.support.kept_states import case, count_widenings, placed
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_a_miss_beside_a_handover_is_not_taken_for_damage(kind, tmp_path, monkeypatch):
    """One rank moves in an evaluation that misses, or in one that follows it."""
    (_, params, plan), widenings = case(kind), count_widenings(monkeypatch)
    program, request = Program(plan, placed(plan, 2, 1)), Evaluate(params, True)
    start = keeping.Keeper.__init__

    def start_narrow(keeper, state):
        start(keeper, state)
        keeper._exponents[:] = -62

    def serve(mesh):
        points = []
        worker = Worker(program, mesh, 1, tmp_path, at_pause_point=lambda: points.append(None))
        found = [worker.handle(request).outcome]
        for due in range(0, len(points), -(-len(points) // 16)):
            found.append(MovingOnce(program, mesh, tmp_path, due).handle(request).outcome)
        return {numbers_in(outcome).tobytes() for outcome in found if outcome}

    monkeypatch.setattr(keeping.Keeper, "__init__", start_narrow)
    found, _ = run_on_mesh(serve, [2], deadline_s=600, transport="tcp")
    assert widenings.value and found == {evaluated(plan, params, 1, 0).tobytes()}


@pytest.mark.parametrize(
    "misses",
    [[(5, True)], [(5, False), (0, True)], [(5, False), (5, True), (6, False)]],
    ids=["in the one that moved", "before it", "differently after it"],
)
def test_a_miss_that_no_whole_evaluation_repeats_is_damage(misses):
    coming = iter(misses)

    def measure():
        if miss := next(coming, None):
            raise MissedError(*miss, pytest.fail)
        return CheckedEvaluation(0.0)

    with pytest.raises(CorruptionError, match="too far from the state that was kept"):
        confirmed(measure, lambda: None)
    assert next(coming, None) is None
