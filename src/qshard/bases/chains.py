"""Chooses the rows' bases for the stops of a tour.

The number operators of all bases together must span the real one-electron operators. A basis that
turns m orbitals adds at most m - 1 dimensions. The search takes one basis at a time: of many random
ones, that which adds the most dimensions and the largest volume. Its seeds are fixed.

If only the terms that keep a parity are wanted, the operators that keep the rows' part of it and
those that change it are spanned separately. Each basis then serves both, so half as many do.
"""

import math
from functools import lru_cache
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arithmetic.rotated import RotatedBasis
from qshard.arrays import Floats, Ints
from qshard.bases.algebra import inner, orthonormalised, product, pseudoinverse
from qshard.bases.layers import (
    number_operators,
    pair_classes,
    pair_lengths,
    pairs_within,
    random_rings,
    step_along,
)
from qshard.state.layout import members_of

BasisChain: TypeAlias = tuple[RotatedBasis, ...]

_DRAWS, _LAST_DRAWS = 12, 96
_SEEDS = 4
_GOOD_AMPLIFICATION, _MOST_AMPLIFICATION = 30.0, 100.0


@lru_cache(64)
def spanning_chains(
    size: int, stops: tuple[int, ...], nested: bool = False, parity: int = 0
) -> tuple[BasisChain, ...]:
    """Return a chain without weights for each stop, which is a mask of the orbitals it may turn.

    They span p+ q + q+ p for every two of the `size` orbitals that share a stop. If `nested`, so do
    the first few alone, for their own stops. The first chain begins with the plain basis.
    With the mask of a `parity`, a number operator's even and odd parts count as two.
    """
    found = []
    for seed in range(_SEEDS):
        search = _ChainSearch(size, stops, parity, seed)
        for last in range(0 if nested else len(stops) - 1, len(stops)):
            search.span(range(last if nested else 0, last + 1))
        growth = search.amplification()
        found.append((growth > _MOST_AMPLIFICATION, search.cost, growth, seed, search.chains))
        if growth <= _GOOD_AMPLIFICATION and not search.has_wasted_a_basis:
            break
    return tuple(map(tuple, min(found)[-1]))


class _DrawnBasis(NamedTuple):
    dimensions: int
    volume: float
    depth: int
    ring: Ints
    orbitals: Floats
    directions: Floats
    """Those that it adds, in the coordinates of the missing ones."""


