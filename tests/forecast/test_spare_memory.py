"""The planner marks what the machines' memory pays for, and `plan` tells what more would buy."""

from functools import cache

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.compiler import planner
from qshard.compiler.planner import Planner, grown_plan, make_plan
from qshard.forecast import spare_memory
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.forecast.machine_counts import forecast_within_memory, with_ample_memory
from qshard.forecast.machines import Host, Machines, MachineSize
from qshard.forecast.sizing import plan_for_job
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from tests.compiler.pinned import PROBLEMS
from tests.support.marks import layers, placed, scrambled, with_all_marks
from tests.support.ranks import run_ranks

GIB, RANKS = 1 << 30, 16
OPERATOR = PauliSum.from_terms([(1.0, "X0 X1"), (0.5, "Z2")])


@cache
def large_planner():
    """A vector takes 256 MiB of each machine."""
    return Planner(Problem(scrambled(28, 16), OPERATOR))


@cache
def forecast_with(memory_bytes):
    hardware = Hardware(16, memory_bytes=memory_bytes, network_bytes_per_s=7.5e9 / 8)
    found = forecast_within_memory(large_planner(), RANKS, RANKS, hardware, None)[1]
    return with_ample_memory(large_planner(), found, RANKS)


def test_more_memory_sends_less_and_the_least_is_no_slower():
    plain = forecast_with(None)
    tight, some, ample = (forecast_with(int(gib * GIB)) for gib in (1.3, 2.1, 64))
    assert tight.fits and tight.step_seconds <= plain.step_seconds
    assert 0 == plain.spare_memory_per_machine_bytes < some.spare_memory_per_machine_bytes
    assert ample.bytes_sent < some.bytes_sent < plain.bytes_sent
    assert ample.exchanged_shards["backward"] < 0.55 * plain.exchanged_shards["backward"]
    assert ample.memory_per_machine_bytes == pytest.approx(plain.memory_per_machine_bytes, 0.01)
    for found in tight, some, ample:
        used = found.memory_per_machine_bytes + found.spare_memory_per_machine_bytes
        assert used <= found.hardware.memory_bytes


def test_plan_names_the_memory_that_gives_its_quickest_step():
    offer = forecast_with(None).ample_memory
    assert qshard.plan(
        scrambled(24, 10), OPERATOR, ranks=4, hardware={"network_bytes_per_s": 1e8}
    ).ample_memory
    taken = forecast_with(offer.memory_bytes)
    assert (taken.bytes_sent, taken.step_seconds) == (offer.bytes_sent, offer.step_seconds)
    assert taken.ample_memory is None
    assert forecast_with(offer.memory_bytes // 2).bytes_sent > offer.bytes_sent


def test_only_a_large_state_on_several_machines_gets_marks():
    def planned(qubits, machines):
        sizes = [MachineSize(4 // machines, 16, 64 * GIB)] * machines
        own = Planner(Problem(scrambled(qubits, 10), OPERATOR))
        return plan_for_job(own, Machines(4, 4, sizes=lambda: sizes), None, advise=False)

    assert planned(24, 4).has_marks
    for qubits, machines in (24, 1), (23, 4):
        found = planned(qubits, machines)
        assert codec.encode(found) == codec.encode(
            make_plan(Problem(scrambled(qubits, 10), OPERATOR), 4)
        )


@pytest.mark.parametrize("share", [0, 0.5, 1])
def test_the_forecast_counts_the_bytes_that_ranks_send(share):
    circuit = layers(17)
    plan = with_all_marks(make_plan(Problem(circuit, OPERATOR), 4))
    placement, request = placed(plan, 4, share), Evaluate(np.ones(plan.parameter_count), True)
    (reports,) = run_ranks(plan, 4, [request], placement=placement)
    sent = sum(report.bytes_sent for report in reports)
    assert forecast(plan, placement, Hardware()).bytes_sent == pytest.approx(sent, rel=0.02)


def test_a_growing_circuit_is_marked_for_the_memory_that_its_run_began_with(monkeypatch):
    asked, problem = [], PROBLEMS["grown sector"][0]()
    monkeypatch.setattr(spare_memory, "FEWEST_MARKED_BYTES", 0)
    first = spare_memory.marked_for(make_plan(problem, 4, storage="sector"), [Host(1, 1, GIB)] * 4)
    monkeypatch.setattr(planner, "with_marks", lambda plan, _, spare: asked.append(spare) or plan)
    grown_plan(first, problem, range(0, 50, 3))
    assert asked == [first.spare_bytes] and GIB / 3 < first.spare_bytes < GIB


@pytest.mark.parametrize("stated", [-1, "much", float("nan"), float("inf")])
def test_spare_memory_that_is_no_size_is_refused(stated):
    with pytest.raises(qshard.InputError, match="--spare-memory-gib"):
        qshard.evaluate(layers(6), OPERATOR, spare_memory_gib=stated)
