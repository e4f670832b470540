"""Where the coordinators are, in a cluster whose file names none: its store's lease says so."""

import time
from contextlib import suppress

from msgspec import Struct, field

from qshard.cluster.protocol.orders import Endpoint, LeaseMark
from qshard.storage.ledger import LEASE_LOG, DamagedError, FencedError, Ledger, StoreLedger
from qshard.storage.register import Register
from qshard.storage.store.opening import open_store, require_store
from qshard.wire.cluster_file import ClusterFile, Coordinator
from qshard.wire.keys import derive

OTHER_STORE = "the coordinator there does not hold this store's lease, and may use a copy of it"


class LeaseSeats(Struct, frozen=True, kw_only=True):
    """The part of a lease by which nodes and clients find the coordinators."""

    seats: tuple[Endpoint, ...] = field(name="seats", default=())
    """The leader's address, and then those of the standbys that it has appointed."""
    secret_mark: str = field(name="secret_mark", default="")
    """Tells a caller with a wrong secret from one that has reached a stranger at an old address."""
    holder: str = field(name="holder", default="")
    """In a store, the instance of the leader's node."""


class DownOrder(Struct, frozen=True):
    """`cluster down`, left in the store for nodes that have no leader to tell them."""

    stamp: int = field(name="stamp", default=0)
    """It rises with each order. A node obeys none that it found at its start."""
    lease: int = field(name="lease", default=-1)
    """The number of the lease's entry. Any later one voids the order."""


def down_orders(ledger: Ledger) -> Register[DownOrder]:
    """Read the last order. One that is damaged ends nobody."""
    orders = Register(ledger.cluster_log("down"), DownOrder)
    with suppress(DamagedError):
        orders.load()
    return orders


def secret_mark(cluster: ClusterFile) -> str:
    return derive(cluster.key, "seats").hex()[:8]


class SeatFinder:
    """Finds a cluster's coordinators, in its file or else in its store."""

    def __init__(self, cluster: ClusterFile, ledger: StoreLedger | None = None) -> None:
        self.shares_secret = False
        """Whether those that were last found are known to have this file's secret."""
        self.mark = LeaseMark()
        """Of the lease, when it was last read."""
        self._cluster, self._ledger = cluster, ledger
        self._is_checked = False

    def find(self) -> tuple[Coordinator, ...]:
        """List them, a store's leader first. Raises `UnavailableError` if that is out of reach."""
        if not (store := self._cluster.store):
            return self._cluster.coordinators
        ledger = self._ledger = self._ledger or open_store(store, self._cluster.timeouts)
        if not self._is_checked:
            require_store(store, ledger)
            self._is_checked = True
        leases = Register(ledger.cluster_log(LEASE_LOG), LeaseSeats)
        found = leases.load() or LeaseSeats()
        self.mark = LeaseMark(found.holder, leases.number)
        self.shares_secret = found.secret_mark == secret_mark(self._cluster)
        return tuple(Coordinator(*seat) for seat in found.seats)

    def read_mark(self) -> LeaseMark:
        """Read the lease afresh, to show or check that the other end of a line has this store."""
        self.find()
        return self.mark

    def leave_down_order(self) -> None:
        """Have the nodes end that read the lease as it was last found."""
        assert self._ledger
        orders = down_orders(self._ledger)
        stamp = max(
            (orders.value or DownOrder()).stamp + 1, time.time_ns()
        )  # Also after a restore.
        with suppress(FencedError):  # Another client has just left one.
            orders.store(DownOrder(stamp, self.mark.number))
