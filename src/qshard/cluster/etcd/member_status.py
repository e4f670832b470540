"""Asking supervisors about their members, on the supervisors' own ports."""

import asyncio
from contextlib import closing, suppress

from qshard.cluster.etcd.reports import MemberStatus
from qshard.cluster.etcd.witness import Testimonies
from qshard.storage.etcd.voters import supervisor_label
from qshard.wire.channel import Channel, connect
from qshard.wire.cluster_file import ClusterFile

ASK_S = 2.0


async def connect_to_supervisor(cluster: ClusterFile, member: int) -> Channel[MemberStatus]:
    """It answers `Testimonies` with its status."""
    coordinator = cluster.coordinators[member]
    return await connect(
        coordinator.host,
        coordinator.etcd_supervisor_port or 0,
        key=cluster.key,
        label=supervisor_label(member),
        kind=MemberStatus,
        timeout_s=ASK_S,
    )


async def ask_member_statuses(
    cluster: ClusterFile, members: list[int], wants_audit: bool = False
) -> dict[int, MemberStatus]:
    """Of those that answer. Neither silence nor a closed port shows that the others are stopped."""
    statuses: dict[int, MemberStatus] = {}

    async def ask(member: int) -> None:
        with suppress(OSError), closing(await connect_to_supervisor(cluster, member)) as channel:
            channel.post(Testimonies(wants_audit=wants_audit))
            if (status := await channel.receive(cluster.timeouts.connect_s)).is_known:
                statuses[member] = status

    await asyncio.gather(*map(ask, members))
    return statuses
