"""When a running member's database is compared with the others', and what follows."""

import asyncio
import random
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from qshard.cluster.etcd.audit import AuditResult, audit, is_in_step
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import Statuses, ask_member_statuses
from qshard.cluster.etcd.rejoin import majority
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import ClusterFile

_FIRST_LOOK_S = 0.2
_LOOK_S = 1.0
_AUDIT_S = 3600.0
_DISPUTED_S = 3.0


class Auditor:
    """Of member `index`. `say` announces news, and returns it as clients are to hear it."""

    def __init__(
        self, cluster: ClusterFile, index: int, client: EtcdClient, say: Callable[[str], str]
    ) -> None:
        self._cluster, self._index, self._client, self._say = cluster, index, client, say
        self._others = [member for member in range(len(cluster.coordinators)) if member != index]
        self._size = len(cluster.coordinators)
        self.due_at = 0.0
        self.sound_at = 0.0
        """When the last comparison began that found the database like the majority's."""
        self.dispute = ""

    async def await_rejection(self, disk: MemberDisk, on_passing: Callable[[], None]) -> str:
        """Audit once the generation serves, and then now and then. Returns why the files fail."""
        self.due_at = 0.0
        try:
            while True:
                await asyncio.sleep(_LOOK_S if self.due_at else _FIRST_LOOK_S)
                with suppress(UnavailableError):
                    if disk.record and (flaw := await self._look(disk, on_passing)):
                        disk.disown()
                        return f"is stopped, since {flaw}"
        finally:
            self.dispute = ""

    def hasten(self) -> None:
        """Compare at the next look. A dispute has a short pause of its own."""
        if not self.dispute:
            self.due_at = min(self.due_at, time.monotonic())

    async def doubt_about(self, sources: Statuses, voters: int, at_stake: Path | None) -> str:
        """Why this member must not copy one of their databases, and then vouch for its damage.

        `at_stake` is its folder, if the copy would overwrite a database that may be the sound one.
        """
        first, *others = sources
        needed = max(len(sources), majority(voters))
        if await audit(self._client, first, others, needed) is not AuditResult.SOUND:
            await ask_member_statuses(self._cluster, self._others, wants_audit=True)
            return (
                f"the databases of members {sorted(sources)} differ. If none is outvoted, see the "
                "manual's page on etcd, under damaged databases"
            )
        if at_stake and sum(one.is_trusted for one in sources.values()) < min(2, len(sources)):
            return (
                f"it would have to give up its database for that of members {sorted(sources)}, "
                f"who agree only because one has copied another. To trust theirs, move {at_stake} "
                "away. To choose, see the manual's page on etcd, under damaged databases"
            )
        return ""

    async def _look(self, disk: MemberDisk, on_passing: Callable[[], None]) -> str:
        needed = majority(self._size)
        if not await self._is_like_all(disk):
            return _reject_copy(disk)
        if (error := disk.log.read_error) and len(await self._originals()) >= needed:
            return f"it cannot read its log: {error}"
        if time.monotonic() < self.due_at and await self._is_in_step():
            return ""
        began = time.monotonic()
        verdict = await audit(self._client, self._index, self._others, needed)
        if verdict is AuditResult.OUTVOTED and len(await self._originals()) >= needed:
            return "its database differs from those of the majority"
        copy = await asyncio.to_thread(disk.unchecked_copy)
        if copy and verdict is not AuditResult.SOUND:
            return _reject_copy(disk)
        on_passing()
        self.dispute, pause_s = "", _AUDIT_S
        if verdict is AuditResult.SOUND:
            self.sound_at = began
        else:
            news = "has a database that differs from another's, and neither is outvoted"
            self.dispute, pause_s = self._say(news), _DISPUTED_S
        self.due_at = time.monotonic() + pause_s
        return ""

    async def _is_in_step(self) -> bool:
        if self.dispute or not self._others:
            return True
        other = random.choice(self._others)
        return await asyncio.to_thread(is_in_step, self._client, self._index, other)

    async def _is_like_all(self, disk: MemberDisk) -> bool:
        """A database that came from the leader breaks no tie. False if it is part of one.

        It must be like those of all members, or of a majority that are no such copies.
        """
        with suppress(UnavailableError, OSError):
            if index := await asyncio.to_thread(disk.unchecked_copy):
                others, needed = await self._originals(), 1 + majority(self._size)
                if 1 + len(others) < needed:
                    others, needed = self._others, self._size
                if await audit(self._client, self._index, others, needed) is not AuditResult.SOUND:
                    return False
                await asyncio.to_thread(disk.note_checked, index)
        return True

    async def _originals(self) -> list[int]:
        """The other members that run, on databases that are no unchecked copies."""
        statuses = await ask_member_statuses(self._cluster, self._others)
        return [member for member, one in statuses.items() if one.running and not one.is_echo]


def _reject_copy(disk: MemberDisk) -> str:
    disk.mark_copy("rejected")
    return "it has copied a database that another disputes"
