"""Shards that hold only the amplitudes of a sector."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import accumulate
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Ints
from qshard.kernels.strings.tables import Labels, string_table
from qshard.numerics.bit_tables import bit_counts, subset_table
from qshard.numerics.checksums import CachedTables
from qshard.numerics.gf2 import units
from qshard.state.layout import Layout, Shape, mask_of, members_of
from qshard.state.row_widths import Widths, aligned, longest_of, longest_rows, side_by_side
from qshard.state.sector import Counts, Sector
from qshard.state.shard_format import Blocks, Grid
from qshard.state.slices import Piece
from qshard.state.strings import (
    BINOMIALS,
    label_of,
    labels_of,
    order_of,
    strings,
    strings_by_label,
)

PADDING_DOUBLES = 64
"""Zeros after a rank's last shard, so that a kernel may load a whole vector at any offset."""


class Matrix(NamedTuple):
    """The amplitudes of a shard that have given numbers of ones in its local rows and columns.

    Row i and column j hold `strings(row_bits, row_ones)[i]` and
    `strings(column_bits, column_ones)[j]`, at `offset + i * width + j`. In a complex state that is
    the real part, and the imaginary part lies `height * width` further on.

    With labels a row holds only the columns that `Labelling.column_labels` names, in ascending
    order from its start. Zeros fill the rest of `width`, which is the same in every layout.
    """

    prefix: int
    offset: int
    row_ones: int
    column_ones: int
    height: int
    width: int


class Labelling(NamedTuple):
    """The labels of a physical index's bits in one layout. For the trivial group all are 0."""

    columns: Labels
    rows: Labels
    prefix: Labels
    irrep: int
    order: int

    @property
    def column_table(self) -> Ints:
        """The `string_table` of the local columns."""
        return string_table(self.columns, self.order)

    @property
    def row_table(self) -> Ints:
        """The string table of the local rows.

        It gives labels, but rows are numbered without regard to them.
        """
        return string_table(self.rows, self.order)

    def local_label(self, prefix: int) -> int:
        """What the labels of a row and of its columns XOR to, in the shard with this prefix."""
        return self.irrep ^ label_of(prefix, self.prefix)

    def column_labels(self, matrix: Matrix, rows: slice = slice(None)) -> Ints:
        """Find for each row the label of the columns that it holds."""
        own = labels_of(strings(len(self.rows), matrix.row_ones)[rows], self.rows)
        return own ^ self.local_label(matrix.prefix)

    def column_strings(self, ones: int) -> list[Ints]:
        """List for each label the columns of a row that holds it."""
        return strings_by_label(self.columns, self.order, ones)


