"""Large orders pass from machine to machine, and a machine that fails at that costs only time."""

import asyncio
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.node.relay import Relay
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.wire.channel import listen
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory
from tests.support.clusters import QUICK, assert_matches_reference_run, said, train
from tests.support.idle_clock import run_on_idle_clock

HOST = "127.0.0.1"
FILE = ClusterFile(
    data_folder="", coordinators=(Coordinator(HOST, 1),), ledger=SharedDirectory(""), timeouts=QUICK
)
LOAD = orders.Load("hash", bytes(range(256)) * 400, job="job")


def run_with_ports(main):
    """An agent's port closes with its process. Here it would admit callers while the loop ends."""

    async def run_and_close():
        loop, servers = asyncio.get_running_loop(), ExitStack()
        create_server = loop.create_server

        async def create_and_note(*arguments, **options):
            return servers.enter_context(closing(await create_server(*arguments, **options)))

        loop.create_server = create_and_note
        with servers:
            await main

    run_on_idle_clock(run_and_close())


class Tree:
    """A leader and machines in one event loop. Only the connections for large orders are real."""

    def __init__(self):
        self.leader, self.served, self.posted_bytes = Membership(QUICK), 0, 0
        self.machines, self.relays, self.obeyed = [], [], []

    async def start(self, count):
        async def serve(channel):
            self.served += 1
            await self.leader.large_orders.serve(channel, await channel.receive(30))

        settings = {"key": FILE.key, "label": orders.LABEL, "kind": orders.Relayed, "timeout_s": 30}
        self.endpoint = HOST, (await listen(serve, HOST, 0, **settings)).sockets[0].getsockname()[1]
        for number in range(count):
            node = NodeSettings(cluster=FILE, name="", instance="", slots=1, coordinator=None)
            self.obeyed.append([])
            self.relays.append(relay := Relay(node, self.obeyed[-1].append))
            await relay.open_port()
            hello = orders.Hello(f"m{number}", "", 0, 1, 1, {}, orders.Heartbeat())
            line = SimpleNamespace(post=lambda order, relay=relay: self._post(relay, order))
            self.machines.append(Machine(replace(hello, relay=(HOST, relay.port)), line))
        return self

    def _post(self, relay, order):
        encoded = order if isinstance(order, bytes) else codec.encode(order)
        self.posted_bytes += len(encoded)
        relay.take(codec.decode(encoded, orders.Order), self.endpoint)

    async def until_each_obeyed(self, count):
        async with asyncio.timeout(120):
            while min(map(len, self.obeyed)) < count:
                await asyncio.sleep(0.01)
        return [[codec.encode(order) for order in each] for each in self.obeyed]


def test_the_leader_sends_two_copies_and_later_orders_wait_their_turn():
    async def main():
        tree = await Tree().start(30)
        opening = orders.Open(1, bytes(9000), 0, 0, job="job")
        work = orders.LimitThreads(3, job="job")
        tree.leader.upload("job", LOAD, tree.machines)
        counts = {each: {"count": number} for number, each in enumerate(tree.machines)}
        tree.leader.broadcast(opening, tree.machines, counts)
        tree.leader.broadcast(work, tree.machines)
        for number, obeyed in enumerate(await tree.until_each_obeyed(3)):
            assert obeyed == [*map(codec.encode, (LOAD, replace(opening, count=number), work))]
        assert tree.served == 4 and tree.posted_bytes < 30 * 500

    run_with_ports(main())


@pytest.mark.parametrize("fault", ["closed port", "never told", "damaged copy"])
def test_the_leader_stands_in_for_a_machine_that_fails_to_pass_an_order_on(fault):
    async def main():
        tree = await Tree().start(8)
        first, store = tree.machines[0], tree.relays[0]._store
        if fault == "closed port":
            first.hello = replace(first.hello, relay=(HOST, 1))
        elif fault == "never told":
            store.keep = lambda *_: None
        else:
            keep = store.keep
            store.keep = lambda order, data: keep(order, data and data[:-1] + b"x")
        tree.leader.upload("job", LOAD, tree.machines)
        assert await tree.until_each_obeyed(1) == [[codec.encode(LOAD)]] * 8
        assert tree.served == 2 + 4

    run_with_ports(main())


def test_a_halt_overtakes_the_orders_that_it_ends_but_the_plan_still_comes():
    async def main():
        tree = await Tree().start(3)
        halt, after = orders.Halt(job="job"), orders.LimitThreads(3, job="job")
        tree.leader.upload("job", LOAD, tree.machines)
        for order in orders.Open(1, bytes(99_000), 1, 1, job="job"), halt, after:
            tree.leader.broadcast(order, tree.machines)
        assert await tree.until_each_obeyed(3) == [[*map(codec.encode, (halt, LOAD, after))]] * 3

    run_with_ports(main())


def test_an_order_of_a_lost_leader_is_never_obeyed():
    async def main():
        tree = await Tree().start(3)
        tree.leader.upload("job", LOAD, tree.machines)
        for relay in tree.relays:
            relay.drop_all()
        tree.leader.upload("other", other := replace(LOAD, job="other"), tree.machines)
        await tree.until_each_obeyed(1)
        await asyncio.gather(*(each for each in asyncio.all_tasks() if "_fetch" in repr(each)))
        assert await tree.until_each_obeyed(1) == [[codec.encode(other)]] * 3

    run_with_ports(main())


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.impatient("silence_s")
def test_a_run_keeps_its_bits_when_a_machine_fails_while_it_passes_the_plan_on(
    standing, arm, action
):
    cluster = standing()
    cluster.start(0, slots=0)
    cluster.start(*range(1, 9))
    fault = arm("relay.sending", action, from_agent=1)
    events = list(train(cluster.client, "run", 3, ranks=8, min_ranks=4))
    assert len(fault.firings) == 1 and not said(events, "adopted")
    assert_matches_reference_run(cluster.client, "run", events, planned_ranks=8)


def test_a_large_order_is_kept_until_its_machines_have_answered():
    async def main():
        tree = await Tree().start(2)
        rounds = [Round([machine], "job") for machine in tree.machines]
        sent = [orders.Open(each.ticket, bytes(70_000), 0, 0, job="job") for each in rounds]
        for order, machine in zip(sent, tree.machines, strict=True):
            tree.leader.broadcast(order, [machine])
        assert await tree.until_each_obeyed(1) == [[codec.encode(order)] for order in sent]
        for round_, machine in zip(rounds, tree.machines, strict=True):
            round_.hear(machine, orders.Opened(round_.ticket, b""))
        tree.leader.broadcast(replace(sent[0], ticket=1), tree.machines)
        assert len(tree.leader.large_orders._orders["job", "Open"]) == 1

    run_with_ports(main())
