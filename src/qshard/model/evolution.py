"""What a problem says beyond its operators if its circuit's state, or a stored one, is evolved."""

from msgspec import UNSET, Struct, UnsetType, field

from qshard.model.circuit import Circuit
from qshard.model.loss import StoredSpan

SHORT_TIME = 10.0
"""A shorter evolution is planned as if it took so long."""


class EvolutionForm(Struct, frozen=True, eq=False):
    """All of an evolution that its plan depends on."""

    is_imaginary: bool = field(name="is_imaginary", default=False)
    step: Circuit | None = field(name="step", default=None)
    """If it takes the place of the exponential. It has no parameters."""
    span: StoredSpan | None = field(name="span", default=None)
    """Of a start that a run has stored. The problem's circuit then only makes its reference."""
    duration: float | UnsetType = field(name="duration", default=UNSET)
    """The longest of its times, if that is beyond `SHORT_TIME`."""