class _ChainSearch:
    def __init__(self, size: int, stops: tuple[int, ...], parity: int, seed: int) -> None:
        self._size, self._stops, self._random = size, stops, np.random.PCG64(seed)
        self._lengths = pair_lengths(size)
        classes = pair_classes(parity, size)
        self._classes = classes[classes.any(axis=1)]
        self._missing = np.zeros((0, len(self._lengths)))
        """An orthonormal basis of the operators that are not spanned yet."""
        self._ends, self._orbitals = [np.eye(size)] * len(stops), [np.eye(size)]
        self._unused_dimensions = 0
        self.chains: list[list[RotatedBasis]] = [[RotatedBasis()], *([] for _ in stops[1:])]

    def span(self, stops: range) -> None:
        """Add bases at these stops, for the pairs of orbitals that no earlier stop holds."""
        held = np.array([pairs_within(stop, self._size) for stop in self._stops], float)
        is_new = held[stops].any(axis=0) & ~held[: stops.start].any(axis=0) & (self._lengths > 1)
        self._missing = np.eye(len(is_new))[is_new]
        shares = held[stops] / np.maximum(held[stops].sum(axis=0), 1)
        while len(self._missing):
            missing = product(np.ones((1, len(self._missing))), self._missing * self._missing)
            self._extend(stops.start + np.argsort(-product(missing, shares.T)[0], kind="stable"))

    @property
    def cost(self) -> tuple[int, int]:
        bases = [basis for chain in self.chains for basis in chain]
        return len(bases), sum(len(basis.layers) for basis in bases)

    @property
    def has_wasted_a_basis(self) -> bool:
        return self._unused_dimensions >= max(map(self._most_added, self._stops))

    def amplification(self) -> float:
        """Return how many times as long as random integrals their weights are."""
        inverse = pseudoinverse((self._operators(np.vstack(self._orbitals)) * self._lengths).T)
        return math.sqrt(inner(inverse, inverse) / len(self._lengths))

    def _operators(self, orbitals: Floats) -> Floats:
        """Return each orbital's number operator, as one row for each class of pairs."""
        return (number_operators(orbitals)[:, None] * self._classes).reshape(-1, len(self._lengths))

    def _most_added(self, stop: int) -> int:
        return len(self._classes) * (stop.bit_count() - 1)

    def _extend(self, neediest: Ints) -> None:
        """Add a basis to the first stop at which it adds all that it could, or else to the best."""
        options = []
        for stop in neediest.tolist():
            turned, most = self._stops[stop].bit_count(), self._most_added(self._stops[stop])
            for depth in (1, 2) if len(self._missing) <= turned // 2 else (2,):
                options.append((self._best_of_many(stop, depth), stop))
                if options[-1][0].dimensions >= max(1, min(most, len(self._missing))):
                    return self._take(*options[-1])
        return self._take(*max(options, key=lambda option: option[0][:2]))

    def _take(self, chosen: _DrawnBasis, stop: int) -> None:
        self.chains[stop].append(step_along(chosen.ring, chosen.depth))
        self._ends[stop] = chosen.orbitals
        self._orbitals.append(chosen.orbitals)
        self._unused_dimensions += self._most_added(self._stops[stop]) - chosen.dimensions
        others = np.eye(len(self._missing)) - product(chosen.directions.T, chosen.directions)
        self._missing = product(orthonormalised(others)[0], self._missing)

    def _best_of_many(self, stop: int, depth: int) -> _DrawnBasis:
        """The last bases decide the amplification, and are the quickest to judge."""
        turned = self._stops[stop].bit_count()
        draws = _DRAWS if len(self._missing) > self._most_added(self._stops[stop]) else _LAST_DRAWS
        rings = random_rings(self._stops[stop], draws, self._random)
        orbitals, draw = np.tile(self._ends[stop], (draws, 1, 1)), np.arange(draws)[:, None]
        for shift in range(depth):
            order = np.roll(rings, -shift, axis=1)[:, : turned // 2 * 2]
            p, q = np.sort(order.reshape(draws, -1, 2)).transpose(2, 0, 1)
            lower, upper = orbitals[draw, p] * math.sqrt(0.5), orbitals[draw, q] * math.sqrt(0.5)
            orbitals[draw, p], orbitals[draw, q] = lower + upper, upper - lower
        added = self._added_by(orbitals, self._stops[stop])
        judged = zip(rings, orbitals, map(orthonormalised, added), strict=True)
        candidates = (
            _DrawnBasis(len(directions), volume, depth, ring, turned, directions)
            for ring, turned, (directions, volume) in judged
        )
        return max(candidates, key=lambda candidate: candidate[:2])

    def _added_by(self, bases: Floats, stop: int) -> Floats:
        """Return each basis's `_operators` in the coordinates of the missing ones.

        Only the pairs within the stop count, and they are few if it has many global orbitals.
        """
        turned, (p, q) = list(members_of(stop)), np.tril_indices(self._size)
        own, missing = bases[:, turned].reshape(-1, self._size), self._missing * self._lengths
        added = np.zeros((*bases.shape[:2], len(self._classes), len(missing)))
        for number, kind in enumerate(self._classes):
            pairs = np.flatnonzero(kind & pairs_within(stop, self._size))
            found = product(own[:, p[pairs]] * own[:, q[pairs]], missing[:, pairs].T)
            added[:, turned, number] = found.reshape(len(bases), len(turned), -1)
        return added.reshape(len(bases), -1, len(missing))
