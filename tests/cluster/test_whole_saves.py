"""A commit never names a shard that is already lost, and a machine that leaves hands its own on."""

from concurrent.futures import ThreadPoolExecutor
from shutil import rmtree

import pytest

import qshard
from faultlab.rig.live_files import found_in
from qshard.errors import RefusedError
from tests.cluster.test_checkpoints import lose_with_its_disk
from tests.cluster.test_replacing import Spot
from tests.cluster.test_second_homes import copies_of, has_two_homes, node_of, started
from tests.support.clusters import assert_matches_reference_run, descendant, said, train
from tests.support.etcd import eventually


def stopped(fault):
    """Wait for the rank at which a fault pauses."""
    rank = descendant(eventually(lambda: fault.firings)[0].pid)
    eventually(lambda: rank.status() == "stopped")
    return rank


@pytest.mark.parametrize("steps", [2, 3], ids=["final", "periodic"])
def test_a_training_keeps_its_step_and_saves_again_if_a_new_file_is_lost(standing, arm, steps):
    cluster = started(standing, 3)
    client, options = cluster.client, {"ranks": 2, "min_ranks": 2, "save_state": 1}
    list(train(client, "a", 1, **options))
    held = arm("rank.request", "pause", step=2, rank=0)
    events = train(client, "a", steps, **options)
    rank, writer = stopped(held), held.firings[0].where["node"]
    sending = arm("copy.sending", "hang", node=writer)
    again = arm(
        "rank.request", "damage", request="step", step=2, epoch=held.firings[0].where["epoch"] + 1
    )
    saving = arm("shard.writing", "pause", request="prepare", rank=0)
    rank.resume()
    eventually(lambda: sending.firings)
    lose_with_its_disk(cluster, writer)
    eventually(lambda: client.look_up("a")[1].steps.length >= 2)
    assert client.look_up("a")[1].saved.step == 1 and all(copies_of(cluster, "a"))
    stopped(saving).resume()
    (notice,) = said(list(events), "damaged")
    assert notice.startswith(f"{writer}: a saved file was lost") and not again.firings
    assert client.look_up("a")[1].saved.step == steps and not client.verify("a").problems
    assert_matches_reference_run(client, "a", client.history("a"), planned_ranks=2)


def test_a_machine_with_notice_hands_on_what_the_step_has_saved(standing, arm):
    """It has gone, with its disk, before the step ends."""
    spot = Spot(standing)
    saved = arm("rank.pause_point", "pause", step=2, rank=0, phase="hamiltonian")
    ending = arm("rank.report", "pause", step=2, rank=1, request="step")
    spot.train(2, min_ranks=2)
    rank, leaver = stopped(saved), saved.firings[0].where["node"]
    pausing = arm("handover.order", "damage", order="PauseAt")  # It only counts.
    spot.cluster.nodes[int(leaver[1:])].terminate()
    eventually(lambda: pausing.firings)
    rank.resume()
    assert spot.cluster.nodes.pop(int(leaver[1:])).wait(100) == 0
    rmtree(spot.cluster.folder / "nodes" / leaver)
    stopped(ending).resume()
    seen = [*spot.seen, *spot.events]
    assert said(seen, "handed_over") and not (said(seen, "damaged") or said(seen, "failed"))
    assert has_two_homes(spot.cluster, "a") and not spot.client.verify("a").problems
    assert_matches_reference_run(spot.client, "a", seen, planned_ranks=2)


def test_a_drain_waits_for_the_copies_of_saved_files(standing, arm):
    cluster = started(standing, 4, refuse_s=600)  # Nothing is mended unasked meanwhile.
    list(train(cluster.client, "a", 1, ranks=1))
    holders = [node_of(path) for path in copies_of(cluster, "a")[0]]
    held = arm("copy.writing", "pause")
    with ThreadPoolExecutor(1) as pool:
        draining = pool.submit(qshard.cluster_drain, holders[0], cluster.path)
        eventually(lambda: held.firings or draining.done())
        with pytest.raises(RefusedError, match="still being copied"):
            qshard.cluster_drain(holders[0], cluster.path, timeout=0)
        stopped(held).resume()
        draining.result()
    qshard.cluster_drain(holders[1], cluster.path)
    for name in holders:
        lose_with_its_disk(cluster, name)
    assert has_two_homes(cluster, "a")


def test_a_drain_names_the_runs_whose_files_nobody_could_take(standing, caplog):
    cluster = started(standing, 1)
    list(train(cluster.client, "a", 1, ranks=1))
    qshard.cluster_drain("n1", cluster.path)
    assert "keep the disk of n1" in caplog.text and found_in(cluster.folder, "nodes/n1/**/*.shard")
    assert [node.only_copies for node in cluster.client.cluster_status().nodes] == [(), ("a",)]
