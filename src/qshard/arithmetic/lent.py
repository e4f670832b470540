"""The stored pass that applies a molecule to the full vector while both vectors stay at home.

H keeps the number of electrons of each spin. So once the modes that a stop does not turn are
fixed, the state falls into *blocks*: the matrices of the row strings with some counts by the column
strings with some counts. Any rank can compute a block, from a copy of its part of psi.
"""

from msgspec import Struct, field

from qshard.arithmetic.operator_passes import OperatorPass
from qshard.arithmetic.rotated import RotatedTerms


class CountedModes(Struct, frozen=True):
    """The modes that vary along one side of a stop's blocks."""

    modes: int = field(name="modes")
    groups: tuple[tuple[int, int], ...] = field(name="groups")
    """A block has the strings with every second electron count from a group's first to its last."""


class LentStop(Struct, frozen=True, kw_only=True):
    """Terms that change no axis outside the rows and the columns."""

    rows: CountedModes = field(name="rows")
    columns: CountedModes = field(name="columns")
    """All modes of their spin."""
    row_spin: int = field(name="row_spin")
    """All modes of the rows' spin, which are the row orbitals of the terms."""
    terms: RotatedTerms = field(name="terms", default=RotatedTerms())


class LentPass(OperatorPass, frozen=True, kw_only=True, tag="LentPass"):
    """An operator's only pass. It leaves psi as it is, and needs no axis local.

    Each stop computes its terms times psi apart. lam is zero plus these results, added in order.
    """

    stops: tuple[LentStop, ...] = field(name="stops")
    run_axes: tuple[int, ...] = field(name="run_axes")
    """With these at the lowest bits, blocks are copied quickest. They change no result."""

    @property
    def lent_stops(self) -> tuple[LentStop, ...]:
        return self.stops

    @property
    def lowest_before(self) -> tuple[int, ...]:
        return self.run_axes

    @property
    def lowest_after(self) -> tuple[int, ...]:
        return self.run_axes
