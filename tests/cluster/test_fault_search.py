"""The search for machines that damage attempts, when no report names them."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job_runner import MAX_RETRIES
from qshard.cluster.coordinator.node_health import NodeHealth
from tests.support.clusters import ENDLESS, QUICK, assert_matches_reference_run, said, train, until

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


def test_no_sound_machine_is_set_aside_if_the_job_needs_half_of_all():
    assert_only_faulty_ones_are_set_aside(2, fewest=4)


@pytest.mark.parametrize("count", [2, 3, 4])
def test_a_machine_that_agrees_only_with_itself_gets_no_other_set_aside(count):
    """Its errors cancel while it has the whole state. Among two, nothing tells which one it is."""
    machines = set(sorted(MACHINES)[:count])
    for faulty in machines:
        health = NodeHealth(set_aside_s=1000)
        for now in range(200):
            group = next(machines - each for each in health.exclusions(now, "a") if machines - each)
            if faulty in group and len(group) > 1:
                health.failed(Failure("corruption", "the norm is wrong"), group, now, "a")
            else:
                health.succeeded(group, now, "a")
        assert health.quarantined(now).keys() == ({faulty} if count > 2 else set())


def set_aside_by_chance(rng, faulty, chance, fewest, attempts):
    """The job keeps its machines until it fails, or is told to leave them."""
    health, group = NodeHealth(set_aside_s=1e9), None
    for _ in range(attempts):
        groups = (MACHINES - each for each in health.exclusions(0, "a"))
        group = group or next(each for each in groups if len(each) >= fewest)
        if (rng.random(len(group & faulty)) < chance).any():
            health.failed(Failure("corruption", "the norm is wrong"), group, 0, "a")
            group = None
        elif health.succeeded(group, 0, "a") is not None:
            group = None
    return health.quarantined(0).keys()


@pytest.mark.parametrize("chance", [0.7, 0.3, 0.1])
@pytest.mark.parametrize("faulty", [{"n5"}, {"n0", "n6"}], ids=["one", "two"])
def test_machines_that_fail_at_random_are_told_from_sound_ones(faulty, chance):
    """No search can be sure of a fault that may not show, so one miss in 50 is allowed."""
    rng = np.random.default_rng(1)
    found = [set_aside_by_chance(rng, faulty, chance, 4, 2000) for _ in range(50)]
    assert sum(each == faulty for each in found) >= 49


@pytest.mark.parametrize("fewest", [1, 6, 8])
def test_no_machine_is_set_aside_for_a_job_that_fails_everywhere(fewest):
    assert not set_aside_by_chance(np.random.default_rng(1), MACHINES, 1, fewest, 100)


def test_no_machine_is_set_aside_for_a_fault_that_has_passed():
    health = NodeHealth(set_aside_s=1000)
    for _ in range(3):
        health.failed(Failure("stall", "no progress"), MACHINES, 0, "a")
    for _ in range(50):
        health.succeeded(MACHINES - next(health.exclusions(0, "a")), 0, "a")
    assert list(health.exclusions(0, "a")) == [set()]


@pytest.mark.parametrize("is_lifted", [False, True], ids=["after two hours", "lifted"])
def test_an_old_search_does_not_leave_a_mended_machine_out_of_the_next_job(is_lifted):
    health = NodeHealth(set_aside_s=1000)
    for _ in range(12):
        if "n2" in (group := MACHINES - next(health.exclusions(0, "a"))):
            health.failed(Failure("corruption", "the norm is wrong"), group, 0, "a")
        else:
            health.succeeded(group, 0, "a")
    assert next(health.exclusions(0, "a")) == {"n2"} and not health.quarantined(0)
    health.forget("a")
    if is_lifted:
        health.lift("n2")
    now = 0 if is_lifted else 7200
    for _ in range(50):
        assert not next(health.exclusions(now, "b"))
        assert not health.succeeded(MACHINES, now, "b")


def test_a_job_that_keeps_failing_takes_the_search_from_one_that_waits():
    health = NodeHealth(set_aside_s=1000)
    for job in "aaabbb":
        health.failed(Failure("corruption", "the norm is wrong"), MACHINES, 0, job)
    assert next(health.exclusions(0, "b"))


def test_a_job_with_spares_does_not_keep_failing_on_a_suspect():
    for faulty in map(set, combinations(sorted(MACHINES), 2)):
        health, failures = NodeHealth(set_aside_s=1000), 0
        for _ in range(200):
            groups = (sorted(MACHINES - each) for each in health.exclusions(0, "a"))
            group = set(next(each for each in groups if len(each) >= 4)[:4])
            if group & faulty:
                health.failed(Failure("corruption", "the norm is wrong"), group, 0, "a")
                failures += 1
            else:
                health.succeeded(group, 0, "a")
        assert failures <= MAX_RETRIES and health.quarantined(0).keys() <= faulty


@pytest.mark.parametrize("rank", [0, 1])
def test_a_job_with_spares_goes_back_to_its_suspects(standing, arm, rank):
    """It could go on without both of its first machines. In H psi no rank can place the damage."""
    cluster = standing(timeouts=replace(QUICK, silence_s=600, set_aside_s=3600, settle_s=0.1))
    cluster.start(*range(4))
    qshard.cluster_status(cluster.path, wait_for=4)
    events = train(cluster.client, "a", ENDLESS, ranks=2, min_ranks=2)
    seen = until(events, lambda event: event.step)
    faulty = cluster.client.status("a").ranks[rank].host
    arm("memory.amplitude", "damage", times=1000, node=faulty, phase="hamiltonian")
    seen += until(events, lambda event: "left out in turn" in getattr(event, "message", ""))
    last = seen[-1].step + 100
    seen += until(events, lambda e: "is set aside" in getattr(e, "message", "") or e.step > last)
    assert [n.name for n in cluster.client.cluster_status().nodes if n.set_aside] == [faulty]
    cluster.client.stop("a")
    assert_matches_reference_run(cluster.client, "a", [*seen, *events], planned_ranks=2)


@pytest.mark.parametrize(("machines", "count"), [(8, 2), (32, 1)])
def test_a_search_tries_no_group_twice_and_goes_on_after_a_resume(machines, count):
    """So no other order of trials could be sure to end sooner."""
    names = {f"n{index}" for index in range(machines)}
    for faulty in map(set, combinations(sorted(names), count)):
        health, tried = NodeHealth(set_aside_s=1000), []
        while not tried or tried[-1] & faulty:
            job = str(len(tried) // (MAX_RETRIES + 1))
            health.forget(str(int(job) - 1))
            left_out = next(each for each in health.exclusions(0, job) if len(each) <= count)
            assert not left_out or names - left_out not in tried
            assert left_out or len(tried) < 3
            tried.append(names - left_out)
            health.failed(Failure("corruption", "the norm is wrong"), tried[-1], 0, job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="28 pairs to try in 21 attempts")
def test_two_faulty_machines_are_found_if_the_job_can_spare_only_two():
    assert_only_faulty_ones_are_set_aside(2, fewest=6)


@pytest.mark.parametrize(
    ("phase", "vector"), [("forward", "psi"), ("backward", "psi"), ("backward", "lam")]
)
def test_ranks_name_the_machine_on_which_damage_keeps_arising(standing, arm, phase, vector):
    cluster = standing(timeouts=replace(QUICK, silence_s=600, set_aside_s=3600, settle_s=0.1))
    cluster.start(*range(5))
    qshard.cluster_status(cluster.path, wait_for=5)
    events = train(cluster.client, "a", ENDLESS, ranks=4, min_ranks=4)
    seen = until(events, lambda event: event.step)
    faulty = cluster.client.status("a").ranks[2].host
    arm("memory.amplitude", "damage", times=1000, node=faulty, phase=phase, vector=vector)
    seen += until(events, lambda event: said([event], "set_aside"))
    *failures, verdict = (*said(seen, "failed"), seen[-1].message)
    assert [each.startswith(f"{faulty}: ") for each in failures] == [False, False, True, True]
    assert verdict.startswith(f"{faulty} is set aside") and "keeps being damaged there" in verdict
    last = seen[-1].step
    seen += until(events, lambda event: event.step > last)
    cluster.client.stop("a")
    assert_matches_reference_run(cluster.client, "a", [*seen, *events])


def test_a_job_is_watched_only_for_a_while_after_damage_has_come_twice():
    health, damage = NodeHealth(120), Failure("corruption", "damaged")
    health.failed(damage, {"a", "b"}, 0, "job")
    assert not health.is_watching("job", 1)
    health.failed(damage, {"a", "b"}, 6000, "job")
    assert health.is_watching("job", 6001) and not health.is_watching("other", 6001)
    assert health.is_watching("job", 30000) and not health.is_watching("job", 40000)
