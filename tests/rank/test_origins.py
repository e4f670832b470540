"""Steps from a stored start have the same bits on any ranks, and keep every check for damage."""

import pytest
from msgspec.structs import replace

import qshard
from qshard.api.losses import started_from, with_loss
from qshard.cluster.protocol.options import Options
from qshard.compiler.space_planner import planner_for
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.placement.placement import place
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.loss_terms import LossTerms
from qshard.rank.program import Program
from qshard.rank.requests import Step
from tests.api.test_origins import GATES
from tests.rank.test_losses import outcomes
from tests.rank.test_take_over import Relay
from tests.support.losses import HUBBARD, START
from tests.support.resting import strike_each_number


@pytest.fixture(scope="module")
def planned(tmp_path_factory):
    """Ranks find the files of the start in the folder that its name gives."""
    run, problem = (
        tmp_path_factory.mktemp("start"),
        Problem(GATES, qshard.chemistry.jordan_wigner(HUBBARD)),
    )
    with qshard.Connection() as cluster:
        start = qshard.exact(qshard.hubbard(4, u=1.0), run=run / "r", cluster=cluster)[0]
        problem, terms = with_loss(
            cluster, Options(), problem, HUBBARD, started_from(cluster, Options(), GATES, start)[1]
        )
    (target,) = terms.targets
    folder = next(run.rglob("*.shard")).parent.parent
    terms = LossTerms(targets=(replace(target, stored=replace(target.stored, run=str(folder))),))
    adam = OptimizerSettings("adam")
    steps = [Step(1, adam, initial=START, loss=terms), Step(2, adam, loss=terms)]
    return lambda storage, ranks: planner_for(problem, None, gradient=True, storage=storage).plan(
        ranks
    ), steps


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_the_bits_are_the_same_on_any_ranks_and_through_handovers(storage, planned, tmp_path):
    plan, steps = planned[0](storage, 4), planned[1]
    alone = outcomes(plan, [1], steps, tmp_path)
    assert outcomes(plan, [2, 1], steps, tmp_path) == alone
    assert outcomes(plan, [1, 1], steps, tmp_path, make=Relay) == alone


def test_a_changed_sign_before_any_trip_is_detected_or_harmless(planned, tmp_path, monkeypatch):
    plan, steps, run = planned[0]("sector", 1), planned[1], VectorTrip.run
    wanted, trips, detected = outcomes(plan, [1], steps, tmp_path), [0], 0
    for struck in range(3 * 8):

        def strike_and_run(trip, struck=struck):
            trips[0] += 1
            if trips[0] == 1 + struck // 3:
                vector = trip._state.vectors[struck % 3]
                vector[abs(vector).argmax()] *= -1
            run(trip)

        trips[0] = 0
        monkeypatch.setattr(VectorTrip, "run", strike_and_run)
        try:
            assert outcomes(plan, [1], steps, tmp_path) == wanted
        except CorruptionError:
            detected += 1
    assert detected > 12


def test_no_number_of_such_a_step_rests_without_a_checksum(planned, tmp_path):
    program = Program(plan := planned[0]("sector", 1), place(plan, 1))
    missed, detected = strike_each_number(program, planned[1], tmp_path, None)
    assert not missed, "\n".join(map(str, missed))
    assert detected > 20
