"""A machine that reboots leaves its connections open, and must still hear what others remember."""

import asyncio
from contextlib import closing

from msgspec.structs import replace

from qshard.cluster.coordinator import main
from qshard.cluster.coordinator.witnesses import SupervisorLinks
from qshard.cluster.etcd import witness
from qshard.cluster.etcd.reports import MemberStatus
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.storage.etcd.voters import supervisor_label
from qshard.wire.channel import listen
from tests.support.clusters import QUICK

PATIENT = replace(QUICK, silence_s=8e4)
SEEN = witness.Testimony((3, 500), "ledger", "node n1")


async def reboot_after_first_caller(file, port, label, kind, serve, is_told):
    """That caller's connection stays open and silent. Later ones are served."""
    callers = []

    async def accept(channel):
        callers.append(channel)
        await (serve(channel) if callers[1:] else asyncio.Event().wait())

    where = {"key": file.key, "label": label, "kind": kind, "timeout_s": 60}
    with closing(await listen(accept, "127.0.0.1", port, **where)):
        async with asyncio.timeout(60):
            while not is_told():
                await asyncio.sleep(0.05)


def test_a_worker_testifies_to_a_coordinator_that_has_rebooted(standing, tmp_path):
    cluster = standing(1, "etcd", PATIENT)
    (folder := tmp_path / "nodes/n1").mkdir(parents=True)
    witness.remember(folder / witness.POSITION_FILE, SEEN)
    cluster.start(1, slots=0)
    settings = NodeSettings(cluster=cluster.file, name="n0", instance="", slots=0, coordinator=0)
    rebooted = main.CoordinatorProcess(settings)

    def is_told():
        return SEEN in rebooted._supervisors._testimonies().heard

    port = cluster.file.coordinators[0].port
    serve = rebooted._serve
    asyncio.run(
        reboot_after_first_caller(cluster.file, port, orders.LABEL, main._INCOMING, serve, is_told)
    )


def test_a_coordinator_testifies_to_a_supervisor_that_has_rebooted(standing):
    file, heard = standing(1, "etcd", PATIENT).file, []

    async def serve(channel):
        heard.extend((await channel.receive(60)).heard)
        channel.post(MemberStatus("own", (2, 9), False))

    async def testify():
        worker = orders.KeepAlive(position=SEEN.position, name="n1", ledger=SEEN.ledger)
        linking = asyncio.create_task(SupervisorLinks(file, [worker]).run())
        port, label = file.coordinators[0].etcd_supervisor_port, supervisor_label(0)
        await reboot_after_first_caller(
            file, port, label, witness.Testimonies, serve, lambda: SEEN in heard
        )
        linking.cancel()

    asyncio.run(testify())
