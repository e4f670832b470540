"""Ranks that have read a state of `exact` from their own disks end when their client leaves."""

import qshard
from tests.cluster.test_unread_states import search
from tests.support.etcd import eventually


def test_no_slot_stays_taken_after_the_client_has_gone(standing):
    cluster = standing()
    cluster.start(0, slots=3)
    search(cluster, "a", 2, steps=2)
    search(cluster, "a", 1, steps=100)
    search(cluster, "b", 2)  # The same plan, but other ranks read it.

    def taken():
        return sum(len(node.rank_pids) for node in cluster.client.cluster_status().nodes)

    with qshard.Connection(cluster.path) as connection:
        for run in "aab":
            qshard.analyze(run=run, threads=1, cluster=connection)
        eventually(lambda: taken() >= 2)
    eventually(lambda: taken() == 0)
