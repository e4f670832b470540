"""What supervisors say of their members, and asking them for it on their own ports."""

import asyncio
import time
from collections.abc import Mapping
from contextlib import closing, suppress
from typing import TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.sources import Folder
from qshard.storage.etcd.voters import supervisor_label
from qshard.storage.ledger import NOWHERE, HighWaterMark
from qshard.wire.channel import Channel, connect
from qshard.wire.cluster_file import ClusterFile

ASK_S = 2.0
LONGEST_ASK_S = 12.0
"""For a handshake between supervisors that are short of processor time, or more by `connect_s`."""
_MARGIN = 4
_DECAY = 0.9


class StatusQuery(Struct, frozen=True, tag=True):
    """Asks a supervisor for its `MemberStatus`."""

    wants_audit: bool = False
    """Tells it that the members' databases differ."""


class Proposal(Struct, frozen=True):
    """A generation that one supervisor, its founder, has begun, and that does not serve yet."""

    generation: Generation
    tickets: tuple[str, ...]
    """Of the members that may start in it with the identity of a first member."""

    def includes(self, status: "MemberStatus") -> bool:
        """Whether that member has started in the generation, or still may."""
        return status.ticket in self.tickets or status.used_ticket in self.tickets


class MemberStatus(Struct, frozen=True):
    """What a supervisor says of its member."""

    running: bool = False
    is_restarting: bool = False
    """Its etcd has ended, and its supervisor starts it again without making a decision."""
    generation: Generation = Generation()
    high_water: HighWaterMark = field(name="position", default=NOWHERE)
    """Both are those of the files in use."""
    has_served: bool = False
    """It has seen that generation finish its first import."""
    is_intact: bool = False
    """The files in use are the ones that it wrote here, and etcd can run on them."""
    snapshot: int = 0
    """The index of its last snapshot. A member that is further behind is sent the database."""
    is_echo: bool = False
    """Its database came from another member, and has not yet been found like everybody's."""
    is_trusted: bool = True
    """False for such a copy, unless its source was found sound or the ledger went on with it."""
    folders: tuple[Folder, ...] = ()
    """The files in use, unless they are blank, and the sealed ones."""
    addresses: tuple[str, ...] = ()
    """The peer URLs in this supervisor's cluster file."""
    sole_survivor: bool = False
    """An operator has said to go on with the folders that are here and can be read."""
    ticket: str = ""
    """Random, and good for one founding. Under one identity, Raft allows only one empty start."""
    used_ticket: str = ""
    """The one with which it has started as a first member, until it has to decide anew."""
    proposal: Proposal | None = None
    failure: str = ""
    """For people: why etcd last failed, or what else is wrong with it."""
    waiting: str = ""
    """For people: what it waits for, if that takes long, another machine or an operator."""
    is_serving: bool = False
    """It has lately shown that it holds all committed entries."""
    is_known: bool = True
    """False if its supervisor could not look. It then counts as missing, and says only why."""
    former_folder: str = ""
    """For people: where it last served runs, if that speaks against an empty start."""
    is_unused: bool = False
    """Its files are of a ledger that has never had a run."""
    may_found: bool = True
    """It is empty, and has a permit to begin a ledger or needs none."""

    @property
    def state(self) -> str:
        """The member's state, as `cluster status` shows it."""
        if not self.running:
            return "stopped" if self.is_known else "in an unknown state"
        return "running" if self.is_serving else "not serving"


Statuses: TypeAlias = Mapping[int, MemberStatus]
"""Of the members that answer, by their places in the cluster file."""


def folders_of(statuses: Statuses) -> list[Folder]:
    """List every folder that these members' nodes hold."""
    return [
        replace(folder, holder=member)
        for member, status in sorted(statuses.items())
        for folder in status.folders
    ]


async def connect_to_supervisor(
    cluster: ClusterFile, member: int, timeout_s: float = ASK_S
) -> Channel[MemberStatus]:
    """Open a channel on which each `StatusQuery` is answered."""
    coordinator = cluster.coordinators[member]
    return await connect(
        coordinator.host,
        coordinator.etcd_supervisor_port or 0,
        key=cluster.key,
        label=supervisor_label(member),
        kind=MemberStatus,
        timeout_s=timeout_s,
    )


