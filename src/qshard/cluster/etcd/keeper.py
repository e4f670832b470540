"""A supervisor's duties towards old folders: founding, importing late ones, and giving them up.

A node gives up a sealed folder only when its own member's files hold a ledger that has imported it.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from qshard.cluster.etcd import advice, rejoin, sources
from qshard.cluster.etcd.auditor import Auditor
from qshard.cluster.etcd.folder_import import FolderImport, ShortfallError
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import Proposal, Statuses, folders_of
from qshard.cluster.etcd.sealed import SealedFolders
from qshard.cluster.etcd.sources import Folder
from qshard.storage.etcd.access import peer_urls
from qshard.storage.etcd.generation_record import GenerationRecord, UnfinishedImportError
from qshard.storage.ledger import HighWaterMark
from qshard.wire.cluster_file import ClusterFile

_POLL_S = 0.1
_LOOK_S = 0.5
_RETRY_S = 2.0
_REREAD_S = 15.0
_LONGEST_RETRY_S = 300.0
_LONG_IMPORT_S = 10.0
"""After this, clients are told what they wait for."""


class FolderKeeper:
    """Coordinator `index`'s. `say` announces news, and returns it as clients are to hear it."""

    def __init__(
        self,
        cluster: ClusterFile,
        index: int,
        folder: Path,
        statuses: Callable[[], Awaitable[Statuses]],
        say: Callable[[str], str],
    ) -> None:
        self._cluster, self._index, self._folder = cluster, index, folder
        self._statuses, self._say = statuses, say
        self._size = len(cluster.coordinators)
        self.sealed = SealedFolders(folder)
        self.proposal: Proposal | None = None
        self.waiting = self.failure = ""
        self._founding: asyncio.Task[None] | None = None
        self._returned: set[tuple[str, HighWaterMark]] = set()

    def propose(self, statuses: Statuses) -> None:
        """Found a generation in the background, until it serves or the members no longer follow."""
        self.withdraw()
        addresses = peer_urls(self._cluster)
        self.proposal = rejoin.new_proposal(statuses, addresses, secrets.token_hex(8))
        self._founding = asyncio.create_task(self._found(self.proposal))

    def withdraw(self) -> None:
        if self._founding:
            self._founding.cancel()
        self.proposal, self._founding, self.waiting = None, None, ""

    async def return_runs(self, mine: Iterable[Folder], record: GenerationRecord) -> None:
        """Give the ledger what it lacks of this node's folders, before the member joins.

        Each gets one try, and nothing is recorded. `keep` repeats it, and reports any failure.
        """
        for folder in mine:
            is_covered, files = folder.is_held_by(record), (folder.generation, folder.high_water)
            if files not in self._returned and (folder.may_mend(record) or not is_covered):
                self._returned.add(files)
                with suppress(Exception), closing(self._attempt(record.generation)) as attempt:
                    await asyncio.to_thread(attempt.add_runs_of, folder, is_covered)

    async def keep(self, disk: MemberDisk, auditor: Auditor) -> NoReturn:
        """Import the sealed folders and then give them up, while the member runs on `disk`."""
        pause_s, record, noted_at = _LOOK_S, None, 0.0
        while True:
            await asyncio.sleep(pause_s)
            try:
                if (noted := disk.record) != record:
                    record, noted_at = noted, time.monotonic()
                if record:
                    await self._give_up_covered(disk, record, auditor, noted_at)
                    await self._import_late(record)
                self.failure, pause_s = "", _LOOK_S
            except Exception as error:  # Nothing else would take up this duty.
                self.failure = self._say(f"keeps an old folder that it could not import: {error}")
                pause_s = min(2 * pause_s, _LONGEST_RETRY_S)

    async def _found(self, proposal: Proposal) -> None:
        importing = asyncio.create_task(self._import_all(proposal))
        long_at = time.monotonic() + _LONG_IMPORT_S
        try:
            with suppress(Exception):  # Without its own status, it counts as missing.
                while rejoin.standing_proposal(await self._statuses(), self._size) == proposal:
                    if time.monotonic() > long_at and not self.waiting:
                        self.waiting = self._say("is importing the ledger into a new generation")
                    await asyncio.sleep(_LOOK_S)
            self.withdraw()
        finally:
            importing.cancel()

    async def _import_all(self, proposal: Proposal) -> None:
        while True:
            try:
                statuses = await self._await_seals(proposal)
                with closing(self._attempt(proposal.generation.token)) as attempt:
                    has_word = rejoin.has_word(statuses)
                    await asyncio.to_thread(attempt.found, _sealed_in(statuses), has_word)
                return None
            except UnfinishedImportError as error:
                self._say(f"gives up the new generation, and another will be founded: {error}")
                return self.withdraw()
            except ShortfallError as error:
                self.waiting = self._say(advice.describe_shortfall(str(error), self._folder))
                await self._await_change(statuses)
            except Exception as error:  # Nothing else would take up this duty.
                self.waiting = self._say(f"could not import the ledger, and tries again: {error}")
                await asyncio.sleep(_RETRY_S)

    async def _await_seals(self, proposal: Proposal) -> Statuses:
        """Wait until enough members answer, and none can add anything to an old generation."""
        long_at = time.monotonic() + _LONG_IMPORT_S
        while True:
            statuses = await self._statuses()
            if obstacle := rejoin.obstacle_to_founding(statuses, self._size):
                way_out = advice.way_out(obstacle, self._cluster, statuses, self._folder)
                self.waiting = self._say(obstacle.value + way_out)
            elif rejoin.have_all_followed(statuses, proposal):
                if time.monotonic() > long_at:
                    self.waiting = ""
                return statuses
            elif time.monotonic() > long_at:
                self.waiting = self._say(advice.describe_laggards(statuses, proposal))
            await asyncio.sleep(_POLL_S)

    async def _await_change(self, before: Statuses) -> None:
        """Wait for an operator's word or other folders, since reading them all again is costly."""
        with suppress(OSError):
            async with asyncio.timeout(_REREAD_S):
                statuses = before
                while _sealed_in(statuses) == _sealed_in(before) and not rejoin.has_word(statuses):
                    await asyncio.sleep(_LOOK_S)
                    statuses = await self._statuses()

    async def _import_late(self, record: GenerationRecord) -> None:
        """Import a generation's folders, if this is the first serving member that holds them."""
        if not sources.uncovered(await asyncio.to_thread(self.sealed.listed), record):
            return
        statuses = await self._statuses()
        serving = {member: status for member, status in statuses.items() if status.is_serving}
        shortfalls = []
        for group in sources.uncovered(_sealed_in(serving), record):
            if group[0].holder == self._index:
                try:
                    with closing(self._attempt(record.generation)) as attempt:
                        await asyncio.to_thread(attempt.add, group, record)
                except ShortfallError as error:
                    shortfalls.append(f"{error}. If you can do without it, move it away")
        if shortfalls:
            raise ShortfallError(". ".join(shortfalls))

    async def _give_up_covered(
        self, disk: MemberDisk, record: GenerationRecord, auditor: Auditor, noted_at: float
    ) -> None:
        """The member's database must first be found like the others', after `record` was noted."""
        for folder in await asyncio.to_thread(self.sealed.covered, disk, record):
            if auditor.sound_at < noted_at:
                auditor.hasten()
                return
            is_kept = folder.is_damaged or folder.generation in record.incomplete
            if folder.may_mend(record):
                with closing(self._attempt(record.generation)) as attempt:
                    mine = replace(folder, holder=self._index)
                    is_kept |= not await asyncio.to_thread(attempt.mend_from, mine)
            if kept := await asyncio.to_thread(self.sealed.give_up, folder, disk, record, is_kept):
                self._say(f"has moved its old files to {kept}")

    def _attempt(self, generation: str) -> FolderImport:
        return FolderImport(self._cluster, self._index, generation, self._say)


def _sealed_in(statuses: Statuses) -> list[Folder]:
    return [folder for folder in folders_of(statuses) if folder.is_sealed]
