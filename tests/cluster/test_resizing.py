"""Changing the coordinators of a cluster with its own etcd, as the guide says."""

import shutil

import pytest
from msgspec.structs import replace

from qshard.cluster.client import Client
from tests.cluster.test_reboots import use_file
from tests.cluster.test_rollback import train_to
from tests.storage.etcd.test_identity import new_host
from tests.support.clusters import fingerprint, reference_run


@pytest.mark.slow
def test_a_run_keeps_its_bits_through_growth_a_replaced_host_and_a_shrink(standing):
    cluster = standing(1, "etcd")
    cluster.start(0, slots=4)
    confirmed = train_to(cluster, 2)
    hosts = [*cluster.file.coordinators, *(new_host() for _ in range(5))]
    for chosen in [0, 1, 2], [0, 1, 3], [0, 1, 3, 4, 5], [0, 1, 3]:
        coordinators = tuple(hosts[number] for number in chosen)
        cluster.close()
        for index, host in enumerate(coordinators):
            if host not in cluster.file.coordinators:
                shutil.rmtree(cluster.folder / f"nodes/n{index}", ignore_errors=True)
        use_file(cluster, replace(cluster.file, coordinators=coordinators))
        cluster.client = Client(cluster.path)
        cluster.start(0, slots=4)
        cluster.start(*range(1, len(chosen)), slots=0)
        earlier, confirmed = confirmed, train_to(cluster, len(confirmed) + 2)
        assert confirmed[:-2] == earlier
    cluster.kill(2)
    train_to(cluster, 12)
    assert fingerprint(cluster.client, "a") == reference_run(12)
