"""The tables of the passes that apply Givens rotations window by window."""

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.sector_gates import SectorGatePass, has_complex_sine
from qshard.arrays import Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.strings.tables import Labels
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.gf2 import union
from qshard.state.layout import members_of
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.gates.pairs import PatternSide, RotationTables, patterns_of
from qshard.sweeps.tables import GrowingTable


class WindowTables:
    """Collects groups and their sets. Windows at the same bits of like tiles share those."""

    def __init__(self, binding: Binding, rotations: RotationTables) -> None:
        assert binding.shape.sector
        self._sector, self._rotations = binding.shape.sector, rotations
        self._imaginary, self._step = binding.shape.imaginary_mask, -1 if binding.is_adjoint else 1
        self._groups = GrowingTable(np.int64, t.GROUP_COLUMNS)
        self._sets = GrowingTable(np.int64, t.SET_COLUMNS)
        self._bounds, self._members = GrowingTable(np.int64), GrowingTable(np.uint16)
        self._patterns_at: dict[Labels, int] = {}
        self._sets_at: dict[tuple[Labels, int], int] = {}

    def tables(self) -> tuple[Ints, ...]:
        return self._groups.whole(), self._bounds.whole(), self._sets.whole(), self._members.whole()

    def add(self, sheared: SectorGatePass, *sides: PatternSide) -> tuple[int, int, int, bool]:
        """Add a pass with its rotations, and return its columns from FIRST_GROUP on."""
        assert sheared.tile.bit_count() <= t.MOST_SHEARED_QUBITS
        assert not all(side.labels for side in sides), "a tile of shears has qubits of both sides"
        tile, nothing = PatternSide(self._sector, sheared.tile), PatternSide(self._sector, 0)
        first_group, first = self._groups.length, 0
        for group in sheared.grouped()[:: self._step]:
            window = union(rotation.x for rotation in group) & ~self._imaginary
            assert len(group) <= t.MOST_IN_WINDOW or not window
            own = (PatternSide(self._sector, window), nothing) if window else sides
            for rotation in group[:: self._step]:
                in_tile = tile.pattern(rotation.x), tile.pattern(rotation.z & ~window)
                on_qubits = replace(rotation, x=rotation.x & window) if window else rotation
                self._rotations.add(on_qubits, own[0], own[1], in_tile)
            sets = self._sets_of(tile.labels, tile.pattern(window)) if window else -1
            self._groups.add([first, first + len(group), sets])
            first += len(group)
        is_complex = any(has_complex_sine(turn, self._imaginary) for turn in sheared.rotations)
        return first_group, self._groups.length, self._patterns_of(tile.labels), is_complex

    def _patterns_of(self, labels: Labels) -> int:
        """Return where the bounds of a tile's patterns are, which ascend within each kind."""
        if labels not in self._patterns_at:
            kinds = patterns_of(labels, self._sector.order, 1)[1]
            first = self._members.add(by_kind := np.argsort(kinds, kind="stable"))
            self._patterns_at[labels] = self._add_bounds(first, kinds[by_kind], labels)
        return self._patterns_at[labels]

    def _sets_of(self, labels: Labels, window: int) -> int:
        """Return where the bounds of a window's sets are. Those with no pair are left out."""
        if (labels, window) not in self._sets_at:
            bits, order = members_of(window), self._sector.order
            patterns, kinds, positions = patterns_of(labels, order, 1)
            listed = np.lexsort((patterns, patterns & ~window, kinds))
            keys = (kinds << len(labels) | patterns & ~window)[listed]
            _, starts, sizes = np.unique(keys, return_index=True, return_counts=True)
            starts = starts[sizes > 1]
            firsts, first_member = listed[starts], self._members.add(LANES * positions[listed])
            window_kinds = patterns_of(tuple(labels[bit] for bit in bits), order, 1)[1]
            first = self._sets.add_columns(
                first_member + starts, window_kinds[extract_bits(firsts, bits)], firsts & ~window
            )
            self._sets_at[labels, window] = self._add_bounds(first, kinds[firsts], labels)
        return self._sets_at[labels, window]

    def _add_bounds(self, first: int, ascending_kinds: Ints, labels: Labels) -> int:
        every = np.arange((len(labels) + 1) * self._sector.order + 1)
        return self._bounds.add(first + np.searchsorted(ascending_kinds, every))
