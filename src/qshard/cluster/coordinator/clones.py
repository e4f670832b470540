"""Telling a block-level clone of a ledger from its original, by the shard folder that both use.

The leader notes the number of its lease's entry there. So do its workers, since it may lack the
mount. A ledger that lacks that entry, or has it from another leader, is a copy of one that has
gone on by itself. So it removes no file and takes another token.
"""

import asyncio
import logging
import secrets
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.election import LedgerElection
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.protocol import orders
from qshard.storage.ledger import DamagedError, FencedError, Ledger, UnavailableError
from qshard.storage.register import Register
from qshard.storage.shard_owner import ShardOwner
from qshard.storage.spare_room import has_spare_room
from qshard.wire.cluster_file import Timeouts

_LONGEST_READ_S = 5.0
"""A coordinator whose shard folder hangs must still lead."""
_LEADER_BITS = 62
_KEPT_TERMS = 64

log = logging.getLogger(__name__)


class CloneGuard:
    """Reads and writes the note, in a thread of its own, since the shard folder may hang."""

    def __init__(self, shard_folder: str, timeouts: Timeouts) -> None:
        self._folder, self._timeouts = Path(shard_folder), timeouts
        self._thread, self._leader = ThreadPoolExecutor(1), secrets.randbits(_LEADER_BITS)
        self._clone_notice = (
            f"a later copy of this ledger has used {shard_folder}, and keeps its files there"
        )

    def owner_of(self, ledger: Ledger, inherited: ShardOwner) -> ShardOwner:
        """Find the ledger's marks before leading it. A clone has its original's as `inherited`."""

        def as_leader(owner: ShardOwner) -> ShardOwner:
            lease = max(ledger.cluster_log("leader").entries(), default=-1)
            terms = _terms(ledger).value or ()
            return replace(owner, leader=self._leader, inherited_lease=lease, earlier_terms=terms)

        try:
            owner = _salted(inherited, _salts(ledger).load())
        except DamagedError as error:
            log.warning("leaves the shard files that were saved so far alone: %s", error)
        else:
            # In this order, since another coordinator may still be leading.
            noted = self._noted(owner)
            if not (owner := as_leader(owner)).is_foreign(*noted):
                return owner
            log.warning("%s", self._clone_notice)
        return as_leader(_salted(inherited, _draw_salt(ledger)))

    async def keep_noting(
        self, ledger: Ledger, owner: ShardOwner, election: LedgerElection, membership: Membership
    ) -> NoReturn:
        """Note how far the lease has got. If that shows a clone, end the term with a new token."""
        loop, asked = asyncio.get_running_loop(), dict[Machine, Round]()
        own: asyncio.Future[bool] | None = None
        await self.record_term(ledger, owner, election)
        while True:
            number = election.entry_number
            own = own or loop.run_in_executor(
                self._thread, owner.note_if_mounted, self._folder, number
            )
            workers = (each for each in membership.machines.values() if each.hello.slots)
            if idle := [each for each in workers if each not in asked]:
                worker = idle[number % len(idle)]
                asked[worker] = Round([worker])
                worker.channel.post(orders.NoteLease(asked[worker].ticket, owner, number))
            await asyncio.sleep(self._timeouts.heartbeat_s)
            answers = [
                asked.pop(each).answers[each] for each in [*asked] if not asked[each].awaited
            ]
            is_overtaken = any(answer and answer.problems for answer in answers)
            if own.done():
                is_overtaken |= not own.result()
                own = None
            if is_overtaken:
                await self._part_from_original(ledger, election)

    async def record_term(
        self, ledger: Ledger, owner: ShardOwner, election: LedgerElection
    ) -> None:
        """Name this leader in its ledger, so that no successor takes its notes for a clone's."""
        while True:
            with suppress(UnavailableError):
                if await asyncio.to_thread(_store_term, ledger, owner):
                    # Whoever takes the lease after this write has read the term.
                    return await election.set_queue(election.lease.queue)
            await asyncio.sleep(self._timeouts.heartbeat_s)

    async def _part_from_original(self, ledger: Ledger, election: LedgerElection) -> None:
        with suppress(UnavailableError):
            await election.set_queue(election.lease.queue)  # The note may be a successor's.
            await asyncio.to_thread(_draw_salt, ledger)
            raise FencedError(f"{self._clone_notice}, so another term must begin")

    def _noted(self, owner: ShardOwner) -> tuple[int, int]:
        with suppress(TimeoutError):
            return self._thread.submit(owner.read_note, self._folder).result(_LONGEST_READ_S)
        return -1, 0


def _store_term(ledger: Ledger, owner: ShardOwner) -> bool:
    with suppress(FencedError):
        if has_spare_room(ledger):
            register = _terms(ledger)
            terms = {*(register.value or ()), (owner.inherited_lease, owner.leader)}
            register.store(tuple(sorted(terms)[-_KEPT_TERMS:]))
            return True
    return False


def _terms(ledger: Ledger) -> Register[tuple[tuple[int, int], ...]]:
    """Read the last terms. If the newest entry is damaged, they are forgotten."""
    register = Register(ledger.cluster_log("terms"), tuple[tuple[int, int], ...])
    with suppress(DamagedError):
        register.load()
    if register.number not in register.kept:
        register.kept = {}
    return register


def _salts(ledger: Ledger) -> Register[str]:
    return Register(ledger.cluster_log("owner"), str)


def _draw_salt(ledger: Ledger) -> str:
    salts = _salts(ledger)
    with suppress(DamagedError):
        salts.load()
    salts.store(salt := secrets.token_hex(8))
    return salt


def _salted(owner: ShardOwner, salt: str | None) -> ShardOwner:
    return ShardOwner(codec.content_hash(f"{owner.token} {salt}".encode())[:8]) if salt else owner
