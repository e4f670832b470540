"""Generations of a ledger. A new one begins whenever it restarts without some member's log.

The member that was left out may hold entries that the others then write differently, and Raft
cannot see that. So each generation has its own peer certificates, which keeps that member's etcd
from reaching the others until its supervisor has set its files aside.
"""

from collections.abc import Iterable

from msgspec import Struct, field

from qshard.storage.ledger import NOWHERE, Position
from qshard.wire.keys import derive

_REMEMBERED = 32


class Generation(Struct, frozen=True, forbid_unknown_fields=True):
    """The default is the first of a ledger that was founded before ledgers had an identity."""

    number: int = field(name="number", default=0)
    token: str = field(name="token", default="")
    """Tells it from another with the same number."""
    past: tuple[tuple[str, Position], ...] = field(name="past", default=())
    """The tokens of the generations that it comes from, and how much of each one's log it has."""
    past_numbers: tuple[int, ...] = field(name="past_numbers", default=())
    """Of the last of those. Before them, each number is one less than the next."""
    ledger: str = field(name="ledger", default="")
    """Drawn when the ledger is founded."""

    @property
    def name(self) -> tuple[str, int, str]:
        """The same on every disk that is in this generation."""
        return self.ledger, self.number, self.token

    @property
    def start(self) -> Position:
        """The end of the log from which it went on."""
        return self.past[-1][1] if self.past else NOWHERE

    def successor(self, token: str, position: Position, number: int) -> "Generation":
        """The generation that goes on from this one's log up to `position`."""
        past = [(old, min(end, position)) for old, end in self.past[-_REMEMBERED:]]
        numbers = (*self.past_numbers[-_REMEMBERED:], self.number)
        return Generation(number, token, (*past, (self.token, position)), numbers, self.ledger)

    def author_of(self, position: Position) -> "Generation":
        """The generation that wrote the entry at `position`: this one, or one that it comes from.

        A disk may enter a generation that never has a quorum. That changes nothing in its log.
        """
        if not self.past or position > self.start:
            return self
        *numbers, number = self.past_numbers or (self.number - 1,)
        parent = Generation(number, self.past[-1][0], self.past[:-1], tuple(numbers), self.ledger)
        return parent.author_of(position)

    def continues(self, other: "Generation", position: Position) -> bool:
        """Whether a log of generation `other` that ends at `position` is a past of this one."""
        shared = self._tokens_at(position) & other._tokens_at(position)
        return self.ledger == other.ledger and bool(shared)

    def peer_key(self, cluster_key: bytes, addresses: Iterable[str]) -> bytes:
        """With the members' addresses, since a copy of a member would call the original's peers."""
        return derive(cluster_key, f"etcd peers {self.name} {sorted(addresses)}")

    def _tokens_at(self, position: Position) -> set[str]:
        """Of the generations whose logs agree with this one's up to `position`."""
        return {self.token, *(token for token, end in self.past if position <= end)}
