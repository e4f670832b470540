"""Combining small messages, by making one remap in several *hops*.

A remap's swaps are disjoint, so they can be made a few at a time, in place and with the same
result. Nine bits in one hop take 511 messages. Four bits and then five take 15 + 31, and send
nearly twice the bytes. A hop over the bits that lie inside a machine sends nothing, and leaves each
rank with one peer on each other machine. A spin swap cannot be made in parts.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.placement.costs import PLANNED, Costs
from qshard.placement.moves import Action, Remap
from qshard.placement.rates import NANOSECONDS
from qshard.state.layout import conditions_at, mask_of
from qshard.state.ownership import Ownership


class _Route(NamedTuple):
    nanoseconds: float
    hops: tuple[tuple[int, ...], ...]
    """The global bits of each."""


class HopChooser:
    """The cheapest hops for each remap, as the rank with the most shards sees them."""

    def __init__(
        self, ownership: Ownership, machines: Sequence[int] | None = None, costs: Costs = PLANNED
    ) -> None:
        """`machines` has each rank's machine, and by default each has its own."""
        shards = np.arange(ownership.shards)
        self._owners = ownership.locate(shards)[0]
        self._homes = self._owners if machines is None else np.array(machines)[self._owners]
        self._indices = ownership.format.prefixes_of(shards) << ownership.shard_bits
        self._is_own = self._owners == np.bincount(self._owners).argmax()
        self._is_far = self._homes != self._homes[self._is_own][0]
        self._doubles, self._costs = ownership.most_doubles, costs
        self._unmoved = tuple(range(ownership.shard_bits + ownership.global_bits))
        self._cheapest = cache(self._find_cheapest)
        self.leaves_a_machine = cache(self._leaves_a_machine)

    def _leaves_a_machine(self, bits: int) -> bool:
        """Tell whether shards that differ only in these bits lie on different machines."""
        groups = self._indices & ~bits
        _, firsts, group_of = np.unique(groups, return_index=True, return_inverse=True)
        return bool((self._homes != self._homes[firsts][group_of]).any())

    def split(self, actions: Iterable[Action]) -> Iterator[Action]:
        for action in actions:
            if type(action) is not Remap or action.scope != "all":
                yield action
                continue
            bits = tuple(sorted(high for _, high in action.swaps))
            reached = action.reached
            for hop in self._cheapest(bits, action.vectors).hops:
                swaps = tuple(swap for swap in action.swaps if swap[1] in hop)
                yield (remap := replace(action, swaps=swaps, reached=reached))
                reached = conditions_at(reached, remap.layout_after(self._unmoved))

    def _find_cheapest(self, bits: tuple[int, ...], vectors: int) -> _Route:
        """Find the cheapest hops that swap these bits.

        Only neighbouring bits are tried together.
        """
        messages, nanoseconds = self._cost(bits, vectors)
        options = [_Route(nanoseconds, (bits,))]
        if messages * self._costs.message_nanoseconds > self._empty_hop(vectors):
            for cut in range(1, len(bits)):
                first, rest = (self._cheapest(part, vectors) for part in (bits[:cut], bits[cut:]))
                options.append(_Route(first.nanoseconds + rest.nanoseconds, first.hops + rest.hops))
        return min(options)

    def _cost(self, bits: tuple[int, ...], vectors: int) -> tuple[int, float]:
        """The messages and nanoseconds of one hop."""
        costs, groups = self._costs, self._indices & ~mask_of(bits)
        partners = np.isin(groups, groups[self._is_own])
        far = partners & self._is_far
        messages = len(np.unique(self._owners[far]))
        sent = vectors * self._doubles * int(far.sum()) / int(partners.sum())
        on_the_wire = messages * costs.message_nanoseconds + sent * costs.sent_nanoseconds
        return messages, self._empty_hop(vectors) + on_the_wire

    def _empty_hop(self, vectors: int) -> float:
        return self._costs.hop_nanoseconds + NANOSECONDS["moves"] * vectors * self._doubles
