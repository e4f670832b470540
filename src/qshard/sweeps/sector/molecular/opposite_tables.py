"""Builds the tables that `kernels.sector.molecular.opposite_tables` describes."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.sector_molecular import OppositeSpinPass
from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.sector.molecular import opposite_tables as at
from qshard.kernels.strings.tables import Labels, string_table
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts, deposit_bits, parities, subset_table
from qshard.numerics.checksums import checked_cache
from qshard.numerics.components import connected_classes
from qshard.state.layout import mask_of, members_of
from qshard.state.strings import labels_of
from qshard.sweeps.binding import Binding
from qshard.sweeps.tables import GrowingTable, aligned


class _Strings(NamedTuple):
    """All strings of one side of a tile, by their number of electrons, by label, and ascending."""

    values: Ints
    sets: Ints
    """Of each: its electrons times the order, plus its label."""
    firsts: Ints
    """Where each set starts, and the end."""
    places: Ints
    """By value."""


@checked_cache(16)
def _strings_of(labels: Labels, order: int) -> _Strings:
    every = np.arange(1 << len(labels))
    sets = bit_counts(every) * order + labels_of(every, labels)
    values = np.argsort(sets, kind="stable")
    firsts = np.searchsorted(sets[values], np.arange((len(labels) + 1) * order + 1))
    return _Strings(values, sets[values], firsts, np.argsort(values))


class _Links(NamedTuple):
    """Each excitation that acts on each string, in order of strings."""

    string: Ints
    excitation: Ints
    other: Ints
    """The string at the other end."""
    is_odd: Ints


def _links(side: _Strings, full: Ints, empty: Ints) -> _Links:
    """Excitation e needs orbital `full[e]` occupied, and `empty[e]` not, unless it is the same."""
    flips = (1 << full) ^ (1 << empty)
    string, excitation = np.nonzero(side.values[:, None] & (flips | (1 << full)) == 1 << full)
    between = np.abs((1 << full) - (1 << empty)) & ~flips
    values = side.values[string]
    other = side.places[values ^ flips[excitation]]
    return _Links(string, excitation, other, parities(values & between[excitation]))


class ClassWeights(NamedTuple):
    """Where a class has its part of the table of weights, and what that is made of."""

    first: int
    row_excitations: Ints
    column_excitations: Ints
    """Both are in orbitals of their side."""
    on_columns: Ints
    """The latter in bits of the tile."""
    columns: _Strings

    def refill(self, weights: Floats, integrals: SpinIntegrals) -> None:
        own = integrals.between_spins(self.row_excitations, self.column_excitations)
        table, _ = _weight_table(own[None], self.on_columns, self.columns)
        weights[self.first :][: table.size] = table.ravel()


class OppositeTableBuilder:
    def __init__(self, binding: Binding) -> None:
        self._binding, self._labelling = binding, binding.format.labelling(binding.layout)
        self._order = self._labelling.order
        self._passes = GrowingTable(np.int64, at.PASS_COLUMNS)
        self._shapes, self._lines = GrowingTable(np.int64, 7), GrowingTable(np.int64, 4)
        self._columns, self._sets = GrowingTable(np.int64), GrowingTable(np.int64)
        self._classes, self._bounds = GrowingTable(np.int64, 6), GrowingTable(np.int64)
        self._links, self._terms = GrowingTable(np.int32, 3), GrowingTable(np.int32, 3)
        self._visits, self._entries = GrowingTable(np.uint32, 2), GrowingTable(np.uint16, 2)
        self._weights = GrowingTable(np.float64)
        self._added_visits: dict[tuple[int, bytes], tuple[int, Ints]] = {}
        """Passes with the same block of columns share theirs."""
        self._most_lines = self._block_rows = 0
        self.work: list[float] = []
        """For each pass, the multiply-adds for each stored double, roughly."""
        self.class_weights: list[ClassWeights] = []

    @property
    def scratch_doubles(self) -> int:
        return at.scratch_for(self._most_lines, self._block_rows)

    def add(self, each: OppositeSpinPass) -> None:
        binding, column_axes, order = self._binding, each.lowest, self._order
        row_axes = members_of(each.tile & ~mask_of(column_axes))
        row_bits = [binding.layout.index(axis) - binding.format.column_bits for axis in row_axes]
        row_labels = tuple(self._labelling.rows[bit] for bit in row_bits)
        rows = _strings_of(row_labels, order)
        columns = _strings_of(self._labelling.columns[: len(column_axes)], order)
        below = [(1 << int(np.searchsorted(column_axes, axis))) - 1 for axis in row_axes]
        row = np.zeros(at.PASS_COLUMNS, np.int64)
        row[at.ROW_SIZE], row[at.COLUMN_SIZE] = len(row_axes), len(column_axes)
        row[at.AXES :][: each.tile.bit_count()] = column_axes + row_axes
        row[at.FIRST_COLUMN] = self._columns.add(columns.values)
        row[at.FIRST_SET], row[at.PARTS] = self._sets.add(columns.firsts), len(each.weights)
        row[at.FIRST_LINE] = self._lines.add_columns(
            rows.values,
            deposit_bits(rows.values, row_bits),
            subset_table(below, np.bitwise_xor)[rows.values],
            rows.sets % order,
        )
        on_rows = np.searchsorted(row_axes, each.row_excitations)
        on_columns = np.searchsorted(column_axes, each.column_excitations)
        labels = np.bitwise_xor.reduce(np.array(row_labels)[on_rows], axis=1)
        work = np.zeros((len(row_axes) + 1, len(column_axes) + 1, order), np.int64)
        row[at.FIRST_CLASS] = self._classes.length
        column_side, row_side = (members_of(side.axes) for side in binding.shape.sides)
        for own_rows, own_columns in _classes_of(each.weights, on_rows, on_columns):
            self.class_weights.append(
                ClassWeights(
                    self._weights.length,
                    np.searchsorted(row_side, each.row_excitations[own_rows]),
                    np.searchsorted(column_side, each.column_excitations[own_columns]),
                    on_columns[own_columns],
                    columns,
                )
            )
            weights, label = each.weights[:, own_rows[:, None], own_columns], labels[own_rows[0]]
            work += self._add_class(
                weights, label, rows, on_rows[own_rows], columns, on_columns[own_columns]
            )
        row[at.END_CLASS] = self._classes.length
        row[at.FIRST_SHAPE] = self._add_shapes(work * len(each.weights), rows, columns)
        row[at.END_SHAPE] = self._shapes.length
        self._passes.add(row)

    def arrays(self) -> tuple[NDArray[np.generic], ...]:
        stored, layout = self._binding.format, self._binding.layout
        header = stored.column_bits, stored.planes, self._order, self._most_lines
        axes = (1 << axis for axis in layout[: stored.row_bits + stored.column_bits])
        end = np.array([[0, self._entries.length]], np.uint32)
        return tuple(
            at.OppositeSpinTables(
                passes=self._passes.whole(),
                shapes=self._shapes.whole(),
                lines=self._lines.whole(),
                columns=self._columns.whole(),
                sets=self._sets.whole(),
                classes=self._classes.whole(),
                links=self._links.whole(),
                terms=self._terms.whole(),
                bounds=self._bounds.whole(),
                visits=np.concatenate([self._visits.whole(), end]),
                entries=self._entries.whole(),
                weights=aligned(self._weights.whole()),
                format=np.array([*header, *axes]),
                row_table=string_table((0,) * stored.row_bits, 1),
                column_table=self._labelling.column_table,
            )
        )

    def _add_class(
        self,
        weights: Floats,
        label: int,
        rows: _Strings,
        on_rows: Ints,
        columns: _Strings,
        on_columns: Ints,
    ) -> Ints:
        """Returns the rows of multiply-adds in a block, by its electron counts and its label."""
        is_diagonal, order = on_columns[:, 0] == on_columns[:, 1], self._order
        table, signed = _weight_table(weights, on_columns, columns)
        first_weight = self._weights.add(table)

        sources = _links(rows, on_rows[:, 0], on_rows[:, 1])
        is_own = (on_rows[:, 0] == on_rows[:, 1])[sources.excitation]
        first_term = self._terms.add_columns(
            sources.other - rows.firsts[rows.sets[sources.other] & -order],
            first_weight + sources.excitation * table.shape[2],
            1 - 2 * sources.is_odd,
        )
        terms = np.bincount(sources.string, minlength=len(rows.values))
        own = np.bincount(sources.string[is_own], minlength=len(rows.values))
        ends = first_term + np.cumsum(terms)
        links = self._links.add_columns(ends - terms, ends - own, ends)

        if (key := (len(columns.values), on_columns.tobytes())) not in self._added_visits:
            self._added_visits[key] = self._add_visits(columns, on_columns, signed)
        bounds, entries = self._added_visits[key]
        self._classes.add([links, bounds, signed, is_diagonal.any(), table[0].size, label])
        by_set = np.diff(np.append(0, np.cumsum(terms - own + (own > 0)))[rows.firsts])
        partners = np.arange(order)[:, None] ^ np.arange(order) ^ label
        work: Ints = np.tensordot(
            by_set.reshape(-1, order), entries.reshape(-1, order)[:, partners], (1, 1)
        )
        return work

    def _add_visits(self, columns: _Strings, on_columns: Ints, signed: int) -> tuple[int, Ints]:
        """Returns the first of their `bounds`, and the number of entries for each set.

        Their order fixes the rounding. Under a symmetry a visit has few entries, and the loop over
        those is predictable only if visits with equally many are neighbours.
        """
        is_diagonal = on_columns[:, 0] == on_columns[:, 1]
        moving, diagonal = on_columns[~is_diagonal], mask_of(on_columns[is_diagonal, 0].tolist())
        ranks = np.arange(len(columns.values)) - columns.firsts[columns.sets]
        links, filled = _links(columns, moving[:, 1], moving[:, 0]), columns.values & diagonal != 0
        string = np.append(links.string, np.flatnonzero(filled))
        lengths = np.bincount(string, minlength=len(ranks))
        visited = np.lexsort((lengths * (self._order > 1), columns.sets))
        order = np.argsort(np.argsort(visited)[string], kind="stable")
        slots = links.excitation + len(moving) * links.is_odd
        first_entry = self._entries.add_columns(
            ROW * np.append(ranks[links.other], ranks[filled])[order],
            np.append(slots, signed + ranks[filled])[order],
        )
        visited = visited[lengths[visited] > 0]
        starts = first_entry + np.append(0, np.cumsum(lengths[visited]))
        bounds = np.searchsorted(columns.sets[visited], np.arange(len(columns.firsts)))
        first_visit = self._visits.add_columns(ranks[visited], starts[:-1])
        return self._bounds.add(first_visit + bounds), np.diff(starts[bounds])

    def _add_shapes(self, work: Ints, rows: _Strings, columns: _Strings) -> int:
        """Add the shapes that occur in the sector, longest first so threads finish together."""
        occurs, order = np.zeros(work.shape, bool), self._order
        (height, width, _), sides = work.shape, self._binding.shape.sides
        outside = sides[1].axes.bit_count() - height + 1, sides[0].axes.bit_count() - width + 1
        for most in self._binding.format.counts:
            least = np.maximum(0, np.subtract(most, outside))
            occurs[least[0] : most[0] + 1, least[1] : most[1] + 1] = True
        counts = np.argwhere(occurs & (work > 0))
        k, m, label = counts[np.argsort(-work[*counts.T], kind="stable")].T
        lines = rows.firsts[::order]
        heights, widths = np.diff(lines)[k], np.diff(columns.firsts).reshape(-1, order).max(1)[m]
        assert widths.max(initial=0) <= at.MAX_LINE
        self._most_lines = max(self._most_lines, int(heights.max(initial=0)))
        self._block_rows = max(self._block_rows, int((heights * widths).max(initial=0)))
        self.work.append(work[k, m, label].sum() / max(1, (heights * widths).sum()))
        return self._shapes.add_columns(
            k, m, lines[k], heights, m * order + label, widths, ROW * work[k, m, label]
        )


def _classes_of(weights: Floats, on_rows: Ints, on_columns: Ints) -> list[tuple[Ints, Ints]]:
    """The row and column excitations of each class. Diagonal ones come last, in one class."""
    row_is_diagonal, column_is_diagonal = (
        each[:, 0] == each[:, 1] for each in (on_rows, on_columns)
    )
    row_classes, column_classes = connected_classes(
        weights.any(axis=0) | np.outer(row_is_diagonal, column_is_diagonal)
    )
    order = np.argsort(row_is_diagonal, kind="stable")
    return [
        (order[row_classes[order] == number], np.flatnonzero(column_classes == number))
        for number in np.unique(column_classes[column_classes >= 0])
    ]


def _weight_table(weights: Floats, on_columns: Ints, columns: _Strings) -> tuple[Floats, int]:
    """Return a row for each row excitation, and the length of its signed part."""
    is_diagonal = on_columns[:, 0] == on_columns[:, 1]
    moving, diagonal = weights[:, :, ~is_diagonal], on_columns[is_diagonal, 0]
    signed = -(-2 * moving.shape[2] // LANES) * LANES
    by_string = (-(-len(columns.values) // LANES) + 1) * LANES if len(diagonal) else 0
    table = np.zeros((*weights.shape[:2], signed + by_string))
    table[:, :, : 2 * moving.shape[2]] = np.concatenate([moving, -moving], axis=2)
    for column, orbital in zip(np.flatnonzero(is_diagonal), diagonal, strict=True):
        is_occupied = (columns.values >> orbital) & 1
        table[:, :, signed : signed + len(is_occupied)] += weights[:, :, column, None] * is_occupied
    return table, signed
