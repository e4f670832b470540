"""What an agent has been told of where the coordinators are, in a cluster with a store."""

import asyncio

from qshard.cluster.protocol.orders import Endpoint, KeepAlive
from qshard.wire import clock
from qshard.wire.cluster_file import Coordinator, Timeouts


class Hearsay:
    """Each coordinator's last word. So an agent reads nothing from the store itself."""

    def __init__(self, own: Coordinator, timeouts: Timeouts) -> None:
        self.seats: tuple[Coordinator, ...] = ()
        """All that any coordinator has named lately, or else the last that were named."""
        self.has_changed = asyncio.Event()
        self._own, self._lasts_s = own, timeouts.lease_s
        self._words: dict[Coordinator, tuple[float, KeepAlive]] = {}

    @property
    def wants_lease(self) -> bool:
        """Whether the node's own coordinator should read the lease.

        It should if it is named, or if nobody is heard who leads or would take over.
        """
        words = self._recent().values()
        return self._own in self.seats or not any(word.is_on_duty for _, word in words)

    def hear(self, teller: Coordinator, word: KeepAlive) -> None:
        self._words = self._recent() | {teller: (clock.now(), word)}
        named: dict[Endpoint, None] = {}
        for _, each in self._words.values():
            named |= dict.fromkeys(each.seats)
        if named and (seats := tuple(Coordinator(*seat) for seat in named)) != self.seats:
            self.seats = seats
            self.has_changed.set()

    def forget(self, teller: Coordinator) -> None:
        self._words.pop(teller, None)

    def _recent(self) -> dict[Coordinator, tuple[float, KeepAlive]]:
        since = clock.now() - self._lasts_s
        return {teller: said for teller, said in self._words.items() if said[0] > since}
