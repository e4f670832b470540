"""A training and a simulation from a stored start keep their bits when ranks and the leader die."""

import qshard
from tests.api.test_origins import EVERY, GATES
from tests.cluster.test_own_training import two_machines  # noqa: F401
from tests.support.clusters import said
from tests.support.losses import HUBBARD, START


def test_runs_from_a_stored_start_survive_their_ranks_and_their_leader(two_machines, arm):  # noqa: F811
    cluster, where = two_machines
    alone = where | {"ranks": 1, "min_ranks": 1}
    given = {"start": qshard.exact(qshard.hubbard(4, u=1.0), run="start", **alone)[0], **where}
    twin = qshard.train(GATES, HUBBARD, START, run="twin", steps=6, **given)
    state = qshard.simulate(GATES, twin.params, amplitudes=EVERY, run="state", **given)
    assert not twin.failures

    term = cluster.client.cluster_status().term
    faults = [
        arm("remap.halfway", "kill", rank=1, step=2, phase="backward"),
        arm("commit.before", "kill", step=3),
        arm("memory.amplitude", "damage", rank=0, step=4, vector="kept-2"),
        arm("rank.report", "kill", rank=0, step=6),
    ]
    hit = qshard.train(GATES, HUBBARD, START, run="hit", steps=6, **given)
    assert all(each.firings for each in faults) and cluster.client.cluster_status().term > term
    assert len(said(cluster.client.history("hit"), "failed")) >= 3
    assert (hit.params.tobytes(), hit.energy) == (twin.params.tobytes(), twin.energy)
    assert (
        len({cluster.client.look_up(name)[1].saved.state.digest for name in ("hit", "twin")}) == 1
    )

    fault = arm("remap.halfway", "kill", rank=0, phase="forward")
    again = qshard.simulate(GATES, twin.params, amplitudes=EVERY, run="again", **given)
    assert fault.firings and again.amplitudes == state.amplitudes
