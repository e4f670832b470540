"""One side of a sector as it is placed, and where its strings lie."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.sector.molecular.same_tables import PREFIX_BITS
from qshard.kernels.strings.tables import Labels
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.checksums import checked_cache
from qshard.state.sector_format import Matrix
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import label_of, labels_of, numbers_of, strings, strings_by_label
from qshard.sweeps.binding import Binding
from qshard.sweeps.tables import GrowingTable


class BoundSide(NamedTuple):
    local_axes: tuple[int, ...]
    global_axes: tuple[int, ...]
    prefix_shift: int
    """Where its global bits start in a shard's prefix."""
    local_labels: Labels
    global_labels: Labels
    order: int

    @property
    def labels(self) -> Labels:
        """The labels in order of axes."""
        every = self.local_axes + self.global_axes, self.local_labels + self.global_labels
        return tuple(label for _, label in sorted(zip(*every, strict=True)))

    def prefix_of(self, matrix: Matrix) -> int:
        return (matrix.prefix >> self.prefix_shift) & ((1 << len(self.global_axes)) - 1)

    def label_of(self, prefix: int) -> int:
        return label_of(prefix, self.global_labels)

    def prefixes(self, electrons: int) -> list[int]:
        """List the prefixes that leave a number of electrons that the local bits can hold."""
        every = range(1 << len(self.global_axes))
        return [each for each in every if 0 <= electrons - each.bit_count() <= len(self.local_axes)]

    def places(self, electrons: int) -> Ints:
        """Place the strings, by label and then in order of axes.

        A place is the string's rank among those with its prefix and label, and below that its
        prefix.
        """
        axes, bits = self.local_axes + self.global_axes, len(self.local_axes)
        every = np.concatenate(strings_by_label(self.labels, self.order, electrons))
        placed = deposit_bits(every, np.argsort(axes).tolist())
        ranks = numbers_of(placed & ((1 << bits) - 1), self.local_labels)
        return (ranks << PREFIX_BITS) | (placed >> bits)


def bound_sides(binding: Binding) -> tuple[BoundSide, BoundSide]:
    """The columns, and then the rows."""
    stored, layout = binding.format, binding.layout
    labelling, cut = stored.labelling(layout), stored.global_column_bits
    top, local_rows = layout[stored.shard_bits :], layout[stored.column_bits :][: stored.row_bits]
    columns = layout[: stored.column_bits], top[:cut], 0, labelling.columns, labelling.prefix[:cut]
    rows = local_rows, top[cut:], cut, labelling.rows, labelling.prefix[cut:]
    return BoundSide(*columns, labelling.order), BoundSide(*rows, labelling.order)


class StringNumbers(NamedTuple):
    """The tables of these names in `SameSpinTables`."""

    low_numbers: NDArray[np.int32]
    high_numbers: Ints
    places: Ints


@checked_cache(4)
def string_numbers(side: BoundSide, electrons: int) -> StringNumbers:
    """The low bits are half of the side's."""
    labels, low_bits = side.labels, len(side.labels) // 2
    low = numbers_of(np.arange(1 << low_bits), labels[:low_bits]).astype(np.int32)
    highs = np.arange(1 << (len(labels) - low_bits)) << low_bits
    by_label = strings_by_label(labels, side.order, electrons)
    firsts = np.cumsum([0, *map(len, by_label)])[:-1, None]
    high = firsts + np.array([np.searchsorted(own, highs) for own in by_label])
    return StringNumbers(low, high, side.places(electrons))


class LocalStrings(NamedTuple):
    table: Ints
    """Each string, with its row or column in a matrix."""
    bounds: dict[int, list[int]]
    """For each number of ones, where the strings of each label start, and the end."""


@checked_cache(128)
def local_strings(
    labels: Labels, order: int, are_rows: bool, counts: tuple[int, ...], part: Slice = WHOLE
) -> LocalStrings:
    """List the strings with any of these numbers of ones, within the slice."""
    table, bounds = GrowingTable(np.int64, 2), {}
    for ones in counts:
        every = strings(len(labels), ones)
        own, bounds[ones] = labels_of(every, labels), [table.length]
        for label in range(order):
            rows = np.flatnonzero(own == label)
            found = np.column_stack([every[rows], rows if are_rows else np.arange(len(rows))])
            table.add(found[found[:, 0] & part.fixed == part.value])
            bounds[ones].append(table.length)
    return LocalStrings(table.whole(), bounds)
