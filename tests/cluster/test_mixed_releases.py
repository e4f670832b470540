"""Nodes and clients of another release than the leader's are told so, and hold nothing up."""

from contextlib import closing
from itertools import count
from ssl import SSLEOFError
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from qshard import __version__
from qshard.cluster.admin.standing import cluster_down
from qshard.cluster.client import Client, live
from qshard.cluster.client.leader import Leader, dial
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Process
from qshard.errors import InputError, QshardError
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory
from qshard.wire.errors import WireError
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    assert_matches_reference_run,
    logged,
    said,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually

RUN = calls.RunRef("a")
HANGUP = WireError("the other end closed the connection")


def test_a_node_of_another_release_gets_no_work_but_ends_with_the_cluster(
    standing, tmp_path, monkeypatch, capfd
):
    cluster = standing(timeouts=replace(LENIENT, silence_s=600))
    cluster.start(0, slots=4)
    (tmp_path / "sitecustomize.py").write_text("import qshard\nqshard.__version__ = ''\n")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        cluster.launch(1)
    eventually(lambda: logged("n1 (is left out|joined)"))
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


def reply_to(cluster, *messages):
    with closing(dial(cluster.file, cluster.file.coordinators[0])) as channel:
        for message in messages:
            channel.send(message, 60)
        return channel.receive(60)


def test_a_leader_obeys_no_client_of_another_release(standing, monkeypatch):
    cluster = standing()
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1))
    remark = calls.Remark(RUN, "from an old client" * 500_000)
    for opening in [], [calls.PositionReport()]:
        refusal = reply_to(cluster, *opening, remark)
        assert isinstance(refusal, calls.Error) and refusal.exit_code == InputError.exit_code
        assert f"runs qshard {__version__}, and this client 0.4.0 or earlier" in refusal.message
    assert "client 9.0" in reply_to(cluster, calls.Greeting("9.0"), {"type": "Later"}).message
    with monkeypatch.context() as patch, Client(cluster.path) as client:
        patch.setattr("qshard.cluster.client.leader.__version__", "9.0")
        for _ in "a new line", "the line that was refused":
            with pytest.raises(InputError, match=f"{__version__}, and this client 9.0"):
                list(train(client, "a", 2))
    history = cluster.client.history("a")
    assert len(steps_in(history)) == 1 and not said(history, "yardstick")
    reply_to(cluster, orders.Shutdown())
    assert cluster.nodes.pop(0).wait(60) == 0


@pytest.mark.parametrize("call", [calls.Stop(RUN), calls.CountDrains(), calls.ListQueue()])
@pytest.mark.parametrize("hangup", [HANGUP, ConnectionResetError(), SSLEOFError()])
@pytest.mark.parametrize(("release", "named"), [("0.4.0", "0.4.0"), ("", "0.2.0 or earlier")])
def test_a_client_names_the_release_of_a_leader_that_hangs_up_on_it(call, hangup, release, named):
    found = calls.Description(None, coordinator=Process("n0", 1), release=release)
    leader = leader_that_says([hangup, orders.KeepAlive(), found, calls.Done()])
    with pytest.raises(InputError, match=f"qshard {named}, and this client {__version__}"):
        leader.ask(call, calls.Done)
    assert isinstance(leader.ask(call, calls.Done), calls.Done)  # It has been upgraded.


@pytest.mark.parametrize("reply", [HANGUP, calls.Standby(), calls.Error("no greeting", 2)])
def test_a_change_of_leader_is_still_waited_for(reply):
    leader = leader_that_says([HANGUP, reply, calls.Done()])
    assert isinstance(leader.ask(calls.Stop(RUN), calls.Done), calls.Done)


def test_a_local_command_of_an_earlier_release_is_named_and_can_be_stopped(tmp_path, monkeypatch):
    """A coordinator that knows no greeting stands in for it."""
    with Client() as earlier, Client() as client:
        until_step(events := train(earlier, run := str(tmp_path / "run"), ENDLESS, ranks=1))
        found = calls.Description(None, coordinator=Process("n0", 1), release="0.4.0")
        monkeypatch.setattr(live, "_leader_of", lambda _: leader_that_says([HANGUP, found]))
        with pytest.raises(InputError, match=r"a command of an earlier release .* qshard stop"):
            client.status(run)
        client.stop(run)
        with pytest.raises(QshardError, match="another coordinator has"):
            list(events)
