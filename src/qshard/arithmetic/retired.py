"""Recognises stored plans with passes that this release has no kernel for."""

from contextlib import suppress

import msgspec
from msgspec import Struct, field

from qshard import codec

_RETIRED = "SectorPass", "LocalSpinPass"


class _PassOutline(Struct, frozen=True):
    """The few fields of a stored pass that say whether it is retired."""

    tag: str = field(name="type")
    charges: list[tuple[int, int]] = field(name="charges", default_factory=list)

    @property
    def is_retired(self) -> bool:
        return self.tag in _RETIRED or (self.tag == "ElectronPass" and bool(self.charges))


class _PhaseOutline(Struct, frozen=True):
    """A stored phase, reduced to its passes' outlines."""

    passes: list[_PassOutline] = field(name="passes")


class _PlanOutline(Struct, frozen=True):
    """A stored plan of any release, reduced to its phases' outlines."""

    phases: dict[str, _PhaseOutline] = field(name="phases")
    whole: "_PlanOutline | None" = field(name="whole", default=None)


def has_retired_passes(plan: bytes) -> bool:
    """Say whether the plan has passes that no kernel runs. What is no plan at all has none."""
    with suppress(msgspec.DecodeError):
        outline = codec.decode(plan, _PlanOutline)
        phases = [*outline.phases.values(), *(outline.whole or outline).phases.values()]
        return any(each.is_retired for phase in phases for each in phase.passes)
    return False
