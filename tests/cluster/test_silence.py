"""The evidence that tells a dead machine from a congested network."""

import asyncio
import math

import pytest

from qshard.cluster.coordinator.membership import Membership, Round
from qshard.cluster.coordinator.silence import Silence
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.peer_figures import pack_figures
from qshard.wire import clock
from qshard.wire.channel import connect, listen
from qshard.wire.cluster_file import Timeouts
from tests.support.idle_clock import run_on_idle_clock

NEVER = math.inf
SECRET = {"key": bytes(32), "label": orders.LABEL, "timeout_s": 50}
DEAD = Silence(12, 12, 12, round_trip_s=0.001, is_widespread=False, work_s=50)


@pytest.mark.parametrize(
    ("changes", "is_fatal"),
    [
        ({}, True),
        ({"work_s": 3600}, True),
        ({"at_coordinators_s": NEVER, "at_peers_s": NEVER}, True),
        ({"at_leader_s": 11.9}, False),
        ({"at_leader_s": 8, "work_s": 0.1}, True),
        ({"at_leader_s": 7.9, "work_s": 0.1}, False),
        ({"at_leader_s": 100, "at_peers_s": 7, "work_s": 0}, False),
        ({"at_leader_s": 120, "at_peers_s": 1}, True),
        ({"at_leader_s": 49, "at_coordinators_s": 1, "at_peers_s": NEVER}, False),
        ({"at_leader_s": 50, "at_coordinators_s": 1, "at_peers_s": NEVER}, True),
        ({"at_coordinators_s": 1, "work_s": 0.1}, True),
        ({"round_trip_s": 1.5}, False),
        ({"round_trip_s": 1.2}, True),
        ({"round_trip_s": 1.5, "work_s": 0.1}, True),
        ({"is_widespread": True}, False),
        ({"at_leader_s": 8, "do_machines_vanish": True}, True),
        ({"at_leader_s": 7.9, "do_machines_vanish": True}, False),
        ({"at_coordinators_s": 1, "do_machines_vanish": True}, False),
        ({"is_widespread": True, "do_machines_vanish": True}, False),
        ({"is_widespread": True, "work_s": 8}, True),
    ],
)
def test_the_verdict(changes, is_fatal):
    assert DEAD._replace(**changes).is_fatal(8) == is_fatal


@pytest.mark.parametrize("witness", ["peer", "standby", None])
def test_a_silent_machine_stays_in_a_long_step_for_as_long_as_another_hears_it(witness):
    timeouts = Timeouts(heartbeat_s=0.05, silence_s=0.5)
    membership = None

    async def serve(channel):
        await membership.serve_agent(await channel.receive(50), channel)

    async def join(port, name):
        channel = await connect("127.0.0.1", port, kind=orders.Order, **SECRET)
        channel.post(orders.Hello(name, name, 0, 1, 1, {}, orders.Heartbeat()))
        while name not in membership.machines:
            await asyncio.sleep(0.01)
        return channel

    async def beat(channel, heard, until):
        activity = orders.JobActivity(
            peer_silences=pack_figures([1], [0]) if heard == "peer" else b""
        )
        silences = {"b": 0.0} if heard == "standby" else {}
        while not until():
            channel.post(orders.Heartbeat(jobs={"job": activity}, standby_silences=silences))
            await asyncio.sleep(timeouts.heartbeat_s)

    async def fall_silent():
        nonlocal membership
        membership = Membership(timeouts)
        kind = orders.Hello | orders.Heartbeat
        async with await listen(serve, "127.0.0.1", 0, kind=kind, **SECRET) as server:
            port = server.sockets[0].getsockname()[1]
            channels = [await join(port, name) for name in "ab"]
            step = membership.in_flight["job"] = Round(membership.machines.values(), "job")
            step.began_at -= 100
            end = clock.now() + 6 * timeouts.silence_s
            await beat(channels[0], witness, lambda: clock.now() > end or not witness)
            assert not step.failures
            await asyncio.wait_for(beat(channels[0], None, lambda: step.failures), 50)
            assert [machine.name for machine, _ in step.failures] == ["b"]

    run_on_idle_clock(fall_silent())
