"""Chooses the tile of each pass and the gates that run in it, by a beam search over passes.

This is cache blocking. A pass reads the shard once, one cache-sized tile after another, and applies
every gate whose flips stay inside a tile. Flips are bit masks, called vectors here, and a tile is a
subspace of them over GF(2). `subspace_search` proposes the next tiles.

A tile must contain the lowest index bits, to read whole cache lines, and a pass can move only
vectors of its own tile there. So neighbours overlap: with tiles of 6 bits and 3 lowest, an RY on
each of 12 qubits takes passes of 6, 3 and 3 gates. The search goes from the end of the circuit to
its start, and all vectors are in the `PauliFrame` of the end.
"""

from collections.abc import Iterator, Sequence
from heapq import nsmallest
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import RealGate, flips_of
from qshard.arithmetic.operations import Operation
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.subspace_search import WINDOW, SubspaceLimits, best_batches, string_table
from qshard.kernels.vector import LANE_BITS
from qshard.numerics.gf2 import Basis, null_space, restrict, union, units
from qshard.state.layout import Shape

_HEADROOM_BITS = 3
_MOST_NARROW_FLIPS = 4
_MOST_PATHS = 16
_SEARCH_BUDGET = 80_000


class TileSizes(NamedTuple):
    """The dimensions of a tile and of its overlap with the next, and the search's limits."""

    tile_bits: int
    lowest_bits: int
    excess: int
    """How many more axes than `tile_bits` a tile may touch."""
    paths: int
    """How many sequences of passes the search follows."""
    register_bits: int = 4

    @property
    def new_bits(self) -> int:
        """The dimensions that a tile need not share with the one before."""
        return self.tile_bits - self.lowest_bits


