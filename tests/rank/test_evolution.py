"""An evolution has the same bits on any ranks, and keeps every check for damage."""

from functools import cache

import pytest

import qshard
from qshard import codec
from qshard.compiler.space_planner import planner_for
from qshard.errors import CorruptionError
from qshard.model.evolution import EvolutionForm
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.procedures.evolution import KIND
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.evolution_legs import Arrival, Leg
from qshard.rank.loss_terms import TargetState
from qshard.rank.program import Program
from qshard.rank.requests import Operate
from qshard.rank.worker import Worker
from qshard.storage.manifest import CIRCUIT_END, PSI
from tests.rank.test_take_over import Relay
from tests.support.evolutions import spin_on, trotter_step
from tests.support.losses import CIRCUIT, HUBBARD, START
from tests.support.meshes import run_on_mesh
from tests.support.resting import strike_each_number
from tests.support.searches import OPERATIONS

FORMS = {
    "real": (EvolutionForm(), 0.01),
    "imaginary": (EvolutionForm(is_imaginary=True), 0.01),
    "steps": (EvolutionForm(step=trotter_step(4, 0.1, 4.0)), 2.0),
}


@cache
def plan_of(kind, storage="sector", ranks=1):
    operator, form = qshard.chemistry.jordan_wigner(HUBBARD) + 0.3, FORMS[kind][0]
    problem = Problem(CIRCUIT, operator, observables=(spin_on(1),), evolution=form)
    return planner_for(problem, None, gradient=False, storage=storage).plan(ranks)


def travelled(kind, plan, machines, folder, make=Worker):
    """The requests of a start and of two legs, and their answers."""
    program = Program(plan, place(plan, sum(machines)))

    def serve(mesh):
        own = (1, folder, int, OPERATIONS) if make is Worker else (folder, OPERATIONS[KIND], KIND)
        worker, leg, asked = make(program, mesh, *own), Leg(TargetState(START)), []
        for step in range(3):
            request = Operate(KIND, step, codec.encode(leg), (PSI,), {}, CIRCUIT_END)
            outcome = worker.handle(request).outcome
            with mesh.replay.suspended():
                data = mesh.all_gather(outcome.data if outcome else b"")[0]
            asked.append((request, data, outcome and outcome.energy))
            leg = Leg(None, codec.decode(data, Arrival).reached, FORMS[kind][1] * (step + 1), True)
        assert make is Worker or worker.handovers > 5
        return asked

    asked = run_on_mesh(serve, machines)[0]
    return [each[0] for each in asked], [each[1:] for each in asked]


@pytest.mark.parametrize("kind", FORMS)
@pytest.mark.parametrize("storage", ["full", "sector"])
def test_the_bits_are_the_same_on_any_ranks_and_through_handovers(kind, storage, tmp_path):
    plan = plan_of(kind, storage, 4)
    _, alone = travelled(kind, plan, [1], tmp_path)
    assert travelled(kind, plan, [2, 1], tmp_path)[1] == alone
    assert travelled(kind, plan, [1, 1], tmp_path, Relay)[1] == alone


@pytest.mark.parametrize("kind", FORMS)
def test_a_changed_sign_before_any_trip_is_detected_or_harmless(kind, tmp_path, monkeypatch):
    plan, run = plan_of(kind), VectorTrip.run
    (_, wanted), trips, detected = travelled(kind, plan, [1], tmp_path), [0], 0
    for struck in range(1, 40):

        def strike_and_run(trip, struck=struck):
            trips[0] += 1
            if trips[0] == (struck + 1) // 2:
                vector = trip._state.vectors[(struck + struck // 4) % 4]
                vector[abs(vector).argmax()] *= -1
            run(trip)

        trips[0] = 0
        monkeypatch.setattr(VectorTrip, "run", strike_and_run)
        try:
            assert travelled(kind, plan, [1], tmp_path)[1] == wanted
        except CorruptionError:
            detected += 1
    assert detected > 10


@pytest.mark.parametrize("kind", FORMS)
def test_no_number_of_an_evolution_rests_without_a_checksum(kind, tmp_path):
    program = Program(plan := plan_of(kind), place(plan, 1))
    requests, _ = travelled(kind, plan, [1], tmp_path)
    missed, detected = strike_each_number(program, requests, tmp_path, None)
    assert not missed, "\n".join(map(str, missed))
    assert detected > 10
