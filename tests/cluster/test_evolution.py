"""An evolution keeps its bits when its ranks and its leader die."""

import pytest

import qshard
from tests.api.test_evolution import KINDS, SPIN, bits
from tests.cluster.test_own_training import two_machines  # noqa: F401
from tests.support.clusters import said
from tests.support.losses import HUBBARD


@pytest.mark.parametrize(("kind", "save_state"), [("real", 2), ("imaginary", None), ("steps", 1)])
def test_an_evolution_survives_its_ranks_and_its_leader(kind, save_state, two_machines, arm):  # noqa: F811
    cluster, where = two_machines
    start = qshard.exact(
        qshard.hubbard(4, u=1.0), run="start", **where | {"ranks": 1, "min_ranks": 1}
    )
    given = {"observables": SPIN, **KINDS[kind], **where}
    twin = qshard.evolve(start[0], HUBBARD, run="twin", **given)
    assert not twin.status.failures

    term = cluster.client.cluster_status().term
    faults = [
        arm("rank.pause_point", "kill", rank=1, step=2),
        arm("commit.before", "kill", step=3),
        arm("memory.amplitude", "damage", rank=0, step=4, vector="kept-1"),
        arm("commit.after", "kill", step=4),
        arm("rank.report", "kill", rank=0, step=5),
    ]
    hit = qshard.evolve(start[0], HUBBARD, run="hit", save_state=save_state, **given)
    assert all(each.firings for each in faults) and cluster.client.cluster_status().term > term + 1
    assert len(said(cluster.client.history("hit"), "failed")) >= 3
    assert bits(hit) == bits(twin)
    states = (cluster.client.look_up(name)[1].saved.state.digest for name in ("hit", "twin"))
    assert len({*states}) == 1 and not cluster.client.verify("hit").problems
