"""The weights and the order of cores for one side and one number of electrons."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import combinations
from math import comb
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.sector_molecular import LocalSpinPass, SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.compiler.sector.molecular.same_spin import pair_weights_of
from qshard.kernels.sector.molecular.same_tables import END_EARLIER, FIRST_EARLIER, SPECTATORS
from qshard.numerics.bit_tables import bit_counts, extract_bits
from qshard.numerics.components import connected_classes
from qshard.state.layout import members_of

_LOW_ORBITALS = 9
"""A group's members then fit the second-level cache."""


class Weights(NamedTuple):
    """Tables of the kernel, over all pairs of the side's orbitals."""

    pair_classes: Ints
    class_starts: Ints
    class_sources: Ints
    values: Floats

    @property
    def density(self) -> float:
        """The share of the values that are multiplied."""
        sizes = np.bincount(self.pair_classes)
        sources = [sizes[row[1 : 1 + row[0]]].sum() for row in self.class_sources]
        return float(sizes @ sources) / len(self.pair_classes) ** 2


def weights_of(each: SameSpinPass, electrons: int) -> Weights:
    """With fewer than two electrons the weights are the whole matrix, and there is one core."""
    parts, orbitals, _ = each.one_body.shape
    if electrons < 2:
        values = each.one_body.copy() if electrons else np.zeros((parts, 1, 1))
        values[0] += np.eye(values.shape[1]) * each.constant
    else:
        values = _signed(pair_weights_of(each, electrons), orbitals)
    classes, _ = connected_classes(values.any(axis=0) | np.eye(values.shape[1], dtype=bool))
    return _weights(classes, np.eye(classes.max() + 1, dtype=bool), values)


def local_weights_of(each: LocalSpinPass, axes: Sequence[int]) -> Weights:
    """`axes` are the side's, in order. Pairs that the pass lacks are a class with no sources."""
    pairs, count = extract_bits(each.pairs, axes), comb(len(axes), 2)
    lower = pairs & -pairs
    p, q = bit_counts(lower - 1), bit_counts(pairs - lower - 1)
    own, joined = q * (q - 1) // 2 + p, each.joined
    classes, values = np.full(count, len(joined)), np.zeros((len(each.weights), count, count))
    classes[own], values[:, own[:, None], own] = each.classes, each.weights
    joined = np.pad(joined, (0, int(len(own) < count)))
    return _weights(classes, joined, _signed(values, len(axes)))


def _signed(values: Floats, orbitals: int) -> Floats:
    q, p = np.tril_indices(orbitals, -1)
    signs = 1 - 2 * ((p + q) & 1)
    signed: Floats = values * np.outer(signs, signs)
    return signed


def _weights(classes: Ints, joined: NDArray[np.bool_], values: Floats) -> Weights:
    sizes, counts = np.bincount(classes), joined.sum(axis=1)
    listed = np.argsort(~joined, axis=1, kind="stable")[:, : counts.max()]
    sources, starts = np.column_stack([counts, listed]), 2 * np.cumsum(sizes) - sizes
    return Weights(classes, starts, sources, np.ascontiguousarray(values))


class CoreOrder(NamedTuple):
    groups: Ints
    earlier: Ints
    parallelism: float
    """All cores, over those on the longest chain of groups that wait for each other."""


@lru_cache(64)
def order_cores(orbitals: int, electrons: int, *, for_cache: bool = False) -> CoreOrder:
    """The order fixes the rounding, so it depends on nothing but the arguments.

    Groups with no member in common go side by side, so that threads can share a panel. Or,
    `for_cache`, they follow a Gray code, so that each has many members of the one before it.
    """
    low, ones = min(orbitals, _LOW_ORBITALS), max(0, electrons - 2)
    highs = np.arange(1 << (orbitals - low))
    highs = highs ^ (highs >> 1) if for_cache else highs
    highs = highs[(ones - low <= bit_counts(highs)) & (bit_counts(highs) <= ones)].tolist()
    cores = {high: comb(low, ones - high.bit_count()) for high in highs}
    every = (1 << (orbitals - low)) - 1
    reached = {high: _high_parts(high, every) for high in highs}
    groups, earlier, finished = [], list[int](), list[int]()
    last: dict[int, int] = {}
    for number, high in enumerate(highs if for_cache else _by_colour(cores, reached)):
        before = sorted({last[part] for part in reached[high] if part in last})
        last |= dict.fromkeys(reached[high], number)
        first_core = (high << low) | ((1 << (ones - high.bit_count())) - 1)
        groups.append((first_core, cores[high], len(earlier), len(earlier) + len(before), 0))
        earlier += before
        finished.append(cores[high] + max((finished[other] for other in before), default=0))
    parallelism = sum(cores.values()) / max(finished)
    return CoreOrder(np.array(groups), np.array(earlier, np.int64), parallelism)


def _by_colour(cores: dict[int, int], reached: dict[int, list[int]]) -> list[int]:
    """Groups of one colour have no member in common."""
    colours, used = {}, dict.fromkeys((part for parts in reached.values() for part in parts), 0)
    for high in sorted(cores, key=lambda high: -cores[high]):
        taken = 0
        for part in reached[high]:
            taken |= used[part]
        colours[high] = ~taken & (taken + 1)
        for part in reached[high]:
            used[part] |= colours[high]
    return sorted(colours, key=colours.__getitem__)


def order_cores_beside(tile: int, spectators: Ints, electrons: int, is_shared: bool) -> CoreOrder:
    """For the tile's orbitals, with each of these strings of the others.

    Those have no member in common, so they take turns if threads share a panel.
    """
    size, ones = tile.bit_count(), electrons - bit_counts(spectators)
    usable = (ones >= 2) & (ones <= size)
    orders = [order_cores(size, count, for_cache=True) for count in ones[usable].tolist()]
    if not orders:
        return CoreOrder(np.zeros((0, SPECTATORS + 1), np.int64), np.zeros(0, np.int64), 1.0)
    lengths = [len(each.groups) for each in orders]
    places = np.concatenate([np.arange(each) for each in lengths])
    turns = np.argsort(places * is_shared, kind="stable")
    firsts = np.cumsum([0, *lengths])
    earlier = [each.earlier + first for each, first in zip(orders, firsts, strict=False)]
    groups = np.concatenate([each.groups for each in orders])
    offsets = np.cumsum([0, *map(len, earlier)])[:-1]
    groups[:, [FIRST_EARLIER, END_EARLIER]] += np.repeat(offsets, lengths)[:, None]
    groups[:, SPECTATORS] = np.repeat(spectators[usable], lengths)
    parallelism = sum(each.parallelism for each in orders)
    return CoreOrder(groups[turns], np.argsort(turns)[np.concatenate(earlier)], parallelism)


def _high_parts(high: int, every: int) -> list[int]:
    """Of a group's members, which have up to two more electrons there."""
    empty = [1 << orbital for orbital in members_of(every & ~high)]
    return [high | sum(added) for count in range(3) for added in combinations(empty, count)]
