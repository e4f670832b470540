"""A loss and the metric have the same bits on any ranks, and keep every check for damage."""

from functools import cache

import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.compiler.space_planner import planner_for
from qshard.errors import CorruptionError
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.placement.placement import place
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.loss_terms import LossTerms, TargetState
from qshard.rank.program import Program
from qshard.rank.progress import ProgressEstimator
from qshard.rank.requests import Evaluate, Step
from qshard.rank.worker import Worker
from tests.oracle import sector_problems
from tests.rank.test_take_over import Relay
from tests.support.losses import CIRCUIT, HUBBARD, OPS, OTHER, START
from tests.support.meshes import run_on_mesh
from tests.support.resting import strike_each_number

TERMS = LossTerms(0.7, 0.3, (3.0, -0.4), (TargetState(OTHER), TargetState(START / 3, 0)))
NATURAL = OptimizerSettings("natural", metric_products=2, metric_tolerance=1e-4)
STEPS = [Step(1, NATURAL, initial=START, loss=TERMS), Step(2, NATURAL, loss=TERMS)]
PRODUCT = Evaluate(START, True, directions=OTHER[None])


@cache
def plan_of(storage, ranks=2):
    form = LossForm(2, (sector_problems.built(OPS[:14], 8),), has_variance=True)
    problem = Problem(CIRCUIT, qshard.chemistry.jordan_wigner(HUBBARD) + 0.3, loss=form)
    return planner_for(problem, None, gradient=True, storage=storage).plan(ranks)


def outcomes(plan, machines, requests, folder, threads=1, make=None):
    program = Program(plan, place(plan, sum(machines)))

    def serve(mesh):
        worker = make(program, mesh, folder) if make else Worker(program, mesh, threads, folder)
        found = [worker.handle(request).outcome for request in requests]
        assert not make or worker.handovers > 20
        return [each and codec.encode(replace(each, layout=())) for each in found]

    return run_on_mesh(serve, machines, threads=threads)[0]


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_the_bits_are_the_same_on_any_ranks_and_through_handovers(storage, tmp_path):
    plan, requests = plan_of(storage, 4), [*STEPS, PRODUCT, Evaluate(START, loss=TERMS)]
    alone = outcomes(plan, [1], requests, tmp_path, threads=2)
    assert outcomes(plan, [2, 1], requests, tmp_path) == alone
    assert outcomes(plan, [1, 1], STEPS, tmp_path, make=Relay) == alone[:2]


@pytest.mark.parametrize("slot", range(4))
def test_a_changed_sign_before_any_trip_is_detected_or_harmless(slot, tmp_path, monkeypatch):
    plan, run_here = plan_of("sector", 1), VectorTrip.run
    wanted, trips, detected = outcomes(plan, [1], STEPS, tmp_path), [0], 0
    for struck in range(1, 25, 2):

        def strike_and_run(trip, struck=struck):
            trips[0] += 1
            if trips[0] == struck:
                vector = trip._state.vectors[slot]
                vector[abs(vector).argmax()] *= -1
            run_here(trip)

        trips[0] = 0
        monkeypatch.setattr(VectorTrip, "run", strike_and_run)
        try:
            assert outcomes(plan, [1], STEPS, tmp_path) == wanted
        except CorruptionError:
            detected += 1
    assert detected > 4


@pytest.mark.parametrize("moves", [None, "handover"])
def test_no_number_of_a_loss_rests_without_a_checksum(moves, tmp_path):
    program = Program(plan := plan_of("sector", 1), place(plan, 1))
    missed, detected = strike_each_number(program, STEPS, tmp_path, moves)
    assert not missed, "\n".join(map(str, missed))
    assert detected > 20


def test_a_rehearsal_leaves_the_targets_and_repeats_its_bits(tmp_path):
    plan, request = plan_of("sector"), Evaluate(START, True, loss=TERMS)
    program = Program(plan, place(plan, 2))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        before = codec.encode(worker.handle(request).outcome)
        assert worker.rehearse(START) == worker.rehearse(START) != worker.rehearse(OTHER)
        assert codec.encode(worker.handle(request).outcome) == before

    run_on_mesh(serve, [1, 1])


def test_progress_is_known_in_each_phase_although_targets_take_forward_sweeps(tmp_path):
    program = Program(plan := plan_of("full", 1), place(plan, 1))
    request = Evaluate(START, True, loss=TERMS)

    def evaluate(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        estimator = ProgressEstimator(program, worker.timeline, 1)
        estimator.begin(request)
        worker.handle(request)
        entered, shown = worker.timeline.entered, set()
        for count in range(len(entered)):
            worker.timeline.entered = entered[: count + 1]
            shown.add(estimator.estimate(0.0).phase)
        return shown

    assert run_on_mesh(evaluate, [1]) == [{"forward", "hamiltonian", "backward"}]
