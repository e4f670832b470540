"""Whether a coordinator that an agent has reached belongs to the node's own cluster.

The secret does not show that. A copy of a store has its original's, and names its addresses.
"""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor

from qshard.cluster.protocol.orders import LeaseMark, Welcome
from qshard.cluster.protocol.seats import SeatFinder
from qshard.errors import QshardError
from qshard.wire.cluster_file import ClusterFile

log = logging.getLogger(__name__)


class LeaderCheck:
    """Compares what coordinators say with the node's cluster file, and with its store."""

    def __init__(self, cluster: ClusterFile, finder: SeatFinder | None = None) -> None:
        self._cluster, self._finder = cluster, finder or SeatFinder(cluster)
        self._thread = ThreadPoolExecutor(1)
        """A hung store may take it, but none that looks up a coordinator."""
        self._is_member = False
        """Whether any coordinator has shown that it uses this node's store."""

    async def shares_store(self, shown: LeaseMark) -> bool:
        """Tell whether this node's store has the entry of the lease that a coordinator knows.

        While that does not answer, a node that has joined before goes by what it is told.
        """
        if not self._finder.mark.bears_out(shown):
            limit_s = self._cluster.timeouts.lease_s / 2 if self._is_member else None
            try:
                async with asyncio.timeout(limit_s):
                    await asyncio.get_running_loop().run_in_executor(
                        self._thread, self._read, shown
                    )
            except (QshardError, TimeoutError):
                return self._is_member
        is_shared = self._finder.mark.bears_out(shown)
        self._is_member |= is_shared
        return is_shared

    def has_same_file(self, leader: Welcome) -> bool:
        """Tell whether to follow. Another file may lead to an old ledger, or to other saves."""
        own = self._cluster.etcd_members
        if leader.etcd_members not in ("", own):
            theirs, own = f"etcd's members at {leader.etcd_members}", f"at {own or 'no address'}"
        elif leader.shares_shards not in (None, self._cluster.shares_shards):
            key = "`saves_on_nodes`" if self._cluster.store else "`shard_folder`"
            places = "on the nodes' disks", "in a shared place"
            theirs = f"amplitudes saved {places[bool(leader.shares_shards)]}"
            own = f"{places[self._cluster.shares_shards]}, by its {key}"
        else:
            return True
        log.error(
            "refuses the leader %s, whose cluster file has %s, and this node's %s. Give both the "
            "present file, and restart the one that had another",
            leader.name,
            theirs,
            own,
        )
        return False

    def _read(self, shown: LeaseMark) -> None:
        """Read the lease, unless that was done for another coordinator in the meantime."""
        if not self._finder.mark.bears_out(shown):
            self._finder.read_mark()
