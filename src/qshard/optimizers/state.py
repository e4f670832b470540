"""What an optimizer carries from one step to the next."""

from msgspec import Struct

from qshard.arrays import Floats


class OptimizerState(Struct, frozen=True, eq=False):
    """The state for a contiguous block of parameters: one rank's, or all of them."""

    point: Floats
    """The parameters that the next step evaluates."""
    vectors: Floats
    """One row for each of the optimizer's vectors, one column for each parameter."""
    scalars: tuple[float, ...]
    """The same on every rank."""