def tile_sizes(
    shape: Shape, adjoint: bool, operations: Sequence[Operation], has_headroom: bool = True
) -> TileSizes:
    """A larger tile saves passes, but spills from a core's cache, and leaves fewer for threads."""
    bits, headroom = shape.shard_bits, _HEADROOM_BITS * has_headroom
    largest = 14 if bits < 22 else 15 if adjoint or bits < 25 else 16
    tile_bits = max(6, min(bits - headroom, largest))
    flips = sum(flipped_qubits(each).bit_count() for each in operations)
    # Wide rotations need a new dimension each, which is worth shorter runs in memory.
    is_wide = flips > _MOST_NARROW_FLIPS * len(operations) and not shape.global_bits
    new_bits = 8 if tile_bits < 15 else 9 + is_wide
    lowest_bits = max(LANE_BITS, tile_bits - new_bits)
    excess = max(0, min(bits - headroom - tile_bits, 4))
    paths = min(
        1 << max(0, bits // 2 - 9), _MOST_PATHS, 1 + _SEARCH_BUDGET // (1 + len(operations))
    )
    return TileSizes(tile_bits, lowest_bits, excess, paths, register_bits=3 if adjoint else 4)


class StageOperations(NamedTuple):
    """A stage's gates, a basis of the flips inside a shard, and the parities that name a shard."""

    gates: list[RealGate]
    local: list[int]
    global_parities: list[int]

    def is_local(self, gate: RealGate) -> bool:
        return not any(restrict(flip, self.global_parities) for flip in gate.flips)


class ScheduledTile(NamedTuple):
    """The tile of one pass, and the gates that run in it."""

    tile: list[int]
    """A basis. It is empty if the pass streams its one gate."""
    gates: list[RealGate]


class _TilePath(NamedTuple):
    """A candidate in the beam: a linked list of tiles, and the gates that are left."""

    last: "tuple[ScheduledTile, _TilePath] | None"
    """The latest tile, and the path before it."""
    pending: Pending
    carried: list[int]
    """What the last tile can leave at the lowest bits."""
    seen: list[int] | None
    """The span of the tiles so far, for as long as that limits how many axes a tile touches."""

    def schedule(self) -> Iterator[ScheduledTile]:
        """The latest first."""
        path = self
        while path.last:
            scheduled, path = path.last
            yield scheduled


class TileSearch:
    """Schedules one stage (the gates between two remaps) after another.

    Unless `movable`, passes do not reorder bits, so the lowest bits always hold `lowest`.
    """

    def __init__(self, lowest: list[int], sizes: TileSizes, movable: bool) -> None:
        self._path = _TilePath(None, Pending.all_of(0), lowest, lowest)
        self._sizes = sizes
        self._movable = movable

    def schedule_stage(
        self, stage: StageOperations, upcoming: Sequence[int]
    ) -> list[ScheduledTile]:
        """Tiles that run all its gates, and prepare the next stage's `global_parities`."""
        gates, parities = stage.gates, stage.global_parities
        table = string_table(gates)
        allowed = np.array([stage.is_local(gate) for gate in gates], np.int64)
        carried = null_space(self._path.carried, parities)
        beam = [_TilePath(None, Pending.all_of(len(gates)), carried, self._path.seen)]
        while beam[0].pending:
            options = {
                (left := path.pending.without(ran)).front.tobytes(): (path, ran, left)
                for path in reversed(beam)
                for ran in self._choices(table, path, allowed)
            }
            beam = [
                self._extended(path._replace(pending=left), ran, stage, upcoming)
                for path, ran, left in nsmallest(self._sizes.paths, options.values(), _work_left)
            ]
        path = beam[0]
        # The next global axes can only be formed by passes whose tiles change their parities.
        wanted = len(Basis(restrict(parity, stage.local) for parity in upcoming))
        while (
            len(_separated(path, upcoming)) < wanted
            or len(null_space(path.carried, upcoming)) < self._sizes.lowest_bits
        ):
            path = self._closing_tile(path, [], stage.local, upcoming)
        self._path = path._replace(last=None, seen=None if upcoming else path.seen)
        return list(path.schedule())[::-1]

    def empty_tile(self, local: list[int]) -> ScheduledTile:
        return next(self._with_tile(self._path, [], [], local).schedule())

    def _choices(self, table: Ints, path: _TilePath, allowed: Ints) -> list[Ints]:
        """Candidates for the next pass, each as the rows of `table` (gates) that it would run."""
        sizes, pending = self._sizes, path.pending.first(WINDOW)
        free = limits = SubspaceLimits(sizes.tile_bits, path.carried, sizes.new_bits)
        if (seen := path.seen) is not None:
            limits = free._replace(seen=seen, seen_support=union(seen), excess=sizes.excess)
        runs = best_batches(table, pending, allowed, limits, max(8, 2 * sizes.paths), sizes.paths)
        if not runs and not self._movable:
            runs = best_batches(table, pending, allowed, free, 1)
        return runs or [pending[:0]]

    def _extended(
        self, path: _TilePath, ran: Ints, stage: StageOperations, upcoming: Sequence[int]
    ) -> _TilePath:
        """Add a pass. If nothing ran, it streams the first gate, or prepares a local one."""
        chosen, preferred = [stage.gates[row] for row in ran.tolist()], []
        if not path.pending:
            return self._closing_tile(path, chosen, stage.local, upcoming)
        if not chosen:
            row = path.pending.first(1)
            first = stage.gates[row[0]]
            if not stage.is_local(first):
                streamed = ScheduledTile([], [first])
                return path._replace(last=(streamed, path), pending=path.pending.without(row))
            preferred = Basis(path.seen or ()).extend(units(union(first.flips)))
        return self._with_tile(path, chosen, preferred, stage.local)

    def _closing_tile(
        self, path: _TilePath, gates: list[RealGate], local: list[int], upcoming: Sequence[int]
    ) -> _TilePath:
        """Add a tile whose spare dimensions prepare the next stage."""
        staying, flips = null_space(path.carried, upcoming), Basis(flips_of(gates)).vectors
        ready = Basis(null_space(flips, upcoming))
        preferred = ready.extend(staying + null_space(local, upcoming), self._sizes.lowest_bits)
        separated = _separated(path, upcoming)
        separated.extend(restrict(flip, upcoming) for flip in flips)
        preferred += [vector for vector in local if separated.add(restrict(vector, upcoming))]
        path = path._replace(carried=Basis(staying + path.carried).vectors)
        return self._with_tile(path, gates, preferred, local)

    def _with_tile(
        self, path: _TilePath, gates: list[RealGate], preferred: list[int], local: list[int]
    ) -> _TilePath:
        """Add a tile: the gates' flips, the overlap with the last tile, and what else fits."""
        size, carried = self._sizes.tile_bits, path.carried
        tile = Basis(flips_of(gates))
        new_rank = len(Basis(carried + tile.vectors)) - len(carried)
        tile.extend(carried, new_rank + self._sizes.lowest_bits)
        tile.extend(preferred, size)
        if path.seen is not None:
            seen = Basis(path.seen + tile.vectors)
            tile.extend(seen.extend(units(union(seen.vectors))), size)
        tile.extend(carried + local, size)
        path = path._replace(last=(ScheduledTile(tile.vectors, gates), path))
        if not self._movable:
            return path
        seen_now = None if path.seen is None else Basis(path.seen + tile.vectors).vectors
        return path._replace(carried=tile.vectors, seen=seen_now)


def _work_left(option: tuple[_TilePath, Ints, Pending]) -> tuple[int, int]:
    return option[2].work_left()


def _separated(path: _TilePath, parities: Sequence[int]) -> Basis:
    """The combinations of these parities that some tile of the path can change."""
    vectors = (vector for each in path.schedule() if parities for vector in each.tile)
    return Basis(restrict(vector, parities) for vector in vectors)
