"""Where a plan rounds psi and lam to a grid, so that fewer bits travel.

A *grid* is the whole multiples of a power of two, its *step*. See docs/internals/rounding.md.
"""

from typing import TYPE_CHECKING, Literal

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Floats, Ints
from qshard.state.layout import Parities

if TYPE_CHECKING:  # Reading a plan should not cost Numba's import.
    from qshard.model.tape import AngleTape

RoundingChoice = Literal["auto", "grid", "none"]


class Rounding(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The pass with this `index` ends by rounding the `vectors`, of which 0 is psi and 1 is lam."""

    index: int = field(name="index")
    vectors: tuple[int, ...] = field(name="vectors")
    doubles: int = field(name="doubles")
    """At most so many values of each vector are not zero."""
    reached: Parities = field(name="reached", default=())
    """The vectors are zero wherever one of these fails."""
    is_inside: bool = field(name="inside", default=False)
    """If so, the pass rounds only what it sends: a direct pass its partners, and one that lends
    psi or borrows panels its results."""
    angle: int = field(name="angle", default=-1)
    """Unless negative, a direct pass multiplies its partners by the sine of half this angle."""
    bits: tuple[float, float] = field(name="bits", default=(0.0, 0.0))
    """A dense random psi and its lam then have values of 2^bits steps. 0 is for a vector that lies
    on no grid. Only forecasts read them."""


class PlannedGrid(Struct, frozen=True, eq=False):
    """What the steps of a plan's grids follow from, beside its roundings."""

    weight: float = field(name="weight")
    """At least the norm of the operator that a step applies, less some constant."""
    uses: Ints = field(name="uses")
    """Two rows with an entry for each of the plan's angles: how many rotations' worth of error its
    derivative gets from the circuit's end, and from any place. Empty without an adjoint sweep."""

    def slopes(self, tape: "AngleTape", params: Floats) -> Floats:
        """Add up the sizes of each parameter's slopes, weighted by either row of the `uses`."""
        if not self.uses.size:
            return np.zeros((2, len(params)))
        sizes = np.abs(tape.derivatives(params)) * self.uses[:, tape.angle_of_entry]
        return np.array([np.bincount(tape.parameter_of_entry, row, len(params)) for row in sizes])
