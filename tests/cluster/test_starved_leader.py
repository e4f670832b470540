"""A coordinator that gets no processor time gives no sound machine up, and none gives it up."""

import asyncio
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.protocol import orders
from qshard.wire.channel import connect, listen
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    StandingCluster,
    hold,
    role,
    said,
    train,
    until_step,
)

SECRET = {"key": bytes(32), "label": orders.LABEL, "timeout_s": 50}


@pytest.mark.parametrize("has_failed_link", [False, True])
def test_only_the_silent_machine_is_evicted_after_the_loop_stood_still(has_failed_link):
    timeouts = Timeouts(silence_s=2)

    async def starve():
        membership, channels = Membership(timeouts), {}

        async def serve(channel):
            await membership.serve_agent(await channel.receive(50), channel)

        kind = orders.Hello | orders.Heartbeat
        async with await listen(serve, "127.0.0.1", 0, kind=kind, **SECRET) as server:
            port = server.sockets[0].getsockname()[1]
            for name in "sound", "dead":
                channels[name] = await connect("127.0.0.1", port, kind=orders.Order, **SECRET)
            for name, channel in channels.items():
                channel.post(orders.Hello(name, name, 0, 1, 1, {}, orders.Heartbeat()))
            while len(membership.machines) < 2:
                await membership.await_change(50)
            time.sleep(timeouts.silence_s)  # This is the fault: nothing is read meanwhile.
            channels["sound"].post(orders.Heartbeat())
            if has_failed_link:
                membership.evict_overdue(list(membership.machines.values()))
            else:
                await membership.await_change(50)
            assert list(membership.machines) == ["sound"]

    asyncio.run(starve())


def test_machines_keep_their_ranks_while_their_only_coordinator_stands_still(tmp_path):
    timeouts = replace(LENIENT, silence_s=4)
    with closing(StandingCluster(tmp_path, timeouts=timeouts)) as cluster:
        cluster.start(0, slots=0)
        cluster.start(1, 2, slots=2)
        events = train(cluster.client, "a", ENDLESS, min_ranks=4)
        until_step(events, active_ranks=4)
        ranks = cluster.client.status("a").ranks
        # Its supervisor bears with a process that waits for a core, but not with a stopped one.
        starved = cluster.nodes[0], role(cluster.nodes[0], "coordinator.main")
        for process in starved:
            hold(process)
        time.sleep(2 * timeouts.silence_s)
        for process in reversed(starved):
            process.resume()
        seen = until_step(events, step=cluster.client.status("a").step + 3)
        assert not said(seen, "failed")
        assert cluster.client.status("a").ranks == ranks
