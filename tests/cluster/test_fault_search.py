"""The search for machines that damage every attempt, when no report names them."""

from itertools import combinations

import pytest

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job_runner import MAX_RETRIES
from qshard.cluster.coordinator.node_health import NodeHealth

MACHINES = {f"n{index}" for index in range(8)}


def assert_only_faulty_ones_are_set_aside(count, fewest):
    for faulty in map(set, combinations(sorted(MACHINES), count)):
        health, in_a_row = NodeHealth(set_aside_s=1000), 0
        for now in range(80):
            groups = (MACHINES - each for each in health.exclusions(now, "a"))
            group = next(each for each in groups if len(each) >= fewest)
            if group & faulty:
                health.failed(Failure("corruption", "the norm is wrong"), group, now, "a")
            else:
                health.succeeded(group, now, "a")
            in_a_row = in_a_row + 1 if group & faulty else 0
            assert in_a_row <= MAX_RETRIES, faulty
        assert health.quarantined(now).keys() == faulty


@pytest.mark.parametrize("count", [1, 2, 3])
def test_all_faulty_machines_and_no_others_are_set_aside(count):
    assert_only_faulty_ones_are_set_aside(count, fewest=1)


@pytest.mark.xfail(strict=True, reason="machines that the job cannot spare are taken for sound")
def test_no_sound_machine_is_set_aside_if_the_job_needs_half_of_all():
    assert_only_faulty_ones_are_set_aside(2, fewest=4)
