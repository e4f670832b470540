"""A real client keeps the bits of lent psi on machines of any size."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import Planner
from qshard.forecast.memory import MIB, Memory
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.cluster.test_peak_memory import own_bytes
from tests.compiler.pinned import ladder
from tests.support.clusters import StandingCluster
from tests.support.operators import random_molecule
from tests.support.process_tree import Descendants


@pytest.fixture(scope="module")
def problem():
    return ladder(24, 1).build(), jordan_wigner(random_molecule(np.random.default_rng(1), 12))


@pytest.fixture
def params(problem):
    return np.random.default_rng(2).normal(size=len(problem[0].parameters))


def test_several_machines_have_the_bits_of_one_within_their_memory(problem, params, tmp_path):
    options = {"gradient": True, "ranks": 4, "threads": 1, "spare_memory_gib": 1}
    alone = qshard.evaluate(*problem, params, **options)
    toured = qshard.evaluate(*problem, params, gradient=True, ranks=4, threads=1, transport="tcp")
    with closing(StandingCluster(tmp_path)) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.start(0, 1, 2, 3)
        lending = pool.submit(qshard.evaluate, *problem, params, cluster=cluster.path, **options)
        processes, peak, reserved = Descendants(cluster.nodes[3]), 0, 0
        while not wait([lending], 0.05).done:
            peak = max(peak, sum(map(own_bytes, processes())))
            nodes = cluster.client.cluster_status().nodes
            reserved = max(reserved, *(node.reserved_bytes for node in nodes))
    lent = lending.result()
    assert (lent.energy, lent.gradient.tobytes()) == (alone.energy, alone.gradient.tobytes())
    assert_allclose([lent.energy, *lent.gradient], [toured.energy, *toured.gradient], 0, 1e-10)
    assert lent.bytes_sent < 0.8 * toured.bytes_sent
    assert 0 < peak <= reserved


def test_a_run_moves_to_smaller_machines_with_the_same_bits(problem, params, tmp_path):
    """They hold a tour in place and no more: first as many machines, and then twice as many."""
    planner = Planner(Problem(*problem)).with_spare(1 << 27)
    toured = planner.plan_like(planner.plan(4).shape)
    assert planner.plan(4).lends_psi and not toured.lends_psi
    options = {"threads": 1, "save_state": "never", "spare_memory_gib": 1}
    wanted = qshard.train(*problem, params, run=tmp_path / "twin", steps=3, ranks=4, **options)
    with closing(StandingCluster(tmp_path)) as cluster:
        cluster.start(0, 1, 2, 3)
        qshard.train(*problem, params, run="a", steps=1, ranks=4, cluster=cluster.path, **options)
        for steps, ranks in (2, 4), (3, 8):
            need = Memory(toured, place(toured, ranks).ownership, 1).fullest_machine(1)
            cluster.kill(0, 1, 2, 3)
            cluster.start(*range(ranks), memory_bytes=need + 4 * MIB)
            last = qshard.resume("a", steps=steps, ranks=ranks, cluster=cluster.path, **options)
    assert (last.step, last.energy) == (3, wanted.energy)
    assert last.params.tobytes() == wanted.params.tobytes()
