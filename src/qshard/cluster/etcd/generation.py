"""Generations of a ledger. Each is one etcd cluster, founded at a start without a quorum.

A generation has fixed addresses, a Raft log of its own and its own peer certificates. So no old
folder ever runs beside it, and what such a folder holds comes in only by an import.
"""

from collections.abc import Iterable

from msgspec import Struct, field

from qshard.storage.ledger import HighWaterMark
from qshard.wire.keys import derive


class Generation(Struct, frozen=True, forbid_unknown_fields=True):
    """The label of a member's files. The default is that of the first releases, which had none."""

    number: int = field(name="number", default=0)
    """One more than the highest that its founders knew."""
    token: str = field(name="token", default="")
    """Its random name."""
    past: tuple[tuple[str, HighWaterMark], ...] = field(name="past", default=())
    """Up to 0.3.0, generations shared a log. These are the earlier ones' tokens and ends."""
    past_numbers: tuple[int, ...] = field(name="past_numbers", default=())
    """Written up to 0.3.0, and not used."""
    ledger: str = field(name="ledger", default="")
    """The ledger's identity, which is drawn at its first start."""
    addresses: tuple[str, ...] = field(name="addresses", default=())
    """Its members' peer URLs. Empty up to 0.3.0, in which a generation's members could change."""

    def peer_key(self, cluster_key: bytes, addresses: Iterable[str]) -> bytes:
        """The key behind the certificates by which its members at these addresses meet."""
        return derive(cluster_key, f"etcd peers {self.token} {sorted(addresses)}")
