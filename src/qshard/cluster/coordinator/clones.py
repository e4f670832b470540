"""Telling a block-level clone of a ledger from its original, by the shard folder that both use.

The leader notes the number of its lease's entry there. A ledger whose lease is behind that note is
a copy of one that has gone on by itself, so it takes another token for its shard files.
"""

import asyncio
import logging
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from qshard import codec
from qshard.storage.ledger import DamagedError, Ledger
from qshard.storage.register import Register
from qshard.storage.shard_owner import ShardOwner
from qshard.storage.tally import read_tally, write_tally
from qshard.wire.cluster_file import Timeouts

_LONGEST_READ_S = 5.0
"""A coordinator whose shard folder hangs must still lead."""

log = logging.getLogger(__name__)


class CloneGuard:
    """Reads and writes the note, in a thread of its own, since the shard folder may hang."""

    def __init__(self, shard_folder: str, timeouts: Timeouts) -> None:
        self._folder, self._timeouts = Path(shard_folder), timeouts
        self._thread = ThreadPoolExecutor(1)

    def owner_of(self, ledger: Ledger, inherited: ShardOwner) -> ShardOwner:
        """Find the ledger's marks before leading it. A clone has its original's as `inherited`."""
        salts = Register(ledger.cluster_log("owner"), str)
        try:
            owner = _salted(inherited, salts.load())
        except DamagedError as error:
            log.warning("leaves the shard files that were saved so far alone: %s", error)
        else:
            # In this order, since another coordinator may still be leading.
            if self._noted(owner) <= max(ledger.cluster_log("leader").entries(), default=-1):
                return owner
            log.warning(
                "a later copy of this ledger has used %s, and keeps its files there", self._folder
            )
        salts.store(secrets.token_hex(8))
        return _salted(inherited, salts.value)

    async def keep_noting(self, owner: ShardOwner, lease_number: Callable[[], int]) -> NoReturn:
        """Note how far the lease has got, for as long as this coordinator leads."""
        loop, path = asyncio.get_running_loop(), self._path(owner)
        while True:
            await loop.run_in_executor(self._thread, write_tally, path, lease_number())
            await asyncio.sleep(self._timeouts.heartbeat_s)

    def _noted(self, owner: ShardOwner) -> int:
        with suppress(TimeoutError):
            return self._thread.submit(read_tally, self._path(owner)).result(_LONGEST_READ_S)
        return -1

    def _path(self, owner: ShardOwner) -> Path:
        return self._folder / f".lease-{owner.token}"


def _salted(owner: ShardOwner, salt: str | None) -> ShardOwner:
    return ShardOwner(codec.content_hash(f"{owner.token} {salt}".encode())[:8]) if salt else owner
