"""CASSCF keeps its bits when its ranks and its leader die, in a round and between two."""

import qshard
from tests.api.test_optimized_orbitals import WATER
from tests.cluster.test_own_training import two_machines  # noqa: F401
from tests.support.clusters import said


def test_a_relaxing_search_survives_its_ranks_and_its_leader(two_machines, arm):  # noqa: F811
    cluster, where = two_machines
    molecule = qshard.load_molecule(WATER, basis="6-31g", active_space=(6, 6), irrep="A1")
    given, rows = {"optimize_orbitals": True, "weights": [2, 1], "tolerance": 1e-5, **where}, []
    twin = qshard.exact(molecule, run="twin", on_step=rows.append, **given)
    mean = (2 * twin.energies[0] + twin.energies[1]) / 3
    moves = [row.step for row in rows if abs(row.energy - mean) < 1e-4]  # They give that energy.
    assert not twin.status.failures and len(moves) > 3

    term = cluster.client.cluster_status().term
    faults = [
        arm("memory.orbitals", "damage", step=moves[0]),
        arm("commit.after", "kill", step=moves[0]),
        arm("rank.pause_point", "kill", rank=1, step=moves[1]),
        arm("memory.amplitude", "damage", rank=0, step=moves[1] + 1, vector="kept-2"),
        arm("commit.before", "kill", step=moves[2]),
        arm("rank.report", "kill", rank=0, step=moves[-1]),
    ]
    hit = qshard.exact(molecule, run="hit", save_state=7, **given)
    assert all(each.firings for each in faults) and cluster.client.cluster_status().term > term + 1
    assert len(said(cluster.client.history("hit"), "failed")) >= 4
    assert (hit.energies, hit.applications) == (twin.energies, twin.applications)
    assert hit.mo_coeff.tobytes() == twin.mo_coeff.tobytes()
    assert not cluster.client.verify("hit").problems
