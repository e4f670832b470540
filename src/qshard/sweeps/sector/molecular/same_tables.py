"""The weights and the order of cores for one side and one number of electrons."""

from functools import lru_cache
from itertools import combinations
from math import comb
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.sector_molecular import LocalSpinPass, SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.compiler.sector.molecular.same_spin import pair_weights_of
from qshard.kernels.sector.molecular.same_tables import (
    END_EARLIER,
    FIRST_EARLIER,
    ODD_BIT,
    PAIR_CLASS,
    PAIR_MASK,
    SPECTATORS,
)
from qshard.numerics.bit_tables import bit_counts, extract_bits, parities
from qshard.numerics.components import connected_classes
from qshard.state.layout import members_of
from qshard.state.strings import labels_of, strings
from qshard.sweeps.sector.molecular.sides import BoundSide

_LOW_ORBITALS = 9
"""A group's members then fit the second-level cache. Each halving by a label allows one more."""


class Weights(NamedTuple):
    """Tables of the kernel. The values are over all pairs of the side's orbitals."""

    pairs: Ints
    free_pairs: Ints
    label_classes: Ints
    class_starts: Ints
    class_sources: Ints
    values: Floats

    @property
    def density(self) -> float:
        """The share of the values that are multiplied."""
        classes = self.pairs[..., PAIR_CLASS]
        sizes = np.bincount(classes[classes >= 0])
        sources = [sizes[row[1 : 1 + row[0]]].sum() for row in self.class_sources]
        return float(sizes @ sources / self.values[0].size)


def weights_of(each: SameSpinPass, electrons: int, side: BoundSide) -> Weights:
    """With fewer than two electrons the weights are the whole matrix, and there is one core."""
    parts, orbitals, _ = each.one_body.shape
    if electrons < 2:
        values = each.one_body.copy() if electrons else np.zeros((parts, 1, 1))
        values[0] += np.eye(values.shape[1]) * each.constant
    else:
        values = _signed(pair_weights_of(each, electrons), orbitals)
    classes, _ = connected_classes(values.any(axis=0) | np.eye(values.shape[1], dtype=bool))
    pairs, joined = strings(orbitals, min(2, electrons)), np.eye(classes.max() + 1, dtype=bool)
    return _weights(pairs, np.arange(len(pairs)), classes, joined, values, side)


def local_weights_of(each: LocalSpinPass, side: BoundSide) -> Weights:
    axes = sorted(side.local_axes + side.global_axes)
    pairs, every = extract_bits(each.pairs, axes), strings(len(axes), 2)
    own, values = (
        np.searchsorted(every, pairs),
        np.zeros((len(each.weights), len(every), len(every))),
    )
    values[:, own[:, None], own] = each.weights
    return _weights(pairs, own, each.classes, each.joined, _signed(values, len(axes)), side)


def _signed(values: Floats, orbitals: int) -> Floats:
    q, p = np.tril_indices(orbitals, -1)
    signs = 1 - 2 * ((p + q) & 1)
    signed: Floats = values * np.outer(signs, signs)
    return signed


def _weights(
    pairs: Ints,
    numbers: Ints,
    classes: Ints,
    joined: NDArray[np.bool_],
    values: Floats,
    side: BoundSide,
) -> Weights:
    """Classes are numbered again, by label. A pair's members come in the order of `pairs`.

    Adding the core's empty orbitals number i and j, which are p and q, gives the sign
    (-1)^(i + j + p + q). The weights include p + q, and i + j makes a member even or odd.
    """
    labels, class_labels = labels_of(pairs, side.labels), np.zeros(len(joined), np.int64)
    class_labels[classes] = labels
    order = np.argsort(class_labels, kind="stable")
    classes, joined = np.argsort(order)[classes], joined[order[:, None], order]
    between = pairs - 3 * (pairs & -pairs)
    odd = (between | ODD_BIT * (1 - parities(between))) * (bit_counts(pairs) == 2)
    table = np.full((side.order, -(-np.bincount(labels).max() // 64) * 64, 4), -1)
    for label, own in enumerate(table):
        rows = np.column_stack([pairs, odd, numbers, classes])[labels == label]
        own[: len(rows)] = rows
    sizes, counts = np.bincount(classes), joined.sum(axis=1)
    listed = np.argsort(~joined, axis=1, kind="stable")[:, : counts.max()]
    return Weights(
        table,
        _free_pairs(table[..., PAIR_MASK]),
        np.searchsorted(class_labels[order], np.arange(side.order + 1)),
        2 * np.cumsum(sizes) - sizes,
        np.column_stack([counts, listed]),
        np.ascontiguousarray(values),
    )


def _free_pairs(masks: Ints) -> Ints:
    """A mask of -1 stands for no pair."""
    masks = masks.reshape(len(masks), -1, 1, 64)
    occupied = (np.arange(256) << np.arange(0, 32, 8)[:, None]).reshape(-1, 1)
    is_free = (masks & occupied == 0) & (masks >= 0)
    words: Ints = np.packbits(is_free, axis=-1, bitorder="little").view(np.int64)[..., 0]
    return np.ascontiguousarray(words)


class CoreOrder(NamedTuple):
    groups: Ints
    earlier: Ints
    parallelism: float
    """All cores, over those on the longest chain of groups that wait for each other."""


@lru_cache(64)
def order_cores(orbitals: int, electrons: int, order: int, *, for_cache: bool = False) -> CoreOrder:
    """The order fixes the rounding, so it depends on nothing but the arguments.

    Groups with no member in common go side by side, so that threads can share a panel. Or,
    `for_cache`, they follow a Gray code, so that each has many members of the one before it.
    """
    low, ones = min(orbitals, _LOW_ORBITALS + order.bit_length() - 1), max(0, electrons - 2)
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


def order_cores_beside(
    tile: int, spectators: Ints, electrons: int, order: int, is_shared: bool
) -> CoreOrder:
    """For the tile's orbitals, with each of these strings of the others.

    Those have no member in common, so they take turns if threads share a panel.
    """
    size, ones = tile.bit_count(), electrons - bit_counts(spectators)
    usable = (ones >= 2) & (ones <= size)
    orders = [order_cores(size, count, order, for_cache=True) for count in ones[usable].tolist()]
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
