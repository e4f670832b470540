"""The leader does not grow while a run with large integrals is moved, resumed and grown."""

import numpy as np
import pytest

import qshard
from tests.cluster.test_handovers import GROWING
from tests.cluster.test_peak_memory import own_bytes
from tests.support.clusters import ENDLESS, descendant
from tests.support.etcd import eventually

HYDRONIUM = "O 0 0 0.05; H 0.97 0 -0.2; H -0.45 0.86 -0.25; H -0.5 -0.8 -0.1"
"""It has no symmetry, so its integrals take 6 MiB."""
TURNS, WARM_UP = 200, 20


@pytest.mark.slow
@pytest.mark.timeout(3600)
def test_memory_and_threads_stay_flat_through_drains_resumes_and_rounds(standing):
    cluster = standing()
    cluster.start(0, slots=0)
    cluster.start(1, 2)
    client, sizes = cluster.client, []
    leader = descendant(client.cluster_status().coordinator.pid)
    molecule = qshard.load_molecule(HYDRONIUM, charge=1, basis="aug-cc-pvdz", active_space=(6, 6))
    optimizer = {"name": "adam", "learning_rate": 1e-5}
    method = {"ansatz": GROWING, "optimize_orbitals": True, "optimizer": optimizer, "exact": False}
    where = {"run": "a", "cluster": cluster.path, "ranks": 1, "threads": 1}
    qshard.solve(molecule, steps=ENDLESS, detach=True, **method, **where)

    def advance():
        step = client.status("a").step
        eventually(lambda: client.status("a").step > step)

    for turn in range(TURNS):
        eventually(lambda turn=turn: (client.status("a").round or 0) > turn)
        host = eventually(lambda: client.status("a").ranks)[0].host
        client.drain(host)
        eventually(lambda host=host: any(rank.host != host for rank in client.status("a").ranks))
        advance()
        client.lift(host)
        client.stop("a")
        qshard.resume(detach=True, **where)
        advance()
        sizes.append((own_bytes(leader) / 2**20, leader.num_threads()))
        print(f"turn {turn}: {sizes[-1][0]:.0f} MiB, {sizes[-1][1]} threads")
    early, late = np.array(sizes[WARM_UP : 2 * WARM_UP]), np.array(sizes[-WARM_UP:])
    # A launch holds copies of the integrals for a moment, so the least shows what stays.
    assert (late.min(axis=0) - early.min(axis=0) <= [6, 2]).all(), sizes
