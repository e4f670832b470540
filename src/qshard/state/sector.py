"""The sector: the basis states to which a circuit's conserved counts confine its state."""

from itertools import product
from math import comb
from typing import Literal

from msgspec import Struct, field

from qshard.numerics.gf2 import units

Storage = Literal["auto", "full", "sector"]
"""Whether a plan stores all amplitudes, or only those of a sector."""

Counts = tuple[tuple[int, int], ...]
"""Pairs of a number of ones among the row qubits and a number among the column qubits."""


class Sector(Struct, frozen=True):
    """The qubits are split into two sides, and a basis state belongs if it has one of `counts`.

    For a molecule with 5 + 4 electrons the sides are the spins, and `counts` is ((5, 4),). If only
    their total is conserved it is ((0, 9), (1, 8), ..., (9, 0)). The amplitudes with one pair of
    counts form a matrix, with a row for each string of the row qubits and a column for each string
    of the others. The state is zero outside the sector, and may be zero in parts of it.
    """

    row_axes: int = field(name="row_axes")
    column_axes: int = field(name="column_axes")
    counts: Counts = field(name="counts")
    """In ascending order."""

    @property
    def size(self) -> int:
        """The number of basis states."""
        rows, columns = self.row_axes.bit_count(), self.column_axes.bit_count()
        return sum(comb(rows, k) * comb(columns, m) for k, m in self.counts)

    @property
    def is_square(self) -> bool:
        """Whether it is one matrix whose rows and columns have the same strings."""
        (k, m), *others = self.counts
        return not others and k == m and self.row_axes.bit_count() == self.column_axes.bit_count()

    def mirrored(self, axes: int) -> int:
        """Of a square sector: each row axis becomes the column axis of its rank, and back."""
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
        return Sector(*sides, tuple(counts))
