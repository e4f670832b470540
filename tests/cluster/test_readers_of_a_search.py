"""The job that makes a finished search's state serves every reader that waits for it."""

import pytest

import qshard
from qshard.cluster.protocol.options import Options
from qshard.cluster.protocol.records import goal_of
from tests.support.clusters import train, until_step


@pytest.fixture
def connection(standing):
    (cluster := standing()).start(0, slots=1)
    with qshard.Connection(cluster.path) as connection:
        qshard.exact("heisenberg 8", run="search", vectors=2, threads=1, cluster=connection)
        yield connection


@pytest.mark.parametrize("command", ["reader", "resume"])
def test_a_later_command_raises_the_priority_of_a_reader_that_has_left(connection, command):
    client = connection.client
    until_step(train(client, "endless", 10**9, ranks=1))
    run = client.look_up("search")[0]
    client.make_states(run, Options()).close()
    assert client.status(run).state == "queued"
    if command == "reader":
        events = client.make_states(run, Options(priority=5))
    else:
        events = client.resume(run, options=Options(priority=5))
    assert goal_of(client.snapshot(run).entry).reader.priority == 5
    list(events)
    assert client.status(run).state == "done"
    assert goal_of(client.snapshot(run).entry).options.priority == 5 * (command == "resume")


def test_a_reader_that_is_refused_leaves_the_search_done(connection):
    with pytest.raises(qshard.RefusedError):
        qshard.analyze(run="search", min_ranks=2, cluster=connection)
    assert qshard.status("search", cluster=connection).state == "done"


@pytest.mark.parametrize("order", [(1, 2), (2, 1)])
def test_a_reader_that_needs_more_ranks_holds_up_no_other(standing, order):
    (cluster := standing()).start(0, slots=2)
    client = cluster.client
    qshard.exact("heisenberg 12", run="search", vectors=2, threads=1, cluster=cluster.path)
    until_step(train(client, "endless", 10**9, ranks=2))
    run = client.look_up("search")[0]
    for least in order:
        client.make_states(run, Options(min_ranks=least)).close()
    assert client.status(run).state == "queued"
    assert goal_of(client.snapshot(run).entry).reader.min_ranks == 1
