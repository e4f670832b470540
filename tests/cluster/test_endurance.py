"""Long runs stay flat, and a crowded machine raises no alarm."""

from pathlib import Path

import numpy as np
import psutil
import pytest

from qshard.cluster.client import Client
from qshard.cluster.protocol.events import Committed
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from tests.support.clusters import (
    ADAM,
    ENDLESS,
    descendant,
    said,
    service_of,
    steps_in,
    train,
    until,
)
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum

SERVICES = "coordinator.main", "node.agent", "node.fork_server"


def footprint(client, run):
    """For each process: MiB of its own, descriptors and threads."""
    rank = descendant(client.status(run).ranks[0].pid)
    processes = [psutil.Process(), *(service_of(client, each) for each in SERVICES), rank]
    processes.append(rank.parent())  # The job server.
    own_mib = [(each.memory_info().rss - each.memory_info().shared) / 2**20 for each in processes]
    counts = [[each.num_fds() for each in processes], [each.num_threads() for each in processes]]
    return np.array([own_mib, *counts])


@pytest.mark.parametrize("steps", [1000, pytest.param(20_000, marks=pytest.mark.slow)])
def test_memory_descriptors_and_disk_stay_flat_through_recoveries(client, run, steps):
    events = train(client, run, ENDLESS, save_state=25, ranks=2)
    footprints = []
    for step in range(100, steps + 1, 100):
        until(events, lambda event, step=step: isinstance(event, Committed) and event.step >= step)
        if step in (300, steps):
            footprints.append(footprint(client, run))
        descendant(client.status(run).ranks[-1].pid).kill()
        until(events, lambda event: isinstance(event, Committed) and event.retries)
    client.stop(run)
    growth = footprints[1] - footprints[0]
    assert (growth.max(axis=1) <= [6, 4, 4]).all(), footprints
    copies = {*Path(run).glob("run-*/objects/steps-*.copy")}
    assert copies and all(each.read_bytes() == each.with_suffix("").read_bytes() for each in copies)
    files = (path for path in Path(run).rglob("*") if path.is_file() and path not in copies)
    stored_bytes = sum(path.stat().st_size for path in files)
    assert stored_bytes < 200_000 + 160 * client.status(run).step


@pytest.mark.slow
def test_busy_ranks_on_few_cores_raise_no_false_alarm(run):
    rng = np.random.default_rng(0)
    circuit = random_circuit(rng, 26, 200, 50, real=True, names=["ry", "cx", "cz"])
    problem = Problem(circuit, random_pauli_sum(rng, 26, 10, real=True, max_weight=4))
    with Client() as client:
        start = problem, random_params(rng, circuit), ADAM
        events = list(client.train(run, *start, 3, "never", Options(ranks=256)))
    assert [step.active_ranks for step in steps_in(events)] == [256] * 3
    assert not said(events, "failed")
