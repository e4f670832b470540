"""A Green's function keeps its bits when its ranks and its leader die."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import qshard
from tests.api.test_spectra import CHAIN, bits
from tests.cluster.test_checkpoints import ForcedSave, lose_with_its_disk, went_on
from tests.cluster.test_own_training import two_machines  # noqa: F401
from tests.cluster.test_replacing import Spot
from tests.support.clusters import said
from tests.support.losses import CIRCUIT, HUBBARD, START


@pytest.mark.parametrize("save_state", [None, 2])
def test_a_greens_function_survives_its_ranks_and_its_leader(save_state, two_machines, arm):  # noqa: F811
    cluster, where = two_machines
    state = qshard.exact(CHAIN, run="ground", **where | {"ranks": 1, "min_ranks": 1})[0]
    twin = qshard.greens_function(state, [0, 2], steps=30, run="twin", **where)
    assert not twin.status.failures

    term = cluster.client.cluster_status().term
    faults = [
        arm("shard.writing", "kill", rank=1),
        arm("rank.pause_point", "kill", rank=1, step=2),
        arm("commit.before", "kill", step=3),
        arm("memory.amplitude", "damage", rank=0, step=5, vector="kept-3"),
        arm("commit.after", "kill", step=6),
        arm("rank.report", "kill", rank=0, step=11),
    ]
    hit = qshard.greens_function(state, [0, 2], steps=30, run="hit", save_state=save_state, **where)
    assert all(each.firings for each in faults) and cluster.client.cluster_status().term > term + 1
    assert len(said(cluster.client.history("hit"), "failed")) >= 4
    assert bits(hit) == bits(twin) and hit.status.step == 12
    assert not cluster.client.verify("hit").problems


def test_a_step_that_unseen_damage_has_changed_is_computed_again(two_machines, arm):  # noqa: F811
    cluster, where = two_machines
    state = qshard.exact(CHAIN, run="ground", **where | {"ranks": 1, "min_ranks": 1})[0]
    twin = qshard.structure_factor(state, [1.0], steps=40, run="twin", **where)
    faults = [
        arm("search.applied", "damage", rank=0, step=2),
        arm("rank.report", "kill", rank=0, step=4),
    ]
    hit = qshard.structure_factor(state, [1.0], steps=40, run="hit", **where)
    assert all(each.firings for each in faults) and said(cluster.client.history("hit"), "repaired")
    assert bits(hit) == bits(twin)


def test_a_recurrence_goes_on_from_a_checkpoint_inside_its_step(standing, arm):
    spot = Spot(standing)
    where = {"ranks": 2, "min_ranks": 2, "threads": 1, "cluster": spot.cluster.path}
    given = {"hamiltonian": HUBBARD, "orbitals": [0, 1], "steps": 30, **where}
    twin = qshard.greens_function((CIRCUIT, START), run="twin", **given)
    save = ForcedSave(arm, step=8)
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(qshard.greens_function, (CIRCUIT, START), run="a", **given)
        lose_with_its_disk(spot.cluster, save.make().where["node"])
        assert bits(running.result()) == bits(twin)
    assert went_on(spot.client) == [True] and not spot.client.verify("a").problems
