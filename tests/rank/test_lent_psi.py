"""psi lent to H's stops: right values, and the same bits on any ranks and in any memory."""

import asyncio
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard import codec
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.errors import CorruptionError
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model import reference
from qshard.placement.lending.rounds import deal_of
from qshard.placement.schedule import phases as scheduling
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from qshard.sweeps.lending import sweep
from tests.rank.test_take_over import Relay
from tests.support.lending import AMPLE, lent_plan, placed
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks

PLANS = {
    "one stop": (4, 0, ("ry", "rz")),
    "home is a stop": (8, 2),
    "four stops travel": (8, 1, ("ry", "rz"), "blocked", False),
}


def params_of(plan):
    return np.random.default_rng(2).normal(size=plan.parameter_count)


def outcomes(plan, ranks, spare_bytes=AMPLE, params=None, **options):
    params = params_of(plan) if params is None else params
    requests = [Evaluate(params, True, True), Evaluate(params), Evaluate(params, True)]
    results = run_ranks(
        plan, ranks, requests, placement=placed(plan, ranks, spare_bytes), **options
    )
    return [reports[0].outcome for reports in results]


def bits_of(found):
    both, alone, again = found
    assert again.gradient.tobytes() == both.gradient.tobytes()
    return both.energy, both.variance, both.gradient.tobytes(), alone.energy


@pytest.mark.parametrize("name", PLANS)
def test_values_are_right_and_keep_their_bits_on_any_ranks_and_in_any_memory(name):
    problem, plan = lent_plan(*PLANS[name])
    found = outcomes(plan, PLANS[name][0], transport="tcp")
    energy, gradient = reference.energy_and_gradient(
        problem.circuit, problem.hamiltonian, params_of(plan)
    )
    assert_allclose([found[0].energy, found[1].energy], energy, rtol=0, atol=1e-10)
    assert_allclose(found[0].gradient, gradient, rtol=0, atol=1e-10)
    for ranks, spare_bytes, options in (
        (1, 0, {"threads": 3}),
        (3, 0, {"transport": "tcp"}),
        (7, 20_000, {"machines": [3, 2, 2], "threads": 2}),
        (16, AMPLE, {}),
    ):
        assert bits_of(outcomes(plan, ranks, spare_bytes, **options)) == bits_of(found)


@pytest.mark.parametrize(
    ("name", "ranks", "is_spread"),
    [
        ("one stop", 4, False),
        ("one stop", 16, True),
        ("one stop", 11, True),
        ("home is a stop", 4, False),
        ("four stops travel", 24, True),
    ],
)
def test_two_vectors_are_enough_for_the_same_bits(name, ranks, is_spread):
    """On more ranks a block exceeds a rank's memory, and is spread over several."""
    plan = lent_plan(*PLANS[name])[1]
    placement = placed(plan, ranks, 0)
    run = placement.phases["hamiltonian"].actions[-1]
    rounds = deal_of(run, plan.phases["hamiltonian"], placement.ownership).rounds
    assert (run.loan.bytes, any(own.teams for own in rounds)) == (0, is_spread)
    found = outcomes(plan, ranks, 0, transport="tcp" if ranks == 11 else "auto")
    assert bits_of(found) == bits_of(outcomes(plan, 2))


@pytest.mark.parametrize("spare_bytes", [0, AMPLE])
def test_ranks_of_one_machine_lend_their_overflow_shards_with_the_others(spare_bytes):
    """There the pass runs in one call, and not round by round."""
    plan = lent_plan(*PLANS["home is a stop"])[1]
    ownership = placed(plan, 7, spare_bytes).ownership
    assert {len(ownership.ranges_of(rank)) for rank in range(7)} == {1, 2}
    assert bits_of(outcomes(plan, 7, spare_bytes)) == bits_of(outcomes(plan, 2))


def test_blocks_of_zeros_are_skipped_with_the_right_values():
    problem, plan = lent_plan(*PLANS["home is a stop"])
    params = params_of(plan) * (np.arange(plan.parameter_count) % 14 == 3)
    found = outcomes(plan, 4, params=params)[0]
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    assert_allclose([found.energy, *found.gradient], [energy, *gradient], rtol=0, atol=1e-10)


@pytest.mark.parametrize("spare_bytes", [0, AMPLE])
def test_a_request_that_moves_at_every_pause_point_has_the_same_bits(
    spare_bytes, tmp_path, monkeypatch
):
    """Only one rank moves. The others just pause, and must lend the open rounds again with it."""
    monkeypatch.setattr(scheduling, "LEAST_CORE_S", 0)
    plan = lent_plan(*PLANS["one stop"])[1]
    program, request = Program(plan, placed(plan, 3, spare_bytes)), Evaluate(params_of(plan), True)

    def compare(mesh):
        wanted = Worker(program, mesh, 1, tmp_path).handle(request)
        open_rounds = []

        def pause():
            open_rounds.append(len(worker._state.work.loans.rounds))
            with worker.pausing():
                pass

        worker = Worker(program, mesh, 1, tmp_path, at_pause_point=pause)
        worker = Relay(program, mesh, tmp_path) if mesh.rank == 1 else worker
        found = worker.handle(request)
        assert codec.encode(found.outcome) == codec.encode(wanted.outcome)
        return max(open_rounds, default=0)

    assert max(run_on_mesh(compare, [1, 1, 1])) >= 1


