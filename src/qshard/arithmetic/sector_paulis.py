"""The stored pass that applies any Pauli terms to a sector."""

from msgspec import field

from qshard.arithmetic.terms import Terms
from qshard.state.layout import Pass


class SectorPauliPass(Pass, frozen=True, kw_only=True, tag="SectorPauliPass"):
    """A pass of Pauli terms, without their matrix elements to states outside the sector.

    Terms may flip axes outside the tile. Where such an axis is global, the pass reads the rows
    that it needs from their owners, which changes no rounding.
    """

    terms: Terms = field(name="terms")

    def with_own_terms(self, *_: object) -> "SectorPauliPass":
        """Keep the terms. In an even tour they are those that the last singles do not change."""
        return self
