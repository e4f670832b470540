"""The orders in which a strip's amplitudes can lie, and the permutations between them."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from qshard.numerics.bit_tables import bit_counts, parities, subset_table
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import bits_of

Places = NDArray[np.uint16]


class StripOrder(NamedTuple):
    """A strip's strings are sorted by their `parities`, and then ascend, with `axes[0]` lowest."""

    axes: tuple[int, ...]
    labels: tuple[int, ...]
    """For each bit of a label, highest first, the axes whose labels have it."""
    parities: tuple[int, ...]

    @property
    def stored(self) -> Self:
        """The order in which all other passes and moves expect the strip."""
        return self._replace(parities=())

    @property
    def kind_bits(self) -> int:
        return len(self.labels) + len(self.parities)

    @property
    def kinds(self) -> int:
        return (len(self.axes) + 1) << self.kind_bits


@checked_cache(64)
def order_lists(order: StripOrder) -> Places:
    """Return the strings by kind, each string's place in its strip, and each kind's first entry."""
    strings = np.arange(1 << len(order.axes))
    kinds = bit_counts(strings)
    for axes in *order.labels, *order.parities:
        kinds = kinds << 1 | parities(strings & bits_of(axes, order.axes))
    by_kind, entries = np.argsort(kinds.astype(np.uint16), kind="stable"), np.empty_like(strings)
    entries[by_kind] = strings
    firsts = np.searchsorted(kinds[by_kind], np.arange(order.kinds + 1))
    places = entries - firsts[kinds & (-1 << len(order.parities))]
    return np.concatenate([by_kind, places, firsts]).astype(np.uint16)


@checked_cache(64)
def sources(before: StripOrder, after: StripOrder) -> Places:
    """Return, for each entry of the order `after`, its place in its strip `before`."""
    moved = subset_table([1 << before.axes.index(axis) for axis in after.axes])
    return order_lists(before)[len(moved) + moved[order_lists(after)[: len(moved)]]]