def exchange_two(values):
    low, high = np.argmin(values), np.argmax(values)
    values[[low, high]] = values[[high, low]]


def change_by(amount, values):
    values[np.argmax(abs(values))] += amount


STRIKES = {
    "the least change of a copy": ("psi", False, partial(change_by, 1e-15)),
    "two values of a copy change places": ("psi", False, exchange_two),
    "a copy is lost": ("psi", True, lambda values: values.fill(0)),
    "a result": ("lam", True, partial(change_by, 1e-7)),
    "two results change places": ("lam", True, exchange_two),
}


@pytest.mark.parametrize("what", STRIKES)
def test_damage_to_a_round_is_detected(what, monkeypatch):
    plan, (struck, gradient, damage) = lent_plan(*PLANS["one stop"])[1], STRIKES[what]
    moments = []

    def strike_the_second(_, values, vector):
        moments.extend([vector] * (vector == struck))
        if vector == struck and len(moments) == 2:
            damage(values)

    monkeypatch.setattr(sweep, "memory_fault_point", strike_the_second)
    with pytest.raises(CorruptionError):
        run_ranks(plan, 1, [Evaluate(params_of(plan), gradient)])


def test_damage_while_a_copy_is_turned_is_detected(monkeypatch):
    """A wrong value that a kernel writes is in the checksum too, so only the projection sees it."""
    plan, run = lent_plan(*PLANS["one stop"])[1], sweep.RotatedStop.run

    def miscompute(stop, work, matrices, overwrites):
        run(stop, work, matrices, overwrites)
        work.note_copy(first := work.psi[matrices[0].offset :][:1], -1)
        first += 1e-9
        work.note_copy(first, 1)

    monkeypatch.setattr(sweep.RotatedStop, "run", miscompute)
    with pytest.raises(CorruptionError, match="a copy of it changed"):
        run_ranks(plan, 1, [Evaluate(params_of(plan), True)])


@pytest.mark.parametrize(("name", "ranks"), [("home is a stop", 8), ("four stops travel", 5)])
def test_the_forecast_has_the_doubles_that_ranks_send(name, ranks, tmp_path):
    plan = lent_plan(*PLANS[name])[1]
    program = Program(plan, placement := placed(plan, ranks))

    def count(mesh):
        worker, doubles = Worker(program, mesh, 1, tmp_path), []
        work = worker._state.work
        exchange = work.exchange_rectangles

        def counting(sent, *others):
            doubles.append(int(sent[:, 2] @ sent[:, 3]))
            return exchange(sent, *others)

        work.exchange_rectangles = counting
        worker.handle(Evaluate(params_of(plan), True))
        return sum(doubles)

    expected = forecast(plan, placement, Hardware()).exchanged_shards["hamiltonian"]
    sent = sum(run_on_mesh(count, [1] * ranks)) / placement.ownership.stored_doubles
    assert_allclose(sent, expected, rtol=1e-12)


def test_a_rehearsal_and_a_request_leave_nothing_for_each_other(tmp_path):
    plan = lent_plan(*PLANS["home is a stop"])[1]
    program, request = Program(plan, placed(plan, 2)), Evaluate(params_of(plan), True)

    def rehearse(mesh):
        worker = Worker(program, mesh, 1 + mesh.rank, tmp_path)
        before = worker.rehearse(request.params)
        outcome = worker.handle(request).outcome
        assert worker.rehearse(request.params) == before
        return outcome

    assert run_on_mesh(rehearse, [1, 1])[0].energy == outcomes(plan, 1)[0].energy


def test_a_rehearsal_with_other_rounds_is_not_held_against_a_machine(tmp_path):
    plan = lent_plan(*PLANS["one stop"])[1]

    def group_with(spare_bytes):
        program = Program(plan, placed(plan, 2, spare_bytes))

        async def rehearse(_, params):
            hashes = run_on_mesh(
                lambda mesh: Worker(program, mesh, 1, tmp_path).rehearse(params), [1, 1]
            )
            return dict(enumerate(hashes))

        granted = SimpleNamespace(placement=b"the same", spare_bytes=spare_bytes)
        return SimpleNamespace(placed=granted, counts={}, rehearse=rehearse)

    groups = group_with(0), group_with(AMPLE)
    lean, roomy = (asyncio.run(KnownRehearsal.made_by(own, "", params_of(plan))) for own in groups)
    assert lean.by_rank != roomy.by_rank
    assert [lean.fits(group, "") for group in groups] == [True, False]
