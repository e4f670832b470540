"""A run goes on with its twin's bits when the files of another run's state are lost."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import qshard
from tests.cluster.test_exact_runs import LATTICE, bits_of
from tests.cluster.test_unread_states import remove_files, repairs, search, started
from tests.support.clusters import descendant, said
from tests.support.etcd import eventually


def trainer(cluster, start):
    """Its runs take every slot, so a repair has room only if they give it up."""
    gates = qshard.CircuitBuilder(12)
    gates.fermionic_double(gates.parameter(), 2, 3, 4, 5)
    problem = gates.build(), LATTICE, [0.1]

    def train(run, steps):
        where = {"ranks": 2, "threads": 1, "cluster": cluster.path}
        found = qshard.train(*problem, start=start, run=run, steps=steps, **where)
        return found.step, found.energy, found.params.tobytes()

    return train


@pytest.mark.parametrize("fault", ["none", "leader", "stop", "join"])
def test_a_run_has_the_lost_state_that_it_starts_from_computed_again(standing, arm, fault):
    cluster = started(standing, 2)
    train = trainer(cluster, search(cluster, "a", 2)[0])
    twin, before = train("twin", 4), bits_of(cluster, "a")
    train("b", 2)
    remove_files(cluster)
    held = arm("rank.request", "pause", request="operate", step=3, rank=0)
    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train, "b", 4)
        eventually(lambda: held.firings or training.done())
        assert cluster.client.status("b").state == "queued"
        if fault == "leader":
            cluster.kill(0)
            cluster.start(0, slots=0)
        elif fault == "stop":
            cluster.client.stop("b")
            assert training.result()[0] == 2
            training = pool.submit(train, "b", 4)
        elif fault == "join":
            cluster.start(3)
            search(cluster, "later")
        if fault != "leader":  # A new leader starts the search on new ranks.
            descendant(held.firings[0].pid).resume()
        assert training.result() == twin
    assert bits_of(cluster, "a") == before and repairs(cluster, "a") == 1
    assert "a state of a, whose files are lost" in said(cluster.client.history("b"), "queued")[0]