class SectorFormat(Struct, frozen=True, dict=True, cache_hash=True, omit_defaults=True):
    """A shard is one `Matrix` for each of the sector's counts that its prefix allows.

    From the lowest bit up, a physical index has the local column bits, the local row bits, the
    imaginary bit if there is one, the global column bits and the global row bits. A layout keeps
    column axes at column bits and row axes at row bits. So no remap or shuffle changes a shard's
    size, and two blocks that a remap exchanges have the same shape. A square sector may also lie
    transposed, with all its column axes at row bits. Only the layout tells.

    With labels the blocks of a remap of columns would differ in length from row to row. So a
    shuffle first *spreads* each row: each value of the columns in `spread_mask` gets a padded
    *segment* at a fixed place. Segments are exchanged whole, and a shuffle closes the gaps.
    """

    row_bits: int = field(name="row_bits")
    column_bits: int = field(name="column_bits")
    global_row_bits: int = field(name="global_row_bits")
    global_column_bits: int = field(name="global_column_bits")
    planes: int = field(name="planes")
    """1 for a real state, and 2 for a complex one."""
    counts: Counts = field(name="counts")
    prefixes: tuple[int, ...] = field(name="prefixes", default=())
    """Of each shard, in stored order. A prefix that allows no amplitude has no shard."""
    labels: Labels = field(name="labels", default=())
    """Of each qubit, as in the sector."""
    irrep: int = field(name="irrep", default=0)
    widths: Widths = field(name="widths", default=())
    """With labels, a matrix's width for each number of ones in the local columns."""
    segments: Widths = field(name="segments", default=())
    """If labelled columns are ever remapped: a segment's length for each number of ones in it."""

    @classmethod
    def of(cls, shape: Shape) -> "SectorFormat":
        """Make a shape's format, with its shards in the order of their prefixes."""
        assert shape.sector
        columns, rows = shape.sides
        bits = rows.local_bits, columns.local_bits, rows.global_bits, columns.global_bits
        empty = cls(*bits, planes=1 if shape.real else 2, counts=shape.sector.counts)
        if labels := shape.sector.labels:
            own = tuple(labels[axis] for axis in members_of(columns.axes))
            widths = aligned(longest_rows(own, shape.sector.order, columns.global_bits))
            empty = replace(empty, labels=labels, irrep=shape.sector.irrep, widths=widths)
        return replace(empty, prefixes=tuple(filter(empty.doubles, range(1 << shape.global_bits))))

    def with_segments_for(self, layouts: Iterable[Layout]) -> "SectorFormat":
        """Add room to spread the rows in these layouts. There must be one at least."""
        low = self.column_bits - self.spread_mask.bit_count()
        choices = (self.labelling(layout).columns[:low] for layout in layouts)
        segments = longest_of(choices, order_of(self.labels))
        spread = aligned(side_by_side(segments, self.column_bits - low))
        return replace(self, segments=segments, widths=tuple(map(max, self.widths, spread)))

    def shape_in(self, layout: Layout) -> Shape:
        """The reverse of `of`. The layout tells which axes each side has."""
        top = layout[self.shard_bits :]
        columns = mask_of(layout[: self.column_bits] + top[: self.global_column_bits])
        qubits = self.column_bits + self.row_bits + self.global_bits
        rows = ((1 << qubits) - 1) & ~columns
        sector = Sector(rows, columns, self.counts, self.labels, self.irrep)
        return Shape(qubits, self.planes == 1, self.global_bits, sector, self.global_row_bits)

    def labelling(self, layout: Layout) -> Labelling:
        own = tuple(self.labels[axis] if axis < len(self.labels) else 0 for axis in layout)
        rows = own[self.column_bits :][: self.row_bits]
        return Labelling(
            own[: self.column_bits], rows, own[self.shard_bits :], self.irrep, order_of(self.labels)
        )

    def width(self, column_ones: int) -> int:
        return self.widths[column_ones] if self.labels else comb(self.column_bits, column_ones)

    def segment_starts(self, column_ones: Ints) -> Ints:
        """Find where segments start, along one more axis for the value of the spread bits."""
        values = np.arange(1 << self.spread_mask.bit_count())
        lengths = _entries(self.segments, column_ones[..., None] - bit_counts(values))
        starts: Ints = lengths.cumsum(axis=-1) - lengths
        return starts

    def block_widths(self, fixed_bits: int, ones: Ints) -> Ints:
        """The doubles of a row that have given values in so many columns, and `ones` in others."""
        if not self.labels:
            return _choose(self.column_bits - fixed_bits, ones)
        if not fixed_bits:
            return _entries(self.widths, ones)
        return _entries(
            side_by_side(self.segments, self.spread_mask.bit_count() - fixed_bits), ones
        )

    @property
    def spread_mask(self) -> int:
        """The mask of as many of the highest local column bits as there are global ones."""
        return self.column_mask & ~(self.column_mask >> self.global_column_bits)

    @property
    def shard_bits(self) -> int:
        return self.column_bits + self.row_bits + self.planes - 1

    @property
    def global_bits(self) -> int:
        return self.global_column_bits + self.global_row_bits

    @property
    def row_mask(self) -> int:
        """The local row bits of a physical index."""
        return ((1 << self.row_bits) - 1) << self.column_bits

    @property
    def column_mask(self) -> int:
        """The local column bits of a physical index."""
        return (1 << self.column_bits) - 1

    @property
    def imaginary_mask(self) -> int:
        """The imaginary bit of a physical index, if there is one."""
        return (self.planes - 1) << (self.column_bits + self.row_bits)

    @cached_property
    def spin_swaps(self) -> tuple[tuple[int, int], ...] | None:
        """The pairs of a column bit and its equal among the row bits, if the sides are as long."""
        first_row = self.shard_bits + self.global_column_bits
        columns = [*range(self.column_bits), *range(self.shard_bits, first_row)]
        rows = [*members_of(self.row_mask), *range(first_row, first_row + self.global_row_bits)]
        is_square = len(columns) == len(rows) and not self.labels
        return tuple(zip(columns, rows, strict=True)) if is_square else None

    def matrices(self, prefix: int, offset: int = 0) -> Iterator[Matrix]:
        """List the matrices of the shard with this prefix, if it starts at `offset`."""
        global_row_ones = (prefix >> self.global_column_bits).bit_count()
        global_column_ones = prefix.bit_count() - global_row_ones
        for row_ones, column_ones in self.counts:
            row_ones, column_ones = row_ones - global_row_ones, column_ones - global_column_ones
            if 0 <= row_ones <= self.row_bits and 0 <= column_ones <= self.column_bits:
                height, width = comb(self.row_bits, row_ones), self.width(column_ones)
                yield Matrix(prefix, offset, row_ones, column_ones, height, width)
                offset += self.planes * height * width

    def doubles(self, prefix: int) -> int:
        return self.planes * sum(each.height * each.width for each in self.matrices(prefix))

    @property
    def shard_of_prefix(self) -> Ints:
        """-1 where there is none."""
        return self._shard_of_prefix.use()

    @cached_property
    def _shard_of_prefix(self) -> CachedTables[Ints]:
        def build() -> Ints:
            shards = np.full(1 << self.global_bits, -1)
            shards[list(self.prefixes)] = np.arange(len(self.prefixes))
            return shards

        return CachedTables(build)

    @cached_property
    def _starts(self) -> tuple[int, ...]:
        return 0, *accumulate(map(self.doubles, self.prefixes))

    def start(self, shard: int) -> int:
        return self._starts[shard]

    def prefix(self, shard: int) -> int:
        return self.prefixes[shard]

    def padded(self, doubles: int) -> int:
        return doubles + (-doubles) % 8 + PADDING_DOUBLES

    def grids(self, shard: int, layout: Layout, most_rows: int | None = None) -> Iterator[Grid]:
        """One for each matrix, label and run of rows. The imaginary parts count as further rows."""
        prefix, labelling = self.prefixes[shard], self.labelling(layout)
        column_prefix = prefix & ((1 << self.global_column_bits) - 1)
        planes = np.arange(self.planes)[:, None]
        for each in self.matrices(prefix):
            height = most_rows or each.height
            for top in range(0, each.height, height):
                part = slice(top, top + height)
                row_strings = strings(self.row_bits, each.row_ones)[part]
                rows = (planes << self.row_bits | row_strings) << self.column_bits
                rows |= (prefix - column_prefix) << self.shard_bits
                numbers = planes * each.height + np.arange(top, top + len(row_strings))
                starts = each.offset + numbers * each.width
                held = labelling.column_labels(each, part)
                for label, columns in enumerate(labelling.column_strings(each.column_ones)):
                    if len(columns) and (own := held == label).any():
                        columns = columns | (column_prefix << self.shard_bits)
                        yield Grid(starts[:, own].ravel(), rows[:, own].ravel(), columns)

    def find(self, indices: Ints, layout: Layout, starts: Ints) -> Ints:
        from qshard.kernels.state.lookup import find_in_sector  # Clients load no Numba.

        prefixes, labelling = np.arange(1 << self.global_bits), self.labelling(layout)
        matrices = np.full((len(prefixes), self.row_bits + 1, self.column_bits + 1), -1)
        for shard in np.flatnonzero(starts >= 0).tolist():
            for each in self.matrices(self.prefixes[shard], int(starts[shard])):
                matrices[each.prefix, each.row_ones, each.column_ones] = each.offset
        find_in_sector(
            indices,
            self.shard_bits,
            labelling.column_table,
            labelling.row_table,
            string_table((0,) * self.row_bits, 1),
            labels_of(prefixes, labelling.prefix) ^ self.irrep,
            self.block_widths(0, np.arange(self.column_bits + 1)),
            matrices,
            offsets := np.empty_like(indices),
        )
        return offsets

    def prefixes_of(self, shards: Ints) -> Ints:
        return np.array(self.prefixes)[shards]

    def shards_with(self, prefixes: Ints) -> Ints:
        return self.shard_of_prefix[prefixes]

    def blocks(self, prefixes: Ints, swapped: int, values: Ints, piece: Piece) -> Blocks:
        """Return a block for each matrix, value of the piece and plane, unless it is empty."""
        if self.labels and swapped & self.column_mask:
            assert self.segments and not swapped & self.column_mask & ~self.spread_mask
            others = self.spread_mask & ~swapped
            every = np.array(piece.values)[:, None] | subset_table(units(others))
            piece = Piece(piece.fixed | others, tuple(every.ravel().tolist()))
        fixed, counts = swapped | piece.fixed, np.array(self.counts)
        masks = (self.row_mask & ~fixed) >> self.column_bits, self.column_mask & ~fixed
        global_row_ones = bit_counts(prefixes >> self.global_column_bits)[:, None]
        row_ones = counts[:, 0] - global_row_ones
        column_ones = counts[:, 1] - (bit_counts(prefixes)[:, None] - global_row_ones)
        strides = self.block_widths(0, column_ones)
        sizes = _choose(self.row_bits, row_ones) * strides
        offsets = self.planes * (sizes.cumsum(axis=1) - sizes)

        given = (prefixes << self.shard_bits | values)[:, None, None, None]
        given = given | np.arange(self.planes) * self.imaginary_mask
        given_bits = piece.fixed & (swapped | ~(self.row_mask | self.column_mask))
        is_in_piece = (given ^ np.array(piece.values)[:, None]) & given_bits == 0
        values = values[:, None, None] | np.array(piece.values) & ~given_bits
        row_values = (values & self.row_mask) >> self.column_bits
        column_values = values & self.column_mask
        row_ones = row_ones[..., None] - bit_counts(row_values)
        ones_left = column_ones[..., None] - bit_counts(column_values)
        widths = self.block_widths(self.column_bits - masks[1].bit_count(), ones_left)
        doubles = _choose(masks[0].bit_count(), row_ones) * widths
        owner, matrix, part, planes = np.nonzero(doubles[..., None] * is_in_piece)
        starts = offsets[owner, matrix] + planes * sizes[owner, matrix]
        columns = [column_values[owner, 0, part], ones_left[owner, matrix, part]]
        if self.labels:  # A whole row or a segment moves, whatever its label.
            assert not piece.fixed & self.column_mask & ~self.spread_mask
            places = self.segment_starts(column_ones)
            starts += places[owner, matrix, columns[0] >> masks[1].bit_count()]
            columns = [np.zeros_like(owner)] * 2
        shapes = [
            strides[owner, matrix],
            widths[owner, matrix, part],
            row_values[owner, 0, part],
            row_ones[owner, matrix, part],
            *columns,
        ]
        return Blocks(masks, owner, starts, doubles[owner, matrix, part], np.column_stack(shapes))


def _entries(by_ones: Sequence[int], ones: Ints) -> Ints:
    """Zero for an impossible number of ones."""
    found: Ints = np.array([*by_ones, 0])[ones.clip(-1, len(by_ones))]
    return found


def _choose(bits: int, ones: Ints) -> Ints:
    return _entries(BINOMIALS[bits].tolist(), ones)
