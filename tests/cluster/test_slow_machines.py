"""A slow machine is named, and its shards move to a spare without a change of bits."""

import threading
import time
from contextlib import contextmanager, suppress

import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.protocol.gauge import SAMPLE_S
from qshard.cluster.protocol.options import Options
from tests.support.clusters import (
    ADAM,
    ENDLESS,
    QUICK,
    descendant,
    said,
    small_problem,
    steps_in,
    until,
    until_step,
)

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600)


@contextmanager
def throttled(process, stop_s=0.15):
    """It runs for a tenth of the time.

    On a crowded machine, much shorter stops would only replace its waits for a core.
    """
    is_over = threading.Event()

    def throttle():
        with suppress(psutil.NoSuchProcess):
            while not is_over.wait(stop_s / 10):
                process.suspend()
                is_over.wait(stop_s)
                process.resume()

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def train(client, run, steps, ranks=2):
    options = Options(ranks=ranks, min_ranks=ranks, threads=1)
    return client.train(run, *small_problem(21, 300), ADAM, steps, "never", options)


@pytest.mark.uneven
@pytest.mark.parametrize("has_spare", [True, False])
def test_a_slow_machine_is_named_and_a_spare_takes_its_place(standing, has_spare):
    cluster = standing(timeouts=PATIENT)
    cluster.start(*range(2 + has_spare))
    client = cluster.client
    events = train(client, "a", ENDLESS)
    seen = until_step(events)
    slow = client.status("a").ranks[-1]
    with throttled(descendant(slow.pid)):
        while not any(message.startswith(f"{slow.host} holds") for message in said(seen, "slow")):
            seen += until_step(events)
        seen += until_step(events, step=seen[-1].step + 3)
        assert (slow.host in {rank.host for rank in client.status("a").ranks}) != has_spare
        (node,) = (each for each in client.cluster_status().nodes if each.name == slow.host)
        assert node.speed < 1 and ("its arithmetic is" in node.set_aside) == has_spare
    client.stop("a")
    assert not said(seen, "failed") and {step.active_ranks for step in steps_in(seen)} == {2}
    energies = [step.energy for step in steps_in(seen)]
    assert [step.energy for step in steps_in(train(client, "b", len(energies)))] == energies


@pytest.mark.uneven
@pytest.mark.parametrize("is_handed_over", [True, False])
def test_a_slow_machine_is_replaced_inside_a_long_step(standing, is_handed_over):
    """A step that is shorter than `settle_s` is started again."""
    cluster = standing(timeouts=PATIENT if is_handed_over else replace(PATIENT, settle_s=600))
    cluster.start(0, 1, 2)
    client, problem = cluster.client, small_problem(23, 3000)
    options = Options(ranks=2, min_ranks=2, threads=1)
    events = client.train("a", *problem, ADAM, 1, "never", options)
    seen = until(events, lambda event: said([event], "started"))
    slow = client.status("a").ranks[-1]
    with throttled(descendant(slow.pid), stop_s=0.05):
        seen += list(events)
    (message,) = said(seen, "set_aside")
    assert message.startswith(slow.host) and ("The step starts again" in message) != is_handed_over
    (step,) = steps_in(seen)
    (twin,) = steps_in(client.train("b", *problem, ADAM, 1, "never", options))
    assert (step.energy, step.gradient_norm, step.retries) == (twin.energy, twin.gradient_norm, 0)
    if is_handed_over:
        assert f"from {slow.host} to" in said(seen, "handed_over")[0]
    assert (slow.host in said(seen, "started")[-1]) == is_handed_over


@pytest.mark.uneven
def test_short_stops_make_a_rank_slow_and_not_paused(standing):
    cluster = standing()
    cluster.start(0, 1)
    events = train(cluster.client, "a", ENDLESS)
    until_step(events)
    slow = cluster.client.status("a").ranks[-1]
    with throttled(descendant(slow.pid), stop_s=0.08):
        last = until(events, lambda event: said([event], "slow") or said([event], "failed"))[-1]
    assert last.message.startswith(f"{slow.host} holds the others up")


@pytest.mark.uneven
def test_two_jobs_both_leave_a_slow_machine(standing):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1, slots=2)
    client = cluster.client
    list(train(client, "until-both-are-ready", 1, ranks=4))
    events = {run: train(client, run, ENDLESS) for run in "ab"}
    seen = {run: until_step(events[run]) for run in "ab"}
    cluster.start(2, slots=2)
    slow = [client.status(run).ranks[-1] for run in "ab"]
    assert [rank.host for rank in slow] == ["n1", "n1"]
    with throttled(descendant(slow[0].pid)), throttled(descendant(slow[1].pid)):
        for run in "ab":
            seen[run] += until(events[run], lambda event: said([event], "set_aside"))
            seen[run] += until_step(events[run], step=seen[run][-1].step + 2)
            assert "n1" not in {rank.host for rank in client.status(run).ranks}
    first, second = ([step.energy for step in steps_in(seen[run])] for run in "ab")
    assert first[: len(second)] == second[: len(first)]
    assert not said([*seen["a"], *seen["b"]], "failed")


@pytest.mark.uneven
def test_a_rank_that_is_stopped_again_and_again_is_named_however_short_its_passes(standing):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1, 2, 3)
    options = Options(ranks=4, min_ranks=4, threads=1)
    events = cluster.client.train("a", *small_problem(), ADAM, ENDLESS, "never", options)
    until_step(events)
    last_step = (found := cluster.client.status("a")).step + 150
    with throttled(descendant(found.ranks[-1].pid), stop_s=0.08):
        seen = until(events, lambda event: said([event], "slow") or event.step > last_step)
    assert said(seen, "slow")[0].startswith("n3 holds the others up")


def test_other_tests_machines_count_as_equally_quick(standing):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1)
    options = Options(ranks=2, min_ranks=2, threads=1)
    events = cluster.client.train("a", *small_problem(), ADAM, ENDLESS, "never", options)
    until_step(events)
    with throttled(descendant(cluster.client.status("a").ranks[-1].pid), stop_s=0.08):
        sampled_by = time.time() + 4 * SAMPLE_S
        until(events, lambda event: event.time > sampled_by)
    assert {node.speed for node in cluster.client.cluster_status().nodes} == {None}
