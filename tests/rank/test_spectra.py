"""A recurrence has the same bits on any ranks, and keeps every check for damage."""

from functools import cache

import pytest

import qshard
from qshard import codec
from qshard.api.response_problem import Asked, Requested, routed
from qshard.compiler.response_planner import part_planners
from qshard.compiler.response_routes import Perturbation
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.procedures.response import KIND
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.loss_terms import TargetState
from qshard.rank.program import Program
from qshard.rank.requests import Operate
from qshard.rank.response_legs import Extend, Extension, HoldImage, Image, MakeImage
from qshard.rank.worker import Worker
from qshard.storage.manifest import PSI
from tests.rank.test_take_over import Relay
from tests.support.evolutions import spin_on
from tests.support.losses import CIRCUIT, HUBBARD, START
from tests.support.meshes import run_on_mesh
from tests.support.resting import strike_each_number
from tests.support.searches import OPERATIONS


@cache
def plan_of(storage="sector", ranks=1):
    """One part, which makes two images and holds them. The first is complex."""
    problem = Problem(CIRCUIT, qshard.chemistry.jordan_wigner(HUBBARD) + 0.3)
    probes = Perturbation(spin_on(0) + 0.2, spin_on(1)), Perturbation(spin_on(2), spin_on(3))
    questions = Requested([Asked(str(k), each) for k, each in enumerate(probes)], (0, 1), (0,))
    (planner,) = part_planners(routed(problem, None, questions, storage)[0], None, storage)
    return planner.plan(ranks)


def responded(plan, machines, folder, make=Worker):
    """The requests of two images and of two extensions, and their answers."""
    program = Program(plan, place(plan, sum(machines)))

    def serve(mesh):
        own = (1, folder, int, OPERATIONS) if make is Worker else (folder, OPERATIONS[KIND], KIND)
        worker, asked = make(program, mesh, *own), []

        def ask(leg):
            request = Operate(KIND, len(asked), codec.encode(leg), (PSI,))
            outcome = worker.handle(request).outcome
            with mesh.replay.suspended():
                asked.append((request, mesh.all_gather(outcome.data if outcome else b"")[0]))
            return asked[-1][1]

        held = codec.decode(ask(MakeImage(TargetState(START), (2, 3))), Image).digest
        ask(HoldImage(held, 2))
        link = codec.decode(ask(MakeImage(TargetState(START), (0, 1))), Image).link
        for _ in range(2):
            link = codec.decode(ask(Extend(link, 2, {2: held}, -1.0)), Extension).reached
        assert make is Worker or worker.handovers > 5
        return asked

    return [*zip(*run_on_mesh(serve, machines)[0], strict=True)]


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_the_bits_are_the_same_on_any_ranks_and_through_handovers(storage, tmp_path):
    plan = plan_of(storage, 4)
    _, alone = responded(plan, [1], tmp_path)
    assert responded(plan, [2, 1], tmp_path)[1] == alone
    assert responded(plan, [1, 1], tmp_path, Relay)[1] == alone


def test_a_changed_sign_before_any_trip_is_detected_or_harmless(tmp_path, monkeypatch):
    plan, run = plan_of(), VectorTrip.run
    (_, wanted), trips, detected = responded(plan, [1], tmp_path), [0], 0
    for struck in range(0, 4 * 29, 3):

        def strike_and_run(trip, struck=struck):
            trips[0] += 1
            if trips[0] == 1 + struck // 4:
                vector = trip._state.vectors[(0, 1, 2, 4)[struck % 4]]
                vector[abs(vector).argmax()] *= -1
            run(trip)

        trips[0] = 0
        monkeypatch.setattr(VectorTrip, "run", strike_and_run)
        try:
            assert responded(plan, [1], tmp_path)[1] == wanted
        except CorruptionError:
            detected += 1
    assert detected > 15


def test_no_number_of_a_recurrence_rests_without_a_checksum(tmp_path):
    program = Program(plan := plan_of(), place(plan, 1))
    missed, detected = strike_each_number(
        program, responded(plan, [1], tmp_path)[0], tmp_path, None
    )
    assert not missed, "\n".join(map(str, missed))
    assert detected > 10
