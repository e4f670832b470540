"""Where an adjoint sweep takes psi as the forward sweep had it, instead of undoing it.

A *position* counts the forward sweep's passes: position p is the state after the first p of them.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import accumulate

from msgspec import Struct

from qshard.state.layout import Pass


class Mark(Struct, frozen=True, array_like=True):
    """The adjoint's pass with this `index` has the forward sweep's psi of this `position`."""

    index: int
    position: int
    is_direct: bool = False
    """If so, it undoes the direct pass at `position` on lam alone, and takes its derivative with
    the vectors before that gate. psi then has no value until the next mark that is not direct."""


def counterparts(forward: Sequence[Pass], adjoint: Sequence[Pass]) -> list[int | None]:
    """Find for each pass of the adjoint the forward pass whose gates it is about to undo.

    A full vector's sweeps must have the same passes. None for drop passes and changes of basis.
    """
    done = list(accumulate(len(doing.gates) for doing in forward))
    left = list(accumulate(len(undoing.gates) for undoing in reversed(adjoint)))[::-1]
    most = done[-1] if done else 0
    return [
        None if undoing.only_drops or not 0 < count <= most else bisect_left(done, count)
        for undoing, count in zip(adjoint, left, strict=True)
    ]
