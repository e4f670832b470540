"""A simulation goes on from the state that it saved on the nodes' own disks."""

import numpy as np
import pytest

from qshard.cluster.protocol.options import Options
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from tests.support.clusters import said, small_problem


def simulate(cluster, run, ranks=2):
    problem, params = small_problem()
    request, heard = Prepare(params, queries=(Amplitudes(np.array([0, 5, 1023])),)), []
    options = Options(ranks=ranks, min_ranks=ranks, threads=1)
    result = cluster.client.simulate(run, problem, request, options, heard.append)
    return result.outcome.answers[0].amplitudes.tobytes(), heard


def test_a_spare_does_not_take_the_place_of_a_rank_that_was_killed(standing, arm):
    cluster = standing()
    cluster.start(0, 1, 2)
    whole, _ = simulate(cluster, "run")
    fault = arm("rank.request", "kill", rank=0)
    found, heard = simulate(cluster, "run")
    assert fault.firings and len(said(heard, "started")) == 2
    assert found == whole and not said(heard, "damaged")


def test_ranks_return_to_their_files_though_the_nodes_joined_in_another_order(standing):
    cluster = standing()
    cluster.start(0, slots=0)
    for index in 1, 2:
        cluster.start(index)
    whole, _ = simulate(cluster, "run")
    cluster.kill(1, 2)
    for index in 3, 2, 1:
        cluster.start(index)
    found, heard = simulate(cluster, "run")
    assert found == whole and not said(heard, "damaged")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rank reads shard files only from its own node"
)
def test_another_rank_count_goes_on_from_the_saved_state(standing):
    cluster = standing()
    cluster.start(0, 1)
    whole, _ = simulate(cluster, "run")
    found, heard = simulate(cluster, "run", ranks=1)
    assert found == whole and not said(heard, "damaged")
