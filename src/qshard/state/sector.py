"""The sector: the basis states to which a circuit's conserved counts confine its state."""

from itertools import product
from typing import Literal

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Ints
from qshard.kernels.strings.tables import Labels, string_counts
from qshard.numerics.gf2 import units
from qshard.state.strings import label_of, order_of

Storage = Literal["auto", "full", "sector", "irrep", "half", "even"]
"""Whether a plan stores all amplitudes, those of a sector, one irrep of those, or only what the
gates before the circuit's last singles reach. "even" stores the sector, and sends only that."""

Counts = tuple[tuple[int, int], ...]
"""Pairs of a number of ones among the row qubits and a number among the column qubits."""


class Sector(Struct, frozen=True, omit_defaults=True):
    """The qubits are split into two sides, and a basis state belongs if it has one of `counts`.

    For a molecule with 5 + 4 electrons the sides are the spins, and `counts` is ((5, 4),). If only
    their total is conserved it is ((0, 9), (1, 8), ..., (9, 0)). The amplitudes with one pair of
    counts form a matrix, with a row for each string of the row qubits and a column for each string
    of the others. The state is zero outside the sector, and may be zero in parts of it.

    With `labels`, a basis state must also have the label `irrep`: the XOR of its ones' labels.
    """

    row_axes: int = field(name="row_axes")
    column_axes: int = field(name="column_axes")
    counts: Counts = field(name="counts")
    """In ascending order."""
    labels: Labels = field(name="labels", default=())
    """Of each qubit. Empty for the trivial group."""
    irrep: int = field(name="irrep", default=0)

    @property
    def order(self) -> int:
        """The group's order, which is the number of possible labels."""
        return order_of(self.labels)

    def label_of(self, axes: int) -> int:
        """Find the label of a basis state or a flip. A flip keeps the irrep if its label is 0."""
        return label_of(axes, self.labels)

    def string_counts(self, axes: int) -> Ints:
        """[ones, label]: the number of strings of these qubits."""
        labels = dict(enumerate(self.labels))
        own = sorted(labels.get(unit.bit_length() - 1, 0) for unit in units(axes))
        counts: Ints = string_counts(tuple(own), self.order)[-1]
        return counts

    @property
    def size(self) -> int:
        """The number of basis states."""
        rows, columns = self.string_counts(self.row_axes), self.string_counts(self.column_axes)
        completing = np.arange(self.order) ^ self.irrep
        return sum(
            int(rows[k] @ columns[m, completing])
            for k, m in self.counts
            if 0 <= k < len(rows) and 0 <= m < len(columns)
        )

    @property
    def is_square(self) -> bool:
        """Whether it is one matrix whose rows and columns have the same strings."""
        k, m = self.counts[0]
        return self.has_two_spins and not self.labels and k == m

    @property
    def has_two_spins(self) -> bool:
        """Whether it is one matrix whose sides have equally many qubits."""
        return len(self.counts) == 1 and self.row_axes.bit_count() == self.column_axes.bit_count()

    @property
    def spin_axes(self) -> Ints:
        """The axis of each orbital of the rows, and of the columns, if it `has_two_spins`."""
        sides = self.row_axes, self.column_axes
        return np.array([[unit.bit_length() - 1 for unit in units(side)] for side in sides])

    def mirrored(self, axes: int) -> int:
        """Turn each row axis of a square sector into the column axis of its rank, and back."""
        pairs = zip(units(self.row_axes), units(self.column_axes), strict=True)
        return sum(b * bool(axes & a) + a * bool(axes & b) for a, b in pairs)

    def without_ones_in(self, free: int) -> "Sector":
        """The counts that the other qubits can have, if the `free` ones belong to no count."""
        sides, stored = (self.row_axes, self.column_axes), set(self.counts)
        shifts = [*product(*(range((free & side).bit_count() + 1) for side in sides))]
        counts = (
            (k, m)
            for k, m in self.counts
            if all((k + more_k, m + more_m) in stored for more_k, more_m in shifts)
        )
        return replace(self, counts=tuple(counts))
