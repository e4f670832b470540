"""When psi is lent: by the problem alone, in rounds that fit the memory and keep the link busy."""

from functools import cache

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.compiler.planner import Planner
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.forecast.machines import Machines, MachineSize
from qshard.forecast.memory import Memory
from qshard.forecast.sizing import plan_for_job
from qshard.forecast.step_time import step_time
from qshard.model.problem import Problem
from qshard.placement.lending.rounds import deal_of, least_loan
from qshard.placement.placement import place
from qshard.placement.spare import with_spare
from qshard.placement.traffic import Traffic
from tests.compiler.pinned import ladder, molecule
from tests.support.kept_states import scrambled

GIB = 1 << 30
CLOUD = Hardware(cores_per_rank=16, network_bytes_per_s=7.5e9 / 8, core_speed=0.67)


@cache
def planner_of(qubits):
    return Planner(Problem(ladder(qubits, 2, ("ry", "rz")).build(), molecule(qubits // 2)))


def plan_on(sizes, planner=None, spare_bytes=0):
    ranks = sum(size.slots for size in sizes)
    machines = Machines(ranks, ranks, sizes=lambda: sizes, spare_bytes=spare_bytes)
    return plan_for_job(planner or planner_of(30), machines, None, advise=False)


def test_the_plan_is_the_same_on_any_machines():
    """The two vectors take 32 GiB."""
    clusters = (
        [MachineSize(1, 4, 64 * GIB)] * 16,
        [MachineSize(1, 4, int(2.5 * GIB))] * 16,
        [MachineSize(16, 64, 128 * GIB)],
    )
    plans = [plan_on(sizes) for sizes in clusters]
    assert plans[0].lends_psi
    assert len({codec.encode(plan) for plan in plans}) == 1


@pytest.mark.parametrize(("ranks", "stops"), [(16, 1), (64, 4)])
def test_the_ranks_decide_on_the_stops_in_a_job_and_in_its_forecast(ranks, stops):
    size, problem = MachineSize(1, 4, 8 * GIB), planner_of(30).problem
    plan = plan_on([size] * ranks)
    assert len(plan.phases["hamiltonian"].lent_stops) == stops
    found = qshard.plan(problem.circuit, problem.hamiltonian, ranks=ranks, rounding="none")
    wanted = forecast(plan, place(plan, ranks), Hardware())
    assert found.exchanged_shards == wanted.exchanged_shards


def test_a_dear_forward_sweep_is_risked_only_for_stated_spare_memory():
    planner = Planner(Problem(scrambled(26, 30), molecule(13)))
    sizes = [MachineSize(1, 4, 64 * GIB)] * 8
    lends = [plan_on(sizes, planner, stated).lends_psi for stated in (0, 1 << 20, GIB)]
    assert lends == [False, False, True]


@pytest.mark.parametrize("ranks", [16, 15, 32, 64])
def test_lent_psi_needs_hardly_more_memory_than_a_tour_on_any_ranks(ranks):
    planner = planner_of(30)
    lent, toured = planner.plan(16), planner.plan_like(planner.plan(16).shape)
    assert lent.lends_psi and not toured.lends_psi
    ownership = place(lent, ranks).ownership
    needs = [Memory(plan, ownership, 4).fullest_machine(1) for plan in (lent, toured)]
    assert needs[0] <= 1.01 * needs[1]


@cache
def full_size():
    return planner_of(38).plan(512)


@pytest.mark.parametrize("ranks", [512, 500])
def test_rounds_fit_the_memory_that_there_is(ranks):
    plan = full_size()
    phase, lean = plan.phases["hamiltonian"], place(plan, ranks)
    least = least_loan(phase.lent_stops, lean.ownership)
    for spare_bytes in 0, 3 * GIB, 40 * GIB:
        run = with_spare(plan, lean, spare_bytes).phases["hamiltonian"].actions[-1]
        loan, rounds = run.loan, deal_of(run, phase, lean.ownership).rounds
        assert loan.bytes <= least.bytes + spare_bytes
        assert max(max(own.lent.max(), own.borrowed.max()) for own in rounds) <= loan.doubles
        assert np.sum([own.borrowed for own in rounds]) == 4 * lean.ownership.stored_doubles


def test_at_full_size_two_vectors_are_quicker_than_the_tour():
    plan = full_size()
    toured = planner_of(38).plan_like(plan.shape)
    lent_s, toured_s = (sum(step_time(own, place(own, 512), CLOUD)) for own in (plan, toured))
    assert lent_s < 0.9 * toured_s


def test_at_full_size_three_stops_travel_and_the_link_is_hardly_idle():
    plan = full_size()
    placement = with_spare(plan, place(plan, 512, costs=CLOUD.costs), 40 * GIB)
    (run,) = placement.phases["hamiltonian"].actions
    vectors = Traffic(placement.ownership).sent(run, plan.phases["hamiltonian"]).max()
    assert 5.9 < vectors < 6.1
    wire_s = vectors * 8 * GIB * 0.925 / (0.9 * CLOUD.network_bytes_per_s)
    assert sum(step_time(plan, placement, CLOUD)) < 1.15 * wire_s
