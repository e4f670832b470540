"""How much each rank sends when shards trade with each other in a given pattern."""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.state.ownership import Ownership


class Transmission(NamedTuple):
    """What one remap or pass sends."""

    volumes: Floats
    """By rank."""
    peers: int
    rounds: int = 1
    """So often a rank sends each peer a message, and waits for the answers."""


class Routes:
    """Volumes are by rank, in units of the largest rank's part of one vector."""

    def __init__(self, ownership: Ownership, ranks_per_machine: int = 1) -> None:
        """With `ranks_per_machine`, only what leaves a machine is counted."""
        shards, start = range(ownership.shards), ownership.format.start
        self._prefixes = np.array([ownership.format.prefix(shard) for shard in shards])
        self._sizes = np.diff([*map(start, shards), ownership.stored_doubles])
        self._sizes = self._sizes / ownership.most_doubles
        self._owners = ownership.locate(np.array(shards))[0]
        self._machines = np.full(1 << ownership.global_bits, -1)
        """By prefix."""
        self._machines[self._prefixes] = self._owners // ranks_per_machine
        self._ranks = ownership.ranks
        self.others = max(0, self._ranks - ranks_per_machine)
        """The ranks that a rank's traffic is counted to."""
        self._scatter = -(-ownership.shards // self._ranks) if ownership.sector else 1
        self._remaps: dict[int, Floats] = {}

    def peers(self, shards: int) -> int:
        """If each shard trades with so many. Those of a sector have scattered owners."""
        return min(self.others, shards * self._scatter)

    def lent(self, vectors: int) -> Floats:
        """A rank lends all that it holds. With two vectors it returns an even share of results."""
        own = self._by_rank(np.ones(len(self._sizes)))
        volumes: Floats = (own + (vectors - 1) * own.mean()) * self.others / self._ranks
        return volumes

    def to_partners(self, flip: int) -> Floats:
        """Each shard goes to the one whose prefix differs in these bits, if there is one."""
        theirs = self._machines[self._prefixes ^ flip]
        return self._by_rank(1.0 * ((theirs >= 0) & (theirs != self._machines[self._prefixes])))

    def remap(self, swapped: int) -> Floats:
        """A shard splits among those that differ from it in the swapped bits only, by their size.

        That is exact for the full vector, and close for a sector.
        """
        if swapped not in self._remaps:
            groups = self._prefixes & ~swapped
            at_home = self._machines[self._prefixes] * len(self._machines) + groups
            self._remaps[swapped] = self._by_rank(1 - self._total(at_home) / self._total(groups))
        return self._remaps[swapped]

    def _total(self, groups: Ints) -> Floats:
        """For each shard, the size of all shards in its group."""
        _, group = np.unique(groups, return_inverse=True)
        return np.bincount(group, self._sizes).astype(np.float64)[group]

    def _by_rank(self, shares: Floats) -> Floats:
        return np.bincount(self._owners, shares * self._sizes).astype(np.float64)
