"""The size of the memory decides on half storage, and what happens to be free does not."""

import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.compiler.planner import Planner
from qshard.forecast.machines import Machines, MachineSize
from qshard.forecast.memory import MIB, Memory
from qshard.forecast.sizing import plan_for_job
from qshard.placement.placement import place
from tests.compiler import pinned

GIB = 1 << 30


@pytest.fixture(scope="module")
def planner():
    """The vectors of its 32 qubits take 2.47 GiB."""
    return Planner(pinned.coupled_cluster(16, 8), storage="auto")


def plan_on(planner, size_gib, free_gib):
    sizes = [MachineSize(1, 4, int(size_gib * GIB))]
    machines = Machines(1, 1, free_bytes=lambda: int(free_gib * GIB), sizes=lambda: sizes)
    return plan_for_job(planner, machines, None, advise=False)


def test_a_small_machine_gets_the_plan_of_the_option(planner, caplog):
    asked_for = Planner(planner.problem, storage="half").plan(1)
    assert codec.encode(plan_on(planner, 2.6, 2.6)) == codec.encode(asked_for)
    assert "take 1.24 GiB instead of 2.47 GiB" in caplog.text


def test_memory_that_is_in_use_changes_no_plan(planner, caplog):
    assert not plan_on(planner, 4, 2).shape.is_half
    assert "With --storage half they take 1.24 GiB" in caplog.text


def test_a_refusal_gives_the_needs_of_both(planner):
    with pytest.raises(qshard.RefusedError, match=r"2.47 GiB \(1.24 GiB with half storage\)"):
        plan_on(planner, 0.1, 0.1)


def test_a_forecast_chooses_as_a_job_does(planner):
    inputs = planner.problem.circuit, planner.problem.hamiltonian
    roomy = qshard.plan(*inputs, ranks=1, hardware={"memory_bytes": 4 * GIB})
    short = qshard.plan(*inputs, hardware={"memory_bytes": 3 * GIB})
    assert (roomy.half_storage, short.half_storage, short.machines_needed) == (False, True, 1)
    assert short.memory_per_rank_bytes < 0.62 * roomy.memory_per_rank_bytes
    assert short.disk_per_save_bytes == roomy.disk_per_save_bytes


@pytest.mark.parametrize(("observables", "measured_mib"), [(0, 70), (1, 161)])
def test_the_forecast_for_a_dilute_half_covers_its_turned_integrals(observables, measured_mib):
    operator = qshard.PauliSum.from_terms([(1.0, "Z0")])
    problem = replace(pinned.coupled_cluster(18, 2), observables=(operator,) * observables)
    plan = Planner(problem, storage="half").plan(1)
    assert Memory(plan, place(plan, 1).ownership, 1).by_rank[0] > measured_mib * MIB
