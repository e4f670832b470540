"""A process that dies during a launch, or that cannot be killed, costs only time."""

import ctypes
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pytest

from qshard.cluster.client import Client
from tests.support.clusters import (
    ENDLESS,
    assert_matches_reference_run,
    descendant,
    said,
    train,
    until_step,
)

PTRACE_SEIZE = 0x4206


@pytest.mark.parametrize("point", ["rank.forking", "job_server.forking"])
def test_a_killed_forker_is_a_crash_and_no_limit(client, run, arm, point):
    fault = arm(point, "kill")
    events = list(train(client, run, 2))
    assert fault.firings and "was killed while it forked" in said(events, "failed")[0]
    assert_matches_reference_run(client, run, events)


@pytest.mark.impatient("silence_s")
def test_a_run_leaves_a_node_whose_killed_rank_does_not_end(standing):
    """A traced process cannot be reaped until its tracer lets go, like one that awaits a disk."""
    cluster = standing()
    cluster.start(0, 1, slots=2)
    until_step(events := train(cluster.client, "a", ENDLESS), active_ranks=4)
    rank = descendant(cluster.client.status("a").ranks[-1].pid)
    if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, rank.pid, None, None):
        pytest.skip("this system lets no process be traced")
    try:
        rank.kill()
        until_step(events, active_ranks=2)
        assert "do not end" in cluster.client.cluster_status().nodes[1].set_aside
    finally:
        os.waitpid(rank.pid, 0)
    cluster.client.lift("n1")
    seen = until_step(events, active_ranks=4)
    cluster.client.stop("a")
    assert_matches_reference_run(cluster.client, "a", [*seen, *events])


def kill_at_birth(number, delay_s, before, has_ended):
    """Kills the `number`th process that appears under this one, if so many do."""
    seen, me = [], psutil.Process()
    while not has_ended():
        with suppress(psutil.Error):
            seen += [p for p in me.children(recursive=True) if p not in seen and p not in before]
        if len(seen) > number:
            time.sleep(delay_s)
            with suppress(psutil.Error):
                seen[number].send_signal(signal.SIGKILL)
                return True
            break
    return False


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(50))
def test_no_kill_at_a_random_moment_of_a_launch_ends_the_run(tmp_path, arm, seed):
    rng, kills, runs = random.Random(seed), 0, 0
    while kills < 10:
        runs += 1
        run, before = tmp_path / str(runs), psutil.Process().children(recursive=True)
        delay_s = rng.choice([0, 0.01, 0.1, 1]) * rng.random()
        with ThreadPoolExecutor(1) as pool, Client() as client:
            training = pool.submit(lambda: list(train(client, run, 3)))  # noqa: B023
            kills += kill_at_birth(rng.randrange(10), delay_s, before, training.done)
            assert_matches_reference_run(client, run, training.result())
