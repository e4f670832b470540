"""Which subspace each pass visits, and which turns it runs there.

All of it goes from the end of the circuit towards its start, and vectors are in the end's frame.
A pass can leave only vectors of its own tile at the lowest bits, so neighbours must overlap.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.planning.circuit.passes import Move
from qshard.planning.circuit.spans import Limits, best_runs, flips_of, string_table
from qshard.planning.circuit.subspace import Basis, kernel, restrict, support, units


class Sizes(NamedTuple):
    tile_bits: int
    lowest_bits: int
    excess: int
    """How many more axes than `tile_bits` a tile may touch."""
    beam: int


class Stretch(NamedTuple):
    """A stage's turns, the subspace that is inside a shard, and the functionals that name it."""

    turns: list[Move]
    local: list[int]
    names: list[int]


class Visit(NamedTuple):
    tile: list[int]
    """A basis. It is empty if the visit streams its one turn."""
    turns: list[Move]


class Tour:
    """Visits stretch after stretch. Unless `movable`, the lowest bits always hold `lowest`."""

    def __init__(self, lowest: Sequence[int], sizes: Sizes, movable: bool) -> None:
        self._carried = list(lowest)
        self._sizes = sizes
        self._movable = movable
        self._seen: Basis | None = Basis(lowest)

    def through(self, stretch: Stretch, next_names: Sequence[int]) -> Iterator[Visit]:
        turns, sizes = stretch.turns, self._sizes
        self._carried = kernel(self._carried, stretch.names)
        table, pending = string_table(turns), np.arange(len(turns))
        inside = [not any(restrict(flip, stretch.names) for flip in turn.flips) for turn in turns]
        allowed = np.array(inside, np.int64)
        # The next global axes come into being in passes whose tiles tell their values apart.
        wanted = len(Basis(restrict(name, stretch.local) for name in next_names))
        told = Basis()
        while len(pending):
            ran = self._choose(table, pending, allowed)
            first = turns[pending[0]]
            if not ran.any() and not allowed[pending[0]]:
                pending = pending[1:]
                yield Visit([], [first])
                continue
            chosen = [turns[row] for row in pending[ran != 0].tolist()]
            pending = pending[ran == 0]
            if len(pending):
                blocking = [] if chosen else units(support(first.flips))
                wishes = [each for each in blocking if each not in (self._seen or ())]
                tile = self._fill(chosen, self._carried, wishes, stretch.local)
            else:
                tile = self._closing_tile(chosen, stretch.local, next_names, told)
            told.extend(restrict(vector, next_names) for vector in tile)
            yield Visit(tile, chosen)
        while len(told) < wanted or len(kernel(self._carried, next_names)) < sizes.lowest_bits:
            tile = self._closing_tile([], stretch.local, next_names, told)
            told.extend(restrict(vector, next_names) for vector in tile)
            yield Visit(tile, [])
        self._seen = None

    def idle(self, local: list[int]) -> Visit:
        return Visit(self._fill([], self._carried, [], local), [])

    def _choose(self, table: Ints, pending: Ints, allowed: Ints) -> Ints:
        tile_bits, lowest_bits, excess, beam = self._sizes
        free = limits = Limits(tile_bits, self._carried, tile_bits - lowest_bits)
        if self._seen is not None:
            seen = self._seen.vectors
            limits = free._replace(seen=seen, seen_support=support(seen), excess=excess)
        runs = best_runs(table, pending, allowed, limits, beam)
        if not runs and not self._movable:
            runs = best_runs(table, pending, allowed, free, 1)
        return runs[0] if runs else np.zeros(len(pending), np.int64)

    def _closing_tile(
        self, turns: list[Move], local: list[int], next_names: Sequence[int], told: Basis
    ) -> list[int]:
        staying = kernel(self._carried, next_names)
        flips = flips_of(turns)
        ready = Basis(kernel(Basis(flips).vectors, next_names))
        wishes = ready.extend(staying + kernel(local, next_names), self._sizes.lowest_bits)
        known = Basis(told.vectors + [restrict(flip, next_names) for flip in flips])
        wishes += [vector for vector in local if known.add(restrict(vector, next_names))]
        return self._fill(turns, Basis(staying + self._carried).vectors, wishes, local)

    def _fill(
        self, turns: list[Move], carried: list[int], wishes: list[int], local: list[int]
    ) -> list[int]:
        """The turns' flips, the overlap with `carried`, and then what else fits."""
        tile_bits, lowest_bits, _, _ = self._sizes
        tile = Basis(flips_of(turns))
        new_rank = len(Basis(carried + tile.vectors)) - len(carried)
        tile.extend(carried, new_rank + lowest_bits)
        tile.extend(wishes, tile_bits)
        if self._seen is not None and self._movable:
            gaps = units(support(self._seen.vectors + tile.vectors))
            self._seen.extend(tile.vectors)
            tile.extend((gap for gap in gaps if gap not in self._seen), tile_bits)
        tile.extend(carried + local, tile_bits)
        if self._movable:
            self._carried = tile.vectors
            if self._seen is not None:
                self._seen.extend(tile.vectors)
        return tile.vectors
