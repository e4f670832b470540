"""Nodes and clients of another release than the leader's are told so, and hold nothing up."""

import os
import re
from itertools import count
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from qshard import __version__
from qshard.cluster.admin.standing import cluster_down
from qshard.cluster.client.leader import Leader, UnreachableError
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Process
from qshard.errors import InputError
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory
from qshard.wire.errors import WireError
from tests.support.clusters import LENIENT, assert_matches_reference_run, train
from tests.support.etcd import eventually

RUN = calls.RunRef("a")
HANGUP = WireError("the other end closed the connection")


def test_a_node_of_another_release_gets_no_work_but_ends_with_the_cluster(
    standing, tmp_path, monkeypatch, capfd
):
    cluster = standing(timeouts=replace(LENIENT, silence_s=600))
    cluster.start(0, slots=4)
    (tmp_path / "sitecustomize.py").write_text("import qshard\nqshard.__version__ = ''\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    cluster.start(1)
    # `readouterr` empties the file, and would lose a line that is written meanwhile.
    eventually(lambda: re.search(b"n1 (is left out|joined)", os.pread(2, 1 << 20, 0)))
    assert "n1 is left out: it runs an earlier release" in capfd.readouterr().err
    assert_matches_reference_run(cluster.client, "a", list(train(cluster.client, "a", 2)))
    assert [node.name for node in cluster.client.cluster_status().nodes] == ["n0"]
    assert cluster.client.snapshot("a").found.release == __version__
    (tmp_path / "nodes/n1/node.lock").unlink()  # As if it were on another machine.
    cluster_down(cluster.path)
    assert cluster.nodes.pop(1).wait(60) == 0


def leader_that_says(replies):
    """Each look at its clock takes a second."""
    coordinators, ledger = (Coordinator("127.0.0.1", 1),), SharedDirectory("")
    file = ClusterFile(data_folder="", coordinators=coordinators, ledger=ledger)
    channel = Mock(receive=Mock(side_effect=replies))
    return Leader(file, clock=Mock(monotonic=count().__next__), dial=lambda *_: channel)


def described_by(release, *later_replies):
    found = calls.Description(None, coordinator=Process("n0", 1), release=release)
    leader = leader_that_says([found, *later_replies])
    leader.ask(calls.Describe(RUN), calls.Description)
    return leader


def test_a_client_names_the_release_of_a_leader_that_hangs_up_on_it():
    leader = described_by("", HANGUP, HANGUP, calls.Done())
    with pytest.raises(InputError, match="an earlier release"):
        leader.ask(calls.Stop(RUN), calls.Done)
    assert isinstance(leader.ask(calls.Stop(RUN), calls.Done), calls.Done)  # It has been upgraded.


@pytest.mark.parametrize(("release", "reply"), [(__version__, HANGUP), ("", calls.Standby())])
def test_a_change_of_leader_is_still_waited_for(release, reply):
    leader = described_by(release, reply, calls.Done())
    assert isinstance(leader.ask(calls.Stop(RUN), calls.Done), calls.Done)


@pytest.mark.xfail(strict=True, raises=UnreachableError, reason="it never learns the release")
def test_a_drain_names_the_release_of_a_leader_that_hangs_up_on_it():
    with pytest.raises(InputError, match="release"):
        leader_that_says(HANGUP).ask(calls.CountDrains(), calls.DrainCount)
