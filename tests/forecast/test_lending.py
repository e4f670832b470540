"""When psi is lent: by the machines' memory, in rounds that fit it and keep the link busy."""

from functools import cache

import numpy as np
import pytest

import qshard
from qshard.compiler.planner import Planner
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
from tests.support.lending import AMPLE

GIB = 1 << 30
CLOUD = Hardware(cores_per_rank=16, network_bytes_per_s=7.5e9 / 8, core_speed=0.67)


@cache
def planner_of(qubits):
    return Planner(Problem(ladder(qubits, 2, ("ry", "rz")).build(), molecule(qubits // 2)))


def plan_on(sizes):
    ranks = sum(size.slots for size in sizes)
    machines = Machines(ranks, ranks, sizes=lambda: sizes)
    return plan_for_job(planner_of(30), machines, None, advise=False)


@pytest.mark.parametrize(
    ("sizes", "stops"),
    [
        ([MachineSize(1, 4, 8 * GIB)] * 16, 1),
        ([MachineSize(1, 4, int(1.2 * GIB))] * 64, 4),
        ([MachineSize(1, 4, int(0.92 * GIB))] * 64, 0),
        ([MachineSize(16, 64, 128 * GIB)], 0),
    ],
    ids=["ample", "more ranks", "two vectors", "one machine"],
)
def test_the_size_of_the_machines_decides_on_the_stops(sizes, stops):
    """The two vectors take 32 GiB."""
    plan = plan_on(sizes)
    assert len(plan.phases["hamiltonian"].lent_stops) == stops
    needs = Memory(plan, place(plan, sum(size.slots for size in sizes)).ownership, 4)
    assert needs.fullest_machine(sizes[0].slots) <= sizes[0].memory_bytes


def test_a_forecast_chooses_as_a_job_does():
    problem = planner_of(30).problem
    roomy, short = (
        qshard.plan(problem.circuit, problem.hamiltonian, ranks=16, hardware={"memory_bytes": size})
        for size in (8 * GIB, int(2.9 * GIB))
    )
    assert roomy.exchanged_shards["hamiltonian"] < 2 < 4 < short.exchanged_shards["hamiltonian"]
    assert roomy.fits and short.fits


@cache
def full_size():
    return planner_of(38).with_spare(AMPLE).plan(512)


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


def test_at_full_size_three_stops_travel_and_the_link_is_hardly_idle():
    plan = full_size()
    placement = with_spare(plan, place(plan, 512, costs=CLOUD.costs), 40 * GIB)
    (run,) = placement.phases["hamiltonian"].actions
    vectors = Traffic(placement.ownership).sent(run, plan.phases["hamiltonian"]).max()
    assert 5.9 < vectors < 6.1
    wire_s = vectors * 8 * GIB * 0.925 / (0.9 * CLOUD.network_bytes_per_s)
    assert sum(step_time(plan, placement, CLOUD)) < 1.15 * wire_s
