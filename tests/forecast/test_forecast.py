"""The forecast answers to each part of the hardware as the machines would."""

import math

import pytest
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.placement.placement import place
from tests.support.families import plan_of

RANKS = 8
SLOW = Hardware(cores_per_rank=4, network_bytes_per_s=1e7, round_trip_s=0)


def predicted(steps=None, family="ladder", **changes):
    plan = plan_of(family, 26, RANKS)
    return forecast(plan, place(plan, RANKS), replace(SLOW, **changes), steps)


def test_a_slow_network_takes_as_long_as_the_bytes_need():
    found = predicted()
    at_full_rate_s = found.bytes_sent / RANKS / SLOW.network_bytes_per_s
    assert at_full_rate_s < found.step_seconds < 1.5 * at_full_rate_s


def test_overlap_hides_some_arithmetic_but_no_more_than_there_is():
    slow_cores = predicted(core_speed=0.1)
    hidden_s = predicted(core_speed=1000).exchange_seconds - slow_cores.exchange_seconds
    assert 0.05 < hidden_s / slow_cores.compute_seconds < 1


def test_ranks_on_one_machine_share_its_cores_and_need_no_network():
    found = predicted(ranks_per_machine=RANKS, cores_per_machine=2)
    assert found.exchange_seconds == 0
    assert math.isclose(found.compute_seconds, 16 * predicted().compute_seconds)


def test_every_remap_pays_for_distance():
    near, far = predicted(), predicted(round_trip_s=1)
    assert far.step_seconds - near.step_seconds > sum(near.remaps.values())


def test_a_link_that_stalls_on_small_messages_lengthens_the_exchange():
    assert predicted(link_s_per_message=1).exchange_seconds > 2 * predicted().exchange_seconds


def test_slow_pairs_lengthen_only_the_remaps_with_few_peers():
    ratios = [
        predicted(family=family, few_peers_slowdown=2).exchange_seconds
        / predicted(family=family).exchange_seconds
        for family in ("ladder", "scramble")
    ]
    assert 2 > ratios[0] > 1.1 * ratios[1] >= 1.1


def test_failures_lengthen_a_run():
    calm = predicted(steps=1000)
    assert math.isclose(calm.days * 86400, 1000 * calm.step_seconds)
    one_a_step = predicted(steps=1000, failures_per_day=86400 / calm.step_seconds)
    assert math.e - 1 < one_a_step.days / calm.days < 3


@pytest.mark.parametrize("field", ["cores_per_machine", "round_trip_s", "core_speed"])
def test_impossible_hardware_is_refused(field):
    with pytest.raises(InputError, match=field):
        Hardware(**{field: -1})


def test_bytes_and_messages_cost_processor_time():
    fast = {"network_bytes_per_s": 1e15, "core_s_per_byte": 0, "core_s_per_message": 0}
    free = predicted(**fast)
    by_bytes = predicted(**fast | {"core_s_per_byte": 1e-8})
    bytes_s = 1e-8 * free.bytes_sent / RANKS / SLOW.cores_per_rank
    assert by_bytes.step_seconds - free.step_seconds == pytest.approx(bytes_s, rel=0.05)
    by_messages = predicted(**fast | {"core_s_per_message": 1})
    assert by_messages.step_seconds - free.step_seconds > sum(free.remaps.values())


def test_steps_an_hour_count_only_what_is_committed():
    calm, failing = predicted(), predicted(steps=1, failures_per_day=1000)
    assert calm.steps_per_hour == pytest.approx(3600 / calm.step_seconds)
    assert 1 / (24 * failing.days) == pytest.approx(failing.steps_per_hour)
    assert failing.steps_per_hour < 0.9 * calm.steps_per_hour


def test_a_slow_machine_costs_about_two_steps_and_at_worst_two_thirds_of_all():
    calm, once = predicted(), predicted(slow_machines_per_day=1)
    assert 24 * (calm.steps_per_hour - once.steps_per_hour) == pytest.approx(2.0)
    always = predicted(slow_machines_per_day=1e6)
    assert always.steps_per_hour == pytest.approx(calm.steps_per_hour / 3)
