"""A real client on several machines gets lent psi by itself, within the memory that is reserved."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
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


def test_a_gradient_sends_less_than_on_a_tour_and_has_its_values(problem, params, tmp_path):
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


@pytest.mark.slow
def test_a_run_without_memory_for_its_blocks_goes_on_once_it_is_planned_anew(
    problem, params, tmp_path
):
    toured = make_plan(Problem(*problem), 4)
    least_bytes = Memory(toured, place(toured, 4).ownership, 1).fullest_machine(1) + 4 * MIB
    with closing(StandingCluster(tmp_path)) as cluster:
        cluster.start(0, 1, 2, 3)
        options = {"cluster": cluster.path, "threads": 1, "save_state": "never"}
        first = qshard.train(*problem, params, run="a", steps=1, ranks=4, **options)
        cluster.kill(0, 1, 2, 3)
        cluster.start(0, 1, 2, 3, memory_bytes=least_bytes)
        with pytest.raises(qshard.RefusedError, match="lends psi, so qshard resume --replan"):
            qshard.resume("a", steps=2, **options)
        last = qshard.resume("a", steps=2, replan=True, **options)
    assert (last.step, first.step) == (2, 1)
    assert_allclose(last.energy, qshard.evaluate(*problem, last.params).energy, 0, 1e-10)
