"""Spare memory changes the placement and never the plan, and `plan` tells what more would buy."""

from functools import cache, partial

import pytest

import qshard
from qshard import codec
from qshard.compiler import lending_choice
from qshard.compiler.planner import Planner, make_plan
from qshard.forecast.hardware import Hardware
from qshard.forecast.machine_counts import forecast_within_memory, with_ample_memory
from qshard.forecast.machines import Machines, MachineSize
from qshard.forecast.sizing import plan_for_job
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.costs import PLANNED
from qshard.placement.placement import place
from qshard.placement.spare import useful_spare_bytes
from tests.compiler.pinned import coupled_cluster, ladder, molecule
from tests.support.kept_states import layers, scrambled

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


def test_more_memory_is_quicker_and_the_least_is_no_slower():
    plain = forecast_with(None)
    tight, some, ample = (forecast_with(int(gib * GIB)) for gib in (1.3, 2.1, 64))
    assert tight.fits and tight.step_seconds <= plain.step_seconds
    assert 0 == plain.spare_memory_per_machine_bytes < some.spare_memory_per_machine_bytes
    assert ample.step_seconds < some.step_seconds < plain.step_seconds
    assert ample.exchange_seconds < 0.8 * plain.exchange_seconds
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
    assert taken.step_seconds == offer.step_seconds
    assert taken.ample_memory is None
    assert forecast_with(offer.memory_bytes // 2).step_seconds > offer.step_seconds


@pytest.mark.parametrize("storage", ["full", "auto"])
def test_the_same_inputs_and_ranks_get_the_same_plan_on_any_machines(storage):
    problem = coupled_cluster(14, 7) if storage == "auto" else Problem(scrambled(26, 10), OPERATOR)

    def planned(machines, memory_bytes):
        sizes = [MachineSize(8 // machines, 16, memory_bytes)] * machines
        own = Planner(problem, storage=storage)
        return plan_for_job(own, Machines(8, 8, sizes=lambda: sizes), None, advise=False)

    plans = planned(1, 64 * GIB), planned(8, 64 * GIB), planned(8, GIB)
    assert len({codec.encode(plan) for plan in plans}) == 1
    assert useful_spare_bytes(plans[0], place(plans[0], 8))


def test_a_quick_link_and_a_small_state_are_not_worth_keeping_states():
    large, small = (make_plan(Problem(scrambled(size, 10), OPERATOR), 4) for size in (24, 18))
    quick = PLANNED.of_machine(cores=1, bytes_per_s=1e10)
    assert useful_spare_bytes(large, place(large, 4))
    assert not useful_spare_bytes(large, place(large, 4, costs=quick))
    assert not (small.is_mirrored or useful_spare_bytes(small, place(small, 4)))


def test_plan_advises_to_state_spare_memory_where_that_lets_psi_be_lent():
    problem, hardware = (scrambled(28, 16), molecule(14)), {"network_bytes_per_s": 1e8}
    forecast_for = partial(qshard.plan, *problem, ranks=8)
    usual = forecast_for(hardware=hardware | {"memory_bytes": 64 * GIB})
    offer = usual.ample_memory
    stated = forecast_for(
        hardware=hardware | {"memory_bytes": offer.memory_bytes},
        spare_memory_gib=offer.spare_memory_gib,
    )
    assert stated.step_seconds == offer.step_seconds < usual.step_seconds
    assert stated.exchanged_shards["hamiltonian"] < 2 < usual.exchanged_shards["hamiltonian"]


def test_a_second_forward_sweep_is_risked_with_a_grid_and_within_its_price(monkeypatch):
    def lends(rounding, **limits):
        for name, limit in limits.items():
            monkeypatch.setattr(lending_choice, name, limit)
        own = Planner(Problem(ladder(28, 12).build(), molecule(14)))
        own.rounding = rounding
        return own.plan(8).lends_psi

    assert not lends("auto"), "one machine without room would lose too much"
    assert lends("auto", _MOST_LOSS_ON_ONE_MACHINE=2.0)
    assert not lends("none") and not lends("auto", _MOST_LOSS=1.0)


@pytest.mark.parametrize("stated", [-1, "much", float("nan"), float("inf")])
def test_spare_memory_that_is_no_size_is_refused(stated):
    for call in qshard.evaluate, qshard.plan:
        with pytest.raises(qshard.InputError, match="--spare-memory-gib"):
            call(layers(6), OPERATOR, spare_memory_gib=stated)
