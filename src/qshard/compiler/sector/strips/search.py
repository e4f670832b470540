"""Cuts rotations into few strip passes, by a beam search over sequences of subspace tiles."""

from collections.abc import Iterator
from heapq import nsmallest
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.subspace_search import WINDOW, SubspaceLimits, best_batches

_NARROWEST_WINDOW = 96
"""A search looks at so many rotations, or at four times as many as the last pass took."""


class _StripPath(NamedTuple):
    """A candidate in the beam: the rotations that are left, and a linked list of passes."""

    pending: Pending
    ran: Ints
    before: "_StripPath | None"


def cut_into_tiles(table: Ints, limits: SubspaceLimits, paths: int) -> list[Ints]:
    """Return the rows of a `string_table` that each pass runs. The beam has so many `paths`."""
    allowed = np.ones(len(table), np.int64)
    beam = [_StripPath(Pending.all_of(len(table)), np.arange(0), None)]
    while beam[0].pending:
        options = (option for path in beam for option in _next(table, allowed, limits, path, paths))
        distinct = {option.pending.front.tobytes(): option for option in options}
        beam = nsmallest(paths, distinct.values(), lambda path: path.pending.work_left())
    passes, path = [], beam[0]
    while path.before:
        passes.append(path.ran)
        path = path.before
    return passes[::-1]


def _next(
    table: Ints, allowed: Ints, limits: SubspaceLimits, path: _StripPath, count: int
) -> Iterator[_StripPath]:
    """Yield ways to go on. A rotation that flips too many axes gets a tile that it alone spans."""
    window = path.pending.first(min(WINDOW, max(_NARROWEST_WINDOW, 4 * len(path.ran))))
    batches = best_batches(table, window, allowed, limits, 2 + 2 * count, count)
    alone = SubspaceLimits(1, inside=limits.inside)
    for ran in batches or best_batches(table, window, allowed, alone, 1):
        yield _StripPath(path.pending.without(ran), ran, path)
