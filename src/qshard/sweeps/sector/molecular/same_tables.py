"""The weights and the order of cores for one side and one number of electrons."""

from itertools import combinations
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.compiler.sector.molecular.same_spin import pair_weights_of
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.numerics.checksums import checked_cache
from qshard.numerics.components import connected_classes
from qshard.state.layout import members_of
from qshard.state.strings import labels_of, strings
from qshard.sweeps.sector.molecular.sides import BoundSide

_LOW_ORBITALS = {1: 9, 2: 10, 4: 10, 8: 11, 16: 12}
"""By the number of labels. A group's members of one label then fit the second-level cache."""


class Weights(NamedTuple):
    """Tables of the kernel."""

    pairs: Ints
    first_pairs: Ints
    free_pairs: Ints
    class_words: Ints
    label_classes: Ints
    class_sources: Ints
    values: Floats

    @property
    def products(self) -> int:
        """The values that are multiplied."""
        sizes = np.diff(self.first_pairs[self.class_words])
        sources = [sizes[row[1 : 1 + row[0]]].sum() for row in self.class_sources]
        return len(self.values) * int(sizes @ sources)


def weights_of(each: SameSpinPass, electrons: int, side: BoundSide) -> Weights:
    values, orbitals = _values_of(each, electrons), each.one_body.shape[1]
    classes, _ = connected_classes(values.any(axis=0) | np.eye(values.shape[1], dtype=bool))
    return _weights(strings(orbitals, min(2, electrons)), classes, values, side)


def refilled_weights(weights: Weights, terms: SameSpinPass, electrons: int) -> Weights:
    """Take each weight that is not zero from other `terms` of the same side."""
    pairs = weights.pairs[weights.pairs >= 0]
    places = strings(terms.one_body.shape[1], min(2, electrons)).searchsorted(pairs)
    values = _signed(_values_of(terms, electrons), places, pairs)
    return weights._replace(values=np.where(weights.values != 0, values, 0.0))


def _values_of(terms: SameSpinPass, electrons: int) -> Floats:
    """Return the weights between pairs, or with fewer than two electrons the whole matrix."""
    if electrons >= 2:
        return pair_weights_of(terms, electrons)
    values = terms.one_body.copy() if electrons else np.zeros((len(terms.one_body), 1, 1))
    values[0] += np.eye(values.shape[1]) * terms.constant
    return values


def _signed(values: Floats, places: Ints, pairs: Ints) -> Floats:
    """Pick the values between the `pairs`, which lie at these `places`, with the pairs' signs."""
    signs = 1 - 2 * _is_odd(pairs, 0)
    return np.ascontiguousarray(values[:, places[:, None], places] * np.outer(signs, signs))


def _weights(pairs: Ints, classes: Ints, values: Floats, side: BoundSide) -> Weights:
    """Make the kernel's tables. Classes are numbered again by label, and pairs by class.

    Adding the core's empty orbitals number i and j, which are p and q, gives the sign
    (-1)^(i + j + p + q). The weights include p + q, and i + j makes a member even or odd.
    """
    labels = np.zeros(classes.max() + 1, np.int64)
    labels[classes] = labels_of(pairs, side.labels)
    by_label = np.argsort(labels, kind="stable")
    classes = np.argsort(by_label)[classes]
    order, sizes = np.argsort(classes, kind="stable"), np.bincount(classes)
    pairs = pairs[order]
    firsts = [
        end - size + k
        for size, end in zip(sizes, sizes.cumsum(), strict=True)
        for k in range(0, size, 64)
    ]
    words = np.full((len(firsts) + 1, 64), -1)
    for word, own in zip(words, np.split(pairs, firsts[1:]), strict=False):
        word[: len(own)] = own
    return Weights(
        words,
        np.array([*firsts, len(pairs)]),
        _free_pairs(words),
        np.cumsum([0, *-(-sizes // 64)]),
        np.searchsorted(labels[by_label], np.arange(side.order + 1)),
        np.column_stack([np.ones_like(sizes), np.arange(len(sizes))]),
        _signed(values, order, pairs),
    )


def _is_odd(pairs: Ints, occupied: Ints | int) -> Ints:
    """Whether an even number of empty orbitals lie between the two of a pair."""
    between = pairs - 3 * (pairs & -pairs)
    return np.where(bit_counts(pairs) == 2, 1 - parities(between & ~occupied), 0)


def _free_pairs(words: Ints) -> Ints:
    """A mask of -1 stands for no pair."""
    pairs, occupied = (
        words[:, None],
        (np.arange(256) << np.arange(0, 32, 8)[:, None]).reshape(-1, 1),
    )
    is_odd = _is_odd(pairs, occupied)
    is_odd[:, 256:] ^= _is_odd(pairs, 0)
    flags = np.stack([(pairs & occupied == 0) & (pairs >= 0), is_odd == 1], axis=-2)
    packed: Ints = np.packbits(flags, axis=-1, bitorder="little").view(np.int64)
    return packed.reshape(len(words), -1)


class CoreOrder(NamedTuple):
    groups: Ints
    earlier: Ints
    parallelism: float
    """All cores, over those on the longest chain of groups that wait for each other."""


@checked_cache(64)
def order_cores(orbitals: int, electrons: int, order: int) -> CoreOrder:
    """Order the cores. That fixes the rounding, so it depends on nothing but the arguments.

    Groups with no member in common go side by side, so that threads can share a panel.
    """
    low, ones = min(orbitals, _LOW_ORBITALS[order]), max(0, electrons - 2)
    highs = np.arange(1 << (orbitals - low))
    highs = highs[(ones - low <= bit_counts(highs)) & (bit_counts(highs) <= ones)].tolist()
    cores = {high: comb(low, ones - high.bit_count()) for high in highs}
    every = (1 << (orbitals - low)) - 1
    reached = {high: _high_parts(high, every) for high in highs}
    groups, earlier, finished = [], list[int](), list[int]()
    last: dict[int, int] = {}
    for number, high in enumerate(_by_colour(cores, reached)):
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


def _high_parts(high: int, every: int) -> list[int]:
    """List the high parts of a group's members, which have up to two more electrons there."""
    empty = [1 << orbital for orbital in members_of(every & ~high)]
    return [high | sum(added) for count in range(3) for added in combinations(empty, count)]
