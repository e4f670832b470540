"""The stored passes that apply an operator, or measure density matrices."""

from collections.abc import Iterable
from typing import Self, TypeAlias

from msgspec import field
from msgspec.structs import replace

from qshard.arithmetic.terms import Correlators, Doubles, Hops, Moves, Terms
from qshard.state.layout import Layout, Pass, bring_lowest, mask_of, members_of

ROW_BITS = 4
"""An electron pass works on rows of 16 lanes, which differ only in axes that it does not flip."""
_FRAME_TILE_BITS = 12

Frame: TypeAlias = tuple[int, ...]
"""For each axis, the qubits whose parity it holds."""


def axes_in(frame: Frame, modes: Iterable[int]) -> tuple[int, ...]:
    """Return the axes that hold these modes. A pivot has none."""
    return tuple(frame.index(1 << mode) for mode in modes if 1 << mode in frame)


class OperatorPass(Pass, frozen=True, kw_only=True):
    """A pass that helps to apply an operator to the full vector."""

    def before_any_terms(self) -> Self:
        """Return the pass for a place at which no earlier one has created lam."""
        return self


class ClearPass(Pass, frozen=True, kw_only=True, tag="ClearPass"):
    """A pass that zeroes lam. It has the next pass's tile, so that remaps come before it."""

    @property
    def only_clears_lam(self) -> bool:
        return True


class FramePass(OperatorPass, frozen=True, kw_only=True, tag="FramePass"):
    """A pass that only moves amplitudes, so that axes of its tile come to hold other parities.

    An operator's phase starts and ends with each qubit on its own axis.
    """

    parities: tuple[int, ...] = field(name="parities")
    """For each axis, the axes whose parity becomes its value."""
    lanes: tuple[int, ...] = field(name="lanes")
    """Axes of the tile, which it brings to the lowest bits on the way."""
    moves_lam: bool = field(name="moves_lam")
    """False until a pass has created lam."""

    def layout_after(self, layout: Layout) -> Layout:
        return bring_lowest(layout, self.lanes)

    @property
    def lowest_after(self) -> tuple[int, ...]:
        return self.lanes

    @property
    def uses_lam(self) -> bool:
        return self.moves_lam

    def extra_bits(self, tile_bits: int) -> int:
        return max(ROW_BITS, _FRAME_TILE_BITS - tile_bits)


class PauliPass(OperatorPass, frozen=True, kw_only=True, tag="PauliPass"):
    """A pass of Pauli terms that flip axes of the tile and, beside them, exactly `partner`.

    The first three of `lowest` are the vector lanes.
    """

    terms: Terms = field(name="terms")
    overwrites: bool = field(name="overwrites", default=False)
    """Set on an operator's first pass, before which lam holds garbage."""


class ElectronPass(OperatorPass, frozen=True, kw_only=True, tag="ElectronPass"):
    """A pass of a molecule's excitations, whose tile is cut into two sides, A and B.

    The four `lowest` axes are lanes, and not flipped. If there are fewer, the other lanes are
    *packed* from wherever the layout has them, which changes no rounding.
    """

    side_a: int = field(name="side_a")
    one_spin: bool = field(name="one_spin")
    """Whether both sides have the same spin. If not, each side keeps its own electrons."""
    doubles: Doubles = field(name="doubles")
    hops: Hops = field(name="hops")
    """Each lies within one side."""
    charges: tuple[()] = field(name="charges", default=())
    """A stored pass that has any is retired."""
    overwrites: bool = field(name="overwrites", default=False)
    imaginary: Moves | None = field(name="imaginary", default=None)
    """Further excitations, times i. The imaginary axis is then the first of `lowest`."""
    frame: Frame = field(name="frame", default=())
    """If given, the sides and the excitations name modes, and these are not the axes."""
    modes: int = field(name="modes", default=0)
    """With a frame, those of both sides."""

    @property
    def parts(self) -> tuple[Moves, ...]:
        return Moves(self.doubles, self.hops), *filter(None, [self.imaginary])

    @property
    def is_packed(self) -> bool:
        return len(self.lowest) < ROW_BITS

    @property
    def side_b(self) -> int:
        return (self.modes or self.tile & ~mask_of(self.lowest)) & ~self.side_a

    def extra_bits(self, tile_bits: int) -> int:
        return max(0, ROW_BITS - len(self.lowest))

    def in_frame(self, frame: Frame, swapped: tuple[int, int]) -> Self:
        """Return the pass with the axes that this frame gives the modes of its tile."""
        tile, lanes = mask_of(axes_in(frame, members_of(self.tile))), axes_in(frame, self.lowest)
        return replace(self, tile=tile, lowest=lanes, frame=frame, modes=self.side_a | self.side_b)


class DensityPass(Pass, frozen=True, kw_only=True, tag="DensityPass"):
    """A pass that measures correlators. Tile, lanes and partner are as in a `PauliPass`."""

    correlators: Correlators


HamiltonianPass: TypeAlias = ClearPass | FramePass | PauliPass | ElectronPass
