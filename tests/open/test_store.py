"""Open bugs of stores, and of the clusters that live in them."""

import shutil
import signal
from contextlib import closing, suppress

import numpy as np
import pytest

import qshard
from tests.open.marks import expect, open_bug
from tests.open.scenes import submit
from tests.simulation import network
from tests.simulation.nodes import Cluster
from tests.simulation.scenario import _isolated
from tests.simulation.test_cut_off_leader import NO_FAULTS, let_pass
from tests.simulation.test_store import LONGEST_GAP_S, commits_within, seated
from tests.simulation.users import User
from tests.simulation.world import World
from tests.support.clusters import StoreCluster, train
from tests.support.etcd import eventually
from tests.support.losses import HUBBARD


def cut_between(monkeypatch, side):
    """Let no packet pass between these addresses and the others."""
    dial, flush = network.HostProcess.dial, network.End.flush

    def dial_own_side(process, address, *rest, **options):
        is_near = address == network.LOOPBACK or (address in side) == (process.host.address in side)
        return dial(process, address, *rest, **options) if is_near else None

    def flush_to_own_side(end):
        if (end.process.host.address in side) == (end.other.process.host.address in side):
            flush(end)

    monkeypatch.setattr(network.HostProcess, "dial", dial_own_side)
    monkeypatch.setattr(network.End, "flush", flush_to_own_side)


@pytest.mark.parametrize(
    "workers", [5, pytest.param(4, marks=open_bug("store-majority-cannot-replace-cut-off-leader"))]
)
def test_the_workers_replace_three_coordinators_that_are_cut_off(tmp_path, monkeypatch, workers):
    with _isolated(world := World(0)):
        cluster = Cluster(world, str(tmp_path), 0, [0] * 3 + [1] * workers, 1)
        for group in cluster.nodes[:3], cluster.nodes[3:]:
            for node in group:
                node.boot()
            let_pass(world, 20)
        user = User(cluster, NO_FAULTS, None, [], 0)
        user._process.spawn(lambda: submit(user.client, "a", 2))
        let_pass(world, 20)
        assert seated(cluster) == cluster.nodes[:3] and cluster.manifest_of("a").step
        cut_between(monkeypatch, {node.host.address for node in seated(cluster)})
        expect(commits_within(world, cluster, 4 * LONGEST_GAP_S))


@open_bug("store-down-leaves-a-node-that-leads")
@pytest.mark.impatient("silence_s")
def test_down_reaches_a_node_that_was_stalled_or_says_that_it_did_not(tmp_path, arm, timeouts):
    with closing(StoreCluster(tmp_path, str(tmp_path / "store"), timeouts)) as cluster:
        elsewhere = {"slots": 0, "data_folder": str(tmp_path / "others")}
        cluster.start(0, **elsewhere)
        cluster.start(1, **elsewhere)
        leader = cluster.leader()
        cluster.signal(stalled := 1 - leader, signal.SIGSTOP)
        eventually(lambda: cluster._joined() == {f"n{leader}"})
        with suppress(qshard.QshardError):
            qshard.cluster_down(cluster.path)
            cluster.nodes.pop(leader).wait(120)
            cluster.signal(stalled, signal.SIGCONT)
            node = cluster.nodes[stalled]
            outcome = eventually(lambda: cluster._joined() or (node.poll() is not None and "ended"))
            if outcome == "ended":
                del cluster.nodes[stalled]
            expect(outcome == "ended", "it leads a cluster that is down")


@open_bug("spectrum-with-a-lost-page-is-refused")
def test_a_lost_page_leaves_a_spectrum_its_other_operators(tmp_path, cluster):
    (ground,) = qshard.exact(HUBBARD, run=tmp_path / "ground", cluster=cluster)
    where = {"run": tmp_path / "s", "save_state": "never", "cluster": cluster}
    qshard.structure_factor(ground, np.linspace(1, 3, 70), steps=2, **where)
    for page in where["run"].rglob("answers-00000000*"):
        page.write_bytes(b"")
    with pytest.raises(qshard.QshardError, match=r"lost|damaged") as raised:
        qshard.read_spectrum(where["run"], cluster=cluster)
    expect(getattr(raised.value, "result", None), raised.value)


@open_bug("store-unused-old-shard-folder-takes-no-saves")
def test_a_shard_folder_that_an_earlier_release_never_made_takes_saves(standing, tmp_path):
    cluster = standing(shard_folder=str(shards := tmp_path / "shards"))
    shutil.rmtree(shards)  # Its `cluster init` left that to the first save.
    cluster.start(0)
    list(train(cluster.client, "a", 1, save_state="final"))
    expect(any(shards.rglob("*.shard")))
