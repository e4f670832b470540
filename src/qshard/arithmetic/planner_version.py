"""The version of the planner, which a growing run must keep. This module does not load Numba."""

from contextlib import suppress

import msgspec
from msgspec import Struct, field

from qshard import codec
from qshard.errors import InputError

PLANNER_VERSION = 5
"""Goes up with any change to the plan that a problem gets. Stored plans keep their bits, but a
run that is planned again each round then asks for `resume --replan`."""


class _Versions(Struct, frozen=True):
    """A stored plan of any release, reduced to its versions."""

    arithmetic_version: int = field(name="arithmetic_version")
    planner_version: int = field(name="planner_version", default=1)


def planner_version_of(plan: bytes) -> int | None:
    """Return the version of the planner that made the plan, or None if it is no plan at all."""
    with suppress(msgspec.DecodeError):
        return codec.decode(plan, _Versions).planner_version
    return None


def require_planner(version: int | None) -> None:
    """Refuse to grow a run whose plan another planner made, since its bits would change unseen."""
    if version not in (None, PLANNER_VERSION):
        raise InputError(
            "this run is planned again each time its circuit grows. It has used planner "
            f"{version}, and this release has planner {PLANNER_VERSION}. Go on with qshard resume "
            "--replan, which keeps its history and optimizer state, and changes the last digits "
            "of later steps"
        )
