"""Each rotation as lists of pairs of row patterns and pairs of column patterns.

A pattern is a value of the tile's row qubits, or of its column qubits. A single excitation between
the two lowest of three row qubits pairs 001 with 010, and 101 with 110. It pairs each column
pattern with itself. The kernel rotates every combination of a row pair and a column pair.
Pairs are grouped by their patterns' numbers of ones and labels.
"""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.operations import Condition
from qshard.arithmetic.sector_gates import PhasedRotation
from qshard.arrays import Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.strings.tables import Labels
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.numerics.checksums import checked_cache
from qshard.numerics.gf2 import Basis, dot, eliminate, units
from qshard.state.sector import Sector
from qshard.state.strings import labels_of
from qshard.sweeps.tables import GrowingTable

_KEPT_ACTIONS = 1 << 14
"""Those of a sweep with 10,000 angles. Both sweeps are built twice, and each time ask for all in
turn, so a cache that cannot hold them all never has one."""


class _Action(NamedTuple):
    """What a rotation does to one side of a tile, in masks of that side's patterns."""

    labels: Labels
    order: int
    planes: int
    flip: int
    z: int
    tests: tuple[Condition, ...]
    """The first pattern of each pair meets these."""
    shared: tuple[int, ...]
    """This side's part of each condition that also reads other axes."""


@dataclass(unsafe_hash=True)
class PatternSide:
    """A tile's row axes with the imaginary axis, or its column axes."""

    mask: int
    imaginary: int
    labels: Labels
    order: int

    def __init__(self, sector: Sector, qubits: int, imaginary: int = 0) -> None:
        self.mask, self.planes = qubits | imaginary, 1 + bool(imaginary)
        self.labels, self.order = tuple(map(sector.label_of, units(qubits))), sector.order
        self.imaginary = imaginary
        self._bits = {axis: 1 << bit for bit, axis in enumerate(units(self.mask))}

    def pattern(self, axes: int) -> int:
        pattern, axes = 0, axes & self.mask
        while axes:
            pattern |= self._bits[axes & -axes]
            axes &= axes - 1
        return pattern


class RotationTables:
    """The kernel's tables of rotations. Those that act alike on a side share its pairs."""

    def __init__(self) -> None:
        self.rows: list[tuple[int, ...]] = []
        self._conditions: list[Condition] = []
        self._groups, self._pairs = GrowingTable(np.int32), GrowingTable(np.uint16, 2)
        self._buckets = GrowingTable(np.int64, t.BUCKET_COLUMNS)
        self._known: dict[_Action, int] = {}

    def tables(self) -> tuple[Ints, ...]:
        return (
            np.array(self.rows, np.int64).reshape(-1, t.ROTATION_COLUMNS),
            np.array(self._conditions, np.int64).reshape(-1, 2),
            self._groups.whole(),
            self._buckets.whole(),
            self._pairs.whole().ravel(),
        )

    def add(
        self,
        rotation: RealRotation,
        rows: PatternSide,
        columns: PatternSide,
        in_tile: tuple[int, int] = (0, 0),
    ) -> None:
        """Append a rotation. One in a window also has its TILE_FLIP and TILE_Z."""
        axis = rotation.axis if isinstance(rotation, PhasedRotation) else -1
        masks = rotation.x, rotation.z, rotation.conditions, isinstance(rotation, PhasedRotation)
        actions, shared = _actions(*masks, rows, columns)
        groups = map(self._groups_of, actions)
        first, mirror = len(self._conditions), -dot(rotation.x, rotation.z)
        self._conditions += shared
        own = rotation.z, mirror, rotation.angle, axis, first, len(self._conditions)
        self.rows.append((*own, *groups, *in_tile))

    def _groups_of(self, action: _Action) -> int:
        if action not in self._known:
            groups, buckets, pairs = _pairs_of(action)
            first_pair = self._pairs.add(pairs)
            first_bucket = self._buckets.add(buckets + np.array([first_pair] * 3 + [0, 0]))
            self._known[action] = self._groups.add(groups + first_bucket)
        return self._known[action]


@lru_cache(_KEPT_ACTIONS)
def _actions(
    x: int,
    z: int,
    given: tuple[Condition, ...],
    is_phased: bool,
    rows: PatternSide,
    columns: PatternSide,
) -> tuple[list[_Action], list[Condition]]:
    """Split a rotation into each side's action, and the conditions that read both or other axes.

    The adjoint sweep, and the next round of a circuit that grows, ask for most of them again.
    """
    conditions, flipped = list(given), x & rows.mask or x
    if is_phased:
        x = flipped = x & ~rows.imaginary
        conditions.append((rows.imaginary, 0))
    if flipped:
        # Each pair is listed once, from the pattern that has a zero at this axis.
        conditions.append((flipped & -flipped, 0))
    tests = [eliminate(conditions, ~side.mask)[1] for side in (rows, columns)]
    met = Basis((mask << 1) | value for each in tests for mask, value in each)
    shared = [(mask, value) for mask, value in conditions if met.add((mask << 1) | value)]
    actions = [
        _Action(
            side.labels,
            side.order,
            side.planes,
            side.pattern(x),
            side.pattern(z),
            tuple((side.pattern(mask), value) for mask, value in own),
            tuple(side.pattern(mask) for mask, _ in shared),
        )
        for side, own in zip((rows, columns), tests, strict=True)
    ]
    return actions, shared


@checked_cache(_KEPT_ACTIONS)
def _pairs_of(action: _Action) -> tuple[Ints, Ints, NDArray[np.uint16]]:
    """List an action's groups, buckets and pairs, numbered from zero."""
    firsts, kinds, positions = patterns_of(action.labels, action.order, action.planes)
    for mask, value in action.tests:
        firsts = firsts[np.bitwise_count(firsts & mask) & 1 == value]
    keys = (kinds[firsts] << 16) | kinds[firsts ^ action.flip]
    for mask in reversed(action.shared):
        keys = (keys << 1) | parities(firsts & mask)
    keys = (keys << 1) | parities(firsts & action.z)
    order = np.argsort(keys, kind="stable")
    firsts, keys = firsts[order], keys[order]
    pairs = positions[np.stack([firsts, firsts ^ action.flip], axis=1)].astype(np.uint16)
    distinct = keys[np.diff(keys >> 1, prepend=-1) > 0] >> 1
    bounds = np.searchsorted(keys, 2 * distinct[:, None] + np.arange(3))
    both, shared = np.divmod(distinct, 1 << len(action.shared))
    groups = np.searchsorted(both >> 16, np.arange((len(action.labels) + 1) * action.order + 1))
    return groups, np.column_stack([bounds, both & 0xFFFF, shared]), pairs


@checked_cache(64)
def patterns_of(labels: Labels, order: int, planes: int) -> tuple[Ints, Ints, Ints]:
    """List all patterns, their kinds, and their positions among those of their kind."""
    patterns = np.arange(planes << len(labels))
    qubits = patterns & ((1 << len(labels)) - 1)
    kinds = bit_counts(qubits) * order + labels_of(qubits, labels)
    places = np.argsort(kinds, kind="stable")
    return patterns, kinds, np.argsort(places) - np.searchsorted(kinds[places], kinds)
