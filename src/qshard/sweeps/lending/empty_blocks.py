"""Finds and clears blocks of zeros with a rank's threads. Near a basis state most blocks are so."""

from collections.abc import Callable

from qshard.arrays import Floats
from qshard.kernels.team import Team

PIECE_DOUBLES = 1 << 17
"""NumPy releases the interpreter's lock for long enough with so many."""


def has_nonzero(team: Team, values: Floats) -> bool:
    """Tell what `values.any()` does, but stop at the first piece that has one."""
    return _any_piece(team, values, lambda piece: piece.any())


def fill_with_zeros(team: Team, values: Floats) -> None:
    """Clear values of any length. The kernel `clear` writes whole lanes."""
    _any_piece(team, values, lambda piece: piece.fill(0.0))


def _any_piece(team: Team, values: Floats, visit: Callable[[Floats], object]) -> bool:
    """Visit the pieces until one visit returns something true, and tell whether one did."""
    starts = range(0, len(values), PIECE_DOUBLES)
    waiting, found = iter(starts), list[int]()

    def serve(*_: object) -> None:
        while not found and (start := next(waiting, None)) is not None:
            if visit(values[start : start + PIECE_DOUBLES]):
                found.append(start)

    team.run(serve, threads=len(starts) or 1)
    return bool(found)
