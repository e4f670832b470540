"""The stops of a sector's tour through rotated bases."""

from collections.abc import Sequence
from itertools import combinations

import numpy as np

from qshard.compiler.operators.tours import find_tour
from qshard.numerics.gf2 import restrict, union, units
from qshard.state.layout import Side


def row_layouts(rows: Side, home: int, closed: bool) -> list[int]:
    """Return the global axes of each layout. Every two row orbitals are local in one of them."""
    layouts = find_tour(np.array(_pairs(rows)), [rows], home, closed=False)
    return layouts[::-1] if closed else layouts


def with_room(layouts: Sequence[int], rows: Side, idle: int = 0) -> list[int]:
    """Return stops that each leave one more orbital unturned, for twice as many ranks.

    A layout takes several stops if no single further orbital leaves a stop for every pair. Three
    always do, since no pair contains all three. The last stop prefers an `idle` orbital, which can
    stay global in the passes after the tour.
    """
    stops: list[int] = []
    for number, layout in enumerate(layouts):
        others = [*stops, *layouts[number + 1 :]]
        own_pairs = [pair for pair in _pairs(rows) if all(pair & stop for stop in others)]
        taken, wanted = union(others), idle if number == len(layouts) - 1 else 0
        spares = sorted(
            units(rows.axes & ~layout),
            key=lambda unit: (unit & taken > 0, unit & ~wanted > 0, -unit),
        )
        choices = (choice for count in (1, 2, 3) for choice in combinations(spares, count))
        chosen = next(
            choice for choice in choices if all(sum(choice) & ~pair for pair in own_pairs)
        )
        stops += [layout | spare for spare in chosen]
    return stops


def turned_orbitals(stops: Sequence[int], rows: Side) -> tuple[int, ...]:
    """Return, for each stop, the mask of the row orbitals that it may turn."""
    return tuple(restrict(~stop, units(rows.axes)) for stop in stops)


def _pairs(rows: Side) -> list[int]:
    return [first | second for first, second in combinations(units(rows.axes), 2)]