def longest_handshake_s(cluster: ClusterFile) -> float:
    """Give the most time that a handshake may earn. After one decay, it is still `connect_s`."""
    return max(LONGEST_ASK_S, cluster.timeouts.connect_s / _DECAY)


class PatientDialer:
    """Asks supervisors again and again, and waits longer for those that have lately been slow.

    It keeps its connections, since a handshake for each question would starve busy machines.
    Only a finished handshake earns more time, so a dead or paused member earns none.
    """

    def __init__(self) -> None:
        self._timeouts_s: dict[int, float] = {}
        self._probes: dict[int, asyncio.Task[None]] = {}
        self._idle: dict[int, Channel[MemberStatus]] = {}

    async def ask(self, cluster: ClusterFile, member: int, query: StatusQuery) -> MemberStatus:
        """Ask on the kept connection. Redial if it fails, or is slower than a handshake may be."""
        if kept := self._idle.pop(member, None):
            with suppress(OSError):
                return await self._ask_on(kept, member, query, self._timeouts_s.get(member, ASK_S))
        channel = await self.connect(cluster, member)
        return await self._ask_on(channel, member, query, cluster.timeouts.connect_s)

    async def connect(self, cluster: ClusterFile, member: int) -> Channel[MemberStatus]:
        """Open a channel. After a timeout, find out in the background whether it is only slow."""
        self._timeouts_s[member] = max(ASK_S, _DECAY * self._timeouts_s.get(member, 0.0))
        try:
            return await self._timed_connect(cluster, member, self._timeouts_s[member])
        except TimeoutError:
            if member not in self._probes or self._probes[member].done():
                self._probes[member] = asyncio.create_task(self._probe(cluster, member))
            raise

    def reset(self) -> None:
        """Close the kept connections, and go back to the shortest timeout for every member."""
        self._timeouts_s.clear()
        while self._idle:
            self._idle.popitem()[1].close()

    async def _ask_on(
        self, channel: Channel[MemberStatus], member: int, query: StatusQuery, timeout_s: float
    ) -> MemberStatus:
        """Keep a channel only once it has answered, so no late answer passes for a new one."""
        try:
            channel.post(query)
            status = await channel.receive(timeout_s)
        except BaseException:
            channel.close()
            raise
        if self._idle.setdefault(member, channel) is not channel:
            channel.close()
        return status

    async def _probe(self, cluster: ClusterFile, member: int) -> None:
        with suppress(OSError):
            (await self._timed_connect(cluster, member, longest_handshake_s(cluster))).close()

    async def _timed_connect(
        self, cluster: ClusterFile, member: int, timeout_s: float
    ) -> Channel[MemberStatus]:
        began = time.monotonic()
        channel = await connect_to_supervisor(cluster, member, timeout_s)
        earned_s = min(_MARGIN * (time.monotonic() - began), longest_handshake_s(cluster))
        self._timeouts_s[member] = max(earned_s, self._timeouts_s.get(member, 0.0))
        return channel


async def ask_member_statuses(
    cluster: ClusterFile,
    members: list[int],
    wants_audit: bool = False,
    dialer: PatientDialer | None = None,
) -> dict[int, MemberStatus]:
    """The statuses of those that answer. Neither silence nor a closed port shows a stop."""
    statuses: dict[int, MemberStatus] = {}
    query = StatusQuery(wants_audit)

    async def ask_once(member: int) -> MemberStatus:
        with closing(await connect_to_supervisor(cluster, member)) as channel:
            channel.post(query)
            return await channel.receive(cluster.timeouts.connect_s)

    async def ask(member: int) -> None:
        with suppress(OSError):
            status = await (dialer.ask(cluster, member, query) if dialer else ask_once(member))
            if status.is_known:
                statuses[member] = status

    await asyncio.gather(*map(ask, members))
    return statuses
