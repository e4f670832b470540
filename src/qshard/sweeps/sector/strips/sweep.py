"""Consecutive strip passes of a sector, as tables for a few kernel calls.

An excitation pairs whole strips, and some places within them. So it can rotate amplitudes where
they are stored, and a pass needs only that the strips which its gates connect fit the cache.

While passes keep a parity, each strip is sorted by it, and the part that must be zero is not read.
The first pass of a run sorts the strips and the last one restores them, so nothing else sees that
order. The terms are defined in `kernels/sector/strips/tables.py`.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate, chain, pairwise
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.reach import label_parities
from qshard.arithmetic.sector_gates import SectorStripPass
from qshard.arrays import Ints
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.sector.strips.passes import run_strip_passes
from qshard.kernels.sector.strips.ranges import BUNDLE_WORDS
from qshard.kernels.strings.tables import BYTE_LABELS, string_table
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.checksums import checked_cache, unchanged
from qshard.numerics.exact import LIMBS
from qshard.numerics.gf2 import Basis, dot, eliminate
from qshard.state.layout import Layout, bits_of, conditions_at, mask_of
from qshard.state.ownership import Ownership
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.gates.factors import RotationFactors
from qshard.sweeps.sector.strips.orders import Places, StripOrder, order_lists, sources
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_MOST_WINDOW_WORDS = 1 << 20
"""A kernel call takes no further pass once its windows may need so much room."""
_DOUBLES_A_THREAD = 1 << 13
"""With fewer, a thread waits longer than it works."""


class _Call(NamedTuple):
    """The tables of passes that share their lists of windows."""

    passes: Ints
    rotations: Ints
    actions: Ints
    lists: list[Places]
    """They are joined only for the call, since many sweeps have the same."""
    window_words: int
    factors: RotationFactors


class StripSweep:
    """Strip passes bound to a layout and a sector's format. All have the same inner axes."""

    def __init__(self, passes: Sequence[SectorStripPass], binding: Binding) -> None:
        assert len({mask_of(member.lowest) for member in passes}) == 1
        self.length, self._ownership = len(passes), binding.ownership
        self._calls = list(_calls(passes, binding))
        self._passes = np.concatenate([call.passes for call in self._calls])
        alike = [one.parities == other.parities for one, other in pairwise(passes)]
        self._is_like_next = np.array(alike, bool)
        self._row_table = string_table((0,) * binding.format.row_bits, 1)
        columns = binding.format.labelling(binding.layout).column_table
        self._column_table = columns[: columns[BYTE_LABELS]].copy()
        self._sizes, self.scratch_doubles = self._plan_scratch(passes, binding)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        start, stop, _ = passes.indices(self.length)
        rows = self._passes[start:stop].copy()
        _keep_sorted(rows, np.flatnonzero(self._is_like_next[start : stop - 1]))
        first = -start
        for call in self._calls:
            if len(own := rows[max(0, first) : max(0, first + len(call.passes))]):
                self._run_call(call, own, work, part)
            first += len(call.passes)

    def _run_call(self, call: _Call, rows: Ints, work: Workspace, part: Slice) -> None:
        rotations = call.rotations[rows[0, t.FIRST_ROTATION] : rows[-1, t.END_ROTATION]]
        with unchanged("sines and cosines", call.factors.at(work.angles)) as factors:
            work.team.run(
                run_strip_passes,
                self._sizes,
                rows,
                call.rotations,
                call.actions[np.bincount(rotations[:, t.ACTION]).nonzero()],
                np.concatenate(call.lists),
                np.empty(call.window_words, np.int64),
                _shards(self._ownership, work.rank),
                self._row_table,
                self._column_table,
                factors,
                work.psi,
                work.psi if work.lam is None else work.lam,
                *part,
                work.team.scratch(self.scratch_doubles).view(np.int64),
                work.angle_sums,
                work.checksum,
                threads=1 + (len(work.psi) >> part.bits) // _DOUBLES_A_THREAD,
            )

    def _plan_scratch(
        self, passes: Sequence[SectorStripPass], binding: Binding
    ) -> tuple[Ints, int]:
        """Return the kernel's `sizes`, and the length of a thread's scratch."""
        assert binding.shape.sector
        stored, inner = binding.format, len(passes[0].lowest)
        most = self._passes.max(axis=0).tolist()
        strips = 1 << most[t.DIMENSIONS]
        rotations = max(len(member.rotations) for member in passes)
        lengths = (
            t.HEADER_WORDS,
            strips,
            *[t.ENTRY_WORDS * strips] * 3,
            (inner + 1) << most[t.KIND_BITS],
            t.ENTRY_WORDS * (strips + 1),
            4 * strips + 3 * BUNDLE_WORDS,
            rotations,
            LIMBS * rotations,
            t.WINDOW_WORDS * comb(inner, inner // 2) + LANES,
        )
        starts = list(accumulate(length + -length % LANES for length in lengths))
        bits = stored.row_bits, stored.column_bits, inner, stored.shard_bits
        label_bits = binding.shape.sector.order.bit_length() - 1
        return np.array([*bits, label_bits, 1 + binding.is_adjoint, *starts]), 2 * starts[-1]


def _keep_sorted(rows: Ints, numbers: Ints) -> None:
    """Restore after these passes only the strips that the next one no longer visits.

    Those that it is the first to visit are zeros, in any order.
    """
    fixed = rows[numbers + 1, t.FIXED]
    rows[numbers + 1, t.SORTING] = -1
    rows[numbers, t.STAYING] = fixed
    rows[numbers, t.STAYING_VALUE] = rows[numbers + 1, t.FIXED_VALUE]
    rows[numbers[fixed & ~rows[numbers, t.FIXED] == 0], t.UNSORTING] = -1


def _calls(passes: Sequence[SectorStripPass], binding: Binding) -> Iterator[_Call]:
    tables, layout = _CallTables(binding), binding.layout
    for number, member in enumerate(passes, 1):
        tables.add(member, layout := member.layout_after(layout))
        if number == len(passes) or tables.window_words > _MOST_WINDOW_WORDS:
            yield tables.finished()
            tables = _CallTables(binding)


class _CallTables:
    """Collects a `_Call`. Rotations that act alike on the inner axes share their windows."""

    def __init__(self, binding: Binding) -> None:
        sector = binding.shape.sector
        assert sector
        self.window_words, self._is_adjoint = 0, binding.is_adjoint
        masks = enumerate(label_parities(sector))
        self._labels = [(mask, sector.irrep >> bit & 1) for bit, mask in masks][::-1]
        self._members: list[SectorStripPass] = []
        self._passes: list[Ints] = []
        self._rotations: list[tuple[int, ...]] = []
        self._actions: dict[tuple[int, ...], tuple[int, int]] = {}
        """Each one's number, and where its windows are."""
        self._lists: dict[tuple[StripOrder, ...], tuple[int, Places]] = {}
        self._list_entries = 0

    def finished(self) -> _Call:
        step = -1 if self._is_adjoint else 1
        rotations = [rotation for member in self._members for rotation in member.rotations[::step]]
        windows = [start for _, start in self._actions.values()]
        return _Call(
            np.array(self._passes),
            np.array(self._rotations),
            np.insert(np.array(list(self._actions)), t.WINDOWS, windows, axis=1),
            [table for _, table in self._lists.values()],
            self.window_words,
            RotationFactors(rotations, self._is_adjoint),
        )

    def add(self, member: SectorStripPass, layout: Layout) -> None:
        """Add a pass, given the layout that it leaves."""
        inner, row = mask_of(member.lowest), np.zeros(t.PASS_COLUMNS, np.int64)
        solved, on_keys = eliminate(member.parities, inner)
        sorting = [(mask, value) for mask, value, _ in solved]
        masks = (tuple(mask & inner for mask, _ in own) for own in (self._labels, sorting))
        before = StripOrder(member.lowest, *masks)
        order = before._replace(axes=layout[: len(member.lowest)])
        row[t.ORDER], row[t.REORDERING] = self._listed(order), self._listed(before, order)
        row[t.SORTING] = self._listed(before.stored, before)
        row[t.UNSORTING], row[t.STAYING_VALUE] = self._listed(order, order.stored), -1
        conditions = conditions_at((*self._labels, *sorting, *on_keys), layout)
        row[t.KIND_BITS], row[t.TESTS] = order.kind_bits, len(conditions)
        row[t.CONDITIONS :][: 2 * len(conditions)] = list(chain.from_iterable(conditions))
        row[t.FIXED] = bits_of(member.idle, layout)
        row[t.FIXED_VALUE] = bits_of(member.idle & member.initial, layout)
        basis = Basis(rotation.x & ~inner for rotation in member.rotations)
        row[t.DIMENSIONS], row[t.PIVOTS] = len(basis), bits_of(basis.pivots, layout)
        row[t.BASIS : t.CONDITIONS][: len(basis)] = [bits_of(x, layout) for x in basis.vectors]
        row[t.FIRST_ROTATION] = len(self._rotations)
        self._add_rotations(member, layout, order, basis)
        row[t.END_ROTATION] = len(self._rotations)
        self._members.append(member)
        self._passes.append(row)

    def _add_rotations(
        self, member: SectorStripPass, layout: Layout, order: StripOrder, basis: Basis
    ) -> None:
        inner_axes, inner_bits = mask_of(order.axes), (1 << len(order.axes)) - 1
        patterns = zip(member.rotations, member.patterns(), strict=True)
        by_axis = [(rotation.x, rotation.z, *pattern) for rotation, pattern in patterns]
        by_bit = extract_bits(np.array(by_axis), layout).tolist()
        listed, rows = self._listed(order), []
        for rotation, masks in zip(member.rotations, by_bit, strict=True):
            inner = [mask & inner_bits for mask in masks]
            action = *inner, listed, order.kind_bits
            if action not in self._actions:
                self._actions[action] = len(self._actions), self.window_words
                pairs = (inner_bits + 1) >> inner[t.TESTED].bit_count()
                # A window moves on by 8 places in one of its strips, unless it is a kind's first.
                most = min(pairs, inner_bits // 4 + 1 + order.kinds)
                self.window_words += 2 * order.kinds + 1 + max(pairs, t.WINDOW_WORDS * most)
            number, windows = self._actions[action]
            step = basis.coordinates(rotation.x & ~inner_axes)
            outer = [mask & ~inner_bits for mask in masks]
            rows.append(
                (*outer, windows, rotation.angle, step, number, dot(rotation.x, rotation.z))
            )
        self._rotations += reversed(rows) if self._is_adjoint else rows

    def _listed(self, *orders: StripOrder) -> int:
        """Return where one order is listed, or the permutation between two. That of none is -1."""
        if len(set(orders)) < len(orders):
            return -1
        if orders not in self._lists:
            table = order_lists(*orders) if len(orders) == 1 else sources(*orders)
            self._lists[orders] = self._list_entries, table
            self._list_entries += len(table)
        return self._lists[orders][0]


@checked_cache(64)
def _shards(ownership: Ownership, rank: int) -> Ints:
    """Return the global bits of a rank's shards, and their matrices by the ones in a row."""
    stored = ownership.sector
    assert stored
    prefixes = list(map(stored.prefix, ownership.shards_of(rank)))
    matrices = {prefix: np.full((stored.row_bits + 1, t.MATRIX_WORDS), -1) for prefix in prefixes}
    for prefix, offset, row_ones, column_ones, height, width in ownership.matrices_of(rank):
        matrices[prefix][row_ones] = offset, width, height * width, column_ones
    return np.array([[prefix, *table.ravel()] for prefix, table in matrices.items()])
