"""A search whose orbitals relax has the same bits on any ranks, and every check for damage."""

from functools import cache
from pathlib import Path

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.api.relaxed_search import relaxing_start
from qshard.api.search_problem import Wanted, search_problem
from qshard.api.wanted import resolve
from qshard.compiler.recent import recent_results
from qshard.compiler.sector.molecular import planner, rotated
from qshard.compiler.space_planner import planner_for
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.rank.eigen.progress import SearchProgress
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from tests.rank.test_take_over import Relay
from tests.support.meshes import run_on_mesh
from tests.support.resting import strike_each_number
from tests.support.searches import OPERATIONS, application

WATER = "O 0 0 0; H 0.1 0.76 0.59; H 0 -0.8 0.55"


@cache
def planned(space, weights=(1.0,), vectors=None, is_rotated=False, tolerance=1e-4):
    molecule = qshard.load_molecule(WATER, basis="6-31g", active_space=space, irrep="A'")
    question, orbitals, _ = relaxing_start(resolve(molecule, len(weights), is_search=True), None)
    choices = {"vectors": vectors, "tolerance": tolerance, "orbitals": orbitals, "weights": weights}
    problem = search_problem(question, Wanted(len(weights), storage="sector", **choices))
    recent_results.cache_clear()
    own = planner_for(problem, None, gradient=False, storage="auto")
    with pytest.MonkeyPatch.context() as patch:
        if is_rotated:
            patch.setattr(rotated, "_FEWEST_STATES", 0)
            patch.setattr(rotated, "_FEWEST_LOCAL_ORBITALS", 4)
            patch.setattr(rotated.RotatedRowTour, "nanoseconds", lambda _: -np.inf)
            patch.setattr(rotated.RotatedRowTour, "_saving", lambda *_: 1.0)
            patch.setattr(planner, "_UNSEARCHED_NS", 0)
        shape = own.shapes(1)[0]
        plan = own._make_plan(split(shape, 2, 0) if space[1] > 5 else shape)
    assert plan.phases["hamiltonian"].turns_psi == is_rotated
    return plan, problem.orbital_space.integrals


def relaxed(plan, integrals, machines, make=Worker, rounds=99):
    """The requests of a search up to that round, and the progress after each."""
    program = Program(plan, place(plan, sum(machines)))

    def serve(mesh):
        own = (
            (1, Path(), int, OPERATIONS)
            if make is Worker
            else (Path(), OPERATIONS["exact"], "exact")
        )
        worker, progress, asked = make(program, mesh, *own), SearchProgress(), []
        while not (progress.is_finished or (progress.round and progress.round.number == rounds)):
            moves = progress.awaits_orbitals(plan.search.count)
            request = application(progress, integrals=integrals if moves else None)
            outcome = worker.handle(request).outcome
            with mesh.replay.suspended():
                data = mesh.all_gather(outcome.data if outcome else b"")[0]
            asked.append((request, data))
            progress = codec.decode(data, SearchProgress)
        assert make is Worker or worker.handovers > len(asked)
        return asked

    return [*zip(*run_on_mesh(serve, machines)[0], strict=True)]


@pytest.mark.parametrize(
    ("weights", "vectors", "is_rotated"), [((0.75, 0.25), 10, False), ((1.0,), 4, True)]
)
def test_the_bits_are_the_same_on_any_ranks_and_through_handovers(weights, vectors, is_rotated):
    plan, integrals = planned((6, 7), weights, vectors, is_rotated)
    _, alone = relaxed(plan, integrals, [1], rounds=3)
    assert relaxed(plan, integrals, [2, 1], rounds=3)[1] == alone
    moved = relaxed(plan, integrals, [1, 1], Relay, rounds=2)[1]
    assert moved == alone[: len(moved)]


def test_rotated_bases_and_two_vectors_give_the_energy_of_blocks():
    ends = [
        codec.decode(relaxed(*planned((6, 7), (1.0,), *choices, 1e-7), [1])[1][-1], SearchProgress)
        for choices in ((None, False), (2, True))
    ]
    assert ends[0].roots[0].energy == pytest.approx(ends[1].roots[0].energy, abs=1e-9, rel=0)


def test_the_last_round_starts_at_random_in_the_settled_orbitals():
    steps = [codec.decode(x, SearchProgress) for x in relaxed(*planned((4, 4)), [1])[1]]
    *earlier, last = {each.round.number: each for each in steps if each.attempt}.values()
    assert last.attempt.start.seed and all(each.attempt.start.kept for each in earlier[1:])
    assert len(earlier) > 2
    assert np.array_equal(last.round.orbitals.rotation, earlier[-1].round.orbitals.rotation)


def test_no_number_of_a_move_rests_without_a_checksum(tmp_path):
    plan, integrals = planned((2, 2))
    requests, _ = relaxed(plan, integrals, [1], rounds=1)
    program = Program(plan, place(plan, 1))
    missed, detected = strike_each_number(program, requests, tmp_path, None)
    assert not missed, "\n".join(map(str, missed))
    assert detected > 10
