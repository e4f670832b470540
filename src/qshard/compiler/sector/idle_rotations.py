"""Leaves out the rotations that act on nothing, at any angles.

A qubit keeps its initial value until a gate flips it. A rotation whose conditions contradict those
values is the identity on all that earlier gates can reach. So its derivative is exactly 0, and the
adjoint sweep needs it as little as the forward one.
"""

from collections.abc import Iterable, Iterator

from qshard.arithmetic.gate_passes import RealRotation
from qshard.numerics.gf2 import dot, eliminate


def without_idle_rotations(
    rotations: Iterable[RealRotation], initial: int, flipped: int
) -> Iterator[RealRotation]:
    """Yield those that may act on a state that differs from `initial` only at `flipped` axes."""
    for rotation in rotations:
        if not _is_idle(rotation, initial, flipped):
            flipped |= rotation.x
            yield rotation


def _is_idle(rotation: RealRotation, initial: int, flipped: int) -> bool:
    if not any(mask & ~flipped for mask, _ in rotation.conditions):
        return False
    on_unflipped = eliminate(rotation.conditions, flipped)[1]
    return any(dot(mask, initial) != value for mask, value in on_unflipped)
