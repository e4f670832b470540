"""A coordinator's links to the supervisors of the cluster's own etcd."""

import asyncio
import logging
from contextlib import closing

from qshard.cluster.coordinator.witnesses import Witnesses
from qshard.cluster.etcd.advice import describe_trouble
from qshard.cluster.etcd.member_status import (
    MemberStatus,
    StatusQuery,
    connect_to_supervisor,
    folders_of,
)
from qshard.wire.cluster_file import ClusterFile

log = logging.getLogger(__name__)


class SupervisorLinks:
    """Asks for each member's status at every heartbeat, so that clients can be told of it."""

    def __init__(self, cluster: ClusterFile, witnesses: Witnesses) -> None:
        self._cluster, self._witnesses = cluster, witnesses
        self._statuses: dict[int, MemberStatus] = {}
        self._warning = ""

    @property
    def trouble(self) -> str:
        return ". ".join(filter(None, [describe_trouble(self._statuses), self._warning]))

    @property
    def members(self) -> dict[str, str]:
        """The state of each member, by its address."""
        states = {number: status.state for number, status in self._statuses.items()}
        return {
            f"{member.host}:{member.etcd_client_port}": states.get(number, "unreachable")
            for number, member in enumerate(self._cluster.members)
        }

    async def run(self) -> None:
        await asyncio.gather(*map(self._keep_linked, range(len(self._cluster.coordinators))))

    async def _keep_linked(self, member: int) -> None:
        timeouts = self._cluster.timeouts
        while True:
            try:
                with closing(await connect_to_supervisor(self._cluster, member)) as channel:
                    while True:
                        channel.post(StatusQuery())
                        self._statuses[member] = await channel.receive(timeouts.silence_s)
                        self._review_warning()
                        await asyncio.sleep(timeouts.heartbeat_s)
            except OSError:
                self._statuses.pop(member, None)
                self._review_warning()
            await asyncio.sleep(timeouts.heartbeat_s)

    def _review_warning(self) -> None:
        """Say beforehand what the members would lose if they were told to wait no longer."""
        statuses, warning = self._statuses.values(), ""
        is_stuck = any(status.waiting for status in statuses)
        is_stuck &= not any(status.is_serving for status in statuses)
        if is_stuck and (names := self._witnesses.objection_to(folders_of(self._statuses))):
            warning = self._witnesses.advice(names)
        if warning not in ("", self._warning):
            log.warning("%s", warning)
        self._warning = warning
