"""Faults on a cluster as users have it: default timeouts, and the detection of slow machines."""

import signal

import pytest

from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import ENDLESS, assert_matches_reference_run, train, until_step
from tests.support.etcd import eventually

RECOVERY_S = 300
"""Only against a hang, since a crowded host may also have sound machines set aside."""


@pytest.mark.uneven
@pytest.mark.parametrize("ledger", [pytest.param("directory", marks=pytest.mark.slow), "etcd"])
@pytest.mark.parametrize("victim", ["leader", "worker"])
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "falls silent"])
def test_a_run_outlasts_a_lost_machine_with_its_twins_bits(standing, ledger, victim, blow):
    def workers_with_ranks():
        return {int(rank.host[1:]) for rank in client.status("a").ranks}

    cluster = standing(3, ledger, Timeouts())
    cluster.start(0, 1, 2, slots=0)
    cluster.start(3, 4, 5, slots=2)
    client = cluster.client
    eventually(lambda: len(client.cluster_status().nodes) == 6)
    seen = until_step(events := train(client, "a", ENDLESS, min_ranks=4))

    lost = cluster.leader() if victim == "leader" else min(eventually(workers_with_ranks))
    cluster.signal(lost, blow)
    step = client.status("a").step
    eventually(lambda: client.status("a").step > step + 10, RECOVERY_S)
    assert cluster.leader() != lost and lost not in workers_with_ranks()
    client.stop("a")
    assert_matches_reference_run(client, "a", [*seen, *events])
