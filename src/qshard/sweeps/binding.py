"""What a sweep is built for."""

from typing import NamedTuple

from qshard.placement.moves import Loan
from qshard.state.layout import Layout, Shape
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat


class Binding(NamedTuple):
    """All that the tables of a sweep depend on, beside its passes."""

    layout: Layout
    """Before the first pass."""
    shape: Shape
    """As planned. The placement may have other numbers of global bits, which `format` gives."""
    ownership: Ownership
    is_adjoint: bool = False
    loan: Loan | None = None
    rounds_inside: bool = False
    """Whether its one pass rounds what it sends to the grids."""
    is_operator: bool = True

    @property
    def shard_bits(self) -> int:
        assert not self.ownership.sector, "a pass for the full vector is in a sector's plan"
        return self.ownership.shard_bits

    @property
    def format(self) -> SectorFormat:
        assert self.ownership.sector
        return self.ownership.sector
