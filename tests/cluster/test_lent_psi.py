"""A real client on several machines gets lent psi by itself, within the memory that is reserved."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import numpy as np
from numpy.testing import assert_allclose

import qshard
from qshard.chemistry import jordan_wigner
from tests.cluster.test_peak_memory import own_bytes
from tests.compiler.pinned import ladder
from tests.support.clusters import StandingCluster
from tests.support.operators import random_molecule
from tests.support.process_tree import Descendants


def test_a_gradient_sends_less_than_on_a_tour_and_has_its_values(tmp_path):
    circuit = ladder(24, 1).build()
    problem = circuit, jordan_wigner(random_molecule(np.random.default_rng(1), 12))
    params = np.random.default_rng(2).normal(size=len(circuit.parameters))
    options = {"gradient": True, "ranks": 4, "threads": 1}
    toured = qshard.evaluate(*problem, params, transport="tcp", **options)
    with closing(StandingCluster(tmp_path)) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.start(0, 1, 2, 3)
        lending = pool.submit(qshard.evaluate, *problem, params, cluster=cluster.path, **options)
        processes, peak, reserved = Descendants(cluster.nodes[3]), 0, 0
        while not wait([lending], 0.05).done:
            peak = max(peak, sum(map(own_bytes, processes())))
            nodes = cluster.client.cluster_status().nodes
            reserved = max(reserved, *(node.reserved_bytes for node in nodes))
    lent = lending.result()
    assert_allclose([lent.energy, *lent.gradient], [toured.energy, *toured.gradient], 0, 1e-10)
    assert lent.bytes_sent < 0.8 * toured.bytes_sent
    assert 0 < peak <= reserved
