"""What the density passes of a sector read and add to."""

from typing import NamedTuple

from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError


class StringScales(NamedTuple):
    """A power of two for each string of one side, which makes its amplitudes' length below 1."""

    strings: Ints
    """As masks of axes, in ascending order."""
    scales: Floats


class DensityTotals(NamedTuple):
    """The vectors are psi alone, or lam and psi. Sides are the columns and then the rows.

    Totals are in units of the product of the vectors' `bounds`. Their first index says which vector
    is the bra, the second picks the real or imaginary part, and the last one of two integers.
    """

    bounds: list[float]
    """A power of two for each vector. Its length is at most twice that."""
    scales: list[list[StringScales]]
    """By vector and side."""
    one: Ints
    """By side, then <p+ q>."""
    two: Ints
    """By side and then for rows with columns, <p+ r+ s q> at [p, q, r, s]."""
    added: Ints
    """One word: the sum of all that was added to `one` and `two`."""
    cores: list[list[Ints]] | None = None
    """For an estimate, the only cores that count, as masks of axes. They go by side, and then by
    whether they lack one electron or two."""


def check_added(added: Ints, *totals: Ints) -> None:
    if (sum(int(each.sum()) for each in totals) - int(added[0])) % (1 << 64):
        raise CorruptionError("the sums of a density matrix are damaged in memory")
